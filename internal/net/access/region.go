package access

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/net/radio"
)

const (
	// reuseDistanceM separates two regions with the same channel. A handheld's signal is below the noise there.
	reuseDistanceM = 5000
	// A drone changes its region once another's center is nearer by hysteresisM.
	hysteresisM = 400
	// A region counts as busyCostM farther for each unit of its channel's busy share above ordinaryBusyShare. An overloaded
	// region thus loses the drones at its border.
	busyCostM, ordinaryBusyShare = 3000, 0.3
	// A dense fleet would fit into a few regions, and leave the other channels unused. A drone with denseNeighborCount others within
	// denseDistanceM follows a map at denseMapFactor, until fewer are within sparseDistanceM. See journal/dense-fleets.md.
	denseNeighborCount, denseDistanceM, sparseDistanceM, denseMapFactor = 7, 800, 1100, 0.5
	// With fewer than minDenseChannelCount channels, the smaller map refused more jobs.
	minDenseChannelCount = 7
)

// rowSpacing is the distance between two rows of regions, as a share of that between two adjacent regions.
var rowSpacing = math.Sqrt(3) / 2

// region is a hexagon of a channelMap. Each row begins half a region east of the one to its south.
type region struct{ column, row int }

// listVicinity returns r and the six regions around it.
func (r region) listVicinity() []region {
	c, w := r.column, r.row
	return []region{r, {c + 1, w}, {c - 1, w}, {c, w + 1}, {c - 1, w + 1}, {c, w - 1}, {c + 1, w - 1}}
}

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

// isDenseWith reports whether a drone with nearCount others near by follows the smaller form of m.
func (m channelMap) isDenseWith(nearCount int) bool {
	return nearCount >= denseNeighborCount && m.channelCount >= minDenseChannelCount
}

// scaleForDensity returns m, or its smaller form if isDense is set.
func (m channelMap) scaleForDensity(isDense bool) channelMap {
	if isDense {
		m.spacingM *= denseMapFactor
	}
	return m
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

// followMap updates the drone's region, and returns its channel.
func (s *Server) followMap(now time.Duration) *radio.ChannelInfo {
	p, position := &s.plan, s.neighborhood.GetMotion().GetPosition(now+planHorizon)
	s.updateDensity(now)
	m := p.channelMap.scaleForDensity(p.isDense)
	scale := m.spacingM / p.channelMap.spacingM
	getChannel := func(r region) *radio.ChannelInfo { return &s.radio.Channels[m.getChannelIndex(r)] }
	getCostM := func(r region) float64 {
		return position.Distance(m.getCenter(r))/scale + busyCostM*max(s.getBusyShare(getChannel(r), now)-ordinaryBusyShare, 0)
	}
	best := slices.MinFunc(m.findRegion(position).listVicinity(), func(a, b region) int { return cmp.Compare(getCostM(a), getCostM(b)) })
	if !p.hasRegion || getCostM(p.region) > getCostM(best)+hysteresisM {
		p.region, p.hasRegion = best, true
	}
	return getChannel(p.region)
}

// updateDensity selects the scale of the map. The drone's region ends with a change of that.
func (s *Server) updateDensity(now time.Duration) {
	maxDistanceM, count := float64(denseDistanceM), 0
	if s.plan.isDense {
		maxDistanceM = sparseDistanceM
	}
	for index := range s.cells {
		if cell := &s.cells[index]; cell.Motion.Valid && s.getDistance(cell, now) < maxDistanceM {
			count++
		}
	}
	if isDense := s.plan.channelMap.isDenseWith(count); isDense != s.plan.isDense {
		s.plan.isDense, s.plan.hasRegion = isDense, false
	}
}

// getBusyShare returns the mean busy share of channel at the other drones near by, or 0 if none uses it. A drone that is alone
// on its channel would take its load along to any other.
func (s *Server) getBusyShare(channel *radio.ChannelInfo, now time.Duration) float64 {
	sum, count := 0.0, 0.0
	for index := range s.cells {
		if cell := &s.cells[index]; int(cell.Channel) == channel.Number && s.getDistance(cell, now) < reuseDistanceM/2 {
			sum, count = sum+float64(cell.BusyPercent)/100, count+1
		}
	}
	return sum / max(count, 1)
}
