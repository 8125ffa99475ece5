package api_test

import (
	"encoding/json"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/mission/incident"
	"github.com/vuhara/swarmnet/internal/testbed/live/inprocess"
)

func TestMaydayMovesFromTheOwnerToAPhoneThatIsPairedAgain(t *testing.T) {
	f := newFixture(t, inprocess.Options{})
	waitForMaydayCount := func(token string, expected int) {
		require.Eventually(t, func() bool {
			var alerts incident.Alerts
			received := f.sendRequest("GET", own+"/alerts", "", "Authorization", "Bearer "+token)
			return received.status == http.StatusOK && json.Unmarshal(received.body, &alerts) == nil && len(alerts.Maydays) == expected
		}, inprocess.Timeout, 20*time.Millisecond)
	}
	f.pairPhone("h0", "Maria")
	other := f.pairPhone("h0", "José")
	require.NoError(t, f.Connect(inprocess.Alpha1).RevokePhone(t.Context(), "Maria"))
	deliverContent(t, f.Connect(inprocess.Bravo1), "Maria@h0", client.Content{ContentType: client.ContentTypeMayday, Data: []byte("{}"), Urgent: true})
	waitForMaydayCount(f.Endpoint.Token, 1)
	waitForMaydayCount(f.replacePhone("h0", "Maria").Token, 1)
	waitForMaydayCount(f.Endpoint.Token, 0)
	waitForMaydayCount(other.Token, 0)
}
