package link

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

const (
	// Every bulk flow may send one packet per minFlowInterval, so that none times out, but no more
	// than an equal part of minFlowsShare of the radio, counting at least minFlowCount flows.
	minFlowInterval, minFlowsShare, minFlowCount = 25 * time.Millisecond, 0.1, 5
	// grantedShare of a radio is granted, so that its queue stays empty for messages.
	grantedShare = 0.98
	// meshEqualPercent of a narrow mesh radio is shared equally. A flow needs the grants of two such radios, and
	// is rarely the oldest on both.
	meshEqualPercent = 50
	// flowQuantumBytes is what a flow may move before it goes to the end of the order.
	flowQuantumBytes = 640 << 10
	// grantLifetime, plus two round trips, is how long a sender obeys a grant that is not renewed.
	grantLifetime = 100 * time.Millisecond
	// allocationInterval is the longest time between two allocations while flows compete.
	allocationInterval = 8 * time.Millisecond
	peakDelayHalfLife  = time.Second
	// transferHoldTime is how long a radio counts as used by transfers after their latest frame.
	transferHoldTime = time.Minute
	// unlimitedGrant leaves a flow to the pacing of its link.
	unlimitedGrant = math.MaxUint16 * rateUnit
)

// grantAllocator divides a radio among its bulk flows, oldest first: each is granted what the older ones
// leave. With transfers of similar size that gives a lower mean completion time than equal shares, and
// the same maximum. Outgoing flows obey their grant directly; incoming flows learn it from acknowledgements.
type grantAllocator struct {
	flows              []*flow
	otherRate          rateMeter       // all traffic except bulk
	spareRate          float64         // the grant of the next new flow; valid while there are flows
	peakDelay          decayingMaximum // of the time that the queue adds to a round trip
	allocatedTime      time.Duration
	allocationTime     time.Duration // of the next allocation at the latest
	transferExpiryTime time.Duration // transferHoldTime after the latest frame of a transfer
}

// flowReport is what the sender of a flow says about it in each packet.
type flowReport struct {
	rate           float64 // unaffected by loss and queueing
	isGrantLimited bool    // it has a backlog and would use more than this node grants
	isEnding       bool
}

// flow is the bulk traffic of one link in one direction.
type flow struct {
	neighbor              *Neighbor
	isListed              bool // in grantAllocator.flows
	flowReport                 // as of activeTime
	grant                 float64
	startTime, activeTime time.Duration
	quantumBytes          int
	unsampledBytes        int // since TakeMeasuredCapacity
	bypassCount           int // see recordDelay
}

func (r *radioInterface) getMinFlowRate() float64 {
	return min(fullPacketAirBytes/minFlowInterval.Seconds(), r.getCapacity()*minFlowsShare/float64(max(len(r.flows), minFlowCount)))
}

func (r *radioInterface) getGrant(f *flow) float64 {
	if f.isListed {
		return f.grant
	}
	return r.getSpareRate()
}

func (r *radioInterface) getSpareRate() float64 {
	if len(r.flows) > 0 {
		return r.spareRate
	}
	return unlimitedGrant
}

// recordClass notes a frame that is sent or received. Flows cannot show transfers, because messages form flows too.
func (r *radioInterface) recordClass(class mesh.Class) {
	if class == mesh.ClassBulk || class == mesh.ClassBackground {
		r.transferExpiryTime = r.local.now + transferHoldTime
	}
}

func (r *radioInterface) recordFlow(f *flow, airBytes int, report flowReport) {
	now := r.local.now
	if !f.isListed {
		f.grant = r.getGrant(f)
		if len(r.flows) == 0 {
			r.sampler.startSpan(now, 0, 0)
			r.estimator.resetRate(now)
			r.queuedRate, r.unqueuedCapacity = 0, r.getCapacity()
			r.allocatedTime, r.drainStartTime, r.spareRate = now, now, r.getCapacity()
		}
		f.isListed, f.startTime, f.quantumBytes, f.bypassCount = true, now, 0, 0
		r.flows, r.spareRate = append(r.flows, f), max(r.spareRate-report.rate, r.getMinFlowRate())
	}
	f.activeTime, f.flowReport = now, report
	f.quantumBytes, f.unsampledBytes = f.quantumBytes+airBytes, f.unsampledBytes+airBytes
	if f.quantumBytes > flowQuantumBytes {
		f.quantumBytes = 0
		index := slices.Index(r.flows, f)
		r.flows = append(slices.Delete(r.flows, index, index+1), f)
	}
}

// getUsedRate returns the current rate of f, which is 0 if several packets are overdue.
func (f *flow) getUsedRate(now time.Duration) float64 {
	n := f.neighbor
	if !f.isListed || (now-f.activeTime-bulkQueueDelay-max(n.excessDelay, n.roundTrip.getJitter())-n.local.lateness.mean).Seconds()*f.rate > 3*fullPacketAirBytes {
		return 0
	}
	return f.rate
}

// getDemand returns the rate that f would take if this node granted it.
func (f *flow) getDemand(now time.Duration) float64 {
	usedRate := f.getUsedRate(now)
	if usedRate > 0 && f.isGrantLimited {
		return max(usedRate, f.neighbor.window.getCapacity(now))
	}
	return usedRate
}

// allocateRates expires idle flows and recomputes all grants.
func (r *radioInterface) allocateRates() {
	now, minFlowRate := r.local.now, r.getMinFlowRate()
	idleTimeout := getAirtime(4*fullPacketAirBytes, minFlowRate)
	r.flows = slices.DeleteFunc(r.flows, func(f *flow) bool {
		f.isListed = now-f.activeTime < idleTimeout+f.neighbor.roundTrip.base
		return !f.isListed
	})
	otherRate := r.otherRate.getRate(now)
	offeredRate, reservedRate, activeCount, isContended := otherRate, otherRate, 0, false
	for _, f := range r.flows {
		if usedRate := f.getUsedRate(now); usedRate > 0 {
			offeredRate, reservedRate = offeredRate+usedRate, reservedRate+min(usedRate, minFlowRate)
			activeCount, isContended = activeCount+1, isContended || f.isGrantLimited
		}
	}
	r.sampler.offeredBytes += offeredRate * (now - r.allocatedTime).Seconds()
	r.peakDelay.addSample(now, 2*r.getQueueDelay(), peakDelayHalfLife)
	r.sampleCapacity(isContended)
	r.allocatedTime, r.allocationTime = now, mesh.Never
	if isContended {
		r.allocationTime = now + allocationInterval
	}

	remainingRate := r.estimator.getSendingRate(max(r.getQueueDelay(), r.sampler.previousExcess), initialRoundTripTime)*grantedShare - reservedRate
	equalPercent := r.local.tuning.EqualSharePercent
	if r.kind == InterfaceMesh && r.isNarrow() {
		equalPercent = cmp.Or(equalPercent, meshEqualPercent)
	}
	equalShare := max(0, remainingRate) * float64(equalPercent) / 100 / float64(max(activeCount, 1))
	minimumGrant := minFlowRate + equalShare
	for _, f := range r.flows {
		remainingRate -= min(equalShare, f.getDemand(now))
	}
	for _, f := range r.flows {
		demand, grant := f.getDemand(now), float64(unlimitedGrant)
		if isAlone := activeCount == 0 || activeCount == 1 && demand > 0; !isAlone && !r.local.tuning.DisableGrants {
			grant = minimumGrant + max(0, remainingRate)
		}
		f.setGrant(grant, demand)
		if !f.isEnding {
			remainingRate -= max(0, min(demand, f.grant)-minimumGrant)
		}
	}
	r.spareRate = max(minFlowRate+equalShare/2, remainingRate)
	if activeCount == 0 || r.local.tuning.DisableGrants {
		r.spareRate = unlimitedGrant
	}
}

// setGrant applies the radio's grant and the link's own limit, and tells the sender of a large change.
func (f *flow) setGrant(grant, demand float64) {
	n := f.neighbor
	now, opposite := n.local.now, &n.incoming
	if f == opposite {
		opposite = &n.outgoing
	}
	// The two ends cannot agree on which direction of a link is older, so those share it equally.
	linkRate := n.window.getCapacity(now)
	if oppositeRate := opposite.getUsedRate(now); oppositeRate > 0 {
		sharedRate := linkRate * saturationRatio // the rest is for acknowledgements and messages
		grant = min(grant, max(sharedRate/2, sharedRate-oppositeRate))
	}
	f.grant = grant
	knownGrant := n.advertisedGrant
	if f == &n.outgoing {
		knownGrant = n.bulkRate
	} else if now-n.advertisedTime > n.roundTrip.getTimeout()+bulkQueueDelay && !f.isEnding && (f.isGrantLimited || f.rate > grant) {
		knownGrant = f.rate // the acknowledgement with the grant was lost
	}
	switch {
	case !n.isUp || demand == 0 || math.Abs(min(grant, linkRate)-min(knownGrant, linkRate)) < min(linkRate, n.radio.getCapacity())/4:
	case f == &n.incoming:
		n.scheduleAck(now)
	case f.isGrantLimited:
		n.serveBy(now)
	}
}
