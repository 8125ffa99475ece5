package incident

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/compute/thermal"
	"github.com/vuhara/swarmnet/internal/mission/fold"
)

const (
	// cellSideM balances the records that a sighting reads against the size of the one that it writes.
	cellSideM = 32
	// cellUnitM is the resolution of a cellEntry.
	cellUnitM = 0.25
)

// gridCell is a square of the mission's frame.
type gridCell struct{ column, row int }

func getGridCell(point geo.Point, sideM float64) gridCell {
	return gridCell{int(math.Floor(point.X / sideM)), int(math.Floor(point.Y / sideM))}
}

func (c gridCell) getKey() string { return fmt.Sprintf("%s%d,%d", cellPrefix, c.column, c.row) }

func getImageKey(digest string) string { return fmt.Sprintf("%simage/%.100s", cellPrefix, digest) }

// cellEntry describes the part of one finding that lies in one cell, or that shows one image.
type cellEntry struct {
	id string
	// The detections lie within radiusM of center, and none is more uncertain than center.
	center           fold.GroundPoint
	radiusM          float64
	latestMS         int64 // the sending time of the finding's latest sighting
	isFull, isClosed bool
}

func encodeCell(entries []cellEntry) (buffer wire.Buffer) {
	for _, e := range entries {
		buffer = buffer.Text(e.id).Point(e.center.Point, cellUnitM).Size(int(math.Ceil(min(e.center.UncertaintyM, thermal.MaxMatchDistanceM) / cellUnitM))).
			Size(int(math.Ceil(e.radiusM / cellUnitM))).Int(e.latestMS).Bool(e.isFull).Bool(e.isClosed)
	}
	return buffer
}

func decodeCell(value []byte) (entries []cellEntry) {
	for reader := wire.NewReader(value); reader.More(); {
		entries = append(entries, cellEntry{
			reader.Text(), fold.GroundPoint{Point: reader.Point(cellUnitM), UncertaintyM: float64(reader.Size()) * cellUnitM},
			float64(reader.Size()) * cellUnitM, reader.Int(), reader.Bool(), reader.Bool(),
		})
	}
	return entries
}

func listGroundPoints(origin geo.Origin, record *fold.Incident) (points []fold.GroundPoint) {
	for _, seen := range record.Sightings {
		for _, detected := range seen.People {
			if detected.Position != nil {
				point := fold.NewGroundPoint(origin, detected.Position)
				point.UncertaintyM = math.Abs(point.UncertaintyM)
				points = append(points, point)
			}
		}
	}
	return points
}

// listCellEntries returns the entries of a finding by their keys.
func listCellEntries(origin geo.Origin, record *fold.Incident) map[string]cellEntry {
	whole := cellEntry{id: record.ID, latestMS: math.MinInt64, isFull: len(record.Sightings) >= fold.MaxIncidentMessages, isClosed: record.Status == client.ResponseClosed}
	for _, seen := range record.Sightings {
		whole.latestMS = max(whole.latestMS, seen.SentAt.UnixMilli())
	}
	entries := map[string]cellEntry{}
	for _, seen := range record.Sightings {
		if seen.ImageDigest != "" {
			entries[getImageKey(seen.ImageDigest)] = whole
		}
	}
	for _, point := range listGroundPoints(origin, record) {
		key := getGridCell(point.Point, cellSideM).getKey()
		part, isKnown := entries[key]
		if !isKnown {
			part, part.center = whole, point
		}
		part.radiusM, part.center.UncertaintyM = max(part.radiusM, point.Distance(part.center.Point)), max(part.center.UncertaintyM, point.UncertaintyM)
		entries[key] = part
	}
	return entries
}

// getEarliestChange returns the sending time of the first sighting of current that may have changed its finding. A sighting's
// finding depends only on earlier sightings. previous may be nil.
func getEarliestChange(previous, current *fold.Incident) int64 {
	earliestMS := int64(math.MaxInt64)
	isAppended := previous != nil && slices.EqualFunc(previous.Actions, current.Actions, func(a, b fold.Action) bool { return a.MessageID == b.MessageID }) &&
		len(previous.Sightings) < len(current.Sightings) && slices.Equal(previous.MessageIDs, current.MessageIDs[:len(previous.MessageIDs)]) &&
		len(previous.Sightings)-len(previous.ListValidSightings()) == len(current.Sightings)-len(current.ListValidSightings())
	for index, seen := range current.Sightings {
		if !isAppended || index >= len(previous.Sightings) {
			earliestMS = min(earliestMS, seen.SentAt.UnixMilli())
		}
	}
	return earliestMS
}

// addNeighbors adds the stored findings that could take a sighting of a changed finding, or lose one to it.
// With isFirst, every finding of the requested events counts as changed: a team move or an update can change which
// sightings it accepts, and leave its record as it is.
func (r *refold) addNeighbors(isFirst bool) error {
	type search struct {
		key        string
		point      *fold.GroundPoint // nil for an image
		earliestMS int64
		isClosed   bool
	}
	var searches []search
	origin := r.viewpoint.Roster.Origin
	isFinding := func(record *fold.Incident) bool { return record.Kind == fold.KindSurvivor }
	if !slices.ContainsFunc(r.current, isFinding) && !slices.ContainsFunc(slices.Collect(maps.Values(r.previous)), isFinding) {
		return nil
	}
	changed, removed := r.listChanges()
	if isFirst {
		changed = r.current
	}
	changed = slices.Concat(changed, r.listRescansOfClosedImages(changed))
	var keys []string
	for _, record := range slices.Concat(changed, removed) {
		base := search{earliestMS: getEarliestChange(r.previous[record.ID], record), isClosed: record.Status == client.ResponseClosed}
		for _, version := range []*fold.Incident{record, r.previous[record.ID]} {
			if version != nil {
				keys = slices.AppendSeq(keys, maps.Keys(listCellEntries(origin, version)))
			}
		}
		for _, seen := range record.Sightings {
			if seen.ImageDigest != "" {
				searches = append(searches, search{getImageKey(seen.ImageDigest), nil, base.earliestMS, base.isClosed})
			}
		}
		for _, point := range listGroundPoints(origin, record) {
			reach := geo.Point{X: thermal.MaxMatchDistanceM, Y: thermal.MaxMatchDistanceM}
			low, high := getGridCell(point.Add(reach.Scale(-1)), cellSideM), getGridCell(point.Add(reach), cellSideM)
			for column := low.column; column <= high.column; column++ {
				for row := low.row; row <= high.row; row++ {
					searches = append(searches, search{gridCell{column, row}.getKey(), &point, base.earliestMS, base.isClosed})
				}
			}
		}
	}
	for _, current := range searches {
		keys = append(keys, current.key)
	}
	if err := r.readCells(keys); err != nil {
		return err
	}
	var ids []string
	for _, current := range searches {
		for _, other := range r.cells[current.key] {
			isSealed := other.isFull || other.isClosed && !current.isClosed && current.point != nil
			if isSealed && other.latestMS < current.earliestMS || r.previous[other.id] != nil {
				continue
			}
			if point := current.point; point == nil || point.Distance(other.center.Point) <= other.radiusM+cellUnitM+thermal.GetMatchDistance(point.UncertaintyM, other.center.UncertaintyM) {
				ids = append(ids, other.id)
			}
		}
	}
	return r.addIncidents(ids, true)
}

// listRescansOfClosedImages returns the other current findings with an image of one of changed that has ever been closed.
// The closure defers their sightings in the fold, which can change what they accept and leave their records as they are.
func (r *refold) listRescansOfClosedImages(changed []*fold.Incident) (rescans []*fold.Incident) {
	isChanged, isClosedImage := map[string]bool{}, map[string]bool{}
	for _, record := range changed {
		isChanged[record.ID] = true
		if slices.ContainsFunc(record.Actions, func(taken fold.Action) bool { return taken.Status == client.ResponseClosed }) {
			for _, seen := range record.Sightings {
				isClosedImage[seen.ImageDigest] = seen.ImageDigest != ""
			}
		}
	}
	for _, record := range r.current {
		if !isChanged[record.ID] && slices.ContainsFunc(record.Sightings, func(seen fold.Sighting) bool { return isClosedImage[seen.ImageDigest] }) {
			rescans = append(rescans, record)
		}
	}
	return rescans
}

func (r *refold) readCells(keys []string) error {
	keys = slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(keys))), func(key string) bool {
		_, isRead := r.cells[key]
		return isRead
	})
	values, err := r.readValues(r.ctx, keys)
	for index := 0; err == nil && index < len(keys); index++ {
		r.cells[keys[index]] = decodeCell(values[index])
	}
	return err
}

// isInCells reports whether the cells that were read have the present entries of record.
func (r *refold) isInCells(record *fold.Incident) bool {
	for key, expected := range listCellEntries(r.viewpoint.Roster.Origin, record) {
		index := slices.IndexFunc(r.cells[key], func(e cellEntry) bool { return e.id == record.ID })
		if index < 0 || !bytes.Equal(encodeCell(r.cells[key][index:index+1]), encodeCell([]cellEntry{expected})) {
			return false
		}
	}
	return true
}

// storeCells needs the mutex. addNeighbors has read the cells.
func (r *refold) storeCells(changed, removed []*fold.Incident) {
	origin, isChanged := r.viewpoint.Roster.Origin, map[string]bool{}
	removeEntry := func(key, id string) {
		count := len(r.cells[key])
		r.cells[key] = slices.DeleteFunc(r.cells[key], func(e cellEntry) bool { return e.id == id })
		if len(r.cells[key]) < count {
			isChanged[key] = true
		}
	}
	for _, record := range slices.Concat(changed, removed) {
		if previous := r.previous[record.ID]; previous != nil {
			for key := range listCellEntries(origin, previous) {
				removeEntry(key, previous.ID)
			}
		}
	}
	for _, lost := range r.damaged {
		for key := range r.cells {
			removeEntry(key, lost.id)
		}
	}
	for _, record := range changed {
		for key, added := range listCellEntries(origin, record) {
			removeEntry(key, record.ID)
			r.cells[key], isChanged[key] = append(r.cells[key], added), true
		}
	}
	for key := range isChanged {
		if len(r.cells[key]) == 0 {
			r.delete(key)
		} else {
			r.put(key, encodeCell(r.cells[key]))
		}
	}
}
