package job

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The plan of 3.5 s is that of a second copy on a 1 Mbit/s link.
func TestLastForecastRefusesALongTransferThatHasNotStarted(t *testing.T) {
	const planned, elapsed = 3500 * time.Millisecond, 1500 * time.Millisecond
	s := newTestSwarm(t, 2)
	now := s.requester.getNow()
	job := &openJob{submittedAt: now - elapsed}
	job.Deadline, job.startedAt, job.best.finish = 10*time.Second, now-elapsed, planned
	require.False(t, s.requester.isInTime(job, planned, now))
	require.True(t, s.requester.isInTime(job, planned-elapsed/2, now))
	job.best.finish = 300 * time.Millisecond
	require.True(t, s.requester.isInTime(job, planned, now), "a plan that did not know the link's rate shows no stall")
}
