package replica

import (
	"slices"
	"strings"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/mission/event"
	"github.com/vuhara/swarmnet/internal/mission/roster"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/store"
)

// A person *inherits* the maydays that they sent from the handhelds that this one has replaced. Those have another topic
// and, for a phone, another PersonID. Each cancellation of the person is therefore followed by one for each inherited mayday.

// inheritedIntentPrefix is followed by a phone. The value is the intent of a cancellation that may precede the arrival
// of an inherited mayday. It can outlast a restart, because no image of this disk is older than that mayday.
const inheritedIntentPrefix = intentPrefix + "inherited/"

func (r *Replica) listPredecessors() (ids []mesh.NodeID) {
	for _, scope := range r.getMembership(r.self).Present {
		if scope.Kind == event.ScopeHandheld && scope.Handheld != r.self {
			ids = append(ids, scope.Handheld)
		}
	}
	return ids
}

// listInheritedMaydays returns the open ones of the author of person. A phone that was paired as a new person inherits
// none, and neither does one whose callsign had several holders.
func (r *Replica) listInheritedMaydays(t *transaction, person *event.Event) (open []*event.Record) {
	if person.PersonID != 0 && !person.CoversPerson(event.UnidentifiedPerson) {
		return nil
	}
	for _, predecessor := range r.listPredecessors() {
		spellings := []string{person.Phone}
		for _, pairing := range listPairings(t, predecessor) {
			if identity.FoldCallsign(pairing.Phone) == identity.FoldCallsign(person.Phone) && !slices.Contains(spellings, pairing.Phone) {
				spellings = append(spellings, pairing.Phone)
			}
		}
		var records []*event.Record
		for _, phone := range spellings {
			records = append(records, r.listMaydayEvents(t, roster.Contact{ID: predecessor, Phone: phone})...)
		}
		holderIDs := map[uint64]bool{}
		for _, record := range records {
			if record.Kind == event.KindMayday && record.PersonID != event.UnidentifiedPerson {
				holderIDs[record.PersonID] = true
			}
		}
		openIDs := r.listOpenMaydayIDs(records)
		open = append(open, slices.DeleteFunc(records, func(record *event.Record) bool { return len(holderIDs) > 1 || !slices.Contains(openIDs, record.ID) })...)
	}
	return open
}

// ListInheritedMaydayIDs returns the open maydays that a person of this handheld sent from the handhelds that it has replaced.
// It reads the store; see store.Store.Prefetch.
func (r *Replica) ListInheritedMaydayIDs(phone string) (ids []message.ID, _ error) {
	if r.listPredecessors() == nil {
		return nil, nil
	}
	t, person := r.beginTransaction(), event.Event{Phone: phone}
	r.setPerson(t, &person, r.config.GetPersonID(phone))
	for _, mayday := range r.listInheritedMaydays(t, &person) {
		ids = append(ids, mayday.ID)
	}
	return ids, t.err
}

// recordInheritedIntent takes an own cancellation of all maydays, and returns the operations that share its write.
func (r *Replica) recordInheritedIntent(added intent, cancellation *event.Record) []store.Operation {
	if r.catchUp.isCaughtUp || r.listPredecessors() == nil {
		return nil
	}
	key := inheritedIntentPrefix + identity.FoldCallsign(cancellation.Phone)
	added.Phone, added.Except = cancellation.Phone, cancellation.Except
	r.intents.byKey[key] = &added
	return []store.Operation{{Key: key, Value: encodeJSON(added), IsUrgent: true}}
}

// cancelInheritedMaydays takes each new event, and acts on an own cancellation and on a predecessor's mayday.
func (r *Replica) cancelInheritedMaydays(step *input, t *transaction) {
	added := step.record
	person := added.Event
	switch sent := r.intents.byKey[inheritedIntentPrefix+identity.FoldCallsign(added.Phone)]; {
	case step.isOwn && added.Kind == event.KindCancellation && added.Key == "":
	case sent != nil && added.Kind == event.KindMayday && slices.Contains(r.listPredecessors(), added.GetAuthor()):
		person = event.Event{Phone: sent.Phone, Except: sent.Except}
		r.setPerson(t, &person, sent.PairedID)
	default:
		return
	}
	for _, mayday := range r.listInheritedMaydays(t, &person) {
		if !slices.Contains(person.Except, mayday.ID) && (step.isOwn || mayday.ID == added.ID) {
			r.config.Send(r.newInheritedCancellation(mayday), Options{Inherited: &mayday.Event, Except: person.Except})
		}
	}
}

func (r *Replica) newInheritedCancellation(mayday *event.Record) message.Request {
	request := message.Request{Content: message.Content{ContentType: event.ContentTypeCancellation, Urgent: true, Body: []byte("{}")}}
	if slices.Contains(mayday.Scopes, event.All) {
		request.Channel, request.IncludesSender = message.AllHands, true
		return request
	}
	request.Recipients = []mesh.NodeID{r.self}
	for _, scope := range mayday.Scopes {
		request.Recipients = append(request.Recipients, event.ListMembers(r.config.GetRoster(), scope)...)
	}
	request.Recipients = slices.Compact(slices.Sorted(slices.Values(request.Recipients)))
	return request
}

// prepareInheritedCancellation makes e end the mayday options.Inherited, and the earlier ones of its run.
func prepareInheritedCancellation(t *transaction, e *event.Event, options Options) {
	mayday := options.Inherited
	e.Key, e.PersonID, e.Names, e.Except = mayday.GetAddress(), mayday.PersonID, []message.ID{mayday.ID}, options.Except
	var latestClock uint64
	for _, position := range t.listLinked(event.GetPositionTopic(e.Key)) {
		if position.Clock > latestClock && position.CoversPerson(mayday.PersonID) {
			e.PositionID, latestClock = position.ID, position.Clock
		}
	}
}

// IsEventKey reports whether the record key of a handheld's store has a value for Adopt.
func IsEventKey(key string) bool {
	return strings.HasPrefix(key, eventPrefix) || strings.HasPrefix(key, ownPrefix)
}

// Adopt takes the stored events of a predecessor's backup, and calls done once they are on disk. They are old state, so it begins a catch-up.
func (r *Replica) Adopt(values [][]byte, done func(error)) {
	if !r.catchUp.hasBegun {
		r.beginCatchUp()
	}
	r.enqueue(input{apply: func(t *transaction) { t.writes.Set(adoptedKey, store.Operation{Key: adoptedKey, Value: []byte{}}) }})
	for _, value := range values {
		if stored, isValid := decodeStored(value); isValid && !stored.isTombstone() && r.isTrusted(&stored.Event) {
			stored.Cursor = 0
			r.enqueue(input{record: stored.Record, isImported: true})
		}
	}
	r.enqueue(input{done: func() { r.Flush(done) }})
}
