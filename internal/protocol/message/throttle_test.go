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
			control.recordSubmission(now, sizeBytes, lag, now-time.Duration(sentCounts[index]/offeredRate*float64(time.Second)), &link, 0)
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

// measureSubmissionCost returns what one submission at now adds to the queue of control.
func measureSubmissionCost(control *throttle, now, lag time.Duration, link mesh.Link) time.Duration {
	control.queue = leakyBucket{}
	control.recordSubmission(now, 1000, lag, 0, &link, 0)
	return control.queue.level
}

func TestThrottleSpansTheGapBetweenTwoUploads(t *testing.T) {
	var control throttle
	congested := mesh.Link{BytesPerSecond: 1e6, RadioBytesPerSecond: 1e6}
	idle := congested
	idle.GrantedBytesPerSecond = idle.BytesPerSecond
	cost := measureSubmissionCost(&control, 0, 0, congested)
	require.Equal(t, cost, measureSubmissionCost(&control, time.Second, 0, idle))
	require.Zero(t, measureSubmissionCost(&control, 3*time.Second, 0, idle))
}

func TestThrottleEndsGraduallyOnlyAfterALongLag(t *testing.T) {
	for lagDuration, expectedRate := range map[time.Duration]float64{200 * time.Millisecond: 2500, time.Minute: 100} {
		var control throttle
		for now := time.Duration(0); now <= lagDuration; now += 20 * time.Millisecond {
			measureSubmissionCost(&control, now, 2*maxLag, mesh.Link{})
		}
		require.InEpsilon(t, expectedRate, 1/measureSubmissionCost(&control, lagDuration+8*time.Second, 0, mesh.Link{}).Seconds(), 0.05)
	}
}

func TestSlowMeshLeavesOrdinaryMessagesTheirGuaranteedRate(t *testing.T) {
	access := mesh.Link{BytesPerSecond: 2.5e6, GrantedBytesPerSecond: 2.5e6, RadioBytesPerSecond: 6e6}
	meshLink := mesh.Link{BytesPerSecond: 125e3, RadioBytesPerSecond: 375e3}
	for _, sizeBytes := range []int{400, 4000} {
		require.InDelta(t, 1.0/guaranteedSubmissionsPerSecond, getSheddingCost(sizeBytes, 1, &access, &meshLink), 1e-9, "sizeBytes %d", sizeBytes)
	}
}

func TestSheddingCostEndsGradually(t *testing.T) {
	var control throttle
	control.updateShedShare(0, 0.8)
	require.InDelta(t, 0.4, control.updateShedShare(radioHoldTime, 0), 1e-9)
}
