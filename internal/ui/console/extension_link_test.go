package console

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/mission/event"
	"github.com/vuhara/swarmnet/internal/protocol/message"
)

// receiveDecision gives p an action or an update of h0 without a body, and lets p fold it.
func (m *mission) receiveDecision(p *commandPost, kind event.Kind, sequence uint64, decision event.Decision, names []message.ID) {
	action := event.Event{
		ID: message.ID{Sender: mesh.Peer{ID: m.nodes[0].self}, Sequence: sequence}, Kind: kind, Traits: event.Status, Clock: sequence,
		Scopes: []event.Scope{event.All}, Names: names, Decision: decision,
	}
	encoded := event.AppendRecord(nil, event.Sign(action, nil, m.nodes[0].process), false)
	p.applyChange(func() {
		p.process.replica.Receive(message.Delivery{ID: action.ID, Content: message.Content{Event: encoded}})
	})
	waitUntilIdle()
}

func TestActionJoinsTheSightingOfAnEarlierExtensionWithoutACommonRoot(t *testing.T) {
	runMission(t, func(m *mission) {
		p, actionID := m.nodes[1], message.ID{Sender: mesh.Peer{ID: m.nodes[0].self}, Sequence: 1}
		var ids []message.ID
		for index := range 2 {
			ids = append(ids, event.ParseIDs(m.send(p, "", newReport(fmt.Sprint("job", index), getPositionEast(float64(1000*index), 2))))...)
		}
		m.receiveDecision(p, event.KindAction, 2, event.Decision{Status: client.ResponseAcknowledged, ActionID: actionID}, ids[1:])
		m.receiveDecision(p, event.KindAction, actionID.Sequence, event.Decision{Status: client.ResponseAcknowledged}, ids[:1])
		require.Len(m.t, p.listIncidents(""), 1)
	})
}

func TestUpdateAndExtensionOfAnAbsentActionJoinTheirSightings(t *testing.T) {
	for _, kinds := range [][]event.Kind{{event.KindAction, event.KindUpdate}, {event.KindUpdate, event.KindAction}} {
		t.Run(fmt.Sprint(kinds), func(t *testing.T) {
			runMission(t, func(m *mission) {
				p, actionID := m.nodes[1], message.ID{Sender: mesh.Peer{ID: m.nodes[0].self}, Sequence: 1}
				for index, kind := range kinds {
					ids := event.ParseIDs(m.send(p, "", newReport(fmt.Sprint("job", index), getPositionEast(float64(1000*index), 2))))
					m.receiveDecision(p, kind, uint64(2+index), event.Decision{Status: client.ResponseAcknowledged, ActionID: actionID}, ids)
				}
				require.Len(m.t, p.listIncidents(""), 1)
			})
		})
	}
}

// The closure of its image defers the first sighting behind the second, which then takes the last one.
func TestClosedImageRegroupsTheNeighborsOfItsOtherScan(t *testing.T) {
	runMission(t, func(m *mission) {
		p, actionID := m.nodes[1], message.ID{Sender: mesh.Peer{ID: m.nodes[0].self}, Sequence: 1}
		var ids []message.ID
		for index, eastM := range []float64{63, 45, 1000, 54} {
			report := newReport(fmt.Sprint("job", index), getPositionEast(eastM, 12))
			report.ImageDigest = []string{"a", "b", "a", "c"}[index]
			ids = append(ids, event.ParseIDs(m.send(p, "", report))...)
		}
		m.receiveDecision(p, event.KindAction, 2, event.Decision{Status: client.ResponseAssigned, Assignee: "h2", AssigneeAddress: "h2", ActionID: actionID}, ids[:1])
		m.receiveDecision(p, event.KindAction, 3, event.Decision{Status: client.ResponseAssigned, Assignee: "h3", AssigneeAddress: "h3"}, ids[2:3])
		require.Equal(m.t, ids[0].String(), p.listIncidents("message_id=" + ids[3].String())[0].ID)
		m.receiveDecision(p, event.KindAction, 4, event.Decision{Status: client.ResponseClosed}, ids[2:3])
		require.Equal(m.t, ids[1].String(), p.listIncidents("message_id=" + ids[3].String())[0].ID)
	})
}
