package message

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/timer"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/store"
)

const (
	// recentStartPeriod is how long a handheld reports a restart whatever the sender's clock says.
	recentStartPeriod = 10 * time.Second
	// floodReceiptSpread spreads the receipts of an all-hands message, which converge on one handheld.
	floodReceiptSpread = 1500 * time.Millisecond
	// maxBlockedReplies bounds the kindBlocked datagrams for one announcement.
	maxBlockedReplies = 8
)

// receiver authenticates incoming messages, orders them, drops duplicates and sends receipts.
type receiver struct {
	*port
	inbox       *inbox
	arrivals    reorderBuffer
	requests    requestWindow
	replies     []reply // to be sent in this tick
	replyTimer  timer.Timer
	expiryTimer timer.Timer
	startedAt   time.Duration
}

// reply is one entry of a kindReceipt or kindRequest datagram. With a zero id it only shows that the
// handheld is reachable.
type reply struct {
	holder     mesh.NodeID
	kind       byte
	id         ID
	isUrgent   bool
	wasUnknown bool // a retry told of a message that the handheld did not know
}

func newReceiver(p *port, box *inbox) *receiver {
	r := &receiver{port: p, inbox: box, startedAt: p.Clock.Now(), arrivals: newReorderBuffer()}
	r.requests.window = newWindow(p)
	r.requests.timer.Fire, r.requests.expiryTimer.Fire = r.requestMessages, r.expireRequests
	r.replyTimer.Fire, r.expiryTimer.Fire = r.sendReplies, r.expireArrivals
	return r
}

func (r *receiver) handleEnvelope(origin replyTarget, data []byte) error {
	e, err := decodeEnvelope(data)
	if err != nil {
		return err
	}
	own, isAddressed := e.findSlot(r.Self.ID)
	if !isAddressed || !origin.id.IsDrone() && origin.id != e.id.Sender.ID {
		return wire.ErrMalformed
	}
	r.completeRequest(e.id)
	if r.inbox.contains(e.id) {
		r.Counters["message_duplicates"]++
		if !origin.isFlood {
			r.sendReceipt(origin, e.id, e.urgent)
		}
		return nil
	}
	plaintext, err := r.unsealEnvelope(e, own)
	if err != nil {
		return err
	}
	reader, delivery := wire.NewReader(plaintext), Delivery{ID: e.id}
	delivery.Content, delivery.SentAt = readContent(reader)
	if reader.Err() != nil {
		return reader.Err()
	}
	described, known := summary{id: e.id, predecessor: own.predecessor, sizeBytes: len(plaintext), isUrgent: e.urgent}, r.arrivals.findArrival(e.id)
	described.isUrgent = described.isUrgent || known != nil && known.isUrgent
	if r.acceptMessage(&described, &delivery) {
		if known == nil || !slices.Contains(known.replyTargets, origin) {
			r.sendReceipt(origin, e.id, e.urgent)
		}
	} else {
		r.bufferMessage(described, delivery, origin)
	}
	r.acceptBuffered(e.id.Sender.ID)
	return nil
}

// acceptMessage appends delivery to the inbox if it is next in its stream and fits. It reports whether it did.
func (r *receiver) acceptMessage(described *summary, delivery *Delivery) bool {
	if !r.inbox.contains(described.predecessor) || !r.reserveSpace(described, 0) && !r.inbox.chargeAllowances(delivery, described.sizeBytes) {
		return false
	}
	r.inbox.appendDelivery(*delivery, r.canUseReserve(described))
	return true
}

// reserveSpace reports whether the inbox would take described after aheadBytes of other messages.
func (r *receiver) reserveSpace(described *summary, aheadBytes int) bool {
	return r.inbox.reserveSpace(aheadBytes+described.sizeBytes, described.isUrgent) || r.canUseReserve(described)
}

// canUseReserve keeps the store's urgent reserve for a small urgent message and a few small ones before it.
func (r *receiver) canUseReserve(described *summary) bool {
	return described.isUrgent && described.sizeBytes <= store.MaxUrgentBytes && len(r.arrivals.bySender[described.id.Sender]) <= urgentPushRank
}

func (r *receiver) bufferMessage(described summary, delivery Delivery, origin replyTarget) {
	r.Counters["message_reordered"]++
	switch recorded := r.recordArrival(described, origin); {
	case recorded == nil || recorded.state == arrivalReceived:
	case r.arrivals.bufferedBytes+len(delivery.Body) > maxBufferedBytes:
		r.Counters["message_reorder_overflows"]++
		delivery.Body = nil
		recorded.predecessor, recorded.holder, recorded.delivery = described.predecessor, origin.id, delivery
	default:
		recorded.state, recorded.predecessor, recorded.delivery = arrivalReceived, described.predecessor, delivery
		r.arrivals.bufferedBytes += len(delivery.Body)
	}
}

func (r *receiver) recordArrival(described summary, origin replyTarget) *arrival {
	r.timers.ScheduleWithin(&r.expiryTimer, arrivalTimeout/4)
	return r.arrivals.recordArrival(described, origin, r.Clock.Now())
}

func (r *receiver) expireArrivals() {
	r.arrivals.expireArrivals(r.Clock.Now())
	if r.arrivals.arrivalCount > 0 {
		r.timers.ScheduleAfter(&r.expiryTimer, arrivalTimeout/4)
	}
}

// acceptBuffered moves the messages of handheld that are no longer blocked to the inbox, and lets its
// announced ones be requested. A message may wait for one that was sent before a restart, under another ID.Sender.
func (r *receiver) acceptBuffered(handheld mesh.NodeID) {
	for previousCount := -1; previousCount != r.arrivals.arrivalCount; {
		previousCount = r.arrivals.arrivalCount
		for _, sender := range r.arrivals.senders[handheld] {
			r.acceptStream(sender)
		}
	}
	for _, sender := range r.arrivals.senders[handheld] {
		r.scheduleRequests(sender)
	}
}

// acceptStream accepts what it can of the arrivals of sender, and sends the receipts of all that the inbox contains.
func (r *receiver) acceptStream(sender mesh.Peer) {
	arrivals := r.arrivals.bySender[sender]
	for _, current := range arrivals {
		if current.state == arrivalReceived && !r.inbox.contains(current.id) {
			r.acceptMessage(&current.summary, &current.delivery)
		}
	}
	for ; len(arrivals) > 0 && r.inbox.contains(arrivals[0].id); arrivals = arrivals[1:] {
		for _, target := range arrivals[0].replyTargets {
			r.sendReceipt(target, arrivals[0].id, arrivals[0].isUrgent)
		}
		r.arrivals.releaseArrival(arrivals[0])
		arrivals[0] = nil
	}
	r.arrivals.setArrivals(sender, arrivals)
}

// retryBuffered is called when a full inbox may have space again.
func (r *receiver) retryBuffered() {
	if r.inbox.isFull {
		for _, handheld := range slices.Sorted(maps.Keys(r.arrivals.senders)) {
			r.acceptBuffered(handheld)
		}
	}
}

// handleAnnouncement records the messages that holder has, and always answers.
func (r *receiver) handleAnnouncement(holder mesh.NodeID, reader *wire.Reader) {
	if reader.Node() != r.Self.ID {
		reader.Fail()
	}
	var senders []mesh.NodeID
	var ids idList
	blockedCount, isUrgent, wasUnknown := 0, false, false
	for reader.More() {
		described := readSummary(reader, &ids)
		if reader.Err() != nil || !holder.IsDrone() && holder != described.id.Sender.ID {
			reader.Fail()
			break
		}
		isUrgent = isUrgent || described.isUrgent
		if r.inbox.contains(described.id) {
			// A backup announces only its first message, so the receipt covers all that are on disk.
			described.id.Sequence = max(described.id.Sequence, r.inbox.durable[described.id.Sender])
			r.sendReceipt(replyTarget{id: holder}, described.id, described.isUrgent)
			continue
		}
		isUnknown := r.arrivals.findArrival(described.id) == nil
		recorded := r.recordArrival(described, replyTarget{id: holder})
		if recorded == nil {
			continue
		}
		wasUnknown = wasUnknown || isUnknown && described.isRetry
		// The drone's copy was sealed after the buffered one's predecessor was delivered to a disk that is now lost.
		if holder.IsDrone() && recorded.state == arrivalReceived && !r.inbox.contains(recorded.predecessor) && r.inbox.contains(described.predecessor) {
			r.arrivals.discardBody(recorded)
		}
		// A drone is preferred to the sender, whose one link also carries its submissions.
		if recorded.state != arrivalReceived && (holder.IsDrone() || recorded.holder == 0) {
			recorded.holder, recorded.predecessor, recorded.requestCount = holder, described.predecessor, 0
		}
		if blockedCount < maxBlockedReplies && !r.inbox.contains(recorded.predecessor) && r.arrivals.findArrival(recorded.predecessor) == nil {
			r.sendBlocked(holder, recorded)
			blockedCount++
		}
		senders = append(senders, described.id.Sender.ID)
	}
	for _, sender := range slices.Compact(senders) {
		r.acceptBuffered(sender)
	}
	r.queueReply(reply{holder: holder, kind: kindRequest, isUrgent: isUrgent, wasUnknown: wasUnknown})
}

func (r *receiver) sendBlocked(holder mesh.NodeID, blocked *arrival) {
	// hasRestarted is a hint, so wrong clocks only cost time.
	uptime := r.Clock.Now() - r.startedAt
	hasRestarted := uptime < recentStartPeriod || blocked.state == arrivalReceived && uptime < r.Clock.WallTime().Sub(blocked.delivery.SentAt)
	r.sendDatagram(holder, blocked.isUrgent, appendID(appendID(r.beginDatagram(kindBlocked), blocked.id), blocked.predecessor).Bool(hasRestarted))
}

// handleMark skips messages that an earlier incarnation of this handheld gave a receipt for.
func (r *receiver) handleMark(id ID) {
	if !r.inbox.contains(id) {
		r.Counters["message_marks_adopted"]++
		r.inbox.advanceStream(id)
		r.acceptBuffered(id.Sender.ID)
	}
}

func (r *receiver) sendReceipt(target replyTarget, id ID, isUrgent bool) {
	send := func() {
		r.queueReply(reply{holder: target.id, kind: kindReceipt, id: id, isUrgent: isUrgent && !target.isFlood})
	}
	if target.isFlood {
		r.inbox.callWhenDurable(id, func() { r.timers.ScheduleAfter(&timer.Timer{Fire: send}, r.drawDelay(floodReceiptSpread)) })
	} else {
		r.inbox.callWhenDurable(id, send)
	}
}

func (r *receiver) queueReply(queued reply) {
	r.replies = append(r.replies, queued)
	r.timers.ScheduleWithin(&r.replyTimer, 0)
}

// sendReplies sends the replies of each kind to each holder together.
func (r *receiver) sendReplies() {
	const maxRepliesPerDatagram = 256
	compareDatagrams := func(a, b reply) int { return cmp.Or(cmp.Compare(a.holder, b.holder), cmp.Compare(a.kind, b.kind)) }
	slices.SortFunc(r.replies, func(a, b reply) int { return cmp.Or(compareDatagrams(a, b), compareIDs(a.id, b.id)) })
	for remaining := r.replies; len(remaining) > 0; {
		count := 1
		for count < min(len(remaining), maxRepliesPerDatagram) && compareDatagrams(remaining[0], remaining[count]) == 0 {
			count++
		}
		isUrgent := slices.ContainsFunc(remaining[:count], func(current reply) bool { return current.isUrgent })
		r.sendDatagram(remaining[0].holder, isUrgent, r.encodeReplies(remaining[:count]))
		remaining = remaining[count:]
	}
	r.replies = r.replies[:0]
}

func (r *receiver) encodeReplies(replies []reply) wire.Buffer {
	datagram, ids := r.beginDatagram(replies[0].kind), idList{}
	if replies[0].kind == kindRequest {
		datagram = datagram.Bool(slices.ContainsFunc(replies, func(current reply) bool { return current.wasUnknown }))
	} else {
		datagram = datagram.Node(r.Self.ID)
	}
	for index, current := range replies {
		switch {
		case current.id == ID{}:
		case current.kind == kindRequest:
			datagram = ids.appendID(datagram, current.id).Bool(current.isUrgent)
		case index == len(replies)-1 || replies[index+1].id.Sender != current.id.Sender:
			datagram = appendID(datagram, current.id) // the last receipt of a stream covers the others
		}
	}
	return datagram
}
