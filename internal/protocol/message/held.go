package message

import (
	"cmp"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/timer"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/protocol/custody"
)

const (
	// partnerDelay plus partnerTimeoutCount timeouts is how long the second custodian waits for the first one's receipt.
	partnerDelay = 700 * time.Millisecond
	// progressInterval limits the reports about a partly delivered message.
	progressInterval = 250 * time.Millisecond
)

// The receipts that release a partner's copy.
const (
	receiptDelivered byte = iota + 1 // every recipient has the message
	receiptRevoked                   // those that lack it are revoked
)

// heldMessage is the progress of a copy in custody toward its recipients. After a restart it is rebuilt from the copy and the marks.
type heldMessage struct {
	*envelope
	custodian         *Custodian
	copy              *custody.Copy // nil while it is postponed
	postponed         *custody.Item // the submission while it has no copy
	tasks             []*heldTask   // of the recipients that neither have the message nor are revoked
	delivered         wire.Bitmap   // by recipient index
	hasDeliveries     bool
	hasRevocations    bool
	isSenderWaiting   bool // the sender submitted the message here and has not been acknowledged
	isReleaseDeferred bool // for the sake of that acknowledgement
	reportTimer       timer.Timer
	notice            *thirdCopyNotice // nil before the third copy
	provenance
	firstPartner mesh.NodeID // that confirmed the copy, or 0
	isCarried    bool        // it came from a carrier, which learns of no receipt
	// recipientChargeBytes counts against the quota of each recipient of tasks. It is zero if custody charges the only one.
	recipientChargeBytes int64
}

// heldTask is the payload of a heldMessage for its recipient at index.
type heldTask struct {
	task
	message *heldMessage
	index   int
}

// holdMessage starts the delivery of e. added is nil if its copy is postponed.
func (c *Custodian) holdMessage(added *custody.Copy, e *envelope) *heldMessage {
	recipients := e.listRecipients()
	h := &heldMessage{envelope: e, custodian: c, copy: added, delivered: wire.NewBitmap(len(recipients))}
	c.held[e.id], h.reportTimer.Fire = h, h.reportProgress
	switch {
	case added == nil: // postponeCopy sets the provenance
	case added.IsRecovered():
		h.provenance, h.firstPartner = c.getRecoveredProvenance(), added.GetPartner()
	default:
		h.createdBy = added.GetCreationTime()
	}
	if added != nil && added.Destination == 0 {
		h.recipientChargeBytes = added.GetChargeBytes()
	}
	dueAt := c.Clock.Now() + h.getDelay()
	for index, recipient := range recipients {
		t := &heldTask{e.newTask(recipient), h, index}
		t.isBackup = h.isBackup()
		c.dispatcher.addTask(&t.task, t, dueAt)
		h.tasks = append(h.tasks, t)
		t.chargeRecipient(1)
	}
	h.countDeliveries(len(recipients))
	h.recordDeliveries(func(index int) bool { return c.marks.isDelivered(e.id, recipients[index]) })
	return h
}

func (h *heldMessage) isBackup() bool { return h.copy != nil && !h.copy.IsPrimary() }

func (h *heldMessage) isConfirmed() bool { return h.copy != nil && h.copy.IsConfirmed() }

// countDeliveries adds delta to the custodian's open deliveries.
func (h *heldMessage) countDeliveries(delta int) {
	if !h.hasAudience() {
		return
	}
	c := h.custodian
	c.deliveryCount += delta
	c.deliveryCounts[h.id.Sender] += delta
	if c.deliveryCounts[h.id.Sender] == 0 {
		delete(c.deliveryCounts, h.id.Sender)
	}
}

// getDelay returns how long this drone leaves the delivery to its partner.
func (h *heldMessage) getDelay() (delay time.Duration) {
	if h.isBackup() {
		delay = partnerDelay + partnerTimeoutCount*h.custodian.getTimeout()
	}
	return delay
}

func (t *heldTask) chargeRecipient(sign int64) {
	if h := t.message; h.recipientChargeBytes != 0 {
		h.custodian.custody.ChargeRecipient(t.recipient, sign*h.recipientChargeBytes)
	}
}

func (t *heldTask) getEnvelope() *envelope { return t.message.envelope }

func (t *heldTask) getPredecessor() ID {
	return t.message.custodian.marks.findPredecessor(t.message.envelope, t.recipient)
}

// getOffer counts a former partner, the drones that preceded this one, and a sender that is out of reach or has used a carrier, as holders that may have delivered the message.
func (t *heldTask) getOffer() offer {
	h := t.message
	isFirstPair := h.isConfirmed() && !h.copy.IsLaterCopy() && h.copy.GetPartner() == h.firstPartner
	offered := h.buildOffer(h.custodian.Clock, h.isCarried || !isFirstPair || !h.custodian.dispatcher.isReachable(h.id.Sender.ID))
	offered.wasPushed = h.postponed != nil && t.attemptCount > 0 || t.pushedAt != 0 && h.custodian.Clock.Now()-t.addedAt < minCheckedAge
	return offered
}

func (t *heldTask) finish(isDelivered bool) {
	h, c := t.message, t.message.custodian
	t.cancel()
	t.chargeRecipient(-1)
	h.tasks = deleteElement(h.tasks, 0, t)
	h.countDeliveries(-1)
	h.hasDeliveries, h.hasRevocations = h.hasDeliveries || isDelivered, h.hasRevocations || !isDelivered
	if isDelivered {
		c.marks.raiseMark(streamID{t.id.Sender, t.recipient}, h.getSpan(t.recipient))
		h.delivered.Add(t.index)
	}
	c.scheduleReport(&h.reportTimer, len(h.tasks))
}

// scheduleReport starts the timer of the report about a message that undeliveredCount recipients lack.
func (p *port) scheduleReport(reportTimer *timer.Timer, undeliveredCount int) {
	if undeliveredCount > 0 {
		p.timers.ScheduleWithin(reportTimer, progressInterval)
	} else {
		p.timers.ScheduleAfter(reportTimer, 0)
	}
}

func (h *heldMessage) recordDeliveries(isDelivered func(index int) bool) {
	for _, t := range slices.Clone(h.tasks) {
		if isDelivered(t.index) {
			t.finish(true)
		}
	}
}

// handleConfirmed fits the tasks to this drone's role in the new pair, and brings the partner up to date.
func (h *heldMessage) handleConfirmed(confirmed *custody.Copy) {
	h.copy, h.firstPartner = confirmed, cmp.Or(h.firstPartner, confirmed.GetPartner())
	for _, t := range h.tasks {
		if confirmed.IsPrimary() {
			t.takeResponsibility(h.getDelay())
		} else {
			t.isBackup = true
		}
	}
	if c := h.custodian; c.getPath().heldDelay == 0 { // elsewhere only a receipt shows that the shared channel is free again
		c.leaveWindow(c.queue.admitted.Get(h.id), true)
	}
	if h.isSenderWaiting {
		h.custodian.timers.ScheduleAfter(&h.reportTimer, 0)
	} else if h.hasDeliveries && len(h.tasks) > 0 {
		h.sendReport(confirmed.GetPartner(), 0)
	}
	h.sendMarksToPartner()
}

func (h *heldMessage) handleRemoved(isDelivered bool) {
	h.recordDeliveries(func(int) bool { return isDelivered })
	if isDelivered && (h.isSenderWaiting || h.copy.IsPrimary()) { // the drone that delivered it may have been cut off from the sender
		h.sendReport(h.id.Sender.ID, 0)
	} else if h.isSenderWaiting {
		c := h.custodian
		c.sendRefusal(h.envelope, causeCopyDropped)
		// The partner may be in an earlier pair, whose acknowledgement was lost. Every further submission would then end like this one.
		if partner := h.copy.GetPartner(); partner != 0 {
			c.sendDatagram(partner, h.urgent, appendID(c.beginDatagram(kindProgressQuery), h.id))
		}
	}
	h.dropMessage()
}

func (h *heldMessage) dropMessage() {
	c := h.custodian
	c.marks.writeDirtyPages()
	for _, t := range h.tasks {
		t.cancel()
		t.chargeRecipient(-1)
	}
	h.recipientChargeBytes = 0
	c.timers.Cancel(&h.reportTimer)
	h.cancelThirdCopyNotice()
	h.postponed = nil
	c.endAdmission(h.id, true)
	delete(c.held, h.id)
	h.countDeliveries(-len(h.tasks))
}

func (h *heldMessage) sendReport(destination, partner mesh.NodeID) {
	c := h.custodian
	c.sendReport(destination, h.urgent && destination.IsHandheld(), report{h.id, partner, h.delivered, c.getGrant(h.id.Sender.ID), c.getFeedbackTimeout(false)})
}

// reportProgress tells the sender what is stored and delivered, and releases a copy that no recipient waits for.
func (h *heldMessage) reportProgress() {
	c := h.custodian
	var partner mesh.NodeID
	if h.isConfirmed() {
		if h.isSenderWaiting {
			c.acknowledgedCount++
		}
		partner, h.isSenderWaiting = h.copy.GetPartner(), false
	}
	if len(h.tasks) == 0 && h.isSenderWaiting && !h.isReleaseDeferred {
		h.isReleaseDeferred = true
		c.timers.ScheduleAfter(&h.reportTimer, maxPathTimeout)
		return
	}
	h.sendReport(h.id.Sender.ID, partner)
	if len(h.tasks) > 0 {
		if partner != 0 && h.hasDeliveries && h.copy.IsPrimary() {
			h.sendReport(partner, 0)
		}
		return
	}
	receipt := receiptDelivered
	if h.hasRevocations {
		c.Counters["message_released_for_revocation"]++
		receipt = receiptRevoked
	}
	h.dropMessage()
	if h.copy != nil {
		c.custody.Release(h.copy.ID, []byte{receipt})
		return
	}
	c.Counters["message_copies_avoided"]++
	c.custody.RecordReceipt(h.id.String(), []byte{receipt})
}
