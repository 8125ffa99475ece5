package message

import (
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/ordered"
	"github.com/vuhara/swarmnet/internal/base/timer"
)

const (
	// A destination that leaves a transmission unanswered for minSilence, or two timeouts, is silent.
	minSilence = 700 * time.Millisecond
	// A silent destination is probed at intervals of its silence / probeDivisor, within the two limits.
	probeDivisor     = 8
	minProbeInterval = 400 * time.Millisecond
	maxProbeInterval = 15 * time.Second
	// The probes of one node and rank are this far apart, so that absent recipients leave most of its retry budget to
	// present ones. An answered probe starts probesPerAnswer more at once.
	handheldProbeSpacing = 400 * time.Millisecond
	droneProbeSpacing    = 50 * time.Millisecond
	probesPerAnswer      = 2
	// backupProbeFactor lengthens the spacing for destinations that another node is responsible for.
	backupProbeFactor = 10
)

// reachability is what a holder knows of whether a destination answers.
type reachability struct {
	isAwaited    bool          // a transmission has had no reply of any kind
	awaitedSince time.Duration // time of the first such transmission
	silentSince  time.Duration // the same, but not moved by restartBackoff
	probeAt      time.Duration
	isRetried    bool // retry budget was spent since the last reply
}

// retryQueue holds the destinations that wait for the node's retry budget, in arrival order.
type retryQueue struct {
	answering ordered.Map[*destination, struct{}]
	silent    [probeRankCount]probeQueue
	timer     timer.Timer
	isOffline bool // a transmission failed for lack of coverage
}

// The ranks of silent destinations, by their most pressing task.
const (
	probeUrgent = iota
	probeResponsible
	probeBackup
	probeRankCount
)

type probeQueue struct {
	waiting     ordered.Map[*destination, struct{}]
	pausedUntil time.Duration
}

func (q *retryQueue) remove(target *destination) {
	q.answering.Delete(target)
	for rank := range q.silent {
		q.silent[rank].waiting.Delete(target)
	}
}

func (t *destination) getSilenceLimit() time.Duration { return max(minSilence, 2*t.getTimeout()) }

func (t *destination) isSilent() bool {
	return t.isAwaited && t.Clock.Now()-t.awaitedSince >= t.getSilenceLimit()
}

// awaitReply records a transmission.
func (t *destination) awaitReply(isSent bool) {
	if now := t.Clock.Now(); !t.isAwaited {
		t.isAwaited, t.awaitedSince, t.silentSince, t.probeAt = true, now, now, now
	}
	if !isSent && !t.retries.isOffline && !t.hasCoverage() {
		t.retries.isOffline = true
		t.timers.ScheduleWithin(&t.retries.timer, coveragePollInterval)
	}
}

// takeRetryToken reports whether t may retry now. If not, it is served again in its turn.
func (t *destination) takeRetryToken() bool {
	if t.retries.answering.Len() == 0 && t.TryRetry(mesh.ClassMessage) {
		t.isRetried = true
		return true
	}
	t.retries.answering.Set(t, struct{}{})
	t.timers.ScheduleWithin(&t.retries.timer, t.GetRetryDelay(mesh.ClassMessage))
	return false
}

// scheduleProbe queues a probe if one is due, and otherwise returns its time.
func (t *destination) scheduleProbe(due []*task) time.Duration {
	if t.Clock.Now() < t.probeAt {
		return t.probeAt
	}
	rank := probeBackup
	for _, current := range due {
		if current.isUrgent && !current.isFlooded && !current.isBackup {
			rank = probeUrgent
		} else if !current.isBackup {
			rank = min(rank, probeResponsible)
		}
	}
	t.retries.silent[rank].waiting.Set(t, struct{}{})
	t.timers.ScheduleWithin(&t.retries.timer, 0)
	t.owner.handleSilence()
	return mesh.Never
}

// sendProbe announces one message, in place of all that are due.
func (t *destination) sendProbe() {
	now := t.Clock.Now()
	interval := min(max((now-t.awaitedSince)/probeDivisor, minProbeInterval, t.getTimeout()), maxProbeInterval)
	t.retries.remove(t)
	t.probeAt = now + interval - t.drawDelay(interval/4)
	t.Counters["message_probes"]++
	t.awaitReply(t.announceTasks(t.id, t.tasks[:1]))
	t.timers.ScheduleWithin(&t.timer, t.probeAt-now)
	t.owner.handleProbe(t.tasks[0])
}

// probeNext probes the destination of rank that has waited longest, and reports whether it did.
func (d *dispatcher) probeNext(rank int) bool {
	for target := range d.retries.silent[rank].waiting.All() {
		target.isRetried = d.TryRetry(selectClass(rank == probeUrgent))
		if target.isRetried {
			target.sendProbe()
		}
		return target.isRetried
	}
	return false
}

func (d *dispatcher) serveRetries() {
	q := &d.retries
	if q.isOffline {
		if !d.hasCoverage() {
			d.timers.ScheduleAfter(&q.timer, coveragePollInterval)
			return
		}
		q.isOffline = false
		d.restartProbes()
	}
	for target := range q.answering.All() {
		if !d.TryRetry(mesh.ClassMessage) {
			d.timers.ScheduleWithin(&q.timer, d.GetRetryDelay(mesh.ClassMessage))
			break
		}
		q.answering.Delete(target)
		target.isRetried = true
		target.serveTasks(true)
	}
	spacing := handheldProbeSpacing
	if d.Self.ID.IsDrone() {
		spacing = droneProbeSpacing
	}
	for rank := range q.silent {
		queue, now := &q.silent[rank], d.Clock.Now()
		if rank == probeBackup {
			spacing *= backupProbeFactor
		}
		if queue.waiting.Len() > 0 && now >= queue.pausedUntil {
			queue.pausedUntil = now + spacing
			d.probeNext(rank)
		}
		if queue.waiting.Len() > 0 {
			d.timers.ScheduleWithin(&q.timer, queue.pausedUntil-now)
		}
	}
}

// handleReply records that id is reachable.
func (d *dispatcher) handleReply(id mesh.NodeID) {
	target := d.destinations.Get(id)
	if target == nil {
		return
	}
	wasSilent, wasRetried := target.isSilent(), target.isRetried
	target.reachability = reachability{}
	if wasRetried {
		d.RecordSuccess(true)
		if d.retries.answering.Len() > 0 {
			d.timers.ScheduleWithin(&d.retries.timer, 0)
		}
	}
	if !wasSilent {
		return
	}
	d.retries.remove(target)
	target.repeatTasks(1)
	for range probesPerAnswer {
		for rank := range probeRankCount {
			if d.probeNext(rank) {
				break
			}
		}
	}
}

// restartBackoff makes the next probe of a silent destination due now, and the following ones soon: the
// first may be ahead of the routes.
func (t *destination) restartBackoff() {
	t.awaitedSince, t.probeAt = t.Clock.Now()-t.getSilenceLimit(), t.Clock.Now()
	t.timers.ScheduleWithin(&t.timer, 0)
}

func (d *dispatcher) resumeProbes() {
	for rank := range d.retries.silent {
		d.retries.silent[rank].pausedUntil = d.Clock.Now()
	}
}

// restartProbes is called when any silent destination may have become reachable.
func (d *dispatcher) restartProbes() {
	d.resumeProbes()
	for _, target := range d.destinations.All() {
		if target.isAwaited {
			target.restartBackoff()
		}
	}
}

// handleReachable probes id ahead of the other silent destinations.
func (d *dispatcher) handleReachable(id mesh.NodeID) {
	if target := d.destinations.Get(id); target != nil && target.isSilent() {
		target.restartBackoff()
		target.sendProbe()
	}
}
