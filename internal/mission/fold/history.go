package fold

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/mission/event"
)

// Invariant: a HistoryEntry has the author, time and text of one event, so no later event changes it.

// The values of HistoryEntry.Change, besides StateCancelled and StateWithdrawn.
const (
	ChangeReported = "reported"
	ChangeEdited   = "edited"
	ChangeDeleted  = "deleted"
)

// HistoryEntry is one event of an incident, as the owner of the handheld may read it.
type HistoryEntry struct {
	Sender
	Operator           string
	SentAt, ReceivedAt time.Time
	Subject            string
	Change             string  // empty for an action
	Action             *Action // without MessageIDs
	// TaskIDs lists the IDs that an answer to Action may name.
	TaskIDs []string
}

// History lists the events of incidents.
type History struct {
	folder *folder
}

// NewHistory takes the events of the incidents that it will be asked for.
func NewHistory(view Viewpoint, records []*event.Record) History {
	return History{newFolder(view, sortRecords(slices.Values(records)))}
}

// getEndTime returns when the author of end has ended an incident. Formats 1 to 4 stored only the arrival.
func getEndTime(end *event.Record) time.Time {
	if end.Witness != 0 && !end.ReceivedAt.IsZero() {
		return end.ReceivedAt
	}
	return GetValidTime(end.SentAt)
}

func (f *folder) newHistoryEntry(record *event.Record, subject, change string) HistoryEntry {
	entry := HistoryEntry{Sender: NewSender(f.Roster, &record.Event), SentAt: GetValidTime(record.SentAt), ReceivedAt: record.ReceivedAt, Subject: subject, Change: change}
	if change == StateCancelled || change == StateWithdrawn || change == ChangeDeleted {
		entry.SentAt = getEndTime(record)
	}
	return entry
}

// describeRoots returns the subject of an incident that has only roots, which are of its kind.
func (f *folder) describeRoots(record *Incident, roots []*event.Record) string {
	part := Incident{Kind: record.Kind, Sender: NewSender(f.Roster, &roots[0].Event), Text: record.Text}
	var sightings []Sighting
	for _, root := range roots {
		if root.Kind == event.KindSighting {
			sightings = append(sightings, f.newSighting(root))
		} else if root.Kind == event.KindMayday && HasReader(f.listReaders(root), "") {
			part.Maydays = append(part.Maydays, newMaydayMessage(root))
		}
	}
	if part.DetectionCount = countPeople(sightings); record.Kind == KindMayday {
		part.summarizeTexts()
	}
	return part.PrependTitle(part.Text)
}

// ListEntries returns the roots, actions and ends of record, which is no marker.
func (h History) ListEntries(record *Incident) (entries []HistoryEntry) {
	f := h.folder
	var roots, followers []*event.Record
	subjects := map[*event.Record][]*event.Record{} // the roots of each of followers
	for _, id := range event.ParseIDs(slices.Concat(record.MessageIDs, record.RootIDs)...) {
		if root := f.byID[id]; root != nil && f.getOriginalID(id) == id {
			roots = append(roots, root)
		}
	}
	if roots == nil { // disk damage has left only the incident
		return []HistoryEntry{{Sender: record.Sender, SentAt: record.SentAt, ReceivedAt: record.ReceivedAt, Subject: record.PrependTitle(record.Text), Change: ChangeReported}}
	}
	slices.SortFunc(roots, compareRecords)
	endedBy := event.MatchCancellations(f.byTopic[event.GetMaydayTopic(record.Address)])
	for _, root := range roots {
		entries = append(entries, f.newHistoryEntry(root, f.describeRoots(record, []*event.Record{root}), ChangeReported))
		end := endedBy[root.ID]
		if root.Kind == event.KindSighting {
			end = f.findWithdrawal(root)
		}
		for _, follower := range append(slices.Clip(f.decisions[root.ID]), end) {
			// An extension adds a root that the operator has not seen, and stands in for an action that has not arrived.
			isAction := follower != nil && follower.Kind == event.KindAction && f.byID[follower.ID] == follower && f.namesRoot(follower, root)
			if isAction || follower != nil && follower == end {
				if subjects[follower] == nil {
					followers = append(followers, follower)
				}
				subjects[follower] = append(subjects[follower], root)
			}
		}
	}
	slices.SortFunc(followers, compareRecords)
	for _, follower := range followers {
		change := map[event.Kind]string{event.KindCancellation: StateCancelled, event.KindWithdrawal: StateWithdrawn}[follower.Kind]
		entry := f.newHistoryEntry(follower, f.describeRoots(record, subjects[follower]), change)
		if follower.Kind == event.KindAction {
			entry.Action, entry.TaskIDs = new(f.newAction(follower, nil)), append(f.listExtensionIDs(follower, roots), follower.ID.String())
			if entry.Operator = entry.Action.Operator; !HasReader(f.listAnswerReaders(follower, roots), "") {
				entry.Action.Text = ""
			}
		}
		entries = append(entries, entry)
	}
	return entries
}

// ListMarkerEntries returns the edits of all markers and sectors, without the repetitions.
func (h History) ListMarkerEntries() (entries []HistoryEntry) {
	f := h.folder
	for _, edits := range f.byTopic {
		var previous *event.Record
		subject := ""
		for _, edit := range edits {
			isDeletion := edit.Has(event.End)
			if edit.Kind != event.KindMarker || (!isDeletion || previous == nil) && !HasReader(f.listReaders(edit), "") {
				continue
			}
			if previous != nil && (isDeletion && previous.Has(event.End) || event.IsSameMarker(previous.GetShownBody(), edit.GetShownBody())) {
				continue
			}
			marker, change := decodeBody[client.Marker](edit), ChangeEdited
			switch {
			case isDeletion:
				change = ChangeDeleted
			case previous == nil || previous.Has(event.End):
				change = ChangeReported
			}
			if !isDeletion {
				subject = describeMarker(&marker)
			}
			entry := f.newHistoryEntry(edit, cmp.Or(subject, edit.Key), change)
			entry.Operator, previous = marker.Operator, edit
			entries = append(entries, entry)
		}
	}
	slices.SortStableFunc(entries, func(a, b HistoryEntry) int {
		return cmp.Or(a.SentAt.Compare(b.SentAt), cmp.Compare(a.Subject, b.Subject))
	})
	return entries
}

func describeMarker(marker *client.Marker) string {
	title := marker.Name
	if getValidOutline(marker.Outline) != nil {
		title = "Sector " + title
	}
	return strings.TrimSpace(title + "\n" + marker.Remarks)
}

// WasNoteworthy reports whether a finding was ever likely, confirmed or assigned.
func (i *Incident) WasNoteworthy() bool {
	if i.Probability >= AlarmProbability || slices.ContainsFunc(i.Actions, func(taken Action) bool { return taken.Assignee != "" || taken.Verdict == client.VerdictPerson }) {
		return true
	}
	if !slices.ContainsFunc(i.Sightings, Sighting.isWithdrawn) {
		return false
	}
	all := slices.Clone(i.Sightings)
	for index := range all {
		all[index].WithdrawnAt = time.Time{}
	}
	return slices.ContainsFunc(listAllPeople(all), func(person DistinctPerson) bool { return person.GetProbability() >= AlarmProbability })
}
