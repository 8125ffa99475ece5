package link

import (
	"crypto/cipher"
	"encoding/binary"
	"math"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/radio"
)

// rekeyPacketCount is the packet number at which a session is replaced, long before its nonces run out.
const rekeyPacketCount = 1 << 30

// session holds the keys and sequence numbers that one handshake established.
type session struct {
	neighbor                *Neighbor
	localIndex, remoteIndex uint32
	sealer, opener          cipher.AEAD
	packetNumber            uint32 // of the latest packet sent
	replay                  replayWindow
	sender                  sender
	receiver                receiver
	beacon                  beaconReader
	incarnation             mesh.Incarnation
	startTime               time.Duration
	// A candidate keeps its handshake, so that a retransmitted initiation costs no key agreement.
	initiation, response []byte
}

// replayWindow accepts each packet number once, and none that is 64 or more behind the highest.
type replayWindow struct {
	highest uint32
	seen    uint64 // bit i: highest - i
}

func (w *replayWindow) isFresh(number uint32) bool {
	return number > w.highest || w.highest-number < 64 && w.seen>>(w.highest-number)&1 == 0
}

func (w *replayWindow) markSeen(number uint32) {
	if number > w.highest {
		w.seen <<= number - w.highest
		w.highest = number
	}
	w.seen |= 1 << (w.highest - number)
}

// sendPacket transmits a data packet with the pending acknowledgement, if it fits, and with content, which may be nil.
func (n *Neighbor) sendPacket(flags byte, content *segment, isControl bool) {
	l, s := n.local, n.session
	if s.packetNumber >= rekeyPacketCount {
		l.handshaker.requestHandshake(n.Peer.ID, n.address)
		if s.packetNumber == math.MaxUint32 {
			return
		}
	}
	s.packetNumber++
	packet := binary.LittleEndian.AppendUint32(l.packet[:0], s.remoteIndex<<8|packetData)
	packet = binary.LittleEndian.AppendUint32(packet, s.packetNumber)
	packet = binary.LittleEndian.AppendUint16(append(packet, 0), encodeTimestamp(l.now))
	if s.sender.hasFloor {
		flags |= flagFloor
		packet = binary.LittleEndian.AppendUint16(packet, s.sender.getBase())
	}
	freeBytes, controlBytes := radio.MTU-tagBytes-len(packet), 0
	if content != nil {
		freeBytes -= rateBytes + segmentHeaderBytes + content.length
	}
	if s.receiver.isAckPending && ackHeaderBytes <= freeBytes {
		grant := n.radio.getGrant(&n.incoming)
		extended := s.receiver.appendAck(packet, l.now, grant, n.radio.getQueueDelay())
		if len(extended)-len(packet) <= freeBytes {
			packet, flags, s.receiver.isAckPending = extended, flags|flagAck, false
			n.advertisedGrant, n.advertisedTime = grant, l.now
		}
	}
	isBulk := content != nil && (content.class == mesh.ClassBulk || content.class == n.getFlowClass())
	if isBulk {
		rate, flowFlags := n.chargeBulk(content.getAirBytes(), s.sender.lostCount > 0)
		flags |= flagRate | flowFlags
		packet = appendRate(appendRate(packet, rate), n.window.getCapacity(l.now))
	}
	if content != nil {
		flags |= flagSegment
		packet, controlBytes = content.appendTo(packet), content.controlBytes
	}
	if n.takeBeaconRequest() {
		flags |= flagBeaconRequest
	}
	packet[dataHeaderBytes] = flags
	packet = s.sealer.Seal(packet[:dataHeaderBytes], l.makeNonce(s.packetNumber), packet[dataHeaderBytes:], packet[:dataHeaderBytes])
	if isControl {
		controlBytes = len(packet)
	}
	l.radio.Send(n.address, packet, radio.Marking{Kind: getPacketKind(content, isControl), ControlBytes: controlBytes})
	n.chargePacket(getAirBytes(packet), controlBytes, content)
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

// receivePacket opens and applies a data packet of s.
func (s *session) receivePacket(packet *radio.Packet) bool {
	n, data := s.neighbor, packet.Data
	number := binary.LittleEndian.Uint32(data[4:])
	if s.opener == nil || !s.replay.isFresh(number) {
		return false
	}
	plaintext, err := s.opener.Open(data[dataHeaderBytes:dataHeaderBytes], n.local.makeNonce(number), data[dataHeaderBytes:], data[:dataHeaderBytes])
	var content body
	if err != nil || !content.decode(plaintext) {
		return false
	}
	if s == n.candidate {
		n.candidate, n.address = nil, packet.Source
		n.installSession(s)
	}
	n.recordPacket(packet, content.timestamp)
	if number > s.replay.highest {
		if n.isUp {
			n.radio.sampler.lostBytes += float64(number-s.replay.highest-1) * float64(getAirBytes(data))
			n.recordLoss(number-s.replay.highest-1, packetLossWeight)
		}
		n.address, s.receiver.echo, s.receiver.echoTime = packet.Source, content.timestamp, n.local.now
	} else {
		n.loss, s.receiver.hasReordered = max(0, n.loss-packetLossWeight), true // it was counted as lost
	}
	s.replay.markSeen(number)
	return n.processBody(&content, getAirBytes(data))
}

func (n *Neighbor) processBody(content *body, airBytes int) bool {
	now := n.local.now
	if content.flags&flagFloor != 0 {
		n.session.receiver.skipTo(content.floor)
	}
	if content.flags&(flagAckNow|flagSegment) != 0 {
		n.scheduleAck(now + content.ackDelay)
	}
	// A peer sends acknowledgements and segments only if it has heard this node. A bare probe proves one direction only.
	switch {
	case n.isUp:
		if content.flags&flagBeaconRequest != 0 {
			n.queueLatestBeacon()
		}
	case content.flags&(flagAck|flagSegment) != 0 || n.isExpired:
		n.local.table.setLinkUp(n)
		n.queueLatestBeacon()
	default:
		n.startResuming()
	}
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
	return content.flags&flagSegment == 0 || n.receiveSegment(content.sequence, content.frames)
}

// installSession makes s the session of n. Unacknowledged datagrams are sent again if the peer is
// the same incarnation, and are returned to the Handler otherwise.
func (n *Neighbor) installSession(s *session) {
	l := n.local
	if n.Peer.Incarnation != s.incarnation {
		l.table.setLinkDown(n)
		// The new process has another clock and no history of stalls.
		n.baseline, n.roundTrip, n.stall = delayBaseline{}, newRoundTripEstimator(), 0
		n.window.hasBaseline = false
	}
	for _, d := range n.collectDatagrams() {
		n.queues[d.class].pushDatagram(d)
	}
	l.handshaker.retireSession(n)
	s.startTime, s.initiation, s.response, s.receiver.gapReportTime = l.now, nil, nil, l.now
	n.session, n.Peer.Incarnation, n.failureDetector = s, s.incarnation, newFailureDetector(&n.path)
	n.serveBy(l.now)
	l.countEvent("link_handshakes")
}
