package predict

import (
	"math"
	"time"
)

// The indexes of a channel's learned parameters. They are part of the beacon format.
const (
	failureLevel  = iota // dBm at which links break
	suddenRate           // breaks per second that the signal does not announce
	noiseVariance        // of one signal sample, in dB²
	diffusionRate        // growth of the shadowing variance, in dB² per second
	reversionRate        // fraction of the shadowing that decays per second
	levelDrift           // dB per second of a link at the mean level for its distance
	lossExponent         // of the log-distance path loss
	meanLevel            // dBm; with meanDistance, one point of the path loss curve
	meanDistance         // 10 log10 of metres
	entryLevel           // dBm at which links come up
	entryVariance        // of that level, in dB²
	edgeLoss             // beacon loss of links that are about to fade out
	meanRate             // breaks per second of all links
	firstAgeRate         // breaks per second by age bucket

	firstDistanceRate = firstAgeRate + ageBucketCount           // breaks per second by distance bucket
	firstThroughput   = firstDistanceRate + distanceBucketCount // Mbit/s by margin bucket
	parameterCount    = firstThroughput + marginBucketCount
)

const (
	// memoryTime is the time constant with which evidence is forgotten. It is shorter after a start,
	// because early evidence was weighed with wrong parameters.
	memoryTime, minMemoryTime = 2 * time.Minute, 4 * time.Second
	// mergeGain is the share of a neighbor's evidence in a parameter after one merge.
	mergeGain = 0.3
	// maxEstimateWeight bounds the influence of one received Estimate.
	maxEstimateWeight = 1e6
)

// definition holds the constants of one parameter. priorWeight is the weight of the initial value.
type definition struct{ initial, priorWeight, low, high float64 }

var definitions = func() [parameterCount]definition {
	all := [parameterCount]definition{
		failureLevel:  {0, 0, -200, 50},
		suddenRate:    {0.0005, 100, 0.0002, 1},
		noiseVariance: {6, 10, 0.1, 100},
		diffusionRate: {1, 8, 0.01, 50},
		reversionRate: {0.05, 200, 0.001, 1},
		levelDrift:    {0, 100, -2, 2},
		lossExponent:  {2, 6, 1, 6}, // free space
		meanLevel:     {0, 0, -200, 50},
		meanDistance:  {0, 0, 0, 70},
		edgeLoss:      {0.2, 2, 0, 0.9},
		entryLevel:    {0, 0, -200, 50},
		entryVariance: {25, 1, -10, 400}, // unbiased samples of it can be negative
	}
	for index := meanRate; index < firstThroughput; index++ {
		all[index] = definition{getInitialRate(index), 1, 0.0002, 5}
	}
	for index := firstThroughput; index < parameterCount; index++ {
		all[index] = definition{1, 0, 0.01, 10_000}
	}
	return all
}()

// parameter is a running estimate. weight is the evidence behind value, such as link-seconds or breaks.
type parameter struct{ value, weight float64 }

// parameters holds what a node has learned about one radio channel.
//
// A drone sees only a few breaks a minute, so neighbors pool their evidence by average consensus on
// weight and on weight times value. A node without evidence adopts its neighbors' values at once.
type parameters struct {
	all [parameterCount]parameter
	// cursor is the index of the last Estimate that was sent.
	cursor               int
	isFailureLevelDue    bool
	isStarted            bool
	startTime, decayTime time.Duration
}

func newParameters() (p parameters) {
	for index := range p.all {
		p.all[index].value = definitions[index].initial
	}
	return p
}

func (p *parameters) getValue(index int) float64 { return p.all[index].value }

func (p *parameters) hasEvidence(index int) bool { return p.all[index].weight > 0 }

// applyGradient takes one Gauss-Newton step for an observation with the given log-likelihood gradient
// and Fisher information.
func (p *parameters) applyGradient(index int, gradient, information float64) {
	learned, bounds := &p.all[index], &definitions[index]
	learned.weight += information
	if learned.weight > 0 {
		learned.value = min(max(learned.value+gradient/(learned.weight+bounds.priorWeight), bounds.low), bounds.high)
	}
}

// addSample adds sample to a weighted mean.
func (p *parameters) addSample(index int, sample, weight float64) {
	p.applyGradient(index, weight*(sample-p.getValue(index)), weight)
}

// addExposure adds breakCount breaks in seconds of link time to a break rate.
func (p *parameters) addExposure(index int, breakCount, seconds float64) {
	p.applyGradient(index, breakCount-seconds*p.getValue(index), seconds)
}

// getMemory returns the current time constant with which evidence is forgotten.
func (p *parameters) getMemory() time.Duration {
	return min(max((p.decayTime-p.startTime)/2, minMemoryTime), memoryTime)
}

// decayWeights forgets old evidence, at most once a second.
func (p *parameters) decayWeights(now time.Duration) {
	if !p.isStarted {
		p.isStarted, p.startTime, p.decayTime = true, now, now
	}
	if elapsed := now - p.decayTime; elapsed >= time.Second {
		p.decayTime = now
		factor := math.Exp(-min(float64(elapsed)/float64(p.getMemory()), 1))
		for index := range p.all {
			p.all[index].weight *= factor
		}
	}
}

// Estimate is one learned parameter of a channel, as a beacon carries it.
type Estimate struct {
	Index         uint8
	Value, Weight float32 // a zero Weight means that the sender has no evidence
}

// TakeEstimate returns the next of the parameters that have evidence, in rotation.
func (p *Predictor) TakeEstimate() Estimate {
	const minWeight = 1e-3
	// The failure level matters most and has the least evidence, so it takes every second turn.
	p.isFailureLevelDue = !p.isFailureLevelDue
	if p.isFailureLevelDue && p.all[failureLevel].weight > minWeight {
		return p.getEstimate(failureLevel)
	}
	for range parameterCount {
		p.cursor = (p.cursor + 1) % parameterCount
		if p.all[p.cursor].weight > minWeight {
			return p.getEstimate(p.cursor)
		}
	}
	return Estimate{}
}

// GetOutageEstimate returns the rate of sudden breaks. The end of a link that hears more beacons sees more of them.
func (p *Predictor) GetOutageEstimate() Estimate { return p.getEstimate(suddenRate) }

func (p *Predictor) getEstimate(index int) Estimate {
	return Estimate{uint8(index), float32(p.all[index].value), float32(min(p.all[index].weight, maxEstimateWeight))}
}

// AddEstimate merges the estimate of a neighbor that uses the same channel. It ignores an estimate whose
// index, value or weight is out of range.
func (p *Predictor) AddEstimate(estimate Estimate) {
	if estimate.Index >= parameterCount {
		return
	}
	learned, bounds := &p.all[estimate.Index], &definitions[estimate.Index]
	isValid := estimate.Weight > 0 && estimate.Weight <= maxEstimateWeight && estimate.Value >= float32(bounds.low) && estimate.Value <= float32(bounds.high)
	if isValid {
		weight := mergeGain * float64(estimate.Weight)
		learned.weight = (1-mergeGain)*learned.weight + weight
		learned.value += (float64(estimate.Value) - learned.value) * weight / learned.weight
	}
}
