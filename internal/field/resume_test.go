package field

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bluenviron/gomavlib/v3/pkg/dialects/common"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/field/camera"
	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/node/host"
	"github.com/vuhara/swarmnet/internal/testbed/sampledata"
	"github.com/vuhara/swarmnet/internal/ui/monitor"
)

func TestImageFromBeforeAHandOverKeepsItsPosition(t *testing.T) {
	const modeLoiter, modeReturn = 5, 6
	s, logs := newCameraSwarm(t), &logBuffer{}
	s.startDrone(1)
	s.startDrone(2)
	text := fmt.Sprintf("id: d0\nradio: {listen: %s, mesh_peers: [%s]}\ncamera: DCIM\nautopilot: {endpoint: 'udpin:%s'}", s.addresses[0], strings.Join(s.addresses[:3], ", "), s.addresses[4])
	config, err := LoadDroneConfig(writeFile(t, filepath.Join(s.directory, "drone.yaml"), text))
	require.NoError(t, err)
	ctx, stop := context.WithCancel(t.Context())
	stopped := make(chan error)
	go func() { stopped <- RunDrone(ctx, config, monitor.NewLogger(logs, slog.LevelInfo)) }()
	defer func() {
		stop()
		assert.NoError(t, <-stopped)
	}()
	mode := startAutopilot(t, s.addresses[4], &common.MessageGlobalPositionInt{Lat: 1e5, Lon: 1e5, RelativeAlt: 100_000})
	mode.Store(modeReturn)
	logs.waitForText(t, "hand-over started")
	time.Sleep(time.Second)
	exposedAt := time.Now()
	mode.Store(modeLoiter)
	require.Eventually(t, func() bool { return strings.Count(logs.String(), "node started") == 2 }, 2*testTimeout, 10*time.Millisecond)

	path := writeFile(t, filepath.Join(s.directory, "image.jpg"), string(sampledata.EmptyImage))
	require.NoError(t, os.Chtimes(path, time.Time{}, exposedAt))
	require.NoError(t, os.MkdirAll(config.Camera, 0o700))
	require.NoError(t, os.Rename(path, filepath.Join(config.Camera, "image.jpg")))
	require.Contains(t, string(s.waitForJobs(s.connectToLatest(), 1)[0].Result), `"latitude":0.01`)
}

func TestBlockedCameraReadDoesNotOutlastAStop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		release := make(chan error)
		defer close(release)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		require.ErrorIs(t, detachCall(func(context.Context) error { return <-release })(ctx), context.DeadlineExceeded)
	})
}

func TestDroneWithANewIDDoesNotReportItsCardAgain(t *testing.T) {
	s := newCameraSwarm(t)
	s.startDrone(1)
	stopSpare, stopDrone := s.startDrone(2), s.startDrone(0)
	s.startCommandPost()
	writeFile(t, filepath.Join(s.directory, "DCIM", "person.jpg"), string(sampledata.PersonImage))
	text := fmt.Sprintf("id: d2\nradio: {listen: %s, mesh_peers: [%s]}\ncamera: DCIM", s.addresses[2], s.addresses[1])
	config, err := LoadDroneConfig(writeFile(t, filepath.Join(s.directory, "drone.yaml"), text))
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		paths, _ := filepath.Glob(filepath.Join(config.DataDirectory, "*-camera-reports.txt")) // the pattern is valid
		return len(paths) > 0
	}, testTimeout, 10*time.Millisecond)
	stopDrone()
	stopSpare()

	older := writeFile(t, filepath.Join(s.directory, "DCIM", "older.jpg"), string(sampledata.EmptyImage))
	require.NoError(t, os.Chtimes(older, time.Time{}, time.Now().Add(-time.Hour)))
	s.startProcess(config.Config, true, func(p *process) error { return assembleDrone(context.Background(), p, config, &camera.PoseHistory{}) })
	handheld := s.connectToLatest()
	var jobs []client.Job
	require.Eventually(t, func() bool {
		jobs, _ = handheld.ListJobs(t.Context(), 10) // an error is no job
		return len(jobs) > 0 && jobs[0].Name == "older.jpg"
	}, testTimeout, 10*time.Millisecond)
	require.Len(t, jobs, 1)
}

// hookedNavigator has a fix at the origin.
type hookedNavigator struct {
	geo.Navigator
	onFix func()
}

func (n hookedNavigator) GetFix() geo.Fix {
	n.onFix()
	return geo.Fix{Valid: true}
}

func TestPauseWithinATickDoesNotRedateThePose(t *testing.T) {
	devices := identity.ListDevices(1, 0)
	mission, err := identity.NewMission(devices)
	require.NoError(t, err)
	p, poses := &process{loop: host.NewLoop()}, &camera.PoseHistory{}
	p.keyring, err = mission.NewKeyring(devices[0].ID)
	require.NoError(t, err)
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	var fixTime time.Time
	p.recordPoses(poses, hookedNavigator{onFix: func() {
		fixTime = p.loop.Clock().WallTime()
		time.Sleep(time.Second)
		stop()
	}}, nil)
	p.loop.Run(ctx)
	require.Nil(t, poses.FindCamera(time.Now(), 0, 0))
	require.NotNil(t, poses.FindCamera(fixTime, 0, 0))
}
