package console

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/mission/incident"
)

// sendTeamIncidents sends one incident of each kind that a post can close from h1 to its team and the posts.
func (m *mission) sendTeamIncidents() (ids []string) {
	for _, payload := range []any{client.Mayday{}, newFinding("a", "", 0, 0.9), "gas leak"} {
		ids = append(ids, m.send(m.nodes[1], "", payload, client.AddressOwnTeam, client.AddressCommandPost))
	}
	m.deliverAll()
	return ids
}

func (m *mission) respondToAll(ids []string, status client.ResponseStatus) {
	for _, id := range ids {
		m.respond(m.nodes[0], id, status, "")
	}
}

func TestFormerTeamMateFollowsTheStatusWithoutTheAnswers(t *testing.T) {
	runMission(t, func(m *mission) {
		mate, ids := m.nodes[2], m.sendTeamIncidents()
		m.respondToAll(ids, client.ResponseClosed)
		m.deliverAll()
		m.moveRescuer(2, "south")
		_, err := m.nodes[0].log.Respond(m.t.Context(), incident.ResponseRequest{Incident: ids[0], Status: client.ResponseAcknowledged, Text: "for the team"}, "")
		require.NoError(m.t, err)
		m.respondToAll(ids[1:], client.ResponseAcknowledged)
		m.deliverAll()
		require.Len(m.t, mate.listIncidents("status=open"), len(ids))
		for _, taken := range mate.listIncidents("kind=mayday")[0].Actions {
			require.Empty(m.t, taken.Text)
		}
		m.respondToAll(ids, client.ResponseClosed)
		m.deliverAll()
		m.requireNothingOpen(m.listNodes()...)
	})
}
