package route

import (
	"math"
	"time"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
)

const (
	// cellMetres is the resolution of a directory position. Positions reach 524 km from the origin.
	cellMetres = 16
	// locationTimeUnit is the resolution of a location's age. Each hop also adds one unit.
	locationTimeUnit = 100 * time.Millisecond
	// maxRoundTripAge is the most age that a location gains on its way to a neighbor and back, in locationTimeUnit: one for each
	// hop and one for rounding.
	maxRoundTripAge = 3
	// maxLocationAge caps an age on the wire, in locationTimeUnit: about 19 days.
	maxLocationAge = 1 << 24
	// Epochs order two locations only within maxEpochLead and maxAgeError. Epochs that are further apart belong to different runs.
	maxEpochLead, maxAgeError = 16, int32(30 * time.Second / locationTimeUnit)
)

// cell is a position in units of cellMetres.
type cell struct{ x, y int16 }

func newCell(p geo.Point) cell {
	quantize := func(metres float64) int16 {
		return int16(max(math.MinInt16, min(math.Round(metres/cellMetres), math.MaxInt16)))
	}
	return cell{quantize(p.X), quantize(p.Y)}
}

func (c cell) getPoint() geo.Point {
	return geo.Point{X: float64(c.x) * cellMetres, Y: float64(c.y) * cellMetres}
}

// location is one observation of a handheld. Locations are ordered by age, so a restart or a wrong clock cannot leave an
// outdated one in force. An age omits the time spent in queues, so the epoch orders those of similar age.
type location struct {
	time        int32 // local time of the observation, in locationTimeUnit
	cell        cell
	anchor      uint16 // ID of the drone to which its datagrams go; zero if the handheld is unknown
	epoch       uint16 // see epochCounter
	hasPosition bool
	isStandIn   bool // the handheld names another drone, which the anchor could not reach
	isAbsent    bool // the anchor has lost the handheld
}

func toLocationTime(t time.Duration) int32 { return int32(t / locationTimeUnit) }

func (l location) getAnchor() mesh.NodeID { return mesh.NodeID(l.anchor) }

// The flags beside an encoded age.
const (
	flagAbsent = 1 << iota
	flagPosition
	flagStandIn
	locationFlagCount = iota
)

// appendLocation encodes l, which may be unknown.
func appendLocation(buffer wire.Buffer, l location, now time.Duration) wire.Buffer {
	buffer = buffer.Node(l.getAnchor())
	if l.anchor == 0 {
		return buffer
	}
	field := int(min(max(toLocationTime(now)-l.time, 0), maxLocationAge)) << locationFlagCount
	if l.isAbsent {
		field |= flagAbsent
	}
	if l.isStandIn {
		field |= flagStandIn
	}
	buffer = appendEpoch(buffer, l.epoch)
	if !l.hasPosition {
		return buffer.Size(field)
	}
	return buffer.Size(field | flagPosition).Int(int64(l.cell.x)).Int(int64(l.cell.y))
}

func readLocation(reader *wire.Reader, now time.Duration) location {
	l := location{anchor: uint16(reader.Count(int(mesh.MaxDroneID)))}
	if l.anchor == 0 {
		return l
	}
	l.epoch = readEpoch(reader)
	field := reader.Size()
	l.time = toLocationTime(now) - int32(min(field>>locationFlagCount, maxLocationAge)) - 1
	l.isAbsent, l.hasPosition, l.isStandIn = field&flagAbsent != 0, field&flagPosition != 0, field&flagStandIn != 0
	if l.hasPosition {
		l.cell = cell{int16(reader.Int()), int16(reader.Int())}
	}
	return l
}

func (l location) hasSimilarAge(other location) bool {
	return max(l.time-other.time, other.time-l.time) <= maxAgeError
}

// getEpochLead returns by how many epochs l follows other, or 0 if the epochs do not order them.
func (l location) getEpochLead(other location) int {
	lead := int(int16(l.epoch - other.epoch))
	if max(lead, -lead) > maxEpochLead || !l.hasSimilarAge(other) {
		return 0
	}
	return lead
}

// epochCounter counts a handheld's changes of its anchor and of the link to it, from a random value in each run.
type epochCounter struct {
	value  uint16
	anchor *neighbor // a new value for each link-up
}

// advance starts a new epoch unless anchor is that of the present one.
func (c *epochCounter) advance(anchor *neighbor) {
	if anchor != c.anchor {
		c.value, c.anchor = c.value+1, anchor
	}
}

func appendEpoch(buffer wire.Buffer, epoch uint16) wire.Buffer {
	return buffer.Byte(byte(epoch)).Byte(byte(epoch >> 8))
}

func readEpoch(reader *wire.Reader) uint16 { return uint16(reader.Byte()) | uint16(reader.Byte())<<8 }
