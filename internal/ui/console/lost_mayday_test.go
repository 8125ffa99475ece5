package console

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/mission/fold"
	"github.com/vuhara/swarmnet/internal/store"
)

// damageIncidents stops p, damages the values under prefixes and of its incidents, and starts it without its peers.
func (m *mission) damageIncidents(p *commandPost, prefixes ...string) {
	p.awaitWritten()
	p.stop()
	for _, prefix := range append(prefixes, "view/incident/") {
		p.setRecordError(prefix, store.ErrCorrupt)
	}
	m.restart(p)
}

func TestMaydayWithoutItsEventAndIncidentIsShownAsLost(t *testing.T) {
	for _, prefixes := range [][]string{{"mission/event/"}, {"mission/", "view/"}} {
		t.Run(fmt.Sprint(prefixes), func(t *testing.T) {
			runMission(t, func(m *mission) {
				post := m.nodes[0]
				id := m.send(m.nodes[1], "Ana", client.Mayday{Text: "trapped"}, allHands)
				m.deliverAll()
				intact := summarizeIncidents(post.listIncidents(""))
				m.damageIncidents(post, prefixes...)
				for range 2 {
					maydays := post.getAlerts("").Maydays
					require.Len(m.t, maydays, 1)
					require.Equal(m.t, []any{id, "Ana@h1", fold.LostMaydayText, true}, []any{maydays[0].ID, maydays[0].Address, maydays[0].Text, maydays[0].IsOpen()})
					m.restart(post)
				}
				m.deliverAll() // the restarts have interrupted the scrub
				require.Equal(m.t, intact, summarizeIncidents(post.listIncidents("")))
			})
		})
	}
}

func TestLostMaydayIsAssignedAndCancelled(t *testing.T) {
	runMission(t, func(m *mission) {
		post, sender := m.nodes[0], m.nodes[1]
		id := m.send(sender, "", client.Mayday{Text: "trapped"}, allHands)
		m.deliverAll()
		m.damageIncidents(post, "mission/event/")
		m.respond(post, id, client.ResponseAssigned, "h3")
		require.Equal(m.t, []string{"mayday h1 active assigned h3 " + fold.LostMaydayText}, summarizeIncidents(post.listIncidents("")))
		m.deliver(getLastSent(post), m.nodes[3])
		require.Equal(m.t, "trapped", listAssignments(m.nodes[3])[0].Text)
		m.send(sender, "", client.Mayday{Cancel: true}, allHands)
		m.deliverLatest(sender, post)
		m.requireNothingOpen(post)
	})
}

func TestLostMaydayThatHasEndedStaysEnded(t *testing.T) {
	for _, end := range []string{"cancelled", "closed"} {
		t.Run(end, func(t *testing.T) {
			runMission(t, func(m *mission) {
				post := m.nodes[0]
				id := m.send(m.nodes[1], "", client.Mayday{Text: "trapped"}, allHands)
				if m.deliverAll(); end == "closed" {
					m.respond(post, id, client.ResponseClosed, "")
				} else {
					m.send(m.nodes[1], "", client.Mayday{Cancel: true}, allHands)
				}
				m.deliverAll()
				post.damageEvents(id)
				m.damageIncidents(post)
				m.requireNothingOpen(post)
			})
		})
	}
}

func TestLostMaydayIsShownOnlyToItsReaders(t *testing.T) {
	runMission(t, func(m *mission) {
		recipient := m.nodes[3]
		m.send(m.nodes[1], "", client.Mayday{Text: "trapped"}, "Ana@h3")
		m.deliverAll()
		m.damageIncidents(recipient, "mission/event/")
		require.Len(m.t, recipient.getAlerts("Ana").Maydays, 1)
		require.Empty(m.t, recipient.getAlerts("Ben").Maydays)
	})
}

// A further mayday changes the closed incident, which drops its damaged mayday. Another post then reopens that one.
func TestReopenedMaydayIsShownAlthoughItIsDamaged(t *testing.T) {
	runMission(t, func(m *mission) {
		post, other, sender := m.nodes[0], m.nodes[firstPost], m.nodes[1]
		ids := []string{m.send(sender, "", client.Mayday{Text: "first"}, allHands), m.send(sender, "", client.Mayday{Text: "second"}, allHands)}
		m.deliverAll()
		m.respond(other, ids[0], client.ResponseClosed, "")
		m.deliverAll()
		post.damageEvents(ids[1])
		m.send(sender, "", client.Mayday{Text: "third"}, allHands)
		m.deliverLatest(sender, post)
		require.False(m.t, listOpenMessages(post)[ids[1]])
		m.respond(other, ids[1], client.ResponseAcknowledged, "")
		m.deliver(getLastSent(other), post)
		waitUntilIdle()
		require.True(m.t, listOpenMessages(post)[ids[1]])
		m.deliverAll()
		require.ElementsMatch(m.t, summarizeIncidents(other.listIncidents("")), summarizeIncidents(post.listIncidents("")))
	})
}

func TestInboxOfAReplacedDiskIsAcknowledgedAfterARestart(t *testing.T) {
	for _, isRestored := range []bool{false, true} {
		t.Run(fmt.Sprint("isRestored ", isRestored), func(t *testing.T) {
			runMission(t, func(m *mission) {
				p := m.nodes[2]
				restoreBackup := m.createBackup(p)
				p.receiveMessage(1, client.ContentTypeMayday, client.Mayday{Text: "first"})
				p.awaitWritten()
				if isRestored {
					restoreBackup()
				} else {
					m.eraseDisk(p)
				}
				p.receiveMessage(3, client.ContentTypeMayday, client.Mayday{Text: "second"})
				m.restart(p)
				p.awaitWritten()
				require.Len(t, p.listIncidents("q=second"), 1)
			})
		})
	}
}
