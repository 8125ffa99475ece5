package tak

import (
	"encoding/json"
	"iter"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/mission/incident"
	"github.com/vuhara/swarmnet/internal/store"
	"github.com/vuhara/swarmnet/internal/testbed/live/inprocess"
)

// unreadableViewDisk keeps every incident log from loading.
type unreadableViewDisk struct{ store.Store }

func (d unreadableViewDisk) Read(keys store.KeyRange) iter.Seq2[store.Record, error] {
	if strings.Contains(keys.Prefix, "view/") {
		return func(yield func(store.Record, error) bool) { yield(store.Record{}, store.ErrUnreadable) }
	}
	return d.Store.Read(keys)
}

func TestMaydayReachesTheDeviceAndTheAlertsBeforeTheLogLoads(t *testing.T) {
	t.Parallel()
	swarm := inprocess.Start(t, inprocess.Options{WrapStore: func(disk store.Store) store.Store { return unreadableViewDisk{disk} }})
	device := connectDevice(t, startGateway(t, swarm, inprocess.Alpha1), "first")
	sendPayload(t, swarm, client.Mayday{Text: "trapped"})
	require.Equal(t, "trapped", device.expectEvent(typeEmergency).Detail.Remarks.value.Text)

	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, swarm.Endpoint.URL+"/v1/handhelds/h0/alerts", nil)
	require.NoError(t, err)
	request.Header.Set("Authorization", "Bearer "+swarm.Endpoint.Token)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer func() { require.NoError(t, response.Body.Close()) }()
	require.Equal(t, http.StatusOK, response.StatusCode)
	var alerts incident.Alerts
	require.NoError(t, json.NewDecoder(response.Body).Decode(&alerts))
	require.Len(t, alerts.Maydays, 1)
	require.True(t, alerts.IsPartial)
	require.NotEmpty(t, alerts.Faults)

	sendPayload(t, swarm, client.Mayday{Cancel: true})
	device.expectEvent(typeEmergencyCancel)
}
