package api_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/testbed/live/inprocess"
)

func TestNoJSONBodyMakesAPageUndecodable(t *testing.T) {
	f := newFixture(t, inprocess.Options{})
	sender, reader := f.Connect(inprocess.Alpha1), f.Connect(inprocess.Alpha2)
	nestArrays := func(depth int) string { return strings.Repeat("[", depth) + strings.Repeat("]", depth) }
	for body, isEmbedded := range map[string]bool{
		nestArrays(100): true, nestArrays(101): false, nestArrays(9998): false, strings.Repeat("7", 5000): false,
		`["\"` + strings.Repeat("[", 200) + strings.Repeat("7", 5000) + `"]`: true, `["\\",` + nestArrays(100) + "]": false,
	} {
		_, err := sender.SendMessage(t.Context(), client.MessageRequest{To: []string{"h1"}, Content: client.Content{Data: []byte(body)}})
		require.Equal(t, isEmbedded, err == nil, "%.20s: %v", body, err)
		deliverContent(t, sender, "h1", client.Content{ContentType: "application/json", Bytes: []byte(body)})
		page, err := reader.ReadInbox(t.Context(), client.InboxQuery{Tail: 1})
		require.NoError(t, err)
		require.Equal(t, body, string(page.Deliveries[0].Data)+string(page.Deliveries[0].Bytes))
		require.Equal(t, isEmbedded, page.Deliveries[0].Data != nil)
	}
}
