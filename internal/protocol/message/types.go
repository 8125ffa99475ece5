// Package message delivers messages between handhelds in the order of each sending person and without duplicates.
// Endpoint is the handheld's side and Custodian is the drone's side.
//
// Order rests on one rule: a message names, for each recipient, the latest earlier message of its
// sender that this recipient is not known to have, and the recipient delivers it only after that
// predecessor. A drone takes a message only if its predecessors are stored, delivered or on that drone, so
// every message in custody can be delivered without its sender.
//
// Deletion rests on another: a holder gives up a message only for a receipt that names it. See span.
package message

import (
	"errors"
	"fmt"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/store"
)

// Limits of a Request.
const (
	MaxBodyBytes           = 48 << 10
	MaxAllHandsBodyBytes   = 4 << 10
	MaxRecipientPhones     = 64
	MaxChannelBytes        = 64
	MaxContentTypeBytes    = 128
	MaxIdempotencyKeyBytes = 255
)

// AllHands is the channel that addresses every other handheld of the mission.
const AllHands = "all"

var (
	// ErrInvalidRequest is wrapped by the error for a request outside the limits.
	ErrInvalidRequest = errors.New("invalid message request")
	// ErrKeyConflict reports an idempotency key that was used for a different request.
	ErrKeyConflict = errors.New("idempotency key belongs to a different message request")
	// ErrOutboxFull is wrapped by the error for a request that the outbox has no capacity for.
	ErrOutboxFull = errors.New("outbox is full")
	// ErrRevoked reports that this handheld has been revoked.
	ErrRevoked = errors.New("this handheld is revoked and can no longer send or receive")
	// ErrRecipientRevoked is wrapped by the error for a request that names a revoked handheld.
	ErrRecipientRevoked = errors.New("recipient is revoked")
)

// ID identifies a message across all handhelds and restarts. Each person of a handheld sends under an
// incarnation number of their own, so a stream never mixes persons. Sequence numbers start at 1 and ascend in send order.
type ID struct {
	Sender   mesh.Peer
	Sequence uint64
}

// String returns the text form, such as "m-h12-9f86d081884c7d65-3".
func (id ID) String() string {
	return mesh.FormatItemID("m", id.Sender, id.Sequence)
}

// ParseID is the inverse of ID.String.
func ParseID(text string) (ID, error) {
	if sender, sequence, isValid := mesh.ParseItemID("m", text); isValid {
		return ID{sender, sequence}, nil
	}
	return ID{}, fmt.Errorf("invalid message ID %q: expected a form such as m-h12-9f86d081884c7d65-3", text)
}

// Content is the part of a message that only its sender and recipients can read.
type Content struct {
	// Channel is empty for a direct message, AllHands, or the name of the team that Recipients lists.
	Channel     string
	ContentType string // a media type; empty means text/plain
	Body        []byte // must not be modified
	Urgent      bool
	// SenderPhone is the callsign of the sender's phone that wrote the message, or empty.
	SenderPhone string
	// RecipientPhones restricts the message, on each handheld that it names, to these persons.
	RecipientPhones []Phone
	// NamedPhones were addressed by name, and their handhelds also as part of a group. They restrict nothing.
	NamedPhones []Phone
	// IsRepeat marks the repeat of a message that its recipient also gets; see Request.BuildRepeatBody. Send ignores it.
	IsRepeat bool
	// Event holds the signed records of the mission log that the message carries, or is empty. It must not be modified.
	Event []byte
}

// Phone is a phone that is paired with a handheld or, with an empty Callsign, its owner.
type Phone struct {
	Handheld mesh.NodeID
	Callsign string
}

// Request describes a message to send.
type Request struct {
	Content
	// Recipients lists at least one handheld, and is empty for AllHands. Repeated entries count
	// once. The sender may be among them.
	Recipients     []mesh.NodeID
	IdempotencyKey string // optional
	// MayDuplicate sends the message even if the disk cannot say whether IdempotencyKey was used. It is not stored.
	MayDuplicate bool
	// Address, if set, is the text from which the recipients were resolved. A request that is repeated with
	// its key must have the same Address, whoever that names by then.
	Address string
	// IncludesSender makes the sender a recipient of an AllHands message, for its paired phones.
	IncludesSender bool
	// BuildRepeatBody, if set, returns the body of a repeat: a second message, to the recipients that are far behind
	// in the sender's stream. Repeats have a stream of their own, so they wait for no backlog.
	BuildRepeatBody func(original ID) []byte
	// Groups lists the addressed groups: "command-post", or "team:" and a team's name. It is not stored.
	Groups []string
	// BuildEvent, if set, returns Content.Event once the message has its ID, and further operations for the write of the message.
	// If the event needs more than maxBytes, it has no effect, and returns the result of NewOversizeError.
	BuildEvent func(id ID, sentAt time.Time, maxBytes int) ([]byte, []store.Operation, error)

	isNotice bool // of a revocation or a loss, which no quota may refuse
}

// State is a message's position in pending → rejected, or pending → queued → stored → delivered.
// A revoked handheld ceases to be a recipient. Stored is skipped when the message is
// delivered while custody is refused or more than a second late.
type State string

// The message states.
const (
	Pending   State = "pending"   // not yet on the sender's disk
	Rejected  State = "rejected"  // the sender's disk refused it, every copy is lost, it cannot be sent, or the sender or all other recipients were revoked
	Queued    State = "queued"    // on the sender's disk
	Stored    State = "stored"    // acknowledged: on two drones, like every earlier message to its recipients
	Delivered State = "delivered" // on the disk of every recipient
)

// IsFinal reports whether a message stays in this state.
func (s State) IsFinal() bool { return s == Delivered || s == Rejected }

// Status is a snapshot of a message in the sender's outbox. Its slices must not be modified.
type Status struct {
	ID ID
	Request
	SentAt         time.Time
	State          State
	Drones         [2]mesh.NodeID // the drones that synced the message; set from Stored on
	CopyCount      int            // the most drones that have confirmed it at once: 0, 2 or 3
	Audience       []mesh.NodeID  // every recipient, also of an AllHands message, ascending
	RecipientCount int            // of those that were not revoked before they got the message
	Revoked        []mesh.NodeID  // the recipients that were
	Undelivered    []mesh.NodeID  // the recipients whose receipt has not arrived, ascending
	Abandoned      []mesh.NodeID  // those of Undelivered for which no copy is left
	IsUnsendable   bool           // it is Abandoned because it fits no datagram or cannot be sealed
	Detail         string         // the cause of Rejected, or of the latest refusal by a drone
	Carriers       []mesh.NodeID  // the other handhelds that have synced a Queued message, to give it to a drone
	RepeatState    State          // of this message's repeat while that is undelivered, and otherwise empty
}

// Flag says why an inbox entry is beside the ordered list. The entries without one are in their senders' order, and each has another ID.
type Flag string

// The flags.
const (
	FlagLate        Flag = "late"         // the list may already have later messages of its sender
	FlagEarly       Flag = "early"        // an earlier message of its sender is missing
	FlagMaybeRepeat Flag = "maybe_repeat" // a disk that this handheld has lost may have had it
)

// Delivery is a message in the recipient's inbox.
type Delivery struct {
	// Cursor ascends in inbox order, is not contiguous, and is below 2^53.
	Cursor uint64
	ID     ID
	Content
	SentAt     time.Time // by the sender's clock
	ReceivedAt time.Time
	Flag       Flag
	// WasEarly marks the second entry of a message, with which it joins the list. The first has FlagEarly.
	WasEarly bool
	// MayBeRepeat marks an entry without FlagMaybeRepeat that an earlier disk may have had, although no receipt shows that.
	// It stays in the list, because a first delivery looks the same.
	MayBeRepeat bool
	// IsSuperseded marks a repeat that follows a later mayday or cancellation of its author, or a repeat of that.
	IsSuperseded bool
	// PredatesDisk marks a message whose age shows that it was sent before the first start on this blank or restored disk.
	PredatesDisk bool
	// IsCompacted marks an entry that waits only for optional readers. It may lack Body; see Endpoint.SetOptionalReaders.
	IsCompacted bool

	previousCursor uint64    // of the entry before it; 0 if there is none or it is unknown
	senderRun      senderRun // not stored
}
