package trace

import (
	"math"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/testbed/model/noise"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
)

const (
	// HysteresisDB is the margin above which a link comes up. It goes down below the negated value.
	HysteresisDB = 1

	levelCount   = 14
	maxStepCount = 1 << levelCount
	blockLevel   = 5
	blockSteps   = 1 << blockLevel
)

// fading computes the margin of one kind of link.
//
// Shadowing is a stationary first-order Gauss-Markov process. It is sampled by recursive bisection:
// the midpoint of an interval is Gaussian given the two ends, with an innovation that is a hash of
// the pair and the step. Any step therefore costs levelCount hashes and needs no history.
type fading struct {
	scenario.Channel
	// lossDB lowers every margin, and a distance below minDistanceM counts as that.
	lossDB, minDistanceM float64
	endCorrelation       float64
	// The midpoint of an interval of 2<<level steps is weights[level] times the sum of the ends, plus
	// Gaussian noise with the standard deviation sigmas[level].
	weights, sigmas [levelCount]float64
}

func newFading(channel scenario.Channel) fading {
	getCorrelation := func(steps int) float64 {
		return math.Exp(-float64(steps) * StepDuration.Seconds() / float64(channel.CorrelationTimeS))
	}
	f := fading{Channel: channel, minDistanceM: 1, endCorrelation: getCorrelation(maxStepCount)}
	for level := range levelCount {
		r := getCorrelation(1 << level)
		f.weights[level] = r / (1 + r*r)
		f.sigmas[level] = channel.ShadowingSigmaDB * math.Sqrt((1-r*r)/(1+r*r))
	}
	return f
}

// withLoss returns f for access links with a further loss. Traces have no height, so a drone directly overhead would
// overcome any loss unless the distance were at least its altitude.
func (f fading) withLoss(lossDB float64) fading {
	const altitudeM = 120
	f.lossDB, f.minDistanceM = lossDB, altitudeM
	return f
}

// GetPairKey returns a value that identifies the unordered pair of a and b.
func GetPairKey(a, b mesh.NodeID) uint64 { return uint64(min(a, b))<<32 | uint64(max(a, b)) }

func getShadowingKey(seed uint64, a, b mesh.NodeID) uint64 {
	return noise.DeriveKey(seed, noise.StreamShadowing, GetPairKey(a, b))
}

// getPathMargin returns the margin without shadowing.
func (f *fading) getPathMargin(distanceM float64) float64 {
	return 10*f.PathLossExponent*math.Log10(f.RangeM/max(distanceM, f.minDistanceM)) - f.lossDB
}

// getDistance is the inverse of getPathMargin.
func (f *fading) getDistance(pathMarginDB float64) float64 {
	return f.RangeM * math.Pow(10, -(pathMarginDB+f.lossDB)/(10*f.PathLossExponent))
}

func getInnovation(key uint64, step int) float64 {
	return noise.GetNormal(noise.Hash(key, uint64(step)))
}

func (f *fading) sampleMidpoint(key uint64, step, level int, left, right float64) float64 {
	return f.weights[level]*(left+right) + f.sigmas[level]*getInnovation(key, step)
}

// sampleInterval returns the shadowing at both ends of the aligned interval of 1<<level steps that contains step.
func (f *fading) sampleInterval(key uint64, step, level int) (left, right float64) {
	left = f.ShadowingSigmaDB * getInnovation(key, 0)
	right = f.endCorrelation*left + f.ShadowingSigmaDB*math.Sqrt(1-f.endCorrelation*f.endCorrelation)*getInnovation(key, maxStepCount)
	for start, current := 0, levelCount-1; current >= level; current-- {
		middle := start + 1<<current
		if value := f.sampleMidpoint(key, middle, current, left, right); step >= middle {
			start, left = middle, value
		} else {
			right = value
		}
	}
	return left, right
}

// sampleBlock fills values with the shadowing from the step start, a multiple of blockSteps.
func (f *fading) sampleBlock(key uint64, start int, values *[blockSteps + 1]float64) {
	values[0], values[blockSteps] = f.sampleInterval(key, start, blockLevel)
	for level := blockLevel - 1; level >= 0; level-- {
		for half, i := 1<<level, 1<<level; i < blockSteps; i += 2 * half {
			values[i] = f.sampleMidpoint(key, start+i, level, values[i-half], values[i+half])
		}
	}
}
