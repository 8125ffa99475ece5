package field

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/mission/fold"
	"github.com/vuhara/swarmnet/internal/mission/incident"
	"github.com/vuhara/swarmnet/internal/testbed/loopback"
	"github.com/vuhara/swarmnet/internal/testbed/sampledata"
)

// requestAPI decodes the body into target, unless that is nil, and returns the status.
func requestAPI(t *testing.T, endpoint client.Endpoint, method, path, body string, target any) int {
	request, err := http.NewRequestWithContext(t.Context(), method, endpoint.URL+path, strings.NewReader(body))
	require.NoError(t, err)
	request.Header.Set("Authorization", "Bearer "+endpoint.Token)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer func() { require.NoError(t, response.Body.Close()) }()
	if target != nil {
		require.NoError(t, json.NewDecoder(response.Body).Decode(target))
	}
	return response.StatusCode
}

func waitForOpenIncidents(t *testing.T, endpoint client.Endpoint, expectedCount int) []*fold.Incident {
	t.Helper()
	var list incident.List
	for deadline := time.Now().Add(testTimeout); list.MatchCount != expectedCount; time.Sleep(20 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "%d open incidents, expected %d", list.MatchCount, expectedCount)
		requestAPI(t, endpoint, http.MethodGet, "/v1/handhelds/default/incidents?status=open", "", &list)
	}
	return list.Incidents
}

func getLatestEndpoint(t *testing.T) client.Endpoint {
	profile, err := client.LoadProfile()
	require.NoError(t, err)
	return profile.Endpoints[0]
}

func (s cameraSwarm) startEmptyHandheld(index int) (_ client.Endpoint, stop func()) {
	text := fmt.Sprintf("id: h%d\ndata_directory: %q\napi: {address: '127.0.0.1:0'}\nradio: {listen: %s, access_peers: [%s, %s]}", index, s.TempDir(), s.addresses[3+index], s.addresses[1], s.addresses[2])
	config, err := LoadHandheldConfig(writeFile(s.T, filepath.Join(s.directory, "handheld.yaml"), text))
	require.NoError(s, err)
	stop = s.startProcess(config.Config, false, func(p *process) error { return assembleHandheld(p, config) })
	return getLatestEndpoint(s.T), stop
}

func TestCommandPostWithAnEmptyDiskGetsTheOpenFindingsOfACamera(t *testing.T) {
	s := newCameraSwarm(t)
	stopFunctions := []func(){s.startDrone(1), s.startDrone(2), s.startDrone(0)}
	camera := getLatestEndpoint(t)
	post, stopPost := s.startEmptyHandheld(0)
	for _, name := range []string{"a", "b"} {
		writeFile(t, filepath.Join(s.directory, "DCIM", name+".jpg"), "\xff\xd8\xff\xfe\x00\x03"+name+string(sampledata.PersonImage[2:])) // a comment tells them apart
	}
	findings := waitForOpenIncidents(t, post, 2)
	// The camera sends two reports. Any of them without a receipt would reach the replacement too.
	require.Eventually(t, func() bool {
		var ofCamera client.Status
		requestAPI(t, camera, http.MethodGet, "/v1/handhelds/default", "", &ofCamera)
		return ofCamera.OpenMessageCount == 0
	}, testTimeout, 20*time.Millisecond)
	require.Equal(t, http.StatusOK, requestAPI(t, post, http.MethodPost, "/v1/console/responses", fmt.Sprintf(`{"incident":%q,"status":"closed"}`, findings[0].ID), nil))
	waitForOpenIncidents(t, camera, 1)
	stopPost()
	for _, stopDrone := range stopFunctions {
		stopDrone()
	}
	// Only the camera's store remains. A drone may still have a copy of a delivered report, and deliver it again.
	droneStores, err := filepath.Glob(filepath.Join(s.directory, "data", "*-d[012]"))
	require.NoError(t, err)
	require.Len(t, droneStores, 3)
	for _, path := range droneStores {
		require.NoError(t, os.RemoveAll(path))
	}

	s.startDrone(1)
	s.startDrone(2)
	replacement, _ := s.startEmptyHandheld(0)
	s.startDrone(0)
	require.Equal(t, findings[1].ID, waitForOpenIncidents(t, replacement, 1)[0].ID)
	require.Equal(t, http.StatusOK, requestAPI(t, replacement, http.MethodGet, "/v1/console/thumbnail?incident="+findings[1].ID, "", nil))
}

func TestRescuerWithAnEmptyDiskGetsTheOpenMaydays(t *testing.T) {
	s := cameraSwarm{t, t.TempDir(), loopback.ReserveAddresses(t, 5)}
	t.Setenv(client.ProfileVariable, filepath.Join(s.directory, "profile.json"))
	devices := identity.ListDevices(3, 2)
	devices[3].Role = identity.RoleCommandPost
	mission, err := identity.NewMission(devices)
	require.NoError(t, err)
	require.NoError(t, mission.Save(filepath.Join(s.directory, "mission")))
	s.startDrone(1)
	s.startDrone(2)
	post, _ := s.startEmptyHandheld(0)
	rescuer, stopRescuer := s.startEmptyHandheld(1)
	mayday := fmt.Sprintf(`{"to":["all"],"content_type":%q,"data":{"text":"trapped"}}`, client.ContentTypeMayday)
	require.Less(t, requestAPI(t, rescuer, http.MethodPost, "/v1/handhelds/default/messages", mayday, nil), http.StatusMultipleChoices)
	expectedID := waitForOpenIncidents(t, post, 1)[0].ID
	stopRescuer()
	rescuer, _ = s.startEmptyHandheld(1)
	require.Equal(t, expectedID, waitForOpenIncidents(t, rescuer, 1)[0].ID)
}
