package wifi

import (
	"cmp"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/net/radio"
	"github.com/vuhara/swarmnet/internal/testbed/model/wifi/hardware"
)

// Rate control follows the method of Linux's Minstrel: it knows only which packets were acknowledged.
const (
	// Each rateInterval, the share of a rate's packets that arrived enters its average with rateWeight.
	rateInterval, rateWeight = 50 * time.Millisecond, 0.25
	// A rate counts only between these probabilities, because some packets collide at any rate.
	minRateProbability, maxRateProbability = 0.1, 0.9
	// robustProbability is what the rate of the later retries must have.
	robustProbability = 0.75
	// A single packet tries a random faster rate after sampleInterval and sampleFrameCount frames.
	sampleInterval, sampleFrameCount = 20 * time.Millisecond, 16
	// exchangeOverheadUS is a typical cost of a frame besides its packets.
	exchangeOverheadUS = 300
)

type rateStatistics struct {
	attemptCount, successCount int32 // in the present interval
	probability                float32
	isKnown                    bool
}

// rateControl chooses the rates of the frames to one peer. It starts at the slowest.
type rateControl struct {
	rates                  [len(hardware.Rates)]rateStatistics
	updateTime, sampleTime time.Duration
	frameCount             int // since the latest sample
	meanPacketCount        float64
}

// listRateIndexes returns the rates in mask of widthMHz and of each narrower width, from the slowest.
func listRateIndexes(widthMHz int, mask uint8) (indexes []uint8) {
	for index, rate := range hardware.Rates {
		if (mask == 0 || mask&(1<<rate.MCS) != 0) && rate.WidthMHz <= widthMHz {
			indexes = append(indexes, uint8(index))
		}
	}
	slices.SortStableFunc(indexes, func(a, b uint8) int { return cmp.Compare(hardware.Rates[a].Mbit, hardware.Rates[b].Mbit) })
	return indexes
}

func (c *rateControl) recordFrame(now time.Duration, rateIndex uint8, packetCount, successCount int) {
	rate := &c.rates[rateIndex]
	rate.attemptCount, rate.successCount = rate.attemptCount+int32(packetCount), rate.successCount+int32(successCount)
	c.meanPacketCount += (float64(packetCount) - c.meanPacketCount) / 8
	if !rate.isKnown {
		rate.closeInterval()
	}
	if now >= c.updateTime+rateInterval {
		c.updateTime = now
		for index := range c.rates {
			c.rates[index].closeInterval()
		}
	}
}

func (r *rateStatistics) closeInterval() {
	if r.attemptCount == 0 {
		return
	}
	share := float32(r.successCount) / float32(r.attemptCount)
	if r.isKnown {
		share = r.probability + rateWeight*(share-r.probability)
	}
	*r = rateStatistics{probability: share, isKnown: true}
}

// rankRates returns positions in indexes: of the two rates with the highest expected throughput, and of the best one
// that is robust, or else of the most probable.
func (c *rateControl) rankRates(indexes []uint8) (best, second, robust int) {
	var bestThroughput, secondThroughput, robustScore float64
	overheadUS := exchangeOverheadUS / max(1, c.meanPacketCount)
	for position, index := range indexes {
		probability := float64(c.rates[index].probability)
		if probability < minRateProbability {
			continue
		}
		throughput := min(probability, maxRateProbability) / (overheadUS + 8*radio.MTU/hardware.Rates[index].Mbit)
		if throughput > bestThroughput {
			best, second, bestThroughput, secondThroughput = position, best, throughput, bestThroughput
		} else if throughput > secondThroughput {
			second, secondThroughput = position, throughput
		}
		score := probability
		if probability >= robustProbability {
			score = 1 + throughput
		}
		if score > robustScore {
			robust, robustScore = position, score
		}
	}
	return best, second, robust
}

// chooseRate returns the index in hardware.Rates for the next frame of q.
func (c *rateControl) chooseRate(s *station, q *queue) (rateIndex uint8, isSample bool) {
	indexes := s.rateIndexes
	best, second, robust := c.rankRates(indexes)
	c.frameCount++
	if faster := indexes[best+1:]; len(faster) > 0 && q.failureCount == 0 {
		// The next two rates of the full width are tried on every second frame until they are known.
		var storage [hardware.MCSCount]uint8
		widest := storage[:0]
		for _, index := range faster {
			if hardware.Rates[index].WidthMHz == int(s.WidthMHz) {
				widest = append(widest, index)
			}
		}
		untried := slices.IndexFunc(widest[:min(2, len(widest))], func(index uint8) bool { return !c.rates[index].isKnown })
		if untried >= 0 && c.frameCount > 1 {
			c.frameCount = 0
			return widest[untried], true
		}
		if c.frameCount > sampleFrameCount && s.now >= c.sampleTime+sampleInterval {
			c.frameCount, c.sampleTime = 0, s.now
			return faster[s.random.IntN(len(faster))], true
		}
	}
	return indexes[[maxAttemptCount]int{best, best, second, second, robust, robust, robust, 0}[q.dataFailureCount]], false
}
