package link

import (
	"cmp"
	"math"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/radio"
)

// Interface is one of a drone's two radios. A handheld has only InterfaceAccess.
type Interface uint8

// The interfaces.
const (
	InterfaceMesh   Interface = iota // between drones
	InterfaceAccess                  // between a drone and a handheld
	interfaceCount
)

// The first estimates for radio.Limits that are 0.
const defaultLinkMbit, defaultMeshTotalMbit, defaultAccessTotalMbit = 20, 60, 50

// radioInterface is one radio of this node, whose capacity all its links share in both directions.
type radioInterface struct {
	local           *localNode
	kind            Interface
	hasCarrierSense bool // as a channel survey shows
	contention      contentionMeter
	delays          [laneCount]delayEstimator // of all links on a shared channel
	lossEventShare  float64                   // see isCollapsed
	lossEventTime   time.Duration

	estimator        rateEstimator
	sampler          radioSampler
	drainStartTime   time.Duration // since when a common delay has outlasted a lower load
	queuedRate       float64       // the highest served rate since the present queue formed
	unqueuedCapacity float64       // before it formed
	rebaseTime       time.Duration // before which the neighbors' baselines are void
	linkHint         float64       // the first estimate of a link's capacity
	isRateUnknown    bool          // no limit of the radio is configured
	queueTime        time.Duration // of the latest sample that found a queue
	// typicalLinkRate averages the links' measured capacities. Unlike them it is not forgotten while idle.
	typicalLinkRate float64
	// queuedLinkRate is the rate of the flow that last built a queue, at queuedLinkTime.
	queuedLinkRate float64
	queuedLinkTime time.Duration
	// trialRate is the least rate that is reported before the first measurement. The layers above would never
	// use, and so never measure, a radio whose hint is far too low.
	trialRate float64

	// lateAnswerMargin is the 97th percentile of how much later than their link's estimate answers come. A
	// link that is rarely used has too few samples of what the hosts and the channel add.
	lateAnswerMargin time.Duration
	accessDelay      decayingMaximum

	airtime, control, redundancy, probes shaper // outgoing
	grantAllocator
	repairCredit       repairCredit
	beacon             beaconWriter
	peerBeaconInterval time.Duration // until a neighbor announces its own
}

func newInterfaces(l *localNode, limits radio.Limits) (interfaces [interfaceCount]*radioInterface) {
	add := func(kind Interface, totalMbit, linkMbit float64, beaconMS, peerBeaconMS int) {
		const bytesPerMbit, trialMbit = 1e6 / 8, 3
		r := &radioInterface{local: l, kind: kind, rebaseTime: l.now, linkHint: min(linkMbit, totalMbit) * bytesPerMbit}
		r.estimator, r.typicalLinkRate = newRateEstimator(l.now, totalMbit*bytesPerMbit), r.linkHint
		r.isRateUnknown = limits == radio.Limits{}
		idle := newShaper(l.now)
		r.airtime, r.control, r.redundancy, r.probes = idle, idle, idle, idle
		r.allocationTime, r.trialRate = mesh.Never, trialMbit*bytesPerMbit
		r.beacon = beaconWriter{interval: time.Duration(beaconMS) * time.Millisecond, dueTime: l.now, enrollmentTime: l.now}
		r.peerBeaconInterval = time.Duration(peerBeaconMS) * time.Millisecond
		interfaces[kind] = r
	}
	deviceMbit, accessMbit := cmp.Or(limits.DeviceMbit, defaultLinkMbit), cmp.Or(limits.AccessTotalMbit, defaultAccessTotalMbit)
	if t := &l.tuning; l.self.IsDrone() {
		add(InterfaceMesh, cmp.Or(limits.MeshTotalMbit, defaultMeshTotalMbit), cmp.Or(limits.MeshLinkMbit, defaultLinkMbit), t.MeshBeaconMS, t.MeshBeaconMS)
		add(InterfaceAccess, accessMbit, deviceMbit, t.AccessBeaconMS, t.HandheldBeaconMS)
	} else {
		add(InterfaceAccess, deviceMbit, min(deviceMbit, accessMbit), t.HandheldBeaconMS, t.AccessBeaconMS)
	}
	return interfaces
}

func (r *radioInterface) getCapacity() float64 { return r.estimator.getCapacity(r.local.now) }

func (r *radioInterface) getStall() time.Duration {
	return max(r.local.lateness.stall.value, r.peakDelay.value)
}

// chargeTransmission accounts for a sent packet, of which controlBytes count as control traffic.
func (r *radioInterface) chargeTransmission(airBytes, controlBytes int) {
	now, rate := r.local.now, r.getCapacity()
	r.airtime.charge(now, airBytes, rate)
	if r.airtime.getDelay(now) > urgentQueueDelay && now-r.local.dataTime < urgentQueueDelay {
		r.trialRate = 0 // the radio is in use, and so will be measured
	}
	if controlBytes > 0 {
		r.control.charge(now, controlBytes, getControlRate(rate, radioControlShare))
	}
}

// recordAnswer takes the excess of a round-trip sample over its link's estimate.
func (r *radioInterface) recordAnswer(excess time.Duration) {
	const step, lateShareInverse = 2 * time.Millisecond, 32
	if excess > r.lateAnswerMargin {
		r.lateAnswerMargin = min(r.lateAnswerMargin+step, busyDelay)
	} else {
		r.lateAnswerMargin = max(0, r.lateAnswerMargin-step/lateShareInverse)
	}
}

// recordLinkCapacity notes a measurement of one link, which the whole radio carries at least.
func (r *radioInterface) recordLinkCapacity(rate float64) {
	r.trialRate = 0
	r.typicalLinkRate += (rate - r.typicalLinkRate) / 16
	if len(r.flows) <= 1 && rate > r.getCapacity() {
		r.estimator.setCapacity(r.local.now, rate)
	}
}

// getStartRate returns the highest rate at which a link may start. On a narrow radio,
// a new flow meets the contention that the previous one has just measured.
func (r *radioInterface) getStartRate() float64 {
	if r.queuedLinkRate == 0 || !r.isNarrow() {
		return unlimitedGrant
	}
	return r.queuedLinkRate * math.Exp2(float64(r.local.now-r.queuedLinkTime)/float64(2*capacityMemory))
}

// wasCongested reports whether packets have recently waited in a long queue that several links may have built.
// A longer propagation delay would not have reduced a flow's share.
func (r *radioInterface) wasCongested() bool {
	return r.peakDelay.value > busyDelay && r.queuedLinkRate > 0 && r.queuedLinkRate < r.linkHint/5 && len(r.local.table.up) > 1
}

// isNarrow reports whether all links share about the capacity of one.
func (r *radioInterface) isNarrow() bool { return r.getCapacity() <= 1.5*r.linkHint }
