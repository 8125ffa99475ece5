package console

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/mission/roster"
)

func TestReplacementPostListsNoOrderOfItsPredecessor(t *testing.T) {
	runMission(t, func(m *mission) {
		m.send(m.nodes[firstPost], "", "leave the building", "h1")
		m.deliverAll()
		m.revoke(firstPost)
		post := m.enroll(roster.Contact{ID: mesh.HandheldID(secondPost), Callsign: "post5", IsCommandPost: true})
		m.deliverAll()
		require.Len(m.t, m.nodes[1].listIncidents(""), 1)
		require.Empty(m.t, post.listIncidents(""))
	})
}

func TestAssigneeKeepsACardUntilBothFindingsOfAnAssignmentAreClosed(t *testing.T) {
	for firstIndex := range 2 {
		t.Run(fmt.Sprint(firstIndex), func(t *testing.T) {
			runMission(t, func(m *mission) {
				post := m.nodes[0]
				ids := []string{m.send(m.nodes[1], "", newFinding("a", "", 0, 0.9))}
				m.deliverAll()
				m.respond(post, ids[0], client.ResponseClosed, "")
				ids = append(ids, m.send(m.nodes[2], "", newFinding("b", "", 1, 0.9)))
				m.deliverAll(post)
				m.respond(m.nodes[firstPost], ids[0], client.ResponseAssigned, "h3")
				m.deliverAll(m.nodes[firstPost])
				m.deliverAll()
				for _, id := range []string{ids[firstIndex], ids[1-firstIndex]} {
					require.Len(m.t, listAssignments(m.nodes[3]), len(post.listIncidents("status=open")))
					m.respond(post, id, client.ResponseClosed, "")
					m.deliverAll()
				}
				m.requireNothingOpen(post, m.nodes[3])
			})
		})
	}
}

func TestNewMemberOfAFormerlyAssignedTeamGetsNoPrivateText(t *testing.T) {
	for _, isImported := range []bool{false, true} {
		t.Run(fmt.Sprint("imported ", isImported), func(t *testing.T) {
			runMission(t, func(m *mission) {
				post, former := m.nodes[0], m.nodes[3]
				id := m.send(m.nodes[1], "", client.Mayday{Text: privateText}, client.AddressCommandPost)
				m.deliverAll()
				for _, p := range m.listNodes() {
					if isImported {
						m.restartFromThirdFormat(p)
					}
				}
				m.respond(post, id, client.ResponseAssigned, "south")
				m.deliverAll()
				m.respond(post, id, client.ResponseAssigned, "h2")
				m.deliverAll(former)
				m.connect(m.listNodes()) // former offers the mayday before it learns of the reassignment
				time.Sleep(time.Minute)
				member := m.enroll(roster.Contact{ID: mesh.HandheldID(7), Callsign: "medic", Team: "south"})
				m.deliverAll()
				require.True(m.t, canReadText(former, "", privateText))
				m.requireTextNotReceived(member, privateText)
			})
		})
	}
}

func TestOverruledAssigneeIsTold(t *testing.T) {
	runMission(t, func(m *mission) {
		overruled := m.nodes[3]
		id := m.send(m.nodes[1], "", client.Mayday{Text: privateText}, client.AddressCommandPost)
		m.deliverAll()
		m.respond(m.nodes[0], id, client.ResponseAssigned, "h3")
		m.deliverAll(m.nodes[firstPost])
		seenCursor := listAssignments(overruled)[0].Cursor
		m.respond(m.nodes[firstPost], id, client.ResponseAssigned, "h2")
		m.deliverAll()
		alerts, err := overruled.log.GetAlerts(m.t.Context(), overruled.GetContact(), seenCursor)
		require.NoError(m.t, err)
		require.Len(m.t, alerts.Answered, 1)
		require.Equal(m.t, "h2", alerts.Answered[0].Assignee)
		require.Empty(m.t, listAssignments(overruled))
	})
}

// An outsider sends each repair packet of the others to every handheld as its own, and gets each one too.
func TestOutsiderThatReplaysARepairGetsAndShowsNoPrivateText(t *testing.T) {
	runMission(t, func(m *mission) {
		type datagram struct {
			origin  mesh.NodeID
			payload []byte
		}
		var mutex sync.Mutex
		var captured, answers []datagram
		outsider := m.nodes[3]
		m.checkDatagram = func(origin, destination mesh.NodeID, payload []byte) bool {
			mutex.Lock()
			defer mutex.Unlock()
			if destination == outsider.self {
				answers = append(answers, datagram{origin, payload})
			} else if origin != outsider.self {
				captured = append(captured, datagram{origin, payload})
			}
			return false
		}
		for _, address := range []string{client.AddressCommandPost, "team", "h2"} {
			m.send(m.nodes[1], "", client.Mayday{Text: privateText}, address)
		}
		for _, index := range []int{0, 2, 1} { // their repairs request and carry every event
			m.deliverAll()
			m.eraseDisk(m.nodes[index])
		}
		m.deliverAll()
		hasText := func(sent datagram) bool { return bytes.Contains(sent.payload, []byte(privateText)) }
		mutex.Lock()
		replayed := slices.Clone(captured)
		mutex.Unlock()
		require.True(m.t, slices.ContainsFunc(replayed, hasText))
		m.connect(m.listNodes())
		for _, sent := range replayed {
			outsider.applyChange(func() { outsider.process.handler(mesh.Peer{ID: sent.origin}, sent.payload) })
			for _, p := range m.listNodes() {
				m.sendDatagram(mesh.Peer{ID: outsider.self}, p.self, sent.payload)
			}
		}
		m.deliverAll()
		mutex.Lock()
		defer mutex.Unlock()
		require.False(m.t, slices.ContainsFunc(answers, func(sent datagram) bool { return sent.origin != outsider.self && hasText(sent) }))
		m.requireTextNotReceived(outsider, privateText)
	})
}

func TestBlankAssigneeGetsAPositionThatAnActionOnAnotherIncidentNames(t *testing.T) {
	runMission(t, func(m *mission) {
		post := m.nodes[0]
		m.moveSender(100)
		maydayID, textID := m.send(m.nodes[1], "", client.Mayday{}, allHands), m.send(m.nodes[1], "", "gas leak", allHands)
		m.deliverAll()
		m.respond(post, textID, client.ResponseAssigned, "h3")
		m.moveSender(700)
		m.requireDestination(700)
		for _, status := range []client.ResponseStatus{client.ResponseAcknowledged, client.ResponseClosed} {
			m.respond(post, maydayID, status, "")
		}
		m.deliverAll()
		m.eraseDisk(m.nodes[3])
		m.requireDestination(700)
	})
}

func TestAssigneeThatLacksAPrivateMaydayKeepsALaterOneApartFromAReopenedOne(t *testing.T) {
	runMission(t, func(m *mission) {
		post, sender := m.nodes[0], m.nodes[1]
		sender.applyChange(func() { sender.hasStreams = true })
		firstID := m.send(sender, "", client.Mayday{}, allHands)
		m.deliverAll()
		m.respond(post, firstID, client.ResponseClosed, "")
		m.deliverAll()
		privateID := m.send(sender, "", client.Mayday{Text: privateText}, client.AddressCommandPost)
		m.deliverAll()
		m.respond(post, privateID, client.ResponseClosed, "")
		m.respond(post, firstID, client.ResponseAssigned, "h2")
		m.deliverAll()
		lastID := m.send(sender, "", client.Mayday{Position: getPositionEast(900, 0)}, allHands)
		m.deliverAll()
		m.respond(post, lastID, client.ResponseAssigned, "h3")
		m.requireDestination(900)
		require.Len(m.t, listAssignments(m.nodes[2]), 1)
	})
}
