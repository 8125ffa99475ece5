package console

import (
	"encoding/json"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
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

func TestKnownIssueEvictedWithdrawalLeavesGroundSearched(t *testing.T) {
	knownissue.Expect(t, "a rescuer's log evicts the withdrawal of a scan that it gets only later")
	runMission(t, func(m *mission) {
		post, sender, mate := m.nodes[0], m.nodes[1], m.nodes[2]
		m.sendFootprint(sender, post.self, mate.self)
		body, err := json.Marshal(client.Coverage{WithdrawnJobIDs: []string{sender.self.String()}})
		require.NoError(m.t, err)
		withdrawal, err := sender.SendMessage(m.t.Context(), message.Request{Content: message.Content{ContentType: client.ContentTypeCoverage, Body: body}, Recipients: []mesh.NodeID{post.self, mate.self}})
		require.NoError(m.t, err)
		m.sendPaddedFindings(sender, 30)
		for _, sent := range sender.listSent()[1:] {
			m.deliver(sent, post)
			m.deliver(sent, mate)
		}
		m.deliverAll(sender)
		_, err = post.log.CloseBatch(m.t.Context(), incident.BatchClosure{Batch: "h1/flight"})
		require.NoError(m.t, err)
		mate.setCapacity(2 << 20)
		for range 3 {
			m.deliverAll(sender)
		}
		require.False(m.t, mate.hasEvent(withdrawal.ID.String()), "the withdrawal is not evicted")
		mate.deleteInbox()
		mate.setCapacity(0)
		m.restart(mate)
		m.deliver(sender.listSent()[0], mate)
		waitUntilIdle()
		m.restart(mate)
		waitUntilIdle()
		require.False(m.t, showsGround(mate), "the withdrawn ground reads as searched")
	})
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
