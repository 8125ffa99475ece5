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
	"github.com/vuhara/swarmnet/internal/testbed/sampledata"
	"github.com/vuhara/swarmnet/internal/ui/incident"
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

func waitForOpenIncidents(t *testing.T, endpoint client.Endpoint, expectedCount int) []*incident.Incident {
	t.Helper()
	var list incident.List
	for deadline := time.Now().Add(testTimeout); list.MatchCount != expectedCount; time.Sleep(20 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "%d open incidents, expected %d", list.MatchCount, expectedCount)
		requestAPI(t, endpoint, http.MethodGet, "/v1/handhelds/default/incidents?status=open", "", &list)
	}
	return list.Incidents
}

func TestCommandPostWithAnEmptyDiskGetsTheOpenFindingsOfACamera(t *testing.T) {
	s := newCameraSwarm(t)
	getLatestEndpoint := func() client.Endpoint {
		profile, err := client.LoadProfile()
		require.NoError(t, err)
		return profile.Endpoints[0]
	}
	startEmptyPost := func() (client.Endpoint, func()) {
		text := fmt.Sprintf("id: h0\ndata_directory: %q\napi: {address: '127.0.0.1:0'}\nradio: {listen: %s, access_peers: [%s, %s]}", t.TempDir(), s.addresses[3], s.addresses[1], s.addresses[2])
		config, err := LoadHandheldConfig(writeFile(t, filepath.Join(s.directory, "post.yaml"), text))
		require.NoError(t, err)
		stop := s.startProcess(config.Config, false, func(p *process) error { return assembleHandheld(p, config) })
		return getLatestEndpoint(), stop
	}
	stopFunctions := []func(){s.startDrone(1), s.startDrone(2), s.startDrone(0)}
	camera := getLatestEndpoint()
	post, stopPost := startEmptyPost()
	for _, name := range []string{"a", "b"} {
		writeFile(t, filepath.Join(s.directory, "DCIM", name+".jpg"), "\xff\xd8\xff\xfe\x00\x03"+name+string(sampledata.PersonImage[2:])) // a comment tells them apart
	}
	findings := waitForOpenIncidents(t, post, 2)
	// The camera sends two reports and a snapshot. Any of them without a receipt would reach the replacement too.
	var inbox client.InboxPage
	requestAPI(t, post, http.MethodGet, "/v1/handhelds/default/inbox", "", &inbox)
	require.Eventually(t, func() bool {
		var ofPost, ofCamera client.Status
		requestAPI(t, post, http.MethodGet, "/v1/handhelds/default", "", &ofPost)
		requestAPI(t, camera, http.MethodGet, "/v1/handhelds/default", "", &ofCamera)
		return ofPost.InboxCursor >= inbox.Deliveries[0].Cursor+2 && ofCamera.OpenMessageCount == 0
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
	replacement, _ := startEmptyPost()
	s.startDrone(0)
	require.Equal(t, findings[1].ID, waitForOpenIncidents(t, replacement, 1)[0].ID)
	require.Equal(t, http.StatusOK, requestAPI(t, replacement, http.MethodGet, "/v1/console/thumbnail?incident="+findings[1].ID, "", nil))
}
