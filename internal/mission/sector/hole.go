package sector

import (
	"fmt"
	"strings"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/geo"
)

const maxDescribedHoleCount = 5

// describeHoles returns the text that tells the assignee of a sector, or of one of its cells, which areas the plan excludes.
// holes has longitudes as X and latitudes as Y.
func describeHoles(holes [][]geo.Point) string {
	var parts []string
	for _, ring := range holes[:min(len(holes), maxDescribedHoleCount)] {
		var outline client.Outline
		for _, corner := range ring[:min(len(ring), maxCornerCount)] {
			outline = append(outline, [2]float64{corner.X, corner.Y})
		}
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
