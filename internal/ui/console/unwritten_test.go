package console

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/store"
)

// restartAfterFullDisk calls send while p cannot write its log. The outbox then deletes all but the newest message.
func (m *mission) restartAfterFullDisk(p *commandPost, chatCount int, send func()) {
	m.deliverAll()
	p.applyChange(func() { p.writeErr = store.ErrFull })
	for range chatCount {
		p.receiveContent(2, message.Content{Body: []byte("chat")})
	}
	send()
	m.send(p, "", client.Marker{UID: "newest"}, allHands)
	m.deliverAll()
	for _, sent := range p.listSent() {
		if slices.Contains(sent.Audience, p.self) {
			m.deliver(sent, p)
		}
	}
	waitUntilIdle()
	expected := summarizeIncidents(p.listIncidents(""))
	p.stop()
	p.writeErr, p.deletedSequence = nil, uint64(len(p.outbox)-1)
	m.restart(p)
	m.deliverAll()
	require.ElementsMatch(m.t, expected, summarizeIncidents(p.listIncidents("")))
}

func TestPostKeepsTheResponsesThatItsFullOutboxHasDeleted(t *testing.T) {
	for _, chatCount := range []int{0, 1200} { // the second exceeds a page of the inbox
		t.Run(fmt.Sprint(chatCount), func(t *testing.T) {
			runMission(t, func(m *mission) {
				post := m.nodes[0]
				assignedID, closedID := m.send(m.nodes[1], "", client.Mayday{}, allHands), m.send(m.nodes[2], "", privateText, client.AddressCommandPost)
				m.restartAfterFullDisk(post, chatCount, func() {
					m.respond(post, assignedID, client.ResponseAssigned, "h3")
					m.respond(post, closedID, client.ResponseClosed, "")
					m.send(post, "", client.Marker{UID: "zone"})
				})
				m.send(m.nodes[1], "", client.Mayday{Position: getPositionEast(900, 0)}, allHands)
				m.requireDestination(900)
			})
		})
	}
}

func TestFullSenderKeepsItsDirectedMayday(t *testing.T) {
	runMission(t, func(m *mission) {
		m.restartAfterFullDisk(m.nodes[1], 0, func() { m.send(m.nodes[1], "", client.Mayday{}, client.AddressCommandPost) })
	})
}
