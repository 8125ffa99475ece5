package tak

import (
	"fmt"
	"io"
	"math"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/mission/fold"
	"github.com/vuhara/swarmnet/internal/mission/incident"
	"github.com/vuhara/swarmnet/internal/testbed/knownissue"
	"github.com/vuhara/swarmnet/internal/testbed/live/inprocess"
)

// closeAndWait returns once the gateway has closed its side of the connection.
func (d *testDevice) closeAndWait() {
	require.NoError(d.t, d.connection.(*net.TCPConn).CloseWrite())
	_, err := io.Copy(io.Discard, d.connection)
	require.NoError(d.t, err)
}

func TestKnownIssueRepeatedMarkerUndoesALaterEdit(t *testing.T) {
	knownissue.Expect(t, "a device's repetition of an unchanged marker is relayed as a new edit")
	t.Parallel()
	swarm := inprocess.Start(t, inprocess.Options{})
	address, second := startGateway(t, swarm, inprocess.Alpha1), connectDevice(t, startGateway(t, swarm, inprocess.Alpha2), "second")
	first := connectDevice(t, address, "first")
	first.sendEvent("zone", typeSpotMarker, "<remarks>original</remarks>")
	second.expectEvent(typeSpotMarker)
	first.closeAndWait()
	swarm.SetCoverage(inprocess.Alpha1, false)
	second.sendEvent("zone", typeSpotMarker, "<remarks>corrected</remarks>")
	second.sendChat("barrier", "swarmnet-h2", "barrier")
	second.expectEvent(typeChatDelivered)
	first = connectDevice(t, address, "first")
	first.sendEvent("zone", typeSpotMarker, "<remarks>original</remarks>")
	first.sendChat("barrier", "swarmnet-h1", "barrier")
	first.awaitPong()
	swarm.SetCoverage(inprocess.Alpha1, true)
	second.expectEvent(typeChat)
	log := swarm.Server.GetIncidentLog(swarm.GetHandheld(inprocess.Alpha2))
	require.NoError(t, log.Refresh(t.Context()))
	list, err := log.ListIncidents(t.Context(), incident.Query{Kind: fold.KindMarker})
	require.NoError(t, err)
	require.Len(t, list.Incidents, 1)
	require.Equal(t, "corrected", list.Incidents[0].Text, "the repetition has replaced the correction")
}

func TestKnownIssueEndOfAnOldConnectionDiscardsTheLivePosition(t *testing.T) {
	knownissue.Expect(t, "the end of any session clears the position of the handheld's device")
	t.Parallel()
	swarm := inprocess.Start(t, inprocess.Options{})
	address := startGateway(t, swarm, inprocess.Alpha1)
	earlier := connectDevice(t, address, "first")
	earlier.awaitPong()
	connectDevice(t, address, "first").awaitPong()
	hasDevicePosition := func() bool {
		reports, err := swarm.GetHandheld(inprocess.Alpha1).Positions.ListOwnPositions(t.Context())
		return err == nil && math.Abs(reports[0].Position.Latitude-10.5) < 0.001
	}
	require.True(t, hasDevicePosition())
	earlier.closeAndWait()
	require.Never(t, func() bool { return !hasDevicePosition() }, time.Second, 50*time.Millisecond, "the position is that of the handheld")
}

func TestKnownIssueReplyToAnotherTeamGoesToTheOwnTeam(t *testing.T) {
	knownissue.Expect(t, "a message in another team's channel is shown in the room of the device's own team")
	t.Parallel()
	swarm := inprocess.Start(t, inprocess.Options{})
	device := connectDevice(t, startGateway(t, swarm, inprocess.Alpha1), "first")
	device.awaitPong()
	sendContent(t, swarm, "Alpha", client.Content{Text: "question"})
	device.sendChat("reply", device.expectEvent(typeChat).Detail.Chat.ID, "answer")
	page, err := swarm.Connect(inprocess.Bravo1).ReadInbox(t.Context(), client.InboxQuery{Wait: 5 * time.Second})
	require.NoError(t, err)
	require.NotEmpty(t, page.Deliveries, "the sender of the question has no reply")
}

func TestKnownIssueFindingWithAnEqualJobIDIsHidden(t *testing.T) {
	knownissue.Expect(t, "the UID of a finding's marker has only the handheld and the job ID")
	t.Parallel()
	swarm := inprocess.Start(t, inprocess.Options{})
	for index, callsign := range []string{"Anna", "Ben"} {
		pairing, err := swarm.Connect(inprocess.Bravo1).PairPhone(t.Context(), client.PairingRequest{Callsign: callsign})
		require.NoError(t, err)
		phone := client.New(client.Endpoint{URL: swarm.Endpoint.URL, Token: pairing.Token}).GetHandheld("")
		content, err := client.NewContent(newFinding("1", "", 8*index, 0.9))
		require.NoError(t, err)
		sent, err := phone.SendMessage(t.Context(), client.MessageRequest{To: []string{inprocess.Alpha1}, Content: content})
		require.NoError(t, err)
		_, err = phone.AwaitMessage(inprocess.NewContext(t), sent.ID, client.MessageDelivered)
		require.NoError(t, err)
	}
	sendContent(t, swarm, inprocess.Alpha1, client.Content{Text: "barrier"})
	uids := map[string]bool{}
	for _, marker := range connectAndReadMap(t, swarm)[typeSpotMarker] {
		uids[marker.UID] = true
	}
	require.Len(t, uids, 2, "two findings share one marker")
}

func TestKnownIssuePostCannotSendALargePolygon(t *testing.T) {
	knownissue.Expect(t, "a post's markers go to all hands, where a body has at most 4 KiB")
	t.Parallel()
	swarm := inprocess.Start(t, inprocess.Options{})
	post := connectDevice(t, startGateway(t, swarm, inprocess.CommandPost), "post")
	var corners strings.Builder
	for index := range 201 {
		sine, cosine := math.Sincos(2 * math.Pi * float64(index%200) / 200)
		fmt.Fprintf(&corners, `<link point="%.7f,%.7f"/>`, 10+sine/100, 20+cosine/100)
	}
	post.sendEvent("sector", typePolygon, corners.String())
	post.sendChat("barrier", "swarmnet-h0", "barrier")
	post.expectEvent(typeChatDelivered)
	for _, received := range post.skipped {
		require.NotContains(t, received.Detail.Remarks.value.Text, "Not sent")
	}
}

func TestKnownIssueDeliveredMarkIsLostAtAReconnection(t *testing.T) {
	knownissue.Expect(t, "the wait for a chat's delivery ends with its session")
	t.Parallel()
	swarm := inprocess.Start(t, inprocess.Options{Uncovered: inprocess.Alpha2})
	address := startGateway(t, swarm, inprocess.Alpha1)
	device := connectDevice(t, address, "first")
	device.sendChat("earlier", "swarmnet-h1", "earlier")
	device.sendChat("barrier", "swarmnet-h2", "barrier")
	device.expectEvent(typeChatDelivered)
	device.closeAndWait()
	device = connectDevice(t, address, "first")
	device.awaitPong()
	swarm.SetCoverage(inprocess.Alpha2, true)
	device.sendChat("later", "swarmnet-h1", "later")
	require.Equal(t, "earlier", device.expectEvent(typeChatDelivered).UID, "the earlier chat has no mark")
}

func TestKnownIssueArchivedMarkerReachesALateDeviceExpired(t *testing.T) {
	knownissue.Expect(t, "the gateway does not record that a marker's sender had archived it")
	t.Parallel()
	swarm := inprocess.Start(t, inprocess.Options{})
	sender := connectDevice(t, startGateway(t, swarm, inprocess.Alpha2), "second")
	staleAt := time.Now().Add(2 * time.Second)
	sender.sendText(fmt.Sprintf(`<event uid="well" type=%q stale=%q><point lat="1" lon="2"/><detail><archive/></detail></event>`, typeSpotMarker, formatTime(staleAt)))
	sender.sendChat("barrier", "swarmnet-h0", "barrier")
	sender.expectEvent(typeChatDelivered)
	time.Sleep(time.Until(staleAt))
	markers := connectAndReadMap(t, swarm)[typeSpotMarker]
	require.Len(t, markers, 1)
	require.NotNil(t, markers[0].Detail.Archive, "the marker is no longer archived")
}

func TestKnownIssueEmergencyOmitsThePhonesLastFix(t *testing.T) {
	knownissue.Expect(t, "the emergency of a phone without a fix has only its handheld's position")
	t.Parallel()
	swarm := inprocess.Start(t, inprocess.Options{})
	sendPayload(t, swarm, client.Mayday{
		Position: &client.Position{Latitude: 10, Longitude: 20}, PositionSource: client.PositionSourcePairedHandheld,
		SenderStart: &client.Position{Latitude: 10.0123, Longitude: 20},
	})
	emergency := connectDevice(t, startGateway(t, swarm, inprocess.Alpha1), "first").expectEvent(typeEmergency)
	require.Contains(t, emergency.Point.Latitude+" "+emergency.Detail.Remarks.value.Text, "10.0123")
}
