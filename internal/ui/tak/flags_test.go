package tak

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/testbed/live/inprocess"
)

func TestChatHasItsLabelAndTheTimeAtWhichItWasSent(t *testing.T) {
	t.Parallel()
	swarm := inprocess.Start(t, inprocess.Options{Adapt: inprocess.FlagByText})
	device := connectDevice(t, startGateway(t, swarm, inprocess.Alpha1), "first")
	for _, text := range []string{"late", "early", inprocess.WasEarlyText, "maybe_repeat", inprocess.ListedRepeatText, inprocess.DelayedText} {
		sendContent(t, swarm, inprocess.Alpha1, client.Content{Text: text})
	}
	for _, expected := range []string{
		"[arrived after later messages] late", "[earlier messages are missing] early", "[may have been shown before] maybe_repeat", "[may have been shown before] listed_repeat",
	} {
		require.Equal(t, expected, device.expectEvent(typeChat).Detail.Remarks.value.Text)
	}
	delayed := device.expectEvent(typeChat).Detail.Remarks.value
	require.Equal(t, "[sent 60 min before it arrived] delayed", delayed.Text)
	shownTime, err := time.Parse(time.RFC3339, delayed.Time)
	require.NoError(t, err)
	require.WithinDuration(t, time.Now().Add(-time.Hour), shownTime, 5*time.Minute)
}
