package client

import (
	"cmp"
	"slices"
	"strings"
	"time"
)

// ContentTypeResponse is the content type of a Response.
const ContentTypeResponse = "application/vnd.swarmnet.response+json"

// ResponseStatus is how far the command post has handled a mayday or a survivor report.
type ResponseStatus string

// The values of ResponseStatus. No Response carries ResponseNew.
const (
	ResponseNew          ResponseStatus = "new"
	ResponseAcknowledged ResponseStatus = "acknowledged"
	ResponseAssigned     ResponseStatus = "assigned"
	ResponseClosed       ResponseStatus = "closed"
)

// Verdict is the commander's judgment of a survivor report's pictures.
type Verdict string

// The values of Verdict. It is empty until the pictures are judged.
const (
	VerdictPerson    Verdict = "person"
	VerdictNotPerson Verdict = "not_person"
)

// Response is a command post's action on a mayday, a survivor report or an urgent message. It counts
// only if its sender is a command post. Of the responses that name a message, the last in the order of Compare
// gives its status and assignee; the message ID breaks a tie.
type Response struct {
	// MessageIDs names the maydays, the survivor reports or the urgent message of one incident, oldest first.
	// The closure of a batch names those of many incidents.
	MessageIDs []string `json:"message_ids"`
	// Sequence exceeds that of every response to the incident that the command post had when it acted.
	// A change of the assignee raises it to a multiple of 65,536, and the confirmation of a person to one of 256.
	Sequence uint32         `json:"sequence,omitempty"`
	Status   ResponseStatus `json:"status"`
	Assignee string         `json:"assignee,omitempty"` // a callsign or a team name
	// AssigneeAddress is a Contact.Address, or AddressTeamPrefix and a team name.
	AssigneeAddress string  `json:"assignee_address,omitempty"`
	Text            string  `json:"text,omitempty"` // the command post's answer
	Verdict         Verdict `json:"verdict,omitempty"`
	// Operator names the person at the command post, as that person has entered it.
	Operator string `json:"operator,omitempty"`
	// RequestDigest identifies the HTTP request that caused the response, if that had an idempotency key.
	RequestDigest string `json:"request_digest,omitempty"`
	// IsUpdate marks a response that is no action: it only tells the assignee that the fields below have changed.
	IsUpdate bool `json:"update,omitempty"`
	// ActionID is the message ID of the response whose assignment an update concerns. A response that has it
	// and is no update is a copy of that one, and counts under that ID.
	ActionID string `json:"action_id,omitempty"`
	// TeamChangeCount is set for an assigned team. It is the number of the mission's team changes that the command post knew.
	TeamChangeCount int `json:"team_change_count,omitempty"`
	// IsMayday is set if the response has an assignee and MessageIDs names maydays.
	IsMayday bool `json:"mayday,omitempty"`
	// The remaining fields describe the incident to an assignee that did not receive it.
	Subject        string    `json:"subject,omitempty"`
	Position       *Position `json:"position,omitempty"`
	PositionSource string    `json:"position_source,omitempty"`
	SenderPosition *Position `json:"sender_position,omitempty"` // set if the sender is no longer at Position
	EndState       string    `json:"end_state,omitempty"`       // "cancelled" or "withdrawn" once the sender has ended the incident
	// TrackedAt is the time, by the sender's clock, of the fix that last changed the positions.
	TrackedAt time.Time `json:"tracked_at,omitzero"`
}

// Compare orders two responses by Sequence. Of two that command posts sent without knowing of each other,
// an assignment follows an acknowledgement, which follows a closure, so that the incident stays open.
func (r Response) Compare(other Response) int {
	ranks := []ResponseStatus{ResponseClosed, ResponseNew, ResponseAcknowledged, ResponseAssigned}
	return cmp.Or(cmp.Compare(r.Sequence, other.Sequence), slices.Index(ranks, r.Status)-slices.Index(ranks, other.Status))
}

// String returns the response as a line of chat.
func (r Response) String() string {
	if r.EndState != "" && (r.IsUpdate || r.Status != ResponseClosed) {
		return strings.TrimSpace(r.Subject + ": " + r.EndState + " by its sender. " + r.Assignee + " can stop. " + r.Text)
	}
	text := r.Subject + ": " + string(r.Status)
	if r.Assignee != "" {
		text += " (" + r.Assignee + ")"
	}
	if r.Position != nil {
		text += ", at " + r.Position.String()
	}
	if r.SenderPosition != nil {
		text += "; the sender is now at " + r.SenderPosition.String()
	}
	if r.Text != "" {
		text += ". " + r.Text
	}
	return text
}
