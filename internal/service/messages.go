package service

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/vuhara/swarmnet/internal/mission/replica"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/store"
)

// SendResult is the status of a message that is on the handheld's disk, or the reason why it is not.
type SendResult struct {
	Status message.Status
	Err    error
}

// syncKey is never stored. Its deletion carries a request for a sync.
const syncKey = "service/sync"

// Outbox sends the messages of a handheld and reads their statuses.
type Outbox struct {
	component
	posted  []postedMessage // see sendInOrder
	waiters waiterSet
}

// PostMessage sends a message without blocking, and yields one result unless the loop stops first.
// Messages keep the order of the calls, and those in flight together share a disk sync.
func (o *Outbox) PostMessage(request message.Request) <-chan SendResult {
	return o.postMessage(postedMessage{request: request})
}

func (o *Outbox) postMessage(posted postedMessage) <-chan SendResult {
	result := make(chan SendResult, 1)
	posted.done = func(sent SendResult) { result <- sent }
	o.service.config.Loop.Post(func() { o.appendPosted(posted) })
	return result
}

// FindMessageID returns the ID of the outbox's message with idempotencyKey, or "" if it has none.
func (o *Outbox) FindMessageID(ctx context.Context, idempotencyKey string) (string, error) {
	return readOnLoop(ctx, o.handheld, func() (string, error) {
		if sent, isFound := o.member.Messages.GetByKey(idempotencyKey); isFound {
			return sent.ID.String(), nil
		}
		return "", nil
	})
}

// postedMessage is a request whose idempotency key is being looked up.
type postedMessage struct {
	request message.Request
	options replica.Options
	done    func(SendResult)
	// isAwaited reports that its sender may send the next message only after this one's sync, so a later sync would gather no more.
	isAwaited bool
}

// sendInOrder sends request after those of earlier calls, and calls done as awaitQueued does. It looks up
// the idempotency key outside the loop.
func (o *Outbox) sendInOrder(request message.Request, done func(SendResult)) {
	o.appendPosted(postedMessage{request: request, done: done})
}

func (o *Outbox) appendPosted(posted postedMessage) {
	o.posted = append(o.posted, posted)
	if len(o.posted) == 1 {
		o.sendPosted()
	}
}

func (o *Outbox) sendPosted() {
	batch := o.posted
	o.member.Store.Prefetch(func() {
		for _, posted := range batch {
			o.member.Messages.GetByKey(posted.request.IdempotencyKey)
			_, _ = o.prepareEvent(posted.request, posted.options) // startMessage repeats it
		}
	}, func() {
		for _, posted := range batch {
			status, err := o.startMessage(posted.request, posted.options)
			o.awaitQueued(status, err, posted.done)
			if posted.isAwaited && status.State == message.Pending {
				o.member.Store.Write(nil, store.Operation{Key: syncKey, Delete: true, SyncNow: true})
			}
		}
		o.posted = slices.Clone(o.posted[len(batch):])
		if len(o.posted) > 0 {
			o.sendPosted()
		}
	})
}

// awaitQueued takes the results of StartMessage, and calls done on the loop once the message is on the
// handheld's disk, or is refused.
func (o *Outbox) awaitQueued(status message.Status, err error, done func(SendResult)) {
	if err != nil || status.State != message.Pending {
		done(SendResult{status, err})
		return
	}
	id := status.ID.String()
	o.waiters.add(id, func() bool {
		status, err = o.member.Messages.ReadStatus(id)
		if status.State == message.Pending {
			return false
		}
		if err != nil || status.State == message.Rejected {
			err = fmt.Errorf("%w: the handheld's disk refused the message", message.ErrOutboxFull)
		}
		done(SendResult{status, err})
		return true
	})
}

// SendMessage sends a message and returns once it is on the handheld's disk, or with store.ErrFull after syncTimeout.
func (o *Outbox) SendMessage(ctx context.Context, request message.Request) (message.Status, error) {
	return awaitSendResult(ctx, o.postMessage(postedMessage{request: request, isAwaited: true}))
}

func awaitSendResult(ctx context.Context, results <-chan SendResult) (message.Status, error) {
	select {
	case result := <-results:
		return result.Status, result.Err
	case <-time.After(syncTimeout):
		return message.Status{}, fmt.Errorf("%w: the handheld's disk has not stored the message within %v, so it has NOT been sent yet; it stays queued and may leave once the disk "+
			"works, so repeat the request with the same idempotency key", store.ErrFull, syncTimeout)
	case <-ctx.Done():
		return message.Status{}, ctx.Err()
	}
}

// AwaitMessage returns the status of a sent message once it has reached the state until, which is
// message.Stored or message.Delivered, or after timeout.
func (u User) AwaitMessage(ctx context.Context, id string, until message.State, timeout time.Duration) (message.Status, error) {
	return awaitCondition(ctx, u.Handheld, u.Outbox.waiters, strings.ToLower(id), timeout, func() (message.Status, bool, error) {
		status, err := u.getMessage(id)
		return status, status.State == until || status.State.IsFinal(), err
	})
}

func (u User) getMessage(id string) (message.Status, error) {
	status, err := u.Outbox.readMessageStatus(id)
	switch {
	case errors.Is(err, store.ErrCorrupt):
		return status, fmt.Errorf("message %q %w: %w", id, ErrNotFound, err)
	case errors.Is(err, store.ErrNotFound) || err == nil && !u.canSeeMessage(status):
		return status, fmt.Errorf("message %q %w in the outbox of %s", id, ErrNotFound, u.member.ID)
	}
	return status, err
}

// IsAwaitingPosts reports whether the outbox has the message id, and no command post has confirmed it by a receipt, or its event by a comparison.
func (o *Outbox) IsAwaitingPosts(ctx context.Context, id string) (bool, error) {
	return readOnLoop(ctx, o.handheld, func() (bool, error) {
		status, err := o.member.Messages.ReadStatus(id)
		if errors.Is(err, store.ErrNotFound) || errors.Is(err, store.ErrCorrupt) {
			return false, nil
		}
		return err == nil && len(o.handheld.GetRoster().ListReachedPosts(status)) == 0 && !o.handheld.Log.replica.IsConfirmed(status.ID), err
	})
}

func (o *Outbox) readMessageStatus(id string) (message.Status, error) {
	status, err := o.member.Messages.ReadStatus(id)
	status.CopyCount = o.handheld.Attachments.countCopies(status)
	return o.handheld.Attachments.applyAttachmentState(status), err
}

// ResolveRequest returns a request of the user to addresses, with an idempotency key and no body. If the
// key was used with the same addresses, the request is valid even after its recipients are gone.
func (u User) ResolveRequest(ctx context.Context, key string, addresses []string) (message.Request, error) {
	request, addressErr := u.GetRoster().AddressMessage(u.GetContact(), addresses)
	request.IdempotencyKey = key
	if addressErr == nil || key == "" {
		return request, addressErr
	}
	first, err := readOnLoop(ctx, u.Handheld, func() (message.Request, error) {
		if first, isFound := u.member.Messages.GetByKey(key); isFound && first.Address == request.Address {
			return first.Request, nil
		}
		return request, addressErr
	})
	if errors.Is(err, addressErr) {
		return request, err // AddGuests needs its Channel
	}
	return first, err
}

// ListMessages returns a page of up to limit of the user's sent messages, newest first. It starts after the
// message beforeID, unless that is empty.
func (u User) ListMessages(ctx context.Context, beforeID string, limit int) (selected []message.Status, hasMore bool, err error) {
	return u.Outbox.listSent(ctx, beforeID, limit, u.canSeeMessage)
}

// ListAllMessages is User.ListMessages for the messages that any user of the handheld wrote.
func (o *Outbox) ListAllMessages(ctx context.Context, beforeID string, limit int) (selected []message.Status, hasMore bool, err error) {
	return o.listSent(ctx, beforeID, limit, func(status message.Status) bool { return !isAutomatic(status) })
}

func (o *Outbox) listSent(ctx context.Context, beforeID string, limit int, matches func(message.Status) bool) (selected []message.Status, hasMore bool, err error) {
	before := message.ID{Sequence: math.MaxUint64}
	if beforeID != "" {
		before, err = message.ParseID(beforeID)
	}
	if err != nil {
		return nil, false, fmt.Errorf("%w: %w", message.ErrInvalidRequest, err)
	}
	statuses, err := callOnLoop(ctx, o.service, func() (iter.Seq2[message.Status, error], error) {
		return o.member.Messages.SelectSent(before.Sequence), nil
	})
	if err != nil {
		return nil, false, err
	}
	remaining := newPageLimit(limit)
	for status, err := range statuses {
		if err == nil && !matches(status) {
			continue
		}
		if !remaining.addMessage(status.Content) {
			return selected, true, nil
		}
		hasUnnamedRevoked := status.RecipientCount+len(status.Revoked) < len(status.Audience)
		if id := status.ID.String(); err == nil && (!status.State.IsFinal() || hasUnnamedRevoked || len(ListAttachments(status.Content)) > 0) {
			status, err = readOnLoop(ctx, o.handheld, func() (message.Status, error) { return o.readMessageStatus(id) })
		}
		if err != nil {
			return nil, false, err
		}
		selected = append(selected, status)
	}
	return selected, false, nil
}

// StartMessage sends a message. It must be called on the loop. It returns at once, and
// Observer.OnSent follows the message.
func (o *Outbox) StartMessage(request message.Request) (message.Status, error) {
	return o.startMessage(request, replica.Options{})
}
