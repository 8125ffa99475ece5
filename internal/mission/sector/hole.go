package sector

import (
	"fmt"
	"slices"
	"strings"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/geo"
)

const (
	maxDescribedHoleCount = 5
	// maxCutHoleCount bounds the work for one polygon.
	maxCutHoleCount = 20
	// maxOutsideShare allows for the rounding of a hole that touches the outline.
	maxOutsideShare = 0.01
)

func convertRing(ring []geo.Point) (outline client.Outline) {
	for _, corner := range ring {
		outline = append(outline, [2]float64{corner.X, corner.Y})
	}
	return outline
}

// cutHoles returns whole without the area of holes, as one outline. It leaves in a hole that is not inside the remaining area, and those
// beyond maxCutHoleCount, and then clears isComplete. holes has longitudes as X and latitudes as Y.
func cutHoles(whole client.Marker, holes [][]geo.Point) (cut client.Marker, toleranceM float64, isComplete bool) {
	origin, corners := projectOutline(whole.Outline)
	isClockwise, cutCount := corners.getSignedArea() < 0, 0
	for _, ring := range holes[:min(len(holes), maxCutHoleCount)] {
		checked, holeToleranceM, err := New("", convertRing(ring))
		if err != nil {
			continue
		}
		var hole polygon
		for _, corner := range checked.Outline {
			hole = append(hole, origin.Project(corner[1], corner[0]))
		}
		if hole.measureShareOutside(corners) > maxOutsideShare { // joining would add that part to the sector
			continue
		}
		if (hole.getSignedArea() < 0) == isClockwise { // a canvas fills by the nonzero rule
			slices.Reverse(hole)
		}
		index, _ := corners.findNearest(hole[0])
		holeIndex, _ := hole.findNearest(corners[index])
		corners, cutCount, toleranceM = corners.join(index, hole, holeIndex), cutCount+1, max(toleranceM, holeToleranceM)
	}
	cut, joinedToleranceM, err := New(whole.Name, corners.unproject(origin))
	if err != nil || cutCount == 0 {
		return whole, 0, false
	}
	return cut, toleranceM + joinedToleranceM, cutCount == len(holes)
}

// describeHoles returns the text that tells the assignee of a sector, or of one of its cells, which areas the plan excludes.
// holes has longitudes as X and latitudes as Y.
func describeHoles(holes [][]geo.Point) string {
	var parts []string
	for _, ring := range holes[:min(len(holes), maxDescribedHoleCount)] {
		outline := convertRing(ring)
		if len(outline) < 3 {
			continue
		}
		origin, corners := projectOutline(outline)
		low, high := geo.GetBounds(corners)
		latitude, longitude := origin.Unproject(geo.Point{X: (low.X + high.X) / 2, Y: (low.Y + high.Y) / 2})
		parts = append(parts, fmt.Sprintf("an area of %.0f x %.0f m around %.5f, %.5f", high.X-low.X, high.Y-low.Y, latitude, longitude))
	}
	if len(parts) == 0 {
		return ""
	}
	if len(holes) > maxDescribedHoleCount {
		parts = append(parts, fmt.Sprintf("%d more", len(holes)-maxDescribedHoleCount))
	}
	return "The plan excludes " + strings.Join(parts, ", and ") + "."
}
