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
	topology    Topology
	bySender    map[mesh.Peer]int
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

func newFerry(d *dispatcher, marks *markTable, topology Topology) *ferry {
	f := &ferry{dispatcher: d, marks: marks, topology: topology, bySender: map[mesh.Peer]int{}, copies: map[ID]*ferriedCopy{}, byRecipient: map[mesh.NodeID]int{}}
	f.expiryTimer.Fire = func() { f.removeTasks(func(t *ferriedTask) bool { return f.Clock.Now() > t.copy.expiresAt }) }
	return f
}

// handleAnnouncement answers a step of a loading with the receipts that this drone has seen, and requests the other messages.
func (f *ferry) handleAnnouncement(custodian mesh.NodeID, summaries []summary) {
	replies := f.marks.listMarks(summaries)
	for index, s := range summaries {
		switch carried := f.copies[s.id]; {
		case !f.tasks.Has(mark{s.id, s.recipient}) && !f.hasCapacity(s):
		case carried != nil:
			f.addRecipient(carried, custodian, s.recipient)
		case !f.marks.isDelivered(s.id, s.recipient):
			replies = append(replies, s.buildReply(verdictRequested))
		}
		if index == len(summaries)-1 {
			replies = append(replies, s.buildReply(verdictNoted))
		}
	}
	f.sendSummaries(custodian, kindReply, replies)
}

// hasCapacity lets one recipient's ordinary messages take as much as is left, so that they never fill the ferry. All-hands
// messages for handhelds that are switched off would, so an eighth of maxFerriedBytes is kept for senders that have
// little here, and another for recipients that are known to be behind a partition.
func (f *ferry) hasCapacity(s summary) bool {
	freeBytes := maxFerriedBytes*3/4 - f.totalBytes
	if f.bySender[s.id.Sender] <= maxFerriedBytes/16 {
		freeBytes += maxFerriedBytes / 8
	}
	if f.topology.IsCutOff(s.recipient) {
		freeBytes += maxFerriedBytes / 8
	}
	if s.isUrgent {
		return s.sizeBytes <= freeBytes+maxFerriedBytes/2
	}
	return f.byRecipient[s.recipient]+s.sizeBytes <= freeBytes
}

// chargeBytes adds sizeBytes, which may be negative, to the total and to that of sender.
func (f *ferry) chargeBytes(sender mesh.Peer, sizeBytes int) {
	f.totalBytes += sizeBytes
	f.bySender[sender] += sizeBytes
	if f.bySender[sender] == 0 {
		delete(f.bySender, sender)
	}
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
	if f.tasks.Has(key) || f.marks.isDelivered(carried.id, recipient) || f.totalBytes+carried.sizeBytes > maxFerriedBytes*3/2 || !slices.Contains(carried.listRecipients(), recipient) {
		return
	}
	if carried.taskCount == 0 {
		f.Counters["message_ferried"]++
		f.copies[carried.id] = carried
		f.chargeBytes(carried.id.Sender, carried.sizeBytes)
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
	t.copy.taskCount += sign
	f.chargeBytes(t.id.Sender, sign*ferriedTaskBytes)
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
		f.chargeBytes(t.id.Sender, -t.copy.sizeBytes)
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
