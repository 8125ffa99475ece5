package message

import (
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

// summaryBytes approximates what a message costs besides its content.
const summaryBytes = 100

// The backups start after the responsible drone's retry has had time too: the partner after partnerTimeoutCount
// timeouts, and the sender after senderTimeoutCount.
const partnerTimeoutCount, senderTimeoutCount = 2, 3

// payload is what the holder of a task knows of its message.
type payload interface {
	// getEnvelope returns the sealed message, or nil if this node lacks the content.
	getEnvelope() *envelope
	// getPredecessor returns the zero ID if the recipient is known to have every earlier message.
	getPredecessor() ID
	getOffer() offer
	// finish cancels the task. If it is not delivered, its recipient is revoked.
	finish(isDelivered bool)
}

// task is one message on its way to one recipient. Each kind of holder embeds it in a payload.
type task struct {
	payload      payload
	destination  *destination // nil once it is cancelled
	recipient    mesh.NodeID
	isUrgent     bool
	isMayday     bool
	hasPriority  bool // see priority.go
	isBackup     bool // another node is responsible, so even the first attempt is repeated work
	id           ID
	sizeBytes    int
	attemptCount int
	dueAt        time.Duration // mesh.Never suspends a backup
	pushedAt     time.Duration // of the first transmission if it was a push and no other was requested, or 0
	addedAt      time.Duration // when it was added, or resumed after a dueAt of mesh.Never
	pushedBytes  int           // of a push that is within its timeout
}

func (t *task) getSummary() summary {
	return summary{recipient: t.recipient, id: t.id, predecessor: t.payload.getPredecessor(), sizeBytes: t.sizeBytes, isUrgent: t.isUrgent, isMayday: t.isMayday,
		offer: t.payload.getOffer()}
}

func (t *task) setDueTime(dueAt time.Duration) {
	t.dueAt = dueAt
	if target := t.destination; dueAt != mesh.Never {
		target.timers.ScheduleWithin(&target.timer, max(dueAt-target.Clock.Now(), 0))
	}
}

// extendTimeout postpones the first retry or backup attempt of an ordinary task, if the feedback delay has risen since its time was set.
func (t *task) extendTimeout() {
	switch timeout := t.destination.getFeedbackTimeout(false); {
	case t.isUrgent:
	case t.isBackup && t.attemptCount == 0 && t.destination.Self.ID.IsDrone():
		t.dueAt = max(t.dueAt, t.addedAt+partnerTimeoutCount*timeout)
	case t.isBackup && t.attemptCount == 0:
		t.dueAt = max(t.dueAt, t.addedAt+senderTimeoutCount*timeout)
	case t.attemptCount == 1 && t.pushedAt != 0 && t.pushedBytes > 0:
		t.dueAt = max(t.dueAt, t.pushedAt+timeout)
	}
}

// takeResponsibility makes this node responsible for t, with the first attempt within delay.
func (t *task) takeResponsibility(delay time.Duration) {
	if t.isBackup {
		t.isBackup, t.attemptCount = false, 0
		t.setDueTime(min(t.dueAt, t.destination.Clock.Now()+delay))
		t.destination.outdateCarriers()
	}
}

// escalatePriority makes t urgent, because an urgent message waits for it. A backup also starts to deliver, because
// the responsible node may not know of the urgent message. The push window bounds what is sent twice.
func (t *task) escalatePriority() {
	if !t.isUrgent {
		t.isUrgent, t.isBackup = true, true // isBackup makes takeResponsibility restart the attempts
		t.takeResponsibility(0)
	}
}

// cancel ends the task. It must be called once.
func (t *task) cancel() {
	target := t.destination
	t.endPush()
	t.destination, target.tasks = nil, deleteElement(target.tasks, target.findIndex(t.id), t)
	switch stream := target.listStream(t.id.Sender); {
	case len(target.tasks) == 0:
		target.timers.Cancel(&target.timer)
		target.destinations.Delete(target.id)
	case len(stream) > 0 && stream[0].id.Sequence > t.id.Sequence:
		stream[0].restartTimeout()
		if len(stream) >= announcedPerStream {
			target.timers.ScheduleWithin(&target.timer, target.getTimeout()/4) // the next summaries go out together
		}
	}
}

// deleteElement removes element, which is at or after start. It releases the memory of a slice that has
// shrunk, because one absent handheld keeps a message to a team open indefinitely.
func deleteElement[T any](elements []*T, start int, element *T) []*T {
	index := start + slices.Index(elements[start:], element)
	copy(elements[1:], elements[:index]) // elements mostly leave from the front
	elements[0], elements = nil, elements[1:]
	if len(elements)&(len(elements)-1) == 0 { // a power of two
		return slices.Clone(elements)
	}
	return elements
}

// restartTimeout is called when t has become the first of its stream, which is thus making progress.
func (t *task) restartTimeout() {
	dueAt := t.destination.Clock.Now() + t.getTimeout()
	switch {
	case t.isBackup:
		t.setDueTime(max(t.dueAt, dueAt+partnerDelay))
	case t.attemptCount > 0:
		t.attemptCount = 1
		t.setDueTime(dueAt)
	}
}

func (t *task) endPush() {
	t.destination.pushedBytes -= t.pushedBytes
	t.pushedBytes = 0
}

// tryPush transmits a small message unasked, and reports whether it did. It does so once, and twice for the first of a stream
// if that is urgent, or if a contended mesh would make a request take seconds. A silent destination gets only a few urgent ones.
func (t *task) tryPush(rank int, isSilent bool) bool {
	target := t.destination
	isEligible := t.attemptCount == 0 || t.attemptCount == 1 && rank == 0 && (t.isUrgent || t.pushedAt != 0 && target.getPath().heldDelay > 0 && target.Self.ID.IsDrone() && !target.arePathsCongested())
	if isSilent {
		isEligible = t.attemptCount == 0 && (t.isUrgent || t.hasPriority && target.Self.ID.IsHandheld()) && rank < urgentPushRank
	}
	t.endPush()
	if !isEligible || t.isBackup || t.sizeBytes > maxPushBytes || target.pushedBytes+t.sizeBytes > pushWindowBytes {
		return false
	}
	if t.attemptCount == 0 {
		t.pushedAt = target.Clock.Now()
	}
	t.pushedBytes = t.sizeBytes + summaryBytes
	target.pushedBytes += t.pushedBytes
	t.transmitMessage(t.isUrgent)
	return true
}

func (t *task) transmitMessage(isUrgent bool) {
	target, e := t.destination, t.payload.getEnvelope()
	if e != nil {
		target.Counters["message_transmissions"]++
		target.sendDatagram(target.id, isUrgent || t.hasPriority && target.allowsUrgentClass(target.id) && target.takePriorityBudget(target.id, t.sizeBytes), e.appendDelivery(target.addFeedbackTimeout(t.payload.getOffer()).appendTo(target.beginDatagram(kindDeliver)), target.id).Byte(0))
	}
	t.recordAttempt()
}

// getTimeout returns the time that t should take to its recipient and its receipt back.
func (t *task) getTimeout() time.Duration {
	timeout := t.destination.getTimeout()
	if t.isUrgent {
		timeout = t.destination.getUrgentTimeout()
	}
	if t.isUrgent && !t.isMayday {
		timeout = t.destination.stretchTimeout(timeout)
	}
	return timeout + (typicalHopCount+1)*t.destination.getPath().GetAirtime(t.sizeBytes)
}

// recordAttempt sets the time of the next attempt. Only the first message of a stream times out, since the
// recipient takes no other before it. The rest are only refreshed, at a shared time so that they go out together.
func (t *task) recordAttempt() {
	target := t.destination
	now := target.Clock.Now()
	if target.listStream(t.id.Sender)[0] == t {
		t.setDueTime(now + target.ComputeBackoff(t.getTimeout(), t.attemptCount-1, maxRetryInterval))
	} else {
		t.setDueTime((now + 2*maxRetryInterval).Truncate(maxRetryInterval))
	}
	t.attemptCount++
	target.awaitReply()
}
