package incident

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/mission/roster"
)

// The kinds of an incident, and the states that its senders give it.
const (
	KindMayday   = "mayday"
	KindSurvivor = "survivor"
	KindMarker   = "marker"
	KindMessage  = "message" // urgent text
	// KindReference holds what is known of a message that has not arrived: its responses, or its cancellation.
	KindReference = "reference"

	StateActive    = "active"
	StateCancelled = "cancelled" // a mayday that its sender cancelled, or a deleted marker
	StateWithdrawn = "withdrawn" // every survivor report of the incident is withdrawn
)

const (
	// maxIncidentMessages keeps the message IDs of a client.Response within a message to all hands.
	maxIncidentMessages = 50
	maxIncidentActions  = 200
)

// Sender identifies the author of a message.
type Sender struct {
	SenderID mesh.NodeID `json:"sender"`
	Callsign string      `json:"callsign"`
	Handheld string      `json:"handheld,omitempty"` // the callsign of a phone's handheld
	Address  string      `json:"address,omitempty"`
	Team     string      `json:"team,omitempty"`
}

func newSender(contact roster.Contact) Sender {
	return Sender{contact.ID, contact.Callsign, contact.Handheld, contact.Address(), contact.Team}
}

// GetContact returns the sender as roster knows it.
func (s Sender) GetContact(roster *roster.Roster) roster.Contact {
	if s.Address == s.SenderID.String() {
		return roster.GetContact(s.SenderID)
	}
	return roster.GetPhone(s.SenderID, s.Callsign)
}

// Incident is one rescuer's emergency, the sightings of one group of people, a marker or an urgent message.
// The incidents that a Log returns are shared and must not be modified.
type Incident struct {
	ID              string                `json:"id"`
	Kind            string                `json:"kind"`
	State           string                `json:"state"`
	Status          client.ResponseStatus `json:"status"`
	Verdict         client.Verdict        `json:"verdict,omitempty"`
	Assignee        string                `json:"assignee,omitempty"`
	AssigneeAddress string                `json:"assignee_address,omitempty"`
	Briefing        *Briefing             `json:"briefing,omitempty"`
	Sender
	Position       *client.Position `json:"position,omitempty"`
	At             *Point           `json:"at,omitempty"` // Position in the mission's frame
	PositionSource string           `json:"position_source,omitempty"`
	PositionAt     time.Time        `json:"position_at,omitzero"`      // when the position of a mayday or a message arrived
	SenderPosition *client.Position `json:"sender_position,omitempty"` // set while a mayday's sender is away from Position
	SenderStart    *client.Position `json:"sender_start,omitempty"`    // the sender's reported position at the time of the mayday
	TrackedAt      time.Time        `json:"tracked_at,omitzero"`       // the time of the sender's position report that last changed the incident
	Name           string           `json:"name,omitempty"`
	Text           string           `json:"text,omitempty"`
	LatestText     string           `json:"latest_text,omitempty"` // of the latest mayday; Text has those of all
	Marker         *client.Marker   `json:"marker,omitempty"`
	JobID          string           `json:"job_id,omitempty"`
	DetectionCount int              `json:"detection_count,omitempty"` // distinct people
	Confidence     float64          `json:"confidence,omitempty"`
	Probability    float64          `json:"probability,omitempty"` // of its most probable person, over all sightings
	Warnings       []string         `json:"warnings,omitempty"`
	HasThumbnail   bool             `json:"has_thumbnail,omitempty"`
	Maydays        []MaydayMessage  `json:"maydays,omitempty"` // in the order of sending; the cancellations, for a reference
	Sightings      []Sighting       `json:"sightings,omitempty"`
	Actions        []Action         `json:"actions,omitempty"`     // the deciding one is last; see summarizeActions
	MessageIDs     []string         `json:"message_ids,omitempty"` // oldest first; one for each of Sightings or Maydays
	IsAllHands     bool             `json:"all_hands,omitempty"`
	Channel        string           `json:"channel,omitempty"`  // of an urgent message
	IsImported     bool             `json:"imported,omitempty"` // the urgent message came in a snapshot
	// EndStates holds the client.Response.EndState that a command post has announced, by message ID.
	EndStates map[string]string `json:"end_states,omitempty"`
	Audience
	// IsDeletionPrivate and DeletionAddressees are the Audience of a marker's deletion alone.
	IsDeletionPrivate  bool        `json:"deletion_private,omitempty"`
	DeletionAddressees []Addressee `json:"deletion_addressees,omitempty"`
	IsDeletionDirected bool        `json:"deletion_directed,omitempty"` // the deletion did not go to all hands
	Copies             []TextCopy  `json:"copies,omitempty"`            // only on the handheld that sent the urgent message

	// TrackedReportIDs is the client.Response.TrackedReportIDs of its positions.
	TrackedReportIDs []string `json:"tracked_report_ids,omitempty"`
	// LaterMayday, on a command post, has the position of a later mayday of the sender that had other recipients. It has no text.
	LaterMayday *MaydayMessage `json:"later_mayday,omitempty"`

	// Edits is set if a marker's latest edit did not go to every person of a command post who got an earlier one. It has
	// the latest edit and then the latest for each such person, each with its own Audience. Only a catch-up reads it.
	Edits []*Incident `json:"edits,omitempty"`

	DeletedBy  mesh.NodeID `json:"deleted_by,omitempty"` // the sender of a marker's deletion
	Origin     string      `json:"origin,omitempty"`     // of a marker's latest edit; see NewOriginKey
	SentAt     time.Time   `json:"sent_at"`              // by the sender's clock
	ReceivedAt time.Time   `json:"received_at"`
	EndedAt    time.Time   `json:"ended_at,omitzero"`    // when the cancellation or the withdrawal arrived
	RepeatedAt time.Time   `json:"repeated_at,omitzero"` // the latest of those of Maydays
	Cursor     uint64      `json:"cursor"`               // of the inbox entry that last changed it
	Revision   uint64      `json:"revision"`             // ascends with every message that changes the log
	// Batch is set in a grouped listing if the incident stands for several. It is not stored.
	Batch *Batch `json:"batch,omitempty"`
}

// IsOpen reports whether neither the senders nor a command post have ended the incident.
func (i *Incident) IsOpen() bool { return i.State == StateActive && i.Status != client.ResponseClosed }

func (i *Incident) clone() *Incident {
	copied := *i
	copied.Sightings, copied.Actions, copied.MessageIDs = slices.Clone(i.Sightings), slices.Clone(i.Actions), slices.Clone(i.MessageIDs)
	copied.Maydays, copied.EndStates = slices.Clone(i.Maydays), maps.Clone(i.EndStates)
	return &copied
}

func (i *Incident) getLatestMessageID() string { return getLast(i.MessageIDs) }

// formatSubject describes the incident with the beginning of text, so that it fits a message to all hands.
func (i *Incident) formatSubject(text string) string {
	return i.prependTitle(fmt.Sprintf("%.200s", text))
}

func (i *Incident) prependTitle(text string) string {
	title := map[string]string{KindMayday: "Mayday", KindMessage: "Urgent message", KindSurvivor: FormatCount(i.DetectionCount, "possible survivor")}[i.Kind]
	return strings.TrimSuffix(fmt.Sprintf("%s from %s: %s", cmp.Or(title, "Marker"), FormatName(i.Callsign, i.Handheld), text), ": ")
}

// FormatName distinguishes the phones of different handhelds, which may have the same callsign.
func FormatName(callsign, handheld string) string {
	if handheld == "" {
		return callsign
	}
	return callsign + " (" + handheld + ")"
}

// FormatCount returns count with the singular or the plural of noun.
func FormatCount(count int, noun string) string {
	if count == 1 {
		return "1 " + noun
	}
	return fmt.Sprintf("%d %ss", count, noun)
}

// getLast returns the zero value for an empty slice.
func getLast[T any](items []T) (last T) {
	if len(items) > 0 {
		last = items[len(items)-1]
	}
	return last
}

// getUnion returns first followed by the items of second that it lacks. It modifies neither.
func getUnion[T comparable](first, second []T) []T {
	union := slices.Clone(first)
	for _, item := range second {
		if !slices.Contains(union, item) {
			union = append(union, item)
		}
	}
	return union
}
