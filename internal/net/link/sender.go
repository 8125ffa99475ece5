package link

import (
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

// frame is a whole datagram or one fragment.
type frame struct {
	datagram       *datagram
	offset, length int32
}

// segment is the unit of retransmission: the frames of one packet. Bulk is never mixed with other classes.
type segment struct {
	frames         []frame
	sequence       uint16
	class          mesh.Class // the highest priority among the frames
	isLost         bool       // awaits retransmission
	hasUrgentFrame bool
	isRedundant    bool // has a frame of a redundant datagram
	length         int  // of the encoded frames
	controlBytes   int
	ackDelay       time.Duration // that the receiver may apply to the latest transmission
	createdTime    time.Duration // precedes every transmission
	// The latest transmission: when it was sent, when the pacing model had it leave, and congestionWindow.sentBytes after it.
	sentTime, departureTime time.Duration
	sentBytes               int64
	idleDuration            time.Duration // congestionWindow.idleDuration at sentTime
	form                    packetForm
	formTime                time.Duration
	// On a shared channel: the lane and the packet number of the earliest transmission that may still arrive.
	lane         lane
	packetNumber uint32
}

func (s *segment) getAirBytes() int { return s.length + fullPacketAirBytes - maxSegmentBytes }

// getAckDueTime returns when the acknowledgement would arrive over a link without delay.
func (s *segment) getAckDueTime() time.Duration { return s.departureTime + s.ackDelay }

// isUrgent excludes segments with control frames, whose copies would exceed the control budget.
func (s *segment) isUrgent() bool { return s.isRedundant && s.class == mesh.ClassUrgent }

var segmentPool = sync.Pool{New: func() any { return new(segment) }}

func (s *segment) appendTo(packet []byte) []byte {
	packet = binary.LittleEndian.AppendUint16(append(packet, encodeAckDelay(s.ackDelay)), s.sequence)
	for _, f := range s.frames {
		d := f.datagram
		if d.isWithdrawn {
			continue
		}
		header := uint16(f.length) | uint16(d.class)<<frameClassShift
		if d.isBeacon {
			header |= frameBeacon
		}
		if d.isFragmented() {
			packet = binary.LittleEndian.AppendUint16(packet, header+fragmentHeaderBytes|frameFragment)
			packet = binary.LittleEndian.AppendUint32(packet, d.id)
			packet = append(packet, byte(f.offset/fragmentBytes), byte((len(d.data)+fragmentBytes-1)/fragmentBytes))
		} else {
			packet = binary.LittleEndian.AppendUint16(packet, header)
		}
		packet = append(packet, d.data[f.offset:f.offset+f.length]...)
	}
	return packet
}

// sender is the sending half of selective repeat.
type sender struct {
	window        []*segment // unacknowledged, in ascending sequence order
	nextSequence  uint16
	lostCount     int
	datagramID    uint32
	inFlightBytes int // airtime of the segments that are not lost
	// hasFloor is set while the receiver may still wait for segments that were abandoned at a break.
	hasFloor   bool
	ackDueTime time.Duration        // the earliest of the segments in flight, if there are any
	lanes      [laneCount]laneState // on a shared channel
}

func (s *sender) getBase() uint16 {
	if len(s.window) == 0 {
		return s.nextSequence
	}
	return s.window[0].sequence
}

func (s *sender) getInFlightCount() int { return len(s.window) - s.lostCount }

// canAddSegment reserves the last part of the window for classes other than bulk.
func (s *sender) canAddSegment(class mesh.Class) bool {
	span := s.nextSequence - s.getBase()
	return span < windowSegments*7/8 || class != mesh.ClassBulk && span < windowSegments
}

func (s *sender) addSegment(class mesh.Class, now time.Duration) *segment {
	added := segmentPool.Get().(*segment)
	*added = segment{frames: added.frames[:0], sequence: s.nextSequence, class: class, isLost: true, createdTime: now}
	s.window = append(s.window, added)
	s.nextSequence++
	s.lostCount++
	return added
}

// fillSegment moves frames from q into target while they fit. It returns their encoded length.
func (s *sender) fillSegment(target *segment, q *queue) int {
	start := target.length
	for q.head != nil && target.length+q.head.getNextFrameBytes() <= maxSegmentBytes {
		if q.head.sentBytes == 0 && q.head.isFragmented() {
			s.datagramID++
			q.head.id = s.datagramID
		}
		target.length += q.head.getNextFrameBytes()
		target.hasUrgentFrame = target.hasUrgentFrame || q.head.class == mesh.ClassUrgent
		target.isRedundant = target.isRedundant || q.head.isRedundant
		target.frames = append(target.frames, q.takeFrame())
	}
	return target.length - start
}

func (s *sender) abandonSegments(collect func(*datagram)) {
	for _, abandoned := range s.window {
		for _, f := range abandoned.frames {
			collect(f.datagram)
		}
		s.hasFloor = true
	}
	s.window, s.lostCount, s.inFlightBytes, s.lanes = nil, 0, 0, [laneCount]laneState{}
}

// findEarliestTimeout returns the segment in flight whose acknowledgement is due first, or nil. An
// urgent message precedes all others.
func (s *sender) findEarliestTimeout() *segment {
	var earliest *segment
	for _, candidate := range s.window {
		if !candidate.isLost && candidate.isUrgent() {
			return candidate
		}
		if !candidate.isLost && (earliest == nil || candidate.getAckDueTime() < earliest.getAckDueTime()) {
			earliest = candidate
		}
	}
	return earliest
}

// sendSegment transmits content for the first time or again.
func (n *Neighbor) sendSegment(content *segment, ackDelay time.Duration) {
	l, s := n.local, &n.session.sender
	if s.getInFlightCount() == 0 {
		s.ackDueTime = mesh.Never
		n.roundTrip.forgetQueue(l.now)
	}
	if content.isLost {
		s.lostCount--
		s.inFlightBytes += content.getAirBytes()
	}
	content.isLost, content.sentTime, content.departureTime = false, l.now, max(l.now, n.pace.idleTime)
	content.ackDelay = ackDelay
	n.radio.recordClass(content.class)
	n.sendPacket(0, content, false)
	s.ackDueTime = min(s.ackDueTime, content.getAckDueTime())
	content.sentBytes, content.idleDuration = n.window.sentBytes, n.window.idleDuration
	// A second copy of control frames would exceed the control budget.
	needsCopy := content.isRedundant && content.controlBytes == 0
	if needsCopy && n.radio.redundancy.getDelay(l.now) < redundancyBurst && n.getWait(mesh.ClassMessage) < 0 {
		l.countEvent("link_redundant_packets")
		n.sendPacket(0, content, false)
		n.radio.redundancy.charge(l.now, content.getAirBytes(), n.radio.getCapacity()*redundancyShare)
	}
}

// processAck applies an acknowledgement that was sent at the neighbor's timestamp.
func (n *Neighbor) processAck(ack *acknowledgement, timestamp uint16) {
	now, s := n.local.now, &n.session.sender
	echoTime := ack.getEchoTime(now)
	ackedBytes := n.window.ackedBytes
	newest, hasNewest := n.releaseSegments(ack, echoTime)
	n.radio.sampler.recordDelivery(int(n.window.ackedBytes-ackedBytes), n.window.outgoingLoss.getLoss(n.loss))
	n.markLostSegments(echoTime, newest.sentBytes)
	if n.probeCount >= stallProbeCount || n.upTime == now {
		// An outage is no measure of the rate, unless it is short against the pace.
		n.window.hasSpan = n.window.hasSpan && n.upTime != now && now-n.seriesTime < getAirtime(minSampleBytes, n.window.rate)
		if ack.holdTime < maxHoldTime && !n.local.tuning.DisableStallTolerance {
			n.radio.accessDelay.addSample(now, min(now-echoTime-n.roundTrip.getMean(), maxChannelAccessDelay), accessDelayHalfLife)
		}
	}
	wasProbing := n.isProbing
	n.probeSeries = probeSeries{}
	n.remoteGrant, n.peerRadioDelay, n.remoteGrantTime = ack.grant, ack.radioDelay, now
	if len(s.window) > 0 || n.hasBacklog() {
		n.serveBy(now)
	}
	if ack.holdTime >= maxHoldTime || n.local.mayHaveWrappedDelays {
		return
	}
	sample, ackOffset, wasEmpty := max(0, now-echoTime-ack.holdTime), encodeTimestamp(now)-timestamp, false
	if hasNewest {
		var delay time.Duration
		newest.arrival, newest.lostBytes = timestamp-encodeTimestamp(ack.holdTime), n.window.lostBytes
		hasOtherQueue := n.hasOtherQueue() || n.radio.isNarrow() && n.radio.wasCongested()
		delay, wasEmpty = n.window.measureDelay(&newest, ackOffset, &n.roundTrip, hasOtherQueue && n.roundTrip.getBase() <= n.roundTrip.base)
		sample -= min(newest.departureTime-echoTime, delay, sample/2)
		n.updateWindow(&newest, delay)
	}
	if wasEmpty {
		n.radio.recordAnswer(sample - n.roundTrip.getMean())
	}
	if wasProbing && n.outgoing.isListed && len(s.window) == 0 && sample < (n.roundTrip.base+n.roundTrip.smoothed)/2 {
		n.roundTrip.resetToBase() // the upload's queue has drained, and this sample would postpone forgetQueue
	}
	n.roundTrip.addSample(now, sample, wasEmpty, ackOffset, n.excessDelay)
	if hasNewest {
		n.roundTrip.limitBase(n.window.sumBaselines(now, ackOffset-encodeTimestamp(n.excessDelay)))
	}
}

// releaseSegments frees the segments that ack contains. It describes the last of them that was sent at echoTime, if any.
func (n *Neighbor) releaseSegments(ack *acknowledgement, echoTime time.Duration) (newest delivery, hasNewest bool) {
	s := &n.session.sender
	s.window = slices.DeleteFunc(s.window, func(sent *segment) bool {
		if !ack.contains(sent.sequence) {
			return false
		}
		if sent.isLost {
			s.lostCount--
		} else {
			s.inFlightBytes -= sent.getAirBytes()
		}
		if (sent.sentTime-echoTime).Abs() < timestampUnit && sent.sentBytes > newest.sentBytes {
			newest, hasNewest = delivery{sentTime: sent.sentTime, airBytes: sent.getAirBytes(), departureTime: sent.departureTime, sentBytes: sent.sentBytes, idleDuration: sent.idleDuration}, true
		}
		n.window.ackedBytes += int64(sent.getAirBytes())
		n.releaseSegment(sent)
		return true
	})
	return newest, hasNewest
}

// releaseSegment frees a segment that has been acknowledged.
func (n *Neighbor) releaseSegment(sent *segment) {
	n.answeredTime = max(n.answeredTime, sent.createdTime)
	n.recordFate(sent, false)
	for _, f := range sent.frames {
		f.datagram.releaseReference()
	}
	clear(sent.frames)
	segmentPool.Put(sent)
}

// markLostSegments marks the segments that a later packet has overtaken: one sent at echoTime, or the
// one after which congestionWindow.sentBytes was newestBytes. On a link that reorders, it must be clearly later.
func (n *Neighbor) markLostSegments(echoTime time.Duration, newestBytes int64) {
	s, lossTime := &n.session.sender, echoTime-timestampUnit
	if n.session.receiver.hasReordered {
		lossTime, newestBytes = echoTime-max(mesh.TickInterval*3/4, n.roundTrip.base/5), 0
	}
	s.ackDueTime = mesh.Never
	for _, sent := range s.window {
		switch {
		case sent.isLost:
		case sent.sentTime <= lossTime || sent.sentBytes < newestBytes:
			sent.isLost = true
			n.radio.sampler.lostBytes += float64(sent.getAirBytes())
			n.window.lostBytes += int64(sent.getAirBytes())
			s.lostCount++
			s.inFlightBytes -= sent.getAirBytes()
		default:
			s.ackDueTime = min(s.ackDueTime, sent.getAckDueTime())
		}
	}
}
