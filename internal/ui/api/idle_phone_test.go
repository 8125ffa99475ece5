package api_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/testbed/live/inprocess"
)

func TestIdlePhoneOfACommandPostBlocksNoReportAndGetsEachLater(t *testing.T) {
	var options inprocess.Options
	options.Tuning.Message.InboxRetentionMessages = 4
	f, ctx := newFixture(t, options), inprocess.NewContext(t)
	sender, paired := f.Connect(inprocess.Alpha1), f.pairPhone(inprocess.CommandPost, "Anna")
	expectedIDs := []string{deliverContent(t, sender, client.AddressAllHands, client.Content{Text: "unread"}).ID}
	for index := range 20 { // the mission log has no body of a withdrawal
		body := fmt.Appendf(nil, `{"job_id":"job%d","withdrawn":%t,"position":{"latitude":-6.16,"longitude":35.75}}`, index, index%5 == 1)
		sent, err := sender.SendMessage(ctx, client.MessageRequest{To: []string{client.AddressCommandPost}, Content: client.Content{ContentType: client.ContentTypeSurvivor, Data: body}})
		require.NoError(t, err)
		expectedIDs = append(expectedIDs, sent.ID)
	}
	readAll := func(reader *client.Handheld) (deliveries []client.Delivery) {
		for query := (client.InboxQuery{HasReadEarlier: true, Wait: time.Second}); len(deliveries) < len(expectedIDs); {
			page, err := reader.ReadInbox(ctx, query)
			require.NoError(t, err, "the reader has %d messages", len(deliveries))
			require.False(t, page.HasGap)
			deliveries, query.After = append(deliveries, page.Deliveries...), page.NextCursor
		}
		return deliveries
	}
	expected := readAll(f.Connect(inprocess.CommandPost))
	for index, delivery := range expected {
		require.Equal(t, expectedIDs[index], delivery.ID)
	}
	f.Restart()
	require.Equal(t, expected, readAll(f.connectPhone(paired)))
}
