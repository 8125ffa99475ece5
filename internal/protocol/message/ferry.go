package message

import (
	"bytes"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/ordered"
	"github.com/vuhara/swarmnet/internal/base/timer"
	"github.com/vuhara/swarmnet/internal/base/wire"
)

const (
	// maxFerriedBytes bounds the memory of a ferry's ordinary copies. Urgent ones may take half as much again.
	maxFerriedBytes = 32 << 20
	// ferriedCopyLifetime is how long a ferry keeps a copy after its custodian last announced it.
	ferriedCopyLifetime = time.Hour
	// ferriedTaskBytes approximates the memory of one recipient of a copy.
	ferriedTaskBytes = 400
)

// ferry carries copies of messages that other drones have in custody, in memory, and delivers them like
// its own. The receipts become marks, which are on disk, and from which it answers those drones later.
type ferry struct {
	*dispatcher
	marks       *markTable
	copies      ordered.Map[ID, *ferriedCopy]
	totalBytes  int
	byRecipient map[mesh.NodeID]int // each recipient counts the whole of its messages
	expiryTimer timer.Timer
}

type ferriedCopy struct {
	*envelope
	tasks     sparseSlice[task] // by recipient index
	sizeBytes int
	custodian mesh.NodeID
	expiresAt time.Duration
}

func newFerry(d *dispatcher, marks *markTable) *ferry {
	f := &ferry{dispatcher: d, marks: marks, byRecipient: map[mesh.NodeID]int{}}
	f.expiryTimer.Fire = func() {
		f.removeTasks(func(carried *ferriedCopy, _ *task) bool { return f.Clock.Now() > carried.expiresAt })
		if f.copies.Len() > 0 {
			f.timers.ScheduleAfter(&f.expiryTimer, refreshInterval)
		}
	}
	return f
}

// handleAnnouncement answers in place of a recipient, with the receipts that this drone has seen. It asks
// a custodian for the other messages.
func (f *ferry) handleAnnouncement(holder mesh.NodeID, reader *wire.Reader) {
	recipient := reader.Node()
	var receipts, missing []ID
	var ids idList
	for requestedBytes := 0; reader.More(); {
		described := readSummary(reader, &ids)
		mark := ID{described.id.Sender, f.marks.getSequence(described.id.Sender, recipient)}
		switch carried := f.copies.Get(described.id); {
		case reader.Err() != nil:
			return
		case mark.Sequence >= described.id.Sequence:
			receipts = append(receipts, mark)
		case !holder.IsDrone():
		case carried != nil:
			f.addRecipient(carried, holder, recipient)
		default:
			requestedBytes += described.sizeBytes + ferriedTaskBytes
			if f.hasCapacity(recipient, min(requestedBytes, maxBytesPerStep+MaxBodyBytes), described.isUrgent) {
				missing = append(missing, described.id)
			}
		}
	}
	if len(receipts) > 0 {
		datagram := f.beginDatagram(kindReceipt).Node(recipient)
		for _, id := range slices.Compact(receipts) {
			datagram = appendID(datagram, id)
		}
		f.sendDatagram(holder, false, datagram)
	}
	if holder.IsDrone() {
		datagram, requested := f.beginDatagram(kindFerryRequest).Node(recipient), idList{}
		for _, id := range missing {
			datagram = requested.appendID(datagram, id)
		}
		f.sendDatagram(holder, false, datagram)
	}
}

// hasCapacity lets one recipient's ordinary messages take as much as is left, so that they never fill the ferry.
func (f *ferry) hasCapacity(recipient mesh.NodeID, sizeBytes int, isUrgent bool) bool {
	if isUrgent {
		return f.totalBytes+sizeBytes <= maxFerriedBytes*3/2
	}
	return f.byRecipient[recipient]+sizeBytes <= maxFerriedBytes-f.totalBytes
}

func (f *ferry) handleFerryCopy(custodian mesh.NodeID, reader *wire.Reader) {
	recipient, data := reader.Node(), bytes.Clone(reader.Rest())
	e, err := decodeEnvelope(data)
	if err != nil {
		reader.Fail()
		return
	}
	carried := f.copies.Get(e.id)
	if carried == nil {
		carried = &ferriedCopy{envelope: e, sizeBytes: len(data)}
	}
	f.addRecipient(carried, custodian, recipient)
}

// addRecipient makes this drone deliver carried to recipient.
func (f *ferry) addRecipient(carried *ferriedCopy, custodian, recipient mesh.NodeID) {
	carried.custodian, carried.expiresAt = custodian, f.Clock.Now()+ferriedCopyLifetime
	index, isAddressed := carried.getRecipients().findIndex(recipient)
	if !isAddressed || carried.tasks.getValue(index) != nil || f.marks.isDelivered(carried.id, recipient) || !f.hasCapacity(recipient, carried.sizeBytes, true) {
		return
	}
	if carried.tasks.valueCount == 0 {
		f.Counters["message_ferried"]++
		f.copies.Set(carried.id, carried)
		f.totalBytes += carried.sizeBytes
	}
	f.totalBytes += ferriedTaskBytes
	f.byRecipient[recipient] += carried.sizeBytes + ferriedTaskBytes
	// The recipient is silent, so a push would be wasted: the first attempt counts as made.
	added := f.addTask(recipient, 0, &task{id: carried.id, payload: carried, index: index, isUrgent: carried.urgent, attemptCount: urgentPushCount})
	carried.tasks.setValue(index, added)
	f.timers.ScheduleWithin(&f.expiryTimer, refreshInterval)
}

// removeTask cancels t, and drops its copy with the last task.
func (f *ferry) removeTask(t *task) {
	carried, recipient := t.payload.(*ferriedCopy), t.destination.id
	t.cancel()
	f.totalBytes -= ferriedTaskBytes
	f.byRecipient[recipient] -= carried.sizeBytes + ferriedTaskBytes
	if f.byRecipient[recipient] == 0 {
		delete(f.byRecipient, recipient)
	}
	carried.tasks.deleteValue(t.index)
	if carried.tasks.valueCount == 0 {
		f.copies.Delete(carried.id)
		f.totalBytes -= carried.sizeBytes
	}
}

// handleRecall drops the copies for recipient that custodian has loaded.
func (f *ferry) handleRecall(custodian, recipient mesh.NodeID) {
	f.removeTasks(func(carried *ferriedCopy, t *task) bool {
		return carried.custodian == custodian && t.destination.id == recipient
	})
}

func (f *ferry) removeTasks(shouldRemove func(*ferriedCopy, *task) bool) {
	var removed []*task
	for _, carried := range f.copies.All() {
		for t := range carried.tasks.iterateValues() {
			if shouldRemove(carried, t) {
				removed = append(removed, t)
			}
		}
	}
	for _, t := range removed {
		f.removeTask(t)
	}
}
