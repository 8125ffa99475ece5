package route_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/radio"
	"github.com/vuhara/swarmnet/internal/testbed/knownissue"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
)

// movedCount is the number of handhelds that change their anchor in newDivergedSwarm. They have the lowest IDs.
const movedCount = 8

// newDivergedSwarm returns a line of 8 drones that is cut between drones 3 and 4. Its directory has 600 records, whose
// rotation takes at least 10 s. The drones at both ends have died since the cut, and their handhelds have new anchors.
func newDivergedSwarm(t *testing.T) *testSwarm {
	const recordCount = 600
	drones, handhelds := newLine(8), slices.Repeat([]geo.Point{{X: -0.1}, {X: 7.1}}, movedCount/2)
	for index := movedCount; index < recordCount; index++ {
		handhelds = append(handhelds, drones[index%len(drones)])
	}
	w := newTestSwarm(t, drones, handhelds)
	for index := movedCount; index < recordCount; index++ {
		w.Kill(handheld(index))
	}
	w.Kill(drone(1), drone(6)) // leaves the drones at the ends as the only anchors
	w.Run(5 * time.Second)
	w.restartNodes(drone(1), drone(6))
	w.Run(20 * time.Second)
	w.cutLine(geo.Point{X: 3.5, Y: -1}, geo.Point{X: 3.5, Y: 1})
	w.Run(5 * time.Second)
	for index := range movedCount {
		require.True(t, w.getRouter(drone(index%2*7)).IsAnchorOf(handheld(index)))
	}
	w.Kill(drone(0), drone(7))
	w.Run(10 * time.Second)
	return w
}

func TestKnownIssueDirectoryIsStaleAfterAPartition(t *testing.T) {
	knownissue.Expect(t, "a change of anchor reaches another partition only with the slow rotation of the directory")
	healPartition := func(w *testSwarm) { w.Apply(scenario.Event{Kind: scenario.EventHeal}) }
	waitForRoute := func(w *testSwarm, isReachable bool) {
		require.True(w.t, w.RunUntil(10*time.Second, func() bool { return w.getRouter(drone(3)).IsReachable(drone(4)) == isReachable }))
	}
	for name, reconnect := range map[string]func(*testSwarm){
		"same drones": healPartition,
		"restarted drones": func(w *testSwarm) {
			w.Kill(drone(3), drone(4))
			w.restartNodes(drone(3), drone(4))
			w.Run(20 * time.Second)
			healPartition(w)
		},
		"lost beacons": func(w *testSwarm) {
			healPartition(w)
			waitForRoute(w, true)
			w.FilterPacket = func(receiver mesh.NodeID, _ radio.Packet) bool { return receiver != drone(3) && receiver != drone(4) }
			w.Run(350 * time.Millisecond)
			w.FilterPacket = nil
		},
		"link that breaks again": func(w *testSwarm) {
			healPartition(w)
			waitForRoute(w, true)
			w.cutLine(geo.Point{X: 3.5, Y: -1}, geo.Point{X: 3.5, Y: 1})
			waitForRoute(w, false)
			w.Run(3 * time.Second)
			healPartition(w)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newDivergedSwarm(t)
			reconnect(w)
			waitForRoute(w, true)
			w.Run(4 * time.Second)
			for index := range movedCount {
				for _, id := range []mesh.NodeID{drone(1), drone(6)} {
					require.True(t, w.getRouter(id).IsReachable(handheld(index)), "%s has an outdated record of %s", id, handheld(index))
				}
			}
			w.requireDelivery(handheld(0), handheld(1), "east")
			w.requireDelivery(handheld(3), handheld(2), "west")
			require.Less(t, w.GetTraffic().MaxControlFraction, controlBudget)
		})
	}
}
