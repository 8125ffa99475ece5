package client

import (
	"context"
	"encoding/json"
	"net/http"
	"net/url"
	"strconv"
	"time"
)

// Addresses with a fixed meaning. Any other address is a callsign, a handheld ID or a team name.
const (
	AddressAllHands    = "all"
	AddressCommandPost = "command-post"
	AddressOwnTeam     = "team"
	// AddressTeamPrefix precedes a team name that is also a callsign.
	AddressTeamPrefix = "team:"
)

// ContentTypeBuiltInPrefix begins the content types that swarmnet defines; see IsBuiltInType.
const ContentTypeBuiltInPrefix = "application/vnd.swarmnet."

// ContentTypeInternalPrefix begins the content types of the messages that handhelds exchange for their own
// purposes. No client can send or read them.
const ContentTypeInternalPrefix = ContentTypeBuiltInPrefix + "internal."

// MessageState is a message's position in queued → stored → delivered.
type MessageState string

// The message states.
const (
	MessagePending   MessageState = "pending"   // not yet on the sender's disk
	MessageRejected  MessageState = "rejected"  // the sender's disk refused it, every copy is lost, or all its recipients were revoked
	MessageQueued    MessageState = "queued"    // on the sender's disk
	MessageStored    MessageState = "stored"    // on two drones; delivery no longer needs the sender
	MessageDelivered MessageState = "delivered" // on the disk of every recipient handheld; see Message.Phones
)

// Content is the payload of a message. Exactly one of Text, Data and Bytes is set.
type Content struct {
	// ContentType defaults to text/plain, application/json or application/octet-stream.
	ContentType string          `json:"content_type,omitempty"`
	Text        string          `json:"text,omitempty"`
	Data        json.RawMessage `json:"data,omitempty"`
	Bytes       []byte          `json:"bytes,omitempty"`
	Urgent      bool            `json:"urgent"`
	// Attachment names the full picture of a photo that exceeded a message. Bytes is then its thumbnail. The
	// handheld sets it; see Handheld.GetAttachment.
	Attachment string `json:"attachment,omitempty"`
	// OriginalSize is the size in pixels from which a photo was reduced, such as "4960x3508". The handheld sets it, unless the client has.
	OriginalSize string `json:"original_size,omitempty"`
}

// MessageRequest describes a message to send.
type MessageRequest struct {
	To []string `json:"to"`
	Content
	// KnownMaydayIDs, unless it is nil, makes a mayday's cancellation end only these messages. The handheld then sets
	// Mayday.Except to the sender's other open maydays.
	KnownMaydayIDs []string `json:"known_mayday_ids,omitzero"`
	// IncludesGuests sends a message to a team also to the outsiders who have recently written to that team.
	IncludesGuests bool `json:"include_guests,omitempty"`

	IdempotencyKey string `json:"-"` // generated if empty
}

// Message is a snapshot of a message in the sender's outbox.
type Message struct {
	ID          string       `json:"id"`
	State       MessageState `json:"state"`
	Explanation string       `json:"explanation"` // the state in English
	From        Contact      `json:"from"`
	Channel     string       `json:"channel,omitempty"` // a team name or "all"; empty for a direct message
	Recipients  []Contact    `json:"recipients"`        // empty for "all"
	Content
	SentAt time.Time `json:"sent_at"`
	Drones []string  `json:"drones,omitempty"` // the two drones that stored it
	// CopyCount is the most drones that have held the message at once: 0, 2 once it is stored, or 3 once it has waited.
	CopyCount        int `json:"copies"`
	RecipientCount   int `json:"recipient_count"`
	UndeliveredCount int `json:"undelivered_count"`
	// Undelivered lists the recipients whose receipt has not arrived. A listing of messages cuts it to 20.
	Undelivered []Contact `json:"undelivered"`
	// Carriers lists the handhelds that have saved a queued urgent message, and will give it to the first drone that they meet.
	Carriers []Contact `json:"carriers,omitempty"`
	// Revoked lists the recipients that were revoked before they got the message. See ResendMessage.
	Revoked []Contact `json:"revoked,omitempty"`
	// Phones lists the phones that the message names, and those that have confirmed it as an answer or an assignment.
	Phones []PhoneReceipt `json:"phones,omitempty"`
}

// MessageList is the body of an outbox listing.
type MessageList struct {
	Messages []Message `json:"messages"`
	HasMore  bool      `json:"more"`
}

// SendMessage returns as soon as the message is on the handheld's disk. From then on the handheld
// delivers it, across restarts and lost coverage.
func (h *Handheld) SendMessage(ctx context.Context, request MessageRequest) (Message, error) {
	return requestJSON[Message](ctx, h.client, call{
		method: http.MethodPost, path: h.path + "/messages",
		value: request, idempotencyKey: request.IdempotencyKey,
	})
}

// ResendMessage sends a message again, to the handhelds that now have the callsigns of its revoked recipients.
func (h *Handheld) ResendMessage(ctx context.Context, id string) (Message, error) {
	return requestJSON[Message](ctx, h.client, call{method: http.MethodPost, path: h.path + "/messages/" + url.PathEscape(id) + "/resend"})
}

// GetMessage returns the current state of a sent message.
func (h *Handheld) GetMessage(ctx context.Context, id string) (Message, error) {
	return requestJSON[Message](ctx, h.client, call{path: h.path + "/messages/" + url.PathEscape(id)})
}

// AwaitMessage blocks until a sent message has reached until, which is MessageStored or MessageDelivered.
func (h *Handheld) AwaitMessage(ctx context.Context, id string, until MessageState) (Message, error) {
	query := url.Values{"wait": {longPollDuration.String()}, "until": {string(until)}}
	for {
		sent, err := requestJSON[Message](ctx, h.client, call{path: h.path + "/messages/" + url.PathEscape(id), query: query})
		if err != nil || sent.State == until || sent.State == MessageDelivered || sent.State == MessageRejected {
			return sent, err
		}
	}
}

// ListMessages returns up to limit sent messages, newest first.
func (h *Handheld) ListMessages(ctx context.Context, limit int) (messages []Message, err error) {
	for query := (url.Values{}); ; query.Set("before", messages[len(messages)-1].ID) {
		query.Set("limit", strconv.Itoa(min(limit-len(messages), MaxPageLimit)))
		page, err := requestJSON[MessageList](ctx, h.client, call{path: h.path + "/messages", query: query})
		messages = append(messages, page.Messages...)
		if err != nil || !page.HasMore || len(messages) >= limit {
			return messages, err
		}
	}
}
