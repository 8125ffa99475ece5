package job

import (
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

const (
	// backgroundSlack is the remaining time above which a job is left out of the advertised foreground queue.
	backgroundSlack = 10 * time.Second
	// urgentKeptShare is the share of an overtaken job's remaining time that urgent work leaves it. That work
	// may come in any amount, and half covers a processor that becomes twice as slow.
	urgentKeptShare = 0.5
)

// tier is the major order of the run queue. Within a tier the earliest deadline runs first.
type tier int64

const (
	tierUrgent   tier = iota // urgent, and the others can afford to wait for it
	tierNormal               // has a deadline to meet
	tierDeferred             // may be late, and takes only idle time
)

// getDeadlineMargin returns how long before its deadline a job should finish. Nothing may use it up by overtaking.
func getDeadlineMargin(remaining time.Duration) time.Duration { return remaining / 10 }

// isDeferred reports whether the job takes only idle time, whatever the queue.
func (s *specification) isDeferred() bool { return s.allowsLate && s.remaining >= backgroundSlack }

// isDeferred is also true while a fault of this drone has deferred t.
func (t *task) isDeferred() bool { return t.isDeferredByFault || t.specification.isDeferred() }

// exceedsBacklog reports whether a deferred job should wait on its handheld's disk. A queued job costs renewals,
// reports and predictions for as long as it waits, and a longer queue would finish none sooner. A requester
// with no job here is exempt, so that another's backlog does not keep it waiting for acceptance. Urgent jobs have
// room beyond the others. One requester's deferred inputs leave most of its quota to its jobs with a deadline.
func (d *taskTable) exceedsBacklog(id ID, s *specification) bool {
	const maxQueueLength, maxUrgentQueueLength, freeBytesPerQueuedByte = 64, 80, 5
	if !s.isDeferred() {
		return false
	}
	hasJob, deferredBytes := false, int64(0)
	for _, t := range d.queue {
		if t.id.Requester.ID == id.Requester.ID && t.id != id {
			hasJob = true
			if t.isDeferred() {
				deferredBytes += int64(t.sizeBytes)
			}
		}
	}
	isLong := len(d.queue) >= maxUrgentQueueLength || !s.isUrgent && len(d.queue) >= maxQueueLength
	return hasJob && (isLong || !s.isUrgent && freeBytesPerQueuedByte*deferredBytes > d.config.Custody.GetFreeBytes())
}

// releaseTimes says when an arriving input lets an execution work.
type releaseTimes struct {
	first      time.Duration // until its first piece can start
	continuous time.Duration // until it can run to its end without a wait for input
}

// getRelease returns the releaseTimes of an input that allows work from firstRowsIn on, and is complete after ready.
func getRelease(estimate Estimate, firstRowsIn, ready time.Duration) releaseTimes {
	return releaseTimes{max(0, firstRowsIn), max(0, firstRowsIn, ready+estimate.Tail-estimate.Total)}
}

// getLeadShare returns the share of an input that must arrive before any work is possible.
func (e Estimate) getLeadShare() float64 { return float64(e.Tail+1) / float64(e.Total+1) }

// getRelease is the function of the same name for an execution of t that costs estimate.
func (t *task) getRelease(estimate Estimate, now time.Duration) releaseTimes {
	ready, arrivedShare := t.predictInput(now)
	if ready == 0 {
		return releaseTimes{}
	}
	var firstRowsIn time.Duration
	if arrivedShare < estimate.getLeadShare() { // a queued upload waits first, and then arrives at the full rate
		firstRowsIn = ready - scaleDuration(min(ready, t.airtime), 1-estimate.getLeadShare())
	}
	return getRelease(estimate, firstRowsIn, ready)
}

// isUninterruptible reports whether an execution of t is one piece, as that of an external command is.
func (t *task) isUninterruptible() bool { return t.work.Rows == 0 }

// isBackground reports whether t's deadline is so far away that a few seconds do not matter to it.
func (t *task) isBackground(now time.Duration) bool {
	return !t.isUrgent && (t.isDeferred() || t.dueAt-now >= backgroundSlack)
}

// runsFirst reports whether t has an execution that nothing can overtake.
func (t *task) runsFirst() bool { return t.execution != nil && t.isUninterruptible() }

// visitSchedule calls visit for each task that has work on this drone, in the order of execution.
func (d *taskTable) visitSchedule(now time.Duration, visit func(t *task, release releaseTimes, work demand)) {
	visitTasks(d.open, d.queue, now, visit)
}

// visitTasks visits those of open that run first, and then the others of queue.
func visitTasks(open, queue []*task, now time.Duration, visit func(t *task, release releaseTimes, work demand)) {
	for pass, tasks := range [][]*task{open, queue} {
		for _, t := range tasks {
			if t.runsFirst() != (pass == 0) || !t.isRunnable(now) {
				continue
			}
			if remaining := t.getAssignedWork(); remaining.Total > 0 {
				visit(t, t.getRelease(remaining.Estimate, now), remaining)
			}
		}
	}
}

// getScheduleBefore returns the work that runs before subject's.
func (d *taskTable) getScheduleBefore(subject *task, now time.Duration) coreSchedules {
	ahead := d.newSchedules()
	if !subject.runsFirst() {
		visitTasks(d.open, d.queue[:d.findRankIndex(subject.rank)], now, func(_ *task, release releaseTimes, work demand) { ahead.addJob(release, work) })
	}
	return ahead
}

// predictFinish returns the time until work for subject would be done, after the jobs of s.
func (s coreSchedules) predictFinish(subject *task, work demand, now time.Duration) time.Duration {
	release := subject.getRelease(work.Estimate, now)
	return max(time.Millisecond, s.selectCores(release, work.coreCount).getLast().predictStart(release)+work.Total)
}

// predictFinish returns the time until this drone would finish work for subject, at subject's rank.
func (d *taskTable) predictFinish(subject *task, work demand, now time.Duration) time.Duration {
	return d.getScheduleBefore(subject, now).predictFinish(subject, work, now)
}

// visitSlacks calls visit for each job with a deadline to meet. Its slack is the work that may overtake it
// before it uses up its margin, or keptShare of its remaining time. It is negative if the job already has.
func (d *taskTable) visitSlacks(now time.Duration, keptShare float64, visit func(t *task, slack time.Duration)) {
	all := d.newSchedules()
	d.visitSchedule(now, func(t *task, release releaseTimes, work demand) {
		finish := all.addJob(release, work)
		if !t.allowsLate {
			visit(t, t.dueAt-now-finish-max(getDeadlineMargin(t.remaining), scaleDuration(t.dueAt-now, keptShare)))
		}
	})
}

// getSlack returns the least slack of the jobs for which isOvertaken holds.
func (d *taskTable) getSlack(now time.Duration, keptShare float64, isOvertaken func(*task) bool) time.Duration {
	least := mesh.Never
	d.visitSlacks(now, keptShare, func(t *task, slack time.Duration) {
		if isOvertaken(t) {
			least = min(least, slack)
		}
	})
	return least
}

func getRank(jobTier tier, dueAt time.Duration) int64 { return int64(jobTier)<<60 + int64(dueAt) }

// assignRank queues t as early as its priority asks and the jobs that are already here can afford.
func (d *taskTable) assignRank(t *task, now time.Duration) {
	d.dequeueTask(t)
	switch urgentRank, normalRank := getRank(tierUrgent, t.dueAt), getRank(tierNormal, t.dueAt); {
	case t.isUrgent && t.whole.Total <= d.getSlack(now, urgentKeptShare, func(other *task) bool { return other.rank > urgentRank }):
		t.rank = urgentRank
	case t.isDeferred() && t.isUrgent:
		t.rank = getRank(tierDeferred, t.dueAt-2*MaxDeadline)
	case t.isDeferred():
		t.rank = getRank(tierDeferred, t.dueAt)
	default:
		t.rank = normalRank
		d.visitSlacks(now, 0, func(other *task, slack time.Duration) {
			if slack < t.whole.Total {
				t.rank = max(t.rank, other.rank)
			}
		})
	}
	d.enqueueTask(t)
}

func (t *task) hasUrgentRank() bool { return t.rank < getRank(tierNormal, 0)/2 }
