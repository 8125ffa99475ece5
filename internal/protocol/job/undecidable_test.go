package job

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

// A drone that stays silent may have the job's tombstone, which a refusal would contradict, or may never return.
func TestPendingJobOfASilentDroneEndsAsUnknown(t *testing.T) {
	s := newTestSwarm(t, 3)
	id := s.interruptUpload()
	s.drones[s.requester.open.Get(id).involvedDrones[0]].Crash()
	s.Filter = nil
	require.Equal(t, Unknown, s.waitForState(id, 10*time.Minute, State.IsFinal).State)
}

func TestRecoveringJobTakesNoLocalOutcomeWithoutCoverage(t *testing.T) {
	s, request := newTestSwarm(t, 2), newRequest()
	request.AllowLate = true
	id := s.submitJob(request)
	require.True(t, s.RunUntil(time.Second, func() bool { return s.requester.IsDurable(id) }))
	staleDisk := s.handheld.Disk.Clone()
	first := s.requireSuccess(id)
	s.requireEmptyStores()
	s.Isolate(mesh.HandheldID(0))
	s.rollBack(staleDisk)
	s.Run(2 * time.Minute)
	s.requester.CompleteLocally(id, LocalExecution{Output: []byte("a second outcome")})
	s.ConnectAll()
	require.Equal(t, first.Output, s.waitForState(id, time.Minute, State.IsFinal).Output)
}
