package trace

import (
	"iter"
	"math"
	"slices"
)

// Statistics describes the links of a whole trace before events.
type Statistics struct {
	// MeanLifetimeS is the total mesh link uptime divided by the number of breaks, or by 1 if there is none.
	MeanLifetimeS float64 `json:"mean_lifetime_s"`
	// MedianLifetimeS is the Kaplan-Meier estimate over the mesh links that come up within the trace.
	// It is 0 if fewer than half of them break.
	MedianLifetimeS float64 `json:"median_lifetime_s"`
	// MeanDegree is the mean number of mesh links of a drone.
	MeanDegree float64 `json:"mean_degree"`
	// UncoveredFraction is the share of handheld time without an access link.
	UncoveredFraction float64 `json:"uncovered_fraction"`
	// MeanDronesHeard is the mean number of access links of a handheld.
	MeanDronesHeard float64 `json:"mean_drones_heard"`
}

// getUpIntervals yields the first step and the end step of each interval in which l is up.
func (l *Link) getUpIntervals(stepCount int) iter.Seq2[int, int] {
	return func(yield func(int, int) bool) {
		for pair := range slices.Chunk(l.transitions, 2) {
			end := stepCount
			if len(pair) == 2 {
				end = int(pair[1])
			}
			if !yield(int(pair[0]), end) {
				return
			}
		}
	}
}

type lifetimeTotals struct{ upSteps, breakCount int }

func (l *lifetimeTotals) addLink(link Link, stepCount int) {
	l.breakCount += len(link.transitions) / 2
	for start, end := range link.getUpIntervals(stepCount) {
		l.upSteps += end - start
	}
}

// getMeanLifetime returns seconds, or +Inf if no link breaks.
func (l *lifetimeTotals) getMeanLifetime() float64 {
	if l.breakCount == 0 {
		return math.Inf(1)
	}
	return float64(l.upSteps) * StepDuration.Seconds() / float64(l.breakCount)
}

func (t *Trace) computeStatistics() (statistics Statistics) {
	var totals lifetimeTotals
	breakCounts, survivorCounts := make([]int, t.StepCount), make([]int, t.StepCount)
	for index, drone := range t.nodes[:t.DroneCount] {
		for _, link := range drone.links {
			if link.Peer >= t.getNodeID(index) {
				break
			}
			totals.addLink(link, t.StepCount)
			for start, end := range link.getUpIntervals(t.StepCount) {
				if start > 0 && end < t.StepCount {
					breakCounts[end-start]++
				} else if start > 0 {
					survivorCounts[end-start]++
				}
			}
		}
	}
	totals.breakCount = max(1, totals.breakCount)
	statistics.MeanLifetimeS = totals.getMeanLifetime()
	statistics.MeanDegree = 2 * float64(totals.upSteps) / float64(t.StepCount*t.DroneCount)
	statistics.MedianLifetimeS = float64(estimateMedianAge(breakCounts, survivorCounts)) * StepDuration.Seconds()

	var uncoveredSteps, linkSteps int
	changes := make([]int, t.StepCount+1)
	for _, handheld := range t.nodes[t.DroneCount:] {
		clear(changes)
		for _, link := range handheld.links {
			if !link.Peer.IsDrone() {
				break
			}
			for start, end := range link.getUpIntervals(t.StepCount) {
				changes[start]++
				changes[end]--
			}
		}
		linkCount := 0
		for _, change := range changes[:t.StepCount] {
			linkCount += change
			if linkCount == 0 {
				uncoveredSteps++
			}
			linkSteps += linkCount
		}
	}
	handheldSteps := float64(max(1, t.StepCount*t.HandheldCount))
	statistics.UncoveredFraction, statistics.MeanDronesHeard = float64(uncoveredSteps)/handheldSteps, float64(linkSteps)/handheldSteps
	return statistics
}

// estimateMedianAge takes, by age in steps, the number of links that broke and that outlived the trace.
func estimateMedianAge(breakCounts, survivorCounts []int) int {
	atRiskCount, survival := 0, 1.0
	for age := range breakCounts {
		atRiskCount += breakCounts[age] + survivorCounts[age]
	}
	for age := 0; atRiskCount > 0; age++ {
		survival *= 1 - float64(breakCounts[age])/float64(atRiskCount)
		if survival <= 0.5 {
			return age
		}
		atRiskCount -= breakCounts[age] + survivorCounts[age]
	}
	return 0
}
