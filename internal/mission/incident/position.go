package incident

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/mission/roster"
	"github.com/vuhara/swarmnet/internal/service"
)

const (
	// PositionSourceLastKnown marks the sender's last known position, in place of one that the message lacks.
	PositionSourceLastKnown = "last_known"
	trackingInterval        = time.Second
	// maxPhoneFixAge is how long a phone's own fix is preferred to the position of its handheld.
	maxPhoneFixAge = 2 * time.Minute
	// positionRefreshInterval is how often the time of an unchanged last known position is renewed.
	positionRefreshInterval = 30 * time.Second
	// maxTrackedRunCount bounds Incident.TrackedReportIDs.
	maxTrackedRunCount = 8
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
	reportID   string // see service.PositionReport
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
			if previous := t.positions[address]; report.ReportID == "" && !HasMoved(previous.position, report.Position) { // source confirms that report
				report.ReportID = previous.reportID
			}
			t.positions[address] = knownPosition{report.Position, now.Add(-report.Age), report.ReportID}
		}
	}
	return t.positions
}

// isTracked reports whether the incident follows its sender's position. Afterwards it keeps the last one.
func (i *Incident) isTracked(self roster.Contact) bool {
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
	if !record.precedesReport(known) || known.reportedAt.Before(record.TrackedAt) || record.PositionSource == client.PositionSourcePairedHandheld && time.Since(known.reportedAt) > maxPhoneFixAge {
		return false
	}
	isLatest := known.reportID == getLast(record.TrackedReportIDs)
	if !isLatest && slices.ContainsFunc(record.TrackedReportIDs, func(id string) bool {
		order, isComparable := service.CompareReportIDs(known.reportID, id)
		return isComparable && order <= 0
	}) {
		return false
	}
	isChanged = record.applyKnownPosition(known)
	if !isLatest && (isChanged || t.self.IsCommandPost && known.reportID != "") { // a rescuer takes no write for an unchanged position
		record.TrackedReportIDs, isChanged = appendTrackedReport(record.TrackedReportIDs, known.reportID), true
	}
	return isChanged
}

// precedesReport reports whether known is later than Position. The PositionAt of a mayday is its arrival, which
// a delay may put after a later report.
func (i *Incident) precedesReport(known knownPosition) bool {
	if located := selectLocatedMayday(i.listPositionMaydays()); located != nil && i.PositionSource == "" {
		if order, _ := service.CompareReportIDs(known.reportID, located.LastReportID); order > 0 {
			return true
		}
	}
	return known.reportedAt.After(i.PositionAt)
}

// newRunMatcher returns a function that reports whether a report ID is of the same run as reportID.
func newRunMatcher(reportID string) func(string) bool {
	return func(other string) bool {
		_, isComparable := service.CompareReportIDs(reportID, other)
		return isComparable
	}
}

// appendTrackedReport returns ids with reportID as the last, and the only one of its run. It returns nil for a report without an ID.
func appendTrackedReport(ids []string, reportID string) []string {
	if reportID == "" {
		return nil
	}
	ids = append(slices.DeleteFunc(slices.Clone(ids), newRunMatcher(reportID)), reportID)
	return ids[max(0, len(ids)-maxTrackedRunCount):]
}

// compareTrackedReports orders the last reports of two Incident.TrackedReportIDs. Those of different runs are
// comparable if exactly one list has both runs.
func compareTrackedReports(first, second []string) (order int, isComparable bool) {
	if order, isComparable = service.CompareReportIDs(getLast(first), getLast(second)); isComparable {
		return order, true
	}
	if slices.ContainsFunc(first, newRunMatcher(getLast(second))) {
		order++
	}
	if slices.ContainsFunc(second, newRunMatcher(getLast(first))) {
		order--
	}
	return order, order != 0
}

// applyKnownPosition takes a report that is later than the incident's positions. It reports whether the change is worth a write.
func (i *Incident) applyKnownPosition(known knownPosition) (isChanged bool) {
	if i.Position == nil || i.PositionSource != "" {
		isChanged = HasMoved(i.Position, known.position) || known.reportedAt.Sub(i.PositionAt) >= positionRefreshInterval
		i.Position, i.PositionSource, i.PositionAt, i.SenderPosition = known.position, PositionSourceLastKnown, known.reportedAt, nil
		i.TrackedAt = known.reportedAt
		return isChanged
	}
	if i.SenderStart == nil && i.Handheld == "" {
		i.SenderStart = known.position
		return true
	}
	// A handheld may lie elsewhere than its owner, so only its movement counts.
	if !HasMoved(i.Position, known.position) || !HasMoved(i.SenderStart, known.position) {
		known.position = nil
	}
	if isChanged = HasMoved(i.SenderPosition, known.position); isChanged { // smaller steps must add up
		i.SenderPosition, i.TrackedAt = known.position, known.reportedAt
	}
	return isChanged
}

// adoptTrackedPositions gives a command post the later position reports that it has missed and another post's briefings have.
func (t *transaction) adoptTrackedPositions(record *Incident) {
	for _, taken := range record.Actions {
		if t.self.IsCommandPost && taken.Briefing != nil {
			t.adoptTrackedPosition(record, taken.Briefing)
		}
	}
}

// adoptTrackedPosition reports whether told has a later position report than record, which then takes it.
// The report IDs decide if they are comparable, and otherwise the clocks.
func (t *transaction) adoptTrackedPosition(record *Incident, told *Briefing) (isAdopted bool) {
	order, isComparable := compareTrackedReports(told.TrackedReportIDs, record.TrackedReportIDs)
	if !isComparable {
		order = told.TrackedAt.Compare(record.TrackedAt)
		if order == 0 && record.TrackedReportIDs == nil { // a late mayday has replaced the position that record had adopted
			order = len(told.TrackedReportIDs)
		}
	}
	locatedID := record.getLocatedMaydayID()
	if record.Kind != KindMayday && record.Kind != KindMessage || told.getDestination() == nil || order <= 0 || told.TrackedAt.IsZero() || told.TrackedAt.After(time.Now()) ||
		locatedID != "" && !slices.Contains(told.MessageIDs, locatedID) || record.LaterMayday != nil && !record.hasMoveAfterLaterMayday(told) {
		return false
	}
	ownID, reportIDs := t.getKnownPositions()[record.Address].reportID, slices.Clone(told.TrackedReportIDs)
	for index, id := range reportIDs[:max(0, len(reportIDs)-1)] { // told also follows this post's last report of an earlier run
		if order, _ := service.CompareReportIDs(ownID, id); order > 0 {
			reportIDs[index] = ownID
		}
	}
	if own, _ := service.CompareReportIDs(ownID, getLast(told.TrackedReportIDs)); own > 0 && t.locateSender(record) {
		return true
	}
	record.TrackedAt, record.TrackedReportIDs, record.SenderPosition = slices.MaxFunc([]time.Time{told.TrackedAt, record.TrackedAt}, time.Time.Compare), reportIDs, nil
	if record.Position == nil || record.PositionSource != "" {
		record.Position, record.PositionSource, record.PositionAt = told.getDestination(), PositionSourceLastKnown, record.TrackedAt
	} else if HasMoved(record.Position, told.getDestination()) {
		record.SenderPosition, record.SenderStart = told.getDestination(), cmp.Or(record.SenderStart, record.Position)
	}
	t.locateSender(record)
	return true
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
			record = located
		}
		err = errors.Join(err, t.relayPosition(record))
	}
	return err
}
