package job

import (
	"cmp"
	"errors"
	"time"

	"github.com/vuhara/swarmnet/internal/base/audit"
	"github.com/vuhara/swarmnet/internal/base/ordered"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/store"
)

const (
	// maxCrashCount is how many executions of one job may end in a crash before it fails. The death of
	// the executor alone counts twice, because that of a whole drone is more often a power loss.
	maxCrashCount, executorCrashWeight = 4, 2
	// crashRetryDelay holds a job back after a crash, so that the other drone or the requester can first
	// add the crashes that it knows of.
	crashRetryDelay = 500 * time.Millisecond
	// A restarted drone withholds a job that has crashed for minUptime, and its last try for lastTryUptime. A series of power
	// losses at shorter intervals thus does not use up its tries, and a job that does crash its drone leaves time for the others.
	minUptime, lastTryUptime = 4 * time.Second, 10 * time.Second
	// deathsPerCrash deaths of a drone count as one crash of a job that an Isolator runs. Only a fault of the isolation lets
	// such a job cause one, and it must still end then.
	deathsPerCrash = 8
	// crashPrefix precedes the job ID. The value is its crashCounts if the drone dies now.
	crashPrefix = "job-crashes/"
	// maxOrphanedCounts bounds the counts of jobs whose input did not reach the disk before the crash.
	maxOrphanedCounts = 64
)

// Isolator is a Runner that keeps the inputs of some kinds from crashing the drone.
type Isolator interface {
	// IsIsolated reports whether kind runs trusted code in a process with bounded memory, whose death the drone survives.
	IsIsolated(kind string) bool
}

// crashCounts is what a drone stores about the crashes of one job.
type crashCounts struct {
	crashCount int // on this drone
	deathCount int // of this drone, below deathsPerCrash and not yet in crashCount
}

// predictCounts returns the counts of t after a death of this drone.
func (s *scheduler) predictCounts(t *task) crashCounts {
	if isolator, canIsolate := s.config.Runner.(Isolator); canIsolate && isolator.IsIsolated(t.kind) && t.deathCount+1 < deathsPerCrash {
		return crashCounts{t.crashCount, t.deathCount + 1}
	}
	return crashCounts{crashCount: t.crashCount + 1}
}

// crashState counts a job's executions that ended with the death of their process, or of the whole drone.
type crashState struct {
	crashCounts
	partnerCrashCount int
	isMarked          bool          // the stored count includes the present execution
	markerDueAt       time.Duration // until then the execution waits for that count's sync
	retryAt           time.Duration
	isRecovered       bool          // the task dates from the drone's restart
	suspendedUntil    time.Duration // until then the job is left to other drones
	hasFailedEarlyTry bool          // see isPostponed
	isDeferredByFault bool          // see updateDeferral
	crashDetail       string        // the text of the latest ErrExecutorUnavailable that counted as a crash
}

// getRetryTime returns when t may next start. A job with a near deadline is not withheld.
func (t *task) getRetryTime() time.Duration {
	switch crashCount := t.crashCount + t.partnerCrashCount; {
	case !t.isRecovered || crashCount == 0 || !t.allowsLate && t.dueAt-t.whole.Total < t.createdAt+2*lastTryUptime:
		return t.retryAt
	case crashCount < maxCrashCount-1:
		return max(t.retryAt, t.createdAt+minUptime)
	}
	return max(t.retryAt, t.createdAt+lastTryUptime)
}

// crashLog makes crash counts durable. It writes the next count before an execution and takes it back
// afterwards, so it counts a crash whatever the cause.
type crashLog struct {
	store     store.Store
	recovered ordered.Map[ID, crashCounts]
}

func (l *crashLog) recoverCounts() {
	for stored, err := range l.store.Read(store.KeyRange{Prefix: crashPrefix, IsResidentOnly: true}) {
		counts := crashCounts{crashCount: 1} // in place of lost ones
		if reader := wire.NewReader(stored.Value); err == nil {
			if counts.crashCount = reader.Size(); reader.More() { // a record of format 5 ends before it
				counts.deathCount = reader.Size()
			}
		}
		l.recovered.Set(readID(wire.NewReader([]byte(stored.Key[len(crashPrefix):]))), counts)
	}
}

// trimCounts deletes recovered counts that no task has taken.
func (l *crashLog) trimCounts() {
	l.recovered.Trim(maxOrphanedCounts, func(id ID, _ crashCounts) { l.writeCount(id, crashCounts{}, nil) })
}

func (l *crashLog) takeCount(id ID) crashCounts {
	defer l.recovered.Delete(id)
	return l.recovered.Get(id)
}

func (l *crashLog) writeCount(id ID, counts crashCounts, done func(error)) {
	value := wire.Buffer(nil).Size(counts.crashCount)
	if counts.deathCount > 0 {
		value = value.Size(counts.deathCount)
	}
	l.store.Write(done, store.Operation{Key: id.getKey(crashPrefix), Value: value, Delete: counts == crashCounts{}, SyncNow: done != nil})
}

// markRunning stores the next crash count, and reports whether t may start. The two parts of a split are one
// try. The first execution of an arriving input does not wait, because its count is synced with the input.
func (s *scheduler) markRunning(t *task, now time.Duration) bool {
	if t.role != roleHolder || t.isMarked || s.isDraining {
		return s.isDue(t.markerDueAt, now)
	}
	t.isMarked = true
	if !t.copy.IsComplete() && t.crashCount+t.partnerCrashCount == 0 && t.attempt == 1 {
		s.crashes.writeCount(t.id, s.predictCounts(t), nil)
		return true
	}
	s.recordEvent(t, audit.Event{Kind: audit.Starting})
	t.markerDueAt = now + maxSyncOverrun // a full or stalled disk is no reason to withhold a result
	s.crashes.writeCount(t.id, s.predictCounts(t), func(error) {
		t.markerDueAt = 0
		s.requestUpdate()
	})
	return s.isDue(t.markerDueAt, now)
}

func (l *crashLog) clearRunning(t *task) {
	if t.isMarked {
		t.isMarked, t.markerDueAt = false, 0
		l.writeCount(t.id, t.crashCounts, nil)
	}
}

func (l *crashLog) forgetTask(t *task) {
	if t.crashCounts != (crashCounts{}) {
		l.writeCount(t.id, crashCounts{}, nil)
	}
}

// handleCrash counts an execution whose process has died.
func (s *scheduler) handleCrash(t *task, err error, now time.Duration) {
	weight := executorCrashWeight
	if errors.Is(err, ErrExecutorStalled) {
		weight = 1 // like the death of a whole drone, a stall is rarely due to the input
		s.reportStall(now)
	}
	s.countEvent("job_executor_crashes")
	t.crashCount, t.isMarked, t.retryAt, t.split = t.crashCount+weight, false, now+crashRetryDelay, split{}
	t.restartCount = 0 // the standby may claim the job again
	s.crashes.writeCount(t.id, t.crashCounts, nil)
	if !s.failAfterCrashes(t, now) {
		s.sendReport(t)
	}
}

// failAfterCrashes gives the holder a failure as its result if the job has had its tries, and reports whether it did.
func (s *scheduler) failAfterCrashes(t *task, now time.Duration) bool {
	isExhausted := t.role == roleHolder && t.crashCount+t.partnerCrashCount >= maxCrashCount
	if isExhausted && t.copy.IsComplete() {
		failure := newOutcome(Failed, ReasonExecutorCrashed)
		failure.detail = cmp.Or(t.crashDetail, failure.detail)
		s.finishExecution(t, failure, now)
	} else if isExhausted {
		t.retryAt = now + crashRetryDelay
	}
	return t.role == roleFinished
}
