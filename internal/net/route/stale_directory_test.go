package route_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/radio"
	"github.com/vuhara/swarmnet/internal/net/route"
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

func TestAnchorChangesCrossAHealedPartition(t *testing.T) {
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

// The drones form a ring with a gap between the first and the last one, which both hear the handhelds in that gap.
// The last drone declares those absent while it is cut off, and then rejoins the ring far from their anchor.
func TestOutdatedAbsencesOfAReturningDroneAreCorrected(t *testing.T) {
	t.Parallel()
	const recordCount = 600
	drones := []geo.Point{{}, {X: -0.5, Y: 1}, {X: -0.3, Y: 2.1}, {X: 0.5, Y: 2.8}, {X: 1.6, Y: 2.8}, {X: 2.4, Y: 2.1}, {X: 2.6, Y: 1}, {X: 2.1}}
	handhelds := slices.Repeat([]geo.Point{{X: 1.05}}, movedCount)
	handhelds = append(handhelds, slices.Repeat([]geo.Point{{X: 20}}, recordCount-movedCount)...)
	w, returningDrone := newTestSwarm(t, drones, handhelds), drone(len(drones)-1)
	// The other handhelds are out of range, and their records only lengthen the rotation.
	for index := movedCount; index < recordCount; {
		advert := route.Advert{Anchors: map[mesh.NodeID]mesh.NodeID{}}
		for ; index < recordCount && len(advert.Anchors) < 100; index++ {
			w.Kill(handheld(index))
			advert.Anchors[handheld(index)] = drone(3)
		}
		restore := w.getRouter(drone(3)).ScriptAdverts(func() route.Advert { return advert })
		w.Run(300 * time.Millisecond)
		restore()
	}
	w.Run(10 * time.Second)
	for round := range 4 { // each at another phase of the rotation
		w.cutLine(geo.Point{X: 1.8, Y: 0.5}, geo.Point{X: 4, Y: 0.5})
		w.Run(2 * time.Second)
		w.FilterPacket = func(receiver mesh.NodeID, _ radio.Packet) bool { return receiver != returningDrone }
		require.True(t, w.RunUntil(20*time.Second, func() bool { return !w.getRouter(returningDrone).IsReachable(handheld(0)) }))
		w.Run(time.Second)
		require.False(t, w.getRouter(returningDrone).IsCutOff(handheld(0)), "the drone has not declared the handheld absent")
		w.Apply(scenario.Event{Kind: scenario.EventHeal})
		w.cutLine(geo.Point{X: 1.8, Y: -0.5}, geo.Point{X: 1.8, Y: 0.5})
		w.FilterPacket = nil
		require.True(t, w.RunUntil(10*time.Second, func() bool { return w.getRouter(returningDrone).IsReachable(drone(0)) }))
		w.Run(5 * time.Second) // 7 hops to the anchor and back, at the 300 ms beacon interval of idle drones
		for droneIndex := range drones {
			for index := range movedCount {
				require.True(t, w.getRouter(drone(droneIndex)).IsReachable(handheld(index)), "round %d: %s has an outdated record of %s", round, drone(droneIndex), handheld(index))
			}
		}
		w.Apply(scenario.Event{Kind: scenario.EventHeal})
		w.Run(3 * time.Second)
	}
}
