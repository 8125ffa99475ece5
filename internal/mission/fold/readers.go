package fold

import (
	"slices"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/mission/event"
	"github.com/vuhara/swarmnet/internal/mission/roster"
	"github.com/vuhara/swarmnet/internal/protocol/message"
)

// Invariant: a person reads the body of an event only if listReaders names that person. An incident has the readers of
// all its roots, so RestrictToReader removes each part that has fewer. See journal/bugs/bug-641-private-text.md.

// NewViewpoint returns the viewpoint of self. Its revocation does not change who reads the events that it has.
func NewViewpoint(contacts *roster.Roster, self mesh.NodeID) Viewpoint {
	return Viewpoint{Roster: contacts, Self: self, Membership: event.NewLastMembership(contacts, contacts.ListRevoked(), self)}
}

// listReaderScopes returns the scopes of root, and then everybody who was ever assigned to it.
func (f *folder) listReaderScopes(root *event.Record) []event.Scope {
	scopes := slices.Concat(root.Scopes, root.ImportedScopes)
	for _, decision := range f.decisions[root.ID] {
		if decision.AssigneeAddress != "" {
			scopes = append(scopes, event.ParseScope(decision.AssigneeAddress))
		}
	}
	return scopes
}

func isTeamScope(scope event.Scope) bool { return scope.Kind == event.ScopeTeam }

// listReaders returns the persons of this handheld who may read root. Nil means all, and needs a scope that includes all.
func (f *folder) listReaders(root *event.Record) []string {
	readers, hasFormerTeam, author := []string{}, false, event.NewPersonScope(root.GetAuthor(), root.Phone)
	for index, scope := range f.listReaderScopes(root) {
		isAssignee := index >= len(root.Scopes)+len(root.ImportedScopes)
		switch {
		case !event.Intersects(f.Membership.Past, scope):
		case !event.Intersects(f.Membership.Present, scope) && (isAssignee || !f.wasAddressedInTeam(root, scope)):
			hasFormerTeam = true
		case scope.Kind != event.ScopePerson:
			return nil
		case f.ResolvePhone != nil && !isAssignee && scope != author:
			readers = getUnion(readers, []string{f.ResolvePhone(root, scope.Name)})
		default:
			readers = getUnion(readers, []string{scope.Name})
		}
	}
	switch {
	case len(readers) > 0:
		slices.Sort(readers)
	case hasFormerTeam: // only that membership can have brought it
		return nil
	case !root.IsAddressed: // the assignment that gives it to this handheld has not arrived
	case slices.ContainsFunc(root.Scopes, isTeamScope): // the roster lacks the move into that team
		return nil
	case root.Kind != event.KindMessage && root.Kind != event.KindMarker: // somebody must see a mayday, a finding and an assignment
		return []string{""}
	}
	return readers
}

// wasAddressedInTeam reports whether root went to this handheld as a member of team, which it has left. A sender names
// persons only on the handhelds that none of its groups includes.
func (f *folder) wasAddressedInTeam(root *event.Record, team event.Scope) bool {
	if f.IsOwn(root.GetAuthor()) {
		return event.NewTeamScope(root.Team) == team
	}
	return root.IsAddressed && !slices.ContainsFunc(root.Scopes, func(scope event.Scope) bool {
		return scope.Kind == event.ScopePerson && f.IsOwn(scope.Handheld)
	})
}

// ListTeamDependents returns the roots among records whose readers may change if this handheld moves to another team, or pairs a phone.
func ListTeamDependents(view Viewpoint, records []*event.Record) (ids []message.ID) {
	isOwnPhone := func(scope event.Scope) bool {
		return scope.Kind == event.ScopePerson && view.IsOwn(scope.Handheld) && scope.Name != ""
	}
	for _, root := range records {
		if root.Kind == event.KindMayday && root.GetAuthor() != view.Self && slices.ContainsFunc(root.Scopes, isOwnPhone) { // the owner may stand in for that phone
			ids = append(ids, root.ID)
		}
	}
	if slices.Contains(view.Membership.Past, event.Posts) && !slices.ContainsFunc(records, func(record *event.Record) bool { return !event.IncludesPosts(record.Scopes) }) {
		return ids
	}
	view.Membership.Present = slices.DeleteFunc(slices.Clone(view.Membership.Present), isTeamScope)
	moved, unassigned := newFolder(view, records), folder{Viewpoint: view} // the readers without the assignees decide which sightings may merge
	isDependent := func(record *event.Record) bool {
		return record != nil && slices.ContainsFunc(moved.listReaderScopes(record), isTeamScope) && (unassigned.listReaders(record) != nil || moved.listReaders(record) != nil)
	}
	for _, root := range records {
		if (!root.Has(event.Status) && root.Kind != event.KindPosition || root.Kind == event.KindMarker || hasAnswer(root)) && isDependent(root) {
			ids = append(ids, root.ID)
		}
	}
	return ids
}

func hasAnswer(record *event.Record) bool {
	return record.Kind == event.KindAction && decodeBody[client.Response](record).Text != ""
}

func mergeReaders(first, second []string) []string {
	if first == nil || second == nil {
		return nil
	}
	return append([]string{}, slices.Sorted(slices.Values(getUnion(first, second)))...)
}

// HasReader reports whether phone, or the owner for "", is among the Readers of an incident.
func HasReader(readers []string, phone string) bool {
	return readers == nil || slices.ContainsFunc(readers, func(reader string) bool { return identity.FoldCallsign(reader) == identity.FoldCallsign(phone) })
}

// setPartReaders records who may read the root or action id, unless that is every reader of the incident.
func (i *Incident) setPartReaders(id string, readers []string) {
	if readers == nil || i.Readers != nil && !slices.ContainsFunc(i.Readers, func(reader string) bool { return !HasReader(readers, reader) }) {
		return
	}
	if i.MaydayReaders == nil {
		i.MaydayReaders = map[string][]string{}
	}
	i.MaydayReaders[id] = readers
}

// listAnswerReaders returns who may read the text of action. Format 5 has addressed a phone's answer to its handheld's owner.
func (f *folder) listAnswerReaders(action *event.Record, roots []*event.Record) []string {
	readers := f.listReaders(action)
	for _, root := range roots {
		if root.Kind != "" && f.IsOwn(root.GetAuthor()) {
			readers = mergeReaders(readers, []string{root.Phone})
		}
	}
	return readers
}

// RestrictToReader returns the incident without the maydays' texts, the answers, the sightings and the marker's edits
// that isReader rejects by their readers. It never calls isReader with nil.
func (i *Incident) RestrictToReader(isReader func(readers []string) bool) *Incident {
	if i.MaydayReaders == nil {
		return i
	}
	isHidden := func(id string) bool {
		readers, isRestricted := i.MaydayReaders[id]
		return isRestricted && !isReader(readers)
	}
	view := *i
	view.Actions = slices.Clone(i.Actions)
	for index, action := range view.Actions {
		if isHidden(action.MessageID) {
			view.Actions[index].Text = ""
		}
	}
	switch i.Kind {
	case KindMayday:
		view.hideMaydayTexts(isHidden)
	case KindSurvivor:
		view.hideSightings(isHidden)
	case KindMarker, KindSector:
		view.showEdit(isHidden)
	default:
		return &view
	}
	if i.Briefing != nil {
		view.Briefing = new(*i.Briefing)
		view.Briefing.Subject = view.PrependTitle(view.Text)
	}
	return &view
}

func (i *Incident) hideMaydayTexts(isHidden func(id string) bool) {
	i.Maydays = slices.Clone(i.Maydays)
	for index, mayday := range i.Maydays {
		if isHidden(mayday.ID) {
			i.Maydays[index].Text, i.Maydays[index].LatestText = "", ""
		}
	}
	i.summarizeTexts()
}

// hideSightings keeps the finding's position and people, which decide where its assignee goes.
func (i *Incident) hideSightings(isHidden func(id string) bool) {
	i.Sightings = slices.Clone(i.Sightings)
	for index, seen := range i.Sightings {
		if !isHidden(i.MessageIDs[index]) {
			continue
		}
		i.Sightings[index] = Sighting{Sender: seen.Sender, DetectionCount: seen.DetectionCount, SentAt: seen.SentAt, WithdrawnAt: seen.WithdrawnAt}
		if i.JobID == seen.JobID {
			i.JobID, i.Name, i.Warnings = "", "", nil
		}
	}
	attachment, pictureID := i.GetThumbnail()
	i.HasThumbnail = attachment != "" || pictureID != ""
}

// showEdit selects the latest of MarkerEdits that is not hidden. Without one, only the marker's UID and state remain.
func (i *Incident) showEdit(isHidden func(id string) bool) {
	shown := MarkerEdit{Sender: i.Sender, Name: i.Marker.UID, Marker: client.Marker{UID: i.Marker.UID}}
	if index := slices.IndexFunc(i.MarkerEdits, func(edit MarkerEdit) bool { return !isHidden(edit.ID) }); index >= 0 {
		shown = i.MarkerEdits[index]
	}
	shown.Marker.Version = i.Marker.Version
	i.setEdit(shown)
}
