package incident

import (
	"fmt"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/protocol/message"
)

// entry is the part of an incident that the index holds, so that a query reads only the records of its results.
// It is immutable.
type entry struct {
	id, kind, state   string
	status            client.ResponseStatus
	verdict           client.Verdict
	address           string
	assigneeAddress   string
	batchID           string // see Incident.getBatchID
	text              string // folded, for searches
	at                *Point
	probability       float64
	order             float64 // see getOrder
	readers           []string
	answered          []string // see Incident.listAnswered
	keys              []string // see Incident.listKeys
	groupKeys         []string // see Incident.listGroupKeys
	assignees         []string // see Incident.listAssignees
	actionID          string   // of the deciding action, if the incident has a Briefing
	markerVersion     int64
	author            mesh.NodeID
	deletedBy         mesh.NodeID
	hasEndState       bool // see Briefing.EndState
	hasEdits          bool // see Incident.Edits
	isDeletionPrivate bool
	isEndUnannounced  bool
	people            []groundPoint
	revision          uint64
	cursor            uint64
	sizeBytes         int64  // an estimate of the record's
	changeNumber      uint64 // the index's changeCount at the entry's creation
	isFull            bool   // it takes no further sighting
	isOwn             bool   // this handheld sent one of its messages
}

func (e *entry) isOpen() bool { return e.state == StateActive && e.status != client.ResponseClosed }

func (e *entry) isVisibleTo(phone string) bool {
	return hasReader(e.readers, phone)
}

// getRank orders incidents by importance. A survivor incident's rank is its probability until it has a verdict
// or an assignee.
func (e *entry) getRank() float64 {
	switch {
	case e.kind == KindMayday:
		return 4
	case e.kind == KindMessage && e.status == client.ResponseNew:
		return 3
	case e.verdict == client.VerdictNotPerson:
		return 0
	case e.verdict == client.VerdictPerson || e.assigneeAddress != "":
		return 1 + e.probability
	}
	return e.probability
}

// getOrder returns getRank for an open incident, and otherwise -1.
func (e *entry) getOrder() float64 {
	if !e.isOpen() {
		return -1
	}
	return e.getRank()
}

// index finds incidents by key and by location.
type index struct {
	entries     []*entry       // in no order
	slots       map[string]int // indexes into entries, by incident ID
	byKey       map[string]*entry
	groups      map[string][]*entry   // by entry.groupKeys, least recently indexed first
	cells       map[gridCell][]*entry // the survivor incidents that take sightings, by the cells of their people
	evicted     evictedIndex
	changeCount uint64
	sizeBytes   int64 // of all entries, including the evicted ones
}

func getMaydayKey(address string) string { return "mayday/" + address }

func getJobKey(address, jobID string) string { return fmt.Sprintf("job/%s/%.200s", address, jobID) }

// getAnyPhoneAddress stands for all phones of handheld in a job key.
func getAnyPhoneAddress(handheld mesh.NodeID) string { return "@" + handheld.String() }

// hasAuthor reports whether one of handhelds sent the incident, its deletion or one of its sightings.
func (e *entry) hasAuthor(handhelds []mesh.NodeID) bool {
	return slices.Contains(handhelds, e.author) || slices.Contains(handhelds, e.deletedBy) || e.kind == KindSurvivor && slices.ContainsFunc(e.groupKeys, func(jobKey string) bool {
		id, err := mesh.ParseNodeID(strings.TrimPrefix(strings.SplitN(jobKey, "/", 3)[1], "@"))
		return err == nil && slices.Contains(handhelds, id)
	})
}

// listKeys returns the message IDs, besides its own ID, by which later messages find the incident.
func (i *Incident) listKeys() (keys []string) {
	for _, id := range i.MessageIDs {
		if id != i.ID && i.Kind != KindReference {
			keys = append(keys, id)
		}
	}
	return keys
}

// listGroupKeys returns the names by which a cancellation, a withdrawal or a copy finds the incident and others.
func (i *Incident) listGroupKeys() (keys []string) {
	for _, seen := range i.Sightings {
		keys = getUnion(keys, seen.listJobKeys())
	}
	if i.Kind == KindMayday {
		keys = append(keys, getMaydayKey(i.Address))
	}
	if i.Kind == KindMessage && i.IsOpen() && len(i.MessageIDs) == 1 {
		keys = append(keys, getTextKey(i.Address, i.Text, i.IsImported))
	}
	return keys
}

func (i *Incident) estimateBytes() int64 {
	const objectBytes, personBytes = 500, 150
	sizeBytes := objectBytes*(1+len(i.Sightings)+len(i.Maydays)+len(i.Actions)) + len(i.Name) + len(i.Text) + len(i.LatestText) + countTextBytes(i.Maydays)
	for _, seen := range i.Sightings {
		sizeBytes += personBytes * len(seen.People)
	}
	return int64(sizeBytes)
}

func newEntry(record *Incident, self mesh.NodeID, origin geo.Origin) *entry {
	added := &entry{
		id: record.ID, kind: record.Kind, state: record.State, status: record.Status, verdict: record.Verdict, address: record.Address,
		assigneeAddress: record.AssigneeAddress, batchID: record.getBatchID(), at: record.At, probability: record.Probability, readers: record.Readers,
		answered: record.listAnswered(), keys: record.listKeys(), revision: record.Revision, cursor: record.Cursor,
		isFull: len(record.Sightings) >= maxIncidentMessages, isOwn: record.SenderID == self, sizeBytes: record.estimateBytes(),
		groupKeys: record.listGroupKeys(), assignees: record.listAssignees(), author: record.SenderID, isEndUnannounced: record.isEndUnannounced(),
		deletedBy: record.DeletedBy, hasEdits: record.Edits != nil, isDeletionPrivate: record.IsDeletionPrivate,
	}
	if record.Briefing != nil {
		added.actionID, added.hasEndState = getLast(record.Actions).MessageID, record.Briefing.EndState != ""
	}
	if record.Kind == KindMarker {
		added.markerVersion = record.GetMarker().Version
	}
	if record.Kind == KindReference {
		if id, err := message.ParseID(record.getLatestMessageID()); err == nil {
			added.author = id.Sender.ID
		}
	}
	texts := []string{record.Callsign, formatTeam(record.Team), record.Name, record.Text, record.Assignee, record.AssigneeAddress}
	for _, taken := range record.Actions {
		texts = append(texts, taken.Text)
	}
	for _, seen := range record.Sightings {
		texts, added.isOwn = append(texts, seen.Callsign, formatTeam(seen.Team), seen.ImageName), added.isOwn || seen.SenderID == self
	}
	added.text = foldText(strings.Join(getUnion(nil, texts), "\x00"))
	if record.Marker != nil && record.Marker.CoTType == client.CoTTypeCasevac {
		added.probability = 1
	}
	added.order = added.getOrder()
	if added.isOpen() && !added.isFull {
		for _, tracked := range listPeople(record.Sightings) {
			added.people = append(added.people, newGroundPoint(origin, tracked.Position))
		}
	}
	return added
}

// formatTeam returns a team's name as the pages show it.
func formatTeam(team string) string {
	if team == "" || strings.HasPrefix(strings.ToLower(team), "team") {
		return team
	}
	return "Team " + team
}

// foldText removes case, accents and separators, so that "Team 10" finds "team-10".
func foldText(text string) string {
	return strings.Map(func(character rune) rune {
		if unicode.IsSpace(character) || unicode.In(character, unicode.Mn, unicode.P) {
			return -1
		}
		return unicode.ToLower(character)
	}, norm.NFKD.String(text))
}

// findEntry returns the entry that has key as its ID or among its keys, or nil. It omits the evicted ones.
func (x *index) findEntry(key string) *entry {
	if slot, isFound := x.slots[key]; isFound {
		return x.entries[slot]
	}
	return x.byKey[key]
}

func (x *index) setEntry(added *entry) {
	x.changeCount++
	added.changeNumber = x.changeCount
	x.linkEntry(added)
}

func (x *index) linkEntry(added *entry) {
	x.sizeBytes += added.sizeBytes
	slot, isFound := x.slots[added.id]
	if isFound {
		x.unlinkEntry(x.entries[slot])
		x.entries[slot] = added
	} else {
		x.slots[added.id], x.entries = len(x.entries), append(x.entries, added)
	}
	for _, key := range added.keys {
		x.byKey[key] = added
	}
	for _, key := range added.groupKeys {
		x.groups[key] = append(x.groups[key], added)
	}
	for _, person := range added.people {
		if cell := getMatchCell(person); getLast(x.cells[cell]) != added {
			x.cells[cell] = append(x.cells[cell], added)
		}
	}
}

func (x *index) deleteEntry(id string) {
	if _, isFound := x.slots[id]; isFound {
		x.changeCount++
		x.removeEntry(id)
	}
}

func (x *index) removeEntry(id string) {
	slot := x.slots[id]
	x.unlinkEntry(x.entries[slot])
	last := getLast(x.entries)
	x.entries[slot], x.slots[last.id] = last, slot
	x.entries = slices.Delete(x.entries, len(x.entries)-1, len(x.entries))
	delete(x.slots, id)
}

func (x *index) unlinkEntry(removed *entry) {
	x.sizeBytes -= removed.sizeBytes
	for _, key := range removed.keys {
		if x.byKey[key] == removed {
			delete(x.byKey, key)
		}
	}
	for _, key := range removed.groupKeys {
		unlinkMember(x.groups, key, removed)
	}
	for _, person := range removed.people {
		unlinkMember(x.cells, getMatchCell(person), removed)
	}
}

func unlinkMember[Key comparable](sets map[Key][]*entry, key Key, removed *entry) {
	sets[key] = slices.DeleteFunc(sets[key], func(other *entry) bool { return other == removed })
	if len(sets[key]) == 0 {
		delete(sets, key)
	}
}
