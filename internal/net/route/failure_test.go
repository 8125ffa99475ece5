package route_test

// These tests reproduce failures that other routing protocols have reported.

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/route"
)

const (
	gridSide      = 5
	controlBudget = 0.03
)

var centralDrone = drone(gridSide * gridSide / 2)

// newGrid returns drones that reach only the next in their row and column. One handheld is in each of two
// opposite corners, and a third is beside the central drone.
func newGrid(t *testing.T) *testSwarm {
	const spacing = 1.25
	var drones []geo.Point
	for index := range gridSide * gridSide {
		drones = append(drones, geo.Point{X: float64(index % gridSide), Y: float64(index / gridSide)}.Scale(spacing))
	}
	return newTestSwarm(t, drones, []geo.Point{drones[0], drones[len(drones)-1], drones[centralDrone.Index()].Add(geo.Point{X: 0.3})})
}

// requireLoopFreeRoutes follows the next hops from every running drone to every running node.
func (w *testSwarm) requireLoopFreeRoutes() {
	w.t.Helper()
	for _, origin := range w.ListNodes() {
		for _, destination := range w.ListNodes() {
			if !origin.IsDrone() || !w.IsRunning(origin) || !w.IsRunning(destination) {
				continue
			}
			var path []mesh.NodeID
			for current := origin; current != destination; current = w.getRouter(current).GetNextHop(destination) {
				require.True(w.t, current != 0 && w.IsRunning(current), "the path %v to %s ends at %q", path, destination, current)
				require.NotContains(w.t, path, current, "loop on the path to %s", destination)
				path = append(path, current)
			}
		}
	}
}

func (w *testSwarm) measureControlBytes(duration time.Duration) float64 {
	before := w.GetTraffic().ControlBytes
	w.Run(duration)
	return float64(w.GetTraffic().ControlBytes - before)
}

func TestNoRouteToOrThroughADeadDroneRemains(t *testing.T) {
	w := newGrid(t)
	w.Kill(centralDrone)
	for _, delay := range []time.Duration{4 * time.Second, time.Minute} {
		w.Run(delay)
		w.requireLoopFreeRoutes()
		for index := range gridSide * gridSide {
			if id := drone(index); id != centralDrone {
				require.Zero(t, w.getRouter(id).GetNextHop(centralDrone), id)
			}
		}
		w.requireDelivery(handheld(0), handheld(2), "its anchor is dead")
	}
}

// The faulty drone advertises random distances, sequence numbers and anchors, or itself as the anchor of
// every handheld and one hop from every drone.
func TestWrongAdvertsCauseNoStormAndLeaveNoTrace(t *testing.T) {
	for _, isBlackHole := range []bool{false, true} {
		w, random := newGrid(t), rand.New(rand.NewPCG(1, 2))
		baseline := w.measureControlBytes(5 * time.Second)
		restore := w.getRouter(centralDrone).ScriptAdverts(func() route.Advert {
			advert := route.Advert{Distances: map[mesh.NodeID]int{}, Sequence: uint8(random.Uint32()), Anchors: map[mesh.NodeID]mesh.NodeID{}}
			for _, id := range w.ListNodes() {
				switch {
				case id == centralDrone:
				case id.IsDrone() && isBlackHole:
					advert.Distances[id] = 1
				case id.IsDrone():
					advert.Distances[id] = random.IntN(1 << random.IntN(14))
				case isBlackHole:
					advert.Anchors[id] = centralDrone
				default:
					advert.Anchors[id] = drone(random.IntN(2 * gridSide * gridSide))
				}
			}
			return advert
		})
		const datagramCount = 100
		for range datagramCount {
			w.sendDatagram(handheld(0), handheld(1), "meanwhile")
			w.Run(100 * time.Millisecond)
		}
		require.Zero(t, w.GetCounters()["route_malformed"])
		require.Less(t, w.GetCounters()["route_forwarded"], uint64(datagramCount*3*route.MaxDetourCount))
		require.Less(t, w.GetTraffic().MaxControlFraction, controlBudget)

		restore()
		w.Run(4 * time.Second)
		for _, id := range w.ListNodes() { // a cached record may be wrong until a reply replaces it
			for index := 0; index < 3 && id.IsDrone(); index++ {
				w.requireDelivery(id, handheld(index), "from every drone")
				w.requireDelivery(handheld(index), id, "reply")
			}
		}
		w.requireLoopFreeRoutes()
		w.requireDelivery(handheld(0), handheld(1), "afterwards")
		require.Less(t, w.measureControlBytes(5*time.Second), 1.1*baseline)
	}
}

func TestEverNewNodeIDsTakeNoMemoryAndNoAirtime(t *testing.T) {
	w, nextIndex := newGrid(t), 100
	baseline := w.measureControlBytes(5 * time.Second)
	restore := w.getRouter(centralDrone).ScriptAdverts(func() route.Advert {
		advert := route.Advert{Distances: map[mesh.NodeID]int{}, Anchors: map[mesh.NodeID]mesh.NodeID{}}
		for range 50 {
			advert.Distances[drone(nextIndex)], advert.Anchors[handheld(nextIndex)] = 1, centralDrone
			nextIndex++
		}
		return advert
	})
	w.Run(10 * time.Second)
	restore()
	require.Greater(t, nextIndex, 1000)
	for index := range gridSide * gridSide {
		routeCount, recordCount := w.getRouter(drone(index)).GetTableLengths()
		require.LessOrEqual(t, routeCount, gridSide*gridSide+1)
		require.Equal(t, 3, recordCount)
	}
	require.Less(t, w.measureControlBytes(5*time.Second), 1.1*baseline)
}

// Three drones keep telling each other that they have a route to a dead one.
func TestDatagramInARoutingLoopIsDropped(t *testing.T) {
	w := newTestSwarm(t, append([]geo.Point{{X: -0.9}}, triangle...), []geo.Point{{}})
	dead, loop := drone(0), []mesh.NodeID{drone(1), drone(2), drone(3)}
	w.Kill(dead)
	var restores []func()
	for _, id := range loop {
		restores = append(restores, w.getRouter(id).ScriptAdverts(func() route.Advert { return route.Advert{Distances: map[mesh.NodeID]int{dead: 2}} }))
	}
	w.Run(3 * time.Second)
	for _, id := range loop {
		require.Contains(t, loop, w.getRouter(id).GetNextHop(dead))
	}
	before := w.GetCounters()
	require.True(t, w.sendDatagram(loop[0], dead, "circling"))
	w.Run(2 * time.Second)
	require.EqualValues(t, route.MaxDetourCount+1, w.GetCounters()["route_forwarded"]-before["route_forwarded"])
	require.EqualValues(t, 1, w.GetCounters()["route_dropped_no_progress"]-before["route_dropped_no_progress"])

	for _, restore := range restores {
		restore()
	}
	w.Run(2 * time.Second)
	require.False(t, w.sendDatagram(loop[0], dead, "the loop has dissolved"))
}
