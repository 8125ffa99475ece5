package api_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/testbed/live/inprocess"
)

func TestFullInboxKeepsUnreadMarkersAndDrainsForAReaderThatAcknowledges(t *testing.T) {
	const markerCount = 8
	var options inprocess.Options
	options.Tuning.Message.InboxRetentionMessages = 2
	f, ctx := newFixture(t, options), inprocess.NewContext(t)
	sender, reader := f.Connect(inprocess.Alpha1), f.Connect(inprocess.Alpha2)
	var expectedIDs, actualIDs []string
	for index := range markerCount {
		data := fmt.Appendf(nil, `{"uid":"hazard-%d","position":{"latitude":-6.16,"longitude":35.75}}`, index)
		sent, err := sender.SendMessage(ctx, client.MessageRequest{To: []string{"h1"}, Content: client.Content{ContentType: client.ContentTypeMarker, Data: data}})
		require.NoError(t, err)
		expectedIDs = append(expectedIDs, sent.ID)
	}
	pause, cancel := context.WithTimeout(ctx, 4*time.Second)
	defer cancel()
	_, err := sender.AwaitMessage(pause, expectedIDs[markerCount-1], client.MessageDelivered)
	require.Error(t, err, "the full inbox took every marker")
	// The console reads in this way for as long as it is open.
	for query := (client.InboxQuery{HasReadEarlier: true, Wait: time.Second}); len(actualIDs) < markerCount; {
		page, err := reader.ReadInbox(ctx, query)
		require.NoError(t, err)
		require.False(t, page.HasGap)
		for _, delivery := range page.Deliveries {
			actualIDs = append(actualIDs, delivery.ID)
		}
		query.After = page.NextCursor
	}
	require.Equal(t, expectedIDs, actualIDs)
}
