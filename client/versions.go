package client

import (
	"context"
	"net/http"
)

// Versions relates the mission's version, as far as a device knows it, to the versions that its program supports.
type Versions struct {
	Mission int `json:"mission"`
	Oldest  int `json:"oldest"`
	Newest  int `json:"newest"`
}

// DeviceVersions is one member of the mission in a VersionSurvey.
type DeviceVersions struct {
	ID       string    `json:"id"`
	Callsign string    `json:"callsign"`
	Versions *Versions `json:"versions,omitempty"` // nil until the device has answered
	Program  string    `json:"program,omitempty"`  // the version of its program
}

// VersionSurvey holds the answers so far to a handheld's latest survey. Devices is empty before the first.
type VersionSurvey struct {
	IsRunning bool             `json:"running"`
	Devices   []DeviceVersions `json:"devices"`
}

// StartVersionSurvey makes the handheld ask every device of the mission for its versions, unless it is already doing so.
func (h *Handheld) StartVersionSurvey(ctx context.Context) (VersionSurvey, error) {
	return requestJSON[VersionSurvey](ctx, h.client, call{method: http.MethodPost, path: h.path + "/version-survey"})
}

// GetVersionSurvey returns the handheld's latest survey.
func (h *Handheld) GetVersionSurvey(ctx context.Context) (VersionSurvey, error) {
	return requestJSON[VersionSurvey](ctx, h.client, call{method: http.MethodGet, path: h.path + "/version-survey"})
}
