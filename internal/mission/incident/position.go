package incident

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/mission/event"
	"github.com/vuhara/swarmnet/internal/mission/fold"
	"github.com/vuhara/swarmnet/internal/mission/replica"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/service"
)

const (
	trackingInterval = time.Second
	// minPositionInterval is the shortest time between two position events of one person.
	minPositionInterval = 5 * time.Second
	// maxFixAge is the age up to which a fix says where its person is now.
	maxFixAge = 2 * time.Minute
)

// PositionSource returns rescuers' positions.
type PositionSource func(ctx context.Context) ([]service.PositionReport, error)

// SetPositionSource adds source to the positions that rescuers share with the handheld.
func (l *Log) SetPositionSource(source PositionSource) { l.positionSource.Store(&source) }

// positionTracker writes the position register of each person of this handheld who has an open mayday or urgent message.
// Only that handheld writes it, so all others agree on it whatever their clocks, and whichever reports they have heard.
type positionTracker struct {
	// records holds the open maydays and messages that are from this handheld, or that have no position.
	records map[string]*fold.Incident
	sentAt  map[string]time.Time // of the latest position event, by address
	// unfolded holds, by address, a sent position until an incident of that address changes. An urgent message whose root is damaged does not.
	unfolded map[string]*client.Position
	// firstFixes stands in, by mayday ID, for the SenderStart of a mayday that was sent before its handheld had a fix.
	firstFixes map[string]*client.Position
}

func newPositionTracker() positionTracker {
	return positionTracker{map[string]*fold.Incident{}, map[string]time.Time{}, map[string]*client.Position{}, map[string]*client.Position{}}
}

// watchIncident is called with each loaded or changed incident.
func (l *Log) watchIncident(record *fold.Incident, isChanged bool) {
	delete(l.tracker.records, record.ID)
	delete(l.tracker.unfolded, record.Address)
	isOwn := record.SenderID == l.viewpoint.Self
	switch {
	case !record.IsOpen():
		for _, id := range record.MessageIDs {
			delete(l.tracker.firstFixes, id)
		}
	case record.Kind == fold.KindMayday && (l.viewpoint.IsOwn(record.SenderID) || record.Position == nil),
		record.Kind == fold.KindMessage && isOwn && (record.Assignee != "" || record.Position == nil && !record.IsPrivate),
		record.Kind == fold.KindMessage && record.Position == nil && l.handheld.GetContact().IsCommandPost:
		l.tracker.records[record.ID] = record
	}
	l.assignments.watch(record, l.viewpoint, isChanged)
	l.extensions.watch(record, l.viewpoint, isChanged)
}

func (l *Log) unwatchIncident(id string) {
	delete(l.tracker.records, id)
	delete(l.assignments, id)
	delete(l.extensions.byID, id)
}

// listReportedPositions returns the newest position report of each address. It omits a source that fails.
func (l *Log) listReportedPositions(ctx context.Context) map[string]service.PositionReport {
	reports, _ := l.handheld.ListPositions(ctx)
	newest := map[string]service.PositionReport{}
	if source := l.positionSource.Load(); source != nil {
		added, _ := (*source)(ctx)
		reports = slices.Concat(reports, added)
	}
	for _, report := range reports {
		// source has the handheld's own fix, which a TAK device's position replaces.
		if known, isKnown := newest[report.Address()]; report.Position != nil && (!isKnown || report.Age < known.Age && known.DeviceCallsign == "") {
			newest[report.Address()] = report
		}
	}
	return newest
}

// addReportedPosition gives an open mayday or message for which no event has a position the last one that this handheld has
// heard. That is no part of the fold, and lasts until the sender's position event arrives.
func (l *Log) addReportedPosition(ctx context.Context, record *fold.Incident, getReports func() map[string]service.PositionReport) (isAdded bool) {
	if record.Position != nil || !record.IsOpen() || record.Kind != fold.KindMayday && (record.Kind != fold.KindMessage || !l.handheld.GetContact().IsCommandPost) {
		return false
	}
	report, isKnown := getReports()[record.Address]
	if !isKnown {
		report, isKnown = getReports()[record.SenderID.String()]
	}
	if !isKnown || l.mayBeOtherPerson(ctx, record) {
		return false
	}
	l.setReportedPosition(record, report.Position, time.Now().UTC().Add(-report.Age))
	return true
}

// mayBeOtherPerson reports whether a position report, which names only a callsign, may be from another holder than the sender of record.
func (l *Log) mayBeOtherPerson(ctx context.Context, record *fold.Incident) bool {
	phone := record.GetContact(l.handheld.GetRoster()).Phone
	if phone == "" {
		return false
	}
	hasOtherHolder, err := l.handheld.HasOtherHolder(ctx, record.SenderID, phone, record.PersonID)
	return hasOtherHolder || err != nil
}

func (l *Log) setReportedPosition(record *fold.Incident, position *client.Position, fixedAt time.Time) {
	record.Position, record.PositionSource, record.PositionAt = position, fold.PositionSourceLastKnown, fixedAt
	record.At, record.IsPositionReported = fold.ProjectPosition(l.viewpoint.Roster.Origin, position), true
	if record.Briefing != nil {
		record.Briefing = new(*record.Briefing)
		record.Briefing.Position, record.Briefing.PositionSource = position, record.PositionSource
	}
}

// keepReportedPosition completes a result of the fold. previous may be nil.
func (r *refold) keepReportedPosition(record, previous *fold.Incident) {
	if record.Position == nil && previous != nil && previous.IsPositionReported {
		r.setReportedPosition(record, previous.Position, previous.PositionAt)
	}
	r.addReportedPosition(r.ctx, record, func() map[string]service.PositionReport {
		if r.reports == nil {
			r.reports = r.listReportedPositions(r.ctx)
		}
		return r.reports
	})
}

func (l *Log) trackPositions(ctx context.Context) (err error) {
	own := map[string][]*fold.Incident{}
	getReports := sync.OnceValue(func() map[string]service.PositionReport { return l.listReportedPositions(ctx) })
	var locatedIDs []message.ID
	hasInherited := false
	for _, record := range l.tracker.records {
		if record.SenderID == l.viewpoint.Self {
			own[record.Address] = append(own[record.Address], record)
		} else if record.Kind == fold.KindMayday && l.viewpoint.IsOwn(record.SenderID) {
			hasInherited = true
		}
		if l.addReportedPosition(ctx, new(*record), getReports) {
			locatedIDs = append(locatedIDs, event.ParseIDs(record.ID)...)
		}
	}
	if locatedIDs != nil {
		r := l.beginRefold(ctx)
		r.request(locatedIDs...)
		err = r.run()
	}
	if hasInherited && !l.handheld.GetContact().IsRevoked {
		err = errors.Join(err, l.trackInheritedMaydays(ctx, own))
	}
	if len(own) == 0 || l.handheld.GetContact().IsRevoked {
		return err
	}
	reports, listErr := l.handheld.ListOwnPositions(ctx)
	for _, address := range slices.Sorted(maps.Keys(own)) {
		// Two maydays can have the same clock after a disk loss, and selectPosition must take the same one each time.
		slices.SortFunc(own[address], func(a, b *fold.Incident) int { return cmp.Compare(a.ID, b.ID) })
		report := service.PositionReport{Contact: own[address][0].GetContact(l.handheld.GetRoster())}
		if index := slices.IndexFunc(reports, func(other service.PositionReport) bool { return other.Address() == address }); index >= 0 {
			report = reports[index]
		}
		if time.Since(l.tracker.sentAt[address]) < minPositionInterval || listErr != nil {
			continue
		}
		records, latestID, selectErr := l.selectPersonsIncidents(ctx, report.Phone, own[address])
		if err = errors.Join(err, selectErr); len(records) > 0 {
			err = errors.Join(err, l.sendPosition(ctx, report, records, latestID))
		}
	}
	return errors.Join(err, listErr)
}

// selectPersonsIncidents removes from records, which have the address of phone, those of other holders of that callsign.
// It also returns the mayday that is known to be the latest of phone, or "".
func (l *Log) selectPersonsIncidents(ctx context.Context, phone string, records []*fold.Incident) (_ []*fold.Incident, latestID string, _ error) {
	person, err := l.handheld.IdentifyAuthor(ctx, phone)
	if err != nil {
		return nil, "", fmt.Errorf("identify the person of phone %q: %w", phone, err)
	}
	return slices.DeleteFunc(records, func(record *fold.Incident) bool { return !person.CoversPerson(record.PersonID) }), getLast(event.FormatIDs(person.Names)), nil
}

// selectPosition returns where the sender of records is, and the age of that position. It returns nil if nothing is known
// beyond what records show. No fix is no news, and a handheld may lie elsewhere than its owner, so only its movement counts.
// latestID, unless it is empty, names the latest mayday: after a lost disk, an earlier one may have a higher clock.
func (t *positionTracker) selectPosition(report service.PositionReport, records []*fold.Incident, latestID string) (_ *client.Position, age time.Duration) {
	var latest *fold.Incident // of the latest mayday with the sender's own position
	var located fold.MaydayMessage
	for _, record := range records {
		for _, mayday := range record.Maydays {
			isLater := latest == nil || mayday.ID == latestID || located.ID != latestID && (latest == record || record.LocatedClock > latest.LocatedClock)
			if mayday.Position != nil && mayday.PositionSource != client.PositionSourcePairedHandheld && isLater {
				latest, located = record, mayday
			}
		}
	}
	isFresh := report.Position != nil && report.Age <= maxFixAge
	switch {
	case latest == nil && !isFresh && slices.ContainsFunc(records, func(record *fold.Incident) bool { return record.Position != nil && !record.IsPositionReported }):
		return nil, 0
	case latest == nil:
		return report.Position, report.Age
	case !isFresh:
		return latest.GetDestination(), time.Since(cmp.Or(latest.TrackedAt, latest.PositionAt))
	}
	if located.SenderStart == nil && report.Phone == "" && t.firstFixes[located.ID] == nil {
		t.firstFixes[located.ID] = report.Position
	}
	if fold.HasMoved(cmp.Or(located.SenderStart, t.firstFixes[located.ID]), report.Position) {
		return report.Position, report.Age
	}
	return located.Position, report.Age
}

// sendPosition sends the position of the person of report if one of its incidents records shows another.
func (l *Log) sendPosition(ctx context.Context, report service.PositionReport, records []*fold.Incident, latestID string) error {
	position, age := l.tracker.selectPosition(report, records, latestID)
	if position == nil || !fold.HasMoved(l.tracker.unfolded[report.Address()], position) || !slices.ContainsFunc(records, func(record *fold.Incident) bool {
		return record.IsPositionReported || record.PositionSource == client.PositionSourcePairedHandheld || fold.HasMoved(record.GetDestination(), position)
	}) {
		return nil
	}
	report.Position, report.Age = position, age
	return l.publishPosition(ctx, report, records, replica.Options{})
}

// publishPosition sends the position of report for records, which have one address.
func (l *Log) publishPosition(ctx context.Context, report service.PositionReport, records []*fold.Incident, options replica.Options) error {
	address, position, age := records[0].Address, report.Position, report.Age
	request := message.Request{
		Content:    message.Content{ContentType: event.ContentTypePosition, Urgent: true, SenderPhone: report.Phone},
		Recipients: l.handheld.GetRoster().GetAudience(l.viewpoint.Self),
	}
	request.Body, _ = json.Marshal(event.Position{Position: position, FixedAt: fold.GetValidTime(time.Now().UTC().Add(-max(0, age)).Truncate(time.Millisecond))}) // a valid position is finite
	l.tracker.sentAt[address] = time.Now()
	for _, record := range records {
		options.MinClock = max(options.MinClock, record.LocatedClock+1)
		options.Names = append(options.Names, event.ParseIDs(record.MessageIDs...)...)
	}
	slices.SortFunc(options.Names, event.CompareIDs) // see event.Register
	if err := l.sendAutomatic(ctx, request, options); err != nil {
		return fmt.Errorf("send the position of %s: %w", address, err)
	}
	l.tracker.unfolded[address] = position
	return nil
}
