package geo

import "slices"

// AppendCrossings appends, in ascending order, the X of each point at which the polygon's edges cross the line at y.
// By the even-odd rule, each pair of them bounds a span inside the polygon. crossings must be empty.
func AppendCrossings(crossings []float64, corners []Point, y float64) []float64 {
	previous := corners[len(corners)-1]
	for _, corner := range corners {
		if (corner.Y <= y) != (previous.Y <= y) {
			crossings = append(crossings, corner.X+(y-corner.Y)/(previous.Y-corner.Y)*(previous.X-corner.X))
		}
		previous = corner
	}
	slices.Sort(crossings)
	return crossings
}

// GetBounds returns the south-western and the north-eastern corner of the rectangle around points, which must not be empty.
func GetBounds(points []Point) (low, high Point) {
	low, high = points[0], points[0]
	for _, point := range points {
		low, high = Point{min(low.X, point.X), min(low.Y, point.Y)}, Point{max(high.X, point.X), max(high.Y, point.Y)}
	}
	return low, high
}
