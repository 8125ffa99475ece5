package service

import (
	"context"

	"github.com/vuhara/swarmnet/internal/protocol/versions"
)

// VersionSurvey is the result of versions.Agent.GetSurvey.
type VersionSurvey struct {
	Devices   []versions.Device
	IsRunning bool
}

// StartVersionSurvey asks every device of the mission for its versions, unless the handheld is already doing so.
func (h *Handheld) StartVersionSurvey(ctx context.Context) error {
	return h.service.config.Loop.Call(ctx, h.member.Versions.StartSurvey)
}

// GetVersionSurvey returns the answers so far to the latest survey.
func (h *Handheld) GetVersionSurvey(ctx context.Context) (VersionSurvey, error) {
	return callOnLoop(ctx, h.service, func() (survey VersionSurvey, _ error) {
		survey.Devices, survey.IsRunning = h.member.Versions.GetSurvey()
		return survey, nil
	})
}
