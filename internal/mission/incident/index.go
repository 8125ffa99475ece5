package incident

import (
	"cmp"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/mission/event"
	"github.com/vuhara/swarmnet/internal/mission/fold"
)

// entry is the part of an incident that the index holds, so that a query reads only the records of its results.
// It is immutable.
type entry struct {
	id, kind, state string
	status          client.ResponseStatus
	verdict         client.Verdict
	address         string
	assigneeAddress string
	batchID         string // see fold.Incident.GetBatchID
	text            string // folded, for searches
	at              *fold.Point
	probability     float64
	recurrenceRank  float64 // see fold.Incident.Rank
	tieBreak        tieBreak
	keys            []string // the IDs of its roots, apart from id
	revision        uint64
	cursor          uint64

	// The remaining fields are not on a page.
	order          float64 // see getOrder
	readers        []string
	answered       []string // the addresses on this handheld that its actions concern
	isAssigned     bool     // its deciding action is open and has an assignee
	isCasevac      bool     // it is a marker of client.CoTTypeCasevac
	needsExtension bool     // see fold.Detail.UnnamedIDs
	changeNumber   uint64   // the index's changeCount at its latest change
	// record is set for an open mayday or assignment, so that no failing disk hides one.
	record *fold.Incident
}

// tieBreak orders findings of equal rank. It is zero for another incident.
type tieBreak struct {
	confidence  float32
	personCount int32
	sentMS      int64
}

func (e *entry) isOpen() bool {
	return e.state == fold.StateActive && e.status != client.ResponseClosed
}

func (e *entry) isVisibleTo(phone string) bool { return fold.HasReader(e.readers, phone) }

// isResident reports whether the entry stays in memory. A page has only findings that concern no person in particular.
func (e *entry) isResident() bool {
	return e.kind != fold.KindSurvivor || e.readers != nil || e.answered != nil || e.isAssigned || e.needsExtension
}

// getRank orders incidents by importance. A survivor incident's rank is its probability until it has a verdict
// or an assignee.
func (e *entry) getRank() float64 {
	switch {
	case e.kind == fold.KindMayday && e.status == client.ResponseNew:
		return 4
	case e.kind == fold.KindMayday:
		return 3.5
	case e.kind == fold.KindMessage && e.status == client.ResponseNew:
		return 3
	case e.verdict == client.VerdictNotPerson:
		return 0
	case e.verdict == client.VerdictPerson || e.assigneeAddress != "":
		return 1 + e.probability
	}
	return e.probability
}

// getOrder returns -1 for an incident that is not open. Otherwise it is getRank, raised for a recurring finding that is not refuted.
func (e *entry) getOrder() float64 {
	if !e.isOpen() {
		return -1
	}
	if e.verdict == client.VerdictNotPerson {
		return e.getRank()
	}
	return max(e.getRank(), e.recurrenceRank)
}

var teamPrefixPattern = regexp.MustCompile(`(?i)^team[-_ ]?`)

// FormatTeam returns a team's name as the pages show it.
func FormatTeam(team string) string {
	if team == "" {
		return team
	}
	return "Team " + teamPrefixPattern.ReplaceAllString(team, "")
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

// listAnswered returns the addresses that the actions concern: the senders and every assignee. A finding that
// is only closed, without a word, concerns nobody.
func listAnswered(record *fold.Incident) (addresses []string) {
	isAnswer := func(taken fold.Action) bool {
		return record.Kind != fold.KindSurvivor || taken.Status != client.ResponseClosed || taken.Text != ""
	}
	if !slices.ContainsFunc(record.Actions, isAnswer) {
		return nil
	}
	if record.Kind != fold.KindReference {
		addresses = append(addresses, record.Address)
	}
	for _, seen := range record.Sightings {
		addresses = appendDistinct(addresses, seen.Address)
	}
	for _, taken := range record.Actions {
		addresses = appendDistinct(addresses, taken.AssigneeAddress)
	}
	return addresses
}

func newEntry(record *fold.Incident, view fold.Viewpoint) *entry {
	added := &entry{
		id: record.ID, kind: record.Kind, state: record.State, status: record.Status, verdict: record.Verdict, address: record.Address,
		assigneeAddress: record.AssigneeAddress, batchID: record.GetBatchID(), at: record.At, probability: record.Probability, recurrenceRank: record.Rank, readers: record.Readers,
		revision: record.Revision, cursor: record.Cursor, isAssigned: record.Assignee != "" && record.Status != client.ResponseClosed,
		keys: slices.DeleteFunc(listRootIDs(record), func(id string) bool { return id == record.ID }), needsExtension: record.UnnamedIDs != nil,
	}
	for _, address := range listAnswered(record) {
		if scope := event.ParseScope(address); event.Intersects(view.Membership.Past, scope) || added.isAssigned && address == record.AssigneeAddress {
			added.answered = append(added.answered, address)
		}
	}
	if record.Kind == fold.KindSurvivor {
		added.tieBreak = tieBreak{float32(record.Confidence), int32(record.DetectionCount), record.SentAt.UnixMilli()}
	}
	shared := record.RestrictToReader(func([]string) bool { return false }) // a search must not reveal a text to another reader
	texts := appendDistinct(nil, record.Callsign, FormatTeam(record.Team), shared.Name, shared.Text, record.Assignee, record.AssigneeAddress)
	for _, taken := range shared.Actions {
		texts = appendDistinct(texts, taken.Text)
	}
	for _, seen := range shared.Sightings {
		texts = appendDistinct(texts, seen.Callsign, FormatTeam(seen.Team), seen.ImageName)
	}
	added.text = foldText(strings.Join(texts, "\x00"))
	if record.Marker != nil && record.Marker.CoTType == client.CoTTypeCasevac {
		added.probability, added.isCasevac = 1, true
	}
	if added.order = added.getOrder(); added.isOpen() && (added.kind == fold.KindMayday || added.isAssigned) {
		added.record = record
	}
	return added
}

// index holds the resident entries, and the outlines of the pages that have the others.
type index struct {
	byID, byKey map[string]*entry
	// openByAddress holds the open maydays and urgent messages, which follow the position of their sender.
	openByAddress map[string][]*entry
	outlines      []*pageOutline // ascending; an element is replaced and never modified
	changeCount   uint64
}

func newIndex() index {
	return index{byID: map[string]*entry{}, byKey: map[string]*entry{}, openByAddress: map[string][]*entry{}}
}

// findEntry returns the resident entry that has key as its ID or among its keys, or nil.
func (x *index) findEntry(key string) *entry { return cmp.Or(x.byID[key], x.byKey[key]) }

func (x *index) getRecordKey(id string) string {
	if x.byID[id] != nil {
		return residentPrefix + id
	}
	return findingPrefix + id
}

func (x *index) setEntry(added *entry, changeNumber uint64) {
	x.removeEntry(added.id)
	added.changeNumber, x.byID[added.id] = changeNumber, added
	x.addKeys(added)
	if added.isOpen() && (added.kind == fold.KindMayday || added.kind == fold.KindMessage) {
		x.openByAddress[added.address] = append(x.openByAddress[added.address], added)
	}
}

func (x *index) addKeys(e *entry) {
	for _, key := range e.keys {
		x.byKey[key] = e
	}
}

func (x *index) removeEntry(id string) {
	removed := x.byID[id]
	if removed == nil {
		return
	}
	delete(x.byID, id)
	for _, key := range removed.keys {
		if x.byKey[key] == removed {
			delete(x.byKey, key)
		}
	}
	if x.openByAddress[removed.address] = slices.DeleteFunc(x.openByAddress[removed.address], func(other *entry) bool { return other == removed }); len(x.openByAddress[removed.address]) == 0 {
		delete(x.openByAddress, removed.address)
	}
}
