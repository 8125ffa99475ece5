package route_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
	"github.com/vuhara/swarmnet/internal/testbed/simulator"
)

const wideGridSide = 6

// newWideGrid returns a swarm that is larger than a vicinity of vicinityCount drones. Each drone reaches the eight around it. A
// handheld is in each of two opposite corners, further ones follow, and the last one is out of range.
func newWideGrid(t *testing.T, vicinityCount int, further ...geo.Point) *testSwarm {
	var drones []geo.Point
	for index := range wideGridSide * wideGridSide {
		drones = append(drones, geo.Point{X: float64(index % wideGridSide), Y: float64(index / wideGridSide)})
	}
	handhelds := slices.Concat([]geo.Point{drones[0], drones[len(drones)-1]}, further, []geo.Point{{X: 30}})
	return newConfiguredSwarm(t, simulator.Config{}, drones, handhelds, fmt.Sprintf("tuning: {route: {vicinity_drones: %d}}", vicinityCount))
}

func (w *testSwarm) countForwarded(run func()) uint64 {
	before := w.GetCounters()["route_forwarded"]
	run()
	return w.GetCounters()["route_forwarded"] - before
}

// findUninformedDrone returns a drone without a record of id.
func (w *testSwarm) findUninformedDrone(id mesh.NodeID) mesh.NodeID {
	for index := range wideGridSide * wideGridSide {
		if w.IsRunning(drone(index)) && !w.getRouter(drone(index)).HasRecord(id) {
			return drone(index)
		}
	}
	require.FailNow(w.t, "every drone has a record", id)
	return 0
}

func TestDatagramForAnUnknownHandheldPassesARendezvousDroneAndItsReplyFillsTheCache(t *testing.T) {
	w, far := newWideGrid(t, 1), handheld(1)
	source := w.findUninformedDrone(far)
	w.requireDelivery(source, far, "by the rendezvous drone")
	require.Zero(t, w.GetCounters()["route_lookups"], "the datagram waited for no lookup")
	w.requireDelivery(far, source, "reply")
	require.True(t, w.getRouter(source).HasRecord(far))
	require.LessOrEqual(t, w.countForwarded(func() { w.requireDelivery(source, far, "directly") }), uint64(wideGridSide))
}

func TestSecondRendezvousDroneStandsInForTheFirst(t *testing.T) {
	far := handheld(1)
	for name, damage := range map[string]func(w *testSwarm, replicas []mesh.NodeID){
		"lost registration": func(w *testSwarm, replicas []mesh.NodeID) { w.getRouter(replicas[0]).DeleteRecord(far) },
		"dead drones": func(w *testSwarm, replicas []mesh.NodeID) {
			w.Kill(replicas...)
			w.Run(5 * time.Second)
		},
		"restarts in turn": func(w *testSwarm, replicas []mesh.NodeID) {
			for _, id := range replicas {
				w.restartNodes(id)
				w.Run(3 * time.Second)
				require.True(w.t, w.getRouter(id).HasRecord(far))
			}
		},
		"two lost registrations": func(w *testSwarm, replicas []mesh.NodeID) {
			for _, id := range replicas {
				w.getRouter(id).DeleteRecord(far)
			}
			w.Run(20 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWideGrid(t, 1)
			damage(w, w.getRouter(drone(0)).GetRendezvousDrones(far))
			w.requireDelivery(w.findUninformedDrone(far), far, name)
		})
	}
}

func TestLostRegistrationsAreRepeated(t *testing.T) {
	const crowdCount = 30 // whose refresh takes minutes
	w, far := newWideGrid(t, 1, slices.Repeat([]geo.Point{{X: 5, Y: 5}}, crowdCount)...), handheld(2+crowdCount/2)
	replicas := w.getRouter(drone(0)).GetRendezvousDrones(far)
	w.Kill(far)
	w.Run(20 * time.Second)
	require.False(t, w.getRouter(replicas[0]).HasUsableRecord(far))
	w.FilterDatagram = func(receiver mesh.NodeID, _ simulator.Datagram) bool { return !slices.Contains(replicas, receiver) }
	w.restartNodes(far)
	w.Run(2 * time.Second)
	require.False(t, w.getRouter(replicas[0]).HasUsableRecord(far))
	w.FilterDatagram = nil
	w.Run(4 * time.Second)
	for _, id := range replicas {
		require.True(t, w.getRouter(id).HasUsableRecord(far), id)
	}
}

func TestUnknownHandheldIsUnreachableOnlyAfterALookup(t *testing.T) {
	w, outOfRange := newWideGrid(t, 1), handheld(2)
	source := w.getRouter(w.findUninformedDrone(handheld(1)))
	require.True(t, source.IsReachable(outOfRange))
	require.False(t, w.RunUntil(2*time.Second, func() bool { return !source.IsReachable(handheld(1)) }))
	require.False(t, source.IsReachable(outOfRange))
	require.Zero(t, w.countForwarded(func() {
		require.False(t, source.Send(outOfRange, testProtocol, mesh.ClassMessage, nil))
		w.Run(time.Second)
	}))
}

func TestDistantDroneLearnsOfAnAbsenceAndOfTheReturn(t *testing.T) {
	w, far := newWideGrid(t, 1), handheld(1)
	id := w.findUninformedDrone(far)
	source := w.getRouter(id)
	w.requireDelivery(far, id, "fills the cache")
	w.Kill(far)
	w.Run(10 * time.Second)
	require.True(t, source.IsReachable(far), "nothing has told it yet")
	w.sendDatagram(id, far, "lost")
	require.True(t, w.RunUntil(time.Second, func() bool { return !source.IsReachable(far) }))
	position, _ := source.GetLastPosition(far)
	require.Less(t, position.Distance(w.GetPosition(far)), 50.0)

	w.Run(time.Minute) // the next lookup is then far ahead
	var returned []mesh.NodeID
	source.ObserveReachable(func(id mesh.NodeID) { returned = append(returned, id) })
	w.restartNodes(far)
	require.True(t, w.RunUntil(3*time.Second, func() bool { return slices.Contains(returned, far) }))
	w.requireDelivery(id, far, "found")
}

func TestNewsStaysInTheVicinity(t *testing.T) {
	const vicinityCount = 9
	w, far := newWideGrid(t, vicinityCount), handheld(1)
	informedCount := 0
	for index := range wideGridSide * wideGridSide {
		if w.getRouter(drone(index)).HasRecord(far) {
			informedCount++
		}
	}
	require.GreaterOrEqual(t, informedCount, 4)
	require.Less(t, informedCount, 3*vicinityCount, "the vicinity's neighbors and the rendezvous drones have it too")
}

// After any operation and a pause, each drone's verdict on a handheld becomes true, and it can deliver to one that runs.
func TestDirectoryRecoversFromRandomOperations(t *testing.T) {
	const droneCount, handheldCount, operationCount = wideGridSide * wideGridSide, 6, 12
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random, history := rand.New(rand.NewPCG(seed, 0)), ""
			var further []geo.Point
			for range handheldCount - 2 {
				further = append(further, geo.Point{X: 1 + 3*random.Float64(), Y: 1 + 3*random.Float64()})
			}
			w := newWideGrid(t, []int{1, 6, 12, droneCount}[seed%4], further...)
			var dead []mesh.NodeID
			for range operationCount {
				subject, some := handheld(random.IntN(handheldCount)), drone(random.IntN(droneCount))
				if !w.IsRunning(some) {
					some = dead[0]
					w.restartNodes(some)
					dead = dead[1:]
				}
				replicas := w.getRouter(some).GetRendezvousDrones(subject)
				operation := random.IntN(5)
				history += fmt.Sprintf("operation %d on %s; ", operation, subject)
				switch operation {
				case 0:
					w.restartNodes(replicas[random.IntN(len(replicas))])
				case 1, 2:
					victim := replicas[0]
					for index := range droneCount {
						if operation == 2 && w.IsRunning(drone(index)) && w.getRouter(drone(index)).IsAnchorOf(subject) {
							victim = drone(index)
						}
					}
					w.Kill(victim)
					if dead = append(dead, victim); len(dead) > 2 { // the grid stays connected
						w.restartNodes(dead[0])
						dead = dead[1:]
					}
				case 3:
					if w.IsRunning(subject) {
						w.Kill(subject)
						w.Run(8 * time.Second) // an idle link takes that long to expire
					} else {
						w.restartNodes(subject)
					}
				case 4:
					x := 0.5 + float64(random.IntN(wideGridSide-1))
					w.cutLine(geo.Point{X: x, Y: -1}, geo.Point{X: x, Y: wideGridSide})
					w.Run(time.Duration(1+random.IntN(8)) * time.Second)
					w.Apply(scenario.Event{Kind: scenario.EventHeal})
				}
				w.Run(7 * time.Second)
				for range 4 {
					w.requireTrueVerdict(drone(random.IntN(droneCount)), subject, history)
					subject = handheld(random.IntN(handheldCount))
				}
			}
		})
	}
}

// requireTrueVerdict sends a datagram every second, as the upper layers do, and allows three of them.
func (w *testSwarm) requireTrueVerdict(origin, subject mesh.NodeID, history string) {
	if !w.IsRunning(origin) {
		return
	}
	w.received[subject] = nil
	for range 3 {
		w.sendDatagram(origin, subject, "probe")
		isTrue := func() bool {
			return w.getRouter(origin).IsReachable(subject) == w.IsRunning(subject) && (len(w.received[subject]) > 0) == w.IsRunning(subject)
		}
		if w.RunUntil(time.Second, isTrue) {
			return
		}
	}
	require.FailNow(w.t, "wrong verdict or no delivery", "%s to %s, which runs: %t, after %s", origin, subject, w.IsRunning(subject), history)
}

func TestQuestionsAboutManyUnknownHandheldsCauseFewLookups(t *testing.T) {
	const handheldCount = 60
	w := newWideGrid(t, 1, slices.Repeat([]geo.Point{{X: 30}}, handheldCount)...)
	source := w.getRouter(drone(0))
	for index := range handheldCount {
		source.IsReachable(handheld(2 + index))
	}
	w.Run(3 * time.Second)
	require.LessOrEqual(t, w.GetCounters()["route_lookups"], uint64(20))

	last := handheld(1 + handheldCount)
	require.True(t, source.IsReachable(last))
	w.sendDatagram(drone(0), last, "lost")
	require.True(t, w.RunUntil(1500*time.Millisecond, func() bool { return !source.IsReachable(last) }), "a failed datagram's lookup waits for no other")
}
