package advice

import "math"

const maxClusterCount = 8

// FindClusters returns the groups of members with the highest benefit that one drone with a reach of reachM can cover, highest first.
// It leaves out members without a benefit.
func FindClusters[T any](members []T, getNeed func(T) Need, reachM float64) (clusters [][]T) {
	// A block of 2 x 2 cells fits in the coverage circle.
	cellSizeM := reachM / math.Sqrt2
	type cell struct{ column, row int }
	block := []cell{{0, 0}, {1, 0}, {0, 1}, {1, 1}}
	cellMembers, benefits := map[cell][]T{}, map[cell]float64{}
	var occupied []cell
	for _, member := range members {
		if need := getNeed(member); need.Benefit > 0 {
			key := cell{int(math.Floor(need.Position.X / cellSizeM)), int(math.Floor(need.Position.Y / cellSizeM))}
			if benefits[key] == 0 {
				occupied = append(occupied, key)
			}
			cellMembers[key] = append(cellMembers[key], member)
			benefits[key] += need.Benefit
		}
	}
	for len(clusters) < maxClusterCount && len(cellMembers) > 0 {
		var best cell
		var bestBenefit float64
		for _, key := range occupied {
			for _, offset := range block {
				corner, benefit := cell{key.column - offset.column, key.row - offset.row}, 0.0
				for _, part := range block {
					benefit += benefits[cell{corner.column + part.column, corner.row + part.row}]
				}
				if benefit > bestBenefit {
					best, bestBenefit = corner, benefit
				}
			}
		}
		var cluster []T
		for _, part := range block {
			key := cell{best.column + part.column, best.row + part.row}
			cluster = append(cluster, cellMembers[key]...)
			delete(cellMembers, key)
			delete(benefits, key)
		}
		clusters = mergeCluster(clusters, cluster, getNeed, reachM)
	}
	return clusters
}

// mergeCluster adds cluster to an earlier one within reachM, which a cell border split it from, or appends it.
func mergeCluster[T any](clusters [][]T, cluster []T, getNeed func(T) Need, reachM float64) [][]T {
	center := SumNeeds(cluster, getNeed).Position
	for index, earlier := range clusters {
		if SumNeeds(earlier, getNeed).Position.Distance(center) < reachM {
			clusters[index] = append(earlier, cluster...)
			return clusters
		}
	}
	return append(clusters, cluster)
}
