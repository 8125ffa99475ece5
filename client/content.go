package client

import (
	"encoding/json"
	"fmt"
	"math"
	"strings"
	"time"
)

// The content types that the rescuer page, the console and the TAK gateway understand. A message may
// carry any other type; the swarm treats every body as opaque bytes.
const (
	ContentTypeChat     = "text/plain"                             // UTF-8 text
	ContentTypeMayday   = "application/vnd.swarmnet.mayday+json"   // Mayday
	ContentTypeSurvivor = "application/vnd.swarmnet.survivor+json" // SurvivorReport
	ContentTypeMarker   = "application/vnd.swarmnet.marker+json"   // Marker
)

// Position is a WGS 84 coordinate in degrees.
type Position struct {
	Latitude  float64 `json:"latitude"`
	Longitude float64 `json:"longitude"`
	// UncertaintyM is the radius in metres within which the true position is expected, or 0 if it is unknown.
	UncertaintyM float64 `json:"uncertainty_m,omitempty"`
}

// Validate returns an error if the coordinate is out of range.
func (p Position) Validate() error {
	if math.Abs(p.Latitude) <= 90 && math.Abs(p.Longitude) <= 180 {
		return nil
	}
	return fmt.Errorf("position (%v, %v) is out of range: expected latitude -90 to 90 and longitude -180 to 180", p.Latitude, p.Longitude)
}

// String returns the coordinate with a resolution of about one metre.
func (p Position) String() string { return fmt.Sprintf("%.5f, %.5f", p.Latitude, p.Longitude) }

// Mayday raises or cancels the emergency of the message's sender. A sender has at most one
// emergency: its latest Mayday replaces the earlier ones.
type Mayday struct {
	Cancel   bool      `json:"cancel,omitempty"`
	Text     string    `json:"text,omitempty"`
	Position *Position `json:"position,omitempty"` // nil if the sender has no fix
	// Except holds the message IDs of the sender's open maydays that a cancellation leaves open.
	Except []string `json:"except,omitempty"`
	// PositionSource is empty, or PositionSourcePairedHandheld.
	PositionSource string `json:"position_source,omitempty"`
	// RepeatOf is the message ID of the original, if the handheld has sent this copy to one that was enrolled
	// later or is far behind. The original may then arrive after it.
	RepeatOf string   `json:"repeat_of,omitempty"`
	After    []string `json:"after,omitempty"` // only in messages of earlier releases; a client's value is discarded
	// SenderStart is where the sender was reported at the time, so that a later report shows a movement.
	// The sending handheld sets it and RepeatOf, and discards a client's values.
	SenderStart  *Position `json:"sender_start,omitempty"`
	LastReportID string    `json:"last_report_id,omitempty"` // only in messages of earlier releases; a client's value is discarded
	IsTeamOnly   bool      `json:"team_only,omitempty"`      // only in messages of earlier releases; a client's value is discarded
	IsForPosts   bool      `json:"for_posts,omitempty"`      // only in messages of earlier releases; a client's value is discarded
}

// PositionSourcePairedHandheld marks the mayday of a phone without a fix, which carries its handheld's position.
const PositionSourcePairedHandheld = "paired_handheld"

// GetFullText returns the text, after a caution if the position is not the sender's own.
func (m Mayday) GetFullText() string {
	if m.PositionSource != PositionSourcePairedHandheld {
		return m.Text
	}
	caution := "The position is the handheld's; the phone has no fix. "
	if m.SenderStart != nil {
		caution += "Its last fix was at " + m.SenderStart.String() + ". "
	}
	return caution + m.Text
}

// CoTTypeCasevac is the Marker.CoTType of a request to evacuate casualties.
const CoTTypeCasevac = "b-r-f-h-c"

// HazardUIDPrefix begins the UID of a Marker that is a hazard. Each of its edits should go to all hands.
const HazardUIDPrefix = "hazard-"

// MaxOutlineCorners is the limit of an Outline.
const MaxOutlineCorners = 500

// Outline is a polygon. As in GeoJSON, a corner is a longitude and a latitude. The last one need not repeat the first.
type Outline [][2]float64

// Validate returns an error for too few or too many corners, or for one that is out of range.
func (o Outline) Validate() (err error) {
	if len(o) < 3 || len(o) > MaxOutlineCorners {
		return fmt.Errorf("outline has %d corners, expected 3 to %d", len(o), MaxOutlineCorners)
	}
	for index := 0; err == nil && index < len(o); index++ {
		err = Position{Latitude: o[index][1], Longitude: o[index][0]}.Validate()
	}
	return err
}

// Marker places, moves or deletes a point or a sector on the map. Of the Markers of a UID, the highest Version holds.
type Marker struct {
	UID      string    `json:"uid"`
	Deleted  bool      `json:"deleted,omitempty"`
	Name     string    `json:"name,omitempty"`
	Position *Position `json:"position,omitempty"` // required unless Deleted
	Remarks  string    `json:"remarks,omitempty"`
	StaleAt  time.Time `json:"stale_at,omitzero"`
	CoTType  string    `json:"cot_type,omitempty"` // Cursor-on-Target type, such as "b-m-p-s-m"
	Color    string    `json:"color,omitempty"`    // TAK's signed decimal ARGB value
	Icon     string    `json:"icon,omitempty"`     // TAK's icon set path
	// IsArchived is TAK's request to keep the marker after StaleAt.
	IsArchived bool `json:"archived,omitempty"`
	// Outline makes the marker a sector. Position is then where its name is shown.
	Outline Outline `json:"outline,omitempty"`
	// Operator names the person at a command post who has made the edit.
	Operator string `json:"operator,omitempty"`
	// Fields holds the lines of a CASEVAC request by their Cursor-on-Target names. Remarks repeats them as text.
	Fields map[string]string `json:"fields,omitempty"`
	// Patients holds the fields of each injury report of a CASEVAC request.
	Patients []map[string]string `json:"patients,omitempty"`
	// Version exceeds that of every edit that the sending handheld had. That handheld sets it, and discards a client's value.
	Version    int64 `json:"version,omitempty"`
	IsTeamOnly bool  `json:"team_only,omitempty"` // only in messages of earlier releases; a client's value is discarded
	IsForPosts bool  `json:"for_posts,omitempty"` // only in messages of earlier releases; a client's value is discarded
}

// IsBuiltInType reports whether swarmnet defines contentType, in the spelling of a message that a handheld has accepted.
// Every other type, even one with ContentTypeBuiltInPrefix, is chat: a text, a photo or a file.
func IsBuiltInType(contentType string) bool {
	switch contentType {
	case ContentTypeMayday, ContentTypeSurvivor, ContentTypeMarker, ContentTypeResponse:
		return true
	}
	return strings.HasPrefix(contentType, ContentTypeInternalPrefix)
}

// NewContent returns the content that carries payload.
func NewContent[T Mayday | SurvivorReport | Marker | Response](payload T) (Content, error) {
	var content Content
	switch any(payload).(type) {
	case Mayday:
		content = Content{ContentType: ContentTypeMayday, Urgent: true}
	case SurvivorReport:
		content.ContentType = ContentTypeSurvivor
	case Marker:
		content.ContentType = ContentTypeMarker
	case Response:
		content.ContentType = ContentTypeResponse
	}
	var err error
	content.Data, err = json.Marshal(payload)
	return content, err
}

// Decode returns the *Mayday, *SurvivorReport, *Marker or *Response that the content carries, or nil if it has
// another type or is malformed.
func (c Content) Decode() any {
	var payload any
	switch c.ContentType {
	case ContentTypeMayday:
		payload = &Mayday{}
	case ContentTypeSurvivor:
		payload = &SurvivorReport{}
	case ContentTypeMarker:
		payload = &Marker{}
	case ContentTypeResponse:
		payload = &Response{}
	}
	if payload == nil || json.Unmarshal(c.Data, payload) != nil {
		return nil
	}
	return payload
}
