package message

import (
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

const (
	// A silent destination is probed at intervals of an eighth of its silence, within these limits.
	minProbeInterval, maxProbeInterval = 400 * time.Millisecond, 3 * maxRetryInterval
	// The probes of one drone and rank are droneProbeSpacing apart on average, and those of a handheld
	// minProbeInterval, so that absent recipients leave most of the retry budget to present ones.
	droneProbeSpacing = 50 * time.Millisecond
	maxProbedStreams  = 16
	// retryBurstCount retries need not keep dispatcher.getRetrySpacing.
	retryBurstCount = 2
)

// The ranks of silent destinations, by their most pressing task.
const (
	probeUrgent = iota
	probeResponsible
	probeBackup
	probeRankCount
)

// leakyBucket holds work, measured in time, that drains as the clock advances.
type leakyBucket struct{ level, updatedAt time.Duration }

// addWork adds cost, which may be 0, and returns the new level.
func (b *leakyBucket) addWork(now, cost time.Duration) time.Duration {
	b.level, b.updatedAt = max(b.level-max(now-b.updatedAt, 0), 0)+cost, now
	return b.level
}

// reachability is what a holder knows of whether a destination answers.
type reachability struct {
	isAwaited    bool          // a transmission has had no reply of any kind
	awaitedSince time.Duration // time of the first such transmission
	silentSince  time.Duration // the same, but not moved by handleReachable
	probeAt      time.Duration
	isRetried    bool // retry budget was spent since the last reply
}

// getSilenceLimit returns how long a destination may leave a transmission unanswered before it is silent.
// A slow mesh does not explain the silence of one that a drone's router reports as absent.
func (t *destination) getSilenceLimit() time.Duration {
	limit := max(partnerDelay, 2*t.getPath().timeout)
	if measured := 2 * t.getFeedbackTimeout(false); measured > limit && (t.Self.ID.IsHandheld() || t.isReachable(t.id)) {
		return measured
	}
	return limit
}

func (t *destination) isSilent() bool {
	return t.isAwaited && t.Clock.Now()-t.awaitedSince >= t.getSilenceLimit()
}

// awaitReply records a transmission.
func (t *destination) awaitReply() {
	if now := t.Clock.Now(); !t.isAwaited {
		t.isAwaited, t.awaitedSince, t.silentSince, t.probeAt = true, now, now, now
	}
}

// getRetrySpacing returns the mean interval of a node's unanswered ordinary retries on a contended channel, and otherwise 0.
// The node's retry budget alone would let them fill a mesh on which every datagram is late.
func (d *dispatcher) getRetrySpacing() time.Duration {
	if d.arePathsCongested() {
		return maxRetryInterval
	}
	if delay := d.getPath().heldDelay; delay == 0 || d.Self.ID.IsDrone() {
		return delay
	}
	return min(senderTimeoutCount*d.getFeedbackTimeout(false), maxProbeInterval)
}

// takeRetryToken reports whether the node's retry budget allows a retry now. A reply returns the token.
func (t *destination) takeRetryToken(isUrgent bool) bool {
	now, spacing := t.Clock.Now(), t.getRetrySpacing()
	if !isUrgent && t.retryDebt.addWork(now, 0) > retryBurstCount*spacing {
		return false
	}
	isTaken := t.TryRetry(selectClass(isUrgent))
	if isTaken && !isUrgent {
		t.retryDebt.addWork(now, spacing)
	}
	t.isRetried = t.isRetried || isTaken
	return isTaken
}

// probeIfDue probes a silent destination in place of announcing due. It skips a probe that exceeds the budget of its rank.
func (t *destination) probeIfDue(due []*task) {
	now := t.Clock.Now()
	if now < t.probeAt {
		t.timers.ScheduleWithin(&t.timer, t.probeAt-now)
		return
	}
	rank, spacing := probeBackup, minProbeInterval
	for _, current := range due {
		if current.isUrgent && !current.isBackup {
			rank = probeUrgent
		} else if !current.isBackup {
			rank = min(rank, probeResponsible)
		}
	}
	if t.Self.ID.IsDrone() {
		spacing = droneProbeSpacing
	}
	if rank == probeBackup {
		spacing *= 10
	}
	budget := &t.probeBudgets[rank]
	if t.isReachable(t.id) {
		budget = &t.probeBudgets[probeRankCount+rank]
	}
	if budget.addWork(now, 0) < 4*spacing && t.takeRetryToken(rank == probeUrgent) {
		budget.addWork(now, spacing)
		t.sendProbe()
	} else {
		t.onProbeSkipped()
	}
	t.scheduleProbe(rank == probeBackup)
}

// sendProbe announces the first task of each stream of one handheld, so that the recipient can order those of a lost disk.
func (t *destination) sendProbe() {
	var heads []*task
	for remaining := t.tasks; len(remaining) > 0 && remaining[0].id.Sender.ID == t.tasks[0].id.Sender.ID && len(heads) < maxProbedStreams; {
		heads, remaining = append(heads, remaining[0]), remaining[len(t.listStream(remaining[0].id.Sender)):]
	}
	t.Counters["message_probes"]++
	t.announceTasks(t.id, heads)
	t.onProbe(t.tasks[0])
}

// scheduleProbe leaves a contended channel to the probes of the responsible drone if this node isBackup.
func (t *destination) scheduleProbe(isBackup bool) {
	timeout := t.getTimeout()
	if isBackup && t.getPath().heldDelay > 0 {
		timeout *= senderTimeoutCount
	}
	interval := min(max((t.Clock.Now()-t.awaitedSince)/8, minProbeInterval, timeout), maxProbeInterval)
	interval -= t.drawDelay(interval / 4)
	t.probeAt = t.Clock.Now() + interval
	t.timers.ScheduleWithin(&t.timer, interval)
}

// endSilence forgets the unanswered transmissions. If they had made t silent, it repeats them and renews the probe budgets.
func (t *destination) endSilence() {
	if t.isSilent() {
		clear(t.probeBudgets[:])
		for _, current := range t.tasks {
			if current.attemptCount > 0 {
				current.attemptCount, current.dueAt = 1, t.Clock.Now()
			}
		}
		t.timers.ScheduleWithin(&t.timer, 0)
	}
	t.reachability = reachability{}
}

// recordAnswer records that id is reachable.
func (d *dispatcher) recordAnswer(id mesh.NodeID) {
	if target := d.destinations.Get(id); target != nil {
		if target.isRetried {
			d.RecordSuccess(true)
			d.retryDebt.level = max(d.retryDebt.level-d.getRetrySpacing(), 0)
		}
		target.answerExpiresAt = d.Clock.Now() + 2*maxRetryInterval
		target.endSilence()
	}
}

// handleReachable probes id whatever the budget, and again soon: the first probe may be ahead of the routes.
func (d *dispatcher) handleReachable(id mesh.NodeID) {
	if target := d.destinations.Get(id); target != nil && target.isSilent() {
		target.awaitedSince = d.Clock.Now() - target.getSilenceLimit()
		target.sendProbe()
		target.scheduleProbe(false)
	}
}
