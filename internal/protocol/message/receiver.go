package message

import (
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/ordered"
	"github.com/vuhara/swarmnet/internal/base/timer"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/protocol/allhands"
	"github.com/vuhara/swarmnet/internal/protocol/duplicate"
	"github.com/vuhara/swarmnet/internal/store"
)

// receiver authenticates incoming messages, orders them, drops duplicates and sends receipts.
type receiver struct {
	*port
	inbox      *inbox
	arrivals   reorderBuffer
	requests   requestWindow
	inflow     inflow
	replies    ordered.Map[mesh.NodeID, []summary] // by holder, to be sent in this tick
	replyTimer timer.Timer
	startedAt  time.Duration
	checks     streamChecks
	diskLoss
	backlogProgress

	buildRepeatBody RepeatBuilder
}

func newReceiver(p *port, box *inbox) *receiver {
	r := &receiver{port: p, inbox: box, startedAt: p.Clock.Now(), requests: requestWindow{window: newWindow(p)}, buildRepeatBody: getOriginalBody}
	r.requests.timer.Fire, r.requests.expiryTimer.Fire, r.replyTimer.Fire = r.requestMessages, r.expireRequests, r.sendReplies
	r.inflow, r.backlogProgress = newInflow(r.startedAt), newBacklogProgress(r.startedAt)
	r.diskLoss = diskLoss{startCounter: p.Run.Counter, lostSpans: map[mesh.Peer]spanSet{}}
	r.checks.isStarted, r.checks.queryTimer.Fire, r.checks.retryTimer.Fire = map[mesh.Peer]bool{}, r.sendChecks, r.retryChecked
	return r
}

func (r *receiver) handleDelivery(origin replyTarget, reader *wire.Reader) error {
	fields, pathLoad := cutPathLoad(reader)
	offered, e := readOffer(fields), readDelivery(fields, r.Self.ID)
	if fields.Err() != nil {
		return wire.ErrMalformed
	}
	r.recordDelivery(origin.id, deliverySample{pathLoad, offered.age})
	r.adoptFeedbackTimeout(origin.id, offered.feedbackTimeout)
	return r.takeEnvelope(origin, e, offered, false)
}

// takeEnvelope takes a message. isPredecessorDelivered is a drone's word that a disk of this handheld has had envelope.predecessor.
func (r *receiver) takeEnvelope(origin replyTarget, e *envelope, offered offer, isPredecessorDelivered bool) error {
	if !e.isAddressedTo(r.Self.ID) || !origin.id.IsDrone() && origin.id != e.id.Sender.ID {
		return wire.ErrMalformed
	}
	own := e.getSlot(r.Self.ID)
	described := summary{recipient: r.Self.ID, id: e.id, predecessor: own.predecessor, isUrgent: e.urgent, isMayday: e.isMayday, offer: offered}
	if isPredecessorDelivered && own.predecessor == e.predecessor {
		described.predecessor = ID{}
	}
	r.completeRequest(e.id, origin.id)
	if r.inbox.contains(e.id) {
		r.Counters["message_duplicates"]++
		r.sendReceipt(origin, described)
		return nil
	}
	plaintext, err := r.unsealEnvelope(e, own)
	if announced := r.arrivals.findArrival(e.id); announced != nil {
		announced.lacksGroupKey = err != nil && e.hasAudience() && r.keyring.IsGroupKeyOutdated()
	}
	reader, delivery := wire.NewReader(plaintext), Delivery{ID: e.id}
	delivery.Content, delivery.SentAt = readContent(reader)
	if e.hasShortSeal {
		delivery.senderRun = readShortRun(reader, e.id)
	} else if e.starts != nil {
		delivery.senderRun = readSenderRun(reader)
	}
	if err != nil || reader.Err() != nil {
		return wire.ErrMalformed
	}
	recorded := r.arrivals.recordArrival(described, origin, r.Clock.Now())
	if recorded == nil || recorded.isReceived {
		return nil
	}
	recorded.isReceived, recorded.delivery, recorded.holder, recorded.sizeBytes = true, delivery, origin.id, len(plaintext)
	recorded.isMayday = e.isMayday // unlike an announcement, the envelope is authenticated
	recorded.sealedPredecessor, recorded.spanStart = own.predecessor, e.getSpan(r.Self.ID).after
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
		r.listEarlyEntries(handheld, nil)
		for sender, arrivals := range r.arrivals.bySender.All() {
			if sender.ID == handheld {
				r.acceptStream(sender, arrivals)
			}
		}
		isChanged = previousCount != r.arrivals.arrivalCount
	}
}

// acceptStream takes what it can of arrivals, and sends the receipts of all that the inbox contains.
func (r *receiver) acceptStream(sender mesh.Peer, arrivals []*arrival) {
	// A sender that has lost records cannot name them, but a drone may be offering them.
	isEarlierOffered := false
	for _, current := range arrivals {
		if current.isReceived && (!isEarlierOffered || current.isMayday) && !r.inbox.contains(current.id) && r.isNext(current) && !r.isCheckPending(current) &&
			r.listPrecedingEntries(current) && (r.reserveSpace(current, 0) || r.inbox.chargeAllowances(&current.delivery, current.sizeBytes)) {
			r.appendArrival(current)
		}
		isEarlierOffered = isEarlierOffered || current.holder.IsDrone() && !current.lacksGroupKey && !r.inbox.contains(current.id) && r.isNext(current)
	}
	remaining := arrivals[:0]
	for _, current := range arrivals {
		if !r.inbox.contains(current.id) {
			remaining = append(remaining, current)
			continue
		}
		for _, target := range current.replyTargets {
			r.sendReceipt(target, current.summary)
		}
		r.arrivals.releaseArrival(current)
	}
	clear(arrivals[len(remaining):])
	r.arrivals.setArrivals(sender, remaining)
	if len(remaining) > 0 {
		r.scheduleRequests(sender)
	}
}

// listPrecedingEntries reports whether no early entry has to join the list before current.
func (r *receiver) listPrecedingEntries(current *arrival) bool {
	return r.inbox.early.Len() == 0 || current.delivery.IsRepeat || r.selectFlag(current) != "" || r.listEarlyEntries(current.id.Sender.ID, current)
}

// selectFlag returns the flag of current, which is received and next.
func (r *receiver) selectFlag(current *arrival) Flag {
	isLate := r.inbox.isBehindList(&current.delivery, current.provenance) || r.isBehindLostList(current)
	switch {
	case r.isKnownRepeat(current) || isLate && r.isLikelyRepeat(current):
		return FlagMaybeRepeat
	case current.delivery.IsRepeat: // it is beside the list anyway
		return ""
	case isLate:
		return FlagLate
	case r.isEarly(current):
		return FlagEarly
	}
	return ""
}

// appendArrival takes current, which is next. If the store refuses a mayday together with other messages,
// it is written again without them, as a repeat if its predecessor was among them.
func (r *receiver) appendArrival(current *arrival) {
	r.saveDiskLoss()
	delivery, isEarly := current.delivery, r.isEarly(current)
	delivery.Flag, delivery.PredatesDisk = r.selectFlag(current), r.predatesDisk(current)
	delivery.MayBeRepeat = delivery.Flag != FlagMaybeRepeat && r.mayBeRepeat(current)
	if !delivery.IsRepeat && !isEarly && !r.inbox.isBehindList(&delivery, current.provenance) {
		r.inbox.advancePosition(&delivery, current.provenance)
	}
	r.recordProgress(current, isEarly)
	r.inbox.takeMessage(current.id, current.spanStart, delivery.Flag == FlagEarly)
	if delivery.IsRepeat && r.inbox.hasEqualRepeat(&delivery) {
		return
	}
	if delivery.Flag != "" {
		r.Counters["message_"+string(delivery.Flag)]++
	}
	if delivery.Flag == FlagEarly {
		r.inbox.holdEarly(&earlyEntry{current.id, r.selectAwaited(current), delivery.senderRun, delivery.SenderPhone, r.inbox.nextCursor})
	}
	var retryMayday func()
	if current.isMayday {
		mayday := *current // releaseArrival discards the body
		retryMayday = func() {
			if r.isNext(&mayday) && r.listPrecedingEntries(&mayday) {
				r.appendArrival(&mayday)
			} else if r.isBlockedMayday(&mayday, 0) {
				r.appendLocalRepeat(&mayday)
			}
		}
	}
	r.inbox.appendDelivery(delivery, r.canUseReserve(current), retryMayday)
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
	if len(summaries) > 0 {
		r.adoptFeedbackTimeout(holder, summaries[0].offer.feedbackTimeout)
	}
	for index, described := range summaries {
		if r.inbox.contains(described.id) {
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
	recorded.wasAnnounced = recorded.wasAnnounced || !described.offer.wasPushed
	// A drone is preferred to the sender, whose one link also carries its submissions.
	if holder.IsDrone() || recorded.holder == 0 {
		recorded.holder, recorded.requestCount = holder, 0
	}
	if r.inbox.hasPassed(recorded.predecessor) || r.arrivals.findArrival(recorded.predecessor) != nil {
		return
	}
	answer := verdictBlocked
	if r.Clock.Now()-r.startedAt < slowMarkQueryDelay/2 || recorded.createdBy < r.startedAt {
		answer = verdictBlockedAfterRestart
	}
	r.queueReply(holder, described.buildReply(answer))
}

// sendReceipt names the taken message described, with all that adjoin it. It sends none while another device runs this handheld's key:
// the holders then keep the message, and the device that stays on gets it.
func (r *receiver) sendReceipt(target replyTarget, described summary) {
	if !duplicate.AllowsReceipts(r.Environment) && described.id.Sender.ID != r.Self.ID {
		r.queueReply(target.id, described.buildReply(verdictWithheld))
		return
	}
	taken, _ := r.inbox.streams[described.id.Sender].taken.findSpan(described.id.Sequence)
	receipt := buildReceipt(described.getStream(), taken)
	receipt.isUrgent = described.isUrgent
	r.inbox.callWhenDurable(func() {
		if target.isLog {
			r.log.Acknowledge(target.id, allhands.ID(described.id))
		} else {
			r.queueReply(target.id, receipt)
		}
	})
}

// queueReply adds reply to this tick's datagram for holder. A receipt joins the previous one if their spans touch.
func (r *receiver) queueReply(holder mesh.NodeID, reply summary) {
	queued := r.replies.Get(holder)
	if last := len(queued) - 1; last >= 0 && reply.verdict == verdictDelivered && queued[last].verdict == verdictDelivered && reply.hasSameStream(&queued[last]) &&
		reply.getSpan().touches(queued[last].getSpan()) {
		isUrgent := queued[last].isUrgent || reply.isUrgent
		queued[last] = buildReceipt(reply.getStream(), reply.getSpan().unite(queued[last].getSpan()))
		queued[last].isUrgent = isUrgent
		return
	}
	r.replies.Set(holder, append(queued, reply))
	r.timers.ScheduleWithin(&r.replyTimer, 0)
}

func (r *receiver) sendReplies() {
	for holder, replies := range r.replies.All() {
		r.replies.Delete(holder)
		if hasOnlyReceipts(replies) && len(replies) <= maxSummaryCount {
			r.sendConfirmation(holder, hasUrgent(replies), appendReceipts(r.beginDatagram(kindReceipt), replies, r.getFeedback(holder)))
		} else {
			r.sendSummaries(holder, kindReply, replies)
		}
	}
}
