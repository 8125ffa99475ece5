package tak

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/testbed/live/inprocess"
)

func TestRectangleBecomesAClosedPolygonAndOtherDrawingsAreRefused(t *testing.T) {
	_, first, second := startPair(t)
	const corners = `<link point="1.5,20,1583.1"/><link point="1.5, 20.01"/><link point="1.51,20.01"/><link point="1.51,20"/>`
	first.sendEvent("field", typeRectangle, corners+`<contact callsign="Field"/><strokeColor value="-1"/><color value="-1"/>`)
	received := second.expectEvent(typePolygon)
	require.Equal(t, "Field", received.Detail.Contact.value.Callsign)
	require.Equal(t, []string{"1.5000000,20.0000000", "1.5000000,20.0100000", "1.5100000,20.0100000", "1.5100000,20.0000000", "1.5000000,20.0000000"}, received.Detail.Link.corners)
	for _, refused := range [][4]string{
		{"line", typePolygon, corners, "closed polygons"},
		{"bad", typeRectangle, corners + `<link point="north"/>`, "expected LATITUDE,LONGITUDE"},
		{"large", typeRectangle, corners + `<link point="5,20"/>`, "at most 50 km"},
		{taskUIDPrefix + "1", typeRectangle, corners, "a task follows"},
	} {
		first.sendEvent(refused[0], refused[1], refused[2])
		require.Contains(t, first.expectEvent(typeChat).Detail.Remarks.value.Text, refused[3])
	}
}

func TestEditOfAHazardReachesAllHands(t *testing.T) {
	swarm, first, _ := startPair(t)
	first.sendEvent(client.HazardUIDPrefix+"1", typeSpotMarker, "")
	page, err := swarm.Connect(inprocess.CommandPost).ReadInbox(t.Context(), client.InboxQuery{Wait: inprocess.Timeout})
	require.NoError(t, err)
	require.Equal(t, client.AddressAllHands, page.Deliveries[0].Channel)
}
