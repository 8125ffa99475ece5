// Package fold derives incidents from the events of the mission log. The result depends on the set of events, and not
// on the order of their arrival. It does no I/O. See docs/incidents.md.
package fold

import (
	"cmp"
	"encoding/json"
	"iter"
	"slices"
	"strings"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/ordered"
	"github.com/vuhara/swarmnet/internal/mission/event"
	"github.com/vuhara/swarmnet/internal/mission/roster"
	"github.com/vuhara/swarmnet/internal/protocol/message"
)

// UrgentPhotoText is the text of every urgent photo's incident.
const UrgentPhotoText = "Urgent photo in the chat"

// Viewpoint is the handheld for which incidents are derived.
type Viewpoint struct {
	Roster     *roster.Roster
	Self       mesh.NodeID
	Membership event.Membership // of Self
	// ResolvePhone returns the person of Self who reads what root addresses to phone. Nil selects that phone.
	ResolvePhone func(root *event.Record, phone string) string
}

// IsOwn reports whether id is Self, or a handheld that Self has replaced.
func (v Viewpoint) IsOwn(id mesh.NodeID) bool {
	return event.Intersects(v.Membership.Present, event.NewHandheldScope(id))
}

// folder indexes the events of one call of Fold. Its lists are in the order of event.Compare.
type folder struct {
	Viewpoint
	byID       map[message.ID]*event.Record
	byTopic    map[string][]*event.Record
	decisions  map[message.ID][]*event.Record // by the roots that they name
	copies     map[message.ID][]*event.Record // of sightings, by the original
	extensions map[message.ID][]*event.Record // by the roots that they name
	// overrulings caches the results of findOverrulingAction.
	overrulings map[*event.Record]*event.Record
}

// Fold returns the incidents of records, which must have distinct IDs. The result is exact for each incident
// whose events are all in records; for a finding, that includes the sightings nearby.
func Fold(view Viewpoint, records []*event.Record) (incidents []*Incident) {
	records = sortRecords(slices.Values(records))
	f := newFolder(view, records)
	var sightings []*event.Record
	var topics ordered.Map[string, event.Kind]
	for _, record := range records {
		switch record.Kind {
		case event.KindMayday, event.KindMarker:
			topics.Set(record.GetTopic(), record.Kind)
		case event.KindSighting:
			if f.getOriginalID(record.ID) == record.ID {
				sightings = append(sightings, record)
			}
		case event.KindMessage:
			isOwn := record.GetAuthor() == f.Self || event.Intersects(f.Membership.Present, event.NewHandheldScope(record.GetAuthor())) // or its predecessor's
			if !isOwn || record.Phone != "" || !f.Roster.GetContact(f.Self).IsCommandPost {                                             // a post's own order needs no response
				incidents = append(incidents, f.foldMessage(record))
			}
		}
	}
	for topic, kind := range topics.All() {
		if kind == event.KindMayday {
			incidents = append(incidents, f.foldMaydays(f.byTopic[topic])...)
		} else if marker := f.foldMarker(f.byTopic[topic]); marker != nil {
			incidents = append(incidents, marker)
		}
	}
	incidents = slices.Concat(incidents, f.foldSightings(sightings), f.foldReferences(records))
	incidents = slices.DeleteFunc(incidents, func(record *Incident) bool { return record.Readers != nil && len(record.Readers) == 0 })
	for _, record := range incidents {
		record.At = ProjectPosition(f.Roster.Origin, record.Position)
	}
	return incidents
}

func sortRecords(records iter.Seq[*event.Record]) []*event.Record {
	return slices.SortedFunc(records, compareRecords)
}

func compareRecords(a, b *event.Record) int { return event.Compare(&a.Event, &b.Event) }

func newFolder(view Viewpoint, sorted []*event.Record) *folder {
	f := &folder{
		Viewpoint: view, byID: make(map[message.ID]*event.Record, len(sorted)), byTopic: map[string][]*event.Record{},
		decisions: map[message.ID][]*event.Record{}, copies: map[message.ID][]*event.Record{}, overrulings: map[*event.Record]*event.Record{},
		extensions: map[message.ID][]*event.Record{},
	}
	for _, record := range sorted {
		f.byID[record.ID] = record
		if topic := record.GetTopic(); topic != "" {
			f.byTopic[topic] = append(f.byTopic[topic], record)
		}
	}
	var extensions []*event.Record
	for _, record := range sorted {
		if record.IsExtension() {
			extensions = append(extensions, record)
			continue
		}
		if id := f.getOriginalID(record.ID); id != record.ID {
			f.copies[id] = append(f.copies[id], record)
		}
		for _, named := range record.ListSubjects() {
			if id := f.getOriginalID(named); record.IsDecision() && getLast(f.decisions[id]) != record {
				f.decisions[id] = append(f.decisions[id], record)
			}
		}
	}
	f.addExtensions(extensions)
	return f
}

// getOriginalID returns id, unless that is a copy of a sighting whose original is present.
func (f *folder) getOriginalID(id message.ID) message.ID {
	if copied := f.byID[id]; copied != nil && copied.Kind == event.KindSighting && len(copied.Names) > 0 {
		if original := f.byID[copied.Names[0]]; original != nil && original.Kind == event.KindSighting && len(original.Names) == 0 && original.GetTopic() == copied.GetTopic() {
			return original.ID
		}
	}
	return id
}

// decodeBody returns as much of the body as is valid, and the zero value for a record without one.
func decodeBody[T any](record *event.Record) (body T) {
	if encoded := record.GetShownBody(); encoded != nil {
		_ = json.Unmarshal(encoded, &body) // an incident is worth showing without an invalid field
	}
	return body
}

// NewSender returns the author of an event.
func NewSender(contacts *roster.Roster, e *event.Event) Sender {
	contact := contacts.GetPhone(e.GetAuthor(), e.Phone)
	return Sender{contact.ID, contact.Callsign, contact.Handheld, contact.Address(), e.Team}
}

// newIncident returns an active incident that begins with the first of roots.
func (f *folder) newIncident(kind string, roots ...*event.Record) *Incident {
	first := roots[0]
	record := &Incident{
		ID: first.ID.String(), Kind: kind, State: StateActive, Status: "new", Sender: NewSender(f.Roster, &first.Event),
		SentAt: GetValidTime(first.SentAt), ReceivedAt: first.ReceivedAt, Readers: []string{}, IsPrivate: true,
	}
	for _, root := range roots {
		record.Readers, record.Cursor = mergeReaders(record.Readers, f.listReaders(root)), max(record.Cursor, root.Cursor)
		record.IsPrivate = record.IsPrivate && !event.IncludesPosts(root.Scopes)
		record.IsAllHands = record.IsAllHands || kind != KindMessage && slices.Contains(root.Scopes, event.All)
	}
	return record
}

// getAudienceKey returns the same text for the roots that may share an incident. An action names all roots of its
// incident, so every command post that may read one of them must be able to read the others.
func getAudienceKey(root *event.Record) string {
	if event.IncludesPosts(root.Scopes) {
		return ""
	}
	return string(event.AppendScopes(nil, root.Scopes))
}

func isPhoto(root *event.Record) bool {
	return strings.HasPrefix(strings.ToLower(root.ContentType), "image/")
}

func (f *folder) foldMessage(root *event.Record) *Incident {
	record := f.newIncident(KindMessage, root)
	record.Text, record.Channel, record.MessageIDs = string(root.GetShownBody()), root.Channel, []string{record.ID}
	record.LocatedClock, record.PersonID = root.Clock, root.PersonID
	if isPhoto(root) {
		record.Text, record.HasThumbnail = UrgentPhotoText, true
	}
	roots := []*event.Record{root}
	deciding := f.applyActions(record, roots, func(*event.Record) bool { return true })
	f.applyPosition(record, root.Clock, cmp.Or(deciding, &event.Record{}).PositionID)
	f.applyBriefing(record, deciding, root.ID)
	return record
}
