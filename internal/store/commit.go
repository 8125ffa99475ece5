package store

import (
	"sync"
	"time"

	"github.com/vuhara/swarmnet/internal/store/wal"
)

const (
	// lazySyncDelay bounds how long a write that nobody awaits stays in memory.
	lazySyncDelay = 500 * time.Millisecond
	// retryDelay is the time between the attempts of a commit after an I/O error.
	retryDelay = 500 * time.Millisecond
	// After maxIsolatedFailureCount failures on a disk that works, a commit moves to another segment.
	maxIsolatedFailureCount = 3
	// shrinkDelay is the time without a commit of writes after which the log counts as idle.
	shrinkDelay = 500 * time.Millisecond
	// syncSampleLifetime ends an estimate that no later sync corrects, because the node is avoided.
	syncSampleLifetime = time.Second
	// maxSyncExcess is the most by which the estimate exceeds the faster of the last two commits, so that a stall
	// that has ended does not count as the disk's usual delay.
	maxSyncExcess = 250 * time.Millisecond
)

// committer decides when the queue is committed, and runs the jobs of the log one at a time.
type committer struct {
	engine *Engine
	job    *wal.Job
	// runAttempt runs the present attempt of job once, so that Close can run it or wait for it.
	runAttempt func() error
	isFailing  bool // the latest attempt of a commit had an I/O error
	probeDisk  func() error
	// isolatedFailureCount counts the latest attempts of job that failed although the disk then passed a probe.
	isolatedFailureCount int

	isStepScheduled, isLazyTimerSet, isLazyDue, isCheckDue bool
	// isSyncRequested is set from a write with SyncNow until the start of its commit.
	isSyncRequested bool

	// isHeldBack is set during the interval with the number intervalCount.
	isHeldBack    bool
	intervalCount uint64

	jobStart, commitEnd, meanCommitDuration time.Duration
	lastCommitDuration                      time.Duration
	lastWriteAt                             time.Duration
}

// isCommitDue reports whether the queue should be committed without waiting for the lazy timer.
func (c *committer) isCommitDue() bool {
	queue := &c.engine.queue
	return len(queue.writes) > 0 && (queue.awaitedCount > 0 || c.isLazyDue || queue.commitBytes > c.engine.log.GetCommitLimit())
}

// scheduleCommit follows each write.
func (c *committer) scheduleCommit(syncsNow bool) {
	c.isSyncRequested = c.isSyncRequested || syncsNow
	if c.isCommitDue() {
		c.scheduleStep()
	}
	if !c.isLazyTimerSet {
		c.setLazyTimer(lazySyncDelay)
	}
}

// setLazyTimer commits the queue once its oldest write has waited for lazySyncDelay. Under load that never
// happens, because the commits of awaited writes take the others along.
func (c *committer) setLazyTimer(delay time.Duration) {
	e := c.engine
	c.isLazyTimerSet = true
	e.config.Scheduler.After(delay, func() {
		c.isLazyTimerSet = false
		if len(e.queue.writes) == 0 {
			return
		}
		remaining := e.queue.writes[0].queuedAt + lazySyncDelay - e.config.Scheduler.Now()
		if remaining > 0 {
			c.setLazyTimer(remaining)
			return
		}
		c.isLazyDue = true
		c.scheduleStep()
	})
}

func (c *committer) scheduleStep() {
	if c.isStepScheduled {
		return
	}
	c.isStepScheduled = true
	c.engine.config.Scheduler.After(0, func() {
		c.isStepScheduled = false
		c.startNextJob()
	})
}

// startNextJob starts a job of the log, if none is in flight and there is work.
func (c *committer) startNextJob() {
	e := c.engine
	if c.job != nil || e.isClosed || c.isHeldBack && !c.isSyncRequested && e.queue.commitBytes < e.log.GetCommitLimit() {
		return
	}
	c.job = c.planJob()
	if c.job == nil || c.job.IsCommit {
		c.isSyncRequested = false
	}
	if c.job != nil {
		if c.job.IsCommit {
			c.startInterval()
		}
		c.jobStart = e.config.Scheduler.Now()
		c.startAttempt()
	}
}

// startInterval holds the next commit back, unless it has a write with SyncNow or is full.
func (c *committer) startInterval() {
	c.intervalCount++
	c.isHeldBack = true
	count := c.intervalCount
	c.engine.config.Scheduler.After(c.engine.config.SyncInterval, func() {
		if count == c.intervalCount {
			c.isHeldBack = false
			c.startNextJob()
		}
	})
}

// planJob returns the most urgent job, or nil.
func (c *committer) planJob() *wal.Job {
	e, isCheckDue := c.engine, c.isCheckDue
	c.isCheckDue = false
	if isCheckDue && e.log.IsDiskFull() {
		probe := e.log.PlanProbe()
		if probe != nil {
			return probe
		}
	}
	refusedCount := 0
	for refusedCount < len(e.queue.writes) && len(e.queue.writes[refusedCount].items) == 0 {
		refusedCount++
	}
	c.finishWrites(refusedCount)
	var job *wal.Job
	if c.isCommitDue() {
		items, writeCount := e.queue.selectBatch(e.log.GetCommitLimit())
		job = e.log.PlanCommit(items, func() { c.finishWrites(writeCount) })
		c.lastWriteAt = e.config.Scheduler.Now()
	}
	if job == nil && (len(e.queue.writes) > 0 || !e.isClosed || c.isRepairDue()) {
		job = e.log.PlanMaintenance()
	}
	if job == nil && !e.isClosed && e.config.Scheduler.Now()-c.lastWriteAt >= shrinkDelay {
		job = e.log.PlanShrink(e.space.getUnallocatedBytes)
	}
	if job == nil && isCheckDue && e.config.Scheduler.Now()-c.commitEnd >= checkInterval {
		job = e.log.PlanSeal(false)
	}
	return job
}

func (c *committer) finishWrites(count int) {
	c.isLazyDue = c.isLazyDue && count < len(c.engine.queue.writes)
	c.engine.finishWrites(count)
}

func (c *committer) startAttempt() {
	e, job, runAttempt := c.engine, c.job, sync.OnceValue(c.job.Run)
	c.runAttempt = runAttempt
	var err error
	isIsolated := false
	e.offloadWork(func() {
		err = runAttempt()
		isIsolated = job.IsCommit && err != nil && c.probeDisk() == nil
	}, func() {
		if c.job != job { // drainQueue has completed it
			return
		}
		c.isFailing = job.IsCommit && err != nil
		c.isolatedFailureCount++
		if !isIsolated {
			c.isolatedFailureCount = 0
		}
		if c.isolatedFailureCount == maxIsolatedFailureCount {
			c.abandonJob(err)
			return
		}
		if c.isFailing {
			// A failed sync may have discarded the dirty pages, so the retry writes the frame again.
			e.config.Counters["store_write_errors"]++
			e.config.Logger.Error("store write failed and will be retried", "error", err)
			c.runAttempt = job.Run
			e.config.Scheduler.After(retryDelay, func() {
				if !e.isClosed && c.job == job {
					c.startAttempt()
				}
			})
			return
		}
		if job.IsCommit {
			c.recordCommit(e.config.Scheduler.Now())
		}
		c.job = nil
		c.completeJob(job, err)
		e.archiver.moveFullBatch()
		c.scheduleStep()
	})
}

// abandonJob leaves the writes of a commit in the queue, for a job on another segment.
func (c *committer) abandonJob(err error) {
	c.engine.config.Logger.Warn("segment cannot be written and will be replaced", "error", err)
	c.engine.monitor.recordIncident()
	c.job.Abandon()
	c.job, c.isFailing, c.isolatedFailureCount = nil, false, 0
	c.scheduleStep()
}

func (c *committer) completeJob(job *wal.Job, err error) {
	log := c.engine.log
	wasDiskFull, lackedLargeSegment := log.IsDiskFull(), log.LacksLargeSegment()
	job.Complete(err)
	if log.IsDiskFull() && !wasDiskFull || log.LacksLargeSegment() && !lackedLargeSegment {
		c.engine.readmitQueue()
	}
}

func (c *committer) isRepairDue() bool {
	return c.engine.log.HasDamagedSegment() || c.engine.log.HasUnsavedItems()
}

// drainQueue commits the queue, and empties damaged segments, on the calling goroutine.
func (c *committer) drainQueue() error {
	e := c.engine
	c.isCheckDue = e.log.HasUnsavedItems() // the disk may have space for them by now
	if c.isCheckDue {
		e.log.RetryLargeSegment()
	}
	for ; c.job != nil || len(e.queue.writes) > 0 || c.isRepairDue(); c.job = nil {
		if c.job == nil {
			c.isLazyDue = true
			c.job = c.planJob()
			if c.job == nil {
				break
			}
			c.runAttempt = c.job.Run
		}
		err := c.runAttempt()
		if err != nil && c.job.IsCommit {
			return err
		}
		c.isFailing = false
		c.completeJob(c.job, err)
	}
	if len(e.queue.writes) > 0 {
		return ErrFull
	}
	return nil
}

// drainAndSeal runs while the event loop does not.
func (c *committer) drainAndSeal() error {
	err := c.drainQueue()
	if err != nil {
		return err
	}
	seal := c.engine.log.PlanSeal(true)
	if seal != nil {
		return seal.Run()
	}
	return nil
}

// recordCommit adds the duration of the commit that has ended at now to the estimate.
func (c *committer) recordCommit(now time.Duration) {
	duration := now - c.jobStart
	c.meanCommitDuration = min(c.meanCommitDuration+(duration-c.meanCommitDuration)/4, min(duration, c.lastCommitDuration)+maxSyncExcess)
	c.commitEnd, c.lastCommitDuration = now, duration
}

// GetSyncDelay implements Store.
func (e *Engine) GetSyncDelay() (delay time.Duration) {
	now, c := e.config.Scheduler.Now(), &e.committer
	if now-c.commitEnd < syncSampleLifetime {
		delay = c.meanCommitDuration
	}
	if c.job != nil {
		delay = max(delay, now-c.jobStart)
	}
	return delay
}
