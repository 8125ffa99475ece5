package message

import (
	"slices"
	"time"
)

// task is one message on its way to one recipient.
type task struct {
	id           ID
	payload      payload
	index        int // of the recipient among those of the message
	isUrgent     bool
	isBackup     bool // another node is responsible, so even the first attempt is repeated work
	isSuspended  bool // a backup whose message has not been submitted yet, and must not bypass the throttle
	isFlooded    bool // an all-hands message, which is never escalated: that would cost a unicast to every handheld
	destination  *destination
	attemptCount int
	dueAt        time.Duration
	pushedAt     time.Duration
	pushedBytes  int // of a first attempt that is within its timeout
}

// takeResponsibility makes this node responsible for t, with the first attempt within delay.
func (t *task) takeResponsibility(delay time.Duration) {
	if target := t.destination; t.isBackup {
		t.isBackup, t.isSuspended, t.attemptCount, t.dueAt = false, false, 0, min(t.dueAt, target.Clock.Now()+delay)
		target.timers.ScheduleWithin(&target.timer, delay)
		target.outdateCarriers()
	}
}

// resumeBackup makes the first attempt of a suspended task due after delay.
func (t *task) resumeBackup(delay time.Duration) {
	if target := t.destination; t.isSuspended {
		t.isSuspended, t.dueAt = false, target.Clock.Now()+delay
		target.timers.ScheduleWithin(&target.timer, delay)
	}
}

// escalatePriority makes t urgent, because an urgent message waits for it. A backup also starts to deliver, because
// the responsible node may not know of the urgent message. The push window bounds what is sent twice.
func (t *task) escalatePriority() {
	if t.isUrgent || t.isFlooded {
		return
	}
	t.isUrgent, t.isBackup = true, true // isBackup makes takeResponsibility restart the attempts
	t.takeResponsibility(0)
}

// cancel ends the task. It must be called once; a nil task is ignored.
func (t *task) cancel() {
	if t == nil {
		return
	}
	target := t.destination
	t.endPush()
	index, _ := target.findTask(t.id)
	index += slices.Index(target.tasks[index:], t)
	if index == 0 {
		target.tasks[0], target.tasks = nil, target.tasks[1:] // a backlog's usual case, which must not shift every element
	} else {
		target.tasks = slices.Delete(target.tasks, index, index+1)
	}
	if len(target.tasks) == 0 {
		target.timers.Cancel(&target.timer)
		target.cancelProbe()
		target.destinations.Delete(target.id)
		return
	}
	if index < len(target.tasks) && target.tasks[index].id.Sender == t.id.Sender && target.isFirstOfStream(index) {
		target.tasks[index].restartTimeout()
	}
	if target.hasBacklog {
		target.timers.ScheduleWithin(&target.timer, target.getTimeout()/4) // the next summaries go out together
	}
}

// restartTimeout is called when t has become the first of its stream, which is thus making progress.
func (t *task) restartTimeout() {
	target := t.destination
	now := target.Clock.Now()
	if t.isBackup {
		t.dueAt = max(t.dueAt, now+partnerDelay+t.getTimeout())
	} else if t.attemptCount > 0 {
		t.attemptCount, t.dueAt = 1, now+t.getTimeout()
	}
	target.timers.ScheduleWithin(&target.timer, t.dueAt-now)
}

func (t *task) endPush() {
	t.destination.pushedBytes -= t.pushedBytes
	t.pushedBytes = 0
}

// tryPush transmits t unasked if it is small, and new or urgent. It reports whether it did.
func (t *task) tryPush(rank int, isSilent bool) bool {
	target := t.destination
	if t.isBackup || t.attemptCount >= urgentPushCount || t.attemptCount > 0 && (!t.isUrgent || rank > 0) {
		return false
	}
	_, sizeBytes := t.payload.getSummary(t.index, target.id)
	isWindowFull := target.pushedBytes+sizeBytes > pushWindowBytes
	if sizeBytes > maxPushBytes || isWindowFull || isSilent && (!t.isUrgent || t.attemptCount > 0 || rank >= urgentPushRank) {
		return false
	}
	if t.attemptCount == 0 {
		t.pushedAt = target.Clock.Now()
	}
	t.endPush()
	t.pushedBytes = sizeBytes + summaryBytes
	target.pushedBytes += t.pushedBytes
	t.transmitMessage(t.isUrgent)
	return true
}

// summaryBytes approximates what a message costs besides its content.
const summaryBytes = 100

func (t *task) transmitMessage(isUrgent bool) {
	target := t.destination
	if e := t.payload.getEnvelope(target.port); e != nil {
		target.Counters["message_transmissions"]++
		target.sendDatagram(target.id, isUrgent, e.appendForRecipient(target.beginDatagram(kindDeliver), t.index))
		target.awaitReply()
	}
	t.recordAttempt()
}

// getTimeout returns the time that t should take to its recipient and its receipt back.
func (t *task) getTimeout() time.Duration {
	d := t.destination.dispatcher
	_, sizeBytes := t.payload.getSummary(t.index, t.destination.id)
	timeout := d.getTimeout()
	if t.isUrgent {
		timeout /= 2
	}
	return timeout + (typicalHopCount+1)*d.getPath().GetAirtime(sizeBytes)
}

// recordAttempt sets and returns the time of the next attempt.
func (t *task) recordAttempt() time.Duration {
	target := t.destination
	if index, _ := target.findTask(t.id); target.isFirstOfStream(index) {
		t.dueAt = target.Clock.Now() + target.ComputeBackoff(t.getTimeout(), t.attemptCount-1, maxRetryInterval)
	} else {
		t.dueAt = (target.Clock.Now() + 2*maxRetryInterval).Truncate(maxRetryInterval) // shared, so that they go out together
	}
	t.attemptCount++
	return t.dueAt
}
