package console

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/testbed/knownissue"
)

func TestKnownIssueAcknowledgementKeepsAReleasedAssignee(t *testing.T) {
	knownissue.Expect(t, "an acknowledgement repeats the assignee for a further mayday, which the other post's reassignment does not name")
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
