package fold

import (
	"maps"
	"slices"
	"strings"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/mission/event"
	"github.com/vuhara/swarmnet/internal/mission/roster"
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

// LostMaydayText is the text of a mayday of which only the MaydayOutline is left.
const LostMaydayText = "(Disk damage has erased the text and position of this mayday here. Another handheld can supply them.)"

// MaydayOutline is what a handheld needs to show a mayday whose event and incident are both lost. It is short enough for a key.
type MaydayOutline struct {
	ID         message.ID `json:"id"`
	Phone      string     `json:"phone,omitempty"`
	PersonID   uint64     `json:"person_id,omitempty"`
	Readers    []string   `json:"readers,omitempty"` // see Incident
	IsAllHands bool       `json:"all_hands,omitempty"`
	IsPrivate  bool       `json:"private,omitempty"`
}

// GetAddress returns the address of the sender.
func (o *MaydayOutline) GetAddress() string {
	return (&event.Event{ID: o.ID, Phone: o.Phone}).GetAddress()
}

// ListMaydayOutlines returns one for each mayday of i.
func (i *Incident) ListMaydayOutlines() (outlines []MaydayOutline) {
	phone := strings.TrimSuffix(strings.TrimSuffix(i.Address, i.SenderID.String()), roster.PhoneSeparator)
	for _, mayday := range i.Maydays {
		outlines = append(outlines, MaydayOutline{getLast(event.ParseIDs(mayday.ID)), phone, i.PersonID, i.Readers, mayday.IsAllHands, i.IsPrivate})
	}
	return outlines
}

// FoldLost complements Fold and FoldDamaged with an incident for each of lost that no cancellation or closure ends. Neither
// of their results may have one of lost. records must have the intact events of the topics of lost, and their actions.
func FoldLost(view Viewpoint, records map[message.ID]*event.Record, lost []MaydayOutline) (incidents []*Incident) {
	if len(lost) == 0 {
		return nil
	}
	f := newFolder(view, sortRecords(maps.Values(records)))
	for _, outline := range lost {
		id := outline.ID.String()
		record := &Incident{
			ID: id, Kind: KindMayday, State: StateActive, Sender: NewSender(view.Roster, &event.Event{ID: outline.ID, Phone: outline.Phone}),
			Maydays: []MaydayMessage{{ID: id, Text: LostMaydayText, IsAllHands: outline.IsAllHands}}, MessageIDs: []string{id},
			IsAllHands: outline.IsAllHands, IsPrivate: outline.IsPrivate, Readers: outline.Readers, Detail: Detail{PersonID: outline.PersonID},
		}
		record.Team = view.Roster.GetContact(record.SenderID).Team
		record.summarizeTexts()
		f.updateDamaged(record)
		if record.IsOpen() && (f.getWinner(outline.ID) != nil || !f.hasClosedSuccessor(outline)) {
			incidents = append(incidents, record)
		}
	}
	return incidents
}

// hasClosedSuccessor reports whether a closure ends an intact mayday that the same person sent after lost.
func (f *folder) hasClosedSuccessor(lost MaydayOutline) bool {
	return slices.ContainsFunc(f.byTopic[event.GetMaydayTopic(lost.GetAddress())], func(later *event.Record) bool {
		return later.Kind == event.KindMayday && later.CoversPerson(lost.PersonID) && event.IncludesPosts(later.Scopes) && !lost.IsPrivate &&
			precedes(lost.ID, later.ID, later.Names) && isClosure(f.getWinner(later.ID))
	})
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
	record.UngrantedIDs, record.UnnamedIDs, record.ExtensionIDs = nil, nil, nil
	deciding := f.applyActions(record, roots, func(*event.Record) bool { return f.areMaydaysHandled(roots) })
	if latest := f.findLatestPosition(record); record.IsOpen() && latest != nil && latest.Clock > record.LocatedClock {
		record.SenderPosition, record.IsPositionReported = nil, false
		f.applyPosition(record, record.LocatedClock, latest.ID)
	}
	f.applyBriefing(record, deciding, locatingID)
	record.At = ProjectPosition(f.Roster.Origin, record.Position)
}
