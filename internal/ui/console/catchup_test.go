package console

import (
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/service"
)

func TestPostGetsTheMaydayOfAHandheldThatWasLostBeforeItsAnswer(t *testing.T) {
	runMission(t, func(m *mission) {
		lost := m.nodes[1]
		m.send(lost, "", client.Mayday{Text: "trapped"}, allHands)
		m.send(lost, "", client.Marker{UID: "shared", Remarks: "shared"}, client.AddressOwnTeam, client.AddressCommandPost)
		m.deliverAll()
		m.revoke(0)
		m.revoke(firstPost)
		post := m.enrollPost("new post")
		lost.stop()
		m.deliverAll()
		m.revoke(1)
		m.deliverAll()
		require.ElementsMatch(m.t, []string{"mayday h1 active new trapped", "marker h1 active new shared"}, summarizeIncidents(post.listIncidents("")))
		sentCount := len(m.listAllSent())
		m.restart(post)
		m.deliverAll()
		require.Len(m.t, m.listAllSent(), sentCount, "a restart asks nobody again")
	})
}

func TestPostGetsNothingThatARevokedHandheldSentOnlyToItsTeam(t *testing.T) {
	runMission(t, func(m *mission) {
		for _, payload := range []any{client.Mayday{}, client.Marker{UID: "a"}, newFinding("a", "", 0, 0.9), "text"} {
			m.send(m.nodes[1], "", payload, client.AddressOwnTeam)
		}
		m.deliverAll()
		require.Len(m.t, m.nodes[2].listIncidents(""), 4)
		m.revoke(1)
		post := m.enrollPost("new post")
		m.deliverAll()
		require.Empty(m.t, summarizeIncidents(append(post.listIncidents(""), m.nodes[0].listIncidents("")...)))
	})
}

func TestRestoredPostLearnsWhatEndedAfterItsBackup(t *testing.T) {
	runMission(t, func(m *mission) {
		post, sender := m.nodes[0], m.nodes[1]
		m.revoke(firstPost)
		var ids []string
		for _, payload := range []any{newFinding("closed", "", 0, 0.9), client.Mayday{}, "gas leak", newFinding("withdrawn", "", 500, 0.9), client.Marker{UID: "a"}} {
			ids = append(ids, m.send(sender, "", payload))
		}
		m.deliverAll()
		records, inbox, outbox := post.records.Copy(), slices.Clone(post.inbox), post.listSent()
		laterID := m.send(sender, "", newFinding("later", "", 900, 0.9))
		m.send(sender, "", client.SurvivorReport{JobID: "withdrawn", IsWithdrawn: true})
		m.send(m.nodes[2], "", client.Marker{UID: "a", Deleted: true})
		m.deliverAll()
		for _, id := range append(ids[:3:3], laterID) {
			m.respond(post, id, client.ResponseAcknowledged, "")
			m.respond(post, id, client.ResponseClosed, "")
		}
		m.deliverAll()
		post.stop()
		post.records, post.inbox, post.outbox = records, inbox, outbox
		m.restart(post)
		require.Equal(m.t, http.StatusAccepted, post.callEndpoint(http.MethodPost, "catch-up", "").Code)
		m.deliverAll()
		require.Empty(m.t, summarizeIncidents(post.listIncidents("status=open")))
		require.Len(m.t, post.listIncidents(""), len(ids)+1)
		m.respond(post, ids[0], client.ResponseAssigned, "h2")
		m.deliverAll()
		require.Len(m.t, listAssignments(m.nodes[2]), 1, "the assignment follows the closure that the backup lacked")
	})
}

func TestResentUrgentTextJoinsTheIncidentOfTheCatchUp(t *testing.T) {
	runMission(t, func(m *mission) {
		sender := m.nodes[1]
		m.revoke(firstPost)
		id := m.send(sender, "", "gas leak", client.AddressCommandPost)
		m.revoke(0)
		post := m.enrollPost("Command")
		m.deliverAll()
		m.respond(post, id, client.ResponseAssigned, "h3")
		_, err := sender.SendMessage(m.t.Context(), service.NewCopyRequest(sender.GetRoster(), sender.listSent()[0], []mesh.NodeID{post.self}))
		require.NoError(m.t, err)
		m.deliverAll()
		for range 2 {
			for _, p := range []*commandPost{post, sender} {
				require.Equal(m.t, []string{"message h1 active assigned h3 gas leak"}, summarizeIncidents(p.listIncidents("")))
			}
			m.eraseDisk(post)
			m.deliverAll()
		}
		m.send(sender, "", "gas leak", client.AddressCommandPost)
		m.deliverAll()
		require.Len(m.t, post.listIncidents(""), 2, "an incident takes one copy")
	})
}

func TestNewPostTellsAnAssigneeOfAnEndThatTheLostPostMissed(t *testing.T) {
	runMission(t, func(m *mission) {
		post, sender, assignee := m.nodes[0], m.nodes[1], m.nodes[3]
		m.revoke(firstPost)
		for _, payload := range []any{newFinding("a", "", 0, 0.9), client.Mayday{Text: "private"}} {
			id := m.send(sender, "", payload, client.AddressCommandPost)
			m.deliverAll()
			m.respond(post, id, client.ResponseAssigned, "h3")
		}
		m.deliverAll()
		m.eraseDisk(post)
		m.send(sender, "", client.SurvivorReport{JobID: "a", IsWithdrawn: true}, client.AddressCommandPost)
		m.send(sender, "", client.Mayday{Cancel: true}, client.AddressCommandPost)
		require.Len(m.t, listAssignments(assignee), 2)
		m.deliverAll()
		require.Empty(m.t, listAssignments(assignee))
		require.Empty(m.t, post.listIncidents("status=open"))
		m.eraseDisk(post)
		m.deliverAll()
		require.Empty(m.t, post.listSent(), "no later post announces the end again")
	})
}

func TestPostsKeepTwoAssignmentsApartThatOneImageConnects(t *testing.T) {
	runMission(t, func(m *mission) {
		post, both := m.nodes[0], newReport("both", getPositionEast(0, 5), getPositionEast(100, 5))
		both.People[1].Probability = 0.99
		ids := []string{m.send(m.nodes[2], "", newReport("a", getPositionEast(0, 5))), m.send(m.nodes[3], "", newReport("b", getPositionEast(100, 5)))}
		m.deliverAll(m.nodes[firstPost])
		m.respond(post, ids[0], client.ResponseAssigned, "h2")
		m.respond(post, ids[1], client.ResponseAssigned, "h3")
		m.send(m.nodes[1], "", both)
		m.deliverAll(m.nodes[2], m.nodes[3])
		m.deliverAll()
		replacement := m.enrollPost("new post")
		m.deliverAll(post, m.nodes[firstPost])
		m.deliverAll()
		for _, p := range []*commandPost{post, m.nodes[firstPost], replacement} {
			eastM := map[string]float64{}
			for _, record := range p.listIncidents("") {
				eastM[record.Assignee] = record.At.X
			}
			require.Equal(m.t, map[string]float64{"h2": 0, "h3": 100}, eastM, p.self.String())
		}
		m.respond(replacement, ids[1], client.ResponseClosed, "")
		m.deliverAll()
		require.Empty(m.t, listAssignments(m.nodes[3]))
		require.Len(m.t, listAssignments(m.nodes[2]), 1)
		require.Equal(m.t, getPositionEast(0, 5), listAssignments(m.nodes[2])[0].Briefing.Position)
	})
}

func TestNewPostGetsAMarkerThatWasLastSentToOnePerson(t *testing.T) {
	runMission(t, func(m *mission) {
		m.send(m.nodes[1], "", client.Marker{UID: "casevac"})
		m.send(m.nodes[1], "", client.Marker{UID: "casevac"}, "h3")
		post := m.enrollPost("new post")
		m.deliverAll(m.nodes[0], m.nodes[firstPost])
		require.Len(m.t, post.listIncidents("kind=marker"), 1)
	})
}
