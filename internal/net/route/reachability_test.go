package route_test

// The invariant of these tests: a handheld that has a link to a connected mesh is reachable from each drone within a
// bounded time, whatever the directory has lost before.

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/route"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
	"github.com/vuhara/swarmnet/internal/testbed/simulator"
)

// newCrowdedGrid returns newWideGrid with the handheld moving between the last two drones. A crowd that only one of them reaches
// each would lengthen their refresh periods to those of a swarm of 1,000.
func newCrowdedGrid(t *testing.T, vicinityCount int) (w *testSwarm, moving mesh.NodeID) {
	const crowdCount = 80
	crowds := slices.Repeat([]geo.Point{{X: 4, Y: 6}, {X: 5, Y: 6}}, crowdCount)
	return newWideGrid(t, vicinityCount, append([]geo.Point{{X: 4.5, Y: 5.5}}, crowds...)...), handheld(2)
}

// forceHandover cuts the link between the handheld of newCrowdedGrid and its anchor, until it has the other one.
func (w *testSwarm) forceHandover(moving mesh.NodeID) {
	former, x := w.findAnchor(moving), 4.25
	if former == drone(wideGridSide*wideGridSide-1) {
		x = 4.75
	}
	w.cutLine(geo.Point{X: x, Y: 5.2}, geo.Point{X: x, Y: 5.3})
	require.True(w.t, w.RunUntil(10*time.Second, func() bool { return !slices.Contains([]mesh.NodeID{former, 0}, w.findAnchor(moving)) }))
	w.Apply(scenario.Event{Kind: scenario.EventHeal})
}

// dropDirectoryDatagrams discards the directory's datagrams to the drones for which isDropped holds, until restore is called.
func (w *testSwarm) dropDirectoryDatagrams(isDropped func(receiver mesh.NodeID) bool) (restore func()) {
	const protocolDirectory = 0
	previous := w.FilterDatagram
	w.FilterDatagram = func(receiver mesh.NodeID, datagram simulator.Datagram) bool {
		return (datagram.Protocol != protocolDirectory || !isDropped(receiver)) && previous(receiver, datagram)
	}
	return func() { w.FilterDatagram = previous }
}

func (w *testSwarm) findAnchor(id mesh.NodeID) mesh.NodeID {
	for index := range wideGridSide * wideGridSide {
		if w.IsRunning(drone(index)) && w.getRouter(drone(index)).IsAnchorOf(id) {
			return drone(index)
		}
	}
	return 0
}

// deleteDistantRecords makes all drones without a link to the handheld id forget it.
func (w *testSwarm) deleteDistantRecords(id mesh.NodeID) {
	for index := range wideGridSide * wideGridSide {
		if w.IsRunning(drone(index)) && w.GetPosition(drone(index)).Distance(w.GetPosition(id)) > 1300 {
			w.getRouter(drone(index)).DeleteRecord(id)
		}
	}
}

// retryUntilDelivered sends a datagram every second, as the upper layers do, and calls eachSecond if that is not nil.
func (w *testSwarm) retryUntilDelivered(origin, destination mesh.NodeID, timeout time.Duration, eachSecond func()) bool {
	w.received[destination] = nil
	for end := w.Now() + timeout; w.Now() < end && len(w.received[destination]) == 0; {
		if w.sendDatagram(origin, destination, "probe"); eachSecond != nil {
			eachSecond()
		}
		w.RunUntil(time.Second, func() bool { return len(w.received[destination]) > 0 })
	}
	return len(w.received[destination]) > 0
}

// The former anchor's registration may never have arrived, as after a start.
func TestLostRegistrationOfAHandoverIsRepeated(t *testing.T) {
	t.Parallel()
	w, moving := newCrowdedGrid(t, 1)
	w.Run(5 * time.Second)
	restore := w.dropDirectoryDatagrams(func(mesh.NodeID) bool { return true })
	w.deleteDistantRecords(moving)
	w.forceHandover(moving)
	w.Run(time.Second)
	restore()
	w.Run(4 * time.Second)
	for _, id := range w.getRouter(drone(0)).GetRendezvousDrones(moving) {
		require.Equal(t, w.findAnchor(moving), w.getRouter(id).GetRecordedAnchor(moving), id)
	}
}

func TestQuestionsAboutOtherHandheldsDoNotStarveTheLookupAfterALostNotice(t *testing.T) {
	t.Parallel()
	const unknownCount = 80
	w, far := newWideGrid(t, 1, slices.Repeat([]geo.Point{{X: 30}}, unknownCount)...), handheld(1)
	w.Kill(far)
	w.Run(12 * time.Second)
	for index := range wideGridSide * wideGridSide {
		w.getRouter(drone(index)).DeleteRecord(far)
	}
	source, askedCount := drone(0), 0
	askForAnother := func() {
		w.getRouter(source).IsReachable(handheld(2 + askedCount%unknownCount))
		askedCount++
	}
	require.False(t, w.retryUntilDelivered(source, far, 15*time.Second, askForAnother))
	restore := w.dropDirectoryDatagrams(func(receiver mesh.NodeID) bool { return receiver == source })
	w.restartNodes(far)
	w.Run(6 * time.Second)
	restore()
	require.False(t, w.getRouter(source).IsReachable(far))
	require.True(t, w.retryUntilDelivered(source, far, route.MaxLookupInterval+4*time.Second, askForAnother))
}

func TestHandheldIsReachableInBoundedTimeAfterRandomLosses(t *testing.T) {
	const droneCount, roundCount = wideGridSide * wideGridSide, 2
	const timeout = route.MaxRefreshPeriod + wideGridSide*route.MaxRecordDelay + route.MaxLookupInterval
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random, history := rand.New(rand.NewPCG(seed, 0)), ""
			w, subject := newCrowdedGrid(t, []int{1, 6}[seed%2])
			for range roundCount {
				origin, lossShare := drone(random.IntN(wideGridSide)), 0.5+random.Float64()
				restore := w.dropDirectoryDatagrams(func(mesh.NodeID) bool { return random.Float64() < lossShare })
				for range 4 {
					operation := random.IntN(7)
					history += fmt.Sprintf("operation %d; ", operation)
					switch anchor := w.findAnchor(subject); operation {
					case 0:
						w.restartNodes(w.getRouter(origin).GetRendezvousDrones(subject)...)
					case 1:
						w.deleteDistantRecords(subject)
					case 2: // a restart that draws a slightly lower epoch
						w.getRouter(subject).AddEpochs(-1 - random.IntN(8))
					case 3:
						w.Kill(subject)
						w.Run(12 * time.Second)
						w.restartNodes(subject)
					case 4:
						if anchor != 0 {
							w.Kill(anchor)
							w.Run(time.Duration(random.IntN(5000)) * time.Millisecond)
							w.restartNodes(anchor)
						}
					default:
						w.deleteDistantRecords(subject)
						w.forceHandover(subject)
					}
					w.retryUntilDelivered(origin, subject, 2*time.Second, nil)
					w.Run(time.Duration(random.IntN(5000)) * time.Millisecond)
				}
				restore()
				for _, id := range []mesh.NodeID{origin, drone(random.IntN(droneCount))} {
					require.True(t, w.retryUntilDelivered(id, subject, timeout, nil), "from %s after %s", id, history)
				}
			}
		})
	}
}
