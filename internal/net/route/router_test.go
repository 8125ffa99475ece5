package route_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/route"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
	"github.com/vuhara/swarmnet/internal/testbed/simulator"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/routing"
)

var triangle = []geo.Point{{}, {X: 0.9}, {X: 0.45, Y: 0.7}}

func TestEveryNodeReachesEveryNode(t *testing.T) {
	w := newTestSwarm(t, newLine(12), []geo.Point{{Y: 0.3}, {X: 5.5, Y: 0.3}, {X: 11, Y: 0.3}})
	for _, origin := range w.ListNodes() {
		for _, destination := range w.ListNodes() {
			w.requireDelivery(origin, destination, "hello")
		}
	}
}

func TestPayloadSizeLimit(t *testing.T) {
	w := newTestSwarm(t, newLine(6), []geo.Point{{Y: 0.3}})
	w.requireDelivery(handheld(0), drone(5), "")
	w.requireDelivery(handheld(0), drone(5), strings.Repeat("x", mesh.MaxPayloadBytes))
	require.False(t, w.sendDatagram(handheld(0), drone(5), strings.Repeat("x", mesh.MaxPayloadBytes+1)))
}

func TestFullPacketPayloadReachesANeighborInOnePacket(t *testing.T) {
	w := newTestSwarm(t, triangle, []geo.Point{{}})
	const count = 200
	before := w.GetNodeTraffic(drone(0)).SentPackets
	for range count {
		require.True(t, w.getRouter(drone(0)).Send(drone(1), testProtocol, mesh.ClassBulk, make([]byte, mesh.PacketPayloadBytes)))
	}
	require.Positive(t, w.getRouter(drone(0)).GetBacklog(drone(1), mesh.ClassBulk))
	require.True(t, w.RunUntil(time.Second, func() bool { return len(w.received[drone(1)]) == count }))
	require.Less(t, w.GetNodeTraffic(drone(0)).SentPackets-before, uint64(count*5/4))
	require.Zero(t, w.GetCounters()["route_forwarded"])
}

func TestHandheldsDoNotRelay(t *testing.T) {
	w := newTestSwarm(t, []geo.Point{{}, {X: 2.1}}, []geo.Point{{X: 1.05}})
	w.requireDelivery(handheld(0), drone(0), "left")
	w.requireDelivery(handheld(0), drone(1), "right")
	require.False(t, w.sendDatagram(drone(0), drone(1), "across"))
}

func TestDatagramsInFlightAreReroutedAroundABreak(t *testing.T) {
	for name, ends := range map[string][2]mesh.NodeID{
		"mesh": {drone(0), drone(1)}, "uplink": {handheld(0), drone(1)}, "downlink": {drone(1), handheld(0)},
	} {
		t.Run(name, func(t *testing.T) {
			w := newTestSwarm(t, triangle, []geo.Point{{X: 0.2}})
			w.cutLine(geo.Point{X: 0.45, Y: -0.5}, geo.Point{X: 0.45, Y: 0.3})
			const count = 20
			for index := range count {
				require.True(t, w.sendDatagram(ends[0], ends[1], fmt.Sprint(index)))
				w.Run(10 * time.Millisecond)
			}
			w.Run(50 * time.Millisecond)
			require.Len(t, w.received[ends[1]], count)
			require.Positive(t, w.GetCounters()["route_rerouted"])
			require.Zero(t, w.getRouter(ends[0]).PredictSurvival(ends[1], time.Second))
			require.Contains(t, []mesh.NodeID{drone(0), drone(2)}, w.getRouter(ends[0]).GetNextHop(ends[1]))
		})
	}
}

func TestBackloggedLinkIsAvoided(t *testing.T) {
	w := newTestSwarm(t, triangle, []geo.Point{{}})
	const count = 200
	for range count {
		require.True(t, w.sendDatagram(drone(0), drone(1), strings.Repeat("x", 1000)))
	}
	require.True(t, w.RunUntil(time.Second, func() bool { return len(w.received[drone(1)]) == count }))
	require.Greater(t, w.GetCounters()["route_forwarded"], uint64(count/4))
}

func TestRelayedBulkDataStaysOnOnePath(t *testing.T) {
	w := newTestSwarm(t, []geo.Point{{}, {X: 1, Y: 0.3}, {X: 1, Y: -0.3}, {X: 2}}, []geo.Point{{}})
	getSentBytes := func(id mesh.NodeID) uint64 { return w.GetNodeTraffic(id).SentBytes }
	const count = 200
	first, second := getSentBytes(drone(1)), getSentBytes(drone(2))
	for range count {
		require.True(t, w.getRouter(drone(0)).Send(drone(3), testProtocol, mesh.ClassBulk, make([]byte, 1000)))
	}
	require.True(t, w.RunUntil(time.Second, func() bool { return len(w.received[drone(3)]) == count }))
	require.Less(t, min(getSentBytes(drone(1))-first, getSentBytes(drone(2))-second), uint64(count*1000/20))
}

// newHorseshoe returns two arms of armLength drones, 3 km apart and joined at the far end.
func newHorseshoe(armLength int) []geo.Point {
	points := newLine(armLength)
	end := float64(armLength - 1)
	points = append(points, geo.Point{X: end, Y: 1}, geo.Point{X: end, Y: 2})
	for index := range armLength {
		points = append(points, geo.Point{X: end - float64(index), Y: 3})
	}
	return points
}

func TestDatagramsPassAVoid(t *testing.T) {
	for _, armLength := range []int{4, 7, 30} {
		w := newTestSwarm(t, newHorseshoe(armLength), []geo.Point{{Y: -0.3}, {Y: 3.3}})
		w.requireDelivery(handheld(0), handheld(1), "north")
		w.requireDelivery(handheld(1), handheld(0), "south")
	}
}

func TestAbsentHandheldIsReportedAndItsDatagramsAreDroppedNearby(t *testing.T) {
	const droneCount = 9
	w := newTestSwarm(t, newLine(droneCount), []geo.Point{{X: 5, Y: 0.3}})
	var returned []mesh.NodeID
	source := w.getRouter(drone(0))
	source.ObserveReachable(func(id mesh.NodeID) { returned = append(returned, id) })
	isReachable := func() bool { return source.IsReachable(handheld(0)) }
	require.True(t, isReachable())

	w.Kill(handheld(0))
	require.True(t, w.RunUntil(10*time.Second, func() bool { return !isReachable() }))
	w.sendDatagram(drone(0), handheld(0), "lost")
	w.Run(time.Second)
	require.LessOrEqual(t, w.GetCounters()["route_forwarded"], uint64(6))
	position, _ := source.GetLastPosition(handheld(0))
	require.Less(t, position.Distance(w.GetPosition(handheld(0))), 50.0)
	require.Empty(t, returned)

	w.restartNodes(handheld(0))
	require.True(t, w.RunUntil(3*time.Second, func() bool { return len(returned) > 0 }))
	require.Equal(t, []mesh.NodeID{handheld(0)}, returned)
	w.requireDelivery(drone(0), handheld(0), "found")
}

func TestAbsenceTimeoutCountsFromTheLossOfTheLink(t *testing.T) {
	w := newTestSwarm(t, newLine(3), []geo.Point{{Y: 0.3}})
	anchor := w.GetStack(drone(0))
	w.Kill(handheld(0))
	require.True(t, w.RunUntil(10*time.Second, func() bool { return anchor.Link.GetNeighbor(handheld(0)) == nil }))
	isAbsent := func() bool { return !anchor.Router.IsReachable(handheld(0)) }
	require.False(t, w.RunUntil(2*time.Second, isAbsent))
	require.True(t, w.RunUntil(2*time.Second, isAbsent))
}

func TestRestartedDronesRelearnTheDirectory(t *testing.T) {
	w := newTestSwarm(t, newLine(10), []geo.Point{{Y: 0.3}, {X: 9, Y: 0.3}})
	w.Run(20 * time.Second) // a restarted clock is now far behind the others
	w.restartNodes(drone(0), drone(4), handheld(1))
	require.True(t, w.RunUntil(5*time.Second, w.IsReady))
	droneCount, handheldCount := w.getRouter(drone(0)).GetDirectorySize()
	require.Equal(t, []int{10, 2}, []int{droneCount, handheldCount})
	w.requireDelivery(handheld(0), handheld(1), "east")
	w.requireDelivery(handheld(1), drone(0), "west")
}

func TestBothSidesOfAPartitionWorkAndRejoin(t *testing.T) {
	w := newTestSwarm(t, newLine(14), []geo.Point{{Y: 0.3}, {X: 13, Y: 0.3}})
	w.cutLine(geo.Point{X: 6.5, Y: -1}, geo.Point{X: 6.5, Y: 1})
	w.Run(10 * time.Second)
	w.requireDelivery(handheld(0), drone(6), "west")
	w.requireDelivery(drone(7), handheld(1), "east")
	before := w.GetCounters()["route_forwarded"]
	w.sendDatagram(handheld(0), handheld(1), "across")
	w.Run(time.Second)
	require.LessOrEqual(t, w.GetCounters()["route_forwarded"]-before, uint64(1), "the first drone drops it")

	var returned []mesh.NodeID
	w.getRouter(drone(0)).ObserveReachable(func(id mesh.NodeID) { returned = append(returned, id) })
	require.False(t, w.getRouter(drone(0)).IsReachable(handheld(1)))

	w.Apply(scenario.Event{Kind: scenario.EventHeal})
	w.Run(3 * time.Second)
	require.Equal(t, []mesh.NodeID{handheld(1)}, returned)
	w.requireDelivery(handheld(0), handheld(1), "across")
	w.requireDelivery(handheld(0), drone(7), "formerly absent")
}

func TestDeliveryNeedsNoFixAndAMissingFixIsAFault(t *testing.T) {
	for name, test := range map[string]struct {
		drones, handhelds []geo.Point
		hasFix            func(mesh.NodeID) bool
	}{
		"end of a line": {newLine(5), []geo.Point{{X: -0.5}, {X: 4.5}}, func(id mesh.NodeID) bool { return id < drone(3) || id == handheld(0) }},
		"nobody":        {newHorseshoe(20), []geo.Point{{Y: -0.3}, {Y: 3.3}}, func(mesh.NodeID) bool { return false }},
	} {
		t.Run(name, func(t *testing.T) {
			w := newConfiguredSwarm(t, simulator.Config{WrapNavigator: func(id mesh.NodeID, navigator geo.Navigator) geo.Navigator {
				if test.hasFix(id) {
					return navigator
				}
				return simulator.RemoveFix(id, navigator)
			}}, test.drones, test.handhelds)
			w.Run(3 * time.Second)
			for _, id := range w.ListNodes() {
				w.requireDelivery(handheld(0), id, "out")
				w.requireDelivery(id, handheld(1), "on")
				_, hasFault := w.GetEnvironment(id).Faults["gps"]
				require.Equal(t, id.IsDrone() && !test.hasFix(id), hasFault, id)
			}
		})
	}
}

func TestDatagramsAndFloodsCrossThreeHundredHops(t *testing.T) {
	t.Parallel()
	const droneCount = 300
	w := newTestSwarm(t, newLine(droneCount), []geo.Point{{X: -0.5}, {X: droneCount - 0.5}})
	require.True(t, w.RunUntil(time.Minute, func() bool { return w.getRouter(drone(0)).IsReachable(handheld(1)) }))
	require.True(t, w.sendDatagram(handheld(0), handheld(1), "datagram"))
	require.True(t, w.getRouter(handheld(0)).FloodDrones(testProtocol, mesh.ClassMessage, []byte("flood")))
	require.True(t, w.RunUntil(5*time.Second, func() bool { return len(w.received[handheld(1)]) == 1 && len(w.received[drone(droneCount-1)]) == 1 }))
	require.Less(t, w.GetTraffic().MaxControlFraction, 0.03)
}

func TestFloodReachesEachDroneOnceAndIsRateLimited(t *testing.T) {
	w := newTestSwarm(t, append(newLine(6), geo.Point{X: 0.5, Y: 0.7}), []geo.Point{{Y: 0.3}, {X: 4.5}})
	origin, self := w.GetStack(handheld(0)), w.GetEnvironment(handheld(0)).Self
	require.True(t, origin.Router.FloodDrones(testProtocol, mesh.ClassUrgent, []byte("drones")))
	w.Run(500 * time.Millisecond)
	expected := []reception{{self, "drones"}}
	for index := range w.Scenario.GetDroneCount() {
		require.Equal(t, expected, w.received[drone(index)])
	}
	require.Empty(t, w.received[handheld(1)])
	require.Empty(t, w.received[handheld(0)])

	acceptedCount := 0
	for range 100 {
		if w.getRouter(drone(0)).FloodDrones(testProtocol, mesh.ClassUrgent, nil) {
			acceptedCount++
		}
	}
	require.Equal(t, 5, acceptedCount)
	require.False(t, w.getRouter(drone(1)).FloodDrones(testProtocol, mesh.ClassUrgent, make([]byte, route.MaxFloodBytes+1)))
}

func TestNeighborsSeeStatusAndLinks(t *testing.T) {
	w := newTestSwarm(t, newLine(3), []geo.Point{{X: -0.5}})
	router := w.getRouter(drone(0))
	router.SetStatus([]byte("busy"))
	for _, id := range []mesh.NodeID{drone(1), handheld(0)} {
		w.getRouter(id).ReceiveBeacon(router)
		first := w.getRouter(id).GetDroneLinks()[0]
		require.Equal(t, w.GetEnvironment(drone(0)).Self, first.Peer)
		require.Equal(t, "busy", string(first.Status))
	}
	require.Len(t, router.GetDroneLinks(), 1)
	require.Len(t, router.GetHandheldLinks(), 1)
	require.Equal(t, handheld(0), router.GetHandheldLinks()[0].Peer.ID)
}

func TestDroneLinksShowAStatusThatArrivedEarlierInTheSameTick(t *testing.T) {
	w := newTestSwarm(t, newLine(2), []geo.Point{{X: -0.5}})
	sender, receiver := w.getRouter(drone(0)), w.getRouter(drone(1))
	sender.SetStatus([]byte("idle"))
	receiver.ReceiveBeacon(sender)
	require.Equal(t, "idle", string(receiver.GetDroneLinks()[0].Status))
	sender.SetStatus([]byte("queued"))
	receiver.ReceiveBeacon(sender)
	require.Equal(t, "queued", string(receiver.GetDroneLinks()[0].Status))
}

func TestCrowdLargerThanOneBeaconIsReached(t *testing.T) {
	crowd := make([]geo.Point, 300)
	for index := range crowd {
		crowd[index] = geo.Point{X: -0.5}
	}
	w := newTestSwarm(t, newLine(2), crowd)
	for index := range crowd {
		w.requireDelivery(drone(1), handheld(index), "hello")
	}
}

func TestRandomDatagramsFromANeighborAreDropped(t *testing.T) {
	w := newTestSwarm(t, triangle, []geo.Point{{}})
	random, sender := rand.New(rand.NewPCG(1, 2)), w.GetStack(drone(0)).Link
	for range 2000 {
		data := []byte{0x80}
		for range random.IntN(40) {
			data = append(data, byte(random.IntN(4)))
		}
		sender.Send(sender.GetNeighbor(drone(1)), mesh.ClassMessage, nil, data)
	}
	w.Run(time.Second)
	require.Empty(t, w.received)
	require.Positive(t, w.GetCounters()["route_malformed"])
	require.Positive(t, w.GetCounters()["route_dropped_unauthenticated"])
}

func TestStormsLoseFewDatagramsWithinTheControlBudget(t *testing.T) {
	s, err := scenario.Parse(`
extends: peak.yaml
duration_s: 12
area: {width_m: 9000, height_m: 5000}
drones: [{name: fleet, count: 47, pattern: patrol, speed_mps: [12, 22]}]
handhelds: [{name: searchers, count: 100, placement: {kind: uniform}, walk_mps: 1.2}]
messages: {recipients: {team: 0, nearby: 0, anywhere: 1, command_post: 0}, phases: [{from_s: 0, per_s: 500}]}
events: [{at_s: 2, every_s: 6, kind: link_storm, fraction: 0.3, window_s: 1}]
`)
	require.NoError(t, err)
	result, err := routing.Measure(simulator.Config{Scenario: s}, 0)
	require.NoError(t, err)
	require.Greater(t, result.ConnectedCount, 5000)
	require.Less(t, result.LossPercent, 0.3)
	require.Less(t, result.MaxControlPercent, 3.0)
	require.Less(t, result.ReadyS, 10.0)
}

func TestRendezvousDronesLocateHandheldsBeforeGossipDoes(t *testing.T) {
	s, err := scenario.Parse(`
extends: peak.yaml
duration_s: 1
area: {width_m: 16000, height_m: 2000}
command_post: {at: [0, 0]}
radio: {drone: {rate_mbit: 2.5}}
drones: [{name: fleet, count: 40, pattern: patrol, speed_mps: [12, 22]}]
handhelds: [{name: searchers, count: 700, placement: {kind: uniform}, walk_mps: 1.2}]
messages: {recipients: {team: 0, nearby: 0, anywhere: 1, command_post: 0}, phases: [{from_s: 0, per_s: 300}]}
`)
	require.NoError(t, err)
	result, err := routing.Measure(simulator.Config{Scenario: s}, 0)
	require.NoError(t, err)
	require.Less(t, result.DirectoryCoverage, 0.75)
	require.Less(t, result.LossPercent, 5.0)
}

func TestHandheldPrefersTheMainSwarmToAnIslandWithAStrongerLink(t *testing.T) {
	drones := append(newLine(8), geo.Point{X: 8.95}, geo.Point{X: 9.6})
	w := newTestSwarm(t, drones, []geo.Point{{X: 8.15}})
	w.requireDelivery(handheld(0), drone(0), "main")
	w.requireDelivery(handheld(0), drone(9), "island")
}
