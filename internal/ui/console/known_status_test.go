package console

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/mission/incident"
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
