package route_test

// These tests cover the mesh on a shared channel.

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/radio"
	"github.com/vuhara/swarmnet/internal/testbed/simulator"
)

// noticeTime bounds the time until every drone has ended its route to one that is dead or cut off.
const noticeTime = 7 * time.Second

type dronePair [2]mesh.NodeID

func newDronePair(a, b mesh.NodeID) dronePair { return dronePair{min(a, b), max(a, b)} }

// wifiSwarm is a testSwarm on two Wi-Fi radios, in which the pairs in blocked lose all packets.
type wifiSwarm struct {
	*testSwarm
	drones  []mesh.NodeID
	blocked map[dronePair]bool
}

func newWiFiSwarm(t *testing.T, positions []geo.Point) *wifiSwarm {
	return newPopulatedWiFiSwarm(t, positions, positions[:1])
}

func newPopulatedWiFiSwarm(t *testing.T, positions, handhelds []geo.Point) *wifiSwarm {
	w := &wifiSwarm{blocked: map[dronePair]bool{}}
	w.testSwarm = newConfiguredSwarm(t, simulator.Config{}, positions, handhelds, "radio: {wifi: {profile: two_radio}, drone: {blockages_per_minute: 0}}")
	for index := range positions {
		w.drones = append(w.drones, drone(index))
	}
	w.FilterPacket = func(receiver mesh.NodeID, packet radio.Packet) bool {
		return !w.blocked[newDronePair(receiver, mesh.NodeID(packet.Source))]
	}
	w.waitForRoutes(15*time.Second, w.isConnected, "boot")
	return w
}

func newSquare(side int, spacing float64) (points []geo.Point) {
	for index := range side * side {
		points = append(points, geo.Point{X: float64(index % side), Y: float64(index / side)}.Scale(spacing))
	}
	return points
}

func (w *wifiSwarm) isConnected(_, destination mesh.NodeID) bool { return w.IsRunning(destination) }

// findWrongRoute describes a pair whose reachability differs from isExpected, or returns "".
func (w *wifiSwarm) findWrongRoute(isExpected func(origin, destination mesh.NodeID) bool) string {
	for _, origin := range w.drones {
		for _, destination := range w.drones {
			if !w.IsRunning(origin) || origin == destination {
				continue
			}
			if hasRoute := w.getRouter(origin).GetPathCost(destination) > 0; hasRoute != isExpected(origin, destination) {
				return fmt.Sprintf("%s has a route to %s: %v", origin, destination, hasRoute)
			}
		}
	}
	return ""
}

func (w *wifiSwarm) waitForRoutes(timeout time.Duration, isExpected func(origin, destination mesh.NodeID) bool, step string) {
	w.t.Helper()
	for end := w.Now() + timeout; w.Now() < end && w.findWrongRoute(isExpected) != ""; {
		w.Run(100 * time.Millisecond)
	}
	require.Empty(w.t, w.findWrongRoute(isExpected), step)
}

// setPartition blocks exactly the pairs of which one drone is in side.
func (w *wifiSwarm) setPartition(side map[mesh.NodeID]bool) (isConnected func(origin, destination mesh.NodeID) bool) {
	for _, a := range w.drones {
		for _, b := range w.drones {
			w.blocked[newDronePair(a, b)] = side[a] != side[b]
		}
	}
	return func(origin, destination mesh.NodeID) bool {
		return w.IsRunning(destination) && side[origin] == side[destination]
	}
}

func (w *wifiSwarm) requireSlowDelivery(origin, destination mesh.NodeID) {
	w.t.Helper()
	w.received[destination] = nil
	require.True(w.t, w.sendDatagram(origin, destination, "payload"), "%s has no route to %s", origin, destination)
	require.True(w.t, w.RunUntil(5*time.Second, func() bool { return len(w.received[destination]) > 0 }), "%s to %s", origin, destination)
}

func TestDronesThatAllHearEachOtherSelectFewLinks(t *testing.T) {
	for _, spacing := range []float64{0.2, 1} {
		w := newWiFiSwarm(t, newSquare(5, spacing))
		w.Run(10 * time.Second)
		linkCount := 0
		for _, id := range w.drones {
			links := w.getRouter(id).GetDroneLinks()
			require.GreaterOrEqual(t, len(links), 2, "%s has no detour at %g km", id, spacing)
			linkCount += len(links)
		}
		require.LessOrEqual(t, linkCount, 8*len(w.drones), spacing)

		const duration = 10 * time.Second
		before := w.GetCounters()["route_updates"]
		w.Run(duration)
		require.Less(t, w.GetCounters()["route_updates"]-before, uint64(linkCount)*uint64(duration/time.Second), "an idle link has less than an update a second")
		w.requireSlowDelivery(w.drones[0], w.drones[len(w.drones)-1])
	}
}

func TestSparseSwarmUsesItsLongLinks(t *testing.T) {
	var line []geo.Point
	for _, p := range newLine(5) {
		line = append(line, p.Scale(4))
	}
	// Each drone of a cluster has more near neighbors than it keeps sessions with.
	clusters := newSquare(4, 0.15)
	for _, p := range newSquare(4, 0.15) {
		clusters = append(clusters, p.Add(geo.Point{X: 4}))
	}
	for name, positions := range map[string][]geo.Point{"line": line, "clusters": clusters, "small clusters": clusters[4:28], "unequal clusters": clusters[7:]} {
		w := newWiFiSwarm(t, positions)
		for range 20 {
			w.Run(time.Second)
			require.Empty(t, w.findWrongRoute(w.isConnected), name)
		}
		w.requireSlowDelivery(w.drones[0], w.drones[len(w.drones)-1])
	}
}

func TestBlockageChangesNoRouteAndLosesNoDatagram(t *testing.T) {
	const datagramCount, interval = 100, 50 * time.Millisecond
	w := newWiFiSwarm(t, newSquare(4, 0.9))
	w.Run(5 * time.Second)
	origin, destination := w.drones[0], w.drones[len(w.drones)-1]
	relay := w.getRouter(origin).GetNextHop(destination)
	before := w.GetCounters()
	w.blocked[newDronePair(relay, w.getRouter(relay).GetNextHop(destination))] = true
	for index := range datagramCount {
		if time.Duration(index)*interval == 2500*time.Millisecond {
			require.Greater(t, len(w.received[destination]), index*3/4, "datagrams wait for the link")
			clear(w.blocked)
		}
		require.True(t, w.sendDatagram(origin, destination, fmt.Sprint(index)))
		w.Run(interval)
	}
	w.Run(2 * time.Second)
	payloads := map[string]bool{}
	for _, received := range w.received[destination] {
		payloads[received.payload] = true
	}
	require.Len(t, payloads, datagramCount)
	after := w.GetCounters()
	require.Greater(t, after["route_holds"], before["route_holds"])
	require.Equal(t, before["route_holds_expired"], after["route_holds_expired"])
}

func TestRoutesFollowRandomCrashesRestartsAndPartitions(t *testing.T) {
	const droneCount, stepCount, healingTime = 14, 8, 20 * time.Second
	for seed := range uint64(4) {
		random := rand.New(rand.NewPCG(seed, 0))
		var positions []geo.Point
		for range droneCount {
			positions = append(positions, geo.Point{X: 3.5 * random.Float64(), Y: 2.5 * random.Float64()})
		}
		w := newWiFiSwarm(t, positions)
		isConnected, history := w.isConnected, fmt.Sprint("seed ", seed)
		for range stepCount {
			target, operation := w.drones[random.IntN(droneCount)], random.IntN(4)
			history += fmt.Sprintf(", operation %d on %s", operation, target)
			switch operation {
			case 0:
				w.Kill(target)
			case 1:
				w.Kill(target)
				w.Run(time.Duration(random.IntN(6000)) * time.Millisecond)
				w.restartNodes(target)
			case 2:
				side := map[mesh.NodeID]bool{}
				for _, id := range w.drones {
					side[id] = w.GetPosition(id).X <= w.GetPosition(target).X
				}
				isConnected = w.setPartition(side)
			default:
				isConnected = w.setPartition(nil)
			}
			w.Run(noticeTime)
			require.Empty(t, w.findWrongRoute(func(origin, destination mesh.NodeID) bool {
				return isConnected(origin, destination) && w.getRouter(origin).GetPathCost(destination) > 0
			}), history)
			w.waitForRoutes(healingTime, isConnected, history)
			if origin, destination := w.drones[random.IntN(droneCount)], w.drones[random.IntN(droneCount)]; w.IsRunning(origin) && isConnected(origin, destination) {
				w.requireSlowDelivery(origin, destination)
			}
		}
	}
}

func TestLinkStateSpreadsToDronesWithoutASharedChannel(t *testing.T) {
	const droneCount = 5
	w := newTestSwarm(t, newLine(droneCount), newLine(1))
	w.getRouter(drone(0)).StartLinkState()
	w.Run(3 * time.Second)
	for index := range droneCount {
		require.True(t, w.getRouter(drone(index)).UsesLinkState())
	}
	w.requireDelivery(drone(0), drone(droneCount-1), "out")
	w.requireDelivery(drone(droneCount-1), handheld(0), "back")
}

func TestWaveReachesEveryNodeWithFewBroadcasts(t *testing.T) {
	for name, test := range map[string]struct {
		positions         []geo.Point
		maxBroadcastCount uint64
	}{
		"square": {newSquare(6, 1), 18},
		"line":   {[]geo.Point{{}, {X: 4}, {X: 8}, {X: 12}, {X: 16}, {X: 20}}, 7},
	} {
		w := newWiFiSwarm(t, test.positions)
		origin := w.drones[len(w.drones)-1]
		require.True(t, w.getRouter(origin).Broadcast(testProtocol, []byte(name)))
		w.GetEnvironment(origin).WakeBy(0)
		w.Run(200 * time.Millisecond)
		for _, id := range append(w.drones[:len(w.drones)-1], handheld(0)) {
			require.Equal(t, []reception{{w.GetEnvironment(origin).Self, name}}, w.received[id], "%s, %s", name, id)
		}
		require.LessOrEqual(t, w.GetCounters()["route_mesh_broadcasts"], test.maxBroadcastCount, name)
	}
}

// After a start, a crash, a restart or a partition, the news alone gives every drone the anchor of every handheld.
func TestNewsOnTheFloodLinksReachesEveryDrone(t *testing.T) {
	const side, handheldCount, stepCount = 4, 24, 6
	for seed := range uint64(3) {
		random, positions := rand.New(rand.NewPCG(seed, 0)), newSquare(side, 0.9)
		var handhelds []geo.Point
		for range handheldCount {
			handhelds = append(handhelds, geo.Point{X: random.Float64(), Y: random.Float64()}.Scale(0.9*(side-1)))
		}
		for index := range positions {
			positions[index] = positions[index].Add(geo.Point{X: random.Float64(), Y: random.Float64()}.Scale(0.4))
		}
		w, history := newPopulatedWiFiSwarm(t, positions, handhelds), fmt.Sprint("seed ", seed)
		linkCount, floodLinkCount := 0, 0
		for _, id := range w.drones {
			linkCount, floodLinkCount = linkCount+len(w.getRouter(id).GetDroneLinks()), floodLinkCount+w.getRouter(id).CountFloodLinks()
		}
		require.Less(t, floodLinkCount, linkCount)
		for range stepCount {
			require.True(t, w.RunUntil(20*time.Second, func() bool { return w.hasTrueRecords(handheldCount) }), history)
			w.requireSlowDelivery(w.drones[random.IntN(len(w.drones))], handheld(random.IntN(handheldCount)))
			anchor, operation := w.getRouter(w.drones[0]).GetRecordedAnchor(handheld(random.IntN(handheldCount))), random.IntN(2)
			history += fmt.Sprintf(", operation %d on %s", operation, anchor)
			side := map[mesh.NodeID]bool{}
			for _, id := range w.drones {
				side[id] = operation == 1 && random.IntN(2) == 0
			}
			w.setPartition(side)
			w.Kill(anchor) // its handhelds move
			w.Run(time.Duration(random.IntN(10000)) * time.Millisecond)
			w.setPartition(nil)
			w.restartNodes(anchor)
		}
		require.Zero(t, w.GetCounters()["route_lookups"], history)
	}
}

func (w *wifiSwarm) hasTrueRecords(handheldCount int) bool {
	for index := range handheldCount {
		links := w.getRouter(handheld(index)).GetDroneLinks()
		for _, id := range w.drones {
			if len(links) == 0 || w.getRouter(id).GetRecordedAnchor(handheld(index)) != links[0].Peer.ID || !w.getRouter(id).HasUsableRecord(handheld(index)) {
				return false
			}
		}
	}
	return true
}

func TestLargeNarrowMeshAllowsAShorterBurstOfWaves(t *testing.T) {
	for side, expectedCount := range map[int]int{3: 13, 8: 3} {
		w := newConfiguredSwarm(t, simulator.Config{}, newSquare(side, 0.7), []geo.Point{{}}, "radio: {wifi: {profile: europe}, drone: {blockages_per_minute: 0}}")
		w.Run(4 * time.Second)
		waveCount := 0
		for w.getRouter(drone(0)).Broadcast(testProtocol, nil) {
			waveCount++
		}
		require.Equal(t, expectedCount, waveCount, side)
	}
}
