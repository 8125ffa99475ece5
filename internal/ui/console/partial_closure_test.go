package console

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/protocol/message"
)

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
				for _, response := range []client.Response{
					{Sequence: 1, Status: client.ResponseAssigned, MessageIDs: ids, Assignee: "h2", AssigneeAddress: "h2"},
					{Sequence: 2, Status: client.ResponseClosed, MessageIDs: []string{ids[0], ids[2]}, Assignee: "h2", AssigneeAddress: "h2"},
				} {
					body, err := json.Marshal(response)
					require.NoError(m.t, err)
					_, err = post.SendMessage(m.t.Context(), message.Request{Content: message.Content{Channel: message.AllHands, ContentType: client.ContentTypeResponse, Body: body}})
					require.NoError(m.t, err)
				}
				m.deliverAll()
				require.ElementsMatch(m.t, expected, summarizeIncidents(post.listIncidents("")))
				require.Equal(m.t, expected[:1], summarizeIncidents(bystander.listIncidents("")))
				require.Equal(m.t, []string{"mayday h1 active assigned h2 trapped"}, summarizeIncidents(listAssignments(assignee)))
			})
		})
	}
}
