package service

import (
	"context"
	"errors"
	"iter"
	"math"
	"time"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/store"
)

// maxPageBytes ends a page of messages, and so bounds the memory that one slow client holds.
const maxPageBytes = 1 << 20

// pageLimit is what is left of a page.
type pageLimit struct{ messageCount, sizeBytes int }

// Inbox reads and acknowledges the deliveries of a handheld.
type Inbox struct {
	component
	hasLog  bool // see registerLog
	waiters waiterSet

	pendingNoticeCount int // see notifyUnpaired
}

func newPageLimit(messageCount int) pageLimit { return pageLimit{messageCount, maxPageBytes} }

// addMessage reports whether content belongs on the page. The first that does not shows that another page follows.
func (l *pageLimit) addMessage(content message.Content) (isAdded bool) {
	isAdded = l.messageCount > 0 && l.sizeBytes > 0
	l.messageCount, l.sizeBytes = l.messageCount-1, l.sizeBytes-len(content.Body)
	return isAdded
}

// InboxPage is a consecutive part of an inbox.
type InboxPage struct {
	Deliveries []message.Delivery
	NextCursor uint64 // the cursor to read after next
	ReadCursor uint64 // that the reader has acknowledged
	HasMore    bool   // the inbox continues after NextCursor
	// HasGap reports that the page does not continue the requested cursor: entries were acknowledged and
	// deleted, or were damaged, or the cursor comes from a disk that the handheld no longer has.
	HasGap    bool
	HasDamage bool // entries before the first of this page were lost to a disk fault
}

// ReadInbox returns up to limit of the user's deliveries with a cursor above after. If there are none, it
// waits up to timeout for the first. It reads the disk outside the loop.
func (u User) ReadInbox(ctx context.Context, after uint64, limit int, timeout time.Duration) (InboxPage, error) {
	return Reader{User: u}.ReadInbox(ctx, after, limit, timeout)
}

// Reader is a program of a user. With a Name, it keeps an acknowledgement of its own beside the user's.
type Reader struct {
	User User
	Name string
}

// ReadInbox is User.ReadInbox with the acknowledgement of r.
func (r Reader) ReadInbox(ctx context.Context, after uint64, limit int, timeout time.Duration) (InboxPage, error) {
	return r.User.Inbox.readPage(ctx, r.User.Phone, r.Name, after, limit, timeout)
}

// GetReadCursor returns the cursor that r has acknowledged, or 0.
func (r Reader) GetReadCursor(ctx context.Context) (uint64, error) {
	return callOnLoop(ctx, r.User.service, func() (uint64, error) {
		return r.User.member.Messages.GetReadCursor(message.NameReader(r.User.Phone, r.Name)), nil
	})
}

// ReadAllDeliveries is User.ReadInbox for the incident log, which gets the entries of every person.
func (i *Inbox) ReadAllDeliveries(ctx context.Context, after uint64, limit int, timeout time.Duration) (InboxPage, error) {
	return i.readPage(ctx, logReader, "", after, limit, timeout)
}

func (i *Inbox) readPage(ctx context.Context, person, name string, after uint64, limit int, timeout time.Duration) (InboxPage, error) {
	type selection struct {
		page    InboxPage
		entries iter.Seq2[message.Delivery, error] // nil if none follows the cursor
		last    uint64
	}
	inbox, reader := i.member.Messages, message.NameReader(person, name)
	for startedAt := time.Now(); ; {
		cursor := after
		selected, err := awaitCondition(ctx, i.handheld, i.waiters, "", timeout-time.Since(startedAt), func() (selected selection, _ bool, _ error) {
			selected.page.NextCursor, selected.page.HasGap = inbox.ResolveCursor(reader, cursor)
			selected.page.ReadCursor = inbox.GetReadCursor(reader)
			_, selected.last = inbox.GetInboxRange()
			if selected.page.NextCursor < selected.last {
				selected.entries = inbox.SelectInbox(selected.page.NextCursor+1, false)
			}
			return selected, selected.page.HasGap || selected.entries != nil, nil
		})
		page := selected.page
		if err != nil || selected.entries == nil {
			return page, err
		}
		if err := i.fillPage(ctx, &page, person, selected.entries, newPageLimit(limit)); err != nil {
			return InboxPage{}, err
		}
		if !page.HasMore {
			page.NextCursor = selected.last
		}
		page.HasMore, after = page.NextCursor < selected.last, page.NextCursor
		if page.HasGap || len(page.Deliveries) > 0 {
			return page, nil
		}
	}
}

// fillPage ends page before a lost entry, so that a gap is always at the start of one.
func (i *Inbox) fillPage(ctx context.Context, page *InboxPage, reader string, entries iter.Seq2[message.Delivery, error], limit pageLimit) error {
	for delivery, err := range entries {
		if err == nil {
			err = i.restoreBody(ctx, &delivery)
		}
		switch isLost := errors.Is(err, store.ErrCorrupt); {
		case isLost && len(page.Deliveries) > 0:
			page.HasMore = true
			return nil
		case isLost:
			page.HasGap, page.HasDamage = true, true
		case err != nil:
			return err
		case reader == logReader || (User{i.handheld, reader}).canSeeDelivery(delivery):
			if !limit.addMessage(delivery.Content) {
				page.HasMore = true
				return nil
			}
			page.Deliveries = append(page.Deliveries, delivery)
		}
		page.NextCursor = delivery.Cursor
	}
	return nil
}

// AcknowledgeInbox records that the user has had its entries up to cursor, so that a full inbox may delete them.
func (u User) AcknowledgeInbox(ctx context.Context, cursor uint64) error {
	return Reader{User: u}.AcknowledgeInbox(ctx, cursor)
}

// AcknowledgeInbox is User.AcknowledgeInbox, and also sets the acknowledgement of r.
func (r Reader) AcknowledgeInbox(ctx context.Context, cursor uint64) error {
	if err := r.User.sendPhoneReceipts(ctx, cursor, client.PhoneReceived); err != nil {
		return err
	}
	return r.User.Inbox.acknowledgeCursor(ctx, message.NameReader(r.User.Phone, r.Name), cursor)
}

// acknowledgeCursor returns once the acknowledgement is synced. It ignores the cursor of a disk that was rolled back.
func (i *Inbox) acknowledgeCursor(ctx context.Context, reader string, cursor uint64) error {
	return i.handheld.runUntilSynced(ctx, func(done func(error)) {
		isIssued := false
		i.member.Store.Prefetch(func() { isIssued = i.member.Messages.IsCursorIssued(cursor) }, func() {
			if isIssued {
				i.member.Messages.AcknowledgeDurably(reader, cursor, done)
			} else {
				done(nil)
			}
		})
	})
}

// visitBefore calls visit with the user's intact deliveries that have a cursor below before, newest first,
// until it returns false. It reads the disk outside the loop.
func (u User) visitBefore(ctx context.Context, before uint64, visit func(message.Delivery) bool) error {
	entries, err := callOnLoop(ctx, u.service, func() (iter.Seq2[message.Delivery, error], error) {
		return u.member.Messages.SelectInbox(max(before, 1)-1, true), nil
	})
	if err != nil {
		return err
	}
	for delivery, err := range entries {
		if err == nil {
			err = u.Inbox.restoreBody(ctx, &delivery)
		}
		if err != nil && !errors.Is(err, store.ErrCorrupt) {
			return err
		}
		if ctx.Err() != nil || err == nil && u.canSeeDelivery(delivery) && !visit(delivery) {
			break
		}
	}
	return ctx.Err()
}

// GetInboxTailCursor returns the cursor that precedes the newest count deliveries.
func (u User) GetInboxTailCursor(ctx context.Context, count int) (cursor uint64, err error) {
	err = u.visitBefore(ctx, math.MaxUint64, func(delivery message.Delivery) bool {
		count--
		if count < 0 {
			cursor = delivery.Cursor
		}
		return count >= 0
	})
	return cursor, err
}

// ListDeliveries returns a page of up to limit deliveries that match and have a cursor below before, newest first.
func (u User) ListDeliveries(ctx context.Context, before uint64, limit int, matches func(message.Delivery) bool) (selected []message.Delivery, hasMore bool, err error) {
	remaining := newPageLimit(limit)
	err = u.visitBefore(ctx, before, func(delivery message.Delivery) bool {
		if !matches(delivery) {
			return true
		}
		if hasMore = !remaining.addMessage(delivery.Content); !hasMore {
			selected = append(selected, delivery)
		}
		return !hasMore
	})
	return selected, hasMore, err
}
