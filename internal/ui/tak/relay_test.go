package tak

import (
	"fmt"
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/testbed/live/inprocess"
)

func (d *testDevice) awaitPong() {
	d.sendEvent("ping", typePing, "")
	d.expectEvent(typePong)
}

func TestEveryCasevacRequestIsRelayedAndEveryOtherRefusalShown(t *testing.T) {
	swarm, first, second := startPair(t)
	for _, uid := range []string{"one", "two"} {
		first.sendEvent(uid, typeCasevac, `<_medevac_ title="MED.1" urgent="2" hoist="false"><zMistsMap><zMist i="burns"/></zMistsMap></_medevac_>`)
		received := second.expectEvent(typeCasevac)
		require.Equal(t, []string{uid, "burns"}, []string{received.UID, received.Detail.Medevac.Patients.Reports[0].Lines[0].Value})
		require.Len(t, received.Detail.Medevac.Lines, 3)
		first.sendEvent("route-"+uid, "b-m-r", "")
		require.Contains(t, first.expectEvent(typeChat).Detail.Remarks.value.Text, "Not sent")
	}
	page, err := swarm.Connect(inprocess.CommandPost).ReadInbox(t.Context(), client.InboxQuery{Wait: inprocess.Timeout})
	require.NoError(t, err)
	require.True(t, page.Deliveries[0].Urgent)
	require.Equal(t, "CASEVAC request. title: MED.1, urgent: 2\nPatient injury: burns", page.Deliveries[0].Decode().(*client.Marker).Remarks)
}

func TestEditedCasevacRequestHasOnlyItsNewCounts(t *testing.T) {
	swarm, first, second := startPair(t)
	first.sendEvent("c1", typeCasevac, `<remarks>Gate 2</remarks><_medevac_ casevac="false" freq="0.0" urgent="2" hoist="true" security="3" hlz_marking="2" zone_prot_selection="0">`+
		`<zMistsMap><zMist title="Z1" m="Crush" i="Left leg"/><zMist title="Z2" m="Fall" s=""/></zMistsMap></_medevac_>`)
	edited := second.expectEvent(typeCasevac)
	require.Equal(t, "Gate 2", edited.Detail.Remarks.value.Text)
	fields := readAttributes(edited.Detail.Medevac.Lines)
	fields["urgent"] = "3"
	edited.Detail.Medevac.Lines = buildAttributes(fields)
	encoded, err := encodeEvent(*edited)
	require.NoError(t, err)
	second.sendText(string(encoded))
	require.Equal(t, edited.Detail.Medevac, first.expectEvent(typeCasevac).Detail.Medevac)
	deliveries, err := swarm.Connect(inprocess.Alpha1).ListDeliveries(t.Context(), client.HistoryQuery{})
	require.NoError(t, err)
	index := slices.IndexFunc(deliveries, func(delivery client.Delivery) bool { return delivery.From.Callsign == inprocess.Alpha2 })
	require.Equal(t, "CASEVAC request. urgent: 3, hoist, security: X (enemy troops, armed escort required), site marking: C (smoke)\n"+
		"Patient title: Z1, mechanism: Crush, injury: Left leg\nPatient title: Z2, mechanism: Fall\nGate 2", deliveries[index].Decode().(*client.Marker).Remarks)
}

func TestMarkerOfACommandPostWithoutATeamReachesAllHands(t *testing.T) {
	swarm, first, _ := startPair(t)
	connectDevice(t, startGateway(t, swarm, inprocess.CommandPost), "post").sendEvent("c1", typeCasevac, `<_medevac_ urgent="1"/>`)
	require.Nil(t, first.expectEvent(typeCasevac).Detail.Medevac.Patients)
}

func TestIdleDevicesYieldToANewOne(t *testing.T) {
	t.Parallel()
	address := startGateway(t, inprocess.Start(t, inprocess.Options{}), inprocess.Alpha1)
	active := connectDevice(t, address, "active")
	for index := range 2 * MaxClientCount {
		connectDevice(t, address, fmt.Sprint(index)).awaitPong()
		active.awaitPong()
	}
}

func TestCancellationEndsOnlyTheAlertThatItNames(t *testing.T) {
	swarm, first, second := startPair(t)
	first.sendEvent("first-9-1-1", typeEmergency, `<emergency type="911 Alert"/>`)
	second.expectEvent(typeEmergency)
	first.sendEvent("fence", typeGeofenceAlert, `<emergency type="Geo-fence Breached"/>`)
	require.Equal(t, "911 Alert; Geo-fence Breached", second.expectEvent(typeEmergency).Detail.Remarks.value.Text)

	first = connectDevice(t, startGateway(t, swarm, inprocess.Alpha1), "first") // a new gateway has only the stored state
	for _, uid := range []string{"never-raised", "fence"} {
		first.sendEvent(uid, typeEmergencyCancel, `<emergency cancel="true"/>`)
	}
	require.Equal(t, "911 Alert", second.expectEvent(typeEmergency).Detail.Remarks.value.Text)
	for _, skipped := range second.skipped {
		require.NotEqual(t, typeEmergencyCancel, skipped.Type)
	}
	first.sendEvent("first-9-1-1", typeEmergencyCancel, `<emergency cancel="true"/>`)
	second.expectEvent(typeEmergencyCancel)
}

func TestMarkerKeepsItsSendersStaleTime(t *testing.T) {
	_, first, second := startPair(t)
	for _, lifetime := range []time.Duration{time.Minute, time.Hour, -time.Hour} {
		stale := formatTime(time.Now().Add(lifetime))
		first.sendText(fmt.Sprintf(`<event uid="well" type=%q stale=%q><point lat="1" lon="2"/></event>`, typeSpotMarker, stale))
		received := second.expectEvent(typeSpotMarker)
		require.Equal(t, stale, received.Stale)
		require.LessOrEqual(t, received.Start, received.Stale)
	}
}

func TestPhoneIsAContactOfItsOwn(t *testing.T) {
	swarm, _, second := startPair(t)
	pairing, err := swarm.Connect(inprocess.Alpha1).PairPhone(t.Context(), client.PairingRequest{Callsign: "Dr. Ngozi"})
	require.NoError(t, err)
	phone := client.New(client.Endpoint{URL: swarm.Endpoint.URL, Token: pairing.Token}).GetHandheld("")
	_, err = phone.SendMessage(t.Context(), client.MessageRequest{To: []string{inprocess.Alpha2}, Content: client.Content{Text: "question"}})
	require.NoError(t, err)
	question := second.expectEvent(typeChat)
	require.Equal(t, "Dr. Ngozi (Alpha-1)", question.Detail.Chat.SenderCallsign)
	second.sendChat("m1", question.Detail.Link.value.UID, "answer")
	page, err := phone.ReadInbox(t.Context(), client.InboxQuery{Wait: inprocess.Timeout})
	require.NoError(t, err)
	require.Equal(t, "answer", page.Deliveries[0].Text)
}

func TestSilentConnectionsYieldToADevice(t *testing.T) {
	t.Parallel()
	address := startGateway(t, inprocess.Start(t, inprocess.Options{}), inprocess.Alpha1)
	earlier := connectDevice(t, address, "earlier")
	earlier.awaitPong()
	for range MaxClientCount + 4 {
		dialGateway(t, address)
	}
	connectDevice(t, address, "later").awaitPong()
	earlier.awaitPong()
}

func TestDataPackagesFollowAnInterfaceThatComesUpLater(t *testing.T) {
	t.Parallel()
	gateway, err := Listen(Config{
		Handheld: inprocess.Start(t, inprocess.Options{}).GetHandheld(inprocess.Alpha1), Address: "0.0.0.0:0", CredentialDirectory: t.TempDir(),
		AllowedClients: []netip.Prefix{netip.MustParsePrefix("203.0.113.0/24")}, Logger: inprocess.Logger,
	})
	require.NoError(t, err)
	defer func() { require.NoError(t, gateway.listener.Close()) }()
	require.True(t, gateway.credentials.Load().host.IsLoopback())
	for _, addresses := range [][]net.Addr{{&net.IPNet{IP: net.IP{203, 0, 113, 1}, Mask: net.CIDRMask(24, 32)}}, nil} {
		gateway.listInterfaceAddresses = func() ([]net.Addr, error) { return addresses, nil }
		require.NoError(t, gateway.refreshCredentials())
		require.Equal(t, "203.0.113.1", gateway.credentials.Load().host.String())
	}
}

func TestOnlyTheCommandPostClosesAnEmergency(t *testing.T) {
	swarm, first, second := startPair(t)
	first.sendEvent("first-9-1-1", typeEmergency, `<emergency type="911 Alert"/>`)
	second.expectEvent(typeEmergency)
	page, err := swarm.Connect(inprocess.Alpha2).ReadInbox(t.Context(), client.InboxQuery{})
	require.NoError(t, err)
	content, err := client.NewContent(client.Response{MessageIDs: []string{page.Deliveries[0].ID}, Status: client.ResponseClosed, Subject: "Mayday", Text: "Found"})
	require.NoError(t, err)
	sendContent(t, swarm, inprocess.Alpha2, content)
	sendContent(t, swarm, inprocess.Alpha2, client.Content{Text: "barrier"})
	require.Equal(t, "barrier", second.expectEvent(typeChat).Detail.Remarks.value.Text)
	for _, skipped := range second.skipped {
		require.NotEqual(t, typeEmergencyCancel, skipped.Type)
	}
	_, err = swarm.Connect(inprocess.CommandPost).SendMessage(t.Context(), client.MessageRequest{To: []string{inprocess.Alpha2}, Content: content})
	require.NoError(t, err)
	require.Equal(t, "swarmnet-h0-9-1-1", second.expectEvent(typeEmergencyCancel).UID)
	require.Equal(t, "Mayday: closed. Found", second.expectEvent(typeChat).Detail.Remarks.value.Text)

	reopening, err := client.NewContent(client.Response{MessageIDs: []string{page.Deliveries[0].ID}, Sequence: 1, Status: client.ResponseAcknowledged})
	require.NoError(t, err)
	for _, content := range []client.Content{reopening, content, {Text: "barrier"}} {
		_, err = swarm.Connect(inprocess.CommandPost).SendMessage(t.Context(), client.MessageRequest{To: []string{inprocess.Alpha2}, Content: content})
		require.NoError(t, err)
	}
	require.Equal(t, "swarmnet-h0-9-1-1", second.expectEvent(typeEmergency).UID)
	second.skipped = nil
	for second.expectEvent(typeChat).Detail.Remarks.value.Text != "barrier" {
	}
	for _, skipped := range second.skipped {
		require.NotEqual(t, typeEmergencyCancel, skipped.Type, "a closure that precedes the reopening")
	}
}

func TestChatThatADeviceHasHadCountsAsRead(t *testing.T) {
	t.Parallel()
	swarm := inprocess.Start(t, inprocess.Options{})
	sendContent(t, swarm, inprocess.Alpha1, client.Content{Text: "seen"})
	d := connectDevice(t, startGateway(t, swarm, inprocess.Alpha1), "first")
	d.expectEvent(typeChat)
	require.Eventually(t, func() bool {
		d.sendEvent("ping", typePing, "")
		status, err := swarm.Connect(inprocess.Alpha1).GetStatus(t.Context())
		return err == nil && status.InboxReadCursor == status.InboxCursor
	}, inprocess.Timeout, 50*time.Millisecond)
}
