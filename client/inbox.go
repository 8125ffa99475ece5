package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"
)

// ErrInboxGap is yielded by FollowInbox when the handheld no longer has the entries that follow the
// cursor. The iteration may be continued; it resumes at the first entry that the reader cannot have had.
var ErrInboxGap = errors.New("the inbox no longer holds the entries after this cursor; resuming at the next entry that it has")

// ErrInboxDamage is the ErrInboxGap of entries that were lost to a disk fault.
var ErrInboxDamage = fmt.Errorf("the handheld's disk is damaged: %w", ErrInboxGap)

// DeliveryFlag says why a message is beside the inbox's ordered list.
type DeliveryFlag string

// The flags.
const (
	FlagLate        DeliveryFlag = "late"         // later messages of its sender may have been shown already
	FlagEarly       DeliveryFlag = "early"        // an earlier message of its sender is missing
	FlagMaybeRepeat DeliveryFlag = "maybe_repeat" // a disk that the handheld has lost may have had it
)

// GetLabel returns the words in which to show f to a person. It is empty for the empty flag.
func (f DeliveryFlag) GetLabel() string {
	switch f {
	case FlagLate:
		return "arrived after later messages"
	case FlagEarly:
		return "earlier messages are missing"
	case FlagMaybeRepeat:
		return "may have been shown before"
	}
	return string(f)
}

// Delivery is a message in the recipient's inbox.
type Delivery struct {
	Cursor  uint64    `json:"cursor"` // ascends in inbox order and is not contiguous
	ID      string    `json:"id"`
	From    Contact   `json:"from"`
	To      []Contact `json:"to,omitempty"` // the persons of this handheld whom the sender named; empty for all
	Channel string    `json:"channel,omitempty"`
	Content
	SentAt     time.Time `json:"sent_at"` // by the sender's clock
	ReceivedAt time.Time `json:"received_at"`
	// IsRepeat marks the early copy of a mayday that waits behind its sender's other messages. The original follows in its turn.
	IsRepeat bool `json:"repeat,omitempty"`
	// IsSuperseded marks a repeat that follows a later mayday or cancellation of its sender, so it is not the sender's latest.
	IsSuperseded bool `json:"superseded,omitempty"`
	// Flag is set if the message cannot be put in its sender's order. It must be shown all the same.
	Flag DeliveryFlag `json:"flag,omitempty"`
	// WasEarly marks a message that has now taken its place in order. An earlier entry with the same ID has FlagEarly.
	WasEarly bool `json:"was_early,omitempty"`
	// MayBeRepeat marks a message that may be older than the handheld's disk, and that an earlier disk may have had if there was one.
	// Unlike FlagMaybeRepeat, it keeps no message out of the ordered list.
	MayBeRepeat bool `json:"maybe_repeat,omitempty"`
	// ResendOf is set if a handheld that this one has replaced, or the members before this one, were sent the message first.
	// It is the ID of that message, and SentAt is its time, so later messages of its sender may have been listed.
	ResendOf string `json:"resend_of,omitempty"`
}

// ResendLabel is shown with a delivery that has ResendOf.
const ResendLabel = "sent again, may be older than the messages above"

// GetShownTime returns the time at which the message was sent, or that of its arrival if the sender's clock is ahead.
func (d Delivery) GetShownTime() time.Time {
	if d.ReceivedAt.Before(d.SentAt) {
		return d.ReceivedAt
	}
	return d.SentAt
}

// IsDelayed reports whether the message arrived so long after it was sent that a person should be told.
func (d Delivery) IsDelayed() bool { return d.ReceivedAt.Sub(d.SentAt) > time.Minute }

// InboxQuery selects a part of the inbox.
type InboxQuery struct {
	After uint64        // start after this cursor; 0 is the oldest retained entry, or the acknowledged one of a named reader
	Tail  int           // if positive, start at the Tail newest entries instead
	Limit int           // 0 selects the handheld's default
	Wait  time.Duration // how long to wait for the first entry, at most 30 s
	// InlinesAttachments waits up to 10 s for the pictures of reports and photos, and puts them into the deliveries.
	InlinesAttachments bool
	// HasReadEarlier acknowledges every entry before the page, as AcknowledgeInbox does.
	HasReadEarlier bool
}

// InboxPage is a consecutive part of the inbox.
type InboxPage struct {
	Deliveries []Delivery `json:"deliveries"` // each message once, and in its sender's order
	Repeats    []Delivery `json:"repeats"`    // the entries with IsRepeat or a Flag
	NextCursor uint64     `json:"next_cursor"`
	HasGap     bool       `json:"gap"`         // see ErrInboxGap
	HasDamage  bool       `json:"damaged"`     // see ErrInboxDamage
	HasMore    bool       `json:"more"`        // a page ends at 1 MiB of bodies, even if it is shorter than the limit
	ReadCursor uint64     `json:"read_cursor"` // that the caller has acknowledged
}

// ListEntries returns Deliveries and Repeats together, in the order of their cursors.
func (p InboxPage) ListEntries() []Delivery {
	entries := slices.Concat(p.Deliveries, p.Repeats)
	slices.SortFunc(entries, func(a, b Delivery) int { return cmp.Compare(a.Cursor, b.Cursor) })
	return entries
}

// GetGapError returns ErrInboxDamage or ErrInboxGap if the page does not continue the requested cursor.
func (p InboxPage) GetGapError() error {
	switch {
	case p.HasDamage:
		return ErrInboxDamage
	case p.HasGap:
		return ErrInboxGap
	}
	return nil
}

// WithReader returns h for a program that keeps its own acknowledgement of the inbox under name. ReadInbox and FollowInbox
// continue there if their cursor is 0, and after a restore of the handheld.
func (h *Handheld) WithReader(name string) *Handheld {
	named := *h
	named.readerName = name
	return &named
}

// InboxAcknowledgement is the body of the request of AcknowledgeInbox.
type InboxAcknowledgement struct {
	Cursor uint64 `json:"cursor"`
	Reader string `json:"reader,omitempty"` // see Handheld.WithReader
}

// AcknowledgeInbox declares that the caller has had every entry up to cursor. A full inbox deletes only
// entries that all their readers have acknowledged, and takes no ordinary message until it can.
func (h *Handheld) AcknowledgeInbox(ctx context.Context, cursor uint64) error {
	_, err := h.client.requestBytes(ctx, call{method: http.MethodPost, path: h.path + "/inbox/acknowledge", value: InboxAcknowledgement{cursor, h.readerName}})
	return err
}

// ReadInbox returns one page of the inbox. Reading removes nothing.
func (h *Handheld) ReadInbox(ctx context.Context, query InboxQuery) (InboxPage, error) {
	values := url.Values{"wait": {min(query.Wait, longPollDuration).String()}, "read_earlier": {strconv.FormatBool(query.HasReadEarlier)}}
	if query.Tail > 0 {
		values.Set("tail", strconv.Itoa(query.Tail))
	} else if query.After > 0 {
		values.Set("after", strconv.FormatUint(query.After, 10))
	}
	if query.Limit != 0 {
		values.Set("limit", strconv.Itoa(query.Limit))
	}
	if h.readerName != "" {
		values.Set("reader", h.readerName)
	}
	if query.InlinesAttachments {
		values.Set("attachments", "inline")
	}
	return requestJSON[InboxPage](ctx, h.client, call{path: h.path + "/inbox", query: values})
}

// HistoryQuery selects the newest deliveries that precede a cursor.
type HistoryQuery struct {
	Before      uint64 // 0 starts at the newest delivery
	ContentType string // a content type or its beginning, such as "text/"; empty selects all
	Limit       int    // 0 selects the handheld's default
}

// DeliveryList is the body of a listing of the inbox's history.
type DeliveryList struct {
	HasMore    bool       `json:"more"`
	Deliveries []Delivery `json:"deliveries"`
	Repeats    []Delivery `json:"repeats"` // those that are newer than the last of Deliveries; they do not count against the limit
}

// ListDeliveries reads the inbox backwards, newest first. The last Cursor is the Before of the next page.
// A page ends at 1 MiB of bodies, so only an empty one is the last. It omits the repeats of maydays, and includes the entries with a Flag.
func (h *Handheld) ListDeliveries(ctx context.Context, query HistoryQuery) ([]Delivery, error) {
	values := url.Values{"content_type": {query.ContentType}}
	if query.Before != 0 {
		values.Set("before", strconv.FormatUint(query.Before, 10))
	}
	if query.Limit != 0 {
		values.Set("limit", strconv.Itoa(query.Limit))
	}
	list, err := requestJSON[DeliveryList](ctx, h.client, call{path: h.path + "/inbox/history", query: values})
	entries := append(list.Deliveries, slices.DeleteFunc(list.Repeats, func(entry Delivery) bool { return entry.IsRepeat })...)
	slices.SortFunc(entries, func(a, b Delivery) int { return cmp.Compare(b.Cursor, a.Cursor) })
	return entries, err
}

// FollowInbox yields every delivery after the cursor, in order and once, and then each new one. Between them it
// yields the repeats of maydays, which have IsRepeat, and the messages with a Flag. It waits out restarts of the handheld and outages; see WithOutageHandler.
// It ends after yielding an error other than ErrInboxGap, such as that of ctx or of an untrusted certificate.
// It acknowledges what it has yielded, unless the cursor
// skips an unacknowledged entry.
func (h *Handheld) FollowInbox(ctx context.Context, after uint64) iter.Seq2[Delivery, error] {
	return func(yield func(Delivery, error) bool) {
		for hasReadEarlier := false; ; {
			var page InboxPage
			err := h.RetryUntilAvailable(ctx, func(isRetry bool) (err error) {
				query := InboxQuery{After: after, Wait: longPollDuration, HasReadEarlier: hasReadEarlier}
				if isRetry { // the outage handler learns of the recovery at once
					query.Wait = 0
				}
				page, err = h.ReadInbox(ctx, query)
				return err
			})
			if err != nil {
				yield(Delivery{}, err)
				return
			}
			if page.HasGap && !yield(Delivery{}, page.GetGapError()) {
				return
			}
			for _, delivery := range page.ListEntries() {
				if !yield(delivery, nil) {
					return
				}
			}
			after, hasReadEarlier = page.NextCursor, hasReadEarlier || after <= page.ReadCursor
		}
	}
}
