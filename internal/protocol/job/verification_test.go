package job

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/audit"
	"github.com/vuhara/swarmnet/internal/base/mesh"
)

// rightOutput has one byte for each part.
var rightOutput = []byte{1, 1}

// verifiableRunner computes rightOutput, unless getDefect returns an error or a byte to put in its place.
type verifiableRunner struct {
	*digestRunner
	buildID    uint64
	getDefect  func(Task) (byte, error)
	isEmpty    bool // of each Summary
	isHostBusy bool
}

func newVerifiableRunner(base *digestRunner) *verifiableRunner {
	r := &verifiableRunner{digestRunner: base, buildID: 1, getDefect: func(Task) (byte, error) { return 1, nil }}
	base.getOutput = func(e *digestExecution) ([]byte, error) {
		value, err := r.getDefect(e.Task)
		if e.Part.IsWhole() {
			return []byte{value, value}, err
		}
		return []byte{value}, err
	}
	return r
}

func (r *verifiableRunner) GetBuildID() uint64             { return r.buildID }
func (r *verifiableRunner) IsRepeatable(string, Work) bool { return true }
func (r *verifiableRunner) ResumeIdleWork()                {}
func (r *verifiableRunner) IsHostBusy() bool               { return r.isHostBusy }

func (r *verifiableRunner) Summarize(_ string, output []byte) Summary {
	return Summary{Digest: ComputeDigest(output), IsEmpty: r.isEmpty}
}

func (r *verifiableRunner) GetKnownScan() (Task, uint64) {
	return Task{Kind: KnownScanKind, Work: Work{Rows: 10}, Input: []byte{0}, AvailableBytes: 1}, ComputeDigest(rightOutput)
}

// verifiedSwarm is a testSwarm whose drones verify their results.
type verifiedSwarm struct {
	*testSwarm
	corrections map[ID]Correction // the highest state of each
}

func newVerifiedSwarm(t *testing.T, droneCount int, tuning Tuning) *verifiedSwarm {
	s := &verifiedSwarm{newTestSwarm(t, 0), map[ID]Correction{}}
	s.tuning, s.merge = tuning, func(_ string, outputs [][]byte) ([]byte, error) { return slices.Concat(outputs...), nil }
	s.wrapRunner = func(base *digestRunner) Runner { return newVerifiableRunner(base) }
	for index := range droneCount {
		s.startDrone(s.AddNode(mesh.DroneID(index)))
	}
	s.handleCorrections()
	s.ConnectAll()
	s.Run(time.Second)
	return s
}

// newEmptyResultSwarm returns three drones whose results all count as having no detections.
func newEmptyResultSwarm(t *testing.T) *verifiedSwarm {
	s := newVerifiedSwarm(t, 3, Tuning{Split: SplitNever})
	for id := range s.drones {
		s.getRunner(id).isEmpty = true
	}
	return s
}

func (s *verifiedSwarm) handleCorrections() {
	s.requester.HandleCorrections(func(_ Status, correction Correction, confirm func()) {
		if correction.State > s.corrections[correction.Job].State {
			s.corrections[correction.Job] = correction
		}
		confirm()
	})
}

func (s *verifiedSwarm) getRunner(drone mesh.NodeID) *verifiableRunner {
	return s.drones[drone].worker.config.Runner.(*verifiableRunner)
}

// corruptScans gives drone a lasting fault in the executions that isAffected selects, which the known image does not show.
func (s *verifiedSwarm) corruptScans(drone mesh.NodeID, isAffected func(Task) bool) {
	s.getRunner(drone).getDefect = func(task Task) (byte, error) {
		if task.Kind != KnownScanKind && isAffected(task) {
			return 2 + byte(drone), nil
		}
		return 1, nil
	}
}

func isAnyTask(Task) bool { return true }

func (s *verifiedSwarm) listExcluded() (excluded []mesh.NodeID) {
	for id, drone := range s.drones {
		if drone.Environment.Faults["processor"] != "" {
			excluded = append(excluded, id)
		}
	}
	slices.Sort(excluded)
	return excluded
}

// runJob submits an image, calls onAccepted with its holder and standby, and returns its outcome.
func (s *verifiedSwarm) runJob(onAccepted func(holder, standby mesh.NodeID)) Status {
	id := s.submitJob(newImageRequest())
	placement := s.waitUntilAccepted(id).Placement
	onAccepted(placement.Holder, placement.Standby)
	status := s.waitForState(id, time.Minute, State.IsFinal)
	require.Equal(s.t, Succeeded, status.State, status.Detail)
	return status
}

func TestWrongResultIsCorrectedAndItsDroneExcluded(t *testing.T) {
	for name, test := range map[string]struct {
		split           string
		isStandbyFaulty bool
	}{"whole": {SplitNever, false}, "part of the holder": {SplitAlways, false}, "part of the standby": {SplitAlways, true}} {
		t.Run(name, func(t *testing.T) {
			s := newVerifiedSwarm(t, 4, Tuning{Split: test.split})
			var faulty mesh.NodeID
			status := s.runJob(func(holder, standby mesh.NodeID) {
				faulty = map[bool]mesh.NodeID{false: holder, true: standby}[test.isStandbyFaulty]
				s.getRunner(faulty).onStart = func() { s.getRunner(faulty).speed = 1e-9 } // so only the verdict can exclude it
				s.corruptScans(faulty, isAnyTask)
			})
			require.NotEqual(t, rightOutput, status.Output)
			s.Run(3 * time.Second)
			assert.Equal(t, []mesh.NodeID{faulty}, s.listExcluded())
			assert.Equal(t, Corrected, s.corrections[status.ID].State)
			assert.Equal(t, rightOutput, s.corrections[status.ID].Output)
			assert.Equal(t, status.Output, s.getStatus(status.ID).Output, "a committed result never changes")
			for range 5 {
				later := s.runJob(func(_, _ mesh.NodeID) {})
				assert.Equal(t, rightOutput, later.Output)
				assert.False(t, s.drones[faulty].hasStarted(later.ID))
			}
		})
	}
}

func TestWrongRepeatExcludesOnlyItsOwnDrone(t *testing.T) {
	s := newVerifiedSwarm(t, 3, Tuning{Split: SplitNever})
	var faulty mesh.NodeID
	s.runJob(func(_, standby mesh.NodeID) {
		faulty = standby
		s.corruptScans(standby, isAnyTask)
	})
	s.Run(3 * time.Second)
	assert.Equal(t, []mesh.NodeID{faulty}, s.listExcluded())
	assert.Empty(t, s.corrections)
}

func TestExcludedStandbyHasItsNeighborsRepeatAScan(t *testing.T) {
	s := newVerifiedSwarm(t, 4, Tuning{Split: SplitNever})
	status := s.runJob(func(holder, standby mesh.NodeID) {
		s.corruptScans(holder, isAnyTask)
		s.drones[standby].worker.scheduler.verifier.excludeSelf("test")
	})
	require.NotEqual(t, rightOutput, status.Output)
	s.Run(3 * time.Second)
	assert.Equal(t, Corrected, s.corrections[status.ID].State)
	assert.Equal(t, rightOutput, s.corrections[status.ID].Output)
}

func TestDisagreementWithoutAThirdDroneExcludesNeither(t *testing.T) {
	s := newVerifiedSwarm(t, 2, Tuning{Split: SplitNever})
	status := s.runJob(func(holder, _ mesh.NodeID) { s.corruptScans(holder, isAnyTask) })
	s.Run(20 * time.Second)
	assert.Empty(t, s.listExcluded())
	assert.Equal(t, Disputed, s.corrections[status.ID].State)
	assert.Equal(t, rightOutput, s.corrections[status.ID].Output)
}

func TestDronesOfDifferentBuildsAreNotCompared(t *testing.T) {
	s := newVerifiedSwarm(t, 3, Tuning{Split: SplitNever, DisableHandOver: true}) // or the standby would relieve the slow holder
	status := s.runJob(func(holder, _ mesh.NodeID) {
		s.drones[holder].worker.buildID = 2
		s.drones[holder].runner.speed = 0.2 // its kind list arrives meanwhile
		s.corruptScans(holder, isAnyTask)
	})
	require.NotEqual(t, rightOutput, status.Output)
	s.Run(20 * time.Second)
	assert.Empty(t, s.listExcluded())
	assert.Empty(t, s.corrections)
}

func TestCorrectionOutlastsAnAbsentRequesterAndARestart(t *testing.T) {
	s := newVerifiedSwarm(t, 3, Tuning{Split: SplitNever})
	var checker mesh.NodeID
	status := s.runJob(func(holder, standby mesh.NodeID) {
		checker = standby
		s.corruptScans(holder, isAnyTask)
	})
	s.Run(50 * time.Millisecond)
	s.Isolate(mesh.HandheldID(0))
	s.Run(5 * time.Second)
	require.Empty(t, s.corrections)
	s.drones[checker].Crash()
	s.startDrone(s.drones[checker].Restart())
	s.ConnectAll()
	s.Run(time.Minute)
	assert.Equal(t, Corrected, s.corrections[status.ID].State)
	for id, drone := range s.drones {
		assert.Zero(t, drone.worker.scheduler.corrections.unconfirmed.Len(), id)
	}
}

func TestResultIsRepeatedAfterItHasReplacedTheInputInCustody(t *testing.T) {
	s := newVerifiedSwarm(t, 3, Tuning{Split: SplitNever})
	status := s.runJob(func(holder, _ mesh.NodeID) {
		s.corruptScans(holder, isAnyTask)
		s.Isolate(mesh.HandheldID(0))
		s.Run(time.Second)
		for _, t := range s.drones[holder].worker.tasks.All() {
			require.Positive(s.t, t.copy.Revision)
		}
		s.ConnectAll()
	})
	s.Run(3 * time.Second)
	assert.Equal(t, Corrected, s.corrections[status.ID].State)
	for id, drone := range s.drones {
		assert.Zero(t, drone.worker.scheduler.verifier.finishedInputs.Len(), id)
	}
}

func TestFailedCheckCommitsNoWrongResult(t *testing.T) {
	for _, cause := range []error{ErrInputMismatch, ErrCorruptWeights} {
		s := newVerifiedSwarm(t, 2, Tuning{DisableRepeats: true, Split: SplitAlways})
		var faulty mesh.NodeID
		earlier := s.runJob(func(_, _ mesh.NodeID) {})
		status := s.runJob(func(holder, _ mesh.NodeID) {
			faulty = holder
			s.getRunner(holder).getDefect = func(task Task) (byte, error) {
				if task.Kind == KnownScanKind {
					return 1, nil
				}
				return 0, cause
			}
		})
		assert.Equal(t, rightOutput, status.Output, cause)
		s.Run(time.Second)
		assert.Equal(t, []mesh.NodeID{faulty}, s.listExcluded(), cause)
		require.True(t, s.drones[faulty].hasStarted(earlier.ID))
		assert.Equal(t, map[ID]Correction{earlier.ID: {Job: earlier.ID, State: Doubted, Drone: faulty}}, s.corrections, cause)
	}
}

func TestWrongChecksumOfAHandheldExcludesNoDrone(t *testing.T) {
	s := newVerifiedSwarm(t, 3, Tuning{})
	for id := range s.drones {
		s.getRunner(id).getDefect = func(task Task) (byte, error) {
			if task.Kind == KnownScanKind {
				return 1, nil
			}
			return 0, ErrInputMismatch
		}
	}
	for range 4 {
		status := s.waitForState(s.submitJob(newImageRequest()), time.Minute, State.IsFinal)
		assert.Equal(t, ReasonExecutorCrashed, status.Reason)
	}
	assert.Empty(t, s.listExcluded())
}

func TestKnownImageExcludesAndReadmitsADrone(t *testing.T) {
	s, faulty := newVerifiedSwarm(t, 2, Tuning{}), mesh.DroneID(1)
	s.getRunner(faulty).getDefect = func(Task) (byte, error) { return 0, nil }
	s.Run(knownScanInterval)
	require.Equal(t, []mesh.NodeID{faulty}, s.listExcluded())
	s.drones[faulty].Crash()
	s.startDrone(s.drones[faulty].Restart())
	s.ConnectAll()
	scanCount := 0
	s.getRunner(faulty).getDefect = func(Task) (byte, error) {
		if scanCount++; scanCount == 100 {
			return 0, nil
		}
		return 1, nil
	}
	require.Equal(t, []mesh.NodeID{faulty}, s.listExcluded(), "after a restart")
	require.True(t, s.RunUntil(10*time.Minute, func() bool { return len(s.listExcluded()) == 0 }))
	assert.Equal(t, 100+readmissionScanCount, scanCount)
	s.Run(time.Second)
	assert.True(t, s.drones[faulty].hasStarted(s.runJob(func(_, _ mesh.NodeID) {}).ID))
}

func TestRandomFaultsNeverExcludeAHealthyDrone(t *testing.T) {
	exclusionCount := 0
	for seed := range uint64(9) {
		random := rand.New(rand.NewPCG(seed, 0))
		s := newVerifiedSwarm(t, 5, Tuning{Split: []string{"", SplitAlways, SplitNever}[seed%3]})
		faulty := random.Perm(5)[:2]
		for _, index := range faulty {
			share := random.Float64()
			s.corruptScans(mesh.DroneID(index), func(Task) bool { return random.Float64() < share })
		}
		for range 30 {
			s.submitJob(newImageRequest())
			s.Run(time.Duration(random.IntN(300)) * time.Millisecond)
			if a, b := mesh.DroneID(random.IntN(5)), mesh.DroneID(random.IntN(5)); a != b {
				s.ConnectAll()
				s.Disconnect(a, b)
			}
		}
		s.Run(10 * time.Second)
		for _, excluded := range s.listExcluded() {
			require.Contains(t, []mesh.NodeID{mesh.DroneID(faulty[0]), mesh.DroneID(faulty[1])}, excluded, "seed %d", seed)
		}
		for id, correction := range s.corrections {
			if correction.State == Corrected {
				require.Equal(t, rightOutput, correction.Output, "seed %d, job %s", seed, id)
			}
		}
		exclusionCount += s.countEvents(audit.Excluded)
	}
	assert.Greater(t, exclusionCount, 9)
}

func TestRepeatsKeepBoundedInputsAndPreferEmptyResults(t *testing.T) {
	v := newVerifiedSwarm(t, 1, Tuning{}).drones[mesh.DroneID(0)].worker.scheduler.verifier
	var scans []*recentScan
	for index := range 10 {
		scans = append(scans, &recentScan{input: make([]byte, maxRepeatBytes/3), committed: Summary{IsEmpty: index == 1}})
		v.compareOutputs(scans[index])
	}
	require.Len(t, v.waiting, 3)
	for _, index := range []int{1, 9, 8} {
		assert.Same(t, scans[index], v.takeWaiting(true))
	}
	assert.Nil(t, scans[7].input)
}

// saturateDrones keeps a queue of standard jobs on every drone until isDone, and reports whether that came within timeout.
func (s *verifiedSwarm) saturateDrones(timeout time.Duration, isDone func() bool) bool {
	for endAt := s.Now() + timeout; s.Now() < endAt && !isDone(); s.Run(50 * time.Millisecond) {
		if s.requester.GetOpenCount() < 8*len(s.drones) {
			s.submitJob(newImageRequest())
		}
	}
	return isDone()
}

func (s *verifiedSwarm) sumCounter(name string) (total int) {
	for _, drone := range s.drones {
		total += int(drone.Environment.Counters[name])
	}
	return total
}

func TestSaturatedDronesStillRepeatOneEmptyResultInTwenty(t *testing.T) {
	s := newEmptyResultSwarm(t)
	require.True(t, s.saturateDrones(5*time.Minute, func() bool { return s.sumCounter("job_repeats_dropped") >= 600 }))
	assert.GreaterOrEqual(t, s.sumCounter("job_repeats"), 600/maxDroppedRepeats-2*len(s.drones), "each drone may have one open and one due")
	assert.Positive(t, s.sumCounter("job_repeats_required"))
	assert.GreaterOrEqual(t, s.sumCounter("job_known_scans"), 600/maxScansPerKnownScan)
	assert.False(t, slices.ContainsFunc(s.observed, func(status Status) bool { return status.State == Failed }))
}

func TestExcludedStandbyHasItsSaturatedNeighborsRepeatItsShare(t *testing.T) {
	s := newEmptyResultSwarm(t)
	excluded := s.drones[mesh.DroneID(0)]
	excluded.worker.scheduler.verifier.excludeSelf("test")
	require.True(t, s.saturateDrones(4*time.Minute, func() bool { return excluded.Environment.Counters["job_repeats_dropped"] >= 200 }))
	assert.GreaterOrEqual(t, s.sumCounter("job_third_scans"), 200/maxDroppedRepeats-2)
}

func TestFaultThatTheKnownImageMissesIsFoundOnSaturatedDrones(t *testing.T) {
	s, faulty := newEmptyResultSwarm(t), mesh.DroneID(1)
	s.saturateDrones(20*time.Second, func() bool { return false })
	s.corruptScans(faulty, isAnyTask)
	require.True(t, s.saturateDrones(30*time.Second, func() bool { return len(s.listExcluded()) > 0 }))
	assert.Equal(t, []mesh.NodeID{faulty}, s.listExcluded())
}

func TestExcludedDroneDoubtsAllItsResultsAlsoAcrossRestarts(t *testing.T) {
	s, faulty := newEmptyResultSwarm(t), mesh.DroneID(1)
	s.saturateDrones(15*time.Second, func() bool { return false })
	s.Run(2 * recentDuration)
	restartDrone := func() {
		s.startDrone(s.drones[faulty].Restart())
		s.ConnectAll()
	}
	restartDrone()
	s.drones[faulty].worker.scheduler.verifier.excludeSelf("test")
	s.Run(3 * sweepInterval / 2)
	restartDrone()
	s.Run(time.Minute)
	ownCount := 0
	for _, status := range s.observed {
		if isOwn := status.Placement.Holder == faulty; status.State == Succeeded && isOwn {
			ownCount++
			require.Equal(t, Doubted, s.corrections[status.ID].State, status.ID)
		} else if status.State == Succeeded && !slices.Contains(status.Drones[:], faulty) {
			require.NotContains(t, s.corrections, status.ID)
		}
	}
	require.Greater(t, ownCount, sweepBatchLength)
}

func TestSaturatedDronesRepeatTheWaitingResultsOfAnExcludedDrone(t *testing.T) {
	s, faulty := newEmptyResultSwarm(t), mesh.DroneID(1)
	s.saturateDrones(20*time.Second, func() bool { return false })
	var suspects []*recentScan
	for _, drone := range s.drones {
		for _, scan := range drone.worker.scheduler.verifier.waiting {
			if slices.Contains(scan.partners, faulty) {
				suspects = append(suspects, scan)
			}
		}
	}
	require.Greater(t, len(suspects), 10)
	s.drones[faulty].worker.scheduler.verifier.excludeSelf("test")
	s.saturateDrones(time.Minute, func() bool {
		return !slices.ContainsFunc(suspects, func(scan *recentScan) bool { return scan.input != nil })
	})
	repeated := slices.DeleteFunc(slices.Clone(suspects), func(scan *recentScan) bool { return scan.own.whole == nil })
	require.GreaterOrEqual(t, len(repeated), len(suspects)*3/4)
}

// A wrong result waits for its requester, so its drone has no receipt yet when it restarts, lands or is excluded.
func TestResultThatWaitsForItsRequesterIsDoubted(t *testing.T) {
	for _, steps := range []string{
		"exclude restart resume", "restart exclude resume", "restart resume exclude", "exclude remove resume",
		"drain restart resume exclude", "drain exclude resume", "restart drain resume exclude",
	} {
		s := newVerifiedSwarm(t, 4, Tuning{Split: SplitNever, DisableRepeats: true})
		request := newImageRequest()
		request.AllowLate = true
		id := s.submitJob(request)
		faulty := s.waitUntilAccepted(id).Placement.Holder
		s.corruptScans(faulty, isAnyTask)
		s.Isolate(id.Requester.ID)
		for step := range strings.FieldsSeq(steps) {
			s.Run(5 * time.Second)
			switch drone := s.drones[faulty]; step {
			case "exclude":
				drone.worker.scheduler.verifier.excludeSelf("test")
			case "restart":
				s.startDrone(drone.Restart())
			case "remove":
				drone.Crash()
			case "drain":
				drone.custody.Drain()
				require.True(t, s.RunUntil(time.Minute, func() bool { return !drone.worker.tasks.Has(id) }), steps)
			case "resume":
				s.ConnectAll()
				require.NotEqual(t, rightOutput, s.waitForState(id, time.Minute, State.IsFinal).Output, steps)
			}
		}
		s.Run(2 * maxCorrectionDelay)
		assert.Equal(t, Doubted, s.corrections[id].State, steps)
	}
}
