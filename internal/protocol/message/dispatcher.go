package message

import (
	"iter"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/ordered"
	"github.com/vuhara/swarmnet/internal/base/timer"
	"github.com/vuhara/swarmnet/internal/base/wire"
)

const (
	// A new message of up to maxPushBytes is sent unasked, while its destination has at most
	// pushWindowBytes of those unanswered.
	maxPushBytes    = 8 << 10
	pushWindowBytes = 32 << 10
	// A small urgent message among the first urgentPushRank of its stream is pushed even to a silent
	// destination, and urgentPushCount times.
	urgentPushRank  = 8
	urgentPushCount = 2
	// When the first message of a stream is urgent and times out, the urgent ones among the first
	// urgentRetryRank are announced with it, so that all their losses cost one timeout.
	urgentRetryRank = 128
	// announcedPerStream is how many of the first messages of a stream are announced.
	announcedPerStream   = maxArrivalsPerSender * 7 / 8
	maxAnnouncementBytes = 4 << 10
	// Only the first message of a stream times out, since the recipient takes no other before it. The rest
	// are announced again at maxRetryInterval.
	maxRetryInterval = 5 * time.Second
)

// payload is a message that a dispatcher can deliver.
type payload interface {
	// getEnvelope returns the sealed message, or nil if this node lacks the content.
	getEnvelope(p *port) *envelope
	// getSummary returns the predecessor for the recipient at index, and the size of the content.
	getSummary(index int, recipient mesh.NodeID) (predecessor ID, sizeBytes int)
}

// dispatcherOwner is the role that a dispatcher works for. Its methods may cancel tasks.
type dispatcherOwner interface {
	// recordReceipt applies the receipt for t, and cancels it.
	recordReceipt(t *task)
	// abandonTask cancels t, whose recipient is revoked.
	abandonTask(t *task)
	// handleProbe is called with each probe of a silent destination.
	handleProbe(t *task)
}

// dispatcher is a holder's side of delivery. It pushes a small new message once. Everything else, which is
// large messages, backlogs, retries and the attempts of backup holders, it announces, and transmits only
// when the recipient requests it. A retry thus costs about 20 bytes, and the recipient paces its inflow.
type dispatcher struct {
	*port
	owner        dispatcherOwner
	destinations ordered.Map[mesh.NodeID, *destination]
	probes       [probeRankCount]probeQueue
	// One estimate covers all destinations, because most see too few messages for their own.
	roundTrip, roundTripDeviation time.Duration
}

// destination exists while it has tasks.
type destination struct {
	*dispatcher
	id              mesh.NodeID
	timer           timer.Timer
	tasks           []*task // ascending by compareIDs
	pushedBytes     int
	hasBacklog      bool // a stream has more tasks than are announced
	carriers        []*carrier
	closestApproach approach
	reachability
}

func newDispatcher(p *port, owner dispatcherOwner) *dispatcher {
	d := &dispatcher{port: p, owner: owner}
	for rank := range d.probes {
		d.probes[rank].timer.Fire = func() { d.serveProbes(rank) }
	}
	return d
}

// addTask registers t, whose first attempt is due after delay. An urgent task escalates the earlier ones of its
// stream, in whichever order they are added.
func (d *dispatcher) addTask(recipient mesh.NodeID, delay time.Duration, t *task) *task {
	target := d.destinations.Get(recipient)
	if target == nil {
		target = &destination{dispatcher: d, id: recipient}
		target.timer.Fire = target.serveTasks
		d.destinations.Set(recipient, target)
	}
	index, _ := target.findTask(t.id)
	t.destination, t.dueAt, target.tasks = target, d.Clock.Now()+delay, slices.Insert(target.tasks, index, t)
	d.timers.ScheduleWithin(&target.timer, delay)
	target.outdateCarriers()
	if !t.isFlooded && index+1 < len(target.tasks) && !target.isFirstOfStream(index+1) && target.tasks[index+1].isUrgent {
		t.isUrgent = true
	}
	for ; t.isUrgent && !target.isFirstOfStream(index) && !target.tasks[index-1].isUrgent; index-- {
		if earlier := target.tasks[index-1]; t.isBackup {
			earlier.isUrgent = !earlier.isFlooded
		} else {
			earlier.escalatePriority()
		}
	}
	return t
}

func (t *destination) findTask(id ID) (index int, found bool) {
	return slices.BinarySearchFunc(t.tasks, id, func(a *task, id ID) int { return compareIDs(a.id, id) })
}

// findTask returns the task of message id to recipient, or nil.
func (d *dispatcher) findTask(recipient mesh.NodeID, id ID) *task {
	if target := d.destinations.Get(recipient); target != nil {
		if index, found := target.findTask(id); found {
			return target.tasks[index]
		}
	}
	return nil
}

func (t *destination) isFirstOfStream(index int) bool {
	return index == 0 || t.tasks[index-1].id.Sender != t.tasks[index].id.Sender
}

func (d *dispatcher) getTimeout() time.Duration {
	return max(d.getPath().timeout, d.roundTrip+4*d.roundTripDeviation)
}

// iterateAnnounced yields the first announcedPerStream tasks of each stream, with their rank in it. It
// yields a backup only if that is the first.
func (t *destination) iterateAnnounced() iter.Seq2[int, *task] {
	return func(yield func(int, *task) bool) {
		t.hasBacklog = false
		for start, end := 0, 0; start < len(t.tasks); start = end {
			end, _ = t.findTask(ID{t.tasks[start].id.Sender, ^uint64(0)})
			end = max(end, start+1)
			t.hasBacklog = t.hasBacklog || end-start > announcedPerStream
			for rank, current := range t.tasks[start:min(end, start+announcedPerStream)] {
				if (rank == 0 && !current.isSuspended || !current.isBackup) && !yield(rank, current) {
					return
				}
			}
		}
	}
}

// serveTasks pushes or announces the tasks that are due. Retries need a token, or a new or urgent task to go with.
func (t *destination) serveTasks() {
	if t.keyring.IsRevoked(t.id) {
		for len(t.tasks) > 0 {
			t.owner.abandonTask(t.tasks[0])
		}
		return
	}
	if t.Self.ID.IsHandheld() && t.id != t.Self.ID && !t.hasCoverage() {
		t.endSilence() // it says nothing about the destination
		t.timers.ScheduleAfter(&t.timer, minPathTimeout)
		return
	}
	now, nextAt, isSilent := t.Clock.Now(), mesh.Never, t.isSilent()
	var due []*task
	isUrgentRetry, isExempt := false, false
	for rank, current := range t.iterateAnnounced() {
		if isRepeat := current.isUrgent && !current.isFlooded && current.attemptCount > 0; rank == 0 {
			isUrgentRetry = isRepeat && current.dueAt <= now
		} else if isUrgentRetry && isRepeat && rank < urgentRetryRank {
			current.dueAt = now
		}
		if current.dueAt > now || current.tryPush(rank, isSilent) {
			nextAt = min(nextAt, current.dueAt)
			continue
		}
		current.endPush()
		isExempt = isExempt || current.attemptCount == 0 && !current.isBackup || current.isUrgent && !current.isFlooded
		due = append(due, current)
	}
	switch {
	case len(due) == 0:
	case isSilent:
		nextAt = min(nextAt, t.scheduleProbe(due))
	case !isExempt && !t.takeRetryToken(false):
		nextAt = min(nextAt, now+t.GetRetryDelay(mesh.ClassMessage)+t.drawDelay(t.getTimeout()))
	default:
		t.announceTasks(t.id, due)
		t.awaitReply()
		for _, current := range due {
			nextAt = min(nextAt, current.recordAttempt())
		}
	}
	if nextAt != mesh.Never {
		t.timers.ScheduleAfter(&t.timer, nextAt-now)
	}
}

// announceTasks sends the summaries of tasks to receiver, which is the destination or a drone that stands in for it.
func (t *destination) announceTasks(receiver mesh.NodeID, tasks []*task) {
	for len(tasks) > 0 {
		datagram, isUrgent := t.beginDatagram(kindAnnouncement).Node(t.id), false
		var ids idList
		for ; len(tasks) > 0 && len(datagram) < maxAnnouncementBytes; tasks = tasks[1:] {
			described := summary{id: tasks[0].id, isUrgent: tasks[0].isUrgent, isRetry: tasks[0].attemptCount > 0}
			described.predecessor, described.sizeBytes = tasks[0].payload.getSummary(tasks[0].index, t.id)
			datagram, isUrgent = described.appendTo(datagram, &ids), isUrgent || described.isUrgent
		}
		t.Counters["message_announcements"]++
		t.sendDatagram(receiver, isUrgent, datagram)
	}
}

// repeatTasks makes the attempted ones among the first countPerStream tasks of each stream due now.
func (t *destination) repeatTasks(countPerStream int) {
	for rank, current := range t.iterateAnnounced() {
		if rank < countPerStream && current.attemptCount > 0 {
			current.attemptCount, current.dueAt = 1, t.Clock.Now()
		}
	}
	t.timers.ScheduleWithin(&t.timer, 0)
}

// handleRequest transmits the messages that recipient asks for. A backup that is asked takes over the stream.
func (d *dispatcher) handleRequest(recipient mesh.NodeID, reader *wire.Reader) {
	d.handleReply(recipient)
	target, wasUnknown := d.destinations.Get(recipient), reader.Bool()
	if wasUnknown && target != nil {
		target.repeatTasks(announcedPerStream) // a datagram was lost or the recipient restarted
	}
	var ids idList
	for reader.More() {
		id, isUrgent := ids.readID(reader), reader.Bool()
		requested := d.findTask(recipient, id)
		if requested == nil || reader.Err() != nil {
			continue
		}
		target := requested.destination
		if requested.isBackup {
			for index, _ := target.findTask(id); index < len(target.tasks) && target.tasks[index].id.Sender == id.Sender && !target.tasks[index].isSuspended; index++ {
				target.tasks[index].takeResponsibility(0)
			}
		}
		requested.attemptCount = 1
		requested.transmitMessage(isUrgent)
		d.timers.ScheduleWithin(&target.timer, requested.dueAt-d.Clock.Now())
	}
}

// handleReceipts reads a kindReceipt datagram. Only a drone may pass on another node's receipts.
func (d *dispatcher) handleReceipts(origin mesh.NodeID, reader *wire.Reader) {
	d.handleReply(origin)
	recipient := reader.Node()
	if recipient != origin && !origin.IsDrone() {
		reader.Fail()
	}
	for reader.More() {
		id := readID(reader)
		if last := d.findTask(recipient, id); last != nil && last.pushedAt != 0 && origin == recipient {
			d.recordRoundTrip(d.Clock.Now() - last.pushedAt)
		}
		for target := d.destinations.Get(recipient); target != nil && reader.Err() == nil; {
			index, _ := target.findTask(ID{Sender: id.Sender})
			if index == len(target.tasks) || target.tasks[index].id.Sender != id.Sender || target.tasks[index].id.Sequence > id.Sequence {
				break
			}
			d.RecordSuccess(false)
			d.owner.recordReceipt(target.tasks[index])
		}
	}
}

// recordRoundTrip takes samples from a first attempt, which lets the timeout grow when the round trip exceeds it.
func (d *dispatcher) recordRoundTrip(sample time.Duration) {
	const maxSample, gainDivisor = 2 * time.Second, 32
	if sample < maxSample {
		difference := sample - d.roundTrip
		d.roundTrip += difference / gainDivisor
		d.roundTripDeviation += (difference.Abs() - d.roundTripDeviation) / gainDivisor
	}
}

// abandonRevoked gives up the tasks of every revoked destination.
func (d *dispatcher) abandonRevoked() {
	for id, target := range d.destinations.All() {
		if d.keyring.IsRevoked(id) {
			target.serveTasks()
		}
	}
}
