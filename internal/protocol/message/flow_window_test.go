package message

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/protocol/custody"
	"github.com/vuhara/swarmnet/internal/testbed/knownissue"
)

// backloggedWindow is a flowWindow with an endless backlog, whose messages count for roundTrip.
type backloggedWindow struct {
	flowWindow
	now        time.Duration
	startTimes []time.Duration
}

// measureRate calls sample in each tick, and returns the messages per second.
func (w *backloggedWindow) measureRate(duration, roundTrip time.Duration, sample func()) float64 {
	count := 0
	for end := w.now + duration; w.now < end; w.now += mesh.TickInterval {
		sample()
		for ; len(w.startTimes) > 0 && w.now-w.startTimes[0] >= roundTrip; w.startTimes = w.startTimes[1:] {
			w.endMessage(w.now, roundTrip)
		}
		if w.now%reviewInterval == 0 {
			w.adaptLimit(w.now, true)
		}
		for ; w.getDelay(w.now) == 0 && w.usedCount < 1000; count++ {
			w.beginMessage(w.now)
			w.startTimes = append(w.startTimes, w.now)
		}
	}
	return float64(count) / duration.Seconds()
}

func TestCongestedResourceLeavesItsGuaranteedRateAtAnyRoundTrip(t *testing.T) {
	for congested := range resourceCount {
		for _, rate := range []float64{2, 50, 300} {
			for _, roundTrip := range []time.Duration{10 * time.Millisecond, 60 * time.Millisecond, 1500 * time.Millisecond} {
				w := &backloggedWindow{flowWindow: newFlowWindow(0)}
				sample := func() {
					w.recordCost(congested, w.now, 1/rate)
					if congested == resourcePaths {
						w.recordPathLoad(w.now, 2, pathFar)
					} else {
						w.congestedAt[congested] = w.now
					}
				}
				w.measureRate(15*time.Second, roundTrip, sample)
				require.InEpsilon(t, rate, w.measureRate(30*time.Second, roundTrip, sample), 0.1, "resource %d, roundTrip %v", congested, roundTrip)
			}
		}
	}
}

func TestWindowGrowsGraduallyAfterALag(t *testing.T) {
	const roundTrip = 100 * time.Millisecond
	w := &backloggedWindow{flowWindow: newFlowWindow(0)}
	w.measureRate(time.Minute, roundTrip, func() { w.congestedAt[resourceProcessor] = w.now })
	require.Less(t, w.measureRate(2*time.Second, roundTrip, func() {}), 1.2*guaranteedPerSecond, "it spans the gap between two uploads")
	w.measureRate(10*time.Second, roundTrip, func() {})
	require.Greater(t, w.measureRate(time.Second, roundTrip, func() {}), 40.0*guaranteedPerSecond)
}

func TestWindowSettlesAtTheCapacityOfItsPaths(t *testing.T) {
	const roundTrip, capacityCount = time.Second, 200.0
	w := &backloggedWindow{flowWindow: newFlowWindow(0)}
	sample := func() { w.recordPathLoad(w.now, float64(w.usedCount)/capacityCount, pathFar) }
	w.measureRate(15*time.Second, roundTrip, sample)
	require.InEpsilon(t, capacityCount, w.measureRate(time.Minute, roundTrip, sample), 0.15)
}

func TestCongestedRadioDoesNotOpenTheWindowToANarrowMesh(t *testing.T) {
	w := newFlowWindow(0)
	w.limit, w.roundTrip, w.costSeconds[resourcePaths] = minIdleWindow, time.Second, 1
	w.recordCost(resourceRadio, 0, 0.002)
	w.congestedAt[resourceRadio] = 0
	w.adaptLimit(0, true)
	require.LessOrEqual(t, w.getLimit(0), float64(minIdleWindow))
}

func TestOutdatedPathLoadCannotCloseTheWindow(t *testing.T) {
	w := &backloggedWindow{flowWindow: newFlowWindow(0)}
	w.means[pathFar].load, w.smoothedLoad = 2, 2
	w.measureRate(time.Minute, time.Second, func() {})
	require.Positive(t, w.measureRate(10*time.Second, time.Second, func() {}))
}

// linkedNetwork reports one access link and one mesh link.
type linkedNetwork struct {
	Network
	access, meshLink mesh.Link
}

func (n linkedNetwork) GetLink(mesh.NodeID) (mesh.Link, bool) { return n.access, true }

func (n linkedNetwork) GetDroneLinks() []mesh.Link { return []mesh.Link{n.meshLink} }

func TestSlowMeshLeavesOrdinaryMessagesTheirGuaranteedRate(t *testing.T) {
	access := mesh.Link{BytesPerSecond: 2.5e6, GrantedBytesPerSecond: 2.5e6, RadioBytesPerSecond: 6e6}
	meshLink := mesh.Link{BytesPerSecond: 125e3, RadioBytesPerSecond: 375e3}
	for _, sizeBytes := range []int{400, 4000} {
		c := newSwarm(t, 1, 1, 1).drones[0].Custodian
		now := c.Clock.Now()
		c.network, c.JobShedShare, c.flow.roundTrip = linkedNetwork{c.network, access, meshLink}, 1, time.Second
		c.sampleResources(&pendingSubmission{envelope: &envelope{}, item: &custody.Item{Body: make([]byte, sizeBytes)}, queuedAt: now}, 0)
		require.InDelta(t, guaranteedPerSecond, c.flow.getGuaranteedLimit(now), 1e-9, "sizeBytes %d", sizeBytes)
	}
}

// With minRadioShare at 0.05, overload trial 18011 loses a quarter of its jobs' goodput.
func TestKnownIssueBacklogKeepsLessThanFivePercentOfARadio(t *testing.T) {
	knownissue.Expect(t, "a backlog keeps 3% of a congested radio")
	const sizeBytes, expectedRate = 300, 125
	saturated := mesh.Link{BytesPerSecond: 1e6, RadioBytesPerSecond: 1e6}
	c := newSwarm(t, 1, 1, 1).drones[0].Custodian
	now := c.Clock.Now()
	c.network, c.flow.roundTrip = linkedNetwork{c.network, saturated, saturated}, time.Second
	c.sampleResources(&pendingSubmission{envelope: &envelope{}, item: &custody.Item{Body: make([]byte, sizeBytes)}, queuedAt: now - backlogAge}, 0)
	require.InEpsilon(t, expectedRate, c.flow.getGuaranteedLimit(now), 0.01)
}

func TestGuaranteedRateFollowsTheCongestedResource(t *testing.T) {
	const sizeBytes = 300
	saturated := mesh.Link{BytesPerSecond: 1e6, RadioBytesPerSecond: 1e6}
	idle, withoutTransfers := saturated, saturated
	idle.GrantedBytesPerSecond, withoutTransfers.HasNoTransfers = 1e6, true
	for name, test := range map[string]struct {
		lag, age         time.Duration
		access, meshLink mesh.Link
		shedShare        float64
		expectedRate     float64 // 0 is no limit
	}{
		"no congestion":            {lag: maxLag, access: idle, meshLink: idle},
		"lag":                      {lag: 10 * maxLag, access: idle, meshLink: idle, expectedRate: guaranteedPerSecond},
		"busy senders":             {access: saturated, meshLink: idle, expectedRate: 312},
		"backlog":                  {age: backlogAge, access: saturated, meshLink: idle, expectedRate: 75},
		"radio without transfers":  {access: withoutTransfers, meshLink: idle},
		"copy on a mesh link":      {access: idle, meshLink: saturated},
		"the same while jobs shed": {access: idle, meshLink: saturated, shedShare: 1, expectedRate: 75},
	} {
		c := newSwarm(t, 1, 1, 1).drones[0].Custodian
		now := c.Clock.Now()
		c.network, c.JobShedShare = linkedNetwork{c.network, test.access, test.meshLink}, test.shedShare
		c.sampleResources(&pendingSubmission{envelope: &envelope{}, item: &custody.Item{Body: make([]byte, sizeBytes)}, queuedAt: now - test.age}, test.lag)
		if test.expectedRate == 0 {
			require.Greater(t, min(c.flow.getCalmTime(now), c.lagging.window.getCalmTime(now)), congestionMemory, name)
			continue
		}
		window := &c.flow
		if test.lag > 0 {
			require.Greater(t, c.flow.getCalmTime(now), congestionMemory, "a sender's lag leaves the drone's window open")
			window = &c.lagging.window
		}
		window.roundTrip = time.Second
		require.InEpsilon(t, test.expectedRate, window.getGuaranteedLimit(now), 0.01, name)
	}
}
