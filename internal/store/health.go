package store

import (
	"cmp"
	"errors"
	"sync/atomic"
	"time"

	"github.com/vuhara/swarmnet/internal/store/files"
)

const (
	// Every checkInterval the store syncs the watermark, samples the disk's free space, and verifies the names of its files and one segment
	// of the log. Every checksPerArchiveFile checks it verifies one file of the archive.
	checkInterval        = time.Second
	checksPerArchiveFile = 10
	// stallThreshold is the duration of a sync or a read above which the disk counts as stalled. The stall of a read counts for stallLifetime.
	stallThreshold, stallLifetime = 500 * time.Millisecond, 10 * time.Second
	// incidentLifetime is how long GetFault shows a failed read, or damage that cost no record.
	incidentLifetime = time.Minute
)

// monitor runs the periodic checks of an Engine and describes its faults.
type monitor struct {
	engine     *Engine
	checkCount int
	// logLoss comes from recovery. reportedLoss is the latest loss that was logged.
	logLoss, reportedLoss string
	archiveIncidentCount  uint64
	readFailureCount      atomic.Uint64 // since the previous observeDamage
	incidentEnd           time.Duration
	// epochDuration is the time that the event loop has run since the start of the meter's read epoch, up to observedAt.
	epochDuration, observedAt, readStallEnd time.Duration
}

func (m *monitor) scheduleCheck() { m.engine.config.Scheduler.After(checkInterval, m.runCheck) }

func (m *monitor) runCheck() {
	e := m.engine
	if e.isClosed {
		return
	}
	m.checkCount++
	scrub, isArchiveIdle := e.log.PlanScrub(true, m.recordIncident), !e.archiver.isRunning
	verifiesArchive := isArchiveIdle && m.checkCount%checksPerArchiveFile == 0
	syncWatermark := e.log.PlanWatermarkSync()
	var scrubErr error
	var freeBytes int64
	e.offloadWork(func() {
		syncWatermark()
		scrubErr = scrub.Run()
		if isArchiveIdle {
			e.archive.VerifyNames()
		}
		if verifiesArchive {
			e.archive.Verify()
		}
		freeBytes = e.space.takeSample()
	}, func() {
		scrub.Complete(scrubErr)
		e.space.recordSample(freeBytes)
		m.observeDamage()
		e.reads.trimLate()
		e.archiver.moveIfDue()
		e.log.RetryLargeSegment()
		e.repeatPostponed()
		e.committer.isCheckDue = true
		e.committer.scheduleStep()
		m.scheduleCheck()
	})
}

func (m *monitor) recordIncident() {
	m.incidentEnd = m.engine.config.Scheduler.Now() + incidentLifetime
}

func (m *monitor) recordReadStall() { m.readStallEnd = m.engine.config.Scheduler.Now() + stallLifetime }

// observeReads starts a new epoch once the reads of the previous one have ended, so a long epoch shows a stalled read on any goroutine.
func (m *monitor) observeReads() {
	meter, now := m.engine.meter, m.engine.config.Scheduler.Now()
	m.epochDuration, m.observedAt = m.epochDuration+min(now-m.observedAt, stallThreshold/2), now // a pause is no stall
	if meter.readCounts[(meter.readEpoch.Load()+1)%2].Load() == 0 {
		meter.readEpoch.Add(1)
		m.epochDuration = 0
	} else if m.epochDuration > stallThreshold {
		m.recordReadStall()
	}
}

// observeDamage takes note of what reads on other goroutines have found.
func (m *monitor) observeDamage() {
	e := m.engine
	m.observeReads()
	if m.readFailureCount.Load() > 0 {
		m.readFailureCount.Store(0)
		m.recordIncident()
	}
	if count := e.archive.GetIncidentCount(); count != m.archiveIncidentCount {
		m.archiveIncidentCount, e.archiver.hasMoreWork = count, true
		m.recordIncident()
	}
	if loss := cmp.Or(m.logLoss, e.archive.GetLoss()); loss != m.reportedLoss {
		m.reportedLoss, e.archiver.hasMoreWork = loss, true
		e.config.Logger.Error("stored records were lost", "cause", loss)
	}
}

// describeCondition returns the fault that ends by itself, or "".
func (m *monitor) describeCondition() string {
	switch e := m.engine; {
	case e.archive.HasUnsavedFile() || e.log.HasUnsavedItems() && (e.log.IsDiskFull() || e.log.LacksLargeSegment()):
		return "the disk is full or failing, and the records of a damaged or removed file are only in memory; free disk space before you stop the node"
	case e.committer.isFailing || e.log.IsGrowthFailing():
		return "writes fail with an I/O error"
	case e.space.getDiskSpace() == 0:
		return "the disk is full"
	case e.GetSyncDelay() > stallThreshold:
		return "the disk is stalled: a sync takes more than 0.5 s"
	case e.config.Scheduler.Now() < m.readStallEnd:
		return "the disk is stalled: a read takes more than 0.5 s"
	case errors.Is(e.archiver.err, files.ErrNoSpace):
		return "the disk is nearly full"
	case e.archiver.err != nil:
		return "the archive cannot be written: " + e.archiver.err.Error()
	case e.space.getFreeCapacity() < e.config.CapacityBytes/100:
		return "the store has reached 99% of its capacity"
	case e.config.Scheduler.Now() < m.incidentEnd && m.reportedLoss == "":
		return "the disk failed a read or returned damaged data in the last minute; no record was lost"
	}
	return ""
}

// HasLostWrites implements Store.
func (e *Engine) HasLostWrites() bool { return e.monitor.logLoss != "" }

// GetFault implements Store. A loss is shown until the process restarts.
func (e *Engine) GetFault() string {
	e.monitor.observeDamage()
	switch loss, condition := e.monitor.reportedLoss, e.monitor.describeCondition(); {
	case loss == "":
		return condition
	case condition == "":
		return "stored records were lost: " + loss
	default:
		return condition + "; stored records were lost: " + loss
	}
}
