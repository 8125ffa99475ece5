package main

import (
	"cmp"
	"math"
	"slices"

	"github.com/vuhara/swarmnet/internal/testbed/model/wifi/hardware"
)

const (
	// frameOverheadS is the preamble and the acknowledgement of a scheduled frame, which needs no back-off.
	frameOverheadS = 100e-6
	// Each slot of a schedule chooses among the candidateCount most starved flows, at each of powerFactors.
	candidateCount = 250
	// The rates are measured from settledRounds to totalRounds, in each of which every flow is served once.
	settledRounds, totalRounds = 4, 12
)

var powerFactors = []float64{1, 1.0 / 4, 1.0 / 16}

// airFlow is the traffic from one node to one or two others that all must decode it.
type airFlow struct {
	sender    int
	receivers []int
	// bitsPerS is the demand, which goes in frames of frameBits.
	bitsPerS, frameBits float64
}

// airModel describes one channel for a central scheduler. Powers are multiples of the noise in 20 MHz.
type airModel struct {
	// gains holds wifi.Environment.GetGain by sender and receiver.
	gains [][]float32
	// powers holds each node's highest power in 20 MHz, after the band's loss at 1 m.
	powers []float64
	rates  []hardware.Rate
}

// transmission is a flow in a slot, with the noise and interference at each of its receivers.
type transmission struct {
	*airFlow
	index        int
	power        float64
	interference [2]float64
}

// getRate returns the bits per second of t, if other, which may be nil, sends too.
func (m *airModel) getRate(t, other *transmission) float64 {
	sinr := math.Inf(1)
	for position, receiver := range t.receivers {
		interference := t.interference[position]
		if other != nil {
			interference += other.power * float64(m.gains[other.sender][receiver])
		}
		sinr = min(sinr, t.power*float64(m.gains[t.sender][receiver])/interference)
	}
	for index := len(m.rates) - 1; index >= 0; index-- {
		if sinr >= m.rates[index].MinSINR {
			return t.frameBits / (t.frameBits/(1e6*m.rates[index].Mbit) + frameOverheadS)
		}
	}
	return 0
}

// fillSlot adds the transmission that most raises the weighted sum of the rates, until none does.
func (m *airModel) fillSlot(open []transmission, weights []float64) (chosen []transmission) {
	for {
		var chosenRates []float64
		for index := range chosen {
			chosenRates = append(chosenRates, m.getRate(&chosen[index], nil))
		}
		best, bestGain := -1, 0.0
		for index := range open {
			candidate := &open[index]
			gain := weights[candidate.index] * m.getRate(candidate, nil)
			for other := 0; other < len(chosen) && gain > bestGain; other++ {
				gain -= weights[chosen[other].index] * (chosenRates[other] - m.getRate(&chosen[other], candidate))
			}
			if gain > bestGain {
				best, bestGain = index, gain
			}
		}
		if best < 0 {
			return chosen
		}
		added := open[best]
		open = slices.DeleteFunc(open, func(t transmission) bool { return t.sender == added.sender })
		for _, list := range [][]transmission{open, chosen} {
			for index := range list {
				for position, receiver := range list[index].receivers {
					list[index].interference[position] += added.power * float64(m.gains[added.sender][receiver])
				}
			}
		}
		chosen = append(chosen, added)
	}
}

// computeServedShare returns the multiple of the median flow's demand that the channel carries under a greedy schedule
// with multiplicative weights. It ignores the flows that are too weak for any rate, and returns 0 if all are.
func (m *airModel) computeServedShare(flows []airFlow) float64 {
	var all []transmission
	var soloRates []float64
	for index := range flows {
		t := transmission{&flows[index], len(all), m.powers[flows[index].sender], [2]float64{1, 1}}
		if rate := m.getRate(&t, nil); rate > 0 {
			all, soloRates = append(all, t), append(soloRates, rate)
		}
	}
	if len(all) == 0 {
		return 0
	}
	// rounds holds the seconds of demand that each flow has been served.
	rounds, weights := make([]float64, len(all)), make([]float64, len(all))
	var settled []float64
	var elapsedS, settledS float64
	for leastRounds := 0.0; leastRounds < totalRounds; leastRounds = slices.Min(rounds) {
		if settled == nil && leastRounds >= settledRounds {
			settled, settledS = slices.Clone(rounds), elapsedS
		}
		for _, t := range all {
			weights[t.index] = math.Exp(leastRounds-rounds[t.index]) / t.bitsPerS
		}
		slices.SortFunc(all, func(a, b transmission) int {
			return cmp.Compare(weights[b.index]*soloRates[b.index], weights[a.index]*soloRates[a.index])
		})
		var open []transmission
		for _, t := range all[:min(len(all), candidateCount)] {
			for _, factor := range powerFactors {
				open = append(open, transmission{t.airFlow, t.index, factor * t.power, t.interference})
			}
		}
		chosen, slotS := m.fillSlot(open, weights), math.Inf(1)
		for index, t := range chosen {
			slotS = min(slotS, t.bitsPerS/m.getRate(&chosen[index], nil))
		}
		for index, t := range chosen {
			rounds[t.index] += slotS * m.getRate(&chosen[index], nil) / t.bitsPerS
		}
		elapsedS += slotS
	}
	for index := range rounds {
		rounds[index] -= settled[index]
	}
	slices.Sort(rounds)
	return rounds[(len(rounds)-1)/2] / (elapsedS - settledS)
}
