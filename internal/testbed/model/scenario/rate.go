package scenario

import "time"

// GetRate returns the scheduled arrivals per second at a time of the load.
func (p Phases) GetRate(at time.Duration) (perS float64) {
	for _, phase := range p {
		if phase.FromS.Duration() <= at && at < phase.ToS.Duration() {
			perS += phase.PerS
		}
	}
	return perS
}

// GetMeanBytes returns the mean size of a generated image.
func (j Jobs) GetMeanBytes() (meanBytes float64) {
	for _, sizeKB := range j.SizeKB {
		meanBytes += 1000 * sizeKB.Value * sizeKB.Share
	}
	return meanBytes
}
