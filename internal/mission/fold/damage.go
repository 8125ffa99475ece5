package fold

import (
	"maps"
	"slices"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/mission/event"
	"github.com/vuhara/swarmnet/internal/protocol/message"
)

// FoldDamaged complements Fold, which cannot see a mayday whose event is lost to disk damage. It returns an incident for
// those maydays of each of stored that records lacks. records must have all other events of stored.
// No result has a root in records, so none overlaps a result of Fold, and none remains once its events are back.
func FoldDamaged(view Viewpoint, records map[message.ID]*event.Record, stored []*Incident) (incidents []*Incident) {
	var f *folder
	isIntact := func(id message.ID) bool { return records[id] != nil }
	for _, previous := range stored {
		ids := event.ParseIDs(previous.MessageIDs...)
		if previous.Kind != KindMayday || !slices.ContainsFunc(ids, func(id message.ID) bool { return !isIntact(id) }) {
			continue
		}
		if f == nil {
			f = newFolder(view, sortRecords(maps.Values(records)))
		}
		record := new(*previous)
		if slices.ContainsFunc(ids, isIntact) {
			record = f.splitDamaged(previous)
		}
		if record != nil {
			f.updateDamaged(record)
			incidents = append(incidents, record)
		}
	}
	return incidents
}

// Supersedes reports whether the result i of FoldDamaged shows the assignment of reference, with all its roots and to all its readers.
func (i *Incident) Supersedes(reference *Incident) bool {
	hasReaders := i.Readers == nil || reference.Readers != nil && slices.Equal(i.Readers, reference.Readers)
	return reference.Kind == KindReference && hasReaders && i.GetDecidingAction().MessageID == reference.GetDecidingAction().MessageID &&
		len(getUnion(i.MessageIDs, reference.MessageIDs)) == len(i.MessageIDs)
}

// newPlaceholder returns the part of the event of mayday that actions and cancellations depend on.
func (i *Incident) newPlaceholder(mayday MaydayMessage) *event.Record {
	return &event.Record{Event: event.Event{ID: getLast(event.ParseIDs(mayday.ID)), PersonID: i.PersonID, Names: event.ParseIDs(mayday.After...)}}
}

// findCancellation returns the first cancellation that ends the root id of record, or nil.
func (f *folder) findCancellation(record *Incident, id message.ID) *event.Record {
	for _, candidate := range f.byTopic[event.GetMaydayTopic(record.Address)] {
		if candidate.Cancels(&event.Event{ID: id, PersonID: record.PersonID}) {
			return candidate
		}
	}
	return nil
}

// splitDamaged returns a copy of previous with only its damaged maydays that no cancellation or closure ends, or nil if it has none.
func (f *folder) splitDamaged(previous *Incident) *Incident {
	record := *previous
	record.Maydays, record.MessageIDs, record.RootIDs, record.IsAllHands = nil, nil, nil, false
	for _, mayday := range previous.Maydays {
		id := previous.newPlaceholder(mayday).ID
		winner := f.getWinner(id)
		isClosed := isClosure(winner) || winner == nil && slices.ContainsFunc(previous.Maydays, func(other MaydayMessage) bool {
			later := previous.newPlaceholder(other)
			return precedes(id, later.ID, later.Names) && isClosure(f.getWinner(later.ID))
		})
		if f.byID[id] == nil && !isClosed && f.findCancellation(previous, id) == nil {
			record.Maydays, record.MessageIDs = append(record.Maydays, mayday), append(record.MessageIDs, mayday.ID)
			record.IsAllHands = record.IsAllHands || mayday.IsAllHands
		}
	}
	if record.Maydays == nil || record.State != StateActive {
		return nil
	}
	first := record.Maydays[0]
	record.ID, record.SentAt, record.ReceivedAt = first.ID, first.SentAt, first.ReceivedAt
	record.summarizeTexts()
	return &record
}

// updateDamaged applies the cancellations, actions and positions to record, which has no intact mayday.
// It is cancelled only if each of its roots is.
func (f *folder) updateDamaged(record *Incident) {
	var cancellations, roots []*event.Record
	for _, id := range event.ParseIDs(slices.Concat(record.RootIDs, record.MessageIDs)...) {
		cancellations = append(cancellations, f.findCancellation(record, id))
	}
	if record.State == StateActive && !slices.Contains(cancellations, nil) {
		record.setCancelled(getLast(cancellations))
	}
	var locatingID message.ID
	for index, mayday := range record.Maydays {
		if roots = append(roots, record.newPlaceholder(mayday)); index == 0 || mayday.Position != nil {
			locatingID = roots[index].ID
		}
	}
	record.Status, record.Actions, record.Verdict, record.Assignee, record.AssigneeAddress = client.ResponseNew, nil, "", "", ""
	record.Briefing, record.AssignedPosition, record.IsGranted, record.NoticeDigests, record.TeamChangeCount = nil, nil, false, nil, 0
	deciding := f.applyActions(record, roots, func(*event.Record) bool { return f.areMaydaysHandled(roots) })
	if latest := f.findLatestPosition(record); record.IsOpen() && latest != nil && latest.Clock > record.LocatedClock {
		record.SenderPosition, record.IsPositionReported = nil, false
		f.applyPosition(record, record.LocatedClock, latest.ID)
	}
	f.applyBriefing(record, deciding, locatingID)
	record.At = ProjectPosition(f.Roster.Origin, record.Position)
}
