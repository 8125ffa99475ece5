package allhands

import (
	"bytes"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/ordered"
	"github.com/vuhara/swarmnet/internal/base/timer"
)

// The flood of an entry defines a tree, whose root is the drone that took it from its sender. During the *collection*,
// each drone reports its merged receipts to its parent, and the root to the sender. The root then floods the result once.
// A later receipt goes to the sender directly, and to the other drones through setsync.
const (
	// reportInterval is the least time between two reports of a drone, each of which covers all its entries.
	reportInterval = 200 * time.Millisecond
	// The root ends the collection after settleDelay without a new receipt, or after half of collectionTimeout.
	settleDelay = 1500 * time.Millisecond
	// collectionTimeout ends the collection on a drone that has missed the root's flood.
	collectionTimeout = 16 * time.Second
	// On a contended channel, these three grow by the given multiples of the hop delay. The next level of the tree reports
	// three delays later than the previous, and a tree has up to about 24 levels.
	reportHopCount, settleHopCount, collectionHopCount = 1, 6, 144
	// maxCollectionTimeout bounds how long the drones keep an entry that all recipients have, if its root is lost.
	maxCollectionTimeout = 40 * time.Second
	// maxRootTimeout lets the root's flood precede that. The flood follows the entry's path, so it needs only a margin for jitter.
	maxRootTimeout = 30 * time.Second
	// A link with more than maxFloodBacklogBytes queued gets no flood of states. Repair then covers them at its own pace.
	maxFloodBacklogBytes = 4 * maxBacklogBytes
)

// collection is the state of an entry's first receipts.
type collection struct {
	parent        mesh.NodeID // the sender at the root; 0 once the collection has ended
	broadcastRoot mesh.NodeID // 0 unless the root has broadcast the entry
	startedAt     time.Duration
	changedAt     time.Duration
	covered       []mesh.NodeID // the drones that get the entry from others
}

func (c *collection) isCollecting() bool { return c.parent != 0 }

func (c *collection) addCovered(drones []mesh.NodeID) {
	for _, drone := range drones {
		if c.isCollecting() && !slices.Contains(c.covered, drone) {
			c.covered = append(c.covered, drone)
		}
	}
}

// collector holds the reports that a drone has yet to send.
type collector struct {
	collecting  ordered.Map[ID, *entry]
	reports     ordered.Map[ID, mesh.NodeID] // to whom
	floods      ordered.Map[ID, *stateFlood]
	reportTimer timer.Timer
}

type stateFlood struct {
	covered []mesh.NodeID
	flags   recordFlags
}

func (l *Log) startCollection(e *entry, parent, broadcastRoot mesh.NodeID) {
	now := l.environment.Clock.Now()
	e.parent, e.broadcastRoot, e.startedAt, e.changedAt = parent, broadcastRoot, now, now
	l.collecting.Set(e.ID, e)
}

func (l *Log) endCollection(e *entry) {
	e.collection = collection{}
	l.collecting.Delete(e.ID)
	if !e.isDeleted {
		l.outdated.Set(e.ID, e)
	}
}

func (l *Log) endDueCollections() {
	if l.collecting.Len() == 0 {
		return
	}
	now, hopDelay := l.environment.Clock.Now(), l.getHopDelay()
	scaledTimeout := collectionTimeout + collectionHopCount*hopDelay
	timeout, rootTimeout := min(scaledTimeout, maxCollectionTimeout), min(scaledTimeout/2, maxRootTimeout)
	for _, e := range l.collecting.All() {
		switch age := now - e.startedAt; {
		case l.isWaveDeferred(e) && !e.isDeleted: // its flooded state would make every drone request it
		case e.isDeleted || age >= timeout:
			l.endCollection(e)
		case e.parent.IsHandheld() && (now-e.changedAt >= settleDelay+settleHopCount*hopDelay || age >= rootTimeout):
			l.endCollection(e)
			l.floodState(e.ID, nil, flagFlooded)
		}
	}
}

func (l *Log) handleReceipt(recipient mesh.NodeID, id ID) {
	if e := l.entries.Get(id); e != nil && e.pending.remove(recipient) {
		l.environment.Counters["all_hands_receipts"]++
		l.queueReport(id)
		l.recordChange(e)
	}
	if current := l.clients.Get(recipient); current != nil {
		current.hasProgress = true
	}
}

// mergePending applies another node's pending recipients, and reports whether that has changed this drone's.
func (l *Log) mergePending(id ID, pending Recipients) (isChanged bool) {
	e := l.entries.Get(id)
	if e == nil {
		own, isKnown := l.findPending(id)
		if isKnown && own.intersect(pending) {
			pending = own
		} else if isKnown || !l.isComplete(pending) {
			return false
		}
		l.addTombstone(id, pending)
		return true
	}
	if !e.pending.intersect(pending) {
		return false
	}
	// The root reports to the sender. After the collection, its anchor does, in case another drone's report was lost.
	if e.parent.IsHandheld() || l.clients.Has(id.Sender.ID) && !e.isCollecting() {
		l.queueReport(id)
	}
	l.recordChange(e)
	return true
}

func (l *Log) recordChange(e *entry) {
	e.changedAt = l.environment.Clock.Now()
	if !e.isCollecting() {
		l.outdated.Set(e.ID, e)
	}
	if l.deleteIfComplete(e) {
		l.floodState(e.ID, nil, flagFlooded) // No further receipt can follow, so this happens once on each drone.
	}
}

// handleState merges a drone's state of an entry. It requests an entry that this drone lacks, and answers an outdated state.
func (l *Log) handleState(origin mesh.NodeID, r *record, covered []mesh.NodeID) {
	if r.flags.has(flagUnknown) {
		return
	}
	e := l.entries.Get(r.ID)
	if e != nil && r.flags.has(flagConfirmation) && origin != l.environment.Self.ID {
		e.partner = origin
		l.sendConfirmations(e)
	}
	if r.flags.has(flagFlooded) {
		endsCollection := e != nil && e.isCollecting()
		if endsCollection {
			l.endCollection(e)
		}
		if l.mergePending(r.ID, r.pending) || endsCollection || l.floods.Has(r.ID) {
			l.floodState(r.ID, covered, flagFlooded)
		}
	} else if r.flags.has(flagCollecting) {
		if e != nil && !isSubset(e.pending, r.pending) {
			l.queueReport(r.ID)
		}
		l.mergePending(r.ID, r.pending)
	} else {
		l.mergePending(r.ID, r.pending)
		own, isKnown := l.findPending(r.ID)
		if isKnown && !bytes.Equal(own, r.pending) && (e == nil || !e.isCollecting()) || isKnown && e == nil && r.flags.has(flagDurable) {
			l.sendState(origin, mesh.ClassMessage, r.ID, 0)
		}
	}
	l.requestIfMissing(origin, r.ID, r.flags.has(flagDurable))
}

func isSubset(a, b Recipients) bool {
	common := Recipients(bytes.Clone(a))
	return !common.intersect(b)
}

// queueReport arranges that the parent learns the pending recipients of the entry id, or the sender after the collection.
func (l *Log) queueReport(id ID) {
	destination := id.Sender.ID
	if e := l.entries.Get(id); e != nil && e.isCollecting() {
		destination = l.findParent(e)
	}
	l.reports.Set(id, destination)
	l.scheduleReports()
}

// floodState arranges that the neighbors other than covered learn the state of the entry id.
func (l *Log) floodState(id ID, covered []mesh.NodeID, flags recordFlags) {
	flood := l.floods.Get(id)
	if flood == nil {
		flood = &stateFlood{}
		l.floods.Set(id, flood)
	}
	flood.covered, flood.flags = append(flood.covered, covered...), flood.flags|flags
	l.scheduleReports()
}

func (l *Log) scheduleReports() {
	if !l.reportTimer.IsScheduled() {
		l.timers.ScheduleAfter(&l.reportTimer, reportInterval+reportHopCount*l.getHopDelay())
	}
}

// sendReports sends the reports and then the floods of states, as far as the budget allows.
func (l *Log) sendReports() {
	for id, destination := range l.reports.All() {
		if !l.hasSpareBudget() {
			break
		}
		l.reports.Delete(id)
		if l.network.IsReachable(destination) {
			l.sendState(destination, mesh.ClassMessage, id, flagCollecting)
		}
	}
	neighbors := slices.DeleteFunc(l.listNeighbors(), func(neighbor mesh.NodeID) bool {
		return l.floods.Len() == 0 || l.network.GetBacklog(neighbor, mesh.ClassMessage) > maxFloodBacklogBytes
	})
	var withHeader []mesh.NodeID
	for id, flood := range l.floods.All() {
		if !l.hasSpareBudget() {
			break
		}
		l.floods.Delete(id)
		for _, neighbor := range neighbors {
			if slices.Contains(flood.covered, neighbor) {
				continue
			}
			if !slices.Contains(withHeader, neighbor) {
				l.sendCovered(neighbor, mesh.ClassMessage)
				withHeader = append(withHeader, neighbor)
			}
			l.sendState(neighbor, mesh.ClassMessage, id, flood.flags)
		}
	}
	if l.reports.Len()+l.floods.Len() > 0 {
		l.scheduleReports()
	}
}
