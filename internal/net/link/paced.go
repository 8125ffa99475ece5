package link

import (
	"math"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/radio"
)

// pacedTransport is the transport of a link whose radio gives no channel survey. It paces each packet by the
// scheduler, the congestion window and the grants.
type pacedTransport struct{ *Neighbor }

func (n pacedTransport) recordDatagram(class mesh.Class) {
	if n.queues[getQueueClass(class)].head == nil {
		n.serveBy(n.local.now)
	}
}

func (n pacedTransport) isStalled() bool { return n.hasSilentProbes() }

func (n pacedTransport) isBroken() bool { return n.hasFailedProbes() }

func (n pacedTransport) getBytesPerSecond() float64 {
	loss := n.loss
	if n.outgoing.isListed { // it may include the drops of this flow's queue
		loss = min(loss, n.window.startLoss+lossMargin)
	}
	return max(min(n.window.getCapacity(n.local.now), n.radio.getCapacity()), n.radio.trialRate) * (1 - loss) * payloadShare
}

func (n pacedTransport) describeLink(now time.Duration, description *mesh.Link) {
	rate, grant := n.getBytesPerSecond(), min(n.radio.getGrant(&n.outgoing), n.getRemoteGrant())
	queueDelay := max(0, n.pace.getDelay(now), n.radio.airtime.getDelay(now)) +
		getAirtime(float64(n.GetBacklog(mesh.ClassUrgent)+n.getMessageBacklog()), max(rate, minRate))
	description.Loss, description.BytesPerSecond, description.GrantedBytesPerSecond = n.loss, rate, min(rate, grant*(1-n.loss)*payloadShare)
	description.RadioBytesPerSecond = max(n.radio.getCapacity(), n.radio.trialRate) * payloadShare
	description.RoundTrip, description.QueueDelay = n.roundTrip.getMean(), queueDelay
	description.Timeout = timeoutAttemptCount*n.getRetransmissionTimeout() + 2*n.getSpike()
	description.IsBusy = n.isRadioSaturated() || queueDelay+n.excessDelay-n.roundTrip.getJitter() > busyDelay || n.lag > busyDelay || n.stall > maxSpike
	description.IsSuspect = n.isStalled() || description.Silence > n.beaconInterval*13/4+n.getStall()
}

func (n pacedTransport) recordArrival(packet *radio.Packet, timestamp uint16) {
	now, r := n.local.now, n.radio
	offset := encodeTimestamp(now) - timestamp
	if n.baseline.sampleTime <= r.rebaseTime {
		n.baseline = delayBaseline{}
	}
	window := baselineWindow
	if len(r.flows) > 1 {
		window = contendedBaselineWindow
	}
	if !n.local.mayHaveWrappedDelays {
		n.excessDelay = n.baseline.addSample(now, offset, window)
		n.roundTrip.observeOffset(now, offset)
	}
	if spike := min(n.excessDelay-n.roundTrip.getJitter(), maxSpike); spike > max(r.peakDelay.value, busyDelay/2) {
		r.peakDelay.addSample(now, spike, peakDelayHalfLife)
	}
	airBytes := getAirBytes(packet.Data)
	if len(r.flows) > 0 {
		r.sampler.recordDelay(n.heardTime, n.excessDelay, n.roundTrip.getJitter())
		n.incoming.recordDelay(n.excessDelay)
		r.sampler.recordDelivery(airBytes, n.loss)
	}
}

func (n pacedTransport) recordPacketNumber(advance int32, airBytes int) {
	switch {
	case advance <= 0:
		n.loss, n.session.receiver.hasReordered = max(0, n.loss-packetLossWeight), true // it was counted as lost
	case n.isUp:
		n.radio.sampler.lostBytes += float64(advance-1) * float64(airBytes)
		n.recordLoss(uint32(advance-1), packetLossWeight)
	}
}

func (n pacedTransport) processBody(content *body, airBytes int) {
	now := n.local.now
	if content.flags&flagAck != 0 {
		n.processAck(&content.ack, content.timestamp)
	}
	if content.getClass() < mesh.ClassBulk && content.flags&flagRate == 0 {
		n.radio.otherRate.addBytes(now, airBytes)
	}
	if content.flags&flagRate != 0 {
		n.radio.recordFlow(&n.incoming, airBytes, flowReport{content.rate, content.flags&flagGrantLimited != 0, content.flags&flagEnding != 0})
		if n.outgoing.getUsedRate(now) == 0 && math.Abs(content.capacity-n.window.getCapacity(now)) > rateUnit {
			n.window.setCapacity(now, content.capacity)
			n.radio.recordLinkCapacity(content.capacity)
		}
	}
}

// sendPacket transmits a data packet with the pending acknowledgement, if it fits, and with content, which may be nil.
func (n *Neighbor) sendPacket(flags byte, content *segment, isControl bool) {
	packet, flags := n.beginPacket(flags, content, true)
	if content != nil && (content.class == mesh.ClassBulk || content.class == n.getFlowClass()) {
		rate, flowFlags := n.chargeBulk(content.getAirBytes(), n.session.sender.lostCount > 0)
		flags |= flagRate | flowFlags
		packet = appendRate(appendRate(packet, rate), n.window.getCapacity(n.local.now))
	}
	marking := radio.Marking{Kind: getPacketKind(content, isControl)}
	if content != nil {
		marking.ControlBytes = content.controlBytes
	} else if isControl {
		marking.ControlBytes = radio.MTU
	}
	length := n.sealAndSend(packet, flags, content, n.address, marking)
	n.chargePacket(length+radio.PacketOverheadBytes, min(marking.ControlBytes, length), content)
}

// getPacketKind names a packet by the most urgent class in content, which may be nil.
func getPacketKind(content *segment, isControl bool) radio.Kind {
	switch {
	case content != nil:
		return radio.GetKind(content.class)
	case isControl:
		return radio.KindControl
	}
	return radio.KindAcknowledgement
}

func (n *Neighbor) chargePacket(airBytes, controlBytes int, content *segment) {
	now, r := n.local.now, n.radio
	if gap := -n.pace.getDelay(now); gap > minSampleSpan {
		n.window.idleDuration += gap
	}
	if content == nil { // at a low share, the acknowledgements of the opposite flow would take all of it
		n.pace.charge(now, airBytes, max(n.linkRate, n.window.capacity))
	} else {
		n.pace.charge(now, airBytes, n.linkRate)
	}
	if controlBytes > 0 {
		controlBytes += radio.PacketOverheadBytes
		n.chargeControl(controlBytes)
	}
	// A segment counts as served when it is acknowledged, and any other packet at once.
	n.window.sentBytes += int64(airBytes)
	if content == nil {
		r.sampler.servedBytes += float64(airBytes)
	}
	if content == nil || content.class < n.getFlowClass() {
		r.otherRate.addBytes(now, airBytes)
		r.chargeTransmission(airBytes, controlBytes)
	}
}
