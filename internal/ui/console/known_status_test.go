package console

import (
	"net/http"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/mission/incident"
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
