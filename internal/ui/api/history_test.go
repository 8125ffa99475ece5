package api_test

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/testbed/live/inprocess"
)

func TestHistoryPagesListARepeatOnce(t *testing.T) {
	const backlogCount = 8
	f := newFixture(t, inprocess.Options{})
	ctx, sender, recipient := inprocess.NewContext(t), f.Connect(inprocess.Alpha1), f.Connect(inprocess.Bravo1)
	deliverContent(t, sender, "h2", client.Content{Text: "precedes the repeat"})
	f.sendMaydayBehindBacklog(t, backlogCount)
	f.SetCoverage(inprocess.Bravo1, true)
	count := 0
	for _, err := range recipient.FollowInbox(ctx, 0) {
		require.NoError(t, err)
		if count++; count == backlogCount+3 {
			break
		}
	}
	var repeats []client.Delivery
	for query, hasMore := "", true; hasMore; {
		page := decodeResponse[client.DeliveryList](t, f.sendRequest("GET", "/v1/handhelds/h2/inbox/history?limit=1"+query, ""), http.StatusOK)
		repeats, query, hasMore = append(repeats, page.Repeats...), fmt.Sprint("&before=", page.Deliveries[0].Cursor), page.HasMore
	}
	require.Len(t, repeats, 1)
}

func TestSendersListsTheLatestMessageOfEachPersonToAChannel(t *testing.T) {
	f := newFixture(t, inprocess.Options{})
	sendText := func(sender, address string) string {
		return deliverContent(t, f.Connect(sender), address, client.Content{Text: rand.Text()}).ID
	}
	earlier, fromMember, later := sendText(inprocess.CommandPost, "team:Alpha"), sendText(inprocess.Alpha2, "team:Alpha"), sendText(inprocess.CommandPost, "team:Alpha")
	sendText(inprocess.Alpha2, client.AddressAllHands)
	sendText(inprocess.Alpha2, inprocess.Alpha1)
	requireSenders := func(query string, expectedIDs ...string) []client.Delivery {
		deliveries := decodeResponse[client.DeliveryList](t, f.sendRequest("GET", own+"/inbox/senders?channel=Alpha"+query, ""), http.StatusOK).Deliveries
		require.Len(t, deliveries, len(expectedIDs))
		for index, delivery := range deliveries {
			require.Equal(t, []string{expectedIDs[index], ""}, []string{delivery.ID, delivery.Text})
		}
		return deliveries
	}
	latest := requireSenders("", later, fromMember)
	requireSenders(fmt.Sprint("&before=", latest[0].Cursor), fromMember, earlier)
	require.Equal(t, http.StatusBadRequest, f.sendRequest("GET", own+"/inbox/senders", "").status)
}
