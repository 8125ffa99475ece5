package access

import (
	"math"

	"github.com/vuhara/swarmnet/internal/base/geo"
)

// reuseDistanceM separates two regions with the same channel. A handheld's signal is below the noise there.
const reuseDistanceM = 5000

// rowSpacing is the distance between two rows of regions, as a share of that between two adjacent regions.
var rowSpacing = math.Sqrt(3) / 2

// region is a hexagon of a channelMap. Each row begins half a region east of the one to its south.
type region struct{ column, row int }

// channelMap divides the mission's area into regions, and gives each a channel. All drones compute the same one.
type channelMap struct {
	channelCount int
	rowShift     int     // of the channel index from one row to the next
	spacingM     float64 // between the centers of two adjacent regions
}

// newChannelMap returns the map of channelCount channels whose regions are smallest.
func newChannelMap(channelCount int) (best channelMap) {
	best.spacingM = math.Inf(1)
	for rowShift := range channelCount {
		m, nearest := channelMap{channelCount, rowShift, 1}, math.Inf(1)
		for row := range channelCount + 1 {
			for column := -channelCount; column <= channelCount; column++ {
				if other := (region{column, row}); other != (region{}) && m.getChannelIndex(other) == 0 {
					nearest = min(nearest, m.getCenter(other).Length())
				}
			}
		}
		const tolerance = 1.001 // so that rounding does not decide between two mirrored maps
		if m.spacingM = reuseDistanceM / nearest; m.spacingM*tolerance < best.spacingM {
			best = m
		}
	}
	return best
}

func (m channelMap) getCenter(r region) geo.Point {
	return geo.Point{X: float64(r.column) + float64(r.row)/2, Y: float64(r.row) * rowSpacing}.Scale(m.spacingM)
}

// findRegion returns the region that contains position.
func (m channelMap) findRegion(position geo.Point) region {
	findInRow := func(row int) region { return region{int(math.Round(position.X/m.spacingM - float64(row)/2)), row} }
	row := int(math.Floor(position.Y / m.spacingM / rowSpacing))
	south, north := findInRow(row), findInRow(row+1)
	if position.Distance(m.getCenter(north)) < position.Distance(m.getCenter(south)) {
		return north
	}
	return south
}

func (m channelMap) getChannelIndex(r region) int {
	return ((r.column+m.rowShift*r.row)%m.channelCount + m.channelCount) % m.channelCount
}
