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
	silentSince  time.Duration // the same, but not moved by handleReachable
	probeAt      time.Duration
	isRetried    bool // retry budget was spent since the last reply
}

// The ranks of silent destinations, by their most pressing task.
const (
	probeUrgent = iota
	probeResponsible
	probeBackup
	probeRankCount
)

// probeQueue holds the silent destinations of one rank whose probe is due, in arrival order.
type probeQueue struct {
	waiting ordered.Map[*destination, struct{}]
	timer   timer.Timer // is scheduled during the pause after a probe
}

func (t *destination) cancelProbe() {
	for rank := range t.probes {
		t.probes[rank].waiting.Delete(t)
	}
}

func (t *destination) getSilenceLimit() time.Duration { return max(minSilence, 2*t.getTimeout()) }

func (t *destination) isSilent() bool {
	return t.isAwaited && t.Clock.Now()-t.awaitedSince >= t.getSilenceLimit()
}

// awaitReply records a transmission.
func (t *destination) awaitReply() {
	if now := t.Clock.Now(); !t.isAwaited {
		t.isAwaited, t.awaitedSince, t.silentSince, t.probeAt = true, now, now, now
	}
}

// takeRetryToken reports whether the node's retry budget allows a retry now. A reply returns the token.
func (t *destination) takeRetryToken(isUrgent bool) bool {
	isTaken := t.TryRetry(selectClass(isUrgent))
	t.isRetried = t.isRetried || isTaken
	return isTaken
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
	t.probes[rank].waiting.Set(t, struct{}{})
	if !t.probes[rank].timer.IsScheduled() {
		t.timers.ScheduleAfter(&t.probes[rank].timer, 0)
	}
	return mesh.Never
}

// sendProbe announces one message, in place of all that are due.
func (t *destination) sendProbe() {
	now := t.Clock.Now()
	interval := min(max((now-t.awaitedSince)/probeDivisor, minProbeInterval, t.getTimeout()), maxProbeInterval)
	t.cancelProbe()
	t.probeAt = now + interval - t.drawDelay(interval/4)
	t.Counters["message_probes"]++
	t.announceTasks(t.id, t.tasks[:1])
	t.timers.ScheduleWithin(&t.timer, t.probeAt-now)
	t.owner.handleProbe(t.tasks[0])
}

// probeNext probes the destination of rank that has waited longest, and reports whether there is one.
func (d *dispatcher) probeNext(rank int) bool {
	for target := range d.probes[rank].waiting.All() {
		if target.takeRetryToken(rank == probeUrgent) {
			target.sendProbe()
		}
		return true
	}
	return false
}

func (d *dispatcher) serveProbes(rank int) {
	spacing := handheldProbeSpacing
	if d.Self.ID.IsDrone() {
		spacing = droneProbeSpacing
	}
	if rank == probeBackup {
		spacing *= backupProbeFactor
	}
	if d.probeNext(rank) {
		d.timers.ScheduleAfter(&d.probes[rank].timer, spacing)
	}
}

// endSilence forgets the unanswered transmissions, and reports whether they had made t silent.
func (t *destination) endSilence() (wasSilent bool) {
	wasSilent, t.reachability = t.isSilent(), reachability{}
	t.cancelProbe()
	if wasSilent {
		t.repeatTasks(1)
	}
	return wasSilent
}

// handleReply records that id is reachable.
func (d *dispatcher) handleReply(id mesh.NodeID) {
	target := d.destinations.Get(id)
	if target != nil && target.isRetried {
		d.RecordSuccess(true)
	}
	if target == nil || !target.endSilence() {
		return
	}
	for range probesPerAnswer {
		for rank := range probeRankCount {
			if d.probeNext(rank) {
				break
			}
		}
	}
}

// handleReachable probes id ahead of the other silent destinations, and again soon: the first probe may be
// ahead of the routes.
func (d *dispatcher) handleReachable(id mesh.NodeID) {
	if target := d.destinations.Get(id); target != nil && target.isSilent() {
		target.awaitedSince = d.Clock.Now() - target.getSilenceLimit()
		target.sendProbe()
	}
}
