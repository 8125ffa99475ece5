// Package advice finds the positions at which another drone would help most. The console gives it what the
// swarm reports, and the planner what it estimates.
package advice

import (
	"cmp"
	"slices"

	"github.com/vuhara/swarmnet/internal/base/geo"
)

// The benefit of another drone for one rescuer is ContactBenefit if the rescuer has none in reach, RedundancyBenefit as a second
// drone, and GetOverloadBenefit at an overloaded site.
const (
	ContactBenefit, RedundancyBenefit = 1, 0.1

	minOverloadBenefit = 0.2
	minSiteBenefit     = 0.3
	maxSiteCount       = 3
)

// Need is the benefit of another drone near a position.
type Need struct {
	Position geo.Point
	Benefit  float64
}

// GetOverloadBenefit returns the benefit for a rescuer whose drone is overloaded and refuses refusedFraction of its jobs.
func GetOverloadBenefit(refusedFraction float64) float64 {
	return max(minOverloadBenefit, refusedFraction)
}

// SumNeeds returns the total benefit of members, which must be positive, at their weighted centroid.
func SumNeeds[T any](members []T, getNeed func(T) Need) (sum Need) {
	for _, member := range members {
		need := getNeed(member)
		sum = Need{sum.Position.Add(need.Position.Scale(need.Benefit)), sum.Benefit + need.Benefit}
	}
	sum.Position = sum.Position.Scale(1 / sum.Benefit)
	return sum
}

// SelectSites returns the candidates with the highest benefit that are not within reachM of each other. It sorts candidates.
func SelectSites[T any](candidates []T, getNeed func(T) Need, reachM float64) []T {
	slices.SortStableFunc(candidates, func(a, b T) int { return cmp.Compare(getNeed(b).Benefit, getNeed(a).Benefit) })
	selected := []T{}
	for _, candidate := range candidates {
		need := getNeed(candidate)
		isNear := func(other T) bool { return getNeed(other).Position.Distance(need.Position) < reachM }
		if len(selected) < maxSiteCount && need.Benefit >= minSiteBenefit && !slices.ContainsFunc(selected, isNear) {
			selected = append(selected, candidate)
		}
	}
	return selected
}
