package link

import (
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/radio"
)

// On a shared channel a frame costs far more than its bytes, and the radio divides the channel, retries, and joins the
// packets that wait for one receiver into one frame. burstTransport therefore paces nothing: it holds datagrams until
// a frame is worth its cost, and then hands the radio all of them. See journal/burst-transport.md.
const (
	// The bytes in flight. A window of bulk fills two of the largest frames, so that one is sent while the other is acknowledged.
	bulkWindowBytes, urgentWindowBytes, fullBatchesPerWindow = 160 << 10, 160 << 10, 8
	// collapsedWindowBytes replaces the window of batches while the channel has collapsed.
	collapsedWindowBytes = 1 << 10
	// maxVoiceCount bounds the segments in flight in laneVoice, in which each costs a frame.
	maxVoiceCount = 3
	// maxVoiceBytes leaves room for the headers of the frames and for an acknowledgement.
	maxVoiceBytes = maxSegmentBytes - 100
	// fullBurstBytes end the hold of bulk.
	fullBurstBytes = 48 << 10
	// The acknowledgement delays of a shared channel without load.
	minUrgentAckDelay, minBulkAckDelay, minBatchAckDelay = 10 * time.Millisecond, 30 * time.Millisecond, 110 * time.Millisecond
	// promptAckDelay is the longest delay of an acknowledgement that takes a fast lane. It covers all but those of batches.
	promptAckDelay = 100 * time.Millisecond
	// backgroundTurn is the number of segments in laneBulk of which ClassBackground gets one against ClassBulk.
	backgroundTurn = int(1 / backgroundWeight)
)

// lane is one queue of a radio. It delivers the packets for one neighbor in order.
type lane uint8

const (
	laneVoice lane = iota // single urgent packets, probes and prompt acknowledgements; never aggregated
	laneFast              // several urgent packets, and batches that cannot wait
	laneBatch
	laneBulk
	laneThird // added to one of the above, it selects the same queue of the third radio

	laneThirdVoice, laneThirdBulk, laneCount = laneThird + laneVoice, laneThird + laneBulk, 2 * laneThird
)

func (l lane) isThird() bool { return l >= laneThird }

func (l lane) isBulk() bool { return l%laneThird == laneBulk }

func (l lane) getCategory() radio.Category {
	return [...]radio.Category{
		laneVoice: radio.CategoryVoice, laneFast: radio.CategoryVideo, laneBatch: radio.CategoryBestEffort, laneBulk: radio.CategoryBackground,
	}[l%laneThird]
}

// getBytesInFlight sums l on both radios.
func (b *burstTransport) getBytesInFlight(l lane) int {
	return b.session.sender.lanes[l].airBytes + b.session.sender.lanes[laneThird+l].airBytes
}

// burstTransport is the transport of a link on a shared channel.
type burstTransport struct {
	*Neighbor
	policy *holdPolicy
	// The datagrams that wait for a batch: the time of the first, their number, and the sum of their times after the first.
	heldTime, heldOffsetSum time.Duration
	heldCount               int
	holdEndTime             time.Duration // see Neighbor.ShortenHold
	deferredTime            time.Duration // by which the datagrams leave that start no frame of their own
	bulkHeldTime            time.Duration
	bulkSegmentCount        int
	promptCount             int // of the queued urgent datagrams, without those of DeferAcknowledgement

	ackTime     time.Duration // when the latest acknowledgement arrived
	delays      [laneCount]delayEstimator
	segmentLoss float64
	isOffered   bool // the datagrams, in the present series of probes
	offerTime   time.Duration
	failures    failureReports
	meter       burstMeter
	third       thirdPath
}

func newBurstTransport(n *Neighbor) *burstTransport {
	return &burstTransport{Neighbor: n, policy: n.radio.getHoldPolicy(), deferredTime: mesh.Never, holdEndTime: mesh.Never}
}

func (b *burstTransport) recordDatagram(class mesh.Class) {
	now := b.local.now
	switch {
	case class == mesh.ClassUrgent:
		b.promptCount++
	case class == mesh.ClassBulk || class == mesh.ClassBackground && b.queues[class].head != nil:
		if !b.hasBulk() {
			b.bulkHeldTime = now
		}
	case class == mesh.ClassBackground || class == mesh.ClassDeferred && b.radio.kind == InterfaceAccess:
		b.deferredTime = min(b.deferredTime, now+b.radio.contention.getWait(b.policy.deferral))
	case b.heldCount == 0:
		b.heldTime, b.heldOffsetSum, b.heldCount = now, 0, 1
	default:
		b.heldOffsetSum, b.heldCount = b.heldOffsetSum+now-b.heldTime, b.heldCount+1
	}
	b.serveBy(now)
}

// ShortenHold makes the datagrams that wait for a batch on a shared channel leave within share of the usual hold from now.
func (n *Neighbor) ShortenHold(share float64) {
	if b, isShared := n.transport.(*burstTransport); isShared && b.heldCount > 0 {
		b.holdEndTime = min(b.holdEndTime, b.local.now+time.Duration(share*float64(b.getHold())))
		b.serveBy(b.holdEndTime)
	}
}

// DeferAcknowledgement lets the neighbor acknowledge the urgent datagram that Send has just queued later, so that on a full channel
// the acknowledgement more often shares a frame. The link then detects a blockage that much later.
func (n *Neighbor) DeferAcknowledgement() {
	if b, isShared := n.transport.(*burstTransport); isShared {
		b.promptCount--
	}
}

// hasBulk reports whether datagrams wait for laneBulk. Less than a packet of ClassBackground joins a batch instead.
func (b *burstTransport) hasBulk() bool {
	return b.queues[mesh.ClassBulk].head != nil || b.GetBacklog(mesh.ClassBackground) > PacketDatagramBytes
}

func (b *burstTransport) hasSmallBackground() bool {
	return b.queues[mesh.ClassBackground].head != nil && b.GetBacklog(mesh.ClassBackground) <= PacketDatagramBytes
}

func (b *burstTransport) hasBatch() bool {
	return b.queues[mesh.ClassControl].head != nil || b.hasDatagramFor(mesh.ClassMessage) || b.hasSmallBackground()
}

func (b *burstTransport) transmitPackets() time.Duration {
	if b.session == nil {
		return mesh.Never
	}
	b.readSurveys()
	dueTime, r := mesh.Never, &b.session.receiver
	if b.third.isCalled {
		b.third.isCalled = false
		b.sendBarePacket(0, laneThirdVoice)
	}
	if b.isUp && !b.isStalled() {
		b.resendLostSegments()
		b.sendUrgent()
		// An unanswered frame occupies its lane for all neighbors, so a link that awaits an answer gets no more.
		if b.silentProbeCount == 0 {
			dueTime = min(b.sendBatch(), b.sendBulk())
		}
	}
	dueTime = min(dueTime, b.runTimers())
	if r.isAckPending && b.local.now >= r.ackTime {
		selected := b.third.getAnswerLane()
		if !r.isAckPrompt {
			selected = b.selectRadio() + laneBatch
		}
		b.sendBarePacket(0, selected)
	}
	if r.isAckPending {
		dueTime = min(dueTime, r.ackTime)
	}
	return dueTime
}

func (b *burstTransport) getUrgentAckDelay(selected lane) time.Duration {
	return max(minUrgentAckDelay, b.getContention(selected).getWait(b.policy.urgentAckDelay))
}

func (b *burstTransport) getBulkAckDelay(selected lane) time.Duration {
	return max(minBulkAckDelay, b.getContention(selected).getWait(b.policy.bulkAckDelay))
}

// sendUrgent sends ClassUrgent. The held datagrams share its frame, and so need none of their own.
func (b *burstTransport) sendUrgent() {
	s, q := &b.session.sender, &b.queues[mesh.ClassUrgent]
	if q.head == nil {
		return
	}
	selected := b.selectRadio() + laneFast
	byteCount := q.backlogBytes + q.length*frameHeaderBytes + b.getMessageBacklog() + b.GetBacklog(mesh.ClassControl)
	if byteCount <= maxVoiceBytes && s.lanes[laneVoice].segmentCount+s.lanes[laneThirdVoice].segmentCount < maxVoiceCount {
		selected = b.selectRadio() + laneVoice
	}
	ackDelay := b.getUrgentAckDelay(selected)
	if b.promptCount == 0 {
		ackDelay += b.getContention(selected).getWait(b.policy.signalAckDelay)
	}
	for d := q.head; d != nil && ackDelay > 0; d = d.next {
		if d.isRedundant { // the radio repeats it instead
			ackDelay = 0
		}
	}
	for q.head != nil && s.canAddSegment(mesh.ClassUrgent) && b.getBytesInFlight(laneFast) < urgentWindowBytes {
		content := s.addSegment(mesh.ClassUrgent, b.local.now)
		s.fillSegment(content, q)
		if q.head == nil {
			b.fillBatchSegment(content)
			b.promptCount = 0
		}
		b.sendOnLane(content, selected, ackDelay)
	}
	if selected%laneThird == laneFast && b.canSendBatch() {
		b.flushBatch(selected)
	}
}

func (b *burstTransport) fillBatchSegment(content *segment) {
	s := &b.session.sender
	content.controlBytes = s.fillSegment(content, &b.queues[mesh.ClassControl])
	if b.hasSmallBackground() {
		s.fillSegment(content, &b.queues[mesh.ClassBackground])
	}
	b.fillMessageSegment(content, s)
	b.resetHolds()
}

func (b *burstTransport) resetHolds() {
	if !b.hasBatch() {
		b.heldCount, b.deferredTime, b.holdEndTime = 0, mesh.Never, mesh.Never
	}
}

// getBatchTime returns when the held datagrams leave.
func (b *burstTransport) getBatchTime() time.Duration {
	hold, dueTime := b.getHold(), b.deferredTime
	switch {
	case b.getMessageBacklog() >= b.policy.fullBatchBytes:
		return b.local.now
	case b.heldCount > 0:
		dueTime = min(dueTime, b.holdEndTime, b.heldTime+min(hold, (time.Duration(b.policy.holdsPerFrame)*hold+b.heldOffsetSum)/time.Duration(b.heldCount)))
	case dueTime == mesh.Never || b.queues[mesh.ClassControl].head != nil: // recordDatagram sees no beacon or requeued datagram
		return b.local.now
	}
	if r := &b.session.receiver; r.isAckPending && (!r.isAckPrompt || !b.third.isAnswerDue) {
		return min(dueTime, r.ackTime)
	}
	return dueTime
}

func (b *burstTransport) getBatchWindowBytes() int {
	return fullBatchesPerWindow * b.policy.fullBatchBytes
}

func (b *burstTransport) getBatchBytesInFlight() int {
	return b.getBytesInFlight(laneBatch) + b.getBytesInFlight(laneFast)
}

// canSendBatch leaves laneBatch a window of its own, so that a standing queue of ClassUrgent excludes no other class.
func (b *burstTransport) canSendBatch() bool {
	s := &b.session.sender
	if b.getBatchBytesInFlight() >= collapsedWindowBytes && s.lanes[laneBatch].segmentCount > 0 && b.radio.isCollapsed() {
		return false
	}
	return b.hasBatch() && s.canAddSegment(mesh.ClassMessage) && (b.getBatchBytesInFlight() < b.getBatchWindowBytes() || b.getBytesInFlight(laneBatch) < b.policy.fullBatchBytes)
}

// sendBatch sends the held datagrams if they are due, and otherwise returns when they are.
func (b *burstTransport) sendBatch() time.Duration {
	if !b.canSendBatch() {
		return mesh.Never
	}
	if dueTime := b.getBatchTime(); b.local.now < dueTime {
		return dueTime
	}
	b.radio.advanceUnicastBeacon()
	if b.third.marginDB > 0 && !b.isThirdBulkOnly() {
		b.discoverThird()
	}
	first, r := b.selectRadio(), &b.session.receiver
	if b.radio.kind == InterfaceAccess && b.getMessageBacklog() >= b.policy.fullBatchBytes || r.isAckPending && r.isAckPrompt {
		b.flushBatch(first + laneFast)
	} else {
		b.flushBatch(first + laneBatch)
	}
	return mesh.Never
}

func (b *burstTransport) flushBatch(selected lane) {
	s, now := &b.session.sender, b.local.now
	ackDelay := max(minBatchAckDelay, b.radio.contention.getWait(b.policy.ackDelay))
	for b.canSendBatch() {
		if b.getBatchBytesInFlight() >= b.getBatchWindowBytes() {
			selected = b.selectRadio() + laneBatch
		}
		class := mesh.ClassMessage
		if !b.hasDatagramFor(class) {
			class = mesh.ClassControl
		}
		content := s.addSegment(class, now)
		b.fillBatchSegment(content)
		if b.getBatchBytesInFlight() > b.getBatchWindowBytes()/2 {
			ackDelay = b.getUrgentAckDelay(selected)
		}
		b.sendOnLane(content, selected, ackDelay)
	}
	if b.session.receiver.isAckPending { // it did not fit, and still shares the frame
		b.sendBarePacket(0, selected)
	}
}

// sendBulk sends a burst if one is due, and otherwise returns when it is.
func (b *burstTransport) sendBulk() time.Duration {
	s, now := &b.session.sender, b.local.now
	if !b.hasBulk() {
		return mesh.Never
	}
	b.discoverThird()
	selected := b.selectBulkLane()
	inFlight, windowBytes := &s.lanes[selected], b.getBulkWindowBytes(selected)
	backlogBytes := b.GetBacklog(mesh.ClassBulk) + b.GetBacklog(mesh.ClassBackground)
	if dueTime := b.bulkHeldTime + b.getContention(selected).getWait(b.policy.bulkHold); now < dueTime && backlogBytes < fullBurstBytes {
		return dueTime
	}
	for (b.hasBulk() || b.hasSmallBackground()) && b.getBytesInFlight(laneBulk) < windowBytes && s.canAddSegment(mesh.ClassBulk) {
		class := mesh.ClassBulk
		b.bulkSegmentCount++
		if b.queues[class].head == nil || b.queues[mesh.ClassBackground].head != nil && b.bulkSegmentCount%backgroundTurn == 0 {
			class = mesh.ClassBackground
		}
		content, ackDelay := s.addSegment(class, now), b.getBulkAckDelay(selected)
		s.fillSegment(content, &b.queues[class])
		// A flow that fills its window needs an acknowledgement for each half of it.
		inFlight.unrequestedBytes += content.getAirBytes()
		if sentBytes := b.getBytesInFlight(laneBulk) + content.getAirBytes(); inFlight.unrequestedBytes > windowBytes/2 && sentBytes+b.GetBacklog(class) > windowBytes {
			inFlight.unrequestedBytes, ackDelay = 0, 0
		}
		b.sendOnLane(content, selected, ackDelay)
	}
	b.resetHolds()
	return mesh.Never
}

// sendOnLane transmits content, which is new or lost.
func (b *burstTransport) sendOnLane(content *segment, selected lane, ackDelay time.Duration) {
	s, now := &b.session.sender, b.local.now
	s.lostCount--
	content.removeWithdrawnFrames()
	content.isLost, content.lane, content.ackDelay = false, selected, ackDelay
	content.sentTime, content.departureTime, content.packetNumber = now, now, b.session.packetNumber+1
	if selected.isBulk() && s.lanes[selected].segmentCount == 0 {
		b.getMeter(selected).startSpan(now + b.getMeanDelay(laneVoice))
	}
	s.lanes[selected].addSegment(content)
	b.radio.recordClass(content.class)
	b.sendContent(content)
}

func (b *burstTransport) sendContent(content *segment) {
	// An acknowledgement would wait behind the whole burst.
	packet, flags := b.beginPacket(0, content, !content.lane.isBulk())
	marking := radio.Marking{Category: content.lane.getCategory(), Kind: radio.GetKind(content.class), ControlBytes: content.controlBytes}
	b.sealAndSend(packet, flags, content, b.getAddress(content.lane), marking)
}

// sendBarePacket transmits the pending acknowledgement, or a probe if flags has flagAckNow.
func (b *burstTransport) sendBarePacket(flags byte, selected lane) {
	b.sendBarePacketTo(b.getAddress(selected), flags, selected)
}

func (b *burstTransport) sendBarePacketTo(address radio.Address, flags byte, selected lane) {
	marking := radio.Marking{Category: selected.getCategory(), Kind: radio.KindAcknowledgement}
	// A broadcast is often lost, and must leave room for its header.
	packet, flags := b.beginPacket(flags, nil, address == b.getAddress(selected))
	b.sealAndSend(packet, flags, nil, address, marking)
}
