package message

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

const sharedRoundTrip = time.Second

func newSharedWindow() *backloggedWindow {
	w := &backloggedWindow{flowWindow: newFlowWindow(0)}
	w.isShared, w.costSeconds[resourcePaths] = true, 1
	return w
}

// delayedChannel reports a load of 0 at a third of capacityCount messages in flight and of 1 at all of it, after one and a half round trips.
type delayedChannel struct {
	capacityCount float64
	loads         []float64
}

func (c *delayedChannel) sampleLoad(usedCount int) float64 {
	if c.loads = append(c.loads, max(1.5*float64(usedCount)/c.capacityCount-0.5, 0)); len(c.loads) > int(3*sharedRoundTrip/2/mesh.TickInterval) {
		c.loads = c.loads[1:]
	}
	return c.loads[0]
}

func TestWindowOnASharedChannelDoesNotOscillate(t *testing.T) {
	w, channel := newSharedWindow(), delayedChannel{capacityCount: 100}
	sample := func() { w.recordPathLoad(w.now, channel.sampleLoad(w.usedCount), pathFar) }
	w.measureRate(time.Minute, sharedRoundTrip, sample)
	for range 15 {
		require.InEpsilon(t, channel.capacityCount, w.measureRate(2*time.Second, sharedRoundTrip, sample), 0.2)
	}
}

func TestWindowsOnOneChannelConvergeFromAnyRatio(t *testing.T) {
	windows, channel := []*backloggedWindow{newSharedWindow(), newSharedWindow()}, delayedChannel{capacityCount: 100}
	windows[0].limit, windows[1].limit = 90, 10
	for range 3 * time.Minute / mesh.TickInterval {
		load := channel.sampleLoad(windows[0].usedCount + windows[1].usedCount)
		for _, w := range windows {
			w.measureRate(mesh.TickInterval, sharedRoundTrip, func() { w.recordPathLoad(w.now, load, pathFar) })
		}
	}
	require.InEpsilon(t, windows[0].limit, windows[1].limit, 0.25)
}

func TestWindowReopensSoonAfterAnyCongestion(t *testing.T) {
	for _, duration := range []time.Duration{2 * time.Second, 20 * time.Second, 5 * time.Minute} {
		w := newSharedWindow()
		w.measureRate(duration, sharedRoundTrip, func() { w.recordPathLoad(w.now, 3, pathFar) })
		w.measureRate(3*time.Second, sharedRoundTrip, func() { w.recordPathLoad(w.now, 0.5, pathFar) })
		require.GreaterOrEqual(t, w.getLimit(w.now), w.getIdleLimit(), "duration %v", duration)
	}
}

func TestUnansweredMessagesLeaveTheRoundTripUnchanged(t *testing.T) {
	s := newFloodedSwarm(t, 0)
	s.floodFor(3 * time.Second)
	s.Run(time.Second)
	roundTrip := s.drones[0].flow.roundTrip
	s.Isolate(mesh.HandheldID(floodSenderCount))
	s.floodFor(time.Second)
	s.Run(2 * maxReportedWait)
	require.Zero(t, s.drones[0].flow.usedCount)
	require.Equal(t, roundTrip, s.drones[0].flow.roundTrip)
}

func TestMessagesTakeTheSpareLoadOnlyWhileNoJobNeedsIt(t *testing.T) {
	waiting := []mesh.Link{{Status: []byte{mesh.StatusHasWaitingJobs}}, {}}
	for name, test := range map[string]struct {
		links             []mesh.Link
		shedShare         float64
		expectsCongestion bool
	}{
		"no job waits":     {links: []mesh.Link{{}, {}}},
		"jobs wait":        {links: waiting, expectsCongestion: true},
		"large and narrow": {links: []mesh.Link{{NarrowBusyShare: 0.3, ReachableDroneCount: 150}}, expectsCongestion: true},
		"small and narrow": {links: []mesh.Link{{NarrowBusyShare: 0.3, ReachableDroneCount: 14}}},
		"jobs are shed":    {shedShare: fullShedShare, expectsCongestion: true},
	} {
		w := newSharedWindow()
		for range 50 {
			w.recordJobPressure(measureJobPressure(test.links, test.shedShare), 0)
			w.recordPathLoad(0, 1+spareLoad/2, pathFar)
		}
		require.Equal(t, test.expectsCongestion, w.getPathLoad() > 1, name)
	}
}
