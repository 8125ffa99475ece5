package field

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/bluenviron/gomavlib/v3/pkg/dialects/common"
	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/mission/fold"
	"github.com/vuhara/swarmnet/internal/mission/incident"
	"github.com/vuhara/swarmnet/internal/testbed/sampledata/samplevideo"
)

func TestFramesOfACameraStreamFormOneFinding(t *testing.T) {
	requireOneFinding(t, samplevideo.ServeRTSP(t))
}

func TestFramesOfAVideoInTheCameraDirectoryFormOneFinding(t *testing.T) {
	card := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(card, "DJI_0001_T.MP4"), samplevideo.EncodeFlight(t, "person.jpg"), 0o600))
	requireOneFinding(t, card)
}

func requireOneFinding(t *testing.T, source string) {
	s := newCameraSwarm(t)
	s.startDrone(1)
	s.startDrone(2)
	s.startDroneWithCamera(0, source)
	startAutopilot(t, s.addresses[4], &common.MessageGlobalPositionInt{Lat: 1e5, Lon: 1e5, RelativeAlt: 100_000}, &common.MessageAttitude{})
	s.startCommandPost()
	profile, err := client.LoadProfile()
	require.NoError(t, err)
	var located []*fold.Incident
	for deadline := time.Now().Add(2 * testTimeout); len(located) == 0 || len(located[0].Sightings) < 2; time.Sleep(50 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "no finding has two sightings with a ground position")
		var list incident.List
		requestAPI(t, profile.Endpoints[0], http.MethodGet, "/v1/handhelds/default/incidents", "", &list)
		located = slices.DeleteFunc(list.Incidents, func(found *fold.Incident) bool { return found.PositionSource != client.PositionSourceGround })
	}
	require.Len(t, located, 1)
	require.Equal(t, 1, located[0].DetectionCount)
}
