package cli_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/testbed/live/inprocess"
)

func TestMaydayOfAPhoneWithoutAFixNamesItsPositionSource(t *testing.T) {
	swarm, _ := startSwarm(t)
	pairing, err := swarm.Connect(inprocess.Alpha1).PairPhone(t.Context(), client.PairingRequest{Callsign: "Anna"})
	require.NoError(t, err)
	t.Setenv("SWARMNET_TOKEN", pairing.Token)
	runCommand(t, 0, "send", "--mayday", "trapped")
	page, err := swarm.Connect(inprocess.CommandPost).ReadInbox(t.Context(), client.InboxQuery{Wait: inprocess.Timeout})
	require.NoError(t, err)
	mayday := page.Deliveries[0].Decode().(*client.Mayday)
	require.NotNil(t, mayday.Position)
	require.Equal(t, client.PositionSourcePairedHandheld, mayday.PositionSource, "the handheld's position reads as the phone's own")
}
