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

// receiveAction gives p an action of h0 without a body, and lets p fold it.
func (m *mission) receiveAction(p *commandPost, sequence uint64, decision event.Decision, names []message.ID) {
	action := event.Event{
		ID: message.ID{Sender: mesh.Peer{ID: m.nodes[0].self}, Sequence: sequence}, Kind: event.KindAction, Traits: event.Status, Clock: 1,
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
		m.receiveAction(p, 2, event.Decision{Status: client.ResponseAcknowledged, ActionID: actionID}, ids[1:])
		m.receiveAction(p, actionID.Sequence, event.Decision{Status: client.ResponseAcknowledged}, ids[:1])
		require.Len(m.t, p.listIncidents(""), 1)
	})
}
