package allhands

import (
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/ordered"
	"github.com/vuhara/swarmnet/internal/base/timer"
)

const (
	// A peer gets an entry at once if it has had none for one interval, and otherwise a batch when that has passed. The
	// interval is batchSpacing times the number of such peers, which bounds the datagrams of a drone's mesh radio and of
	// its access radio. A drone's has a lower limit, because a flood waits for it on every hop.
	batchSpacing                                    = 10 * time.Millisecond
	maxDroneBatchInterval, maxHandheldBatchInterval = 50 * time.Millisecond, 400 * time.Millisecond
	// maxBacklogBytes bounds what a feed leaves in the link's queue of one class, where no mayday can overtake it.
	maxBacklogBytes = 2 * maxBatchBytes
	// maxCoveredLoss is the packet loss up to which a drone promises its neighbors that it floods over a link.
	maxCoveredLoss = 0.2
)

// The queues of a feed, in descending priority.
const (
	queueUrgent          = iota
	queueRequestedUrgent // which a drone that catches up may ask for by the thousand
	queueOrdinary
	queueCount
)

// feed sends entries to one drone or handheld, as fast as its link takes them. It exists while it has any, and for one interval more.
type feed struct {
	peer   mesh.NodeID
	queues [queueCount]ordered.Map[*entry, recordFlags]
	timer  timer.Timer
	// hasRequests reports that requested entries are still queued.
	hasRequests bool
	// isAwaited reports that an entry in queueUrgent cannot wait for a batch: it asks for a confirmation, is expedited, or its batch is late.
	isAwaited bool
}

// floodEntry queues e for every neighboring drone. When its turn comes, it is skipped for those that others cover.
func (l *Log) floodEntry(e *entry, covered []mesh.NodeID, flags recordFlags) {
	e.addCovered(covered)
	for _, neighbor := range l.listNeighbors() {
		if !slices.Contains(covered, neighbor) {
			l.queueEntry(neighbor, e, flags)
		}
	}
}

func (l *Log) listNeighbors() (drones []mesh.NodeID) {
	links := l.network.GetDroneLinks()
	for index := range links {
		drones = append(drones, links[index].Peer.ID)
	}
	return drones
}

// sendCovered tells neighbor which drones get this one's floods, so that it need not forward to them.
func (l *Log) sendCovered(neighbor mesh.NodeID, class mesh.Class) {
	header, links := record{kind: kindCovered}, l.network.GetDroneLinks()
	for index := range links {
		if link := &links[index]; !link.IsSuspect && !link.IsBusy && link.Loss <= maxCoveredLoss && l.isCalm() {
			header.covered = append(header.covered, link.Peer.ID)
		}
	}
	l.sendRecord(neighbor, class, &header)
}

func (l *Log) queueEntry(peer mesh.NodeID, e *entry, flags recordFlags) *feed {
	current := l.feeds.Get(peer)
	if current == nil {
		current = &feed{peer: peer}
		current.timer.Fire = func() { l.serveFeed(current) }
		l.feeds.Set(peer, current)
		l.timers.ScheduleAfter(&current.timer, 0)
	} else if flags.has(flagRequested) {
		l.timers.ScheduleWithin(&current.timer, 0) // the requests come in batches
	}
	current.hasRequests = current.hasRequests || flags.has(flagRequested)
	queue := &current.queues[queueOrdinary]
	if isUrgent := selectClass(&e.Entry) == mesh.ClassUrgent; isUrgent && flags.has(flagRequested) {
		queue = &current.queues[queueRequestedUrgent]
	} else if isUrgent {
		queue = &current.queues[queueUrgent]
		if current.isAwaited = current.isAwaited || flags.has(flagConfirmation); l.isExpedited(e, peer) {
			current.isAwaited = true
			l.timers.ScheduleWithin(&current.timer, 0) // the rate of expedited entries bounds these datagrams
		}
	}
	queue.Set(e, queue.Get(e)|flags)
	return current
}

func (f *feed) countEntries() (count int) {
	for index := range f.queues {
		count += f.queues[index].Len()
	}
	return count
}

// serveFeed sends one batch. A feed whose link has broken is dropped: setsync, or the handheld's next anchor, repairs that.
func (l *Log) serveFeed(f *feed) {
	link, isLinked := l.network.GetLink(f.peer)
	if !isLinked || f.countEntries() == 0 {
		l.feeds.Delete(f.peer)
		return
	}
	classes := [queueCount]mesh.Class{queueUrgent: mesh.ClassUrgent, queueOrdinary: mesh.ClassMessage}
	classes[queueRequestedUrgent] = l.selectRepairClass(f.peer, f.queues[queueRequestedUrgent].Len())
	if f.isAwaited && !l.isCalm() {
		l.serveAwaited(f)
	}
	if !f.isAwaited {
		classes[queueUrgent] = l.selectFloodClass(&link)
	}
	for index, class := range classes {
		if f.queues[index].Len() > 0 {
			forwarded := l.serveQueue(f.peer, &f.queues[index], class)
			l.batcher.flushBatches()
			if index == queueUrgent && class != mesh.ClassUrgent && len(forwarded) > 0 {
				l.escalateIfLate(f.peer, forwarded)
			}
		}
	}
	f.hasRequests = f.hasRequests && f.countEntries() > 0
	f.isAwaited = f.isAwaited && f.queues[queueUrgent].Len() > 0
	switch {
	case f.countEntries() > 0 && f.peer.IsDrone() && l.getBudgetBytes() <= 0: // the random delay lets the feeds take turns
		l.timers.ScheduleAfter(&f.timer, budgetInterval+time.Duration(l.environment.Random.Int64N(int64(budgetInterval))))
	case f.countEntries() > 0:
		l.timers.ScheduleAfter(&f.timer, mesh.TickInterval)
	case f.peer.IsDrone():
		l.timers.ScheduleAfter(&f.timer, min(time.Duration(len(l.network.GetDroneLinks()))*batchSpacing, maxDroneBatchInterval))
	default:
		l.timers.ScheduleAfter(&f.timer, min(time.Duration(l.clients.Len())*batchSpacing, maxHandheldBatchInterval))
	}
}

// serveAwaited sends only the entries of f that cannot wait, so that a backlog does not follow them in mesh.ClassUrgent.
func (l *Log) serveAwaited(f *feed) {
	var awaited ordered.Map[*entry, recordFlags]
	for e, flags := range f.queues[queueUrgent].All() {
		if flags.has(flagConfirmation) || l.isExpedited(e, f.peer) {
			f.queues[queueUrgent].Delete(e)
			awaited.Set(e, flags)
		}
	}
	l.serveQueue(f.peer, &awaited, mesh.ClassUrgent)
	for e, flags := range awaited.All() {
		f.queues[queueUrgent].Set(e, flags)
	}
	l.batcher.flushBatches()
	f.isAwaited = false
}

// serveQueue returns the entries that it has sent or offered to a drone.
func (l *Log) serveQueue(peer mesh.NodeID, queue *ordered.Map[*entry, recordFlags], class mesh.Class) (forwarded []*entry) {
	backlogBytes, hasHeader := l.network.GetBacklog(peer, class), false
	for e, flags := range queue.All() {
		if backlogBytes >= maxBacklogBytes || peer.IsDrone() && class != mesh.ClassUrgent && l.getBudgetBytes() <= 0 {
			break
		}
		queue.Delete(e)
		switch {
		case e.isDeleted:
		case peer.IsHandheld() && e.pending.Has(peer):
			l.environment.Counters["all_hands_deliveries"]++
			flags |= selectFlag(l.IsDelivered(e.Predecessor, peer), flagPredecessorDelivered) | selectFlag(e.isUrgent(), flagUrgent)
			backlogBytes += l.sendRecord(peer, class, &record{kind: kindDelivery, flags: flags, Entry: e.Entry, age: l.getAge(e)})
		case !peer.IsDrone() || flags == 0 && slices.Contains(e.covered, peer):
		case flags == 0 && !l.isCalm() && !l.broadcaster.IsFloodLink(peer): // repair follows
		case flags == 0 && e.broadcastRoot != 0:
			forwarded = append(forwarded, e)
			backlogBytes += l.sendRecord(peer, class, &record{kind: kindOffer, Entry: e.Entry})
		default:
			if !hasHeader {
				l.sendCovered(peer, class)
			}
			forwarded, hasHeader = append(forwarded, e), true
			l.environment.Counters["all_hands_forwards"]++
			backlogBytes += l.sendRecord(peer, class, l.buildEntryRecord(e, flags))
		}
	}
	return forwarded
}
