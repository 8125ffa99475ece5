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
	// maxLocationAge caps an age on the wire, in locationTimeUnit: about 19 days.
	maxLocationAge = 1 << 24
	// minCorrectionAge is by how much, in locationTimeUnit, a neighbor's record must be older to be corrected.
	// Since each hop adds to an age, two drones could otherwise correct each other for ever.
	minCorrectionAge = 10
	// maxDirectoryID bounds the directory at 262,144 handhelds.
	maxDirectoryID = mesh.MaxDroneID + 1<<18
	// maxReturnedCount bounds the queued notifications of handhelds that are reachable again.
	maxReturnedCount = 1 << 14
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

// location is one observation of a handheld. Locations are ordered by age and not by a sequence number or
// the time of day, so a restart or a wrong clock cannot leave an outdated one in force.
type location struct {
	time        int32 // local time of the observation, in locationTimeUnit
	cell        cell
	anchor      uint16 // ID of the drone to which its datagrams go; zero if the handheld is unknown
	hasPosition bool
	isAbsent    bool // the anchor has lost the handheld, and no drone nearby hears it
}

func toLocationTime(t time.Duration) int32 { return int32(t / locationTimeUnit) }

func (l location) getAnchor() mesh.NodeID { return mesh.NodeID(l.anchor) }

func (l location) getAge(now time.Duration) time.Duration {
	return time.Duration(max(toLocationTime(now)-l.time, 0)) * locationTimeUnit
}

// The flags beside an encoded age.
const (
	flagAbsent = 1 << iota
	flagPosition
	locationFlagCount = iota
)

// appendLocation encodes l, which may be unknown, with its position relative to reference.
func appendLocation(buffer wire.Buffer, l location, reference cell, now time.Duration) wire.Buffer {
	buffer = buffer.Node(l.getAnchor())
	if l.anchor == 0 {
		return buffer
	}
	field := min(int(l.getAge(now)/locationTimeUnit), maxLocationAge) << locationFlagCount
	if l.isAbsent {
		field |= flagAbsent
	}
	if !l.hasPosition {
		return buffer.Size(field)
	}
	return buffer.Size(field | flagPosition).Int(int64(l.cell.x - reference.x)).Int(int64(l.cell.y - reference.y))
}

func readLocation(reader *wire.Reader, reference cell, now time.Duration) location {
	l := location{anchor: uint16(reader.Count(int(mesh.MaxDroneID))), cell: reference}
	if l.anchor == 0 {
		return l
	}
	field := reader.Size()
	l.time, l.isAbsent = toLocationTime(now)-int32(min(field>>locationFlagCount, maxLocationAge))-1, field&flagAbsent != 0
	l.hasPosition = field&flagPosition != 0
	if l.hasPosition {
		l.cell = cell{reference.x + int16(reader.Int()), reference.y + int16(reader.Int())}
	}
	return l
}

// neighborSet is a bit set of neighboring drones. Beyond 32 neighbors, several share a bit.
type neighborSet uint32

// priority selects the queue in which a changed record awaits a beacon.
type priority int

const (
	// priorityHigh is for the changes without which datagrams are lost.
	priorityHigh priority = iota
	// priorityLow is for a move between two distant anchors. Datagrams learn of it on their way to the old one.
	priorityLow
	priorityCount
)

// record is the directory entry of one handheld.
type record struct {
	location
	uninformed neighborSet // the neighbors that may lack the last announced change
	isQueued   [priorityCount]bool
}

// directory is a drone's record of every handheld's last known anchor and position.
type directory struct {
	routes        *routeTable
	scopeDistance int // within which an anchor is not distant

	records       []record // indexed by NodeID.Index
	count         int      // of known records
	queues        [priorityCount][]mesh.NodeID
	refreshCursor int
	returned      []mesh.NodeID
}

// getRecord returns the record of id, or nil if id is unknown.
func (d *directory) getRecord(id mesh.NodeID) *record {
	if index := id.Index(); id.IsHandheld() && index < len(d.records) && d.records[index].anchor != 0 {
		return &d.records[index]
	}
	return nil
}

func (d *directory) getLocation(id mesh.NodeID) (location, bool) {
	if id.IsCamera() { // it never leaves its drone, so it has no record
		return location{anchor: uint16(id.GetDevice())}, true
	}
	if known := d.getRecord(id); known != nil {
		return known.location, true
	}
	return location{}, false
}

// isUsable reports whether datagrams can be expected to reach the handheld at l.
func (d *directory) isUsable(l location) bool {
	return l.anchor != 0 && !l.isAbsent && d.routes.isReachable(l.getAnchor())
}

// observeLocation merges an observation of id. If it came by gossip, informed holds the neighbors that have
// also received it; otherwise informed is empty.
func (d *directory) observeLocation(id mesh.NodeID, observed location, informed neighborSet) {
	if observed.anchor == 0 {
		return
	}
	known := d.getRecord(id)
	if known == nil {
		d.insertLocation(id, observed, informed)
		return
	}
	previous := known.location
	isNewer, isChanged := observed.time > known.time, observed.anchor != known.anchor || observed.isAbsent != known.isAbsent
	if isNewer {
		known.time, known.anchor, known.isAbsent = observed.time, observed.anchor, observed.isAbsent
	}
	if observed.hasPosition && (isNewer || !known.hasPosition) {
		known.cell, known.hasPosition = observed.cell, true
	}
	switch {
	case !isChanged:
		known.uninformed &^= informed
	case isNewer:
		if !d.isUsable(previous) && d.isUsable(observed) {
			d.reportReturn(id)
		}
		d.announceLocation(id, known, ^informed, d.getPriority(previous, observed))
	case informed != 0 && observed.time+minCorrectionAge < known.time:
		d.announceLocation(id, known, known.uninformed|informed, d.getPriority(observed, previous))
	}
}

func (d *directory) getPriority(older, newer location) priority {
	oldDistance, _ := d.routes.getDistance(older.getAnchor())
	newDistance, _ := d.routes.getDistance(newer.getAnchor())
	if min(oldDistance, newDistance) > d.scopeDistance && older.isAbsent == newer.isAbsent {
		return priorityLow
	}
	return priorityHigh
}

func (d *directory) insertLocation(id mesh.NodeID, observed location, informed neighborSet) {
	if !id.IsHandheld() || id > maxDirectoryID || !d.routes.isMember(id) {
		return
	}
	d.records, d.count = growSlice(d.records, id.Index()+1), d.count+1
	added := &d.records[id.Index()]
	added.location = observed
	d.announceLocation(id, added, ^informed, priorityHigh)
	d.reportReturn(id)
}

func (d *directory) announceLocation(id mesh.NodeID, known *record, uninformed neighborSet, p priority) {
	known.uninformed = uninformed
	if !known.isQueued[p] {
		d.queues[p], known.isQueued[p] = append(d.queues[p], id), true
	}
}

func (d *directory) reportReturn(id mesh.NodeID) {
	if len(d.returned) < maxReturnedCount {
		d.returned = append(d.returned, id)
	}
}
