package mesh

import "time"

const (
	lagTimeConstant = 100 * time.Millisecond
	// meanLagTimeConstant is longer than a garbage collection or a burst of requests.
	meanLagTimeConstant = 500 * time.Millisecond
	// maxLagSample keeps one pause from counting as a long overload.
	maxLagSample = 500 * time.Millisecond
	// One tick raises the sustained lag by at most a quarter of the sum of that lag and minLagStep.
	minLagStep, minSustainedTickCount = 10 * time.Millisecond, 4
)

// ProcessorLoad is an event loop's measurement of its own queueing delay.
type ProcessorLoad struct{ lag, sustainedLag, meanLag time.Duration }

// RecordTick adds a tick that ended lag after it was due, and interval after the previous one ended.
func (p *ProcessorLoad) RecordTick(lag, interval time.Duration) {
	p.lag += (min(lag, maxLagSample) - p.lag) * min(interval, lagTimeConstant) / lagTimeConstant
	step := min(lag-p.sustainedLag, p.sustainedLag+minLagStep)
	p.sustainedLag += step * min(interval, lagTimeConstant/minSustainedTickCount) / lagTimeConstant
	p.meanLag += (p.sustainedLag - p.meanLag) * min(interval, lagTimeConstant) / meanLagTimeConstant
}

// GetSustainedLag is GetLag without single stalls: it rises only while many ticks in a row are late.
func (e *Environment) GetSustainedLag() time.Duration {
	if e.Processor == nil {
		return 0
	}
	return e.Processor.sustainedLag
}

// GetLastingLag is GetSustainedLag without short bursts: it rises more slowly, and falls as fast.
func (e *Environment) GetLastingLag() time.Duration {
	if e.Processor == nil {
		return 0
	}
	return min(e.Processor.sustainedLag, e.Processor.meanLag)
}
