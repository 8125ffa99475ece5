package fold

import (
	"math"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/mission/event"
	"github.com/vuhara/swarmnet/internal/protocol/message"
)

const (
	// PositionSourceLastKnown marks the sender's last known position, in place of one that the message lacks.
	PositionSourceLastKnown = "last_known"
	// MinMovementM exceeds the noise of two GPS fixes.
	MinMovementM = 30.0
)

// Point is a position in whole metres east and north of the mission's origin.
type Point struct {
	X float64 `json:"x"`
	Y float64 `json:"y"`
}

// RoundPoint converts p.
func RoundPoint(p geo.Point) Point { return Point{math.Round(p.X), math.Round(p.Y)} }

// ProjectPosition returns nil for a nil position.
func ProjectPosition(origin geo.Origin, position *client.Position) *Point {
	if position == nil {
		return nil
	}
	return new(RoundPoint(origin.Project(position.Latitude, position.Longitude)))
}

// UnprojectPoint is the inverse of ProjectPosition.
func UnprojectPoint(origin geo.Origin, p geo.Point) *client.Position {
	latitude, longitude := origin.Unproject(p)
	return &client.Position{Latitude: latitude, Longitude: longitude}
}

// HasMoved reports whether only one of the positions is known, or they are at least MinMovementM apart.
func HasMoved(from, to *client.Position) bool {
	if from == nil || to == nil {
		return from != to
	}
	return geo.Origin{Latitude: from.Latitude, Longitude: from.Longitude}.Project(to.Latitude, to.Longitude).Length() >= MinMovementM
}

// GetValidTime returns instant in a form that JSON can hold, or the zero time if its year is beyond 9999.
// JSON decoding accepts zone offsets that encoding refuses.
func GetValidTime(instant time.Time) time.Time {
	for _, candidate := range []time.Time{instant, instant.UTC()} {
		if _, err := candidate.MarshalJSON(); err == nil {
			return candidate
		}
	}
	return time.Time{}
}

// getValidPosition omits an invalid position, because the rest of an incident is still worth showing.
func getValidPosition(position *client.Position) *client.Position {
	if position == nil || position.Validate() != nil {
		return nil
	}
	return position
}

// findLatestPosition returns nil if the sender of record has none. A mayday takes only a position that names it, or an
// imported one: the clock of a position from before a disk loss may exceed that of a later mayday.
func (f *folder) findLatestPosition(record *Incident) *event.Record {
	ids := event.ParseIDs(slices.Concat(record.MessageIDs, record.RootIDs)...)
	for _, position := range slices.Backward(f.byTopic[event.GetPositionTopic(record.Address)]) {
		isOfSender := position.CoversPerson(record.PersonID) && (record.Kind != KindMayday || len(position.Names) == 0)
		if isOfSender || slices.ContainsFunc(position.Names, func(id message.ID) bool { return slices.Contains(ids, id) }) {
			return position
		}
	}
	return nil
}

// applyPosition gives a mayday or a message the position of its sender, if that is later than minClock. An open incident
// follows the latest one. An ended one keeps endID, which its cancellation or closure names.
func (f *folder) applyPosition(record *Incident, minClock uint64, endID message.ID) {
	latest := f.byID[endID]
	if record.IsOpen() {
		latest = f.findLatestPosition(record)
	}
	if latest == nil || latest.Kind != event.KindPosition || latest.GetMaydayAddress() != record.Address || latest.Clock <= minClock {
		return
	}
	body := decodeBody[event.Position](latest)
	position, fixedAt := getValidPosition(body.Position), GetValidTime(body.FixedAt)
	switch {
	case position == nil:
		return
	case record.Position == nil || record.PositionSource != "":
		record.Position, record.PositionSource, record.PositionAt = position, PositionSourceLastKnown, fixedAt
	case HasMoved(record.Position, position):
		record.SenderPosition = position
	}
	record.PositionID, record.TrackedAt = latest.ID, fixedAt
}
