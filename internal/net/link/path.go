package link

import (
	"math"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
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

// path holds the measurements of one link, and derives its timeouts from them.
type path struct {
	local   *localNode
	radio   *radioInterface
	address radio.Address

	heardTime, heardRunningTime time.Duration // localNode.now and getRunningTime at the latest packet

	signalSum       float64
	signalCount     int
	lossSampleCount int
	loss            float64
	baseline        delayBaseline // of the incoming direction
	excessDelay     time.Duration // of the latest packet
	roundTrip       roundTripEstimator
	window          congestionWindow

	// As the neighbor's beacons announce them.
	stall, lag, beaconInterval time.Duration
	announcedGrant             float64 // for a new flow

	// As of the acknowledgement at remoteGrantTime.
	remoteGrant                     float64
	peerRadioDelay, remoteGrantTime time.Duration
}

func newPath(l *localNode, r *radioInterface) path {
	return path{
		local: l, radio: r, heardTime: l.now, heardRunningTime: l.getRunningTime(),
		loss: initialLoss, roundTrip: newRoundTripEstimator(), beaconInterval: r.peerBeaconInterval,
		window:      congestionWindow{rateEstimator: newRateEstimator(l.now, r.linkHint), ackTime: l.now, queueDelayMeter: queueDelayMeter{pauseTime: l.now}},
		remoteGrant: unlimitedGrant, remoteGrantTime: l.now, announcedGrant: unlimitedGrant,
	}
}

// GetHeardTime returns the local time of the latest authenticated packet.
func (p *path) GetHeardTime() time.Duration { return p.heardTime }

// GetBeaconInterval returns the interval that the neighbor's latest beacon announced.
func (p *path) GetBeaconInterval() time.Duration { return p.beaconInterval }

// TakeSignal returns the mean signal level of the packets since the previous call, and their number.
func (p *path) TakeSignal() (meanDBm float64, sampleCount int) {
	if p.signalCount > 0 {
		meanDBm, sampleCount = p.signalSum/float64(p.signalCount), p.signalCount
		p.signalSum, p.signalCount = 0, 0
	}
	return meanDBm, sampleCount
}

// SetExpectedRateShare sets the capacity that the link has without a recent measurement, relative to its hint.
func (p *path) SetExpectedRateShare(share float64) { p.window.expectedShare = share }

// GetLoss returns the estimated share of the neighbor's packets that are lost.
func (p *path) GetLoss() float64 { return p.loss }

// GetChannel returns the latest survey of the channel toward the neighbor.
func (p *path) GetChannel() mesh.Channel { return p.local.surveyChannel(p.address) }

func (l *localNode) surveyChannel(destination radio.Address) mesh.Channel {
	if surveyor, hasSurvey := l.radio.(radio.Surveyor); hasSurvey {
		return surveyor.SurveyChannel(destination)
	}
	return mesh.Channel{}
}

// recordLoss updates the loss estimate with missingCount lost packets followed by the latest one.
func (p *path) recordLoss(missingCount uint32, weight float64) {
	hasQueue := p.excessDelay > busyDelay+p.roundTrip.getJitter() || p.radio.getQueueDelay() > 0 ||
		p.window.excess > minTargetDelay && p.local.now-p.window.ackTime < maxPause
	if missingCount > maxLossGap || hasQueue {
		return
	}
	// The first observations weigh more, because initialLoss is only a guess.
	const priorCount = 12
	p.lossSampleCount += int(missingCount) + 1
	weight = max(weight, 1/float64(priorCount+p.lossSampleCount))
	if missingCount > 0 {
		p.loss = 1 - (1-p.loss)*math.Pow(1-weight, float64(missingCount))
	}
	p.loss *= 1 - weight
}

func (p *path) getAssumedLoss() float64 { return min(p.loss, maxLoss) + lossMargin }

// getStall returns the longest recent delay that the processor or the radio of either end has added.
func (p *path) getStall() time.Duration {
	if p.local.tuning.DisableStallTolerance {
		return 0
	}
	return max(p.radio.getStall(), p.stall)
}

// getSpike is getStall for timeouts. One long pause postpones a break, but must not slow every
// retransmission and lease for seconds after it; lasting starvation shows in lag instead.
func (p *path) getSpike() time.Duration { return min(p.getStall(), maxSpike) }

// getTolerance returns the longest delay in one direction that does not indicate a break.
func (p *path) getTolerance() time.Duration {
	return max(p.getStall(), p.radio.accessDelay.value)
}

// getRetransmissionTimeout returns the time after a packet's departure at which an immediate answer is overdue.
func (p *path) getRetransmissionTimeout() time.Duration {
	radioTimeout := p.roundTrip.getMean() + p.radio.lateAnswerMargin + p.lag + mesh.TickInterval
	return max(p.roundTrip.getTimeout(), radioTimeout, p.getQueueTimeout())
}

// getContentionMargin returns how much longer a late answer is awaited on a shared channel without a survey, which
// late answers together with a recent queue reveal. The answers to further probes would fill the neighbor's queue.
func (p *path) getContentionMargin() time.Duration {
	if margin := min(p.radio.accessDelay.value, p.radio.peakDelay.value); margin > busyDelay {
		return margin
	}
	return 0
}

// getQueueTimeout is the timeout of a packet that waits only behind those of other links. A queue that has just
// formed shows in any packet on the radio, before it shows in this link's round trip.
func (p *path) getQueueTimeout() time.Duration {
	queueDelay := max(p.radio.getQueueDelay(), p.getPeerRadioDelay(), (p.getSpike()-busyDelay/2)/4, p.window.excess)
	return p.roundTrip.getBase() + 2*(queueDelay+p.lag+mesh.TickInterval+getAirtime(fullPacketAirBytes, p.window.rate))
}

// hasRadioQueue reports whether several links have built a queue in the radio of either end.
func (p *path) hasRadioQueue() bool { return max(p.radio.getQueueDelay(), p.getPeerRadioDelay()) > 0 }

func (p *path) getPeerRadioDelay() time.Duration {
	if p.local.now-p.remoteGrantTime > grantLifetime {
		return 0
	}
	return p.peerRadioDelay
}

func (p *path) getRemoteGrant() float64 {
	if p.local.now-p.remoteGrantTime < grantLifetime+2*p.roundTrip.getMean()+getAirtime(2*fullPacketAirBytes, p.remoteGrant) {
		return p.remoteGrant
	}
	return p.announcedGrant
}

// isRadioSaturated reports whether the flows of either end's radio leave almost nothing for a new one.
func (p *path) isRadioSaturated() bool {
	return len(p.radio.flows) > 1 && p.radio.spareRate < p.window.capacity/8 || p.announcedGrant < p.window.capacity/8
}
