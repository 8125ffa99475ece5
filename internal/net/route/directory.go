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
	// changeRepeatCount further beacons repeat a change, so that it crosses a weak link that is the only path.
	changeRepeatCount = 3
	// maxHandheldCount bounds the directory.
	maxHandheldCount = 1 << 18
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
	isAbsent    bool // the anchor has lost the handheld
}

func toLocationTime(t time.Duration) int32 { return int32(t / locationTimeUnit) }

func (l location) getAnchor() mesh.NodeID { return mesh.NodeID(l.anchor) }

// The flags beside an encoded age.
const (
	flagAbsent = 1 << iota
	flagPosition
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
	field := reader.Size()
	l.time = toLocationTime(now) - int32(min(field>>locationFlagCount, maxLocationAge)) - 1
	l.isAbsent, l.hasPosition = field&flagAbsent != 0, field&flagPosition != 0
	if l.hasPosition {
		l.cell = cell{int16(reader.Int()), int16(reader.Int())}
	}
	return l
}

// record is the directory entry of one handheld.
type record struct {
	location
	preferred    preferences   // as of the handheld's latest beacon that this drone received
	linkDownTime time.Duration // when this drone last lost its link to the handheld
	changeTime   int32         // location.time of the first observation with the current anchor and absence
	isQueued     bool
	wasUsable    bool // at the latest review
}

// directory is a drone's record of every handheld's last known anchor and position. Each drone announces a
// change of anchor in several beacons, and repeats all records in a slow rotation, which repairs losses.
type directory struct {
	routes  *routeTable
	records []record                 // indexed by NodeID.Index
	count   int                      // of known records
	changes []int                    // indexes of the records to announce, each at most once
	repeats [changeRepeatCount][]int // indexes of the changes in the latest beacons, newest first
	cursor  int                      // of the rotation
	replay  replay
}

// getRecord returns the record of id, or nil if id is unknown.
func (d *directory) getRecord(id mesh.NodeID) *record {
	if index := id.Index(); id.IsHandheld() && index < len(d.records) && d.records[index].anchor != 0 {
		return &d.records[index]
	}
	return nil
}

// getLocation returns the location of id, whose anchor is zero if id is unknown.
func (d *directory) getLocation(id mesh.NodeID) location {
	if id.IsCamera() { // it never leaves its drone, so it has no record
		return location{anchor: uint16(id.GetDevice())}
	}
	if known := d.getRecord(id); known != nil {
		return known.location
	}
	return location{}
}

// isUsable reports whether datagrams can be expected to reach the handheld at l.
func (d *directory) isUsable(l location) bool {
	return !l.isAbsent && d.routes.isReachable(l.getAnchor())
}

// observeLocation merges an observation of id, and queues the record if its anchor or absence changes.
// It also queues a record that contradicts an older observation, in order to correct the drone that announced that one.
func (d *directory) observeLocation(id mesh.NodeID, observed location) {
	if observed.anchor == 0 {
		return
	}
	known := d.getRecord(id)
	if known == nil {
		if !id.IsHandheld() || id.Index() >= maxHandheldCount || !d.routes.isMember(id) {
			return
		}
		d.records, d.count = growSlice(d.records, id.Index()+1), d.count+1
		known = &d.records[id.Index()]
		known.time = observed.time
	}
	isNewer := known.anchor == 0 || d.isSuperseded(known.location, observed)
	if observed.hasPosition && (isNewer || !known.hasPosition) {
		known.cell, known.hasPosition = observed.cell, true
	}
	isDifferent := observed.anchor != known.anchor || observed.isAbsent != known.isAbsent
	if isDifferent && !known.isQueued && (isNewer || d.hasSlowRotation() && d.canCorrect(observed, known.location)) {
		d.changes, known.isQueued = append(d.changes, id.Index()), true
	}
	if !isNewer {
		return
	}
	known.time, known.anchor, known.isAbsent = max(known.time, observed.time), observed.anchor, observed.isAbsent
	if isDifferent {
		known.changeTime = known.time
	}
}

// isSuperseded reports whether observed replaces known. If their ages are too close to order them, a usable location wins.
func (d *directory) isSuperseded(known, observed location) bool {
	return observed.time > known.time || observed.time+maxRoundTripAge >= known.time && !d.isUsable(known) && d.isUsable(observed)
}

// canCorrect reports whether the neighbor that announced observed would replace it with known.
func (d *directory) canCorrect(observed, known location) bool {
	known.time -= maxRoundTripAge
	return d.isSuperseded(observed, known)
}

// hasSlowRotation reports whether the rotation of the records takes more beacons than that of the routes. A faster one
// repairs an outdated record by itself, so that changes are not repeated, corrected or replayed.
func (d *directory) hasSlowRotation() bool { return d.count > rotationBeaconCount*rotationRecordCount }

// hasBacklog reports whether changes need many beacons, as after the boot of a large swarm. They then get more of
// each beacon and omit their positions, which the rotation supplies later.
func (d *directory) hasBacklog() bool {
	const minChangeCount = 1000
	return len(d.changes) >= minChangeCount
}

// appendRecords appends the queued changes, the next rotationCount records and the changes of the previous beacons,
// which may have been lost, until buffer has limit bytes.
func (d *directory) appendRecords(buffer wire.Buffer, limit, rotationCount int, now time.Duration) wire.Buffer {
	repeats := d.repeats
	d.repeats[0] = nil
	copy(d.repeats[1:], repeats[:])
	for ; len(d.changes) > 0 && len(buffer) < limit; d.changes = d.changes[1:] {
		known := &d.records[d.changes[0]]
		announced := known.location
		known.isQueued, announced.hasPosition = false, known.hasPosition && !d.hasBacklog()
		buffer = appendLocation(buffer.Size(d.changes[0]), announced, now)
		d.repeats[0] = append(d.repeats[0], d.changes[0])
	}
	for remaining := min(rotationCount, d.count); remaining > 0 && len(buffer) < limit; {
		d.cursor = (d.cursor + 1) % len(d.records)
		if known := d.records[d.cursor]; known.anchor != 0 {
			buffer, remaining = appendLocation(buffer.Size(d.cursor), known.location, now), remaining-1
		}
	}
	for _, indexes := range repeats {
		for ; len(indexes) > 0 && d.hasSlowRotation() && len(buffer) < limit; indexes = indexes[1:] {
			buffer = appendLocation(buffer.Size(indexes[0]), d.records[indexes[0]].location, now)
		}
	}
	return buffer
}

// readRecords merges the records that fill the rest of reader.
func (d *directory) readRecords(reader *wire.Reader, now time.Duration) {
	for reader.More() {
		index, observed := reader.Count(maxHandheldCount), readLocation(reader, now)
		if reader.Err() == nil {
			d.observeLocation(mesh.HandheldID(index), observed)
		}
	}
}
