package field

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/compute/thermal"
	"github.com/vuhara/swarmnet/internal/compute/video"
	"github.com/vuhara/swarmnet/internal/field/autopilot"
	"github.com/vuhara/swarmnet/internal/field/camera"
	"github.com/vuhara/swarmnet/internal/mission/roster"
	"github.com/vuhara/swarmnet/internal/node/assembly"
	"github.com/vuhara/swarmnet/internal/service"
)

const (
	jobCheckInterval = time.Second
	// detachTimeout is how long a stopping process waits for a call into the camera's file system.
	detachTimeout = 2 * time.Second
)

// detachCall returns call, but gives up on it after ctx has ended. A read of a network file system cannot be canceled,
// and must not keep the drone from stopping or from resuming work.
func detachCall(call func(context.Context) error) func(context.Context) error {
	return func(ctx context.Context) error {
		if ctx.Err() != nil { // an abandoned call may still be running
			return ctx.Err()
		}
		done := make(chan error, 1)
		go func() { done <- call(ctx) }()
		select {
		case err := <-done:
			return err
		case <-ctx.Done():
		}
		select {
		case err := <-done:
			return err
		case <-time.After(detachTimeout):
			return ctx.Err()
		}
	}
}

// assembleCamera runs the drone's camera as a handheld beside it, with a store and an HTTP API of its own. It wraps
// the radio of droneConfig. The vehicle is nil without an autopilot.
func assembleCamera(p *process, config DroneConfig, droneConfig *assembly.Config, vehicle *autopilot.Vehicle, poses *camera.PoseHistory) error {
	id, devices := p.environment.Self.ID.GetCamera(), p.keyring.GetRoster()
	stackConfig, err := assembly.AttachCamera(droneConfig, p.loop.NewEnvironment(id, p.logger.With("camera", id)))
	if err != nil {
		return err
	}
	stackConfig.Store, err = p.openStore(config.Config, id)
	if err != nil {
		return fmt.Errorf("open the camera's store: %w", err)
	}
	node, handhelds, err := p.startService(stackConfig, nil)
	if err != nil {
		return err
	}
	p.recordPoses(poses, stackConfig.Navigator, vehicle)
	user := service.User{Handheld: handhelds.GetHandheld(id)}
	reports, err := camera.LoadReportLog(filepath.Join(config.DataDirectory, devices.GetFingerprint()+"-camera-reports.txt"))
	if err != nil {
		p.logger.Warn("images that an earlier device ID reported may be reported again", "error", err.Error())
	}
	submitter := &camera.Submitter{Requester: user, Poses: poses, Reports: reports, Pages: user.Records}
	auditor := &camera.Auditor{Ledger: user, Reports: reports, Pages: user.Records}
	directory := &camera.Directory{
		Path: config.Camera, Submit: submitter.SubmitImage, IsSubmitted: submitter.IsSubmitted, Segments: user.Records, Reports: reports, Poses: poses, Logger: p.logger,
	}
	addMissionFault := func(err error) error {
		if !slices.ContainsFunc(handhelds.GetRoster().Contacts, func(contact roster.Contact) bool { return contact.IsCommandPost }) {
			err = errors.Join(err, errors.New("the mission has no command post to send findings to"))
		}
		return err
	}
	postFault := func(name string, err error) { p.loop.Post(func() { p.setFault(name, err) }) }
	directory.SetFault = func(err error) { postFault("camera", err) }
	submit, interval := detachCall(directory.SubmitFiles), camera.PollInterval
	if video.IsStream(config.Camera) {
		stream := &camera.Stream{URL: config.Camera, Submit: submitter.SubmitImage, Poses: submitter.Poses, Logger: p.logger}
		stream.SetFault = func(err error) { postFault("camera", addMissionFault(err)) }
		submit, interval = stream.SubmitFrames, camera.ReconnectInterval
	} else {
		auditor.Rescan = directory.RescanFile
		videos := *directory
		videos.Clips, videos.SetFault = handhelds.GetHandheld(id).Records, func(err error) { postFault("camera_video", err) }
		p.startPolling("camera_video", time.Second, func() error { return detachCall(videos.SubmitFiles)(p.ctx) })
	}
	p.startPolling("camera", interval, func() error { return addMissionFault(submit(p.ctx)) })
	p.startPolling("camera_scans", jobCheckInterval, func() error { return detachCall(auditor.CheckJobs)(p.ctx) })
	p.loop.Every(time.Second, func() {
		p.environment.SetFault("camera_jobs", strings.Join(slices.Sorted(maps.Values(stackConfig.Environment.Faults)), "; "))
	})
	_, err = serveAPI(p, config.API, config.DataDirectory, "", node, handhelds)
	return err
}

func (p *process) recordPoses(poses *camera.PoseHistory, navigator geo.Navigator, vehicle *autopilot.Vehicle) {
	origin := p.keyring.GetRoster().Origin
	if vehicle != nil {
		vehicle.RequestPose(autopilot.PoseNeeds{Attitude: true, Gimbal: !poses.Mount.IsFixed(), FieldOfView: poses.Mount.HorizontalFOVDegrees == 0})
	}
	p.loop.Every(camera.SampleInterval, func() {
		var pose autopilot.Pose
		if vehicle != nil {
			pose = vehicle.GetPose()
		}
		if fix := navigator.GetFix(); fix.Valid {
			latitude, longitude := origin.Unproject(fix.Position)
			// The fix is that of the tick's start. The process may have been paused since.
			poses.AddSample(p.loop.Clock().WallTime(), thermal.Position{Latitude: latitude, Longitude: longitude}, pose)
		}
	})
}
