package console

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/mission/incident"
)

func TestAcknowledgementKeepsAnotherPostsAssignment(t *testing.T) {
	runMission(t, func(m *mission) {
		id := m.send(m.nodes[3], "", client.Mayday{Text: "Trapped"}, allHands)
		m.deliverAll()
		m.respond(m.nodes[0], id, client.ResponseAssigned, "h1")
		m.deliverAll(m.nodes[firstPost])
		for _, text := range []string{"", "Stay calm"} {
			require.Equal(m.t, http.StatusOK, m.nodes[firstPost].sendResponse(incident.ResponseRequest{Incident: id, Status: client.ResponseAcknowledged, Text: text}))
		}
		m.deliverAll()
		require.Equal(m.t, "h1", m.nodes[0].listIncidents("")[0].Assignee, "the assignment is undone")
	})
}

func TestAcknowledgementOfAFurtherMaydayKeepsNoReplacedAssignee(t *testing.T) {
	runMission(t, func(m *mission) {
		post, isolatedPost := m.nodes[0], m.nodes[firstPost]
		id := m.send(m.nodes[1], "", client.Mayday{Text: "trapped"}, allHands)
		m.deliverAll()
		m.respond(post, id, client.ResponseAssigned, "h2")
		m.deliverAll()
		m.send(m.nodes[1], "", client.Mayday{Text: "water rises"}, allHands)
		m.deliverAll(isolatedPost)
		m.respond(isolatedPost, id, client.ResponseAssigned, "h3")
		m.respond(post, id, client.ResponseAcknowledged, "")
		m.deliverAll()
		shownAddress := post.listIncidents("message_id=" + id)[0].AssigneeAddress
		require.Equal(m.t, shownAddress == "h2", len(listAssignments(m.nodes[2])) > 0, "the post shows the assignee %s", shownAddress)
	})
}

func TestFormerAssigneeIsReleasedDespiteAnotherPostsAnswers(t *testing.T) {
	for _, assignee := range []string{"", "h3"} {
		t.Run("next assignee "+assignee, func(t *testing.T) {
			runMission(t, func(m *mission) {
				post, isolatedPost := m.nodes[0], m.nodes[firstPost]
				id := m.send(m.nodes[1], "", client.Mayday{Text: "trapped"}, client.AddressCommandPost)
				m.deliverAll()
				m.respond(post, id, client.ResponseAssigned, "h2")
				m.deliverAll()
				m.send(m.nodes[1], "", client.Mayday{Text: "water rises"}, allHands)
				m.deliverAll(isolatedPost)
				require.Equal(m.t, http.StatusOK, isolatedPost.sendResponse(incident.ResponseRequest{Incident: id, Status: client.ResponseAcknowledged, Assignee: &assignee}))
				for _, text := range []string{"Stay calm", "Climb", "Wave"} {
					require.Equal(m.t, http.StatusOK, post.sendResponse(incident.ResponseRequest{Incident: id, Status: client.ResponseAcknowledged, Text: text}))
				}
				m.deliverAll()
				require.Empty(m.t, summarizeIncidents(listAssignments(m.nodes[2])))
				for _, p := range m.listNodes() {
					require.Equal(m.t, assignee, p.listIncidents("")[0].AssigneeAddress, p.self.String())
				}
			})
		})
	}
}

func TestAnotherPostsAnswersKeepTheConfirmationOfAPerson(t *testing.T) {
	runMission(t, func(m *mission) {
		id := m.sendImageReport(1)
		require.Equal(m.t, http.StatusOK, m.nodes[0].sendResponse(incident.ResponseRequest{Incident: id, Status: client.ResponseAcknowledged, Verdict: new(client.VerdictPerson)}))
		for _, text := range []string{"", "Look again"} {
			require.Equal(m.t, http.StatusOK, m.nodes[firstPost].sendResponse(incident.ResponseRequest{Incident: id, Status: client.ResponseAcknowledged, Text: text}))
		}
		m.deliverAll()
		require.Equal(m.t, client.VerdictPerson, m.nodes[firstPost].listIncidents("")[0].Verdict)
	})
}
