package simulator

import (
	"fmt"
	"strings"

	"github.com/vuhara/swarmnet/internal/base/geo"
)

// Ladder is a stationary layout without fading, in which only injected faults break links. The drones
// form two rows, so the mesh stays connected without any one of them. Drone 2i and drone 2i+1 are column i.
type Ladder struct {
	ColumnCount int // at least 2
	SpacingM    int // at most 1,100, so that diagonal links work
	// HandheldCells gives, for each handheld, the column to whose east it stands, between four drones.
	// Each handheld is a group, and thus a machine, of its own.
	HandheldCells []int
	// TunnelDepth is the number of handhelds, after the first, that hear no drone. They stand in a line from the first one's cell,
	// and each hears only the next. Other handhelds then also hear each other.
	TunnelDepth int
	// ComputeFactor scales job durations: 0.05 makes 20 KB take as long as a standard job.
	ComputeFactor float64
	// WiFiProfile, unless empty, selects the Wi-Fi model, whose signals do fade.
	WiFiProfile string
}

// ladderMarginM separates the drones from the edge of the area.
const ladderMarginM = 100

const tunnelSpacingM = 120

func (l Ladder) getPosition(column, row float64) geo.Point {
	return geo.Point{X: ladderMarginM + column*float64(l.SpacingM), Y: ladderMarginM + row*float64(l.SpacingM)}
}

// FormatScenario returns the keys of a scenario file that describe the layout.
func (l Ladder) FormatScenario() string {
	var text strings.Builder
	corner := l.getPosition(float64(l.ColumnCount-1), 1)
	fmt.Fprintf(&text, "area: {width_m: %g, height_m: %g}\ncommand_post: {at: [0, 0]}\n", corner.X+ladderMarginM, corner.Y+ladderMarginM)
	radioKeys := "drone: {shadowing_sigma_db: 0, correlation_time_s: 13}, handheld: {shadowing_sigma_db: 0}"
	if l.TunnelDepth > 0 {
		radioKeys += ", direct: {range_m: 200, shadowing_sigma_db: 0}"
	}
	if l.WiFiProfile != "" {
		radioKeys = fmt.Sprintf("wifi: {profile: %s}", l.WiFiProfile)
	}
	fmt.Fprintf(&text, "radio: {%s}\ndrones:\n", radioKeys)
	for index := range 2 * l.ColumnCount {
		at := l.getPosition(float64(index/2), float64(index%2))
		fmt.Fprintf(&text, "  - {name: drone%d, count: 1, speed_mps: [0, 0], region: [%g, %g, %[2]g, %[3]g], compute_factor: %g}\n", index, at.X, at.Y, l.ComputeFactor)
	}
	text.WriteString("handhelds:\n")
	for index, cell := range l.HandheldCells {
		at, radiusM, lossDB := l.getPosition(float64(cell)+0.5, 0.5), 50, 0
		if l.TunnelDepth > 0 && index <= l.TunnelDepth {
			at.X, radiusM, lossDB = at.X+float64(index*tunnelSpacingM), 1, 100*min(index, 1)
		}
		fmt.Fprintf(&text, "  - {name: handheld%d, count: 1, walk_mps: 0, drone_loss_db: %d, placement: {kind: point, at: [%g, %g], radius_m: %d}}\n", index, lossDB, at.X, at.Y, radiusM)
	}
	return text.String()
}
