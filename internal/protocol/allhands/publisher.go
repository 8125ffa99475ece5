package allhands

import (
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/ordered"
	"github.com/vuhara/swarmnet/internal/base/timer"
)

const (
	// The submissions of an unconfirmed entry are between these intervals apart.
	minRetryInterval, maxRetryInterval = 250 * time.Millisecond, 4 * time.Second
	// The drones report new receipts, so the polls of a confirmed or transient entry only replace a lost report, and find an
	// entry that the drones have lost. They back off from maxRetryInterval to maxPollInterval.
	maxPollInterval = time.Minute
	// maxDeliveryBytesPerSecond bounds the size of one handheld's submissions of a priority times their recipients, after a burst
	// of burstDuration. Each priority has its own, so no other message delays a mayday.
	maxDeliveryBytesPerSecond = 8 << 20
	burstDuration             = 8 * time.Second
)

// publication is an entry of this handheld that a recipient still lacks.
type publication struct {
	id          ID
	lane        string
	priority    Priority
	isConfirmed bool
	// isKnown reports that a drone has answered for it, so that a query replaces the next submission.
	isKnown bool
	// isTransient reports that the drone had no capacity for it.
	isTransient bool
	drone       mesh.NodeID // that was last asked
	// lackingDrone has answered that it lacks the entry, and gets the next submission.
	lackingDrone mesh.NodeID
	attemptCount int
	// isBroadcast reports that this handheld has heard its wave. sentTo holds the recipients of DeliverIfDeferred.
	isBroadcast bool
	sentTo      Recipients
	timer       timer.Timer
}

type publisher struct {
	publications   ordered.Map[ID, *publication]
	dueSubmissions [priorityCount]submissionQueue
	duePolls       [priorityCount]pollQueue
	paidUntil      [priorityCount]time.Duration // of maxDeliveryBytesPerSecond
	partitions     []mesh.NodeID                // that the handheld heard at the last check
	publishTimer   timer.Timer
	partitionTimer timer.Timer
}

// Publish submits the entry id, and follows its receipts until Withdraw. isConfirmed says that two drones had synced
// it in an earlier run. The entries of one lane and priority are submitted in order, and the lanes take turns.
func (e *Endpoint) Publish(id ID, lane string, priority Priority, isConfirmed bool) {
	p := &publication{id: id, lane: lane, priority: priority, isConfirmed: isConfirmed, isKnown: isConfirmed}
	p.timer.Fire = func() { e.queuePublication(p) }
	e.publications.Set(id, p)
	e.queuePublication(p)
	e.restartDirect()
	if !e.partitionTimer.IsScheduled() {
		e.partitions = e.listPartitions()
		e.timers.ScheduleAfter(&e.partitionTimer, minRetryInterval)
	}
}

// Withdraw stops the submissions and polls of the entry id. The drones keep it.
func (e *Endpoint) Withdraw(id ID) {
	if p := e.publications.Get(id); p != nil {
		e.dequeuePublication(p)
		e.publications.Delete(id)
	}
}

// Escalate submits the ordinary entry id as an urgent one is, because an urgent message waits for it.
func (e *Endpoint) Escalate(id ID) {
	if p := e.publications.Get(id); p != nil && p.priority == PriorityOrdinary && !p.isConfirmed {
		e.dequeuePublication(p)
		p.priority = PriorityUrgent
		e.queuePublication(p)
	}
}

// PollAll asks for the state of every published entry soon.
func (e *Endpoint) PollAll() {
	for priority := range e.duePolls {
		e.duePolls[priority].nextPageAt = e.config.Environment.Clock.Now()
	}
	for _, p := range e.publications.All() {
		p.attemptCount = 0
		e.queuePublication(p)
	}
}

func (e *Endpoint) dequeuePublication(p *publication) {
	e.timers.Cancel(&p.timer)
	e.dueSubmissions[p.priority].removePublication(p)
	e.duePolls[p.priority].Delete(p.id)
}

func (p *publication) isPolled() bool {
	return p.isKnown && (p.isConfirmed || p.isTransient && p.priority != PriorityMayday)
}

func (e *Endpoint) queuePublication(p *publication) {
	e.timers.Cancel(&p.timer)
	if p.isPolled() {
		e.duePolls[p.priority].Set(p.id, p)
	} else {
		e.dueSubmissions[p.priority].addPublication(p)
	}
	e.timers.ScheduleWithin(&e.publishTimer, 0)
}

func (e *Endpoint) listPartitions() (partitions []mesh.NodeID) {
	links := e.config.Network.GetDroneLinks()
	for index := range links {
		if partition := e.config.Network.GetPartition(links[index].Peer.ID); !slices.Contains(partitions, partition) {
			partitions = append(partitions, partition)
		}
	}
	return partitions
}

// checkPartitions polls when the handheld hears a new partition, which may lack its entries or have their receipts.
func (e *Endpoint) checkPartitions() {
	previous := e.partitions
	e.partitions = e.listPartitions()
	if slices.ContainsFunc(e.partitions, func(partition mesh.NodeID) bool {
		return !slices.Contains(previous, partition) && (partition != 0 || len(previous) == 0)
	}) {
		e.PollAll()
	}
	if e.publications.Len() > 0 {
		e.timers.ScheduleAfter(&e.partitionTimer, minRetryInterval)
	}
}

// sendDue sends the due submissions and polls that the link and the rate limits allow.
func (e *Endpoint) sendDue() {
	now := e.config.Environment.Clock.Now()
	if len(e.config.Network.GetDroneLinks()) == 0 {
		e.timers.ScheduleAfter(&e.publishTimer, mesh.IdleTickInterval)
		return
	}
	best := e.config.Outbox.ChooseDrone(0, 0)
	for priority, class := range [priorityCount]mesh.Class{PriorityMayday: mesh.ClassUrgent, PriorityUrgent: mesh.ClassUrgent, PriorityOrdinary: mesh.ClassMessage} {
		backlogBytes := e.config.Network.GetBacklog(best, class)
		queue := &e.dueSubmissions[priority]
		for p := queue.getNext(); p != nil; p = queue.getNext() {
			if delay := e.paidUntil[priority] - now - burstDuration; delay > 0 || backlogBytes >= maxBacklogBytes && p.priority != PriorityMayday {
				e.timers.ScheduleWithin(&e.publishTimer, max(delay, mesh.TickInterval))
				break
			}
			backlogBytes += e.sendPublication(p, best)
			queue.endTurn(p)
		}
	}
	e.sendDuePolls(best)
}

// sendPublication submits or queries p at one drone, and queries it in each other partition.
func (e *Endpoint) sendPublication(p *publication, best mesh.NodeID) (sizeBytes int) {
	environment, network := e.config.Environment, e.config.Network
	e.dequeuePublication(p)
	if _, isLinked := network.GetLink(p.lackingDrone); isLinked {
		best = p.lackingDrone
	} else if !p.isPolled() && p.attemptCount > 0 || p.attemptCount > 1 {
		best = e.config.Outbox.ChooseDrone(p.drone, p.attemptCount)
	}
	query := record{kind: kindQuery, flags: selectFlag(!p.isConfirmed, flagConfirmation), Entry: Entry{ID: p.id, Priority: p.priority}}
	sent := query
	if !p.isKnown {
		environment.Counters["all_hands_submissions"]++
		sent.kind = kindEntry
		sent.Entry, sent.age, sent.pending = e.config.Outbox.BuildEntry(p.id)
		deliveryBytes := time.Duration(len(sent.Data) * sent.pending.countHandhelds())
		e.paidUntil[p.priority] = max(e.paidUntil[p.priority], environment.Clock.Now()) + deliveryBytes*(time.Second/maxDeliveryBytesPerSecond)
	}
	sizeBytes = e.sendRecord(best, selectClass(&Entry{Priority: p.priority, Data: sent.Data}), &sent, 0)
	served, links := []mesh.NodeID{0, network.GetPartition(best)}, network.GetDroneLinks()
	timeout := minRetryInterval
	for index := range links {
		link := &links[index]
		if link.Peer.ID == best {
			timeout = max(timeout, 2*link.Timeout+link.QueueDelay+3*link.GetAirtime(sizeBytes))
		} else if partition := network.GetPartition(link.Peer.ID); p.lackingDrone == 0 && !link.IsSuspect && !slices.Contains(served, partition) {
			served = append(served, partition)
			e.sendRecord(link.Peer.ID, selectClass(&query.Entry), &query, 0)
		}
	}
	if p.priority != PriorityOrdinary && !p.isConfirmed && p.attemptCount == 0 {
		network.PostponeHandover(2 * timeout) // later attempts may need another drone
	}
	p.drone, p.lackingDrone = best, 0
	e.scheduleAttempt(p, timeout)
	p.attemptCount++
	return sizeBytes
}

func (e *Endpoint) scheduleAttempt(p *publication, timeout time.Duration) {
	limit := maxRetryInterval
	if p.isPolled() {
		timeout, limit = maxRetryInterval/2, maxPollInterval
	}
	if p.isPolled() && !p.isConfirmed {
		limit /= 4 // no drone reports that it has capacity again, and the sender's later messages wait for this entry
	}
	e.timers.ScheduleAfter(&p.timer, e.config.Environment.ComputeBackoff(timeout, p.attemptCount, limit))
}

func (e *Endpoint) handleState(drone mesh.NodeID, r *record) {
	p := e.publications.Get(r.ID)
	if p == nil {
		return
	}
	if r.flags.has(flagUnknown) {
		e.dequeuePublication(p)
		if p.isConfirmed && p.isKnown { // the drone may lack further entries
			e.advancePolls(p.priority)
		}
		p.isKnown, p.lackingDrone = false, drone
		e.queuePublication(p)
		return
	}
	var drones [2]mesh.NodeID
	wasPolled := p.isPolled()
	if r.flags.has(flagConfirmation) && r.partner.IsDrone() && r.partner != drone && !p.isConfirmed {
		drones, p.isConfirmed = [2]mesh.NodeID{drone, r.partner}, true
	}
	if p.lackingDrone == 0 {
		p.isKnown, p.isTransient = true, !r.flags.has(flagDurable)
	}
	isChanged := e.config.Outbox.HandleState(r.ID, r.pending, drones)
	if isChanged {
		e.advancePolls(p.priority)
	}
	if e.publications.Has(r.ID) && p.isPolled() && (isChanged || !wasPolled) {
		e.dequeuePublication(p)
		if isChanged || drones[0] != 0 {
			p.attemptCount = 0
		}
		e.scheduleAttempt(p, 0)
	}
}
