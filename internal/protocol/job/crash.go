package job

import (
	"errors"
	"time"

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
	// crashPrefix precedes the job ID. The value is the crash count if the drone dies now.
	crashPrefix = "job-crashes/"
	// maxOrphanedCounts bounds the counts of jobs whose input did not reach the disk before the crash.
	maxOrphanedCounts = 64
)

type markerState uint8

const (
	markerAbsent markerState = iota
	markerSyncing
	markerWritten
)

// crashState counts a job's executions that ended with the death of their process, or of the whole drone.
type crashState struct {
	crashCount        int // on this drone
	partnerCrashCount int
	marker            markerState
	markerDueAt       time.Duration // a stalled disk holds the execution back no longer
	retryAt           time.Duration
}

// crashLog makes crash counts durable. It writes the next count before an execution and takes it back
// afterwards, so it counts a crash whatever the cause.
type crashLog struct {
	store     store.Store
	recovered ordered.Map[ID, int]
}

func (l *crashLog) recoverCounts() {
	for stored, err := range l.store.Read(store.KeyRange{Prefix: crashPrefix, IsResidentOnly: true}) {
		count := 1 // a lost count was at least that
		if err == nil {
			count = wire.NewReader(stored.Value).Size()
		}
		l.recovered.Set(readID(wire.NewReader([]byte(stored.Key[len(crashPrefix):]))), count)
	}
}

// trimCounts deletes recovered counts that no task has taken.
func (l *crashLog) trimCounts() {
	l.recovered.Trim(maxOrphanedCounts, func(id ID, _ int) { l.writeCount(id, 0, nil) })
}

func (l *crashLog) takeCount(id ID) int {
	defer l.recovered.Delete(id)
	return l.recovered.Get(id)
}

func (l *crashLog) writeCount(id ID, count int, done func(error)) {
	l.store.Write(done, store.Operation{Key: id.getKey(crashPrefix), Value: wire.Buffer(nil).Size(count), Delete: count == 0, SyncNow: done != nil})
}

// markRunning reports whether t may start, and otherwise calls onSynced later. The first execution of a
// streamed input does not wait: its marker is synced with the input.
func (l *crashLog) markRunning(t *task, now time.Duration, onSynced func()) bool {
	switch {
	case t.role != roleHolder:
		return true // the two parts of a split are one try
	case t.marker != markerAbsent:
	case t.work.IsStreamed && !t.copy.IsComplete() && t.crashCount+t.partnerCrashCount == 0 && t.attempt == 1 && !t.hasTakenOver:
		t.marker = markerWritten
		l.writeCount(t.id, t.crashCount+1, nil)
	default:
		t.marker, t.markerDueAt = markerSyncing, now+maxSyncOverrun
		l.writeCount(t.id, t.crashCount+1, func(error) { // a full disk is no reason to withhold a result
			if t.marker == markerSyncing {
				t.marker = markerWritten
			}
			onSynced()
		})
	}
	return t.marker == markerWritten
}

func (l *crashLog) clearRunning(t *task) {
	if t.marker != markerAbsent {
		t.marker = markerAbsent
		l.writeCount(t.id, t.crashCount, nil)
	}
}

func (l *crashLog) forgetTask(t *task) {
	if t.crashCount > 0 {
		l.writeCount(t.id, 0, nil)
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
	t.crashCount, t.marker, t.retryAt, t.isHelping = t.crashCount+weight, markerAbsent, now+crashRetryDelay, false
	s.crashes.writeCount(t.id, t.crashCount, nil)
	if !s.failAfterCrashes(t, now) {
		s.sendReport(t)
	}
}

// failAfterCrashes gives the holder a failure as its result if the job has had its tries, and reports whether it did.
func (s *scheduler) failAfterCrashes(t *task, now time.Duration) bool {
	isExhausted := t.role == roleHolder && t.crashCount+t.partnerCrashCount >= maxCrashCount
	if isExhausted && t.copy.IsComplete() {
		s.finishExecution(t, t.token, newOutcome(Failed, ReasonExecutorCrashed), now)
	} else if isExhausted {
		t.retryAt = now + crashRetryDelay
	}
	return t.role == roleFinished
}
