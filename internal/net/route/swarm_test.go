package route_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/route"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
	"github.com/vuhara/swarmnet/internal/testbed/simulator"
)

// testProtocol is one that an idle swarm does not use.
const testProtocol = mesh.ProtocolTransfer

var drone, handheld = mesh.DroneID, mesh.HandheldID

type reception struct {
	origin  mesh.Peer
	payload string
}

// testSwarm is a swarm without fading whose nodes record what they receive.
type testSwarm struct {
	*simulator.Swarm
	t        testing.TB
	received map[mesh.NodeID][]reception
}

// newTestSwarm returns stationary nodes that are ready. Positions are in kilometres. Drones reach 1.7 km
// and handhelds 1.25 km.
func newTestSwarm(t testing.TB, drones, handhelds []geo.Point) *testSwarm {
	t.Helper()
	return newConfiguredSwarm(t, simulator.Config{}, drones, handhelds)
}

func newConfiguredSwarm(t testing.TB, config simulator.Config, drones, handhelds []geo.Point, settings ...string) *testSwarm {
	t.Helper()
	const offsetMetres = 1000
	var text strings.Builder
	for _, line := range settings {
		text.WriteString(line + "\n")
	}
	text.WriteString("extends: peak.yaml\narea: {width_m: 400000, height_m: 40000}\nmessages: {phases: []}\n")
	if !strings.Contains(text.String(), "radio:") {
		text.WriteString("radio: {drone: {shadowing_sigma_db: 0}, handheld: {shadowing_sigma_db: 0}}\n")
	}
	text.WriteString("drones:\n")
	for index, p := range drones {
		x, y := offsetMetres+1000*p.X, offsetMetres+1000*p.Y
		fmt.Fprintf(&text, "- {name: d%d, count: 1, pattern: waypoint, speed_mps: [0, 0], region: [%g, %g, %g, %g]}\n", index, x, y, x, y)
	}
	text.WriteString("handhelds:\n")
	for index, p := range handhelds {
		fmt.Fprintf(&text, "- {name: h%d, count: 1, walk_mps: 0, placement: {kind: point, at: [%g, %g], radius_m: 1}}\n",
			index, offsetMetres+1000*p.X, offsetMetres+1000*p.Y)
	}
	s, err := scenario.Parse(text.String())
	require.NoError(t, err)
	config.Scenario, config.WorkerCount = s, 1
	swarm, err := simulator.NewSwarm(config)
	require.NoError(t, err)
	w := &testSwarm{Swarm: swarm, t: t, received: map[mesh.NodeID][]reception{}}
	w.FilterDatagram = func(receiver mesh.NodeID, datagram simulator.Datagram) bool {
		if datagram.Protocol == testProtocol {
			w.received[receiver] = append(w.received[receiver], reception{datagram.Origin, string(datagram.Payload)})
		}
		return datagram.Protocol != testProtocol
	}
	require.True(t, w.RunUntil(time.Minute, w.IsReady))
	w.Run(2 * time.Second)
	return w
}

// newLine returns count positions 1 km apart on the x axis.
func newLine(count int) (points []geo.Point) {
	for index := range count {
		points = append(points, geo.Point{X: float64(index)})
	}
	return points
}

func (w *testSwarm) getRouter(id mesh.NodeID) *route.Router { return w.GetStack(id).Router }

func (w *testSwarm) sendDatagram(origin, destination mesh.NodeID, payload string) bool {
	return w.getRouter(origin).Send(destination, testProtocol, mesh.ClassMessage, []byte(payload))
}

func (w *testSwarm) requireDelivery(origin, destination mesh.NodeID, payload string) {
	w.t.Helper()
	w.received[destination] = nil
	require.True(w.t, w.sendDatagram(origin, destination, payload), "%s has no route to %s", origin, destination)
	w.RunUntil(time.Second, func() bool { return len(w.received[destination]) > 0 })
	require.Equal(w.t, []reception{{w.GetEnvironment(origin).Self, payload}}, w.received[destination], "%s to %s", origin, destination)
}

// cutLine breaks every link that crosses the line between two positions in kilometres.
func (w *testSwarm) cutLine(from, to geo.Point) {
	toPosition := func(p geo.Point) scenario.Position { return scenario.Position{1000 + 1000*p.X, 1000 + 1000*p.Y} }
	w.Apply(scenario.Event{Kind: scenario.EventPartition, Line: [2]scenario.Position{toPosition(from), toPosition(to)}})
}

func (w *testSwarm) restartNodes(ids ...mesh.NodeID) {
	for _, id := range ids {
		w.Restart(scenario.DiskSame, id)
	}
}
