package batch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
)

// runLink passes jobs through a link that takes serviceTime for each, followed by delay. It returns the link's utilization
// and the greatest latency from the fifth second on.
func runLink(l *limiter, serviceTime, delay time.Duration) (utilization float64, maxLatency time.Duration) {
	const start, end = 5 * time.Second, time.Minute
	var now, freeAt, busyTime time.Duration
	var submittedAt, finishedAt []time.Duration
	for now < end {
		for l.jobs = len(finishedAt); l.jobs < int(l.limit); l.jobs++ {
			freeAt = max(freeAt, now) + serviceTime
			submittedAt, finishedAt = append(submittedAt, now), append(finishedAt, freeAt+delay)
		}
		latency := finishedAt[0] - submittedAt[0]
		now, submittedAt, finishedAt = finishedAt[0], submittedAt[1:], finishedAt[1:]
		l.recordOutcome(client.Job{State: client.JobSucceeded, Timing: client.Timing{CommittedMS: latency.Milliseconds()}}, false)
		if now > start {
			busyTime, maxLatency = busyTime+serviceTime, max(maxLatency, latency)
		}
	}
	return float64(busyTime) / float64(now-start), maxLatency
}

func TestLimitFillsAnyLinkWithoutALongQueue(t *testing.T) {
	const ms = time.Millisecond
	for _, link := range [][2]time.Duration{{3 * ms, 60 * ms}, {6 * ms, 200 * ms}, {30 * ms, 60 * ms}, {30 * ms, 500 * ms}, {200 * ms, 100 * ms}} {
		utilization, maxLatency := runLink(newLimiter(0), link[0], link[1])
		require.Greater(t, utilization, 0.95, link)
		require.Less(t, maxLatency, 1600*ms, link)
	}
}

func TestOverloadLowersOnlyAnAdaptiveLimit(t *testing.T) {
	for fixedLimit, expected := range map[int]int{0: minLimit, 16: 16} {
		l := newLimiter(fixedLimit)
		for range 20 {
			l.recordOutcome(client.Job{State: client.JobRefused}, true)
		}
		require.EqualValues(t, expected, l.limit)
	}
}
