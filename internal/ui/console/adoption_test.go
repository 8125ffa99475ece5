package console

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/mission/event"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/testbed/knownissue"
)

func TestReplacementGetsAnImportedAssignee(t *testing.T) {
	runMission(t, func(m *mission) {
		id := m.send(m.nodes[1], "", client.Mayday{}, allHands)
		m.deliverAll()
		m.respond(m.nodes[0], id, client.ResponseAssigned, "h3")
		m.deliverAll()
		m.revoke(0)
		m.revoke(firstPost)
		m.restartFromThirdFormat(m.listNodes()...)
		replacement := m.enrollEmptyPost("Replacement")
		m.deliverAll()
		require.Equal(m.t, []string{"mayday h1 active assigned h3"}, summarizeIncidents(replacement.listIncidents("")))
		require.Equal(m.t, "as reported by rescuers", replacement.listIncidents("")[0].GetDecidingAction().Operator)
	})
}

func TestKnownIssueReplacementAdoptsAnOutdatedClosure(t *testing.T) {
	knownissue.Expect(t, "a post ignores the report of a higher action that the root's sender lacks")
	runMission(t, func(m *mission) {
		id := m.send(m.nodes[1], "", client.Mayday{}, allHands)
		m.deliverAll()
		m.respond(m.nodes[0], id, client.ResponseClosed, "")
		m.deliverAll()
		m.radio.Store(nil)
		sentCount := len(m.nodes[0].listSent())
		m.respond(m.nodes[0], id, client.ResponseAssigned, "h3")
		m.deliverMessagesOf(m.nodes[0], m.nodes[3], sentCount)
		m.revoke(0)
		m.revoke(firstPost)
		m.restartFromThirdFormat(m.listNodes()...)
		replacement := m.enrollEmptyPost("Replacement")
		m.deliverAll()
		require.Len(m.t, replacement.listIncidents("status=open"), 1)
	})
}

func TestRescuerCannotForgeARevokedPostsStatus(t *testing.T) {
	runMission(t, func(m *mission) {
		ids := event.ParseIDs(m.send(m.nodes[1], "", client.Mayday{}, allHands))
		m.deliverAll()
		m.revoke(firstPost)
		closure := event.Event{
			ID: message.ID{Sender: mesh.Peer{ID: m.nodes[firstPost].self}, Sequence: 1}, Kind: event.KindAction, Traits: event.Status, Clock: 1,
			Scopes: []event.Scope{event.All}, Names: ids, Decision: event.Decision{Status: client.ResponseClosed},
		}
		require.NoError(m.t, m.nodes[1].ImportEvents(m.t.Context(), []*event.Record{{Event: closure}}))
		m.deliverAll()
		require.Len(m.t, m.nodes[0].listIncidents("status=open"), 1)
	})
}

// newClosure returns a closure of the root id that firstPost has never sent.
func (m *mission) newClosure(id string) event.Event {
	return event.Event{
		ID: message.ID{Sender: mesh.Peer{ID: m.nodes[firstPost].self}, Sequence: 1}, Kind: event.KindAction, Traits: event.Status, Clock: 1,
		Scopes: []event.Scope{event.All}, Names: event.ParseIDs(id), Decision: event.Decision{Status: client.ResponseClosed},
	}
}

func TestPostAdoptsOnlyWhatTheSenderAndAnotherHandheldReportOnAnImportedRoot(t *testing.T) {
	for name, test := range map[string]struct {
		reporterIndexes                  []int
		isImported, isRevoked, isAdopted bool
	}{
		"sender and team mate": {[]int{1, 2}, true, true, true},
		"sender and outsider":  {[]int{3, 1}, true, true, true},
		"sender alone":         {[]int{1}, true, true, false},
		"two others":           {[]int{2, 3}, true, true, false},
		"signed root":          {[]int{1, 2, 3}, false, true, false},
		"enrolled post":        {[]int{1, 2, 3}, true, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			runMission(t, func(m *mission) {
				id := m.send(m.nodes[1], "", client.Mayday{}, allHands)
				m.deliverAll()
				if test.isImported {
					m.restartFromThirdFormat(m.listNodes()...)
				}
				if test.isRevoked {
					m.revoke(firstPost)
				}
				for _, index := range test.reporterIndexes {
					require.NoError(m.t, m.nodes[index].ImportEvents(m.t.Context(), []*event.Record{{Event: m.newClosure(id)}}))
					m.deliverAll()
				}
				require.Equal(m.t, test.isAdopted, len(m.nodes[0].listIncidents("status=open")) == 0)
			})
		})
	}
}

func TestPostAdoptsNoClosureThatTheSenderKnowsToBeUndone(t *testing.T) {
	runMission(t, func(m *mission) {
		id := m.send(m.nodes[1], "", client.Mayday{}, allHands)
		m.deliverAll()
		m.restartFromThirdFormat(m.listNodes()...)
		m.revoke(firstPost)
		closure, reopening := m.newClosure(id), m.newClosure(id)
		reopening.ID.Sequence, reopening.Clock, reopening.Status = 2, 2, client.ResponseNew
		require.NoError(m.t, m.nodes[1].ImportEvents(m.t.Context(), []*event.Record{{Event: closure}, {Event: reopening}}))
		require.NoError(m.t, m.nodes[2].ImportEvents(m.t.Context(), []*event.Record{{Event: closure}}))
		m.deliverAll()
		require.Len(m.t, m.nodes[0].listIncidents("status=open"), 1)
	})
}

func TestMessageCannotCarryARescuersAttestation(t *testing.T) {
	runMission(t, func(m *mission) {
		post, forger := m.nodes[0], m.nodes[2]
		closure := m.newClosure(m.send(m.nodes[1], "", client.Mayday{}, allHands))
		m.deliverAll()
		closure.Witness = forger.self
		_, err := forger.SendMessage(m.t.Context(), message.Request{
			Content: message.Content{Body: []byte("text"), Event: event.AppendRecord(nil, event.Sign(closure, nil, forger.process), false)}, Recipients: []mesh.NodeID{post.self},
		})
		require.NoError(m.t, err)
		m.deliverAll()
		require.Len(m.t, post.listIncidents("status=open"), 1)
	})
}
