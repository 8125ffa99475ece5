package message

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/harness"
)

// measureThrottledRates returns the submissions per second that a drone takes from each sender.
func measureThrottledRates(offeredRates []float64, lag time.Duration, link mesh.Link) []float64 {
	const warmUp, duration, sizeBytes = 10 * time.Second, 20 * time.Second, 300
	var control throttle
	pacers, sentCounts, rates := make([]pacer, len(offeredRates)), make([]float64, len(offeredRates)), make([]float64, len(offeredRates))
	for now := time.Duration(0); now < warmUp+duration; now += time.Millisecond {
		for index, offeredRate := range offeredRates {
			if sentCounts[index] >= offeredRate*now.Seconds() || pacers[index].acquireToken(now) > 0 {
				continue
			}
			control.recordSubmission(now, sizeBytes, lag, now-time.Duration(sentCounts[index]/offeredRate*float64(time.Second)), &link)
			pacers[index].setInterval(now, control.getInterval(now))
			sentCounts[index]++
			if now >= warmUp {
				rates[index] += 1 / duration.Seconds()
			}
		}
	}
	return rates
}

func TestCongestedDroneGivesMessagesTheirShareAndSlowsOnlyTheFastestSenders(t *testing.T) {
	const radioBytesPerSecond = 1e6
	saturatedLink := mesh.Link{BytesPerSecond: radioBytesPerSecond, RadioBytesPerSecond: radioBytesPerSecond}
	for name, test := range map[string]struct {
		lag               time.Duration
		link              mesh.Link
		offered, expected []float64
	}{
		"no congestion":   {maxLag, mesh.Link{}, []float64{5, 400, 400}, []float64{5, 400, 400}},
		"within share":    {10 * maxLag, mesh.Link{}, []float64{5, 10, 30}, []float64{5, 10, 30}},
		"lag":             {10 * maxLag, mesh.Link{}, []float64{10, 400, 400}, []float64{10, 20, 20}},
		"busy senders":    {0, saturatedLink, []float64{10, 150, 150}, []float64{10, 150, 150}},
		"saturated radio": {0, saturatedLink, []float64{10, 400, 400}, []float64{10, 78, 78}},
	} {
		require.InEpsilonSlice(t, test.expected, measureThrottledRates(test.offered, test.lag, test.link), 0.1, name)
	}
}

func TestThrottledSenderDoesNotDeliverDirectlyWhenItsSubmissionsTimeOut(t *testing.T) {
	s := newSwarm(t, 1, 1, 2)
	s.Filter = func(datagram harness.Datagram) bool { return getKind(datagram) != kindSubmit }
	sender := s.handhelds[0].sender
	sender.uplink.pacer.setInterval(sender.Clock.Now(), time.Second)
	bodies, _ := s.sendNumbered(0, 1, 20)
	s.waitUntil("a submission times out", func() bool { return sender.Counters["message_submission_timeouts"] > 0 })
	s.Run(100 * time.Millisecond)
	require.Empty(t, s.readBodies(1))
	s.waitUntilIdle()
	require.Equal(t, bodies, s.readBodies(1))
}

func TestEmptyRetryBudgetDefersOrdinaryDeliveriesButNoMayday(t *testing.T) {
	s := newSwarm(t, 1, 2, 3)
	s.Filter = func(datagram harness.Datagram) bool { return getKind(datagram) != kindDeliver }
	s.sendMayday(0, 2)
	s.waitForState(s.sendText(0, "ordinary", 1), Stored)
	s.Filter = nil
	s.RunUntil(600*time.Millisecond, func() bool {
		for _, drone := range s.drones {
			for drone.TryRetry(mesh.ClassUrgent) {
				continue
			}
		}
		return false
	})
	require.Empty(t, s.readBodies(1))
	require.Equal(t, []string{"mayday"}, s.readBodies(2))
	s.waitUntilIdle()
	require.Equal(t, []string{"ordinary"}, s.readBodies(1))
}

func TestPacerReleasesItsSenderSoonAfterTheCongestionEnds(t *testing.T) {
	var p pacer
	var now time.Duration
	for p.setInterval(now, maxThrottleInterval); p.interval > 10*time.Millisecond; p.setInterval(now, 0) {
		now += p.interval
	}
	require.Less(t, now, 3*maxThrottleInterval)
}
