package message

import (
	"math"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/ordered"
	"github.com/vuhara/swarmnet/internal/base/timer"
)

const (
	// A new message of up to maxPushBytes is sent unasked, while its destination has at most
	// pushWindowBytes of those unanswered.
	maxPushBytes    = 8 << 10
	pushWindowBytes = 4 * maxPushBytes
	// A small urgent message among the first urgentPushRank of its stream is pushed even to a silent destination.
	urgentPushRank = 8
	// When the first message of a stream times out, the first retryRank are announced again, in one packet.
	retryRank = 128
	// announcedPerStream is how many of the first messages of a stream are announced.
	announcedPerStream = maxArrivalsPerSender * 7 / 8
	maxRetryInterval   = 5 * time.Second
	// deferralCheckInterval is how soon a deferred task follows the end of a congestion.
	deferralCheckInterval = time.Second
)

// dispatcher is a holder's side of delivery. It pushes a small new message once. Everything else, which is
// large messages, backlogs, retries and the attempts of backup holders, it announces, and transmits only
// when the recipient requests it. A retry thus costs a few bytes, and the recipient paces its inflow.
type dispatcher struct {
	*port
	destinations   ordered.Map[mesh.NodeID, *destination]
	probeBudgets   [2 * probeRankCount]leakyBucket // the second half is for the destinations that isReachable reports
	retryDebt      leakyBucket                     // see getRetrySpacing
	isReachable    func(mesh.NodeID) bool
	onProbeSkipped func()             // is called when the budget denies a probe
	onProbe        func(first *task)  // is called with each probe of a silent destination
	onRevoked      func(*destination) // is called in place of serving a revoked destination
}

// destination exists while it has tasks.
type destination struct {
	*dispatcher
	id          mesh.NodeID
	timer       timer.Timer
	tasks       []*task // ascending by compareIDs
	pushedBytes int
	carriers    []*carrier
	// answerExpiresAt is when a destination that answers every retry will have answered again.
	answerExpiresAt time.Duration
	reachability
	revocationQueries
}

// addTask registers t, which carried embeds. An urgent task escalates the earlier ones of its stream, in
// whichever order they are added.
func (d *dispatcher) addTask(t *task, carried payload, dueAt time.Duration) {
	target := d.destinations.Get(t.recipient)
	if target == nil {
		target = &destination{dispatcher: d, id: t.recipient}
		target.timer.Fire = target.serveTasks
		d.destinations.Set(t.recipient, target)
	}
	index := target.findIndex(t.id)
	t.payload, t.destination, target.tasks = carried, target, slices.Insert(target.tasks, index, t)
	t.addedAt = d.Clock.Now()
	t.setDueTime(dueAt)
	target.outdateCarriers()
	isInStream := func(index int) bool {
		return 0 <= index && index < len(target.tasks) && target.tasks[index].id.Sender == t.id.Sender
	}
	t.isUrgent = t.isUrgent || isInStream(index+1) && target.tasks[index+1].isUrgent
	for index--; t.isUrgent && isInStream(index) && !target.tasks[index].isUrgent; index-- {
		target.tasks[index].escalatePriority()
	}
}

// findIndex returns the index of the first task that is not before id.
func (t *destination) findIndex(id ID) int {
	index, _ := slices.BinarySearchFunc(t.tasks, id, func(a *task, id ID) int { return compareIDs(a.id, id) })
	return index
}

// listStream returns the tasks of sender. t may be nil.
func (t *destination) listStream(sender mesh.Peer) []*task {
	if t == nil {
		return nil
	}
	return t.tasks[t.findIndex(ID{sender, 0}):t.findIndex(ID{sender, math.MaxUint64})]
}

// findTask returns the task of message id to recipient, or nil.
func (d *dispatcher) findTask(recipient mesh.NodeID, id ID) *task {
	if target := d.destinations.Get(recipient); target != nil {
		if index := target.findIndex(id); index < len(target.tasks) && target.tasks[index].id == id {
			return target.tasks[index]
		}
	}
	return nil
}

// serveTasks pushes or announces the tasks that are due. Retries need a token, or a new or urgent task to go with.
func (t *destination) serveTasks() {
	if t.keyring.IsRevoked(t.id) {
		t.onRevoked(t)
		return
	}
	if t.Self.ID.IsHandheld() && t.id != t.Self.ID && !t.canReach(t.id) {
		t.endSilence() // it says nothing about the destination
		t.timers.ScheduleAfter(&t.timer, minPathTimeout)
		return
	}
	var due []*task
	for remaining := t.tasks; len(remaining) > 0; {
		stream := t.listStream(remaining[0].id.Sender)
		due, remaining = t.serveStream(stream, due), remaining[len(stream):]
	}
	isExempt := func(current *task) bool {
		return current.attemptCount == 0 && !current.isBackup || current.isUrgent
	}
	switch {
	case len(due) == 0:
	case t.isSilent():
		t.probeIfDue(due)
	case !slices.ContainsFunc(due, isExempt) && !t.takeRetryToken(false):
		t.timers.ScheduleWithin(&t.timer, t.GetRetryDelay(mesh.ClassMessage)+t.drawDelay(t.getTimeout()))
	default:
		t.announceTasks(t.id, due)
		for _, current := range due {
			current.recordAttempt()
		}
	}
}

// serveStream pushes what it can of stream, and appends the other tasks that are due. Of the backups, only
// a mayday or one that is first in its stream is served.
func (t *destination) serveStream(stream, due []*task) []*task {
	now, isSilent := t.Clock.Now(), t.isSilent()
	stream[0].extendTimeout()
	isRetry := stream[0].attemptCount > 0 && stream[0].dueAt <= now && !stream[0].isDeferred()
	for rank, current := range stream[:min(len(stream), announcedPerStream)] {
		switch {
		case current.isBackup && rank > 0 && !current.isMayday:
		case current.isDeferred():
			t.timers.ScheduleWithin(&t.timer, deferralCheckInterval)
		case current.dueAt > now && (!isRetry || rank >= retryRank || current.attemptCount == 0):
			current.setDueTime(current.dueAt)
		case !current.tryPush(rank, isSilent):
			due = append(due, current)
		}
	}
	return due
}

// isDeferred reports whether t is due, but would bypass the flow control of a congested mesh. That applies to the ordinary
// messages that a sender or a backup delivers.
func (t *task) isDeferred() bool {
	target := t.destination
	now, self := target.Clock.Now(), target.Self.ID
	return !t.isUrgent && !t.hasPriority && (t.isBackup || self.IsHandheld() && t.recipient != self) && t.dueAt <= now && now-t.dueAt < target.Deferral
}

// announceTasks sends the summaries of tasks to receiver, which is their recipient or a ferry.
func (d *dispatcher) announceTasks(receiver mesh.NodeID, tasks []*task) {
	summaries := make([]summary, len(tasks))
	for index, current := range tasks {
		summaries[index] = current.getSummary()
		summaries[index].offer = d.addFeedbackTimeout(summaries[index].offer)
	}
	d.Counters["message_announcements"]++
	d.sendSummaries(receiver, kindAnnouncement, summaries)
}

// handleReply applies the receipts and requests of a kindReply datagram, and returns the summaries that origin
// may send: only a drone speaks for another node.
func (d *dispatcher) handleReply(origin mesh.NodeID, summaries []summary) []summary {
	summaries = slices.DeleteFunc(summaries, func(s summary) bool { return s.recipient != origin && !origin.IsDrone() })
	d.recordAnswer(origin)
	answersAnnouncement := slices.ContainsFunc(summaries, func(s summary) bool { return s.verdict == verdictNoted })
	for _, s := range summaries {
		answered := d.findTask(origin, s.id)
		if s.verdict == verdictRequested && answered != nil {
			answered.serveRequest(s.isUrgent)
		}
		if s.verdict != verdictDelivered {
			continue
		}
		if answered != nil && answered.pushedAt != 0 && !answersAnnouncement {
			d.recordFeedback(d.Clock.Now()-answered.pushedAt, answered.isUrgent)
		}
		d.applyReceipt(s.getStream(), s.getSpan())
	}
	return summaries
}

// serveRequest transmits t. A backup that is asked takes over the stream.
func (t *task) serveRequest(isUrgent bool) {
	if t.isBackup {
		for _, other := range t.destination.listStream(t.id.Sender) {
			if other.id.Sequence >= t.id.Sequence && other.dueAt != mesh.Never {
				other.takeResponsibility(0)
			}
		}
	}
	t.attemptCount, t.pushedAt = 1, 0
	t.transmitMessage(isUrgent)
}

// applyReceipt finishes the tasks of stream that delivered contains, and no others.
func (d *dispatcher) applyReceipt(stream streamID, delivered span) {
	for target := d.destinations.Get(stream.recipient); target != nil; target = d.destinations.Get(stream.recipient) {
		index := target.findIndex(ID{stream.sender, delivered.after + 1})
		if index == len(target.tasks) || compareIDs(target.tasks[index].id, ID{stream.sender, delivered.last}) > 0 {
			return
		}
		d.RecordSuccess(false)
		target.tasks[index].payload.finish(true)
	}
}

// abandonRevoked gives up the tasks of every revoked destination.
func (d *dispatcher) abandonRevoked() {
	for id, target := range d.destinations.All() {
		if d.keyring.IsRevoked(id) {
			target.serveTasks()
		}
	}
}
