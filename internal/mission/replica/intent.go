package replica

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/mission/event"
	"github.com/vuhara/swarmnet/internal/mission/fold"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/store"
)

// A mayday or a cancellation cannot name the maydays that a lost disk had. Its author therefore keeps an intent, and completes
// the event when one of those arrives. An intent lasts for its run. On a blank or restored disk that has not caught up with a
// command post, that of a mayday also outlasts a restart. That of a cancellation never does: an image of the disk may have been
// put back, and a mayday that returns to it may be later than the cancellation. See journal/intents-after-a-lost-disk.md.
const (
	// intentPrefix is followed by the kind of an event, a slash and its phone. The value is the intent of a mayday in JSON.
	intentPrefix = "mission/intent/"
	// streamIntentPrefix is followed by the sender of a task's step or of an action. The value is an intent; see CatchUp.IsNew.
	streamIntentPrefix = intentPrefix + "stream/"
)

// intent describes a person's latest mayday, or latest cancellation of all maydays.
type intent struct {
	ID       message.ID
	PairedID uint64 // see Options
	// Clock is that of the event or, for a mayday, of the latest position of its person.
	Clock     uint64
	SentAt    time.Time
	RestoreID []byte           // of the store that it was written to
	Position  *client.Position // of a mayday
	// Phone and Except are those of a cancellation; see inheritedIntentPrefix.
	Phone  string       `json:",omitempty"`
	Except []message.ID `json:",omitempty"`
	// The remaining fields are the request of a cancellation.
	Content        message.Content
	Recipients     []mesh.NodeID
	Groups         []string
	Address        string
	IncludesSender bool
}

// intentTable holds the intents by their keys.
type intentTable struct {
	byKey map[string]*intent
	// maydayIDs holds the maydays of this run. A peer supplies one again after disk damage.
	maydayIDs map[message.ID]bool
}

func getIntentKey(kind event.Kind, phone string) string {
	return intentPrefix + string(kind) + "/" + phone
}

// recoverIntents ignores the intents of a backup, because a restore shows that later events may exist.
func (r *Replica) recoverIntents() {
	restoreID := r.config.Store.GetRestoreID()
	r.intents = intentTable{map[string]*intent{}, map[message.ID]bool{}}
	for record, err := range r.config.Store.Read(store.KeyRange{Prefix: intentPrefix, IsResidentOnly: true}) {
		recovered := &intent{}
		if err == nil && !r.catchUp.isCaughtUp && json.Unmarshal(record.Value, recovered) == nil && bytes.Equal(recovered.RestoreID, restoreID) {
			r.intents.byKey[record.Key], r.author.lastClock = recovered, max(r.author.lastClock, recovered.Clock)
			r.catchUp.addStream(recovered.ID.Sender)
		} else if record.Key != "" {
			r.unwritten.Set(record.Key, store.Operation{Key: record.Key, Delete: true})
		}
	}
}

// recordIntent takes each own event, and returns the operations that share its write.
func (r *Replica) recordIntent(record *event.Record, request message.Request, options Options) (operations []store.Operation) {
	maydayKey := getIntentKey(event.KindMayday, record.Phone)
	added := &intent{ID: record.ID, PairedID: *options.PairedID, Clock: record.Clock, SentAt: fold.GetValidTime(record.SentAt), RestoreID: r.config.Store.GetRestoreID()}
	r.catchUp.addStream(record.ID.Sender)
	switch latest := r.intents.byKey[maydayKey]; {
	case (record.Kind == event.KindTask || record.Kind == event.KindAction) && !r.catchUp.isCaughtUp:
		key := fmt.Sprintf("%s%x", streamIntentPrefix, uint64(record.ID.Sender.Incarnation))
		return []store.Operation{{Key: key, Value: encodeJSON(intent{ID: record.ID, RestoreID: added.RestoreID}), IsUrgent: request.Urgent}}
	case record.Kind == event.KindMayday:
		var mayday client.Mayday
		_ = json.Unmarshal(record.Body, &mayday) // event.Describe has decoded it
		added.Position, r.intents.maydayIDs[record.ID] = mayday.Position, true
	case record.Kind == event.KindCancellation && options.KnownMaydayIDs == nil && options.Inherited == nil:
		operations = r.recordInheritedIntent(*added, record)
		added.Content, added.Recipients, added.Groups = request.Content, request.Recipients, request.Groups
		added.Address, added.IncludesSender = request.Address, request.IncludesSender
		delete(r.intents.byKey, maydayKey)
		operations = append(operations, store.Operation{Key: maydayKey, Delete: true})
	case record.Kind == event.KindPosition && latest != nil && !record.IsInherited():
		latest.Clock = max(latest.Clock, record.Clock)
		return nil
	default:
		return nil
	}
	key := getIntentKey(record.Kind, record.Phone)
	if r.intents.byKey[key] = added; r.catchUp.isCaughtUp {
		return nil
	} else if record.Kind == event.KindCancellation {
		return operations
	}
	return append(operations, store.Operation{Key: key, Value: encodeJSON(added), IsUrgent: request.Urgent})
}

// isOfSamePerson reports whether the person of sent is the author of other, which has the same callsign.
func (r *Replica) isOfSamePerson(t *transaction, sent *intent, other *event.Record) bool {
	person := event.Event{Phone: other.Phone}
	r.setPerson(t, &person, sent.PairedID)
	return person.CoversPerson(other.PersonID)
}

func (r *Replica) dropIntent(key string) {
	if r.intents.byKey[key] != nil {
		delete(r.intents.byKey, key)
		r.config.Store.Write(nil, store.Operation{Key: key, Delete: true, UseReserve: true, StartsSync: true})
	}
}

// completeCancellation takes each new event. An own mayday of an earlier run, from a peer or an import, precedes every
// cancellation of this run, whatever the clocks say. One that was meant for all earlier maydays is sent again for that mayday alone.
func (r *Replica) completeCancellation(step *input, t *transaction) {
	mayday := step.record
	if step.peer == 0 && mayday.Witness == 0 || mayday.Kind != event.KindMayday || mayday.GetAuthor() != r.self || r.intents.maydayIDs[mayday.ID] {
		return
	}
	sent := r.intents.byKey[getIntentKey(event.KindCancellation, mayday.Phone)]
	if sent == nil || !r.isOfSamePerson(t, sent, mayday) {
		return
	}
	if cancellation, _, _ := event.Describe(sent.Content); !slices.Contains(cancellation.Except, mayday.ID) {
		request := message.Request{Content: sent.Content, Recipients: sent.Recipients, Groups: sent.Groups, Address: sent.Address, IncludesSender: sent.IncludesSender}
		request.Body = setFields(request.Body, []string{"except"}, nil)
		r.config.Send(request, Options{KnownMaydayIDs: []string{mayday.ID.String()}, Names: []message.ID{mayday.ID}, PairedID: &sent.PairedID})
	}
}

// repeatMaydayPosition takes each new event. An own mayday or position of a lost disk may have a higher clock than the
// person's latest mayday. The position of that mayday is then sent again, with a clock above it.
func (r *Replica) repeatMaydayPosition(step *input, t *transaction) {
	other := step.record
	if step.peer == 0 || other.Kind != event.KindMayday && other.Kind != event.KindPosition || other.IsInherited() || other.GetAuthor() != r.self {
		return
	}
	key := getIntentKey(event.KindMayday, other.Phone)
	switch latest := r.intents.byKey[key]; {
	case latest == nil || latest.Position == nil || other.Clock <= latest.Clock || !r.isOfSamePerson(t, latest, other):
	case slices.ContainsFunc(other.Names, func(id message.ID) bool { return id.Sender == latest.ID.Sender && id.Sequence >= latest.ID.Sequence }):
		r.dropIntent(key) // other follows the mayday
	default:
		latest.Clock = r.getNextClock(t, &other.Event)
		body := encodeJSON(event.Position{Position: latest.Position, FixedAt: latest.SentAt})
		content := message.Content{ContentType: event.ContentTypePosition, Urgent: true, SenderPhone: other.Phone, Body: body}
		r.config.Send(message.Request{Content: content, Recipients: r.config.GetRoster().GetAudience(r.self)}, Options{Names: []message.ID{latest.ID}, PairedID: &latest.PairedID})
	}
}
