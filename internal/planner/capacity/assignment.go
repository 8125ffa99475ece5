package capacity

import (
	"math"
	"slices"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/net/access"
	"github.com/vuhara/swarmnet/internal/testbed/model/wifi/hardware"
)

// A user chooses among the optionCount nearest drones, assignmentRoundCount times.
const optionCount, assignmentRoundCount = 12, 3

// MaxClientCount is the number of handhelds that one drone serves. It leaves some of a radio's 128 peers to those that pass by.
const MaxClientCount = 100

// assignUsers returns the drone that each user's handhelds would choose by its signal and its number of handhelds, or -1.
func (n *Network) assignUsers() []int {
	type option struct {
		drone int
		snrDB float64
	}
	options := make([][]option, len(n.Users))
	for userIndex, user := range n.Users {
		for _, index := range findNearest(n.Stations, user.Position, optionCount) {
			if n.Stations[index].Distance(user.Position) <= n.ReachesM[index] {
				options[userIndex] = append(options[userIndex], option{index, hardware.ToDecibels(n.getUplinkSNR(user, index))})
			}
		}
	}
	servers, counts := slices.Repeat([]int{-1}, len(n.Users)), make([]float64, len(n.Stations))
	for range assignmentRoundCount {
		for userIndex, user := range n.Users {
			if previous := servers[userIndex]; previous >= 0 {
				counts[previous] -= user.Count
			}
			best, bestScore := -1, math.Inf(-1)
			for _, o := range options[userIndex] {
				if score := access.ForecastScoreDB(o.snrDB, counts[o.drone]); score > bestScore && counts[o.drone]+user.Count <= MaxClientCount {
					best, bestScore = o.drone, score
				}
			}
			if servers[userIndex] = best; best >= 0 {
				counts[best] += user.Count
			}
		}
	}
	return servers
}

// findNearest returns the indexes of the count points that are nearest to target, nearest first.
func findNearest(points []geo.Point, target geo.Point, count int) (indexes []int) {
	var distances []float64
	for index, point := range points {
		if distance := point.Distance(target); len(indexes) < count || distance < distances[count-1] {
			position, _ := slices.BinarySearch(distances, distance)
			indexes, distances = slices.Insert(indexes, position, index), slices.Insert(distances, position, distance)
			indexes, distances = indexes[:min(len(indexes), count)], distances[:min(len(indexes), count)]
		}
	}
	return indexes
}
