package console

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/mission/event"
	"github.com/vuhara/swarmnet/internal/mission/incident"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/testbed/knownissue"
)

// sendImageReport reports the same image from the rescuer with senderIndex, and returns the message's ID.
func (m *mission) sendImageReport(senderIndex int) string {
	report := newFinding("job", "", 0, 0.9)
	report.ImageDigest = "same"
	id := m.send(m.nodes[senderIndex], "", report)
	m.deliverAll()
	return id
}

// assignCasualty sends a marker and assigns it to h1.
func (m *mission) assignCasualty() {
	m.send(m.nodes[3], "", client.Marker{UID: "casualty", Position: getPositionEast(0, 0)}, client.AddressCommandPost)
	m.deliverAll()
	postJSON[any](m.nodes[0], "tasks", incident.TaskRequest{Incident: "marker-casualty", Assignee: "h1"}, http.StatusOK)
	m.deliverAll()
}

func TestKnownIssueMarkerEditMissesAnUnknownReader(t *testing.T) {
	knownissue.Expect(t, "an edit goes only to the readers of the edits that its author has")
	runMission(t, func(m *mission) {
		m.sendMarkerEdit(markerEdit{1, "first", ""})
		m.sendMarkerEdit(markerEdit{1, "first", "h3"})
		m.deliverAll()
		m.sendMarkerEdit(markerEdit{2, "moved", ""})
		m.deliverAll()
		require.Equal(m.t, "moved", m.nodes[3].listIncidents("")[0].Text)
	})
}

func TestKnownIssueRewordedMarkerMissesEarlierReaders(t *testing.T) {
	knownissue.Expect(t, "an edit with a new text omits the scopes that lack the text of another edit")
	runMission(t, func(m *mission) {
		for _, edit := range []markerEdit{{1, "draft", ""}, {0, "open", allHands}, {1, "closed", ""}} {
			m.sendMarkerEdit(edit)
			m.deliverAll()
		}
		require.Equal(m.t, "closed", m.nodes[3].listIncidents("")[0].Text)
	})
}

func TestKnownIssueReplacementLacksAnImportedAssignee(t *testing.T) {
	knownissue.Expect(t, "a rescuer attests no assignee of a revoked post's action")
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
	})
}

func TestKnownIssueRescuerForgesARevokedPostsStatus(t *testing.T) {
	knownissue.Expect(t, "a rescuer's attestation of a status is accepted in a mission without a store of format 1 to 4")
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
