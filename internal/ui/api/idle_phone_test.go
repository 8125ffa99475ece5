package api_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/testbed/live/inprocess"
)

func TestIdlePhoneOfACommandPostBlocksNoReport(t *testing.T) {
	var options inprocess.Options
	options.Tuning.Message.InboxRetentionMessages = 4
	f, ctx := newFixture(t, options), inprocess.NewContext(t)
	sender, console, phone := f.Connect(inprocess.Alpha1), f.Connect(inprocess.CommandPost), f.connectPhone(f.pairPhone(inprocess.CommandPost, "Anna"))
	text := deliverContent(t, sender, client.AddressAllHands, client.Content{Text: "unread"})
	var expectedIDs, actualIDs = []string{text.ID}, []string{}
	for range 10 {
		content := client.Content{ContentType: client.ContentTypeSurvivor, Data: []byte(`{"position":{"latitude":-6.16,"longitude":35.75}}`)}
		sent, err := sender.SendMessage(ctx, client.MessageRequest{To: []string{client.AddressCommandPost}, Content: content})
		require.NoError(t, err)
		expectedIDs = append(expectedIDs, sent.ID)
	}
	for query := (client.InboxQuery{HasReadEarlier: true, Wait: time.Second}); len(actualIDs) < len(expectedIDs); {
		page, err := console.ReadInbox(ctx, query)
		require.NoError(t, err, "the console has %d messages", len(actualIDs))
		require.False(t, page.HasGap)
		for _, delivery := range page.Deliveries {
			actualIDs = append(actualIDs, delivery.ID)
		}
		query.After = page.NextCursor
	}
	require.Equal(t, expectedIDs, actualIDs)
	page, err := phone.ReadInbox(ctx, client.InboxQuery{})
	require.NoError(t, err)
	require.True(t, page.HasGap)
	require.Equal(t, text.ID, page.Deliveries[0].ID)
}
