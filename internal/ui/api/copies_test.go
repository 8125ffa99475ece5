package api_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/testbed/live/inprocess"
)

func TestMessageToAnAbsentRecipientShowsThreeCopiesAcrossARestart(t *testing.T) {
	t.Parallel()
	swarm, ctx := inprocess.Start(t, inprocess.Options{}), inprocess.NewContext(t)
	swarm.SetCoverage(inprocess.Bravo1, false)
	sender := swarm.Connect(inprocess.Alpha1)
	sent, err := sender.SendMessage(ctx, client.MessageRequest{To: []string{inprocess.Bravo1}, Content: client.Content{Text: "wait here"}})
	require.NoError(t, err)
	sent, err = sender.AwaitMessage(ctx, sent.ID, client.MessageStored)
	require.NoError(t, err)
	require.GreaterOrEqual(t, sent.CopyCount, 2)
	require.Eventually(t, func() bool {
		sent, err = sender.GetMessage(ctx, sent.ID)
		return err == nil && sent.CopyCount == 3
	}, inprocess.Timeout, 20*time.Millisecond)
	require.Contains(t, sent.Explanation, "(3 copies)")
	swarm.Restart()
	sent, err = swarm.Connect(inprocess.Alpha1).GetMessage(ctx, sent.ID)
	require.NoError(t, err)
	require.Equal(t, 3, sent.CopyCount)
}
