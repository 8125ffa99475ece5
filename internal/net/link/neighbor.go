package link

import (
	"math"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/timer"
	"github.com/vuhara/swarmnet/internal/net/radio"
)

const (
	initialLoss = 0.03
	// maxLoss bounds the loss estimate wherever a rate is divided by the delivered share.
	maxLoss = 0.75
	// The weights of one observation in the loss estimate. Beacons are rare, so each counts for more.
	packetLossWeight = 1.0 / 128
	beaconLossWeight = 1.0 / 24
	// maxLossGap is the longest run of missing packets that counts as loss and not as an outage.
	maxLossGap = 12
	// busyDelay is the queueing delay or processor stall from which a neighbor is busy. Packets that
	// are missing behind such a queue were probably dropped by it, and do not count as radio loss.
	busyDelay = 35 * time.Millisecond
	// maxSpike bounds what the delay of one neighbor's packet makes all links of the radio tolerate.
	maxSpike = 120 * time.Millisecond
	// payloadShare is the part of a link's airtime that is payload in a bulk transfer, with its acknowledgements.
	payloadShare = 0.99 * mesh.PacketPayloadBytes / fullPacketAirBytes
)

// Neighbor is the link to one node. It is retained across breaks and across restarts of that node.
type Neighbor struct {
	Peer    mesh.Peer
	Context any // for the Handler's use

	dueTime time.Duration // of the next transmitDuePackets; mesh.Never unless listed in localNode.active
	local   *localNode
	radio   *radioInterface
	address radio.Address
	isUp    bool
	session *session // nil until the first handshake completes

	upTime, heardTime time.Duration
	signalSum         float64
	signalCount       int
	lossSampleCount   int
	loss              float64
	baseline          delayBaseline // of the incoming direction
	excessDelay       time.Duration // of the latest packet
	roundTrip         roundTripEstimator
	// As the neighbor's beacons announce them.
	stall, lag, beaconInterval time.Duration
	announcedGrant             float64 // for a new flow

	liveness
	queues [mesh.ClassCount]queue
	pacer
	window             congestionWindow
	survey             mesh.Channel // as of the latest rate sample
	incoming, outgoing flow
	remoteGrant        float64
	peerRadioDelay     time.Duration // as of remoteGrantTime
	remoteGrantTime    time.Duration
	advertisedTime     time.Duration
	advertisedGrant    float64

	candidate  *session    // answered by this node and not yet used by the initiator
	initiation *initiation // sent by this node and not yet answered
	expiry     timer.Timer
}

func newNeighbor(l *localNode, id mesh.NodeID, r *radioInterface) *Neighbor {
	n := &Neighbor{
		Peer: mesh.Peer{ID: id}, dueTime: mesh.Never, local: l, radio: r, heardTime: l.now, loss: initialLoss,
		roundTrip: newRoundTripEstimator(), beaconInterval: r.peerBeaconInterval, pacer: newPacer(l.now),
		window:      congestionWindow{rateEstimator: newRateEstimator(l.now, r.linkHint), ackTime: l.now, pauseTime: l.now},
		remoteGrant: unlimitedGrant, remoteGrantTime: l.now, announcedGrant: unlimitedGrant,
	}
	n.incoming.neighbor, n.outgoing.neighbor, n.resumeTime = n, n, l.now
	return n
}

// serveBy makes Transmit serve the link at deadline or earlier.
func (n *Neighbor) serveBy(deadline time.Duration) {
	if deadline >= n.dueTime {
		return
	}
	l := n.local
	if n.dueTime == mesh.Never {
		l.active = append(l.active, n)
	}
	n.dueTime, l.serviceTime = deadline, min(l.serviceTime, deadline)
}

// GetHeardTime returns the local time of the latest authenticated packet.
func (n *Neighbor) GetHeardTime() time.Duration { return n.heardTime }

// GetBeaconInterval returns the interval that the neighbor's latest beacon announced.
func (n *Neighbor) GetBeaconInterval() time.Duration { return n.beaconInterval }

// TakeSignal returns the mean signal level of the packets since the previous call, and their number.
func (n *Neighbor) TakeSignal() (meanDBm float64, sampleCount int) {
	if n.signalCount > 0 {
		meanDBm, sampleCount = n.signalSum/float64(n.signalCount), n.signalCount
		n.signalSum, n.signalCount = 0, 0
	}
	return meanDBm, sampleCount
}

// TakeMeasuredCapacity returns the capacity that a bulk flow has measured since the previous call, in bytes
// per second of airtime, or 0.
func (n *Neighbor) TakeMeasuredCapacity() float64 {
	const minFlowBytes = 256 << 10
	f := &n.outgoing
	if n.incoming.unsampledBytes > f.unsampledBytes {
		f = &n.incoming
	}
	if f.unsampledBytes < minFlowBytes || n.local.now-f.activeTime < restartDelay/2 {
		return 0
	}
	f.unsampledBytes = 0
	if n.window.measureTime < f.startTime {
		return 0
	}
	return n.window.capacity
}

// SetExpectedRateShare sets the capacity that the link has without a recent measurement, relative to its hint.
func (n *Neighbor) SetExpectedRateShare(share float64) { n.window.expectedShare = share }

// GetLoss returns the estimated share of the neighbor's packets that are lost.
func (n *Neighbor) GetLoss() float64 { return n.loss }

// GetBytesPerSecond returns the payload rate that one bulk transfer would get on the otherwise idle link.
func (n *Neighbor) GetBytesPerSecond() float64 {
	loss := n.loss
	if n.outgoing.isListed { // it may include the drops of this flow's queue
		loss = min(loss, n.window.startLoss+lossMargin)
	}
	return max(min(n.window.getCapacity(n.local.now), n.radio.getCapacity()), n.radio.trialRate) * (1 - loss) * payloadShare
}

// GetChannel returns the latest survey of the channel toward the neighbor.
func (n *Neighbor) GetChannel() mesh.Channel {
	if surveyor, hasSurvey := n.local.radio.(radio.Surveyor); hasSurvey {
		return surveyor.SurveyChannel(n.address)
	}
	return mesh.Channel{}
}

// GetBacklog returns the bytes of class that await their first transmission.
func (n *Neighbor) GetBacklog(class mesh.Class) int { return n.queues[class].backlogBytes }

// Describe returns the measurements of the link, without Position and Status.
func (n *Neighbor) Describe(now time.Duration) mesh.Link {
	const timeoutAttemptCount = 4
	rate, silence := n.GetBytesPerSecond(), now-n.heardTime
	grant := min(n.radio.getGrant(&n.outgoing), n.getRemoteGrant())
	queueDelay := max(0, n.pace.getDelay(now), n.radio.airtime.getDelay(now)) +
		getAirtime(float64(n.GetBacklog(mesh.ClassUrgent)+n.GetBacklog(mesh.ClassMessage)), max(rate, minRate))
	return mesh.Link{
		Peer: n.Peer, Silence: silence, Loss: n.loss, UpTime: n.upTime,
		BytesPerSecond: rate, GrantedBytesPerSecond: min(rate, grant*(1-n.loss)*payloadShare),
		RadioBytesPerSecond: max(n.radio.getCapacity(), n.radio.trialRate) * payloadShare,
		RoundTrip:           n.roundTrip.get(), QueueDelay: queueDelay,
		Timeout:   timeoutAttemptCount*n.getRetransmissionTimeout() + 2*n.getSpike(),
		IsBusy:    n.isRadioSaturated() || queueDelay+n.excessDelay-n.roundTrip.getJitter() > busyDelay || n.lag > busyDelay || n.stall > maxSpike,
		IsSuspect: n.IsStalled() || silence > n.beaconInterval*13/4+n.getStall(),
	}
}

// getStall returns the longest recent delay that the processor or the radio of either end has added.
func (n *Neighbor) getStall() time.Duration {
	if n.local.tuning.DisableStallTolerance {
		return 0
	}
	return max(n.radio.getStall(), n.stall)
}

// getSpike is getStall for timeouts. One long pause postpones a break, but must not slow every
// retransmission and lease for seconds after it; lasting starvation shows in lag instead.
func (n *Neighbor) getSpike() time.Duration { return min(n.getStall(), maxSpike) }

// recordPacket accounts for an authenticated packet that is not a replay, and was sent at timestamp.
func (n *Neighbor) recordPacket(packet *radio.Packet, timestamp uint16) {
	now, r := n.local.now, n.radio
	offset := encodeTimestamp(now) - timestamp
	if n.baseline.sampleTime <= r.rebaseTime {
		n.baseline = delayBaseline{}
	}
	n.excessDelay = n.baseline.addSample(now, offset)
	n.roundTrip.observeOffset(now, offset)
	if spike := min(n.excessDelay-n.roundTrip.getJitter(), maxSpike); spike > max(r.peakDelay.value, busyDelay/2) {
		r.peakDelay.add(now, spike, peakDelayHalfLife)
	}
	airBytes := getAirBytes(packet.Data)
	if len(r.flows) > 0 {
		r.sampler.recordDelay(n.heardTime, n.excessDelay-n.roundTrip.getJitter())
		r.sampler.recordDelivery(airBytes, n.loss)
	}
	n.heardTime, n.silentProbeCount = now, 0
	if packet.HasSignal {
		n.signalSum += packet.SignalDBm
		n.signalCount++
	}
}

// recordLoss updates the loss estimate with missingCount lost packets followed by the latest one.
func (n *Neighbor) recordLoss(missingCount uint32, weight float64) {
	if missingCount > maxLossGap || n.excessDelay > busyDelay+n.roundTrip.getJitter() || n.window.excess > minTargetDelay {
		return
	}
	// The first observations weigh more, because initialLoss is only a guess.
	const priorCount = 12
	n.lossSampleCount += int(missingCount) + 1
	weight = max(weight, 1/float64(priorCount+n.lossSampleCount))
	if missingCount > 0 {
		n.loss = 1 - (1-n.loss)*math.Pow(1-weight, float64(missingCount))
	}
	n.loss *= 1 - weight
}
