package link

import (
	"slices"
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
	messageWeight, backgroundWeight = 0.5, 1.0 / 16
	// repairBytesPerMessageByte divides the share of ClassMessage while ClassRepair has a backlog too.
	repairBytesPerMessageByte = 3
	// minMessageFlowBytes is the backlog of messages from which they need a grant.
	minMessageFlowBytes = 64 << 10
	// A bare acknowledgement waits for ackDelay, and for packetsPerAck of a flow up to maxAckDelay.
	ackDelay, maxAckDelay = 10 * time.Millisecond, 30 * time.Millisecond
	packetsPerAck         = 16
	// messageBurst is the time by which messages may run ahead of their share.
	messageBurst = 20 * time.Millisecond
)

func getControlRate(capacity, share float64) float64 {
	return max(capacity*share, min(minControlRate, capacity*maxControlShare))
}

// scheduler holds the queues of one link, and decides when each class may send.
type scheduler struct {
	*path
	detector           *failureDetector
	queues             [queueCount]queue
	incoming, outgoing flow
	advertisedTime     time.Duration
	advertisedGrant    float64 // for incoming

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
	repairLeadBytes int // by which ClassRepair is ahead of its part of the share of ClassMessage
	urgentLeadBytes int // by which ClassUrgent is ahead of ClassRepair since both queues were last empty
}

func newScheduler(p *path, detector *failureDetector) scheduler {
	idle := newShaper(p.local.now)
	return scheduler{
		path: p, detector: detector, pace: idle, bulk: idle, messageShare: idle, background: idle, control: idle,
		bulkRate: unlimitedGrant, backlogTime: p.local.now - time.Second,
	}
}

// GetBacklog returns the bytes of class that await their first transmission.
func (s *scheduler) GetBacklog(class mesh.Class) int {
	return s.queues[getQueueClass(class)].backlogBytes
}

// getMessageBacklog returns the bytes that wait for segments of ClassMessage, which also carry ClassRepair.
func (s *scheduler) getMessageBacklog() int {
	return s.GetBacklog(mesh.ClassMessage) + s.GetBacklog(mesh.ClassRepair)
}

// hasDatagramFor reports whether a datagram waits for a segment of segmentClass.
func (s *scheduler) hasDatagramFor(segmentClass mesh.Class) bool {
	return s.queues[segmentClass].head != nil || segmentClass == mesh.ClassMessage && s.queues[mesh.ClassRepair].head != nil
}

// fillMessageSegment moves frames of ClassMessage and ClassRepair into target, first those of the class that is
// behind its part. It returns their encoded length.
func (s *scheduler) fillMessageSegment(target *segment, inFlight *sender) int {
	const maxLeadBytes = repairBytesPerMessageByte * maxSegmentBytes
	var messageBytes int
	if s.repairLeadBytes > 0 {
		messageBytes = inFlight.fillSegment(target, &s.queues[mesh.ClassMessage])
	}
	repairBytes := inFlight.fillSegment(target, &s.queues[mesh.ClassRepair])
	messageBytes += inFlight.fillSegment(target, &s.queues[mesh.ClassMessage])
	s.repairLeadBytes = min(max(s.repairLeadBytes+repairBytes-repairBytesPerMessageByte*messageBytes, -maxLeadBytes), maxLeadBytes)
	s.updateUrgentLead(0, repairBytes)
	return messageBytes + repairBytes
}

func (s *scheduler) hasBacklog() bool {
	return slices.ContainsFunc(s.queues[:], func(q queue) bool { return q.head != nil })
}

// getFlowClass returns the class that uses the link's grants. A long backlog of messages needs them as bulk
// does, or several senders would keep the receiver's radio overflowing.
func (s *scheduler) getFlowClass() mesh.Class {
	if s.queues[mesh.ClassBulk].head == nil && s.getMessageBacklog() > minMessageFlowBytes {
		return mesh.ClassMessage
	}
	return mesh.ClassBulk
}

func (s *scheduler) hasForeground() bool {
	return s.hasDatagramFor(mesh.ClassMessage) || s.hasDatagramFor(mesh.ClassBulk)
}

// TakeMeasuredCapacity returns the capacity that a bulk flow has measured since the previous call, in bytes
// per second of airtime, or 0.
func (s *scheduler) TakeMeasuredCapacity() float64 {
	const minFlowBytes = 256 << 10
	f := &s.outgoing
	if s.incoming.unsampledBytes > f.unsampledBytes {
		f = &s.incoming
	}
	if f.unsampledBytes < minFlowBytes || s.local.now-f.activeTime < restartDelay/2 {
		return 0
	}
	f.unsampledBytes = 0
	if s.window.measureTime < f.startTime {
		return 0
	}
	return s.window.capacity
}

// getFlowAckDelay returns the time in which a flow of rate sends the packets that one acknowledgement covers.
func getFlowAckDelay(rate float64) time.Duration {
	return min(max(getAirtime(packetsPerAck*fullPacketAirBytes, rate), ackDelay), maxAckDelay)
}

// getAckDelay returns how long the acknowledgement of content may wait for others or for reverse traffic.
func (s *scheduler) getAckDelay(content *segment) time.Duration {
	now := s.local.now
	switch {
	case content.class == mesh.ClassBulk && (!s.outgoing.isListed || now-max(s.outgoing.startTime, s.window.pauseTime) <= mesh.TickInterval):
		return 0 // a new flow needs its grant, and the end of a pause its baseline
	case content.class >= mesh.ClassMessage && !content.hasUrgentFrame && s.outgoing.getUsedRate(now) > 0 && !s.isEnding:
		return getFlowAckDelay(s.bulkRate)
	case content.hasUrgentFrame:
		return mesh.TickInterval
	}
	return ackDelay
}

func (s *scheduler) updateRates(isIdle bool) {
	now := s.local.now
	if isIdle {
		s.window.isLimited = s.window.isLimited || s.pace.getDelay(now) > 0 && s.hasBacklog()
		s.window.recordIdle(now, s.pace.idleTime, s.loss, s.radio.getStartRate())
	}
	s.linkRate = s.window.getSendingRate(s.window.excess, s.roundTrip.base+getAirtime(minSampleBytes, s.window.rate))
	if s.queues[s.getFlowClass()].head != nil || s.outgoing.isListed {
		rate := min(s.linkRate, s.radio.getGrant(&s.outgoing), s.getRemoteGrant())
		s.bulk.scaleDelay(now, s.bulkRate/rate)
		s.bulk.limitDelay(now, bulkQueueDelay+s.local.lateness.mean+getAirtime(fullPacketAirBytes, rate))
		s.bulkRate = rate
	}
}

// getWait returns how long the rate limits hold back a segment of class. It is negative if they admit one.
func (s *scheduler) getWait(class mesh.Class) time.Duration {
	now, lateness := s.local.now, s.local.lateness.mean
	delay, pause := s.pace.getDelay(now)-lateness, s.window.pauseTime-now-1
	radioDelay := max(delay, s.radio.airtime.getDelay(now)-lateness)
	switch class {
	case mesh.ClassBulk, s.getFlowClass():
		return max(max(delay, s.bulk.getDelay(now)-lateness)-bulkQueueDelay, pause)
	case mesh.ClassBackground:
		if s.hasForeground() {
			return max(delay-urgentQueueDelay, s.background.getDelay(now), pause)
		}
		return max(max(radioDelay, s.background.getDelay(now)-lateness)-bulkQueueDelay, pause)
	case mesh.ClassMessage:
		shareWait := max(s.messageShare.getDelay(now)-messageBurst, radioDelay-urgentQueueDelay+bulkQueueDelay-getAirtime(fullPacketAirBytes, s.linkRate))
		if s.queues[mesh.ClassBulk].head != nil {
			return min(shareWait, max(radioDelay-mesh.TickInterval/2, pause))
		}
		return min(shareWait, max(radioDelay-messageQueueDelay, pause))
	default:
		return radioDelay - urgentQueueDelay - getAirtime(fullPacketAirBytes, s.linkRate)
	}
}

// isWindowOpen reports whether class may add to the bytes in flight. An acknowledgement reopens the window,
// so a link that is much slower than its estimate receives only one window too much.
func (s *scheduler) isWindowOpen(class mesh.Class, inFlight *sender) bool {
	if class < mesh.ClassMessage {
		return true
	}
	rate, inFlightBytes := s.window.rate, float64(inFlight.inFlightBytes)
	feedbackDelay := s.roundTrip.getBase() + 3*s.roundTrip.getJitter()
	if s.window.excess > 0 && class != mesh.ClassMessage {
		feedbackDelay -= windowMargin / 2 // the queue bridges a late acknowledgement
	} else {
		feedbackDelay += min(s.getStall(), 2*windowMargin)
	}
	if class < s.getFlowClass() {
		return inFlightBytes < s.window.getLimitBytes(feedbackDelay+getFlowAckDelay(rate))+minWindowBytes
	}
	windowBytes := s.window.getLimitBytes(feedbackDelay + getFlowAckDelay(rate) - ackDelay)
	// When many flows start at once, the grants that would stop them wait in the queue that they build. A
	// new flow therefore sends for little more than one round trip, and beyond that as it is acknowledged.
	if s.outgoing.isListed {
		startBytes := rate * (s.roundTrip.getBase() + s.roundTrip.getJitter() + 2*s.lag + bulkQueueDelay + mesh.TickInterval).Seconds()
		if s.radio.wasCongested() { // the base round trip may include other flows' queues
			startBytes = min(startBytes, 2*minWindowBytes)
		}
		windowBytes = min(windowBytes, startBytes+float64(s.window.ackedBytes-s.startAckedBytes))
	}
	return inFlightBytes < max(windowBytes, minWindowBytes) && !s.detector.hasSilentProbes()
}

// getQueueWait is getWait for the first datagram of a queue. It is mesh.Never if the queue is empty or
// must wait for an acknowledgement.
func (s *scheduler) getQueueWait(class mesh.Class, inFlight *sender) time.Duration {
	if !s.hasDatagramFor(class) || !inFlight.canAddSegment(class) || !s.isWindowOpen(class, inFlight) {
		return mesh.Never
	}
	if class == mesh.ClassControl {
		return max(s.getWait(class), s.getControlWait(controlBurstDelay))
	}
	return s.getWait(class)
}

// chargeControl charges what the link's control budget leaves after the beacons.
func (s *scheduler) chargeControl(airBytes int) {
	rate := getControlRate(s.window.getCapacity(s.local.now), linkControlShare)
	s.control.charge(s.local.now, airBytes, max(rate-s.radio.beacon.bytesPerSecond, rate*(1-maxBeaconShare)))
}

func (s *scheduler) getControlWait(burst time.Duration) time.Duration {
	return max(s.control.getDelay(s.local.now), s.radio.control.getDelay(s.local.now)) - burst
}

func (s *scheduler) hasControlBudget(burst time.Duration) bool { return s.getControlWait(burst) < 0 }

// chargeBulk accounts for a bulk packet of airBytes. It returns the flow's rate, and the flags that
// describe the flow to the neighbor.
func (s *scheduler) chargeBulk(airBytes int, hasLosses bool) (rate float64, flags byte) {
	now, q := s.local.now, &s.queues[s.getFlowClass()]
	s.bulk.charge(now, airBytes, s.bulkRate)
	s.bulkMeter.addBytes(now, airBytes)
	if !s.outgoing.isListed {
		s.startAckedBytes = s.window.ackedBytes
	}
	hasBacklog := q.head != nil || hasLosses
	rate = s.bulkRate
	if !hasBacklog && !s.isEnding {
		rate = min(rate, s.bulkMeter.getRate(now))
	}
	// A source that has kept more than a round trip of backlog, and now has less, is about to end. The
	// grant of the next flow takes a round trip to have effect, so it can be given now.
	switch roundTripBytes := s.bulkRate * s.roundTrip.base.Seconds(); {
	case float64(q.backlogBytes) > roundTripBytes+2*fullPacketAirBytes:
		s.backlogTime, s.isEnding = now, false
	case float64(q.backlogBytes) < roundTripBytes:
		s.isEnding = s.outgoing.isListed && now-s.outgoing.startTime > meterTimeConstant && now-s.backlogTime < s.roundTrip.base+meterTimeConstant
	}
	isLimitedBy := func(grant float64) bool { return hasBacklog && grant <= s.bulkRate*1.05 }
	s.radio.recordFlow(&s.outgoing, airBytes, flowReport{rate, isLimitedBy(s.radio.getGrant(&s.outgoing)), s.isEnding && q.head == nil})
	if isLimitedBy(s.getRemoteGrant()) {
		flags |= flagGrantLimited
	}
	if s.isEnding {
		flags |= flagEnding
	}
	return rate, flags
}
