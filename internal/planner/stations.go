package planner

import (
	"cmp"
	"math"
	"slices"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/planner/area"
)

const (
	relaxationCount = 12
	// Stations gather within minCrowdSpreadM of a crowd, or within its radius, so that they keep a distance from each other.
	minCrowdSpreadM  = 500
	crowdSampleCount = 200
	// minSeparationM is the least distance between two stations.
	minSeparationM = 30
	// pairSeparationM lets the two drones of a pair overhear nearly all of each other's uploads.
	pairSeparationM = 150
)

// groundSample is a point with the share of the stations that it attracts.
type groundSample struct {
	geo.Point
	weight float64
}

// findNearest returns the index of the point that is nearest to target.
func findNearest(points []geo.Point, target geo.Point) (nearest int) {
	least := math.Inf(1)
	for index, point := range points {
		if offset := point.Sub(target); offset.X*offset.X+offset.Y*offset.Y < least {
			nearest, least = index, offset.X*offset.X+offset.Y*offset.Y
		}
	}
	return nearest
}

// spreadOverDisc returns count points of a Fermat spiral, which covers the disc evenly.
func spreadOverDisc(center geo.Point, radiusM float64, count int) (points []geo.Point) {
	goldenAngle := math.Pi * (3 - math.Sqrt(5))
	for index := range count {
		sine, cosine := math.Sincos(goldenAngle * float64(index))
		points = append(points, center.Add(geo.Point{X: cosine, Y: sine}.Scale(radiusM*math.Sqrt((float64(index)+0.5)/float64(count)))))
	}
	return points
}

// listGroundSamples gives crowdShare of the weight to the crowds, in proportion to their load, and the rest to the area.
func listGroundSamples(a *area.Area, crowds []group, crowdShare float64) (samples []groundSample) {
	for _, point := range a.Samples {
		samples = append(samples, groundSample{point, (1 - crowdShare) / float64(len(a.Samples))})
	}
	if crowdShare == 0 {
		return samples
	}
	crowdLoad := 0.0
	for _, crowd := range crowds {
		crowdLoad += crowd.getLoad()
	}
	for _, crowd := range crowds {
		for _, point := range spreadOverDisc(crowd.center, max(crowd.radiusM, minCrowdSpreadM), crowdSampleCount) {
			samples = append(samples, groundSample{point, crowdShare * crowd.getLoad() / crowdLoad / crowdSampleCount})
		}
	}
	return samples
}

// divideIntoRows splits samples into count cells of about equal weight, in rowCount rows.
func divideIntoRows(samples []groundSample, count, rowCount int) (cells [][]groundSample) {
	// takeWeight splits off the first samples whose weight is nearest to weight, and leaves one for each of restCount cells.
	takeWeight := func(samples []groundSample, weight float64, takenCount, restCount int) (taken, rest []groundSample) {
		end := 0
		for ; end < len(samples)-restCount && (end < takenCount || weight > samples[end].weight/2); end++ {
			weight -= samples[end].weight
		}
		return samples[:end], samples[end:]
	}
	slices.SortFunc(samples, func(a, b groundSample) int { return cmp.Or(cmp.Compare(a.Y, b.Y), cmp.Compare(a.X, b.X)) })
	for rowIndex := range rowCount {
		first, end := rowIndex*count/rowCount, (rowIndex+1)*count/rowCount
		var row []groundSample
		row, samples = takeWeight(samples, float64(end-first)/float64(count), end-first, count-end)
		slices.SortFunc(row, func(a, b groundSample) int { return cmp.Or(cmp.Compare(a.X, b.X), cmp.Compare(a.Y, b.Y)) })
		for index := first; index < end; index++ {
			var cell []groundSample
			cell, row = takeWeight(row, 1/float64(count), 1, end-index-1)
			cells = append(cells, cell)
		}
	}
	return cells
}

// placeStations returns count stations above a, each of which is nearest to about the same weight of samples. They are numbered
// along rows from the south-west. It reorders samples, of which there must be at least count.
func placeStations(a *area.Area, samples []groundSample, count int) []geo.Point {
	spacingM := math.Sqrt(1e6 * a.SquareKM / float64(count))
	rowCount := min(max(int(math.Round(a.Size.Y/spacingM)), 1), count)
	sums := make([]groundSample, count)
	addSample := func(index int, sample groundSample) {
		sums[index] = groundSample{sums[index].Add(sample.Scale(sample.weight)), sums[index].weight + sample.weight}
	}
	for index, cell := range divideIntoRows(samples, count, rowCount) {
		for _, sample := range cell {
			addSample(index, sample)
		}
	}
	// Lloyd's algorithm adapts the rows to an irregular outline.
	stations := make([]geo.Point, count)
	for iteration := 0; ; iteration++ {
		for index, sum := range sums {
			if sum.weight > 0 {
				stations[index] = sum.Scale(1 / sum.weight)
			}
		}
		if iteration == relaxationCount {
			break
		}
		clear(sums)
		for _, sample := range samples {
			addSample(findNearest(stations, sample.Point), sample)
		}
	}
	for index, station := range stations {
		if !a.Contains(station) {
			stations[index] = a.Samples[findNearest(a.Samples, station)]
		}
	}
	slices.SortFunc(stations, func(a, b geo.Point) int { return cmp.Compare(a.Y, b.Y) })
	for start, end := 0, 1; start < count; start, end = end, end+1 {
		for end < count && stations[end].Y-stations[start].Y < spacingM/2 {
			end++
		}
		slices.SortFunc(stations[start:end], func(a, b geo.Point) int { return cmp.Compare(a.X, b.X) })
	}
	return stations
}

// placePairs is placeStations for stations in adjacent pairs. Their cells are larger, but their second copies need almost no airtime.
// Of an odd count, the last station is alone.
func placePairs(a *area.Area, samples []groundSample, count int) (stations []geo.Point) {
	const directionCount = 8
	for _, center := range placeStations(a, samples, (count+1)/2) {
		partner := center // if the area has no room, which makes the stations too close
		for index := 0; index < directionCount && partner == center; index++ {
			sine, cosine := math.Sincos(2 * math.Pi * float64(index) / directionCount)
			if point := center.Add(geo.Point{X: cosine, Y: sine}.Scale(pairSeparationM)); a.Contains(point) {
				partner = point
			}
		}
		stations = append(stations, center, partner)
	}
	return stations[:count]
}

// findClosestPair returns the distance between the two stations that are nearest to each other.
func findClosestPair(stations []geo.Point) (distanceM float64) {
	distanceM = math.Inf(1)
	for index := 1; index < len(stations); index++ {
		distanceM = min(distanceM, stations[index].Distance(stations[findNearest(stations[:index], stations[index])]))
	}
	return distanceM
}
