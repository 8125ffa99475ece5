package console

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/testbed/knownissue"
)

// sendResponses sends responses from h0 to all hands, with rising sequence numbers, and delivers them.
func (m *mission) sendResponses(responses ...client.Response) {
	for index, response := range responses {
		response.Sequence = uint32(index + 1)
		body, err := json.Marshal(response)
		require.NoError(m.t, err)
		_, err = m.nodes[0].SendMessage(m.t.Context(), message.Request{Content: message.Content{Channel: message.AllHands, ContentType: client.ContentTypeResponse, Body: body}})
		require.NoError(m.t, err)
	}
	m.deliverAll()
}

// A post that lacks the middle mayday closes the other two, after another post has assigned all three.
func TestPartialClosureGivesABystanderThePostsStatus(t *testing.T) {
	for middleAddress, expected := range map[string][]string{
		client.AddressCommandPost: {"mayday h1 active closed h2 trapped", "mayday h1 active assigned h2 trapped"},
		allHands:                  {"mayday h1 active assigned h2 trapped"},
	} {
		t.Run(middleAddress, func(t *testing.T) {
			runMission(t, func(m *mission) {
				post, assignee, bystander := m.nodes[0], m.nodes[2], m.nodes[3]
				var ids []string
				for _, address := range []string{allHands, middleAddress, allHands} {
					ids = append(ids, m.send(m.nodes[1], "", client.Mayday{Text: "trapped"}, address))
				}
				m.deliverAll()
				m.sendResponses(
					client.Response{Status: client.ResponseAssigned, MessageIDs: ids, Assignee: "h2", AssigneeAddress: "h2"},
					client.Response{Status: client.ResponseClosed, MessageIDs: []string{ids[0], ids[2]}, Assignee: "h2", AssigneeAddress: "h2"},
				)
				require.ElementsMatch(m.t, expected, summarizeIncidents(post.listIncidents("")))
				require.Equal(m.t, expected[:1], summarizeIncidents(bystander.listIncidents("")))
				require.Equal(m.t, []string{"mayday h1 active assigned h2 trapped"}, summarizeIncidents(listAssignments(assignee)))
			})
		})
	}
}

func TestKnownIssueReopenedMaydayHidesAnotherAssignee(t *testing.T) {
	knownissue.Expect(t, "a replaced assignment joins two maydays with different assignees")
	runMission(t, func(m *mission) {
		var ids []string
		for range 2 {
			ids = append(ids, m.send(m.nodes[1], "", client.Mayday{Text: "trapped"}, client.AddressCommandPost))
		}
		m.deliverAll()
		m.sendResponses(
			client.Response{Status: client.ResponseAssigned, MessageIDs: ids, Assignee: "h2", AssigneeAddress: "h2"},
			client.Response{Status: client.ResponseClosed, MessageIDs: ids[:1]},
			client.Response{Status: client.ResponseAssigned, MessageIDs: ids[:1], Assignee: "h3", AssigneeAddress: "h3"},
		)
		require.Subset(m.t, summarizeIncidents(m.nodes[0].listIncidents("")), summarizeIncidents(listAssignments(m.nodes[2])))
	})
}
