package console

import (
	"fmt"
	"testing"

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
	runMission(t, func(m *mission) {
		id := m.send(m.nodes[1], "", client.Mayday{Text: privateText}, client.AddressCommandPost)
		for _, assignee := range []string{"south", "h2"} {
			m.deliverAll()
			m.respond(m.nodes[0], id, client.ResponseAssigned, assignee)
		}
		m.deliverAll()
		member := m.enroll(roster.Contact{ID: mesh.HandheldID(7), Callsign: "medic", Team: "south"})
		m.deliverAll()
		require.True(m.t, canReadText(m.nodes[3], "", privateText))
		m.requireTextNotReceived(member, privateText)
	})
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
