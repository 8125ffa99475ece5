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

// measureShareOutside returns about the share of the area of p that other does not contain. p must have an area.
func (p polygon) measureShareOutside(other polygon) float64 {
	measureSpans := func(crossings []float64) (lengthM float64) {
		for span := range slices.Chunk(crossings, 2) {
			lengthM += span[1] - span[0]
		}
		return lengthM
	}
	low, high := geo.GetBounds(p)
	var lengthM, outsideM float64
	for index := range surveyLineCount {
		y := low.Y + (float64(index)+0.5)/surveyLineCount*(high.Y-low.Y)
		own, others := geo.AppendCrossings(nil, p, y), geo.AppendCrossings(nil, other, y)
		ownM, othersM := measureSpans(own), measureSpans(others)
		differenceM := measureSpans(geo.AppendCrossings(others, p, y)) // the symmetric difference, by the even-odd rule
		lengthM, outsideM = lengthM+ownM, outsideM+(differenceM+ownM-othersM)/2
	}
	return outsideM / lengthM
}
