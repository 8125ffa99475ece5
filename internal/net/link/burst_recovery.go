package link

import (
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/radio"
)

// A lane delivers in order, so a segment is lost exactly if a later one of its lane has arrived. A timeout proves no
// loss. It starts probes in laneVoice, which pass every queue and so tell a congested link from a blocked one. If the
// link answers, only the last segment of the lane is repeated, and its acknowledgement reveals the losses before it.
const (
	// The least timeout of a lane, and the timeout before the first round trip of a link.
	minLaneTimeout, initialLaneTimeout = 20 * time.Millisecond, 100 * time.Millisecond
	maxBackoffCount                    = 4
	// uploadTailInterval is about the time in which a radio uses all attempts of one packet.
	uploadTailInterval = 60 * time.Millisecond
	// A handheld repeats up to maxUrgentRepeatCount segments of urgent messages in each urgentRepeatInterval.
	urgentRepeatInterval, maxUrgentRepeatCount = 120 * time.Millisecond, 2
	// A link is stalled once burstStallCount probes are unanswered. On the mesh, the further ones are broadcasts: a
	// radio would repeat a unicast eight times, and take the failures for a reason to lower its rate. On a radio that the node
	// configures all are: a broadcast is louder than the frames of a wide channel, and no reservation of a narrow one refuses it.
	burstStallCount = 2
	// stalledProbeInterval bounds the time until a link that has returned is used again.
	stalledProbeInterval = 150 * time.Millisecond
	// A stall that ends within falseStallDuration was probably congestion, which rerouting adds to. Each lengthens all
	// timeouts of the radio by stallMarginStep, up to maxStallMargin. That margin halves in accessDelayHalfLife.
	falseStallDuration, stallMarginStep, maxStallMargin = 400 * time.Millisecond, 40 * time.Millisecond, 400 * time.Millisecond
	// resumeCallDuration is for how long a broken mesh link is called. It exceeds most blockages.
	resumeCallDuration = 3 * time.Second
)

// breakProbeCounts holds, by Interface, the unanswered probes that break a link. Those on access outlast a change of
// channel. A stalled mesh link has given its datagrams to other routes, so it can wait for a short blockage to end.
var breakProbeCounts = [interfaceCount]int{InterfaceMesh: burstStallCount + 7, InterfaceAccess: burstStallCount + 3}

// laneState describes the segments that are in flight in one lane.
type laneState struct {
	segmentCount, airBytes int
	ackDueTime             time.Duration // the earliest of the segments
	last                   *segment
	// restartTime is that of the latest acknowledged or repeated segment, from which the timeout runs at the earliest.
	restartTime      time.Duration
	tailTime         time.Duration // from when repeatUploadTail or repeatUrgentMessages may repeat again
	backoffCount     int
	unrequestedBytes int // since the latest request of an immediate acknowledgement
}

func (l *laneState) addSegment(added *segment) {
	if l.segmentCount == 0 {
		l.ackDueTime, l.last = mesh.Never, added
	}
	if added.packetNumber > l.last.packetNumber {
		l.last = added
	}
	l.segmentCount, l.airBytes, l.ackDueTime = l.segmentCount+1, l.airBytes+added.getAirBytes(), min(l.ackDueTime, added.getAckDueTime())
}

func (b *burstTransport) processBody(content *body, _ int) {
	b.third.isCalled = b.third.isCalled || content.flags&flagAckNow != 0 && b.third.isAnswerDue
	if content.flags&flagAck == 0 {
		return
	}
	now, s, ack := b.local.now, &b.session.sender, &content.ack
	echoTime := ack.getEchoTime(now)
	var arrivedNumbers [laneCount]uint32 // the highest packet number that has arrived
	var arrivedBytes [laneCount]int
	sampleLane, sampleNumber := laneVoice, uint32(0)
	s.window = slices.DeleteFunc(s.window, func(sent *segment) bool {
		if !ack.contains(sent.sequence) {
			return false
		}
		if sent.isLost {
			s.lostCount--
		}
		if (sent.sentTime-echoTime).Abs() < timestampUnit && sent.packetNumber > sampleNumber {
			sampleLane, sampleNumber = sent.lane, sent.packetNumber
		}
		arrivedNumbers[sent.lane] = max(arrivedNumbers[sent.lane], sent.packetNumber)
		arrivedBytes[sent.lane] += sent.getAirBytes()
		b.segmentLoss *= 1 - packetLossWeight
		b.releaseSegment(sent)
		return true
	})
	lostCount := s.lostCount
	b.updateLanes(&arrivedNumbers)
	if arrivedNumbers[laneBatch]|arrivedNumbers[laneBulk] != 0 {
		b.radio.recordLossEvent(s.lostCount > lostCount)
	}
	if !b.local.mayHaveWrappedDelays && ack.holdTime < maxTimestampDifference && (sampleNumber != 0 || b.isProbing) {
		sample := now - echoTime - ack.holdTime
		b.delays[sampleLane].addSample(sample, 4)
		b.radio.delays[sampleLane].addSample(sample, 16)
	}
	for _, bulk := range [...]lane{laneBulk, laneThirdBulk} {
		if arrivedBytes[bulk] > 0 {
			b.measureBurst(bulk, arrivedBytes[bulk], now-ack.holdTime)
		}
	}
	if margin := &b.radio.accessDelay; b.isOffered && now-b.offerTime < falseStallDuration {
		margin.addSample(now, min(margin.value+stallMarginStep, maxStallMargin), accessDelayHalfLife)
	}
	b.probeSeries, b.ackTime, b.isOffered = probeSeries{}, now, false
	if len(s.window) > 0 || b.hasBacklog() {
		b.serveBy(now)
	}
}

// updateLanes marks the segments that precede arrivedNumbers in their lanes as lost, and summarizes the others.
func (b *burstTransport) updateLanes(arrivedNumbers *[laneCount]uint32) {
	s := &b.session.sender
	for index := range s.lanes {
		l := &s.lanes[index]
		l.segmentCount, l.airBytes, l.last = 0, 0, nil
		if arrivedNumbers[index] != 0 {
			l.restartTime, l.backoffCount = b.local.now+b.getBulkAckDelay(lane(index)), 0
		}
	}
	for _, sent := range s.window {
		switch {
		case sent.isLost:
		case sent.packetNumber < arrivedNumbers[sent.lane]:
			sent.isLost = true
			s.lostCount++
			b.segmentLoss += (1 - b.segmentLoss) * packetLossWeight
		default:
			s.lanes[sent.lane].addSegment(sent)
		}
	}
}

func (b *burstTransport) resendLostSegments() {
	s := &b.session.sender
	for index := 0; s.lostCount > 0; index++ {
		if lost := s.window[index]; lost.isLost {
			b.local.countEvent("link_retransmissions")
			b.sendOnLane(lost, b.getResendLane(lost.lane), min(lost.ackDelay, minBatchAckDelay))
		}
	}
}

// getLaneTimeout returns the time in which a packet of selected is usually answered.
func (b *burstTransport) getLaneTimeout(selected lane) time.Duration {
	timeout := max(b.delays[selected].getTimeout(), b.delays[laneVoice].getTimeout())
	if timeout == 0 {
		timeout = initialLaneTimeout
	}
	return max(timeout, b.radio.delays[selected].getTimeout(), minLaneTimeout) + 2*b.lag + max(b.radio.accessDelay.value, b.getSaturationWait(saturationTimeout))
}

// runTimers acts on overdue acknowledgements, and returns when it must run again.
func (b *burstTransport) runTimers() time.Duration {
	now, dueTime := b.local.now, mesh.Never
	for index := range laneCount {
		l := &b.session.sender.lanes[index]
		if l.segmentCount == 0 || b.isProbing {
			continue
		}
		if index == laneBulk && b.local.self.IsHandheld() {
			dueTime = min(dueTime, b.repeatUploadTail(l))
		}
		if index <= laneFast && b.local.self.IsHandheld() {
			dueTime = min(dueTime, b.repeatUrgentMessages(index))
		}
		startTime, timeout := max(l.ackDueTime, l.restartTime), b.getLaneTimeout(index)
		switch timeoutTime := startTime + timeout<<l.backoffCount; {
		case now < timeoutTime:
			dueTime = min(dueTime, timeoutTime)
		case b.ackTime > now-timeout: // the link works
			b.repeatLastSegment(l)
			dueTime = min(dueTime, now+timeout<<l.backoffCount)
			if index.isThird() {
				b.checkThird()
			}
		default:
			b.startProbing()
		}
	}
	if b.isProbing {
		return b.runProbes()
	}
	if b.session.sender.lostCount > 0 && b.isUp { // from abandonThird
		return now
	}
	return dueTime
}

// repeatUploadTail repeats the last segment of a handheld's bulk lane l while that makes no progress, and returns when it is
// next due. The lane's timeout covers the wait behind a whole upload, and so would reveal a lost end only after about a second.
func (b *burstTransport) repeatUploadTail(l *laneState) time.Duration {
	now := b.local.now
	if dueTime := max(max(l.ackDueTime, l.restartTime)+minLaneTimeout, l.tailTime); now < dueTime {
		return dueTime
	}
	b.local.countEvent("link_tail_retransmissions")
	l.tailTime, l.last.ackDelay = now+uploadTailInterval+b.getSaturationWait(saturationTimeout), 0
	b.sendContent(l.last)
	return l.tailTime
}

// repeatUrgentMessages repeats the first unacknowledged urgent messages in a handheld's lane selected, and returns when it is next due.
// The handheld has no other route, and the lane's timeout, which doubles, kept a mayday for up to 3 s. See journal/urgent-tail.md.
func (b *burstTransport) repeatUrgentMessages(selected lane) time.Duration {
	now, l, interval := b.local.now, &b.session.sender.lanes[selected], urgentRepeatInterval+b.getSaturationWait(saturationTimeout)
	var urgent []*segment
	for _, sent := range b.session.sender.window {
		if sent.lane == selected && sent.isUrgent() && !sent.isLost && len(urgent) < maxUrgentRepeatCount {
			urgent = append(urgent, sent)
		}
	}
	if len(urgent) == 0 {
		return mesh.Never
	}
	if dueTime := max(urgent[0].sentTime+interval, l.tailTime); now < dueTime {
		return dueTime
	}
	for _, sent := range urgent {
		b.local.countEvent("link_urgent_retransmissions")
		b.sendContent(sent)
	}
	l.tailTime = now + interval
	return l.tailTime
}

// repeatLastSegment keeps the segment's packet number, because either transmission may cause its acknowledgement.
func (b *burstTransport) repeatLastSegment(l *laneState) {
	b.local.countEvent("link_timeout_retransmissions")
	l.restartTime, l.backoffCount = b.local.now, min(l.backoffCount+1, maxBackoffCount)
	l.last.ackDelay = 0
	b.sendContent(l.last)
}

func (b *burstTransport) runProbes() time.Duration {
	now := b.local.now
	if b.isUp && b.isBroken() {
		b.local.table.broken = append(b.local.table.broken, b.Neighbor)
		return now
	}
	if now >= b.probeTime {
		b.sendProbe()
	}
	if b.isUp && b.isStalled() && !b.isOffered {
		b.local.table.broken, b.isOffered, b.offerTime = append(b.local.table.broken, b.Neighbor), true, now
		return now
	}
	if !b.isUp && b.probeCount >= resumeProbeCount+max(len(b.addresses)-1, 0) && (b.radio.kind != InterfaceMesh || now-b.heardTime > resumeCallDuration) {
		b.probeSeries = probeSeries{}
		return mesh.Never
	}
	return b.probeTime
}

func (b *burstTransport) sendProbe() {
	lanes, isFirst := &b.session.sender.lanes, b.probeCount == 0
	isLikelyBlocked := b.probeCount >= burstStallCount || !b.isUp && b.local.now-b.heardTime > stalledProbeInterval
	b.local.countEvent("link_probes")
	switch {
	case b.radio.kind == InterfaceMesh && (isLikelyBlocked || b.local.widthsMHz[radio.RoleMesh] != 0):
		b.sendBarePacketTo(radio.BroadcastMesh, flagAckNow, laneVoice)
	case isFirst && lanes[laneVoice].segmentCount > 0:
		b.repeatLastSegment(&lanes[laneVoice])
	default:
		if b.probeCount >= burstStallCount { // the answer moves both ends to the radio that carried it
			b.address = b.addresses.selectNextAddress(b.local.now, b.address)
		}
		b.sendBarePacket(flagAckNow, laneVoice)
	}
	b.probeCount++
	b.silentProbeCount++
	b.isOffered = b.isOffered && !isFirst
	timeout := b.getLaneTimeout(laneVoice)
	if !b.isUp || b.probeCount > burstStallCount {
		timeout = max(timeout, b.getStalledProbeInterval())
	}
	b.probeTime = b.local.now + timeout
}

func (b *burstTransport) isStalled() bool {
	return b.probeCount > burstStallCount && b.silentProbeCount > 0 && b.local.now-b.seriesTime >= b.getStall()
}

// isBroken allows a neighbor that is heard, but does not answer, twice the probes.
func (b *burstTransport) isBroken() bool {
	now, requiredCount := b.local.now, breakProbeCounts[b.radio.kind]
	return (b.silentProbeCount >= requiredCount || b.probeCount >= 2*requiredCount) && now >= b.probeTime && now-b.seriesTime >= 2*b.getStall()
}
