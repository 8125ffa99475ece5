package client

import (
	"context"
	"net/http"
	"net/url"
	"time"
)

// DefaultHandheld names the first handheld of a process.
const DefaultHandheld = "default"

// Contact is one handheld of the mission, or a phone that is paired with one.
type Contact struct {
	ID            string `json:"id"` // of the handheld
	Callsign      string `json:"callsign"`
	Team          string `json:"team,omitempty"`
	IsCommandPost bool   `json:"command_post,omitempty"`
	// Address is unique and reaches the contact from any handheld, such as "h3" or "Maria@h3".
	Address  string `json:"address"`
	IsPhone  bool   `json:"phone,omitempty"`
	Handheld string `json:"handheld,omitempty"` // the callsign of a phone's handheld
}

// Roster lists every handheld of the mission.
type Roster struct {
	Contacts []Contact `json:"contacts"`
}

// Status is a snapshot of a handheld.
type Status struct {
	Contact
	// Mission is the fingerprint of the mission. Addresses and cursors have a meaning only within it.
	Mission string `json:"mission,omitempty"`

	Position *Position `json:"position,omitempty"` // nil without a fix
	// HandheldPosition is Position, unless that is the last report of the caller's own browser.
	HandheldPosition *Position `json:"handheld_position,omitempty"`
	Drones           []string  `json:"drones"`          // the drones that it has a link to
	ScanCoreCount    int       `json:"scan_core_count"` // for ScanOnHandheld, which needs at least one
	OpenJobCount     int       `json:"open_job_count"`
	OpenMessageCount int       `json:"open_message_count"` // sent and not yet delivered
	InboxCursor      uint64    `json:"inbox_cursor"`       // of the newest delivery
	InboxReadCursor  uint64    `json:"inbox_read_cursor"`  // the caller has acknowledged every delivery up to it
	// Gateway is set if the handheld reaches its drone only through RelayCount other handhelds. It is the one that hears the drone.
	Gateway    *Contact `json:"gateway,omitempty"`
	RelayCount int      `json:"relay_count,omitempty"`
	// NearbyCount is the number of handhelds that it reaches without a drone. It looks for them only while it or they lack one.
	NearbyCount int `json:"nearby_count,omitempty"`
	// CarriedCount is the number of other handhelds' urgent messages that it carries to a drone.
	CarriedCount int `json:"carried_count,omitempty"`
	// IsRecovering is set while the handheld asks the drones for outcomes that its disk may lack.
	IsRecovering bool `json:"recovering"`
	// IsRevoked is set once the mission has revoked the handheld, which then reaches nobody.
	IsRevoked   bool              `json:"revoked"`
	Faults      map[string]string `json:"faults,omitempty"`      // the description of each present fault, by name
	Limitations []string          `json:"limitations,omitempty"` // what the radio runs without
	Versions    Versions          `json:"versions"`
	// Unreadable counts, by cause, the packets and records that the handheld has ignored since its start because it could not decode them.
	Unreadable map[string]uint64 `json:"unreadable,omitempty"`
}

// StatusList is the body of the listing of a process's handhelds.
type StatusList struct {
	Handhelds []Status `json:"handhelds"`
}

// PositionReport is the latest known position of another handheld.
type PositionReport struct {
	Contact
	Position *Position `json:"position,omitempty"` // nil if it has no fix
	AgeMS    int64     `json:"age_ms"`
	// ContactAgeMS is the time since a phone's last known request to its handheld. It is nil for a handheld, and for a
	// phone that has made none since its handheld's start.
	ContactAgeMS *int64 `json:"contact_age_ms,omitempty"`
}

// PositionList is the body of a position listing.
type PositionList struct {
	Positions []PositionReport `json:"positions"`
}

// Handheld acts as one handheld. It is safe for concurrent use.
type Handheld struct {
	client       *Client
	path         string
	readerName   string            // see WithReader
	handleOutage func(cause error) // see WithOutageHandler
}

// GetHandheld returns the handle of the handheld that has name as its callsign or ID, or of the
// process's first handheld if name is empty. It makes no request.
func (c *Client) GetHandheld(name string) *Handheld {
	if name == "" {
		name = DefaultHandheld
	}
	return &Handheld{client: c, path: "/v1/handhelds/" + url.PathEscape(name)}
}

// ListHandhelds returns the status of each handheld of the process.
func (c *Client) ListHandhelds(ctx context.Context) ([]Status, error) {
	list, err := requestJSON[StatusList](ctx, c, call{path: "/v1/handhelds"})
	return list.Handhelds, err
}

// GetRoster returns every handheld of the mission.
func (c *Client) GetRoster(ctx context.Context) (Roster, error) {
	return requestJSON[Roster](ctx, c, call{path: "/v1/roster"})
}

// GetClient returns the client of the handheld's process.
func (h *Handheld) GetClient() *Client { return h.client }

// GetStatus returns the handheld's position, coverage and backlog.
func (h *Handheld) GetStatus(ctx context.Context) (Status, error) {
	return requestJSON[Status](ctx, h.client, call{path: h.path})
}

// GetTime returns the time of the handheld's clock, rounded down to a second.
func (h *Handheld) GetTime(ctx context.Context) (time.Time, error) {
	var date string
	if _, err := h.client.requestBytes(ctx, call{path: h.path, handleHeader: func(header http.Header) { date = header.Get("Date") }}); err != nil {
		return time.Time{}, err
	}
	return http.ParseTime(date)
}

// ListPositions returns the positions of the handheld's team or, on a command post, of everybody.
func (h *Handheld) ListPositions(ctx context.Context) ([]PositionReport, error) {
	list, err := requestJSON[PositionList](ctx, h.client, call{path: h.path + "/positions"})
	return list.Positions, err
}

// GetRoster is Client.GetRoster.
func (h *Handheld) GetRoster(ctx context.Context) (Roster, error) { return h.client.GetRoster(ctx) }
