package cli_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/testbed/live/inprocess"
)

func TestResendIncludesARevokedRecipientWhoseReceiptIsStillQueried(t *testing.T) {
	swarm, _ := startSwarm(t)
	sender, replacement := swarm.Connect(inprocess.Alpha1), mesh.HandheldID(4)
	swarm.SetCoverage(inprocess.Alpha1, false) // the queries need coverage
	_, err := sender.SendMessage(t.Context(), client.MessageRequest{To: []string{inprocess.Alpha2}, Content: client.Content{Text: "order"}})
	require.NoError(t, err)
	swarm.Revoke(inprocess.Alpha2)
	swarm.Enroll(identity.Device{ID: replacement, Callsign: inprocess.Alpha2, Team: "Alpha"})
	require.Eventually(t, func() bool { return swarm.Service.GetRoster().GetContact(replacement).Team != "" }, inprocess.Timeout, 10*time.Millisecond)
	t.Setenv("SWARMNET_HANDHELD", inprocess.Alpha1)
	runCommand(t, 0, "resend")
	messages, err := sender.ListMessages(t.Context(), 1)
	require.NoError(t, err)
	require.Equal(t, replacement.String(), messages[0].Recipients[0].Address)
}
