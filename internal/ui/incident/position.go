package incident

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/ui/service"
)

const (
	// PositionSourceLastKnown marks the sender's last known position, in place of one that the message lacks.
	PositionSourceLastKnown = "last_known"
	trackingInterval        = time.Second
	// maxPhoneFixAge is how long a phone's own fix is preferred to the position of its handheld.
	maxPhoneFixAge = 2 * time.Minute
	// positionRefreshInterval is how often the time of an unchanged last known position is renewed.
	positionRefreshInterval = 30 * time.Second
	// maxTrackedPerPass bounds the work of one pass. Map order selects other incidents in the next.
	maxTrackedPerPass = 200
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

// gridCell is a square of the mission's frame.
type gridCell struct{ column, row int }

func getGridCell(point geo.Point, sideM float64) gridCell {
	return gridCell{int(math.Floor(point.X / sideM)), int(math.Floor(point.Y / sideM))}
}

// HasMoved reports whether only one of the positions is known, or they are at least service.MinMovementM apart.
func HasMoved(from, to *client.Position) bool {
	if from == nil || to == nil {
		return from != to
	}
	return geo.Origin{Latitude: from.Latitude, Longitude: from.Longitude}.Project(to.Latitude, to.Longitude).Length() >= service.MinMovementM
}

// PositionSource returns rescuers' positions.
type PositionSource func(ctx context.Context) ([]service.PositionReport, error)

// SetPositionSource adds source to the positions that rescuers share with the handheld.
func (l *Log) SetPositionSource(source PositionSource) { l.positionSource.Store(&source) }

// knownPosition is where a rescuer was reported, and when.
type knownPosition struct {
	position   *client.Position
	reportedAt time.Time
}

// getKnownPositions returns the newest position of each address. It omits a source that fails.
func (t *transaction) getKnownPositions() map[string]knownPosition {
	if t.positions != nil {
		return t.positions
	}
	reports, _ := t.log.handheld.ListPositions(t.ctx)
	if source := t.log.positionSource.Load(); source != nil {
		added, _ := (*source)(t.ctx)
		hasDevice := map[string]bool{} // source has the handheld's own fix, which a TAK device's position replaces
		for _, report := range reports {
			hasDevice[report.Address()] = report.DeviceCallsign != "" && report.Position != nil
		}
		reports = append(slices.Clip(reports), slices.DeleteFunc(slices.Clone(added), func(report service.PositionReport) bool { return hasDevice[report.Address()] })...)
	}
	t.positions = map[string]knownPosition{}
	now := time.Now().UTC()
	for _, report := range reports {
		if address := report.Address(); report.Position != nil && now.Add(-report.Age).After(t.positions[address].reportedAt) {
			t.positions[address] = knownPosition{report.Position, now.Add(-report.Age)}
		}
	}
	return t.positions
}

// isTracked reports whether the incident follows its sender's position. Afterwards it keeps the last one.
func (i *Incident) isTracked(self service.Contact) bool {
	return i.IsOpen() && (i.Kind == KindMayday || i.Kind == KindMessage && self.IsCommandPost && (i.Position == nil || i.Assignee != ""))
}

// locateSender gives record its sender's last known position: as Position if its messages had none, and as
// SenderPosition if the sender has left it. It reports whether the change is worth a write.
func (t *transaction) locateSender(record *Incident) (isChanged bool) {
	if !record.isTracked(t.self) {
		return false
	}
	known, isKnown := t.getKnownPositions()[record.Address]
	if !isKnown && record.Position == nil {
		known = t.positions[record.SenderID.String()]
	}
	for _, instant := range []*time.Time{&record.PositionAt, &record.TrackedAt} {
		if now := time.Now().UTC(); instant.After(now) { // the clock has stepped back
			*instant, isChanged = now, true
		}
	}
	if isChanged {
		return true
	}
	if !known.reportedAt.After(record.PositionAt) || known.reportedAt.Before(record.TrackedAt) || record.PositionSource == client.PositionSourcePairedHandheld && time.Since(known.reportedAt) > maxPhoneFixAge {
		return false
	}
	if record.Position == nil || record.PositionSource != "" {
		isChanged = HasMoved(record.Position, known.position) || known.reportedAt.Sub(record.PositionAt) >= positionRefreshInterval
		record.Position, record.PositionSource, record.PositionAt, record.SenderPosition = known.position, PositionSourceLastKnown, known.reportedAt, nil
		record.TrackedAt = known.reportedAt
		return isChanged
	}
	if record.SenderStart == nil && record.Handheld == "" {
		record.SenderStart = known.position
		return true
	}
	// A handheld may lie elsewhere than its owner, so only its movement counts.
	if !HasMoved(record.Position, known.position) || !HasMoved(record.SenderStart, known.position) {
		known.position = nil
	}
	isChanged, record.SenderPosition = HasMoved(record.SenderPosition, known.position), known.position
	if isChanged {
		record.TrackedAt = known.reportedAt
	}
	return isChanged
}

// adoptTrackedPositions gives a command post the later position reports that it has missed and another post's briefings have.
func (t *transaction) adoptTrackedPositions(record *Incident) {
	if !t.self.IsCommandPost || record.Kind != KindMayday && record.Kind != KindMessage {
		return
	}
	locatedID := record.getLocatedMaydayID()
	for _, taken := range record.Actions {
		told := taken.Briefing
		if told == nil || told.getDestination() == nil || !told.TrackedAt.After(record.TrackedAt) || told.TrackedAt.After(time.Now()) ||
			locatedID != "" && !slices.Contains(told.MessageIDs, locatedID) {
			continue
		}
		record.TrackedAt, record.SenderPosition = told.TrackedAt, nil
		if record.Position == nil || record.PositionSource != "" {
			record.Position, record.PositionSource, record.PositionAt = told.getDestination(), PositionSourceLastKnown, told.TrackedAt
		} else if HasMoved(record.Position, told.getDestination()) {
			record.SenderPosition, record.SenderStart = told.getDestination(), cmp.Or(record.SenderStart, record.Position)
		}
		t.locateSender(record)
	}
}

// trackSenders changes no revision, so that a moving sender does not reorder a listing.
func (l *Log) trackSenders(ctx context.Context) error {
	if len(l.trackedIDs) == 0 || time.Since(l.trackedAt) < trackingInterval {
		return nil
	}
	l.trackedAt = time.Now()
	ids := slices.Collect(maps.Keys(l.trackedIDs))
	records, err := l.readIncidents(ctx, ids[:min(len(ids), maxTrackedPerPass)])
	t := l.beginTransaction(ctx)
	for _, record := range slices.DeleteFunc(records, isNil) {
		located := record.clone()
		if t.locateSender(located) {
			t.indexIncident(located, true)
		}
	}
	return err
}
