package fold

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/mission/roster"
	"github.com/vuhara/swarmnet/internal/protocol/message"
)

// The kinds of an incident, and the states that its senders give it.
const (
	KindMayday   = "mayday"
	KindSurvivor = "survivor"
	KindMarker   = "marker"
	KindSector   = "sector"  // a marker with an outline
	KindMessage  = "message" // urgent text or photo
	// KindReference is an assignment of which no root has arrived.
	KindReference = "reference"

	StateActive    = "active"
	StateCancelled = "cancelled" // a mayday that its sender cancelled, or a deleted marker
	StateWithdrawn = "withdrawn" // every survivor report of the incident is withdrawn
)

const (
	// MaxIncidentMessages keeps the message IDs of a client.Response within a message to all hands.
	MaxIncidentMessages = 50
	maxIncidentActions  = 200
	// maxUngrantedCount bounds the unlisted maydays of one update. Further updates name the others.
	maxUngrantedCount = 200
)

// Sender identifies the author of a message.
type Sender struct {
	SenderID mesh.NodeID `json:"sender"`
	Callsign string      `json:"callsign"`
	Handheld string      `json:"handheld,omitempty"` // the callsign of a phone's handheld
	Address  string      `json:"address,omitempty"`
	Team     string      `json:"team,omitempty"`
}

// GetContact returns the sender as roster knows it.
func (s Sender) GetContact(roster *roster.Roster) roster.Contact {
	if s.Address == s.SenderID.String() {
		return roster.GetContact(s.SenderID)
	}
	return roster.GetPhone(s.SenderID, s.Callsign)
}

// Incident is one rescuer's emergency, the sightings of one group of people, a marker or an urgent message.
// It is derived from events and never sent. The incidents that a log returns are shared and must not be modified.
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
	PositionAt     time.Time        `json:"position_at,omitzero"`      // when the position of a mayday or a message was taken or arrived
	SenderPosition *client.Position `json:"sender_position,omitempty"` // set while a mayday's sender is away from Position
	SenderStart    *client.Position `json:"sender_start,omitempty"`    // the sender's reported position at the time of the mayday
	TrackedAt      time.Time        `json:"tracked_at,omitzero"`       // of the sender's position that last changed the incident
	Name           string           `json:"name,omitempty"`
	Text           string           `json:"text,omitempty"`
	LatestText     string           `json:"latest_text,omitempty"` // of the latest mayday; Text has those of all
	Marker         *client.Marker   `json:"marker,omitempty"`
	JobID          string           `json:"job_id,omitempty"`
	DetectionCount int              `json:"detection_count,omitempty"` // distinct people
	Confidence     float64          `json:"confidence,omitempty"`
	Probability    float64          `json:"probability,omitempty"` // of its most probable person, over all sightings
	Rank           float64          `json:"rank,omitempty"`        // replaces Probability in the order of review if a person recurs in neighboring frames
	Warnings       []string         `json:"warnings,omitempty"`
	HasThumbnail   bool             `json:"has_thumbnail,omitempty"`
	Maydays        []MaydayMessage  `json:"maydays,omitempty"`     // in the order of sending
	Sightings      []Sighting       `json:"sightings,omitempty"`   // in the order of arrival
	Actions        []Action         `json:"actions,omitempty"`     // the deciding one is last
	MessageIDs     []string         `json:"message_ids,omitempty"` // one for each of Sightings or Maydays
	IsAllHands     bool             `json:"all_hands,omitempty"`
	Channel        string           `json:"channel,omitempty"` // of an urgent message
	// Readers lists the phones of this handheld that may see the incident, with "" for the owner. Nil means all.
	Readers    []string  `json:"readers,omitempty"`
	IsPrivate  bool      `json:"private,omitempty"` // its messages did not go to the command posts as a group
	Origin     string    `json:"origin,omitempty"`  // of a marker's latest edit; see event.Record
	SentAt     time.Time `json:"sent_at"`           // by the sender's clock
	ReceivedAt time.Time `json:"received_at"`
	EndedAt    time.Time `json:"ended_at,omitzero"`    // when the cancellation or the withdrawal arrived
	RepeatedAt time.Time `json:"repeated_at,omitzero"` // the latest of those of Maydays
	Cursor     uint64    `json:"cursor"`               // the highest event.Record.Cursor of its roots, actions and ends; a log may raise it
	Revision   uint64    `json:"revision"`             // ascends with every change of the log; the fold leaves it zero
	// RemovedBy is set for a deleted marker.
	RemovedBy *Remover `json:"removed_by,omitempty"`
	// Batch is set in a grouped listing if the incident stands for several. It is not stored.
	Batch *Batch `json:"batch,omitempty"`

	Detail `json:"-"`
}

// Detail is the part of an Incident that no client sees.
type Detail struct {
	// RootIDs lists the incident's roots that MessageIDs omits.
	RootIDs []string `json:"root_ids,omitempty"`
	// EndSentAt is Incident.EndedAt by the clock of the author of that end.
	EndSentAt time.Time `json:"end_sent_at,omitzero"`
	// PersonID is the event.Event.PersonID of the sender of a mayday or an urgent message.
	PersonID uint64 `json:"person_id,omitempty"`
	// MaydayReaders holds, by message ID, the readers of the maydays, sightings, edits and answers that have fewer than the incident.
	MaydayReaders map[string][]string `json:"mayday_readers,omitempty"`
	// MarkerEdits is set if not every reader may read the shown edit of a marker. It begins with that one, and descends.
	MarkerEdits []MarkerEdit `json:"marker_edits,omitempty"`
	// PositionID is the position event that gives Position or SenderPosition.
	PositionID message.ID `json:"position_id,omitzero"`
	// IsPositionReported is set if Position is from a position report, which a log adds to the result of the fold.
	IsPositionReported bool `json:"position_reported,omitempty"`
	// LocatedClock is the event.Event.Clock of the mayday that gives Position, or of the urgent message.
	LocatedClock uint64 `json:"located_clock,omitempty"`
	// IsGranted is set if the deciding action and its updates name all of MessageIDs, PositionID, and each private mayday of RootIDs.
	IsGranted bool `json:"granted,omitempty"`
	// UngrantedIDs lists the first of those of RootIDs that they do not name.
	UngrantedIDs []message.ID `json:"ungranted_ids,omitempty"`
	// UnnamedIDs lists, on a command post, the roots whose other readers need an extension of the deciding action.
	UnnamedIDs []message.ID `json:"unnamed_ids,omitempty"`
	// ExtensionIDs holds the extensions of each assignment, by its ID. The sixth release names one in its answers to the task.
	ExtensionIDs map[string][]string `json:"extension_ids,omitempty"`
	// NoticeDigests holds those of the deciding action and its updates.
	NoticeDigests []string `json:"notice_digests,omitempty"`
	// TeamChangeCount is that of the deciding action.
	TeamChangeCount int `json:"team_change_count,omitempty"`
	// AssignedPosition is where the deciding action has sent its assignee.
	AssignedPosition *client.Position `json:"assigned_position,omitempty"`
}

// Briefing describes an incident to its assignee.
type Briefing struct {
	Subject        string           `json:"subject"`
	Position       *client.Position `json:"position,omitempty"`
	PositionSource string           `json:"position_source,omitempty"`
	SenderPosition *client.Position `json:"sender_position,omitempty"`
	TrackedAt      time.Time        `json:"tracked_at,omitzero"`
	EndState       string           `json:"end_state,omitempty"`
	// MessageID is that of the deciding action, or of the event that has since moved the destination.
	MessageID  string   `json:"message_id"`
	MessageIDs []string `json:"message_ids,omitempty"`
}

// Batch describes the matching incidents of one sender's batch of images.
type Batch struct {
	ID            string  `json:"id"`
	IncidentCount int     `json:"incident_count"`
	OpenCount     int     `json:"open_count"`
	LikelyCount   int     `json:"likely_count"` // the open ones of at least AlarmProbability
	Probability   float64 `json:"probability"`  // the highest
	Revision      uint64  `json:"revision"`     // the highest
}

// GetEndState returns StateCancelled or StateWithdrawn, or "" for an active incident.
func (i *Incident) GetEndState() string {
	if i.State == StateActive {
		return ""
	}
	return i.State
}

// GetDestination returns where an assignee must go, or nil.
func (i *Incident) GetDestination() *client.Position { return cmp.Or(i.SenderPosition, i.Position) }

// GetDecidingAction returns the zero value for an incident without actions.
func (i *Incident) GetDecidingAction() Action { return getLast(i.Actions) }

// GetLatestMessageID returns the last of MessageIDs, or "".
func (i *Incident) GetLatestMessageID() string { return getLast(i.MessageIDs) }

// IsOpen reports whether neither the senders nor a command post have ended the incident.
func (i *Incident) IsOpen() bool { return i.State == StateActive && i.Status != client.ResponseClosed }

// FormatSubject describes the incident with the beginning of text, so that it fits a message to all hands.
func (i *Incident) FormatSubject(text string) string {
	return i.PrependTitle(fmt.Sprintf("%.200s", text))
}

func (i *Incident) PrependTitle(text string) string {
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

// TruncateMiddle keeps the beginning and the end of a text of more than limit bytes.
func TruncateMiddle(text string, limit int) string {
	if len(text) <= limit {
		return text
	}
	return strings.ToValidUTF8(text[:limit/2]+"…"+text[len(text)-limit/2:], "")
}
