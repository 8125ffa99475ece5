package api_test

import (
	"encoding/json"
	"io"
	"maps"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/testbed/live/inprocess"
	"github.com/vuhara/swarmnet/internal/ui/api"
	"github.com/vuhara/swarmnet/internal/ui/api/apitest"
)

func TestOpenAPIMatchesRoutes(t *testing.T) {
	f := newFixture(t, inprocess.Options{})
	contract := f.contract
	require.ElementsMatch(t, api.ListPatterns(f.Service), contract.ListPatterns())
	for _, code := range api.ListProblemCodes() {
		require.Contains(t, contract.Components.Schemas["Problem"].Value.Properties["code"].Value.Enum, code)
	}
}

func TestOpenAPIMatchesClientTypes(t *testing.T) {
	contract := apitest.LoadContract(t, "openapi.yaml")
	values := []any{
		client.Problem{}, client.Position{}, client.Contact{}, client.Roster{}, client.Status{}, client.StatusList{}, client.PositionReport{},
		client.PositionList{}, client.Job{}, client.JobList{}, client.Placement{}, client.Timing{}, client.Scan{}, client.Detection{},
		client.Content{}, client.MessageRequest{}, client.Message{}, client.MessageList{}, client.Delivery{}, client.InboxPage{}, client.InboxAcknowledgement{},
		client.DeliveryList{}, client.Mayday{}, client.SurvivorReport{}, client.Marker{}, client.Person{}, client.JobSummary{},
		client.PairingRequest{}, client.Phone{}, client.PhoneList{}, client.PhoneReceipt{}, client.Pairing{},
		client.Video{}, client.VideoList{}, client.VideoGap{}, client.Track{}, client.Versions{}, client.VersionSurvey{}, client.DeviceVersions{},
	}
	isConsoleSchema := func(name string) bool { return strings.HasPrefix(name, "Console") } // package console tests them
	require.Len(t, slices.DeleteFunc(slices.Collect(maps.Keys(contract.Components.Schemas)), isConsoleSchema), len(values))
	for _, value := range values {
		contract.CheckSchema(reflect.TypeOf(value).Name(), value)
	}
}

// fixture sends raw requests to a swarm's API and checks each response against the OpenAPI document.
type fixture struct {
	*inprocess.Swarm
	t        *testing.T
	contract *apitest.Contract
}

type response struct {
	status int
	header http.Header
	body   []byte
}

func newFixture(t *testing.T, options inprocess.Options) *fixture {
	t.Parallel()
	return &fixture{inprocess.Start(t, options), t, apitest.LoadContract(t, "openapi.yaml")}
}

// newRequest takes header names and values in turn. An empty value deletes the header.
func (f *fixture) newRequest(method, path string, body io.Reader, headers ...string) *http.Request {
	request, err := http.NewRequestWithContext(inprocess.NewContext(f.t), method, f.Endpoint.URL+path, body)
	require.NoError(f.t, err)
	request.Header.Set("Authorization", "Bearer "+f.Endpoint.Token)
	for pair := range slices.Chunk(headers, 2) {
		request.Header.Del(pair[0])
		if pair[0] == "Host" {
			request.Host = pair[1]
		} else if pair[1] != "" {
			request.Header.Set(pair[0], pair[1])
		}
	}
	return request
}

func (f *fixture) sendRequest(method, path, body string, headers ...string) response {
	return f.doRequest(f.newRequest(method, path, strings.NewReader(body), headers...))
}

func (f *fixture) doRequest(request *http.Request) response {
	received, err := http.DefaultClient.Do(request)
	require.NoError(f.t, err)
	body, err := io.ReadAll(received.Body)
	require.NoError(f.t, err)
	require.NoError(f.t, received.Body.Close())
	f.contract.CheckResponse(request, received.StatusCode, received.Header, body)
	return response{received.StatusCode, received.Header, body}
}

func decodeResponse[T any](t *testing.T, received response, expectedStatus int) (value T) {
	t.Helper()
	require.Equal(t, expectedStatus, received.status, "%s", received.body)
	require.NoError(t, json.Unmarshal(received.body, &value))
	return value
}
