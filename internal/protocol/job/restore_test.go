package job

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/audit"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/store"
	"github.com/vuhara/swarmnet/internal/store/backup"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/harness"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/virtual"
)

// restoreBackup restarts the handheld with staleDisk, marked as swarmnet restore does.
func (s *testSwarm) restoreBackup(staleDisk *virtual.Disk) {
	_, err := backup.AdoptCopy(store.Config{FileSystem: staleDisk, SegmentBytes: 256 << 10, BlockBytes: 64, Entropy: rand.NewChaCha8([32]byte{byte(s.Now())})}, false, &backup.Summary{})
	require.NoError(s.t, err)
	s.rollBack(staleDisk)
}

// finishJobAfterImage returns a job that has succeeded and is overdue, and an image of the disk on which it has state.
func (s *testSwarm) finishJobAfterImage(state State) (ID, *virtual.Disk) {
	id := s.submitJob(newRequest())
	require.True(s.t, s.RunUntil(time.Second, func() bool { return s.requester.IsDurable(id) && s.getStatus(id).State == state }))
	staleDisk := s.handheld.Disk.Clone()
	s.requireSuccess(id)
	s.requireEmptyStores()
	return id, staleDisk
}

func (s *testSwarm) restartInIsolation() {
	s.startHandheld(s.handheld.Restart())
	s.Isolate(mesh.HandheldID(0))
}

func TestReopenedJobWaitsForCoverageThroughFurtherRestarts(t *testing.T) {
	for name, putBack := range map[string]func(*testSwarm, *virtual.Disk){"restore": (*testSwarm).restoreBackup, "disk image": (*testSwarm).rollBack} {
		for _, state := range []State{Pending, Accepted} {
			t.Run(fmt.Sprint(name, " ", state), func(t *testing.T) {
				s := newTestSwarm(t, 2)
				id, staleDisk := s.finishJobAfterImage(state)
				putBack(s, staleDisk)
				s.Isolate(mesh.HandheldID(0))
				for range 2 {
					var delayedIDs []ID
					s.requester.ObserveDelays(func(id ID) { delayedIDs = append(delayedIDs, id) })
					s.Run(1500 * time.Millisecond)
					status := s.getStatus(id)
					require.True(t, status.IsOverdue)
					require.False(t, status.MayHaveBeenRefused(), "a request for the job list would block")
					require.Equal(t, state == Pending, len(delayedIDs) == 2, "a blocked request must be woken")
					s.Run(2 * time.Minute)
					require.Equal(t, state, s.getStatus(id).State)
					s.restartInIsolation()
				}
				s.Filter = func(harness.Datagram) bool { return false }
				s.ConnectAll()
				s.Run(45 * time.Second)
				s.Filter = nil
				require.False(t, s.requireSuccess(id).IsOverdue)
			})
		}
	}
}

func TestRestoredJobWithoutATombstoneIsUnknownAndNeverRunsAgain(t *testing.T) {
	for _, allowsLate := range []bool{false, true} {
		s, request := newTestSwarm(t, 2), newRequest()
		request.AllowLate = allowsLate
		s.Isolate(mesh.HandheldID(0))
		id := s.submitJob(request)
		s.Run(200 * time.Millisecond)
		s.restoreBackup(s.handheld.Disk.Clone())
		s.Run(time.Second)
		s.restartInIsolation() // the next start is no restore
		s.ConnectAll()
		s.Run(59 * time.Second)
		require.True(t, s.getStatus(id).IsRecovering)
		status := s.waitForState(id, 2*time.Second, State.IsFinal)
		require.Equal(t, []any{Unknown, true}, []any{status.State, status.Late})
		require.Zero(t, s.countEvents(audit.Started))
	}
}

func TestRestoredCameraScansTheImagesOfItsOpenJobs(t *testing.T) {
	s, request, camera := newTestSwarm(t, 2), newRequest(), mesh.DroneID(0).GetCamera()
	request.AllowLate = true
	s.startHandheld(s.AddNode(camera))
	id := s.submitJob(request)
	s.Run(200 * time.Millisecond)
	s.restoreBackup(s.handheld.Disk.Clone())
	s.ConnectAll()
	require.Equal(t, Succeeded, s.waitForState(id, 2*time.Minute, State.IsFinal).State)
}

func TestRestoreAppliesOnlyToTheJobsOfItsBackup(t *testing.T) {
	s := newTestSwarm(t, 2)
	s.restoreBackup(s.handheld.Disk.Clone())
	s.Isolate(mesh.HandheldID(0))
	id := s.submitJob(newRequest())
	s.Run(200 * time.Millisecond)
	s.restartInIsolation()
	status := s.waitForState(id, 2*time.Second, State.IsFinal)
	require.Equal(t, []any{Refused, ReasonRestarted}, []any{status.State, status.Reason})
}

func TestRefusalAfterARestartIsLateOnlyAfterTheDeadline(t *testing.T) {
	for _, downtime := range []time.Duration{0, newRequest().Deadline} {
		s := newTestSwarm(t, 2)
		s.Isolate(mesh.HandheldID(0))
		id := s.submitJob(newRequest())
		s.Run(200 * time.Millisecond)
		s.handheld.Crash()
		s.Run(downtime)
		s.restartInIsolation()
		status := s.waitForState(id, 2*time.Second, State.IsFinal)
		require.Equal(t, []any{Refused, downtime > 0}, []any{status.State, status.Late})
	}
}

func TestRefusalOfAnUnsentJobNeedsNoSyncAndOutlastsAnotherCrash(t *testing.T) {
	s := newTestSwarm(t, 2)
	s.Isolate(mesh.HandheldID(0))
	id := s.submitJob(newRequest())
	s.Run(200 * time.Millisecond)
	for range 2 {
		s.restartInIsolation()
		s.handheld.Process.GetSyncLatency = func() time.Duration { return time.Minute }
		status := s.waitForState(id, 900*time.Millisecond, State.IsFinal) // the start may have taken the rest of 2 s
		require.Equal(t, []any{Refused, ReasonRestarted}, []any{status.State, status.Reason})
		require.Equal(t, status, s.listJobs(1, "")[0])
	}
}

func TestJobThatNeverLeftTheHandheldIsRefusedWithinTwoSecondsOnASlowDisk(t *testing.T) {
	s := newTestSwarm(t, 2)
	s.Isolate(mesh.HandheldID(0))
	id := s.submitJob(newRequest())
	s.Run(200 * time.Millisecond)
	s.restartInIsolation()
	s.handheld.Process.GetSyncLatency = func() time.Duration { return time.Second }
	require.Equal(t, Refused, s.waitForState(id, 2*time.Second, State.IsFinal).State)
}

// interruptUpload restarts the handheld with a pending job whose start no drone has received.
func (s *testSwarm) interruptUpload() ID {
	s.Filter = func(d harness.Datagram) bool { return d.Origin.ID.IsDrone() }
	id := s.submitJob(newRequest())
	s.Run(50 * time.Millisecond)
	s.Filter = nil
	s.startHandheld(s.handheld.Restart())
	return id
}

func TestPendingJobIsRefusedOnlyOnceItsDronesDenyIt(t *testing.T) {
	for _, tuning := range []Tuning{{}, {AlwaysOffer: true}} {
		s := newTestSwarm(t, 2)
		s.requester.tuning = tuning
		id := s.interruptUpload()
		s.Filter = func(d harness.Datagram) bool { return !isJobMessage(d, typeDenial) }
		s.Run(5 * time.Second)
		require.Equal(t, Pending, s.getStatus(id).State)
		s.Filter = nil
		require.Equal(t, Refused, s.waitForState(id, 1200*time.Millisecond, State.IsFinal).State)
	}
}

func TestDenialToAnEarlierStartRefusesNothing(t *testing.T) {
	s := newTestSwarm(t, 2)
	id := s.interruptUpload()
	var denials []harness.Datagram
	s.Filter = func(d harness.Datagram) bool {
		if isJobMessage(d, typeDenial) {
			denials = append(denials, d)
		}
		return !isJobMessage(d, typeDenial)
	}
	s.Run(time.Second)
	require.NotEmpty(t, denials)
	s.Filter = func(harness.Datagram) bool { return false }
	s.startHandheld(s.handheld.Restart())
	for _, denial := range denials {
		s.Deliver(denial, 0)
	}
	s.Run(5 * time.Second)
	require.Equal(t, Pending, s.getStatus(id).State)
}

func TestJobIsOverdueWhileItsFailureWaitsForASlowSync(t *testing.T) {
	s := newTestSwarm(t, 2)
	id := s.submitJob(newRequest())
	require.False(t, s.waitUntilAccepted(id).IsOverdue)
	s.Isolate(mesh.HandheldID(0))
	s.handheld.Process.GetSyncLatency = func() time.Duration { return 2 * time.Second }
	require.True(t, s.RunUntil(newRequest().Deadline+400*time.Millisecond, func() bool { return s.getStatus(id).IsOverdue }))
	require.Equal(t, Accepted, s.getStatus(id).State)
	require.Equal(t, Failed, s.waitForState(id, 5*time.Second, State.IsFinal).State)
}

func TestRestoredJobWaitsForItsTombstoneAlthoughStaleDronesAnswer(t *testing.T) {
	for staleCount := 1; staleCount <= 2; staleCount++ {
		t.Run(fmt.Sprint(staleCount), func(t *testing.T) {
			s := newTestSwarm(t, 4)
			request := newRequest()
			request.Deadline = 10 * time.Second
			id := s.submitJob(request)
			accepted := s.waitUntilAccepted(id)
			staleDisk := s.handheld.Disk.Clone()
			staleDrones := []mesh.NodeID{accepted.Placement.Standby, accepted.Placement.Holder}[:staleCount]
			for _, drone := range staleDrones {
				s.Isolate(drone)
			}
			s.requireSuccess(id)
			s.Run(request.Deadline)
			s.restoreBackup(staleDisk)
			s.ConnectAll()
			for drone := range s.drones {
				if !slices.Contains(staleDrones, drone) {
					s.Isolate(drone)
				}
			}
			s.Run(45 * time.Second)
			require.Equal(t, Accepted, s.getStatus(id).State)
			s.ConnectAll()
			s.requireSuccess(id)
		})
	}
}

// The handheld and the drones in its reach have the same state in both cases. It must not wait for ever in the first.
func TestUnsentJobRunsWithoutAbsentDronesAndKeepsItsOutputAfterARollback(t *testing.T) {
	for _, isRolledBack := range []bool{false, true} {
		s, request := newTestSwarm(t, 2), newRequest()
		request.AllowLate = true
		s.Isolate(mesh.HandheldID(0))
		id := s.submitJob(request)
		s.Run(time.Second)
		disk := s.handheld.Disk.Clone()
		if isRolledBack {
			s.ConnectAll()
			s.requireSuccess(id)
			s.requireEmptyStores()
		}
		s.connectThroughRelays()
		s.Disconnect(mesh.DroneID(2), mesh.DroneID(1))
		s.rollBack(disk)
		s.requireSuccess(id)
	}
}

// The drones with the tombstone are silent for a while, as after a stalled read, and the disk names none of them.
func TestRefusalAfterARestartWaitsForEveryDroneInRange(t *testing.T) {
	for _, silence := range []time.Duration{time.Second, time.Hour} {
		s := newTestSwarm(t, 2)
		s.Isolate(mesh.HandheldID(0))
		id := s.submitJob(newRequest())
		s.Run(100 * time.Millisecond)
		disk := s.handheld.Disk.Clone()
		s.ConnectAll()
		s.requireSuccess(id)
		s.requireEmptyStores()
		answerAt := s.Now() + silence
		s.Filter = func(d harness.Datagram) bool { return !isJobMessage(d, typeTombstone) || s.Now() >= answerAt }
		s.rollBack(disk)
		require.Equal(t, silence == time.Second, s.waitForState(id, 1700*time.Millisecond, State.IsFinal).State == Succeeded, silence)
	}
}
