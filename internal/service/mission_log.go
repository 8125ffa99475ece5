package service

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/mission/event"
	"github.com/vuhara/swarmnet/internal/mission/replica"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/store"
)

// OriginKeyPrefix begins an idempotency key that continues with a random text, a slash and an event.Record.Origin.
const OriginKeyPrefix = "\x00origin/"

// ErrMaydaysUnknown refuses a cancellation that could end a mayday which its author did not know.
var ErrMaydaysUnknown = errors.New("the handheld cannot read the earlier maydays, so no mayday was cancelled; try again, or ask the command post to close it")

// ParseOrigin returns the origin in an idempotency key, or "".
func ParseOrigin(idempotencyKey string) (origin string) {
	if suffix, isFound := strings.CutPrefix(idempotencyKey, OriginKeyPrefix); isFound {
		_, origin, _ = strings.Cut(suffix, "/")
	}
	return origin
}

// MissionLog connects the replica of the mission log to the inbox and the outbox, and gives other goroutines access to it.
type MissionLog struct {
	component
	replica *replica.Replica
	// isReplayed is set once the replica has been given the inbox's entries of earlier runs.
	isReplayed bool
}

// startReplica must precede the other observers of the handheld's messages, so that their callers find the events.
func (l *MissionLog) startReplica() {
	l.replica = replica.New(replica.Config{
		Environment: l.member.Environment, Network: l.member.Network, Store: l.member.Store, Signer: l.member.Signer,
		GetRoster: l.handheld.GetRoster, After: l.service.config.Loop.After, Acknowledge: l.acknowledgeInbox, GetPersonID: l.handheld.Phones.getPersonID,
		GetPathDelay: l.member.Messages.GetFeedbackTimeout, ReadInbox: l.readInbox,
		Send: func(request message.Request, options replica.Options) {
			request.Recipients = slices.DeleteFunc(slices.Clone(request.Recipients), func(id mesh.NodeID) bool { return !l.handheld.GetRoster().IsEnrolled(id) })
			l.handheld.Outbox.appendPosted(postedMessage{request: request, options: options, done: func(SendResult) {}}) // the mayday stays open, and its sender sees that
		},
	})
	l.member.Messages.Observe(l.replica.HandleSent)
	_, lastCursor := l.member.Messages.GetInboxRange()
	l.replica.RaiseCursor(lastCursor)
	l.replayInbox()
}

func (l *MissionLog) replayInbox() {
	for delivery, err := range l.member.Messages.SelectInbox(l.member.Messages.GetReadCursor(logReader)+1, false) {
		if errors.Is(err, store.ErrUnreadable) {
			l.service.config.Loop.After(rewriteInterval, l.replayInbox)
			return
		}
		if err == nil { // a repair brings the event of a damaged entry
			l.replica.Receive(delivery)
			l.handheld.derived.applyDelivery(delivery)
		}
	}
	l.isReplayed = true
}

// readInbox implements replica.Config.ReadInbox.
func (l *MissionLog) readInbox(startCursor uint64, limit int, done func([]message.Delivery, error)) {
	var deliveries []message.Delivery
	var readErr error
	entries := l.member.Messages.SelectInbox(startCursor, false)
	l.service.config.Loop.Offload(func() {
		for delivery, err := range entries {
			if errors.Is(err, store.ErrUnreadable) {
				readErr = err
			} else if deliveries = append(deliveries, delivery); len(deliveries) == limit {
				break
			}
		}
	}, func() { done(deliveries, readErr) })
}

// acknowledgeInbox implements replica.Config.Acknowledge. The cursor stays before a delivery whose notice about an
// unpaired phone a restart would have to send, or whose derived records it would have to write.
func (l *MissionLog) acknowledgeInbox(cursor uint64) bool {
	inbox := l.handheld.Inbox
	if !inbox.hasLog { // it is no reader yet, and a later call covers cursor
		return true
	}
	if !l.isReplayed || inbox.pendingNoticeCount > 0 {
		return false
	}
	applied := l.handheld.derived.limitCursor(cursor)
	l.member.Messages.Acknowledge(logReader, applied)
	return applied == cursor
}

// FollowEvents makes the log a reader of every inbox entry, and subscribes to the replica. onReceived follows each delivery.
// Both functions run on the loop and must not block.
func (l *MissionLog) FollowEvents(ctx context.Context, onChange func(replica.Change), onReceived func()) error {
	if err := l.handheld.Inbox.registerLog(ctx); err != nil {
		return err
	}
	return l.service.config.Loop.Call(ctx, func() {
		l.replica.Subscribe(onChange)
		l.member.Messages.ObserveInbox(func(message.Delivery) { onReceived() })
	})
}

// AwaitEvents returns once the subscriber has been told of every event that the handheld has received or sent.
// While the disk cannot be read, it returns at once.
func (l *MissionLog) AwaitEvents(ctx context.Context) (replica.Status, error) {
	return awaitResult(ctx, l.handheld, l.replica.AwaitStatus)
}

// FlushEvents returns once the events that the subscriber has been told of are on disk.
func (l *MissionLog) FlushEvents(ctx context.Context) error {
	return l.handheld.runUntilDone(ctx, l.replica.Flush)
}

// ReadEvents is replica.Replica.ReadRelated.
func (l *MissionLog) ReadEvents(ctx context.Context, ids []message.ID) ([]*event.Record, error) {
	return awaitResult(ctx, l.handheld, func(done func([]*event.Record, error)) { l.replica.ReadRelated(ids, done) })
}

// ListTopic is replica.Replica.ListTopic.
func (l *MissionLog) ListTopic(ctx context.Context, topic string) ([]message.ID, error) {
	return readOnLoop(ctx, l.handheld, func() ([]message.ID, error) { return l.replica.ListTopic(topic) })
}

// IdentifyAuthor is replica.Replica.IdentifyAuthor.
func (l *MissionLog) IdentifyAuthor(ctx context.Context, phone string) (event.Event, error) {
	return readOnLoop(ctx, l.handheld, func() (event.Event, error) { return l.replica.IdentifyAuthor(phone) })
}

// ListInheritedMaydayIDs is replica.Replica.ListInheritedMaydayIDs.
func (l *MissionLog) ListInheritedMaydayIDs(ctx context.Context, phone string) ([]message.ID, error) {
	return readOnLoop(ctx, l.handheld, func() ([]message.ID, error) { return l.replica.ListInheritedMaydayIDs(phone) })
}

// HasOtherHolder is replica.Replica.HasOtherHolder.
func (l *MissionLog) HasOtherHolder(ctx context.Context, handheld mesh.NodeID, callsign string, personID uint64) (bool, error) {
	return readOnLoop(ctx, l.handheld, func() (bool, error) { return l.replica.HasOtherHolder(handheld, callsign, personID) })
}

// ImportEvents is replica.Replica.Import.
func (l *MissionLog) ImportEvents(ctx context.Context, records []*event.Record) error {
	return l.handheld.runUntilDone(ctx, func(done func(error)) { l.replica.Import(records, func() { done(nil) }) })
}

// AdoptEvents is replica.Replica.Adopt.
func (l *MissionLog) AdoptEvents(ctx context.Context, values [][]byte) error {
	return l.handheld.runUntilDone(ctx, func(done func(error)) { l.replica.Adopt(values, done) })
}

// EvictEvents is replica.Replica.Evict.
func (l *MissionLog) EvictEvents(ctx context.Context, ended replica.EndedIncident) (freedBytes int64, _ error) {
	return awaitResult(ctx, l.handheld, func(done func(int64, error)) { l.replica.Evict(ended, done) })
}

// AskEverybody is replica.Replica.AskEverybody.
func (l *MissionLog) AskEverybody(ctx context.Context) error {
	return l.service.config.Loop.Call(ctx, l.replica.AskEverybody)
}

// ReportAllEvents is replica.Replica.ReportAllEvents.
func (l *MissionLog) ReportAllEvents(ctx context.Context) error {
	return l.service.config.Loop.Call(ctx, l.replica.ReportAllEvents)
}

// awaitResult is runUntilDone for a function with a result.
func awaitResult[T any](ctx context.Context, h *Handheld, start func(done func(T, error))) (value T, err error) {
	values := make(chan T, 1)
	err = h.runUntilDone(ctx, func(done func(error)) {
		start(func(result T, err error) {
			values <- result
			done(err)
		})
	})
	if err == nil {
		value = <-values
	}
	return value, err
}

// SendEvent is SendMessage with the parts of an event that its message does not show.
func (o *Outbox) SendEvent(ctx context.Context, request message.Request, options replica.Options) (message.Status, error) {
	return awaitSendResult(ctx, o.postMessage(postedMessage{request: request, options: options, isAwaited: true}))
}

// SendCancellation is SendMessage for a cancellation that ends only the maydays in knownIDs. It sets client.Mayday.Except
// in the step that assigns the message's sequence number, so no mayday can be ordered between the two.
func (o *Outbox) SendCancellation(ctx context.Context, request message.Request, knownIDs []string) (message.Status, error) {
	return o.SendEvent(ctx, request, replica.Options{KnownMaydayIDs: append([]string{}, knownIDs...)})
}

// prepareEvent gives request its event. A retry gets the body of the first request instead. It changes nothing, and reads the store.
func (o *Outbox) prepareEvent(request message.Request, options replica.Options) (message.Request, error) {
	if !event.MayBeEvent(request.Content) {
		return request, nil
	}
	if first, isRetry := o.member.Messages.GetByKey(request.IdempotencyKey); isRetry && replica.IsSameBody(first.Content, request.Content, options) {
		request.Body = first.Body
		return request, nil
	}
	options.Origin = ParseOrigin(request.IdempotencyKey)
	if request.ContentType == client.ContentTypeMayday {
		options.SenderStart = o.handheld.Positions.getSenderStart(request)
		var mayday client.Mayday // a second mayday joins the incident of the first, but a second cancellation could end a later one
		request.MayDuplicate = json.Unmarshal(request.Body, &mayday) != nil || !mayday.Cancel
	}
	prepared, err := o.handheld.Log.replica.Prepare(request, options)
	if err != nil && request.ContentType == client.ContentTypeMayday {
		err = fmt.Errorf("%w: %w", ErrMaydaysUnknown, err)
	}
	return prepared, err
}

func (o *Outbox) startMessage(request message.Request, options replica.Options) (message.Status, error) {
	request, err := o.prepareEvent(request, options)
	if err != nil {
		return message.Status{}, err
	}
	status, err := o.member.Messages.Send(request)
	if err == nil && request.ContentType == client.ContentTypeMayday && request.SenderPhone == "" && request.BuildEvent != nil {
		o.handheld.Positions.recordMayday(request.Body)
	}
	return status, err
}
