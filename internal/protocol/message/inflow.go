package message

import (
	"math"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

const (
	// A recipient limits its drones from minCreditedCount on. Fewer are bounded by pushWindowBytes, and then by its requests.
	minCreditedCount = 8
	// The credit starts at firstRecipientCredit, and ends above maxRecipientCredit.
	firstRecipientCredit, maxRecipientCredit = 12, 64
	// It is reviewed at most once per minCreditInterval. It then changes by creditGain times the relative error of the load.
	minCreditInterval, creditGain = 100 * time.Millisecond, 0.04
	// radioLoad keeps the handheld's radio busy, and its short queue from overflowing.
	radioLoad = 0.6
	// A drone's credit doubles for each ageDoubling by which its messages are older than the mean, up to maxAgeDoublings times.
	// Equal credits would leave the whole backlog with the drones that have the most senders.
	ageDoubling, maxAgeDoublings = time.Second, 2
)

// inflow is a recipient's view of its deliveries, from which it derives the credit of their drones.
type inflow struct {
	// latest holds each drone's latest delivery since reviewedAt, and previous those of the interval before.
	latest, previous map[mesh.NodeID]deliverySample
	reviewedAt       time.Duration
	baseRoundTrip    time.Duration // of the links, without a queue
	meanAge          time.Duration // of previous
	credit           float64       // 0 is no limit
}

type deliverySample struct {
	pathLoad float64 // see mesh.EncodePathLoad
	age      time.Duration
}

func newInflow(now time.Duration) inflow {
	return inflow{latest: map[mesh.NodeID]deliverySample{}, previous: map[mesh.NodeID]deliverySample{}, reviewedAt: now}
}

func (r *receiver) recordDelivery(holder mesh.NodeID, sample deliverySample) {
	f, now := &r.inflow, r.Clock.Now()
	if now-f.reviewedAt >= max(minCreditInterval, r.getPath().heldDelay*mesh.LongPathDelayCount) {
		if now-f.reviewedAt > congestionMemory {
			f.credit = 0
			clear(f.latest)
		}
		r.adaptCredit()
		f.reviewedAt, f.previous, f.latest = now, f.latest, f.previous
		clear(f.latest)
	}
	if holder.IsDrone() {
		sample.age = min(sample.age, time.Hour) // that of a recovered copy would overflow the sum
		f.latest[holder] = sample
	}
}

// adaptCredit moves the load of the radio, or the median load of the paths, toward its target.
func (r *receiver) adaptCredit() {
	f, radioWait := &r.inflow, r.measureRadioWait()
	var load float64 // 1 at the target
	if count := len(f.latest); count >= minCreditedCount {
		loads, ageSum := make([]float64, 0, count), time.Duration(0)
		for _, sample := range f.latest {
			loads, ageSum = append(loads, sample.pathLoad), ageSum+sample.age
		}
		slices.Sort(loads)
		f.meanAge, load = ageSum/time.Duration(count), max(loads[count/2], mesh.GetWaitLoad(radioWait, r.getPath().Hold)/radioLoad)
	}
	if load > 1 {
		r.Counters["message_credit_decreases"]++
	}
	switch {
	case f.credit > maxRecipientCredit:
		f.credit = 0
	case f.credit > 0 && load < 0.25:
		f.credit *= 1 + 3*creditGain
	case f.credit > 0 && load < 2:
		f.credit = max(f.credit*(1+creditGain*(1-load)), 1)
	case f.credit > 0:
		f.credit = max(min(f.credit*(1+creditGain*(1-min(load, 5))), firstRecipientCredit), 1)
	case load > 1:
		f.credit = firstRecipientCredit
	}
}

// measureRadioWait returns by how much the round trip of the links has risen. Several drones together can fill the queue of the
// handheld's radio while none of their links has one. A rise that the deliveries cannot explain is a new base.
func (r *receiver) measureRadioWait() time.Duration {
	f, links := &r.inflow, r.network.GetDroneLinks()
	var roundTrip time.Duration
	for index := range links {
		roundTrip += links[index].RoundTrip / time.Duration(len(links))
	}
	if f.baseRoundTrip == 0 || roundTrip < f.baseRoundTrip || len(f.latest) < minCreditedCount || f.credit == 1 {
		f.baseRoundTrip = roundTrip
	}
	return roundTrip - f.baseRoundTrip
}

// getFeedback returns that of a receipt for holder. The credit is rounded at random, so that its sum changes smoothly.
func (r *receiver) getFeedback(holder mesh.NodeID) deliveryFeedback {
	f := &r.inflow
	sample, isRecent := f.latest[holder]
	if !isRecent {
		sample = f.previous[holder]
	}
	feedback := deliveryFeedback{pathLoad: sample.pathLoad}
	if f.credit > 0 {
		doublings := min(max(float64(sample.age-f.meanAge)/float64(ageDoubling), -maxAgeDoublings), maxAgeDoublings)
		feedback.credit = max(int(f.credit*math.Exp2(doublings)+r.Random.Float64()), 1)
	}
	return feedback
}
