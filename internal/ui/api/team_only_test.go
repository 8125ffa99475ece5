package api_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/testbed/live/inprocess"
)

func TestMarkerThatIsTooLargeForItsVersionKeepsTeamOnly(t *testing.T) {
	f := newFixture(t, inprocess.Options{})
	data := `{"uid":"a","deleted":true,"remarks":"` + strings.Repeat("x", message.MaxBodyBytes-65) + `"}`
	deliverContent(t, f.Connect(inprocess.Bravo1), "Alpha", client.Content{ContentType: client.ContentTypeMarker, Data: []byte(data)})
	page, err := f.Connect(inprocess.Alpha1).ReadInbox(t.Context(), client.InboxQuery{})
	require.NoError(t, err)
	require.Contains(t, strings.ReplaceAll(string(page.Deliveries[0].Data), "x", ""), `"team_only":true`)
}
