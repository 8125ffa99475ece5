package cli

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
)

func TestOutputOfAnExternalKindKeepsItsLines(t *testing.T) {
	text := formatJob(client.Job{State: client.JobSucceeded, Output: []byte("first\nsecond\x1b\n"), Explanation: "Committed."})
	require.Contains(t, text, "  Output: first\n  second\\x1b\n  Committed.\n")
}

func TestDeliveryShowsItsFlagAndTheTimeAtWhichItWasSent(t *testing.T) {
	sentAt := time.Date(2027, time.March, 4, 10, 0, 0, 0, time.Local)
	delivery := client.Delivery{From: client.Contact{Callsign: "Ana"}, Content: client.Content{ContentType: "text/plain", Text: "go"}, SentAt: sentAt, Flag: client.FlagLate}
	delivery.ReceivedAt = sentAt.Add(time.Hour)
	require.Equal(t, "Mar  4 10:00:00 Ana [arrived after later messages] [arrived Mar  4 11:00:00]: go\n", formatDelivery(delivery))
	delivery.ReceivedAt, delivery.Flag = sentAt.Add(-time.Hour), "" // the sender's clock is ahead
	require.Equal(t, "Mar  4 09:00:00 Ana: go\n", formatDelivery(delivery))
}

func TestSupersededRepeatOfAMaydayIsLabelled(t *testing.T) {
	repeat := client.Delivery{Content: client.Content{ContentType: client.ContentTypeMayday, Data: []byte(`{"text":"trapped"}`)}, IsRepeat: true}
	require.Contains(t, formatDelivery(repeat), "[REPEAT]: MAYDAY")
	repeat.IsSuperseded = true
	require.Contains(t, formatDelivery(repeat), "[REPEAT] [superseded by a later mayday or cancellation]: MAYDAY")
}
