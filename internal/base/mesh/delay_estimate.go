package mesh

import "time"

// DelayEstimate follows the mean and the mean deviation of a delay over about its latest 32 samples.
type DelayEstimate struct{ mean, deviation time.Duration }

// AddSample adds one measured delay.
func (e *DelayEstimate) AddSample(delay time.Duration) {
	const gainDivisor = 32
	difference := delay - e.mean
	e.mean += difference / gainDivisor
	e.deviation += (difference.Abs() - e.deviation) / gainDivisor
}

// GetTimeout returns a delay that few samples exceed, or 0 without samples.
func (e *DelayEstimate) GetTimeout() time.Duration { return e.mean + 4*e.deviation }
