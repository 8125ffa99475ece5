package job

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/harness"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/virtual"
)

func (s *verifiedSwarm) listHolders(c Correction) (holders []mesh.NodeID) {
	for index := range len(s.drones) {
		if drone := s.drones[mesh.DroneID(index)]; drone.Process.IsRunning() && drone.custody.Get(c.getItemID()) != nil {
			holders = append(holders, mesh.DroneID(index))
		}
	}
	return holders
}

func (s *verifiedSwarm) requireNoCorrectionsLeft() {
	s.requireEmptyStores()
	for id, drone := range s.drones {
		if drone.Process.IsRunning() {
			s.startDrone(drone.Restart())
			require.Zero(s.t, s.drones[id].worker.scheduler.corrections.unconfirmed.Len(), id)
		}
	}
}

func TestCorrectionOutlivesItsHoldersOneAfterAnother(t *testing.T) {
	for seed := range uint64(6) {
		random, s := rand.New(rand.NewPCG(seed, 0)), newVerifiedSwarm(t, 6, Tuning{Split: SplitNever})
		expected := Correction{State: Corrected, Output: rightOutput}
		expected.Job = s.runJob(func(holder, standby mesh.NodeID) {
			expected.Drone = standby
			s.corruptScans(holder, isAnyTask)
		}).ID
		s.Filter = func(d harness.Datagram) bool { return !isJobMessage(d, typeCorrection) }
		s.Run(3 * time.Second)
		s.drones[expected.Drone].Crash()
		for range 3 {
			s.Run(5 * time.Second)
			holders := s.listHolders(expected)
			require.Len(t, holders, 2, "seed %d", seed)
			s.drones[holders[random.IntN(2)]].Crash()
		}
		s.Filter = nil
		s.Run(time.Minute)
		require.Equal(t, expected, s.corrections[expected.Job], "seed %d", seed)
		s.requireNoCorrectionsLeft()
	}
}

func TestCorrectionOfAnIsolatedDroneOutlastsItsRestartAndThenGetsCustody(t *testing.T) {
	s := newVerifiedSwarm(t, 3, Tuning{})
	expected := Correction{Job: s.runJob(func(_, _ mesh.NodeID) {}).ID, State: Disputed, Output: []byte{7}, Drone: mesh.DroneID(0)}
	s.Filter = func(d harness.Datagram) bool { return !isJobMessage(d, typeCorrection) }
	s.Isolate(expected.Drone)
	s.drones[expected.Drone].worker.scheduler.corrections.addCorrection(expected)
	s.Run(time.Second)
	s.startDrone(s.drones[expected.Drone].Restart())
	s.Isolate(expected.Drone)
	s.Run(time.Minute)
	s.ConnectAll()
	s.Run(time.Second)
	s.drones[expected.Drone].Crash()
	s.Filter = nil
	s.Run(time.Minute)
	require.Equal(t, expected, s.corrections[expected.Job])
	s.requireNoCorrectionsLeft()
}

func TestCorrectionOfARevokedRequesterIsReleased(t *testing.T) {
	s := newVerifiedSwarm(t, 3, Tuning{})
	doubt := Correction{Job: s.runJob(func(_, _ mesh.NodeID) {}).ID, State: Doubted, Drone: mesh.DroneID(0)}
	s.Isolate(mesh.HandheldID(0))
	s.drones[doubt.Drone].worker.scheduler.corrections.addCorrection(doubt)
	s.Run(time.Second)
	require.Len(t, s.listHolders(doubt), 2)
	s.revoked = mesh.HandheldID(0)
	s.requireNoCorrectionsLeft()
}

func TestResultOfARestoredJobArrivesBesideItsUnknownOutcome(t *testing.T) {
	type fault struct{ areDronesAway, isHolderLost, isReceiptForwarded bool }
	for _, test := range []fault{{}, {areDronesAway: true}, {isHolderLost: true}, {isReceiptForwarded: true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			s := newVerifiedSwarm(t, 3, Tuning{Split: SplitNever})
			id := s.submitJob(newImageRequest())
			placement := s.waitUntilAccepted(id).Placement
			s.restoreBackup(s.handheld.Disk.Clone())
			s.handleCorrections()
			s.Run(2 * time.Second)
			s.Filter = func(d harness.Datagram) bool {
				isJobDrone := d.Destination == placement.Holder || d.Destination == placement.Standby
				isLost := test.areDronesAway && isJobDrone && d.Origin.ID.IsHandheld() ||
					test.isReceiptForwarded && d.Destination == placement.Holder && isJobMessage(d, typeReceipt)
				return !isLost && !isJobMessage(d, typeCorrection)
			}
			require.Equal(t, Unknown, s.waitForState(id, 2*time.Minute, State.IsFinal).State)
			s.Run(time.Second)
			if test.isHolderLost {
				s.drones[placement.Holder].Crash()
			} else if test.isReceiptForwarded {
				require.Positive(t, s.drones[placement.Holder].Environment.Counters["job_results_recovered"])
			}
			s.Filter = nil
			s.Run(time.Minute)
			require.Equal(t, []any{Recovered, rightOutput}, []any{s.corrections[id].State, s.corrections[id].Output})
			require.Equal(t, []any{Unknown, []byte(nil)}, []any{s.getStatus(id).State, s.getStatus(id).Output})
			s.requireNoCorrectionsLeft()
		})
	}
}

func TestRecoveredResultDoesNotReplaceACommittedOne(t *testing.T) {
	s := newVerifiedSwarm(t, 2, Tuning{})
	id := s.runJob(func(_, _ mesh.NodeID) {}).ID
	s.drones[mesh.DroneID(0)].worker.scheduler.corrections.addCorrection(Correction{Job: id, State: Recovered, Output: []byte{7}})
	s.requireNoCorrectionsLeft()
	require.Empty(t, s.corrections)
}

func TestCorrectionOfAReopenedJobIsHandledWhenTheJobEnds(t *testing.T) {
	s := newVerifiedSwarm(t, 3, Tuning{Split: SplitNever})
	id := s.submitJob(newImageRequest())
	s.waitUntilAccepted(id)
	s.Filter = func(d harness.Datagram) bool { return !d.Origin.ID.IsHandheld() }
	s.restoreBackup(s.handheld.Disk.Clone())
	s.handleCorrections()
	for _, drone := range s.drones { // so that none answers the recovery
		drone.Crash()
		drone.Disk = virtual.NewDisk()
		s.startDrone(drone.Restart())
	}
	expected := Correction{Job: id, State: Recovered, Output: rightOutput, Drone: mesh.DroneID(0)}
	s.drones[expected.Drone].worker.scheduler.corrections.addCorrection(expected)
	s.Run(time.Second)
	require.Empty(t, s.corrections)
	s.Filter = func(d harness.Datagram) bool { return !isJobMessage(d, typeCorrection) && !d.Origin.ID.IsHandheld() }
	require.Equal(t, Unknown, s.waitForState(id, 2*time.Minute, State.IsFinal).State)
	require.Equal(t, expected, s.corrections[id])
}
