package message

import (
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/timer"
	"github.com/vuhara/swarmnet/internal/base/wire"
)

// backlogTimeout is how long a recipient holds an urgent message for a backlog that makes no progress. A sender
// that is in reach resumes its backlog sooner.
const backlogTimeout = maxProbeInterval + maxRetryInterval

// bypass names the last message of a backlog that precedes an urgent message, and that no drone holds.
type bypass struct {
	recipient mesh.NodeID
	last      ID
}

// bypassList ends the plaintext of a message, and its record on the sender's disk.
type bypassList []bypass

func (l bypassList) appendTo(buffer wire.Buffer) wire.Buffer {
	for _, current := range l {
		buffer = appendID(buffer.Node(current.recipient), current.last)
	}
	return buffer
}

func readBypasses(reader *wire.Reader) (l bypassList) {
	for reader.More() {
		l = append(l, bypass{reader.Node(), readID(reader)})
	}
	return l
}

// findLast returns the zero ID if no backlog of recipient is bypassed.
func (l bypassList) findLast(recipient mesh.NodeID) ID {
	for _, current := range l {
		if current.recipient == recipient {
			return current.last
		}
	}
	return ID{}
}

// backlogWait is a recipient's wait for the backlog up to last. It has timed out if its timer is not scheduled.
type backlogWait struct {
	last  ID
	timer timer.Timer
}

// awaitBacklog reports whether delivery must still wait for the backlog that it has bypassed.
func (r *receiver) awaitBacklog(delivery *Delivery) bool {
	sender := delivery.ID.Sender
	if r.inbox.contains(delivery.backlogLast) {
		return false
	}
	wait := r.backlogWaits.Get(sender)
	if wait == nil {
		wait = &backlogWait{timer: timer.Timer{Fire: func() { r.acceptBuffered(sender.ID) }}}
		r.backlogWaits.Set(sender, wait)
		r.timers.ScheduleAfter(&wait.timer, backlogTimeout)
	}
	wait.last = delivery.backlogLast
	return wait.timer.IsScheduled()
}

// recordBacklogProgress restarts or ends the waits that the accepted message id may belong to.
func (r *receiver) recordBacklogProgress(id ID) {
	for sender, wait := range r.backlogWaits.All() {
		if r.inbox.contains(wait.last) {
			r.timers.Cancel(&wait.timer)
			r.backlogWaits.Delete(sender)
		} else if sender.ID == id.Sender.ID && id.Sequence < wait.last.Sequence {
			r.timers.ScheduleAfter(&wait.timer, backlogTimeout)
		}
	}
}
