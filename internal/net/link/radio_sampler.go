package link

import (
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

// A delay that is common to radioWitnessCount neighbors is that of this node's radio, and not of their
// links. After maxRadioSpan two suffice.
const radioWitnessCount, maxWitnessCount, maxRadioSpan = 3, 16, 80 * time.Millisecond

// searchProbeShare is the least probe of an unconfigured radio that has had no queue for capacityLifetime. Competing
// flows use up to a tenth less than the estimate, so a smaller probe never proves a higher rate.
const searchProbeShare = 0.25

// radioSampler derives a radio's capacity from the packets of all its links, while bulk flows share it.
type radioSampler struct {
	startTime time.Duration // of the current span
	// excesses holds the excess one-way delay of the first packet of each neighbor that was heard in the span.
	excesses                  [maxWitnessCount]time.Duration
	witnessCount              int
	offeredBytes, servedBytes float64
	lostBytes                 float64       // beyond the expected radio loss
	previousExcess            time.Duration // common to the previous span
	queueDelay                time.Duration // previousExcess, if that was a queue
	hadDrops                  bool          // in the previous span
}

func (s *radioSampler) startSpan(now, excess, queueDelay time.Duration) {
	*s = radioSampler{startTime: now, previousExcess: excess, queueDelay: queueDelay, hadDrops: s.hasDrops()}
}

func (s *radioSampler) hasDrops() bool { return s.lostBytes > s.servedBytes/4+2*fullPacketAirBytes }

// getCommonExcess returns the excess that two thirds of the neighbors share. The minimum would hide a
// queue in a crowd, where the baseline of some rarely heard neighbor always includes it.
func (s *radioSampler) getCommonExcess() time.Duration {
	slices.Sort(s.excesses[:s.witnessCount])
	return s.excesses[max(0, s.witnessCount-1)/3]
}

// recordDelivery counts airBytes that have arrived, and the airtime of the packets that loss adds to them.
func (s *radioSampler) recordDelivery(airBytes int, loss float64) {
	usedBytes := float64(airBytes) / (1 - min(loss, maxLoss))
	s.servedBytes, s.lostBytes = s.servedBytes+usedBytes, s.lostBytes-(usedBytes-float64(airBytes))
}

// recordDelay takes the excess one-way delay of a packet from a neighbor whose previous one arrived at heardTime.
func (s *radioSampler) recordDelay(heardTime, excess, jitter time.Duration) {
	if s.hadDrops || s.hasDrops() {
		jitter = min(jitter, drainTime) // that of a long delay would hide the whole queue
	}
	if heardTime <= s.startTime && s.witnessCount < maxWitnessCount {
		s.excesses[s.witnessCount] = excess - jitter
		s.witnessCount++
	}
}

// recordDelay takes the excess one-way delay of a packet of an incoming flow. If minBypassCount of them pass the queues
// in which other flows wait, those queues belong to slow links and not to the radio, which then has room for f too.
func (f *flow) recordDelay(excess time.Duration) {
	const minBypassCount, maxFlowCount = 4, 4 // among more flows, the baseline of one often includes the queue
	r := f.neighbor.radio
	if !f.isListed || f.bypassCount >= minBypassCount || len(r.flows) < radioWitnessCount || len(r.flows) > maxFlowCount || r.kind == InterfaceMesh {
		return
	}
	now, queuedRate := r.local.now, 0.0
	for _, other := range r.flows {
		if other == &other.neighbor.incoming && other.neighbor.excessDelay-other.neighbor.roundTrip.getJitter() > minTargetDelay+2*excess {
			queuedRate += other.getUsedRate(now)
		}
	}
	if queuedRate < r.estimator.rate/3 {
		f.bypassCount = 0
		return
	}
	f.bypassCount++
	if rate := min(queuedRate+f.neighbor.window.getCapacity(now), r.estimator.hint); f.bypassCount == minBypassCount && rate > 2*r.getCapacity() {
		r.estimator.setCapacity(now, rate)
		r.estimator.resetRate(now)
	}
}

// getQueueDelay returns the standing queue of the whole radio.
func (r *radioInterface) getQueueDelay() time.Duration {
	if len(r.flows) < 2 {
		return 0
	}
	return r.sampler.queueDelay
}

// sampleCapacity ends the current span if it is long enough. isContended says that a flow awaits a larger grant.
func (r *radioInterface) sampleCapacity(isContended bool) {
	s, now := &r.sampler, r.local.now
	span, rate, minSpan := now-s.startTime, r.estimator.rate, minSampleSpan
	if len(r.flows) > 0 {
		minSpan = max(minSpan, min(r.flows[0].neighbor.roundTrip.getMean()/2, maxRadioSpan))
	}
	if span < max(minSpan, getAirtime(2*minSampleBytes, rate)) || s.witnessCount < radioWitnessCount && span < maxRadioSpan {
		return
	}
	offeredRate, servedRate := s.offeredBytes/span.Seconds(), s.servedBytes/span.Seconds()
	excess, queueDelay := s.getCommonExcess(), time.Duration(0)
	isSteady := false
	if s.witnessCount >= 2 && len(r.flows) >= 2 {
		if excess > minTargetDelay+getAirtime(fullPacketAirBytes, rate) {
			queueDelay = excess
		} else if s.queueDelay > 0 && offeredRate < r.queuedRate {
			s.lostBytes = 0 // the queue that dropped them has drained, so servedRate is below the capacity
		}
		sample := rateSample{span: span, offeredRate: offeredRate, isQueued: queueDelay > 0 || s.hasDrops()}
		isNearLimit := offeredRate > rate*0.8
		if sample.isQueued {
			// A queue is served at a steady rate however little is offered, unlike a longer propagation delay.
			r.queuedRate = max(r.queuedRate, servedRate)
			isSteady = s.hasDrops() || servedRate > r.queuedRate*0.6
			// While the served rate follows the offered one down, the delay may be no queue, and the capacity stays.
			sample.isShared = !s.hasDrops() && servedRate < r.queuedRate*0.85
			isOverflowing := s.hadDrops && s.hasDrops() && offeredRate > 1.5*servedRate // its queue may hide in the baselines
			sample.isLimited = isOverflowing || isSteady && s.queueDelay > 0 && (isContended && isNearLimit || s.queueDelay > minTargetDelay*3/2)
			sample.servedRate = min(servedRate, rate) * (1 + saturationRatio) / 2 // a queue that stood would become the baseline
			if !s.hasDrops() {
				sample.servedRate = max(sample.servedRate, min(rate, offeredRate)/2)
			}
		} else { // Acknowledgements come in batches, so only a probe proves a higher rate.
			sample.servedRate, sample.isLimited = min(servedRate, rate*(1+r.estimator.probeShare)), isContended && isNearLimit && excess < mesh.TickInterval/2
		}
		r.estimator.addSample(now, sample)
		if sample.isQueued && isSteady {
			r.queueTime = now
		} else if r.isRateUnknown && sample.isLimited && !sample.isQueued && now-r.queueTime > capacityLifetime {
			r.estimator.probeShare = max(r.estimator.probeShare, searchProbeShare)
		}
		if s.hadDrops && s.hasDrops() { // a longer propagation delay drops nothing, so no rebase may undo this measurement
			r.unqueuedCapacity = min(r.unqueuedCapacity, r.getCapacity())
		}
	}
	switch {
	case len(r.flows) < 2 || s.witnessCount < 2 || max(excess, s.previousExcess) < mesh.TickInterval: // one short sample may be jitter
		r.drainStartTime, r.queuedRate, r.unqueuedCapacity = now, 0, r.getCapacity()
	case isSteady || queueDelay == 0:
		r.drainStartTime = now
	case now-r.drainStartTime > 2*queueDelay+drainTime: // a queue would have drained by now
		r.rebaseTime, r.queuedRate, excess, queueDelay = now, 0, 0, 0
		r.estimator.capacity = max(r.estimator.capacity, r.unqueuedCapacity)
	}
	s.startSpan(now, excess, queueDelay)
}
