package replica

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/ordered"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/mission/event"
	"github.com/vuhara/swarmnet/internal/mission/fold"
	"github.com/vuhara/swarmnet/internal/mission/roster"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/store"
)

// maxNamedRuns keeps the header of a mayday short. Its order among earlier runs follows from the names of their maydays.
// A cancellation names every run that has an open mayday.
const maxNamedRuns = 64

// Options holds the parts of an event that its message does not show.
type Options struct {
	Origin string // see event.Record
	// SenderStart is the position that is reported for the sender of a mayday.
	SenderStart *client.Position
	// KnownMaydayIDs, unless it is nil, makes a cancellation leave the sender's other open maydays open.
	KnownMaydayIDs []string
	// Names, unless it is nil, is the event.Event.Names of a position, a cancellation or a response.
	Names []message.ID
	// PairedID, unless it is nil, replaces the result of Config.GetPersonID. The callsign may have another holder by now.
	PairedID *uint64
	// MinClock puts a position after the messages that it locates, and an update after the actions that its author knows.
	MinClock uint64
	// Clock, unless it is zero, is the event's whatever the handheld knows.
	Clock uint64
	// Scopes, unless it is nil, replaces those of the request.
	Scopes []event.Scope
	// Inherited is the mayday that an event.ContentTypeCancellation ends or that a position locates. Except lists those that a cancellation leaves open.
	Inherited *event.Event
	Except    []message.ID
	// The remaining fields belong to a response. Its message carries the events of AttachedIDs and their ends, as far as they fit.
	PositionID message.ID
	// ActionID makes an action an extension of that one, whose time is ActionSentAt.
	ActionID     message.ID
	ActionSentAt time.Time
	NoticeDigest string
	IsBatch      bool
	AttachedIDs  []message.ID
}

// author is the state with which a replica makes its own events.
type author struct {
	// pending holds the own events from their signing until the replica has them.
	pending   ordered.Map[message.ID, *event.Record]
	lastClock uint64
}

// IsCopy reports whether request repeats an earlier message, whose ID is then its Address.
func IsCopy(request message.Request) bool {
	_, err := message.ParseID(request.Address)
	return err == nil
}

// Prepare returns request with the fields that the handheld adds to its body, and with the BuildEvent that signs its
// event. It changes nothing, and reads the store; see store.Store.Prefetch. Other requests are returned as they are.
func (r *Replica) Prepare(request message.Request, options Options) (message.Request, error) {
	content, isCopy := request.Content, IsCopy(request)
	if !isCopy {
		content.Body = setFields(content.Body, stampedFields[content.ContentType], nil)
	}
	e, _, isEvent := event.Describe(content)
	// A copy carries the event of its original. Only a report with other pictures needs one of its own.
	if isCopy && (e.Kind != event.KindSighting || request.Event != nil && event.ReadRecord(wire.NewReader(request.Event)).RestoreBody(request.Body) != nil) {
		return request, nil
	}
	if request.Content = content; !isEvent {
		return request, nil
	}
	t, contacts := r.beginTransaction(), r.config.GetRoster()
	e.ID.Sender.ID, e.Team, e.PositionID, e.NoticeDigest = r.self, contacts.GetContact(r.self).Team, options.PositionID, options.NoticeDigest
	if e.Scopes = options.Scopes; e.Scopes == nil {
		e.Scopes = event.ListRequestScopes(contacts, r.self, request, &e)
	}
	if e.ActionID = cmp.Or(options.ActionID, e.ActionID); e.IsExtension() {
		extended := t.getEvent(e.ActionID)
		options.IsBatch = extended != nil && extended.Has(event.Batch)
	}
	if options.IsBatch {
		e.Traits |= event.Batch
	}
	options.PairedID = cmp.Or(options.PairedID, new(r.config.GetPersonID(e.Phone)))
	if slices.Contains([]event.Kind{event.KindMayday, event.KindCancellation, event.KindMessage, event.KindPosition}, e.Kind) {
		r.setPerson(t, &e, *options.PairedID)
	}
	if e.Kind == event.KindPosition && options.Inherited != nil {
		e.Key, e.PersonID, e.Traits = options.Inherited.GetAddress(), options.Inherited.PersonID, event.Register
	}
	if !e.IsDecision() {
		e.Clock = r.getNextClock(t, &e)
	}
	e.Clock = cmp.Or(options.Clock, max(e.Clock, options.MinClock))
	switch {
	case e.Kind == event.KindCancellation && options.Inherited != nil:
		prepareInheritedCancellation(t, &e, options)
	case e.Kind == event.KindMayday || e.Kind == event.KindCancellation:
		r.prepareMayday(t, &e, &request, options)
		if e.Kind == event.KindMayday {
			e.Key = options.Origin
		}
	case e.Kind == event.KindMarker:
		r.prepareMarker(t, &e, &request, options)
	}
	if options.Names != nil {
		e.Names = options.Names
	}
	attached := listAttachments(t, options.AttachedIDs)
	request.BuildEvent = func(id message.ID, sentAt time.Time, maxBytes int) ([]byte, []store.Operation, error) {
		e.ID, e.SentAt = id, cmp.Or(options.ActionSentAt, sentAt)
		return r.signEvent(e, request, options, attached, maxBytes)
	}
	// A mayday does not wait for a failing disk. Without its names it only loses its order among earlier runs.
	if t.err != nil && e.Kind != event.KindMayday && e.Kind != event.KindMessage {
		return request, fmt.Errorf("read the mission log: %w", t.err)
	}
	return request, nil
}

// addField leaves a body as it is if the field would exceed the limit of its message.
func addField(request *message.Request, name string, value any) {
	body := SetField(request.Body, name, value)
	if len(body) <= message.MaxAllHandsBodyBytes || len(body) <= message.MaxBodyBytes && request.Channel != message.AllHands {
		request.Body = body
	}
}

// getNextClock orders a person's maydays, urgent messages and positions with each other, and the edits of a marker.
func (r *Replica) getNextClock(t *transaction, e *event.Event) uint64 {
	clock := max(r.author.lastClock+1, uint64(max(0, r.getWallTime().UnixMilli())))
	topics := []string{event.GetMaydayTopic(e.GetMaydayAddress()), event.GetPositionTopic(e.GetMaydayAddress())}
	if e.Kind == event.KindMarker {
		topics = []string{e.GetTopic()}
	} else if e.Has(event.Bulk) {
		topics = nil
	}
	for _, topic := range topics {
		for _, entry := range t.getLinks(topic) {
			clock = max(clock, entry.clock+1)
		}
	}
	return clock
}

// listOwnMaydayEvents returns the events of the maydays of phone, including the pending ones.
func (r *Replica) listOwnMaydayEvents(t *transaction, phone string) []*event.Record {
	return r.listMaydayEvents(t, roster.Contact{ID: r.self, Phone: phone})
}

func (r *Replica) listMaydayEvents(t *transaction, person roster.Contact) []*event.Record {
	topic := event.GetMaydayTopic(person.Address())
	ids := t.listLinkedIDs(topic)
	records := t.listRelated(ids)
	for id, pending := range r.author.pending.All() {
		if pending.GetTopic() == topic && !slices.Contains(ids, id) {
			records = append(records, pending)
		}
	}
	return records
}

// listPersonsMaydayEvents is listOwnMaydayEvents without the maydays and positions of other holders of the callsign of e.
func (r *Replica) listPersonsMaydayEvents(t *transaction, e *event.Event) []*event.Record {
	return slices.DeleteFunc(r.listOwnMaydayEvents(t, e.Phone), func(record *event.Record) bool {
		return !record.Has(event.Status) && !e.CoversPerson(record.PersonID)
	})
}

// prepareMayday makes a mayday or a cancellation name the latest mayday of each run that no cancellation has ended.
// A cancellation then names the ended ones too, because a recipient may never get the earlier cancellation.
func (r *Replica) prepareMayday(t *transaction, e *event.Event, request *message.Request, options Options) {
	records := r.listPersonsMaydayEvents(t, e)
	slices.SortFunc(records, func(a, b *event.Record) int { return event.Compare(&b.Event, &a.Event) })
	knownIDs := event.ParseIDs(options.KnownMaydayIDs...)
	if e.Kind == event.KindCancellation && options.KnownMaydayIDs == nil { // the links also list an event that is damaged
		knownIDs = t.listLinkedIDs(e.GetTopic())
	}
	earlierIDs := slices.DeleteFunc(knownIDs, func(id message.ID) bool { return id.Sender.ID != r.self || t.getEvent(id) != nil })
	var endedIDs []message.ID
	endedBy := event.MatchCancellations(records)
	for _, record := range records {
		switch {
		case record.Kind == event.KindPosition && e.Kind == event.KindCancellation:
			e.PositionID = cmp.Or(e.PositionID, record.ID)
		case record.Kind == event.KindMayday && endedBy[record.ID] == nil:
			earlierIDs = append(earlierIDs, record.ID)
		case record.Kind == event.KindMayday && e.Kind == event.KindCancellation:
			endedIDs = append(endedIDs, record.ID)
		}
	}
	var latestIDs ordered.Map[mesh.Peer, message.ID]
	for index, id := range slices.Concat(earlierIDs, endedIDs) {
		isRequired := e.Kind == event.KindCancellation && index < len(earlierIDs)
		if id.Sequence > latestIDs.Get(id.Sender).Sequence && (isRequired || latestIDs.Len() < maxNamedRuns || latestIDs.Has(id.Sender)) {
			latestIDs.Set(id.Sender, id)
		}
	}
	for _, id := range latestIDs.All() {
		e.Names = append(e.Names, id)
		latest := slices.IndexFunc(records, func(record *event.Record) bool {
			return record.Kind == event.KindAction && slices.Contains(record.Names, id)
		})
		if e.Kind == event.KindMayday && latest >= 0 && records[latest].Status != client.ResponseClosed {
			e.Except = append(e.Except, id)
		}
	}
	if e.Kind == event.KindCancellation {
		records = append(records, r.listInheritedMaydays(t, e)...)
	}
	if e.Kind == event.KindCancellation && options.KnownMaydayIDs != nil {
		cancelledIDs := fold.AddUnlistedMaydays(r.GetViewpoint(), records, event.ParseIDs(options.KnownMaydayIDs...))
		e.Except = slices.DeleteFunc(r.listOpenMaydayIDs(records), func(id message.ID) bool { return slices.Contains(cancelledIDs, id) })
		if len(e.Except) > 0 { // the field tells a reader of the inbox that a mayday stays open, so a long list must not omit it
			addField(request, "except", event.FormatIDs(e.Except[max(0, len(e.Except)-fold.MaxIncidentMessages):]))
		}
	} else if e.Kind == event.KindCancellation {
		e.Except = fold.AddUnlistedMaydays(r.GetViewpoint(), records, e.Except)
	}
	var mayday client.Mayday
	if e.Kind == event.KindMayday && options.SenderStart != nil && json.Unmarshal(request.Body, &mayday) == nil && mayday.Position != nil {
		addField(request, "sender_start", options.SenderStart)
	}
	body := request.Body
	request.BuildRepeatBody = func(original message.ID) []byte { return event.MarkAsRepeat(body, original) }
}

// listAttachments returns the ends of the roots ids, and then those roots, the latest first.
func listAttachments(t *transaction, ids []message.ID) (attached []*storedEvent) {
	var roots []*storedEvent
	for _, id := range slices.Backward(ids) {
		root := t.getEvent(id)
		if root == nil {
			continue
		}
		roots = append(roots, root)
		for _, status := range t.listTopicStatuses(&root.Event) {
			if !slices.Contains(attached, status) {
				attached = append(attached, status)
			}
		}
	}
	return append(attached, roots...)
}

// signEvent implements message.Request.BuildEvent. The event shares the write of its message, so neither exists without the other.
func (r *Replica) signEvent(e event.Event, request message.Request, options Options, attached []*storedEvent, maxBytes int) ([]byte, []store.Operation, error) {
	var body []byte
	if !e.Has(event.Status) || e.Kind == event.KindAction || e.Kind == event.KindMarker {
		body = append([]byte{}, request.Body...)
	}
	record := event.Sign(e, body, r.config.Signer)
	record.ReceivedAt, record.Origin, record.IsAddressed = record.SentAt, options.Origin, true
	encoded := event.AppendRecord(nil, record, false)
	if original, isCopy := event.FindOriginal(request.Content); isCopy {
		encoded = event.MarkAsCopy(message.Content{Event: encoded}, original).Event
	}
	if excessBytes := len(encoded) - maxBytes; excessBytes > 0 {
		return nil, nil, message.NewOversizeError(excessBytes)
	}
	r.author.pending.Set(e.ID, record)
	if !e.IsDecision() && e.Kind != event.KindMarker && e.Kind != event.KindMove { // another handheld's clock may have raised that of a marker
		r.author.lastClock = record.Clock
	}
	for _, stored := range attached {
		if longer := event.AppendRecord(encoded, stored.Record, !stored.Has(event.Status)); len(longer) <= min(maxBytes, message.MaxBodyBytes-len(request.Body)) {
			encoded = longer
		}
	}
	own := store.Operation{Key: getOwnKey(e.ID), Value: (&storedEvent{Record: record}).encode(), IsUrgent: request.Urgent}
	return slices.Clone(encoded), append(r.recordIntent(record, request, options), own), nil
}

// HandleSent takes each status of this handheld's messages.
func (r *Replica) HandleSent(status message.Status) {
	record := r.author.pending.Get(status.ID)
	if record == nil || status.State == message.Pending || r.queue.hasRecord(record) {
		return
	}
	if _, err := r.config.Store.Get(getOwnKey(status.ID)); err == nil {
		r.enqueue(input{record: record, isOwn: true})
	} else { // the disk has refused the message
		r.author.pending.Delete(status.ID)
	}
}
