// Package event defines the signed, immutable facts of the mission log, and who may read them.
// It does no I/O. See docs/incidents.md.
package event

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/mission/roster"
	"github.com/vuhara/swarmnet/internal/protocol/message"
)

// Kind selects how the fold reads an event. Replication depends only on Traits, Scopes and the links
// of an event, so a node stores and passes on a kind that it does not know.
type Kind string

// The kinds of roots.
const (
	KindMayday   Kind = "mayday"
	KindSighting Kind = "sighting"
	KindMessage  Kind = "message" // an urgent text or photo
	KindMarker   Kind = "marker"
	KindGround   Kind = "ground"   // searched ground
	KindPosition Kind = "position" // of a person who has an open mayday or urgent message
	KindTask     Kind = "task"     // one step of an assignment; see fold.TaskChange
)

// The kinds of status events.
const (
	KindAction       Kind = "action"
	KindUpdate       Kind = "update" // extends the assignment ActionID to further roots
	KindCancellation Kind = "cancel"
	KindWithdrawal   Kind = "withdraw" // of the sightings of its topic, or of the searched ground in Names
)

// Traits is a set of the flags below.
type Traits uint8

const (
	// Status marks an event that concerns the roots in its Names and its topic. Its header has no private
	// text, and everybody who may read one of those roots may have it.
	Status Traits = 1 << iota
	// Register marks an edit that replaces those of its topic, audience and Names that have a lower Clock.
	Register
	// Bulk marks an event that a repair transfers after all others.
	Bulk
	// End marks the deletion of a marker, the update of an incident that its senders have ended, and the pairing of a
	// renumbered person, which ends that person's use of the earlier callsign.
	End
	// Batch marks an action on the roots of several incidents.
	Batch
	// Returning marks an event of a phone that was paired as the same person, once its handheld has found that person's
	// PersonID. The earlier events of that phone have UnidentifiedPerson.
	Returning
)

// Event is the signed header of one fact. It must not be modified once it is signed.
type Event struct {
	ID     message.ID // of the message that first carried it
	Kind   Kind
	Traits Traits
	Phone  string // the author's phone, or empty for the owner of the handheld
	Team   string // the author's, at the time
	SentAt time.Time
	// PersonID tells the holders of Phone apart, because a lost disk can give one callsign to two persons. It is zero
	// for the owner, for a phone that an earlier release has paired, and in the kinds that do not need it.
	PersonID uint64
	// Clock is a Lamport time. That of an action exceeds those of the actions on its roots that its author had.
	// That of any other event exceeds those of its topic, and is at least SentAt in Unix milliseconds.
	Clock uint64
	// Scopes lists who may read the body. Only an assignment adds to them.
	Scopes []Scope
	// Key is the job ID of a sighting or a withdrawal, the UID of a marker, or the Record.Origin of a mayday.
	// That of a cancellation or a position is empty, or the address of a mayday from a handheld that its author has replaced.
	Key string
	// Names lists the roots of a status event. A mayday or a cancellation names the latest earlier mayday of each of
	// its author's runs, a position names the open roots that it follows, and a copy of a sighting names the original.
	Names []message.ID
	// Except lists the maydays that a cancellation leaves open, or those among the Names of a mayday that its author knew an action to leave open.
	Except []message.ID
	// PositionID is the KindPosition that a status event's author had for the incident, or zero.
	PositionID message.ID
	Decision
	ContentType, Channel string // of the message
	BodyHash             []byte // empty for an event without a body
	// Witness is the signer of an event that stands for a message of an earlier release, and otherwise zero.
	Witness mesh.NodeID
}

// Decision is the part of an action or an update that is not private.
type Decision struct {
	Status          client.ResponseStatus
	Verdict         client.Verdict
	Assignee        string
	AssigneeAddress string
	ActionID        message.ID // of an update
	// TeamChangeCount is set for an assigned team. A handheld that knows of fewer changes does not give it a private body.
	TeamChangeCount int
	// NoticeDigest identifies what the event's message has told the assignee. That of a KindMove is its content, and
	// that of a marker's edit is set if a KindMove follows it.
	NoticeDigest string
}

// Record is an event as one handheld has it.
type Record struct {
	Event
	Signed []byte // the encoding of Event, and its signature
	Body   []byte // nil unless this handheld has received it

	// The remaining fields are local, and no other handheld learns them.
	ReceivedAt time.Time
	RepeatedAt time.Time // the sending time of the repeat that brought a mayday
	Cursor     uint64    // ascends with each arrival, by delivery or by repair, and is at least InboxCursor
	// InboxCursor is that of the delivery that brought the event, or else follows the inbox's last one at the time.
	InboxCursor uint64
	// IsAddressed is set if its own message has brought it. This handheld may read it even if its roster does not show that yet.
	IsAddressed bool
	Origin      string // names the gateway's client that caused an own event
	// ImportedScopes and ImportedBody are those that this handheld has attested, if Event is another signer's version of
	// the same message. Each witness knew only a part of the addressees and the texts, so no version may replace what another has stored.
	ImportedScopes []Scope
	ImportedBody   []byte // nil if it equals Body
}

// GetShownBody returns the body that the fold reads. That of a root is the one that this handheld has stored itself.
// Assignees and posts must agree on an action and a position, so for those it only stands in for a missing Body.
func (r *Record) GetShownBody() []byte {
	if r.ImportedBody == nil || r.Body != nil && (r.Has(Status) || r.Kind == KindPosition) {
		return r.Body
	}
	return r.ImportedBody
}

// Has reports whether the event has one of traits.
func (e *Event) Has(traits Traits) bool { return e.Traits&traits != 0 }

// GetAuthor returns the handheld that sent the event.
func (e *Event) GetAuthor() mesh.NodeID { return e.ID.Sender.ID }

// GetSigner returns the handheld whose key has signed the event.
func (e *Event) GetSigner() mesh.NodeID { return cmp.Or(e.Witness, e.GetAuthor()) }

// GetAddress returns the address of the author.
func (e *Event) GetAddress() string {
	return roster.Contact{ID: e.GetAuthor(), Phone: e.Phone}.Address()
}

// CoversPerson reports whether the author of e has also sent the events with its address and personID.
func (e *Event) CoversPerson(personID uint64) bool {
	return personID == e.PersonID || personID == UnidentifiedPerson && e.Has(Returning)
}

// HashBody returns the Event.BodyHash of body.
func HashBody(body []byte) []byte {
	digest := sha256.Sum256(body)
	return digest[:]
}

// MatchesBody reports whether body is that of the event.
func (e *Event) MatchesBody(body []byte) bool { return bytes.Equal(e.BodyHash, HashBody(body)) }

// GetMaydayTopic returns the topic of the maydays and cancellations of the person at address.
func GetMaydayTopic(address string) string { return "mayday/" + address }

// GetMaydayAddress returns the address whose maydays a mayday, a cancellation or a position concerns.
func (e *Event) GetMaydayAddress() string {
	if e.IsInherited() {
		return e.Key
	}
	return e.GetAddress()
}

// IsInherited reports whether the event concerns the maydays of a handheld that its author has replaced.
func (e *Event) IsInherited() bool {
	return (e.Kind == KindCancellation || e.Kind == KindPosition) && e.Key != ""
}

// GetPositionTopic returns the topic of the positions of the person at address.
func GetPositionTopic(address string) string { return "position/" + address }

// GetTopic returns the name of the group of events that are folded together, or "". It derives from the
// author where that matters, so only a handheld withdraws what it has sent, and only it or its replacement cancels.
func (e *Event) GetTopic() string {
	switch e.Kind {
	case KindMayday, KindCancellation:
		return GetMaydayTopic(e.GetMaydayAddress())
	case KindPosition:
		return GetPositionTopic(e.GetMaydayAddress())
	case KindMove:
		return fmt.Sprintf("%s/%s", KindMarker, e.Key)
	case KindSighting, KindWithdrawal:
		return fmt.Sprintf("job/%s/%s", e.GetAuthor(), e.Key)
	}
	if e.Key == "" && e.Kind != KindMarker {
		return ""
	}
	return fmt.Sprintf("%s/%s", e.Kind, e.Key)
}

// ListSubjects returns the roots that a status event names, apart from those of its topic.
func (e *Event) ListSubjects() []message.ID {
	switch {
	case !e.Has(Status) || e.Kind == KindCancellation:
		return nil
	case e.PositionID == message.ID{}:
		return e.Names
	}
	return append(slices.Clip(e.Names), e.PositionID)
}

// IsDecision reports whether the event is an action or an update.
func (e *Event) IsDecision() bool { return e.Kind == KindAction || e.Kind == KindUpdate }

// Grants reports whether the decision e gives its assignee a root whose highest action is winner, which may be nil.
// An update does until a later action: a root may have joined an incident that another root's action decides.
// No action ends the grant of a position, which several incidents share.
func (e *Event) Grants(root message.ID, winner *Record) bool {
	isCurrent := winner == nil || root == e.PositionID || winner.ID == e.ID || e.Kind == KindUpdate && e.Clock >= winner.Clock
	return isCurrent && e.AssigneeAddress != "" && e.Status != client.ResponseClosed
}

// Cancels reports whether the event is a cancellation that ends mayday.
func (e *Event) Cancels(mayday *Event) bool {
	return e.Kind == KindCancellation && e.CoversPerson(mayday.PersonID) && !slices.Contains(e.Except, mayday.ID) && slices.ContainsFunc(e.Names, func(latest message.ID) bool {
		return latest.Sender == mayday.ID.Sender && latest.Sequence >= mayday.ID.Sequence
	})
}

// CompareIDs gives an order that is the same on every handheld.
func CompareIDs(a, b message.ID) int {
	return cmp.Or(cmp.Compare(a.Sender.ID, b.Sender.ID), cmp.Compare(a.Sender.Incarnation, b.Sender.Incarnation), cmp.Compare(a.Sequence, b.Sequence))
}

// Compare orders two events by Clock, then decisions as client.Response.Compare does, and then by ID.
// An update has the position of its action.
func Compare(a, b *Event) int {
	return cmp.Or(cmp.Compare(a.Clock, b.Clock), client.Response{Status: a.Status}.Compare(client.Response{Status: b.Status}),
		CompareIDs(cmp.Or(a.ActionID, a.ID), cmp.Or(b.ActionID, b.ID)), CompareIDs(a.ID, b.ID))
}
