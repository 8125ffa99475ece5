package console

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/mission/incident"
)

func TestFormerTeamMateGetsTheActionThatOverrulesAClosure(t *testing.T) {
	runMission(t, func(m *mission) {
		ids := m.sendTeamIncidents()
		m.moveRescuer(2, "south")
		for _, id := range ids {
			m.respond(m.nodes[firstPost], id, client.ResponseClosed, "")
			m.respond(m.nodes[0], id, client.ResponseAssigned, "h3")
		}
		m.deliverAll(m.nodes[0])
		m.requireNothingOpen(m.nodes[2])
		m.deliverAll(m.nodes[firstPost])
		require.Len(m.t, m.nodes[2].listIncidents("status=open"), len(ids))
	})
}

func TestCancellationFromASnapshotEndsNoMaydayByItsClock(t *testing.T) {
	runMission(t, func(m *mission) {
		sender := m.nodes[1]
		m.send(sender, "", client.Mayday{Text: "false alarm"}, allHands)
		m.send(sender, "", client.Mayday{Cancel: true}, allHands)
		m.deliverAll()
		m.eraseDisk(sender)
		m.clockSteps[sender.self] = -10 * time.Minute
		m.send(sender, "", client.Mayday{Text: "trapped"}, allHands)
		m.deliverAll()
		post := m.enrollEmptyPost("new post")
		m.deliverAll(m.nodes[0], m.nodes[firstPost])
		m.deliverAll()
		require.Equal(m.t, []string{"mayday h1 active new trapped"}, summarizeIncidents(post.listIncidents("status=open")))
	})
}

func TestRestoredPostLearnsOfACancellationAfterADiskLoss(t *testing.T) {
	runMission(t, func(m *mission) {
		post, sender := m.nodes[0], m.nodes[1]
		m.send(sender, "", client.Mayday{}, allHands)
		m.deliverAll()
		restoreBackup := m.createBackup(post)
		m.eraseDisk(sender)
		m.send(sender, "", client.Mayday{Cancel: true}, allHands)
		m.deliverAll()
		restoreBackup()
		require.NoError(m.t, post.log.RequestCatchUp(m.t.Context()))
		m.deliverAll()
		m.requireNothingOpen(post)
	})
}

func TestNewPostGetsTheAnswerAfterAFormerTeamMatesStatus(t *testing.T) {
	runMission(t, func(m *mission) {
		id := m.send(m.nodes[1], "", client.Mayday{Text: "trapped"}, "team", "team:south", client.AddressCommandPost)
		m.deliverAll()
		m.moveRescuer(3, m.nodes[1].GetContact().Team)
		m.moveRescuer(2, "east")
		_, err := m.nodes[0].log.Respond(m.t.Context(), incident.ResponseRequest{Incident: id, Status: client.ResponseAcknowledged, Text: "boat"}, "")
		require.NoError(m.t, err)
		m.deliverAll()
		for _, index := range []int{0, 1, firstPost} {
			m.revoke(index)
		}
		post := m.enrollEmptyPost("new post")
		m.deliverAll(m.nodes[3])
		m.deliverAll()
		m.restart(post)
		require.Equal(m.t, "boat", post.listIncidents("status=open")[0].Actions[0].Text)
	})
}
