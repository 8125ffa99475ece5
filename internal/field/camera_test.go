package field

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/bluenviron/gomavlib/v3/pkg/dialects/common"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/field/camera"
	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/testbed/loopback"
	"github.com/vuhara/swarmnet/internal/testbed/sampledata"
	"github.com/vuhara/swarmnet/internal/ui/monitor"
)

// cameraSwarm is a command post and three drones on loopback. The first drone has a camera, and does not hear the post.
type cameraSwarm struct {
	*testing.T
	directory string
	addresses []string // of the drones, the post and the autopilot
}

func newCameraSwarm(t *testing.T) cameraSwarm {
	s := cameraSwarm{t, t.TempDir(), loopback.ReserveAddresses(t, 5)}
	t.Setenv(client.ProfileVariable, filepath.Join(s.directory, "profile.json"))
	devices := identity.ListDevices(3, 1)
	devices[0].Callsign, devices[3].Role = "Eagle", identity.RoleCommandPost
	mission, err := identity.NewMission(devices)
	require.NoError(t, err)
	require.NoError(t, mission.Save(filepath.Join(s.directory, "mission")))
	return s
}

// startProcess returns once the process runs. Its stop function ends it without a hand-over.
func (s cameraSwarm) startProcess(config Config, isDrone bool, assemble func(*process) error) (stop func()) {
	logs, started := &logBuffer{}, make(chan *process, 1)
	var running sync.WaitGroup
	running.Go(func() {
		assert.NoError(s, runProcess(config, isDrone, monitor.NewLogger(logs, slog.LevelInfo), func(p *process) error {
			started <- p
			return assemble(p)
		}))
	})
	logs.waitForText(s.T, "node started")
	p := <-started
	stop = func() {
		p.stop(nil)
		running.Wait()
	}
	s.Cleanup(stop)
	return stop
}

func (s cameraSwarm) startDrone(index int) (stop func()) {
	return s.startDroneWithCamera(index, "DCIM")
}

func (s cameraSwarm) startDroneWithCamera(index int, source string) (stop func()) {
	text := fmt.Sprintf("id: d%d\nradio: {listen: %s, mesh_peers: [%s]", index, s.addresses[index], strings.Join(s.addresses[:3], ", "))
	if index == 0 {
		text += "}\ncamera: " + source + "\ncamera_mount: {horizontal_fov_degrees: 10, pitch_degrees: -45}\nautopilot: {endpoint: 'udpin:" + s.addresses[4] + "'}"
	} else {
		text += ", access_peers: [" + s.addresses[3] + "]}"
	}
	config, err := LoadDroneConfig(writeFile(s.T, filepath.Join(s.directory, "drone.yaml"), text))
	require.NoError(s, err)
	return s.startProcess(config.Config, true, func(p *process) error {
		return assembleDrone(context.Background(), p, config, &camera.PoseHistory{Mount: config.CameraMount})
	})
}

func (s cameraSwarm) startCommandPost() *client.Handheld {
	text := fmt.Sprintf("id: h0\napi: {address: '127.0.0.1:0'}\nradio: {listen: %s, access_peers: [%s]}", s.addresses[3], strings.Join(s.addresses[1:3], ", "))
	config, err := LoadHandheldConfig(writeFile(s.T, filepath.Join(s.directory, "post.yaml"), text))
	require.NoError(s, err)
	s.startProcess(config.Config, false, func(p *process) error { return assembleHandheld(p, config) })
	return s.connectToLatest()
}

func (s cameraSwarm) connectToLatest() *client.Handheld {
	profile, err := client.LoadProfile()
	require.NoError(s, err)
	return client.New(profile.Endpoints[0]).GetHandheld(client.DefaultHandheld)
}

func (s cameraSwarm) waitForJobs(camera *client.Handheld, count int) (jobs []client.Job) {
	require.Eventually(s, func() bool {
		jobs, _ = camera.ListJobs(s.Context(), 10) // an error is no job
		return len(jobs) >= count && jobs[0].State != client.JobPending
	}, testTimeout, time.Millisecond)
	return jobs
}

func TestAcknowledgedFindingOutlivesTheDroneThatSawIt(t *testing.T) {
	s := newCameraSwarm(t)
	s.startDrone(1)
	s.startDrone(2)
	stopDrone := s.startDrone(0)
	camera := s.connectToLatest()
	startAutopilot(t, s.addresses[4], &common.MessageGlobalPositionInt{Lat: 1e5, Lon: 1e5, RelativeAlt: 100_000}, &common.MessageAttitude{Yaw: math.Pi / 2})
	require.Eventually(t, func() bool {
		status, err := camera.GetStatus(t.Context())
		return err == nil && status.Position != nil
	}, testTimeout, 10*time.Millisecond)
	time.Sleep(300 * time.Millisecond) // a sample of the whole pose precedes the image
	path := writeFile(t, filepath.Join(s.directory, "DCIM", "100", "first.jpg"), string(sampledata.PersonImage))
	acknowledged := s.waitForJobs(camera, 1)[0]
	stopDrone()

	post := s.startCommandPost()
	page, err := post.ReadInbox(t.Context(), client.InboxQuery{Wait: testTimeout, InlinesAttachments: true})
	require.NoError(t, err)
	require.Len(t, page.Deliveries, 1)
	report := page.Deliveries[0].Decode().(*client.SurvivorReport)
	require.Equal(t, []string{acknowledged.ID, "Eagle camera", "100/first.jpg", client.PositionSourceGround},
		[]string{report.JobID, page.Deliveries[0].From.Callsign, report.ImageName, report.PositionSource})
	require.NotEmpty(t, report.People[0].Crop)
	require.WithinDuration(t, time.Now(), report.CapturedAt, 2*testTimeout)
	offset := geo.Origin{Latitude: 0.01, Longitude: 0.01}.Project(report.Position.Latitude, report.Position.Longitude)
	require.Less(t, offset.Distance(geo.Point{X: 100}), 22.0, "the view is centered 100 m east of the drone")

	require.NoError(t, os.Rename(path, filepath.Join(s.directory, "DCIM", "moved.jpg")))
	s.startDrone(0)
	writeFile(t, filepath.Join(s.directory, "DCIM", "empty.jpg"), string(sampledata.EmptyAerialImage))
	jobs := s.waitForJobs(s.connectToLatest(), 2)
	require.Equal(t, []any{2, client.FindingNobody, acknowledged.Result}, []any{len(jobs), jobs[0].Finding, jobs[1].Result})
	page, err = post.ReadInbox(t.Context(), client.InboxQuery{})
	require.NoError(t, err)
	require.Len(t, page.Deliveries, 1)
}
