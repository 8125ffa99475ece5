package job

import (
	"testing"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/testbed/knownissue"
)

func TestKnownIssueFailureWaitsForASlowSync(t *testing.T) {
	knownissue.Expect(t, "a handheld whose disk stalls shows deadline_exceeded only after the stall")
	s := newTestSwarm(t, 2)
	id := s.submitJob(newRequest())
	s.waitUntilAccepted(id)
	s.Isolate(mesh.HandheldID(0))
	s.handheld.Process.GetSyncLatency = func() time.Duration { return 2 * time.Second }
	s.waitForState(id, newRequest().Deadline+400*time.Millisecond, State.IsFinal)
}

func TestKnownIssueRefusalAfterARestartWaitsForASlowDisk(t *testing.T) {
	knownissue.Expect(t, "a handheld that restarts on a slow disk refuses its open jobs after more than 2 s")
	s := newTestSwarm(t, 2)
	s.Isolate(mesh.HandheldID(0))
	id := s.submitJob(newRequest())
	s.Run(200 * time.Millisecond)
	s.startHandheld(s.handheld.Restart())
	s.handheld.Process.GetSyncLatency = func() time.Duration { return time.Second }
	s.waitForState(id, 2*time.Second, State.IsFinal)
}

func TestKnownIssueRestoredJobIsDecidedAgainFromADiskImage(t *testing.T) {
	knownissue.Expect(t, "a handheld takes a restored disk image for a restart, and decides its overdue jobs after 1.2 s without coverage")
	s := newSwarmWithDirectoryID(t)
	id := s.restoreOverdueJob(Accepted, "original")
	s.Run(2 * time.Second)
	s.ConnectAll()
	s.requireSuccess(id)
}

func TestKnownIssueRestartedHandheldWaitsForUnreachableDrones(t *testing.T) {
	knownissue.Expect(t, "after a restart, an overdue job whose two drones do not answer fails after 10 s instead of 2 s")
	s := newTestSwarm(t, 3)
	id := s.submitJob(newRequest())
	for _, drone := range s.waitUntilAccepted(id).Drones {
		s.drones[drone].Crash()
	}
	s.restartHandheldLater()
	s.waitForState(id, 2*time.Second, State.IsFinal)
}

func TestKnownIssueCopiedDirectoryDelaysARefusalUntilCoverage(t *testing.T) {
	knownissue.Expect(t, "a handheld in a copy of its data directory refuses no open job until it has had 10 s of coverage")
	s := newSwarmWithDirectoryID(t)
	s.Isolate(mesh.HandheldID(0))
	id := s.submitJob(newRequest())
	s.Run(200 * time.Millisecond)
	s.restartInDirectory("copy")
	s.Isolate(mesh.HandheldID(0))
	s.waitForState(id, 2*time.Second, State.IsFinal)
}
