package link

import (
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

// The radio's own queue has no priorities, so the scheduler models its length and lets each class
// fill it only to a limit. Bulk keeps it just long enough to bridge the time between two ticks.
const (
	urgentQueueDelay  = 25 * time.Millisecond
	messageQueueDelay = 12 * time.Millisecond
	bulkQueueDelay    = 4 * time.Millisecond
	// refillMargin is how far below its limit the queue drains before a waiting class fills it again.
	refillMargin = bulkQueueDelay - mesh.TickInterval

	// linkControlShare is the part of a link's rate that one direction may spend on control traffic.
	// With bursts and both directions, the worst second stays below 3%.
	linkControlShare = 0.011
	// radioControlShare is the same limit for everything that a node sends on one radio.
	radioControlShare = 0.02
	// Leases need a rate and not a share, so a narrow link gives them minControlRate, up to maxControlShare.
	minControlRate, maxControlShare = 20_000, 0.2
	// The bursts that the control budget allows for first transmissions and for retransmissions.
	controlBurstDelay      = 100 * time.Millisecond
	controlRetransmitDelay = 150 * time.Millisecond

	// redundancyShare is the part of a radio's rate that second copies of packets may take, after a burst
	// of redundancyBurst. Without it, a flood of urgent messages would take twice its airtime from bulk.
	redundancyShare, redundancyBurst = 0.01, 250 * time.Millisecond
	// messageWeight is the part of a link that messages may take while bulk waits, and backgroundWeight the
	// part that ClassBackground keeps against all others.
	messageWeight, backgroundWeight = 0.2, 1.0 / 16
	// messageBurst is the time by which messages may run ahead of their share.
	messageBurst = 20 * time.Millisecond
)

func getControlRate(capacity, share float64) float64 {
	return max(capacity*share, min(minControlRate, capacity*maxControlShare))
}

// getMessageRate returns the rate that messages keep against bulk. A narrow link gives them up to half.
func getMessageRate(capacity float64) float64 {
	return max(capacity*messageWeight, min(2*minControlRate, capacity/2))
}

// pacer holds the outgoing rate limits of one link.
type pacer struct {
	pace            shaper // all packets, at linkRate
	bulk            shaper // at bulkRate
	messageShare    shaper
	background      shaper
	control         shaper
	linkRate        float64
	bulkRate        float64       // the lowest of linkRate and the grants of both ends
	bulkMeter       rateMeter     // the rate of a flow that is limited by its source
	backlogTime     time.Duration // when more than a round trip of bulk last waited
	startAckedBytes int64         // congestionWindow.ackedBytes when the outgoing flow began
	isEnding        bool
}

func newPacer(now time.Duration) pacer {
	idle := newShaper(now)
	return pacer{pace: idle, bulk: idle, messageShare: idle, background: idle, control: idle, bulkRate: unlimitedGrant, backlogTime: now - time.Second}
}

func (n *Neighbor) updateRates() {
	now := n.local.now
	if n.session != nil && n.session.sender.getInFlightCount() == 0 {
		n.window.isLimited = n.window.isLimited || n.pace.getDelay(now) > 0 && n.hasBacklog()
		n.window.recordIdle(now, n.pace.idleTime, n.loss, n.radio.getStartRate())
	}
	n.linkRate = n.window.getSendingRate(n.window.excess, n.roundTrip.base+getAirtime(minSampleBytes, n.window.rate))
	if n.queues[mesh.ClassBulk].head == nil && n.queues[mesh.ClassBackground].head == nil {
		n.linkRate = max(n.linkRate, getMessageRate(n.window.getCapacity(now))) // against the bulk of other links
	}
	if n.queues[mesh.ClassBulk].head != nil || n.outgoing.isListed {
		rate := min(n.linkRate, n.radio.getGrant(&n.outgoing), n.getRemoteGrant())
		n.bulk.scaleDelay(now, n.bulkRate/rate)
		n.bulk.limitDelay(now, bulkQueueDelay+n.local.lateness.mean+getAirtime(fullPacketAirBytes, rate))
		n.bulkRate = rate
	}
}

// transmitDuePackets serves one link and returns when it needs service again.
func (n *Neighbor) transmitDuePackets() time.Duration {
	dueTime, s := mesh.Never, n.session
	n.updateRates()
	if n.initiation != nil {
		dueTime = n.local.handshaker.sendInitiation(n)
	}
	if s == nil {
		return dueTime
	}
	if n.isUp {
		dueTime = min(dueTime, n.retransmitSegments(), n.sendQueuedDatagrams())
	}
	dueTime = min(dueTime, n.runProbeTimer())
	if r := &s.receiver; r.isAckPending && n.local.now >= r.ackTime {
		n.sendPacket(0, nil, false)
	} else if r.isAckPending {
		dueTime = min(dueTime, r.ackTime)
	}
	return dueTime
}

// getWait returns how long the rate limits hold back a segment of class. It is negative if they admit one.
func (n *Neighbor) getWait(class mesh.Class) time.Duration {
	now, lateness := n.local.now, n.local.lateness.mean
	delay, pause := n.pace.getDelay(now)-lateness, n.window.pauseTime-now-1
	radioDelay := max(delay, n.radio.airtime.getDelay(now)-lateness)
	switch class {
	case mesh.ClassBulk:
		return max(max(delay, n.bulk.getDelay(now)-lateness)-bulkQueueDelay, pause)
	case mesh.ClassBackground:
		if n.hasForeground() {
			return max(delay-urgentQueueDelay, n.background.getDelay(now), pause)
		}
		return max(max(radioDelay, n.background.getDelay(now)-lateness)-bulkQueueDelay, pause)
	case mesh.ClassMessage:
		shareWait := max(n.messageShare.getDelay(now)-messageBurst, radioDelay-urgentQueueDelay+bulkQueueDelay-getAirtime(fullPacketAirBytes, n.linkRate))
		if n.queues[mesh.ClassBulk].head != nil {
			return min(shareWait, max(radioDelay-mesh.TickInterval/2, pause))
		}
		return min(shareWait, max(radioDelay-messageQueueDelay, pause))
	default:
		return radioDelay - urgentQueueDelay - getAirtime(fullPacketAirBytes, n.linkRate)
	}
}

func (n *Neighbor) hasForeground() bool {
	return n.queues[mesh.ClassMessage].head != nil || n.queues[mesh.ClassBulk].head != nil
}

// isWindowOpen reports whether class may add to the bytes in flight. An acknowledgement reopens the window,
// so a link that is much slower than its estimate receives only one window too much.
func (n *Neighbor) isWindowOpen(class mesh.Class) bool {
	if class < mesh.ClassMessage {
		return true
	}
	rate, inFlightBytes := n.window.rate, float64(n.session.sender.inFlightBytes)
	feedbackDelay := n.roundTrip.getBase() + 3*n.roundTrip.getJitter()
	if n.window.excess > 0 && class != mesh.ClassMessage {
		feedbackDelay -= windowMargin / 2 // the queue bridges a late acknowledgement
	} else {
		feedbackDelay += min(n.getStall(), 2*windowMargin)
	}
	if class == mesh.ClassMessage {
		return inFlightBytes < n.window.getLimitBytes(feedbackDelay+getBulkAckDelay(flowReport{rate: rate}))+minWindowBytes
	}
	windowBytes := n.window.getLimitBytes(feedbackDelay + getBulkAckDelay(flowReport{rate: rate}) - ackDelay)
	// When many flows start at once, the grants that would stop them wait in the queue that they build. A
	// new flow therefore sends for little more than one round trip, and beyond that as it is acknowledged.
	if n.outgoing.isListed {
		startBytes := rate * (n.roundTrip.getBase() + n.roundTrip.getJitter() + 2*n.lag + bulkQueueDelay + mesh.TickInterval).Seconds()
		windowBytes = min(windowBytes, startBytes+float64(n.window.ackedBytes-n.startAckedBytes))
	}
	return inFlightBytes < max(windowBytes, minWindowBytes) && !n.IsStalled()
}

// chargeControl charges what the link's control budget leaves after the beacons.
func (n *Neighbor) chargeControl(airBytes int) {
	rate := getControlRate(n.window.getCapacity(n.local.now), linkControlShare)
	n.control.charge(n.local.now, airBytes, max(rate-n.radio.beacon.bytesPerSecond, rate*(1-maxBeaconShare)))
}

func (n *Neighbor) getControlWait(burst time.Duration) time.Duration {
	return max(n.control.getDelay(n.local.now), n.radio.control.getDelay(n.local.now)) - burst
}

func (n *Neighbor) hasControlBudget(burst time.Duration) bool { return n.getControlWait(burst) < 0 }

// retransmitSegments sends the lost segments that the limits admit, and returns when the next one is due.
func (n *Neighbor) retransmitSegments() time.Duration {
	s, dueTime := &n.session.sender, mesh.Never
	for index, remainingCount := 0, s.lostCount; remainingCount > 0; index++ {
		lost := s.window[index]
		if !lost.isLost {
			continue
		}
		remainingCount--
		wait := n.getWait(lost.class)
		if lost.class == mesh.ClassBulk {
			wait -= mesh.TickInterval // a scan waits for the gap
		}
		if lost.controlBytes > 0 {
			wait = max(wait, n.getControlWait(controlRetransmitDelay))
		}
		if wait >= 0 {
			dueTime = min(dueTime, n.local.now+wait+1)
		} else if n.isWindowOpen(lost.class) {
			// With more bulk behind it, a second loss shows as a gap. Otherwise only the acknowledgement reveals it.
			var flags byte
			if lost.class != mesh.ClassBulk || n.queues[mesh.ClassBulk].head == nil {
				flags = flagAckNow
			}
			n.local.countEvent("link_retransmissions")
			n.sendSegment(lost, flags)
		}
	}
	return dueTime
}

// getQueueWait is getWait for the first datagram of a queue. It is mesh.Never if the queue is empty or
// must wait for an acknowledgement.
func (n *Neighbor) getQueueWait(class mesh.Class) time.Duration {
	if n.queues[class].head == nil || !n.session.sender.canAddSegment(class) || !n.isWindowOpen(class) {
		return mesh.Never
	}
	if class == mesh.ClassControl {
		return max(n.getWait(class), n.getControlWait(controlBurstDelay))
	}
	return n.getWait(class)
}

// sendQueuedDatagrams packs and transmits new segments, and returns when the next one is due.
func (n *Neighbor) sendQueuedDatagrams() time.Duration {
	s, now := &n.session.sender, n.local.now
	for {
		var content *segment
		for class := range mesh.ClassBulk {
			if n.getQueueWait(class) >= 0 {
				continue
			}
			if content == nil {
				content = s.addSegment(class)
			}
			switch length := s.fillSegment(content, &n.queues[class]); class {
			case mesh.ClassControl:
				content.controlBytes = length + segmentOverheadBytes
			case mesh.ClassMessage:
				n.messageShare.charge(now, length, getMessageRate(n.window.getCapacity(now)))
				n.messageShare.limitDelay(now, 2*messageBurst)
			}
		}
		if content == nil {
			break
		}
		n.sendSegment(content, 0)
	}
	for n.getQueueWait(mesh.ClassBackground) < 0 {
		content, rate := s.addSegment(mesh.ClassBackground), n.linkRate*backgroundWeight
		s.fillSegment(content, &n.queues[mesh.ClassBackground])
		if !n.hasForeground() {
			rate = max(rate, min(n.radio.getSpareRate(), n.getRemoteGrant()))
		}
		n.background.charge(now, content.getAirBytes(), rate)
		n.sendSegment(content, 0)
	}
	for n.getQueueWait(mesh.ClassBulk) < 0 {
		content := s.addSegment(mesh.ClassBulk)
		s.fillSegment(content, &n.queues[mesh.ClassBulk])
		var flags byte
		if !n.outgoing.isListed || now-max(n.outgoing.startTime, n.window.pauseTime) <= mesh.TickInterval {
			flags = flagAckNow // a new flow needs its grant, and the end of a pause its baseline
		}
		n.sendSegment(content, flags)
	}
	if (n.hasBacklog() || s.lostCount > 0) && (n.pace.getDelay(now) >= bulkQueueDelay || !n.isWindowOpen(mesh.ClassBulk)) {
		n.window.isLimited = true
	}
	dueTime := mesh.Never
	for class := range mesh.ClassCount {
		if wait := n.getQueueWait(class); wait != mesh.Never {
			dueTime = min(dueTime, now+wait+refillMargin-mesh.TickInterval/2)
		}
	}
	return dueTime
}

// chargeBulk accounts for a bulk packet of airBytes. It returns the flow's rate, and the flags that
// describe the flow to the neighbor.
func (n *Neighbor) chargeBulk(airBytes int) (rate float64, flags byte) {
	now, q := n.local.now, &n.queues[mesh.ClassBulk]
	n.bulk.charge(now, airBytes, n.bulkRate)
	n.bulkMeter.add(now, airBytes)
	if !n.outgoing.isListed {
		n.startAckedBytes = n.window.ackedBytes
	}
	hasBacklog := q.head != nil || n.session.sender.lostCount > 0
	rate = n.bulkRate
	if !hasBacklog && !n.isEnding {
		rate = min(rate, n.bulkMeter.getRate(now))
	}
	// A source that has kept more than a round trip of backlog, and now has less, is about to end. The
	// grant of the next flow takes a round trip to have effect, so it can be given now.
	switch roundTripBytes := n.bulkRate * n.roundTrip.base.Seconds(); {
	case float64(q.backlogBytes) > roundTripBytes+2*fullPacketAirBytes:
		n.backlogTime, n.isEnding = now, false
	case float64(q.backlogBytes) < roundTripBytes:
		n.isEnding = n.outgoing.isListed && now-n.outgoing.startTime > meterTimeConstant && now-n.backlogTime < n.roundTrip.base+meterTimeConstant
	}
	isLimitedBy := func(grant float64) bool { return hasBacklog && grant <= n.bulkRate*1.05 }
	n.radio.recordFlow(&n.outgoing, airBytes, flowReport{rate, isLimitedBy(n.radio.getGrant(&n.outgoing)), n.isEnding && q.head == nil})
	if isLimitedBy(n.getRemoteGrant()) {
		flags |= flagGrantLimited
	}
	if n.isEnding {
		flags |= flagEnding
	}
	return rate, flags
}
