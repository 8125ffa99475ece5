package job

import (
	"math"
	"time"

	"github.com/vuhara/swarmnet/internal/base/audit"
	"github.com/vuhara/swarmnet/internal/store"
)

const (
	// knownScanInterval bounds how long a lasting fault goes unnoticed on a drone whose results nobody repeats.
	knownScanInterval = 15 * time.Second
	// maxScansPerKnownScan does the same for a fault that strikes at random, which a busy drone shows more often.
	maxScansPerKnownScan = 10
	// An excluded drone scans the known image every excludedScanInterval. It is readmitted after readmissionScanCount
	// right scans in a row, which a fault in one scan of twenty survives once in five million tries.
	excludedScanInterval, readmissionScanCount = time.Second, 300
	// exclusionKey holds the cause of the exclusion, so that a restart does not readmit the drone.
	exclusionKey = "job-exclusion"
)

// verifier keeps a drone that computes wrong results from executing jobs, and has those results corrected. A drone only
// ever excludes itself, and only when a checksum, the known image or two other drones contradict it. See docs/verification.md.
type verifier struct {
	*scheduler
	runner VerifiableRunner
	knownScans
	repeatTable
	disputeTable
	doubtSweep
}

// knownScans is the state of the scans of the known image.
type knownScans struct {
	knownScan      Execution // nil between two scans
	knownScanAt    time.Duration
	scanCount      int // of jobs, since the latest known scan
	rightScanCount int // in a row, since the exclusion
}

// newVerifier returns nil if the drone's runner is not a VerifiableRunner.
func newVerifier(s *scheduler) *verifier {
	runner, isVerifiable := s.config.Runner.(VerifiableRunner)
	if !isVerifiable {
		return nil
	}
	s.buildID = runner.GetBuildID()
	v := &verifier{scheduler: s, runner: runner}
	v.knownScanAt, v.busyRepeatAt = s.getNow()+knownScanInterval, s.getNow()-busyRepeatBurst*busyRepeatInterval
	if cause, isExcluded := ReadExclusion(s.config.Store, exclusionKey); isExcluded {
		v.setExclusion(cause)
	}
	v.recoverSweep()
	return v
}

// ReadExclusion returns the cause in the resident record key, which exists while a processor is excluded. A damaged record is not an absent one.
func ReadExclusion(disk store.Store, key string) (cause string, isExcluded bool) {
	for record, err := range disk.Read(store.KeyRange{Prefix: key, IsResidentOnly: true}) {
		if record.Key == key && err != nil {
			return "it was excluded before its restart, and the record of the cause is damaged", true
		}
		if record.Key == key {
			return string(record.Value), true
		}
	}
	return "", false
}

// advance runs in every tick, after the jobs have had their turn.
func (v *verifier) advance(now time.Duration) {
	if now >= v.knownScanAt && v.knownScan == nil && !v.config.Tuning.DisableKnownScans {
		v.startKnownScan()
	}
	v.advanceDisputes(now)
	v.advanceRepeats(now)
	v.advanceSweep(now)
}

// countScan notes that this drone has completed an execution of a job.
func (v *verifier) countScan() {
	v.scanCount++
	if v.scanCount >= maxScansPerKnownScan {
		v.knownScanAt = 0
	}
}

// startKnownScan outranks every job, so that a saturated drone is tested too.
func (v *verifier) startKnownScan() {
	task, expectedDigest := v.runner.GetKnownScan()
	task.Rank, v.scanCount = math.MinInt64, 0
	v.knownScan = v.runner.Start(task, func(output []byte, err error) {
		v.countEvent("job_known_scans")
		v.knownScan, v.knownScanAt = nil, v.getNow()+knownScanInterval
		switch {
		case err != nil:
			v.handleCheckError(err)
		case v.runner.Summarize(task.Kind, output).Digest != expectedDigest:
			v.excludeSelf("its scan of a known image was wrong")
		case v.isExcluded:
			v.recordRightScan()
		}
		if v.isExcluded {
			v.knownScanAt = v.getNow() + excludedScanInterval
		}
	})
}

func (v *verifier) recordRightScan() {
	v.rightScanCount++
	if v.rightScanCount < readmissionScanCount {
		return
	}
	v.isExcluded = false
	v.config.Store.Write(nil, store.Operation{Key: exclusionKey, Delete: true})
	v.environment.SetFault("processor", "")
	v.countEvent("job_readmissions")
	v.requestUpdate()
}

// excludeSelf stops all executions, and tells the requesters of this drone's results to doubt them.
func (v *verifier) excludeSelf(cause string) {
	v.rightScanCount = 0
	if v.isExcluded {
		return
	}
	v.setExclusion(cause)
	v.countEvent("job_exclusions")
	v.environment.Record(audit.Event{Kind: audit.Excluded})
	v.startSweep()
	for _, t := range v.tasks.All() { // this drone may be gone before their receipts arrive
		if t.mayHaveContributed() {
			v.corrections.addCorrection(Correction{Job: t.id, State: Doubted})
		}
	}
	v.config.Store.Write(nil, store.Operation{Key: exclusionKey, Value: []byte(cause), UseReserve: true, StartsSync: true})
	for _, t := range v.queue {
		v.stopExecution(t)
		t.split = split{}
	}
	v.abandonThirdScans()
	v.requeueRepeat()
	for _, scan := range v.recentScans.All() {
		scan.own = ownOutputs{}
		v.doubtOwnResult(scan)
	}
}

func (v *verifier) setExclusion(cause string) {
	v.isExcluded, v.knownScanAt = true, v.getNow()+excludedScanInterval
	v.environment.SetFault("processor", "this drone computes wrong results and takes no scans: "+cause+"; replace its computer")
	v.requestUpdate()
}
