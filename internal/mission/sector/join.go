package sector

import (
	"math"
	"slices"

	"github.com/vuhara/swarmnet/internal/base/geo"
)

// findNearest returns the index of the corner of p that is nearest to point, and its distance.
func (p polygon) findNearest(point geo.Point) (nearestIndex int, distanceM float64) {
	distanceM = math.Inf(1)
	for index, corner := range p {
		if candidateM := corner.Distance(point); candidateM < distanceM {
			nearestIndex, distanceM = index, candidateM
		}
	}
	return nearestIndex, distanceM
}

// join returns one outline that follows p, and other along an edge of no width from the corner at index to that at otherIndex.
// By the even-odd rule, it adds the area of other outside p, and removes that inside p.
func (p polygon) join(index int, other polygon, otherIndex int) polygon {
	return slices.Concat(p[:index+1], other[otherIndex:], other[:otherIndex+1], p[index:])
}

// getSignedArea is positive for a counterclockwise outline.
func (p polygon) getSignedArea() (areaM2 float64) {
	for index, corner := range p {
		next := p[(index+1)%len(p)]
		areaM2 += (corner.X*next.Y - next.X*corner.Y) / 2
	}
	return areaM2
}

// contains follows the even-odd rule.
func (p polygon) contains(point geo.Point) bool {
	crossings := slices.DeleteFunc(geo.AppendCrossings(nil, p, point.Y), func(x float64) bool { return x > point.X })
	return len(crossings)%2 == 1
}
