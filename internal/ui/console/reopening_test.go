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

func TestCatchUpAppliesNoClosureOfABystanderThatMissedTheReopening(t *testing.T) {
	runMission(t, func(m *mission) {
		m.revoke(firstPost)
		post, ids := m.nodes[0], m.sendTeamIncidents()
		restoreBackup := m.createBackup(post)
		m.respondToAll(ids, client.ResponseClosed)
		m.deliverAll()
		m.respondToAll(ids, client.ResponseAcknowledged)
		m.deliverAll(m.nodes[2])
		m.revoke(1)
		restoreBackup()
		require.NoError(m.t, post.log.RequestCatchUp(m.t.Context(), ""))
		m.deliverAll()
		m.requireNothingOpen(m.nodes[2])
		require.Len(m.t, post.listIncidents("status=open"), len(ids))
	})
}

func TestPostAcceptsNoClosureInAThirdPartysSnapshot(t *testing.T) {
	runMission(t, func(m *mission) {
		m.revoke(firstPost)
		post, sender, ids := m.nodes[0], m.nodes[1], m.sendTeamIncidents()
		restoreBackup := m.createBackup(post)
		m.respondToAll(ids, client.ResponseClosed)
		m.deliverAll()
		restoreBackup()
		require.NoError(m.t, post.log.RequestCatchUp(m.t.Context(), ""))
		m.deliver(post.listSent()[0], sender)
		waitUntilIdle()
		m.revoke(1)
		post.receiveContent(2, sender.listSent()[len(ids)].Content)
		require.Len(m.t, post.listIncidents("status=open"), len(ids))
	})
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
