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
	ferriedTaskBytes = 4 * summaryBytes
)

// ferry carries copies of messages that other drones have in custody, in memory, and delivers them like
// its own. The receipts become marks, which are on disk, and from which it answers those drones later.
type ferry struct {
	*dispatcher
	marks       *markTable
	copies      map[ID]*ferriedCopy
	tasks       ordered.Map[mark, *ferriedTask]
	totalBytes  int
	byRecipient map[mesh.NodeID]int // each recipient counts the whole of its messages
	expiryTimer timer.Timer
}

type ferriedCopy struct {
	*envelope
	ferry                *ferry
	sizeBytes, taskCount int
	custodian            mesh.NodeID
	expiresAt            time.Duration
}

// ferriedTask is the payload of a ferriedCopy for one recipient.
type ferriedTask struct {
	task
	copy *ferriedCopy
}

func newFerry(d *dispatcher, marks *markTable) *ferry {
	f := &ferry{dispatcher: d, marks: marks, copies: map[ID]*ferriedCopy{}, byRecipient: map[mesh.NodeID]int{}}
	f.expiryTimer.Fire = func() { f.removeTasks(func(t *ferriedTask) bool { return f.Clock.Now() > t.copy.expiresAt }) }
	return f
}

// handleAnnouncement answers a step of a loading with the receipts that this drone has seen, and requests the other messages.
func (f *ferry) handleAnnouncement(custodian mesh.NodeID, summaries []summary) {
	replies := f.marks.listMarks(summaries)
	for index, s := range summaries {
		if carried := f.copies[s.id]; carried != nil {
			f.addRecipient(carried, custodian, s.recipient)
		} else if !f.marks.isDelivered(s.id, s.recipient) && f.hasCapacity(s.recipient, s.sizeBytes, s.isUrgent) {
			replies = append(replies, s.buildReply(verdictRequested))
		}
		if index == len(summaries)-1 {
			replies = append(replies, s.buildReply(verdictNoted))
		}
	}
	f.sendSummaries(custodian, kindReply, replies)
}

// hasCapacity lets one recipient's ordinary messages take as much as is left, so that they never fill the ferry.
func (f *ferry) hasCapacity(recipient mesh.NodeID, sizeBytes int, isUrgent bool) bool {
	if isUrgent {
		return f.totalBytes+sizeBytes <= maxFerriedBytes*3/2
	}
	return f.byRecipient[recipient]+sizeBytes <= maxFerriedBytes-f.totalBytes
}

func (f *ferry) handleCopy(custodian mesh.NodeID, reader *wire.Reader) {
	recipient, data := reader.Node(), bytes.Clone(reader.Rest())
	switch e, err := decodeEnvelope(data); {
	case err != nil:
		reader.Fail()
	case f.copies[e.id] != nil:
		f.addRecipient(f.copies[e.id], custodian, recipient)
	default:
		f.addRecipient(&ferriedCopy{envelope: e, ferry: f, sizeBytes: len(data)}, custodian, recipient)
	}
}

// addRecipient makes this drone deliver carried to recipient.
func (f *ferry) addRecipient(carried *ferriedCopy, custodian, recipient mesh.NodeID) {
	carried.custodian, carried.expiresAt = custodian, f.Clock.Now()+ferriedCopyLifetime
	key := mark{carried.id, recipient}
	if f.tasks.Has(key) || f.marks.isDelivered(carried.id, recipient) || !f.hasCapacity(recipient, carried.sizeBytes, true) || !slices.Contains(carried.listRecipients(), recipient) {
		return
	}
	if carried.taskCount == 0 {
		f.Counters["message_ferried"]++
		f.copies[carried.id], f.totalBytes = carried, f.totalBytes+carried.sizeBytes
	}
	added := &ferriedTask{carried.newTask(recipient), carried}
	added.attemptCount = 2 // the recipient is silent, so both pushes would be wasted
	added.chargeFerry(1)
	f.tasks.Set(key, added)
	f.addTask(&added.task, added, f.Clock.Now())
	f.timers.ScheduleWithin(&f.expiryTimer, refreshInterval)
}

// chargeFerry adds t to the ferry's usage with sign 1, and removes it with sign -1.
func (t *ferriedTask) chargeFerry(sign int) {
	f := t.copy.ferry
	t.copy.taskCount, f.totalBytes = t.copy.taskCount+sign, f.totalBytes+sign*ferriedTaskBytes
	f.byRecipient[t.recipient] += sign * (t.copy.sizeBytes + ferriedTaskBytes)
}

func (t *ferriedTask) getEnvelope() *envelope { return t.copy.envelope }

func (t *ferriedTask) getPredecessor() ID {
	return t.copy.ferry.marks.findPredecessor(t.copy.envelope, t.recipient)
}

// finish drops the copy with its last task.
func (t *ferriedTask) finish(bool) {
	f := t.copy.ferry
	t.cancel()
	t.chargeFerry(-1)
	f.tasks.Delete(mark{t.id, t.recipient})
	if t.copy.taskCount == 0 {
		delete(f.copies, t.id)
		f.totalBytes -= t.copy.sizeBytes
	}
}

// handleRecall drops the copies for recipient that custodian has loaded.
func (f *ferry) handleRecall(custodian, recipient mesh.NodeID) {
	f.removeTasks(func(t *ferriedTask) bool { return t.copy.custodian == custodian && t.recipient == recipient })
}

func (f *ferry) removeTasks(shouldRemove func(*ferriedTask) bool) {
	for _, t := range f.tasks.All() {
		if shouldRemove(t) {
			t.finish(false)
		} else {
			f.timers.ScheduleWithin(&f.expiryTimer, refreshInterval)
		}
	}
}
