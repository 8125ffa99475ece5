package api_test

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/testbed/live/inprocess"
)

func listTexts(deliveries []client.Delivery) (texts []string) {
	for _, delivery := range deliveries {
		texts = append(texts, delivery.Text)
	}
	return texts
}

func TestFlaggedMessagesAreBesideTheListAndReachEveryClientCall(t *testing.T) {
	f := newFixture(t, inprocess.Options{Adapt: inprocess.FlagByText})
	ctx, recipient := inprocess.NewContext(t), f.Connect(inprocess.Bravo1)
	texts := []string{"plain", "late", "early", inprocess.WasEarlyText, "maybe_repeat", inprocess.ListedRepeatText}
	for _, text := range texts {
		deliverContent(t, f.Connect(inprocess.Alpha1), "h2", client.Content{Text: text})
	}
	page := decodeResponse[client.InboxPage](t, f.sendRequest("GET", "/v1/handhelds/h2/inbox", ""), http.StatusOK)
	require.Equal(t, []string{"plain", inprocess.WasEarlyText, inprocess.ListedRepeatText}, listTexts(page.Deliveries))
	require.True(t, page.Deliveries[2].MayBeRepeat)
	require.True(t, page.Deliveries[1].WasEarly)
	require.Len(t, page.Repeats, 3)
	for _, delivery := range page.Repeats {
		require.Equal(t, []any{client.DeliveryFlag(delivery.Text), false}, []any{delivery.Flag, delivery.IsRepeat})
	}
	var followed []client.Delivery
	for delivery, err := range recipient.FollowInbox(ctx, 0) {
		require.NoError(t, err)
		if followed = append(followed, delivery); len(followed) == len(texts) {
			break
		}
	}
	require.Equal(t, texts, listTexts(followed))
	var history []client.Delivery
	for query := (client.HistoryQuery{Limit: 1}); len(history) < len(texts); query.Before = history[len(history)-1].Cursor {
		entries, err := recipient.ListDeliveries(ctx, query)
		require.NoError(t, err)
		require.NotEmpty(t, entries)
		history = append(history, entries...)
	}
	slices.Reverse(history)
	require.Equal(t, texts, listTexts(history))
}

func TestNamedReadersKeepTheirOwnAcknowledgements(t *testing.T) {
	f := newFixture(t, inprocess.Options{})
	ctx, recipient := inprocess.NewContext(t), f.Connect(inprocess.Bravo1)
	for _, text := range []string{"one", "two"} {
		deliverContent(t, f.Connect(inprocess.Alpha1), "h2", client.Content{Text: text})
	}
	readPage := func(name string, query client.InboxQuery) client.InboxPage {
		page, err := recipient.WithReader(name).ReadInbox(ctx, query)
		require.NoError(t, err)
		return page
	}
	all := readPage("printer", client.InboxQuery{})
	require.NoError(t, recipient.WithReader("printer").AcknowledgeInbox(ctx, all.NextCursor))
	readPage("archive", client.InboxQuery{After: all.Deliveries[0].Cursor, HasReadEarlier: true})
	for name, expected := range map[string][]string{"printer": nil, "archive": {"two"}, "new": {"one", "two"}, "": {"one", "two"}} {
		require.Equal(t, expected, listTexts(readPage(name, client.InboxQuery{}).Deliveries), "reader %q", name)
	}
	require.Equal(t, all.NextCursor, readPage("", client.InboxQuery{}).ReadCursor)
	afterGap := readPage("archive", client.InboxQuery{After: 1 << 50})
	require.Equal(t, []any{true, []string{"two"}}, []any{afterGap.HasGap, listTexts(afterGap.Deliveries)})
	require.ErrorContains(t, recipient.WithReader(strings.Repeat("n", 65)).AcknowledgeInbox(ctx, 1), "at most 64 bytes")
}
