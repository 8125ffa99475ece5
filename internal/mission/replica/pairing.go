package replica

import (
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/mission/event"
	"github.com/vuhara/swarmnet/internal/protocol/message"
)

// AddPairing stores the event.KindPairing of a phone of this handheld, unless the replica has it.
func (r *Replica) AddPairing(callsign string, pairedAt time.Time, personID uint64, isRenumbered bool) {
	pairing := event.NewPairing(r.config.GetRoster().GetContact(r.self), callsign, pairedAt)
	if pairing.PersonID = personID; isRenumbered {
		pairing.Traits |= event.End
	}
	r.Import([]*event.Record{{Event: pairing, ReceivedAt: r.getWallTime()}}, nil)
}

// ObservePairings calls observer with each stored or later pairing of this handheld, including those of a lost disk
// and of the handhelds that it has replaced.
func (r *Replica) ObservePairings(observer func(*event.Record)) {
	r.onPairing = observer
	var pairings []*storedEvent
	r.enqueue(input{
		apply: func(t *transaction) {
			pairings = listPairings(t, r.self)
			for _, predecessor := range r.listPredecessors() {
				pairings = append(pairings, listPairings(t, predecessor)...)
			}
		},
		done: func() {
			for _, stored := range pairings {
				observer(stored.Record)
			}
		},
	})
}

func listPairings(t *transaction, handheld mesh.NodeID) []*storedEvent {
	template := event.Event{Kind: event.KindPairing, Key: handheld.String()}
	return slices.DeleteFunc(t.listLinked(template.GetTopic()), func(stored *storedEvent) bool { return stored.GetAuthor() != handheld })
}

// HasOtherHolder reports whether handheld has given callsign to a new person other than personID.
func (r *Replica) HasOtherHolder(handheld mesh.NodeID, callsign string, personID uint64) (bool, error) {
	t := r.beginTransaction()
	return slices.ContainsFunc(listPairings(t, handheld), func(pairing *storedEvent) bool {
		return identity.FoldCallsign(pairing.Phone) == identity.FoldCallsign(callsign) && pairing.PersonID != personID && pairing.PersonID != event.UnidentifiedPerson
	}), t.err
}

// IdentifyAuthor returns the Phone, PersonID and Traits that an event of phone would get now. Its Names has the mayday
// of phone that is the latest whatever the clocks say, if this handheld has that intent.
func (r *Replica) IdentifyAuthor(phone string) (event.Event, error) {
	t, e := r.beginTransaction(), event.Event{Phone: phone}
	r.setPerson(t, &e, r.config.GetPersonID(phone))
	if latest := r.intents.byKey[getIntentKey(event.KindMayday, phone)]; latest != nil {
		e.Names = []message.ID{latest.ID}
	}
	return e, t.err
}

// setPerson completes an own event whose phone has pairedID. A returning person continues the only holder of the
// callsign that has not been renumbered. Among several holders that person stays unidentified, and continues none.
func (r *Replica) setPerson(t *transaction, e *event.Event, pairedID uint64) {
	if e.PersonID = pairedID; pairedID != event.UnidentifiedPerson {
		return
	}
	var holderIDs []uint64
	excludedIDs := []uint64{event.UnidentifiedPerson}
	for _, record := range r.listOwnMaydayEvents(t, e.Phone) {
		if record.Kind == event.KindMayday {
			holderIDs = append(holderIDs, record.PersonID)
		}
	}
	for _, pairing := range listPairings(t, r.self) {
		if identity.FoldCallsign(pairing.Phone) == identity.FoldCallsign(e.Phone) {
			holderIDs = append(holderIDs, pairing.PersonID)
		} else if pairing.Has(event.End) {
			excludedIDs = append(excludedIDs, pairing.PersonID)
		}
	}
	holderIDs = slices.Compact(slices.DeleteFunc(holderIDs, func(id uint64) bool { return slices.Contains(excludedIDs, id) }))
	if len(holderIDs) == 1 {
		e.PersonID, e.Traits = holderIDs[0], e.Traits|event.Returning
	}
}

// handlePairing takes each new event. The command posts get a new pairing after its write, instead of in the next round.
func (r *Replica) handlePairing(step *input) {
	r.reportFormerPersons(step.record)
	if step.record.Kind != event.KindPairing || step.record.GetAuthor() != r.self && !r.GetViewpoint().IsOwn(step.record.GetAuthor()) {
		return
	}
	if step.peer == 0 && step.record.GetAuthor() == r.self {
		for _, post := range r.config.GetRoster().ListCommandPosts() {
			r.schedule(post, idleInterval)
		}
	}
	if r.onPairing != nil {
		r.onPairing(step.record)
	}
}

// reportFormerPersons gives the observer of pairings a record without a time for each phone of a replaced handheld that
// added names. That phone's pairing event may have been lost with the handheld.
func (r *Replica) reportFormerPersons(added *event.Record) {
	for _, scope := range append(slices.Clip(added.Scopes), event.ParseScope(added.AssigneeAddress)) {
		if scope.Kind == event.ScopePerson && scope.Name != "" && r.onPairing != nil && slices.Contains(r.listPredecessors(), scope.Handheld) {
			r.onPairing(&event.Record{Event: event.Event{Kind: event.KindPairing, Phone: scope.Name}})
		}
	}
}
