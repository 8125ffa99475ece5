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

// LongPathDelayCount times GetHeldDelay covers a long path in both directions. That bound applies at once, whereas a
// measurement lags a rise in load by the new delay, and has only the answers of near nodes during a collapse.
const LongPathDelayCount = 8

// GetHeldDelay returns the mean QueueDelay of links on a contended channel, and otherwise 0. An ordinary datagram
// takes about that long for each hop near the node.
func GetHeldDelay(links []Link) (delay time.Duration) {
	for index := range links {
		if links[index].Hold > 0 {
			delay += links[index].QueueDelay / time.Duration(len(links))
		}
	}
	return delay
}
