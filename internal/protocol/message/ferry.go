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
	// maxFerriedBytes bounds the memory of each ferryPool.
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
	marks            *markTable
	copies           map[ID]*ferriedCopy
	tasks            ordered.Map[addressedID, *ferriedTask]
	ordinary, urgent ferryPool
	topology         Topology
	byRecipient      map[mesh.NodeID]int // each recipient counts the whole of its messages
	expiryTimer      timer.Timer
}

// ferryPool accounts for the copies of one priority, so that neither priority takes the other's space.
type ferryPool struct {
	totalBytes int
	bySender   map[mesh.Peer]int
}

type ferriedCopy struct {
	*envelope
	pool                 *ferryPool
	ferry                *ferry
	sizeBytes, taskCount int
	custodian            mesh.NodeID
	expiresAt            time.Duration
	provenance
}

// ferriedTask is the payload of a ferriedCopy for one recipient.
type ferriedTask struct {
	task
	copy *ferriedCopy
	pool *ferryPool
}

func newFerry(d *dispatcher, marks *markTable, topology Topology) *ferry {
	f := &ferry{dispatcher: d, marks: marks, topology: topology, copies: map[ID]*ferriedCopy{}, byRecipient: map[mesh.NodeID]int{}}
	f.ordinary.bySender, f.urgent.bySender = map[mesh.Peer]int{}, map[mesh.Peer]int{}
	f.expiryTimer.Fire = func() { f.removeTasks(func(t *ferriedTask) bool { return f.Clock.Now() > t.copy.expiresAt }) }
	return f
}

// handleAnnouncement answers a step of a loading with the receipts that this drone has seen, and requests the other messages.
func (f *ferry) handleAnnouncement(custodian mesh.NodeID, summaries []summary) {
	replies := f.marks.listMarks(summaries)
	for index, s := range summaries {
		switch carried := f.copies[s.id]; {
		case !f.tasks.Has(addressedID{s.id, s.recipient}) && !f.hasCapacity(s):
		case carried != nil:
			f.addRecipient(carried, custodian, s.recipient, s.isUrgent)
		case !f.marks.isDelivered(s.id, s.recipient):
			replies = append(replies, s.buildReply(verdictRequested))
		}
		if index == len(summaries)-1 {
			replies = append(replies, s.buildReply(verdictNoted))
		}
	}
	f.sendSummaries(custodian, kindReply, replies)
}

func (f *ferry) getPool(isUrgent bool) *ferryPool {
	if isUrgent {
		return &f.urgent
	}
	return &f.ordinary
}

// hasCapacity lets one recipient's ordinary messages take as much as is left, so that they never fill the ferry. A large team's
// messages for handhelds that are switched off would, so an eighth of maxFerriedBytes is kept for senders that have
// little here, and another for recipients that are known to be behind a partition.
func (f *ferry) hasCapacity(s summary) bool {
	pool := f.getPool(s.isUrgent)
	freeBytes := maxFerriedBytes*3/4 - pool.totalBytes
	if pool.bySender[s.id.Sender] <= maxFerriedBytes/16 {
		freeBytes += maxFerriedBytes / 8
	}
	if f.topology.IsCutOff(s.recipient) {
		freeBytes += maxFerriedBytes / 8
	}
	if s.isUrgent {
		return s.sizeBytes <= freeBytes
	}
	return f.byRecipient[s.recipient]+s.sizeBytes <= freeBytes
}

// chargeBytes adds sizeBytes, which may be negative, to the total and to that of sender.
func (p *ferryPool) chargeBytes(sender mesh.Peer, sizeBytes int) {
	p.totalBytes += sizeBytes
	p.bySender[sender] += sizeBytes
	if p.bySender[sender] == 0 {
		delete(p.bySender, sender)
	}
}

func (f *ferry) handleCopy(custodian mesh.NodeID, reader *wire.Reader) {
	recipient, isUrgent, data := reader.Node(), reader.Bool(), bytes.Clone(reader.Rest())
	switch e, err := decodeEnvelope(data); {
	case err != nil:
		reader.Fail()
	case f.copies[e.id] != nil:
		f.addRecipient(f.copies[e.id], custodian, recipient, isUrgent)
	default:
		f.addRecipient(&ferriedCopy{envelope: e, ferry: f, sizeBytes: len(data), provenance: provenance{createdBy: f.Clock.Now()}}, custodian, recipient, isUrgent)
	}
}

// addRecipient makes this drone deliver carried to recipient.
func (f *ferry) addRecipient(carried *ferriedCopy, custodian, recipient mesh.NodeID, isUrgent bool) {
	carried.custodian, carried.expiresAt = custodian, f.Clock.Now()+ferriedCopyLifetime
	key, pool := addressedID{carried.id, recipient}, f.getPool(isUrgent)
	if f.tasks.Has(key) || f.marks.isDelivered(carried.id, recipient) || pool.totalBytes+carried.sizeBytes > maxFerriedBytes || !slices.Contains(carried.listRecipients(), recipient) {
		return
	}
	if carried.taskCount == 0 {
		f.Counters["message_ferried"]++
		f.copies[carried.id], carried.pool = carried, pool
		pool.chargeBytes(carried.id.Sender, carried.sizeBytes)
	}
	added := &ferriedTask{carried.newTask(recipient), carried, pool}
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
	t.pool.chargeBytes(t.id.Sender, sign*ferriedTaskBytes)
	f.byRecipient[t.recipient] += sign * (t.copy.sizeBytes + ferriedTaskBytes)
}

func (t *ferriedTask) getEnvelope() *envelope { return t.copy.envelope }

func (t *ferriedTask) getPredecessor() ID {
	return t.copy.ferry.marks.findPredecessor(t.copy.envelope, t.recipient)
}

// getOffer is stale, because the custodians go on delivering.
func (t *ferriedTask) getOffer() offer { return t.copy.buildOffer(t.copy.ferry.Clock, true) }

// finish drops the copy with its last task.
func (t *ferriedTask) finish(bool) {
	f := t.copy.ferry
	t.cancel()
	t.chargeFerry(-1)
	f.tasks.Delete(addressedID{t.id, t.recipient})
	if t.copy.taskCount == 0 {
		delete(f.copies, t.id)
		t.copy.pool.chargeBytes(t.id.Sender, -t.copy.sizeBytes)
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
