package tak

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/service"
	"github.com/vuhara/swarmnet/internal/store"
	"github.com/vuhara/swarmnet/internal/testbed/live/inprocess"
)

func TestEndOfAnOldConnectionKeepsTheLivePosition(t *testing.T) {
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

func TestReplyReachesAnOutsiderWhoWroteToTheTeam(t *testing.T) {
	t.Parallel()
	swarm := inprocess.Start(t, inprocess.Options{})
	device := connectDevice(t, startGateway(t, swarm, inprocess.Alpha1), "first")
	device.awaitPong()
	sendContent(t, swarm, "Alpha", client.Content{Text: "question"})
	question := device.expectEvent(typeChat).Detail
	room := question.Chat.ID
	if room == "first" { // TAK files direct chat under its sender
		room = question.Link.value.UID
	}
	device.sendChat("reply", room, "answer")
	page, err := swarm.Connect(inprocess.Bravo1).ReadInbox(t.Context(), client.InboxQuery{Wait: inprocess.Timeout})
	require.NoError(t, err)
	require.NotEmpty(t, page.Deliveries, "the sender of the question has no reply")
}

func TestFindingsWithOneJobIDGetTwoMarkers(t *testing.T) {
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

func TestArchivedMarkerReachesALateDeviceUnexpired(t *testing.T) {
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

func TestEmergencyNamesThePhonesLastFix(t *testing.T) {
	t.Parallel()
	swarm := inprocess.Start(t, inprocess.Options{})
	pairing, err := swarm.Connect(inprocess.Bravo1).PairPhone(t.Context(), client.PairingRequest{Callsign: "Anna"})
	require.NoError(t, err)
	require.NoError(t, service.User{Handheld: swarm.GetHandheld(inprocess.Bravo1), Phone: "Anna"}.SetPosition(t.Context(), client.Position{Latitude: 10.0123, Longitude: 20}))
	content, err := client.NewContent(client.Mayday{Position: &client.Position{Latitude: 10, Longitude: 20}, PositionSource: client.PositionSourcePairedHandheld})
	require.NoError(t, err)
	phone := client.New(client.Endpoint{URL: swarm.Endpoint.URL, Token: pairing.Token}).GetHandheld("")
	_, err = phone.SendMessage(t.Context(), client.MessageRequest{To: []string{client.AddressAllHands}, Content: content})
	require.NoError(t, err)
	emergency := connectDevice(t, startGateway(t, swarm, inprocess.Alpha1), "first").expectEvent(typeEmergency)
	require.Contains(t, emergency.Point.Latitude+" "+emergency.Detail.Remarks.value.Text, "10.0123")
}

func TestPositionOfAConnectedDeviceOutlastsTheOtherDevices(t *testing.T) {
	t.Parallel()
	swarm := inprocess.Start(t, inprocess.Options{})
	address := startGateway(t, swarm, inprocess.Alpha1)
	requireLatitude := func(expected float64) {
		reports, err := swarm.GetHandheld(inprocess.Alpha1).Positions.ListOwnPositions(t.Context())
		require.NoError(t, err)
		require.InDelta(t, expected, reports[0].Position.Latitude, 0.001)
	}
	connectDevice(t, address, "phone").awaitPong()
	tablet := dialGateway(t, address)
	for _, test := range []struct{ reported, expected float64 }{{0, 10.5}, {10.6, 10.6}} { // (0, 0) means no fix
		tablet.sendText(fmt.Sprintf(`<event uid="tablet" type=%q><point lat="%v" lon="%[2]v"/><detail><takv platform="ATAK"/></detail></event>`, typeRescuer, test.reported))
		tablet.awaitPong()
		requireLatitude(test.expected)
	}
	tablet.closeAndWait()
	require.Eventually(t, func() bool {
		reports, err := swarm.GetHandheld(inprocess.Alpha1).Positions.ListOwnPositions(t.Context())
		return err == nil && math.Abs(reports[0].Position.Latitude-10.5) < 0.001
	}, inprocess.Timeout, 10*time.Millisecond)
}

func TestAnotherTeamsMessageIsDirectChat(t *testing.T) {
	t.Parallel()
	swarm := inprocess.Start(t, inprocess.Options{})
	device := connectDevice(t, startGateway(t, swarm, inprocess.Alpha1), "first")
	device.awaitPong()
	_, err := swarm.Connect(inprocess.Alpha2).SendMessage(t.Context(), client.MessageRequest{To: []string{"Bravo", inprocess.Alpha1}, Content: client.Content{Text: "question"}})
	require.NoError(t, err)
	received := device.expectEvent(typeChat).Detail
	require.Equal(t, []string{"first", "question"}, []string{received.Chat.ID, received.Remarks.value.Text})
}

func TestLargeMarkerOfAPostReachesAllHands(t *testing.T) {
	t.Parallel()
	const cornerCount = client.MaxOutlineCorners
	swarm := inprocess.Start(t, inprocess.Options{})
	post := connectDevice(t, startGateway(t, swarm, inprocess.CommandPost), "post")
	var corners strings.Builder
	for index := range cornerCount + 1 {
		sine, cosine := math.Sincos(2 * math.Pi * float64(index%cornerCount) / cornerCount)
		fmt.Fprintf(&corners, `<link point="%.7f,%.7f"/>`, 10+sine/100, 20+cosine/100)
	}
	post.sendEvent("sector", typePolygon, corners.String())
	for _, callsign := range []string{inprocess.Alpha1, inprocess.Bravo1} {
		device := connectDevice(t, startGateway(t, swarm, callsign), callsign)
		require.Len(t, device.expectEvent(typePolygon).Detail.Link.corners, cornerCount+1)
	}
}

func TestLargeMarkerReachesALargeMissionByRepair(t *testing.T) {
	t.Parallel()
	swarm := inprocess.Start(t, inprocess.Options{})
	for index := range maxLargeMarkerRecipients {
		swarm.Enroll(identity.Device{ID: mesh.HandheldID(100 + index), Callsign: fmt.Sprint("Absent-", index)})
	}
	handheld := swarm.GetHandheld(inprocess.CommandPost)
	require.Eventually(t, func() bool { return len(handheld.GetRoster().Contacts) > maxLargeMarkerRecipients }, inprocess.Timeout, 10*time.Millisecond)
	post := connectDevice(t, startGateway(t, swarm, inprocess.CommandPost), "post")
	post.sendEvent("zone", typeSpotMarker, "<remarks>"+strings.Repeat("a", message.MaxAllHandsBodyBytes)+"</remarks>")
	require.Contains(t, post.expectEvent(typeChat).Detail.Remarks.value.Text, "too large to broadcast")
	post.sendChat("barrier", "swarmnet-h0", "barrier")
	post.expectEvent(typeChatDelivered)
	log := swarm.Server.GetIncidentLog(swarm.GetHandheld(inprocess.Bravo1))
	require.Eventually(t, func() bool {
		_, err := log.GetIncident(t.Context(), "", "marker-zone")
		return log.RequestCatchUp(t.Context()) == nil && err == nil
	}, inprocess.Timeout, time.Second)
}

func TestDeliveredMarkOutlastsAReconnectionAndTheGateway(t *testing.T) {
	for _, isNewGateway := range []bool{false, true} {
		t.Run(fmt.Sprint(isNewGateway), func(t *testing.T) {
			t.Parallel()
			swarm := inprocess.Start(t, inprocess.Options{Uncovered: inprocess.Alpha2})
			address := startGateway(t, swarm, inprocess.Alpha1)
			device := connectDevice(t, address, "first")
			device.sendChat("earlier", "swarmnet-h1", "earlier")
			device.sendChat("barrier", "swarmnet-h2", "barrier")
			device.expectEvent(typeChatDelivered)
			device.awaitPong() // confirms that mark, which is then not repeated
			device.closeAndWait()
			if isNewGateway {
				address = startGateway(t, swarm, inprocess.Alpha1)
			}
			other, device := connectDevice(t, address, "other"), connectDevice(t, address, "first")
			device.awaitPong()
			swarm.SetCoverage(inprocess.Alpha2, true)
			require.Equal(t, "earlier", device.expectEvent(typeChatDelivered).UID)
			other.sendChat("later", "swarmnet-h1", "later")
			require.Equal(t, "later", other.expectEvent(typeChatDelivered).UID, "a device gets only its own marks")
		})
	}
}

func TestDeliveredMarkOutlastsTheLossOfEachWriteAfterItsMessage(t *testing.T) {
	t.Parallel()
	var durableMarks atomic.Pointer[[]byte] // at the write of the message
	var latestMarks []byte
	swarm := inprocess.Start(t, inprocess.Options{Uncovered: inprocess.Alpha2, WrapStore: func(inner store.Store) store.Store {
		return observedStore{inner, func(operation store.Operation, _ bool) {
			if strings.HasSuffix(operation.Key, markStateName) {
				latestMarks = slices.Clone(operation.Value)
			} else if bytes.Contains(operation.Value, []byte("Bridge down")) {
				durableMarks.CompareAndSwap(nil, new(latestMarks))
			}
		}}
	}})
	device := connectDevice(t, startGateway(t, swarm, inprocess.Alpha1), "first")
	device.sendChat("barrier", "swarmnet-h2", "barrier")
	device.expectEvent(typeChatDelivered) // the marks are loaded
	device.awaitPong()
	device.sendChat("last", "swarmnet-h1", "Bridge down")
	records := swarm.GetHandheld(inprocess.Alpha1).Records
	require.Eventually(t, func() bool {
		saved, err := records.LoadState(t.Context(), markStateName)
		return err == nil && bytes.Contains(saved, []byte(`"last"`)) && !bytes.Contains(saved, []byte("message_key")) && !bytes.Contains(saved, []byte("barrier"))
	}, inprocess.Timeout, 10*time.Millisecond)
	device.closeAndWait()
	require.NoError(t, records.WriteState(t.Context(), markStateName, *durableMarks.Load()))
	device = connectDevice(t, startGateway(t, swarm, inprocess.Alpha1), "first")
	swarm.SetCoverage(inprocess.Alpha2, true)
	for device.expectEvent(typeChatDelivered).UID != "last" { // the saved marks may still have the barrier's
	}
}
