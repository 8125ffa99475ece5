package incident

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/mission/event"
	"github.com/vuhara/swarmnet/internal/mission/fold"
	"github.com/vuhara/swarmnet/internal/mission/replica"
	"github.com/vuhara/swarmnet/internal/service"
)

// trackInheritedMaydays sends the movements of each person of this handheld who has an open mayday from a handheld that it
// has replaced. own holds the tracked incidents that this handheld has sent, by address.
func (l *Log) trackInheritedMaydays(ctx context.Context, own map[string][]*fold.Incident) error {
	reports, err := l.handheld.ListOwnPositions(ctx)
	for _, report := range reports {
		if report.Position == nil || report.Age > maxFixAge {
			continue
		}
		entries, listErr := l.listInheritedMaydays(ctx, report.Phone)
		err = errors.Join(err, listErr)
		hasOwnMayday := slices.ContainsFunc(own[report.Address()], func(record *fold.Incident) bool { return record.Kind == fold.KindMayday })
		var records []*fold.Incident
		for _, inherited := range entries {
			records = append(records, inherited.record)
		}
		for _, record := range records {
			// The latest position of an address replaces that of each incident that it names, so one event names them all.
			sameAddress := slices.DeleteFunc(slices.Clone(records), func(other *fold.Incident) bool { return other.Address != record.Address })
			if l.needsInheritedPosition(record, report, hasOwnMayday) {
				mayday := &event.Event{ID: event.ParseIDs(record.ID)[0], Phone: event.ParseScope(record.Address).Name, PersonID: record.PersonID}
				err = errors.Join(err, l.publishPosition(ctx, report, sameAddress, replica.Options{Inherited: mayday}))
			}
		}
	}
	return err
}

// needsInheritedPosition reports false until the fix of report is known to be that of the sender of record. A replacement is
// first switched on elsewhere, and an assignee must not follow whoever carries it to that person.
func (l *Log) needsInheritedPosition(record *fold.Incident, report service.PositionReport, hasOwnMayday bool) bool {
	if time.Since(l.tracker.sentAt[record.Address]) < minPositionInterval || !fold.HasMoved(l.tracker.unfolded[record.Address], report.Position) {
		return false
	}
	hasMoved := record.IsPositionReported || fold.HasMoved(record.GetDestination(), report.Position)
	if record.PositionID.Sender.ID == l.viewpoint.Self {
		return hasMoved
	}
	return !hasMoved || report.Phone != "" || hasOwnMayday // the first event records that the two have met
}
