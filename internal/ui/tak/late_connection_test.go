package tak

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/mission/roster"
	"github.com/vuhara/swarmnet/internal/testbed/live/inprocess"
)

func TestOpenCasevacRequestDoesNotExpire(t *testing.T) {
	now := time.Now()
	outgoing := newMarker(roster.Contact{}, &client.Marker{UID: "casevac", CoTType: typeCasevac, Position: &client.Position{Latitude: 1}, StaleAt: now.Add(-time.Minute)}, now)
	require.NotNil(t, outgoing.Detail.Archive)
	require.Greater(t, outgoing.Stale, formatTime(now))
}

func TestReconnectionGetsTheWithdrawalOfAFindingThatWasSentAsChat(t *testing.T) {
	t.Parallel()
	swarm := inprocess.Start(t, inprocess.Options{})
	address := startGateway(t, swarm, inprocess.Alpha1)
	first := connectDevice(t, address, "first")
	sendPayload(t, swarm, client.SurvivorReport{JobID: "a", DetectionCount: 1, Probability: 0.97})
	require.Contains(t, first.expectEvent(typeChat).Detail.Remarks.value.Text, "97%")
	require.NoError(t, first.connection.Close())
	sendPayload(t, swarm, client.SurvivorReport{JobID: "a", IsWithdrawn: true})
	sendContent(t, swarm, inprocess.Alpha1, client.Content{Text: "barrier"})
	require.Contains(t, connectDevice(t, address, "first").expectEvent(typeChat).Detail.Remarks.value.Text, "Survivor report withdrawn")
}
