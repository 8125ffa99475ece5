package message

import (
	"cmp"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/ordered"
	"github.com/vuhara/swarmnet/internal/base/timer"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/store"
)

// floodReceiptSpread spreads the receipts of an all-hands message, which converge on one handheld.
const floodReceiptSpread = 1500 * time.Millisecond

// receiver authenticates incoming messages, orders them, drops duplicates and sends receipts.
type receiver struct {
	*port
	inbox      *inbox
	arrivals   reorderBuffer
	requests   requestWindow
	replies    ordered.Map[mesh.NodeID, []summary] // by holder, to be sent in this tick
	replyTimer timer.Timer
	startedAt  time.Duration
	checks     streamChecks

	buildRepeatBody RepeatBuilder
}

func newReceiver(p *port, box *inbox) *receiver {
	r := &receiver{port: p, inbox: box, startedAt: p.Clock.Now(), requests: requestWindow{window: newWindow(p)}, buildRepeatBody: getOriginalBody}
	r.requests.timer.Fire, r.requests.expiryTimer.Fire, r.replyTimer.Fire = r.requestMessages, r.expireRequests, r.sendReplies
	r.checks.isStarted, r.checks.queryTimer.Fire, r.checks.retryTimer.Fire = map[mesh.Peer]bool{}, r.sendChecks, r.retryChecked
	return r
}

func (r *receiver) handleEnvelope(origin replyTarget, data []byte) error {
	e, err := decodeEnvelope(data)
	if err != nil || !containsID(e.listRecipients(), r.Self.ID) || !origin.id.IsDrone() && origin.id != e.id.Sender.ID {
		return wire.ErrMalformed
	}
	own := e.getSlot(r.Self.ID)
	described := summary{recipient: r.Self.ID, id: e.id, predecessor: own.predecessor, isUrgent: e.urgent, isMayday: e.isMayday}
	r.completeRequest(e.id, origin.id)
	if r.inbox.contains(e.id) {
		r.Counters["message_duplicates"]++
		if !origin.isFlood {
			r.sendReceipt(origin, described)
		}
		return nil
	}
	plaintext, err := r.unsealEnvelope(e, own)
	reader, delivery := wire.NewReader(plaintext), Delivery{ID: e.id}
	delivery.Content, delivery.SentAt = readContent(reader)
	if err != nil || reader.Err() != nil {
		return wire.ErrMalformed
	}
	recorded := r.arrivals.recordArrival(described, origin, r.Clock.Now())
	if recorded == nil || recorded.isReceived {
		return nil
	}
	recorded.isReceived, recorded.delivery, recorded.holder, recorded.sizeBytes = true, delivery, origin.id, len(plaintext)
	recorded.isMayday = e.isMayday // unlike an announcement, the envelope is authenticated
	recorded.wasFlooded = origin.isFlood
	r.arrivals.bufferedBytes += len(delivery.Body)
	r.acceptBuffered(e.id.Sender.ID)
	if r.isBlockedMayday(recorded, localRepeatDelay) {
		r.appendLocalRepeat(recorded)
	}
	if recorded.isReceived && r.arrivals.bufferedBytes > maxBufferedBytes {
		r.Counters["message_reorder_overflows"]++
		r.arrivals.discardBody(recorded)
	}
	return nil
}

// acceptBuffered moves the messages of handheld that are no longer blocked to the inbox, and lets its
// announced ones be requested. A message may wait for one that was sent before a restart, under another ID.Sender.
func (r *receiver) acceptBuffered(handheld mesh.NodeID) {
	for isChanged := true; isChanged; {
		previousCount := r.arrivals.arrivalCount
		for sender, arrivals := range r.arrivals.bySender.All() {
			if sender.ID == handheld {
				r.acceptStream(sender, arrivals)
			}
		}
		isChanged = previousCount != r.arrivals.arrivalCount
	}
}

// acceptStream accepts what it can of arrivals, and sends the receipts of all that the inbox contains.
func (r *receiver) acceptStream(sender mesh.Peer, arrivals []*arrival) {
	var latest *streamProgress
	for _, current := range arrivals {
		latest = cmp.Or(latest, current.streamProgress)
		if current.isReceived && !r.inbox.contains(current.id) && r.inbox.contains(current.predecessor) && !r.isCheckPending(current) &&
			(r.reserveSpace(current, 0) || r.inbox.chargeAllowances(&current.delivery, current.sizeBytes)) {
			r.appendArrival(current)
			if r.checks.pending.Len() > 0 {
				latest = &streamProgress{current.delivery, r.Clock.Now()}
				latest.delivery.Body = nil
				r.recordProgress(&current.delivery)
			}
		}
	}
	for ; len(arrivals) > 0 && r.inbox.contains(arrivals[0].id); arrivals = arrivals[1:] {
		for _, target := range arrivals[0].replyTargets {
			r.sendReceipt(target, arrivals[0].summary)
		}
		r.arrivals.releaseArrival(arrivals[0])
		arrivals[0] = nil
	}
	r.arrivals.setArrivals(sender, arrivals)
	if len(arrivals) > 0 {
		arrivals[0].streamProgress = latest
		r.scheduleRequests(sender)
	}
}

// reserveSpace reports whether the inbox would take current after aheadBytes of other messages.
func (r *receiver) reserveSpace(current *arrival, aheadBytes int) bool {
	return r.inbox.reserveSpace(aheadBytes+current.sizeBytes, current.isUrgent) || r.canUseReserve(current)
}

// canUseReserve keeps the store's urgent reserve for a small mayday, or a small urgent message and a few small ones before it.
func (r *receiver) canUseReserve(current *arrival) bool {
	return current.isUrgent && current.sizeBytes <= store.MaxUrgentBytes && (current.isMayday || len(r.arrivals.bySender.Get(current.id.Sender)) <= 1+urgentPushRank)
}

// retryBuffered is called when a full inbox may have space again.
func (r *receiver) retryBuffered() {
	if r.inbox.isFull {
		for sender, arrivals := range r.arrivals.bySender.All() {
			r.acceptStream(sender, arrivals)
		}
	}
}

// handleAnnouncement records the messages that holder has, and always answers.
func (r *receiver) handleAnnouncement(holder mesh.NodeID, summaries []summary) {
	summaries = slices.DeleteFunc(summaries, func(s summary) bool { return s.recipient != r.Self.ID || !holder.IsDrone() && holder != s.id.Sender.ID })
	for index, described := range summaries {
		if r.inbox.contains(described.id) {
			// A backup announces only its first message, so the receipt covers all that are on disk.
			described.id.Sequence = max(described.id.Sequence, r.inbox.durable[described.id.Sender])
			r.sendReceipt(replyTarget{id: holder}, described)
		} else {
			r.recordAnnounced(holder, described)
		}
		if index == len(summaries)-1 || !described.hasSameStream(&summaries[index+1]) {
			r.acceptBuffered(described.id.Sender.ID)
			r.queueReply(holder, described.buildReply(verdictNoted))
		}
	}
}

func (r *receiver) recordAnnounced(holder mesh.NodeID, described summary) {
	recorded := r.arrivals.recordArrival(described, replyTarget{id: holder}, r.Clock.Now())
	if recorded == nil {
		return
	}
	recorded.wasAnnounced = true
	// A drone is preferred to the sender, whose one link also carries its submissions.
	if holder.IsDrone() || recorded.holder == 0 {
		recorded.holder, recorded.requestCount = holder, 0
	}
	if r.inbox.contains(recorded.predecessor) || r.arrivals.findArrival(recorded.predecessor) != nil {
		return
	}
	// The restart is a hint, so wrong clocks only cost time.
	answer, uptime := verdictBlocked, r.Clock.Now()-r.startedAt
	if uptime < slowMarkQueryDelay/2 || recorded.isReceived && uptime < r.Clock.WallTime().Sub(recorded.delivery.SentAt) {
		answer = verdictBlockedAfterRestart
	}
	r.queueReply(holder, described.buildReply(answer))
}

func (r *receiver) sendReceipt(target replyTarget, described summary) {
	receipt := described.buildReply(verdictDelivered)
	r.inbox.callWhenDurable(receipt.id, func() {
		if target.isFlood {
			receipt.isUrgent = false
			r.timers.ScheduleAfter(&timer.Timer{Fire: func() { r.queueReply(target.id, receipt) }}, r.drawDelay(floodReceiptSpread))
		} else {
			r.queueReply(target.id, receipt)
		}
	})
}

// queueReply adds reply to this tick's datagram for holder. A receipt replaces an earlier one of its stream.
func (r *receiver) queueReply(holder mesh.NodeID, reply summary) {
	queued := r.replies.Get(holder)
	if last := len(queued) - 1; last >= 0 && reply.verdict == verdictDelivered && queued[last].verdict == verdictDelivered && reply.hasSameStream(&queued[last]) {
		queued[last].id.Sequence, queued[last].isUrgent = max(queued[last].id.Sequence, reply.id.Sequence), queued[last].isUrgent || reply.isUrgent
		return
	}
	r.replies.Set(holder, append(queued, reply))
	r.timers.ScheduleWithin(&r.replyTimer, 0)
}

func (r *receiver) sendReplies() {
	for holder, replies := range r.replies.All() {
		r.replies.Delete(holder)
		r.sendSummaries(holder, kindReply, replies)
	}
}
