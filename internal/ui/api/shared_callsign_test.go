package api_test

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/service"
	"github.com/vuhara/swarmnet/internal/testbed/knownissue"
	"github.com/vuhara/swarmnet/internal/testbed/live/inprocess"
)

func TestKnownIssueNewPersonsMaydayJoinsTheFormerHoldersAfterALostDisk(t *testing.T) {
	knownissue.Expect(t, "an event names only its callsign, so the fold takes two holders of one callsign for one person")
	var isRepairEnabled atomic.Bool
	isRepairEnabled.Store(true)
	f := newFixture(t, inprocess.Options{Adapt: func(member *service.Member) {
		member.Network = switchedRepairs{member.Network, &isRepairEnabled}
	}})
	f.Options.Adapt = func(member *service.Member) {
		isRepairEnabled.Store(false)
		member.Network = switchedRepairs{member.Network, &isRepairEnabled}
	}
	firstID := f.pairMedicAndLoseDisk()
	content := client.Content{ContentType: client.ContentTypeMayday, Data: []byte(`{"position": {"latitude": -6.2, "longitude": 35.8}}`)}
	second := deliverContent(t, f.connectPhone(f.pairPhone("h0", "Medic")), "command-post", content)
	isRepairEnabled.Store(true)
	f.waitForRevokedPhone("Medic")

	type incidentList struct {
		Incidents []struct {
			MessageIDs []string `json:"message_ids"`
		}
	}
	var listed incidentList
	require.Eventually(t, func() bool {
		listed = decodeResponse[incidentList](t, f.sendRequest("GET", "/v1/handhelds/h3/incidents?message_id="+second.ID, ""), http.StatusOK)
		return len(listed.Incidents) > 0
	}, inprocess.Timeout, 20*time.Millisecond)
	require.NotContains(t, listed.Incidents[0].MessageIDs, firstID, "the first medic's mayday takes the second one's position")
}
