package tak

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/testbed/live/inprocess"
	"github.com/vuhara/swarmnet/internal/testbed/sampledata"
)

// testDevice is a TAK client of one gateway.
type testDevice struct {
	t          *testing.T
	connection net.Conn
	reader     *eventReader
	skipped    []*event
}

func startGateway(t *testing.T, swarm *inprocess.Swarm, callsign string, adjustments ...func(*Gateway)) string {
	return serveGateway(t, Config{Handheld: swarm.GetHandheld(callsign), Incidents: swarm.Server.GetIncidentLog(swarm.GetHandheld(callsign)), Protocol: ProtocolTCP, Logger: inprocess.Logger}, adjustments...)
}

func serveGateway(t *testing.T, config Config, adjustments ...func(*Gateway)) string {
	gateway, err := Listen(config)
	require.NoError(t, err)
	for _, adjust := range adjustments {
		adjust(gateway)
	}
	ctx, cancel := context.WithCancel(t.Context())
	served := make(chan error)
	go func() { served <- gateway.Serve(ctx) }()
	t.Cleanup(func() { cancel(); require.NoError(t, <-served) })
	return gateway.GetAddress()
}

func dialGateway(t *testing.T, address string) *testDevice {
	connection, err := net.Dial("tcp", address)
	require.NoError(t, err)
	return newTestDevice(t, connection)
}

func newTestDevice(t *testing.T, connection net.Conn) *testDevice {
	t.Cleanup(func() { _ = connection.Close() })
	require.NoError(t, connection.SetDeadline(time.Now().Add(inprocess.Timeout)))
	return &testDevice{t: t, connection: connection, reader: newEventReader(connection)}
}

func connectDevice(t *testing.T, address, uid string) *testDevice {
	d := dialGateway(t, address)
	d.sendEvent(uid, typeRescuer, `<contact callsign="`+uid+`" endpoint="*:-1:stcp"/><__group name="Teal" role="Team Member"/>`)
	return d
}

func (d *testDevice) sendText(text string) {
	_, err := io.WriteString(d.connection, text)
	require.NoError(d.t, err)
}

func (d *testDevice) sendEvent(uid, eventType, details string) {
	d.sendText(fmt.Sprintf(`<?xml version="1.0"?><event version="2.0" uid=%q type=%q><point lat="10.5" lon="20.25"/><detail>%s</detail></event>`, uid, eventType, details))
}

func (d *testDevice) sendChat(messageID, room, text string) {
	d.sendEvent("GeoChat.sender."+room+"."+messageID, typeChat,
		fmt.Sprintf(`<__chat id=%q chatroom=%[1]q><chatgrp uid0="sender" uid1=%[1]q/></__chat><remarks>%s</remarks>`, room, text))
}

// expectEvent returns the next event of eventType and records the others.
func (d *testDevice) expectEvent(eventType string) *event {
	d.t.Helper()
	for {
		received, err := d.reader.readEvent()
		require.NoError(d.t, err, "expected an event of type %s", eventType)
		if received.Type == eventType {
			return received
		}
		d.skipped = append(d.skipped, received)
	}
}

func sendContent(t *testing.T, swarm *inprocess.Swarm, to string, content client.Content) {
	sender := swarm.Connect(inprocess.Bravo1)
	sent, err := sender.SendMessage(t.Context(), client.MessageRequest{To: []string{to}, Content: content})
	require.NoError(t, err)
	_, err = sender.AwaitMessage(inprocess.NewContext(t), sent.ID, client.MessageDelivered)
	require.NoError(t, err)
}

func sendPayload[T client.Mayday | client.Marker | client.SurvivorReport](t *testing.T, swarm *inprocess.Swarm, payload T) {
	content, err := client.NewContent(payload)
	require.NoError(t, err)
	sendContent(t, swarm, inprocess.Alpha1, content)
}

func startPair(t *testing.T) (swarm *inprocess.Swarm, first, second *testDevice) {
	t.Parallel()
	swarm = inprocess.Start(t, inprocess.Options{})
	return swarm, connectDevice(t, startGateway(t, swarm, inprocess.Alpha1), "first"), connectDevice(t, startGateway(t, swarm, inprocess.Alpha2), "second")
}

func TestPositionsAndChat(t *testing.T) {
	_, first, second := startPair(t)
	for _, pair := range []struct {
		device   *testDevice
		callsign string
	}{{first, inprocess.Alpha2}, {second, inprocess.Alpha1}} {
		position := pair.device.expectEvent(typeRescuer)
		for position.Point.Latitude != "10.5000000" && !strings.HasPrefix(position.Point.Latitude, "10.49999") {
			position = pair.device.expectEvent(typeRescuer)
		}
		require.Equal(t, []string{pair.callsign, "Teal"}, []string{position.Detail.Contact.value.Callsign, position.Detail.Group.value.Name})
	}

	for range 2 {
		first.sendChat("m1", "swarmnet-h1", "&lt;/remarks&gt; &amp; é")
	}
	direct := second.expectEvent(typeChat)
	require.Equal(t, []string{"</remarks> & é", "second", inprocess.Alpha1}, []string{direct.Detail.Remarks.value.Text, direct.Detail.Chat.ID, direct.Detail.Chat.SenderCallsign})
	require.Equal(t, "m1", first.expectEvent(typeChatDelivered).UID)
	for _, test := range []struct{ room, expectedRoom string }{{"Red", "Teal"}, {allChatRooms, allChatRooms}, {"SECOND", "second"}} {
		first.sendChat("m2", test.room, test.room)
		received := second.expectEvent(typeChat)
		require.Equal(t, []string{test.room, test.expectedRoom}, []string{received.Detail.Remarks.value.Text, received.Detail.Chat.ID})
	}
	first.sendChat("m3", "Zulu", "text")
	require.Contains(t, first.expectEvent(typeChat).Detail.Remarks.value.Text, `Not sent: unknown recipient "Zulu"`)
	first.sendEvent("route", "b-m-r", "")
	require.Contains(t, first.expectEvent(typeChat).Detail.Remarks.value.Text, `no event of type "b-m-r"`)
}

func TestEmergenciesAndSurvivorReports(t *testing.T) {
	swarm, first, second := startPair(t)
	for range 3 {
		first.sendEvent("first-9-1-1", typeEmergency, `<emergency type="911 Alert">first</emergency>`)
	}
	require.Equal(t, "swarmnet-h0-9-1-1", second.expectEvent(typeEmergency).UID)
	first.sendEvent("first-9-1-1", typeEmergencyCancel, `<emergency cancel="true">first</emergency>`)
	require.Equal(t, "swarmnet-h0-9-1-1", second.expectEvent(typeEmergencyCancel).UID)
	page, err := swarm.Connect(inprocess.Alpha2).ReadInbox(t.Context(), client.InboxQuery{})
	require.NoError(t, err)
	require.Len(t, page.Deliveries, 2)
	position := &client.Position{Latitude: 10.5, Longitude: 20.25}
	mayday := page.Deliveries[0].Decode().(*client.Mayday)
	require.Equal(t, &client.Mayday{Text: "911 Alert", Position: position, SenderStart: position}, mayday)

	final, err := swarm.Connect(inprocess.Alpha1).RunJob(inprocess.NewContext(t), client.JobRequest{Input: sampledata.PersonImage, Name: "a.jpg", AllowLate: true})
	require.NoError(t, err)
	for _, d := range []*testDevice{first, second} {
		require.Contains(t, d.expectEvent(typeSpotMarker).Detail.Remarks.value.Text, "Scan by Alpha-1 of a.jpg. The position is that of the sender's handheld")
	}
	_, err = swarm.Connect(inprocess.Alpha1).WithdrawReport(t.Context(), final.ID)
	require.NoError(t, err)
	require.Equal(t, "survivor-h0-"+final.ID, second.expectEvent(typeDelete).UID)
}

func TestReconnectionGetsMapStateAndOnlyMissedChat(t *testing.T) {
	t.Parallel()
	swarm := inprocess.Start(t, inprocess.Options{})
	address := startGateway(t, swarm, inprocess.Alpha1)
	position := &client.Position{Latitude: 0.00001, Longitude: -20}
	sendPayload(t, swarm, client.Mayday{})
	sendPayload(t, swarm, client.Mayday{Cancel: true})
	sendPayload(t, swarm, client.Marker{UID: "swarmnet-h3", Position: position})
	sendPayload(t, swarm, client.Marker{UID: "well", Position: position, CoTType: typeEmergency})
	for _, text := range []string{"one", "two"} {
		sendContent(t, swarm, inprocess.Alpha1, client.Content{Text: text + "\x00"})
		d := connectDevice(t, address, "first")
		marker := d.expectEvent(typeSpotMarker)
		require.Equal(t, []string{"well", "0.0000100"}, []string{marker.UID, marker.Point.Latitude})
		require.Equal(t, text+"\uFFFD", d.expectEvent(typeChat).Detail.Remarks.value.Text)
		for _, skipped := range d.skipped {
			require.NotEqual(t, typeEmergency, skipped.Type)
		}
		d.sendEvent("ping", typePing, "")
		d.expectEvent(typePong)
		require.NoError(t, d.connection.(*net.TCPConn).CloseWrite())
		_, err := io.Copy(io.Discard, d.connection)
		require.NoError(t, err)
	}
}

func TestBurstKeepsItsOrderAndRefusalsAreShown(t *testing.T) {
	swarm, first, second := startPair(t)
	const markerCount = 2 * maxPendingSends
	for index := range markerCount {
		first.sendEvent(fmt.Sprint(index), typeSpotMarker, "")
	}
	first.sendChat("long", "swarmnet-h1", strings.Repeat("a", message.MaxBodyBytes+1))
	var expectedUIDs, receivedUIDs []string
	for index := range markerCount {
		expectedUIDs, receivedUIDs = append(expectedUIDs, fmt.Sprint(index)), append(receivedUIDs, second.expectEvent(typeSpotMarker).UID)
	}
	require.ElementsMatch(t, expectedUIDs, receivedUIDs) // a repair of the mission log can overtake the messages
	var sentUIDs []string
	statuses, _, err := swarm.GetHandheld(inprocess.Alpha1).Outbox.ListAllMessages(t.Context(), "", 2*markerCount)
	require.NoError(t, err)
	for _, status := range slices.Backward(statuses) {
		if marker, isMarker := (client.Content{ContentType: status.ContentType, Data: status.Body}).Decode().(*client.Marker); isMarker {
			sentUIDs = append(sentUIDs, marker.UID)
		}
	}
	require.Equal(t, expectedUIDs, sentUIDs)
	require.Contains(t, first.expectEvent(typeChat).Detail.Remarks.value.Text, "Not sent: invalid message request")
}

func TestRecordedEvents(t *testing.T) {
	paths, _ := filepath.Glob(filepath.Join(sampledata.GetPath(t, "cot"), "*.xml"))
	require.NotEmpty(t, paths)
	_, first, second := startPair(t)
	// Each event has its effect on one device: the sender gets replies and notices, and its team the rest.
	effects := map[string]struct {
		device          *testDevice
		eventType, text string
	}{
		"chat-all-rooms-atak": {second, typeChat, "at breach"}, "chat-team-wintak": {second, typeChat, "Test message from wintak"},
		"chat-direct-atak": {second, typeChat, "test"}, "delete": {second, typeDelete, ""}, "ping-atak": {first, typePong, ""},
		"emergency-911-atak": {second, typeEmergency, "CALL 911 NOW"}, "emergency-cancel-atak": {second, typeEmergencyCancel, ""},
		"emergency-ring-the-bell-atak": {second, typeEmergency, "Ring The Bell"}, "marker-2525-atak": {second, "a-u-G", ""},
		"marker-spot-atak": {second, typeSpotMarker, ""}, "marker-waypoint-atak": {second, "b-m-p-w-GOTO", ""},
	}
	for _, path := range paths {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		parsed, err := newEventReader(iotest.OneByteReader(strings.NewReader(string(data)))).readEvent()
		require.NoError(t, err, path)
		name := strings.TrimSuffix(filepath.Base(path), ".xml")
		if strings.HasPrefix(name, "position") { // one connection is one device
			data = []byte(strings.ReplaceAll(string(data), parsed.UID, "first"))
		}
		first.sendText(strings.NewReplacer(`"RESCUE 6"`, `"Alpha-2"`, `"BASE"`, `"Alpha-2"`).Replace(string(data)))
		if effect, ok := effects[name]; ok {
			received := effect.device.expectEvent(effect.eventType)
			require.Contains(t, received.Detail.Remarks.value.Text, effect.text, name)
			if strings.HasPrefix(name, "marker") {
				require.Equal(t, []any{parsed.UID, parsed.Detail.Contact, parsed.Detail.Color, parsed.Detail.Icon}, []any{received.UID, received.Detail.Contact, received.Detail.Color, received.Detail.Icon})
				require.InDelta(t, parsed.getPosition().Latitude, received.getPosition().Latitude, 1e-7)
			}
		}
	}
	// The last file is WinTAK's position. No event was misread as a marker or refused.
	first.sendChat("last", "swarmnet-h1", "last")
	first.expectEvent(typeChatDelivered)
	for position := second.expectEvent(typeRescuer); !strings.HasPrefix(position.Point.Latitude, "10.06294"); {
		position = second.expectEvent(typeRescuer)
	}
	for _, skipped := range append(first.skipped, second.skipped...) {
		isContact := skipped.Type == typeRescuer && strings.HasPrefix(skipped.UID, uidPrefix)
		require.True(t, isContact || skipped.Type == typeChatDelivered || skipped.Detail.Remarks.value.Text == "last", "%+v", skipped)
	}
}

func TestMalformedStreamsAreRefused(t *testing.T) {
	const valid = `<event type="b-a-o-tbl"/>`
	for text, expected := range map[string]string{
		"POST / HTTP/1.1\r\nHost: localhost\r\n\r\n" + valid: "text outside an event",
		`<!DOCTYPE event [<!ENTITY a "b">]>` + valid:         "document type",
		`<event>&a;</event>`:                                 "invalid character entity",
		`<event><detail></event>`:                            "closed by",
		`<event>` + strings.Repeat("<a>", MaxEventBytes):     "larger than the limit",
	} {
		_, err := newEventReader(strings.NewReader(text)).readEvent()
		require.ErrorContains(t, err, expected)
	}
	reader := newEventReader(strings.NewReader("\uFEFF<auth><cot/></auth>" + strings.Repeat(valid+"\r\n", 10_000)))
	for range 10_000 {
		_, err := reader.readEvent()
		require.NoError(t, err, "the limit applies to each event, not to the stream")
	}
}

func TestOnlyAllowedNetworksConnect(t *testing.T) {
	gateway := &Gateway{config: Config{AllowedClients: []netip.Prefix{netip.MustParsePrefix("192.0.2.0/28")}}}
	for address, expected := range map[string]bool{"127.0.0.1": true, "::1": true, "::ffff:192.0.2.9": true, "192.0.2.16": false, "2001:db8::1": false} {
		require.Equal(t, expected, gateway.isAllowed(netip.MustParseAddr(address)), address)
	}
}
