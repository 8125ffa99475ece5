package tak

// These tests reproduce behavior of ATAK and TAK Server that journal/specifications.md cites.

import (
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/testbed/live/inprocess"
)

func TestCopiesOfATeamChatWithDifferentTimesAreRelayedOnce(t *testing.T) {
	_, first, second := startPair(t)
	for _, test := range []struct {
		name, uidSuffix, attribute string
		expectedCount              int
	}{
		{"message ID", "m1", `messageId="m1"`, 1}, {"UUID in the UID", "7043930b-f045-44a4-9ec8-d950ded9dcb7", "", 1}, {"no unique ID", "chat", "", 3},
	} {
		for copyIndex := range 3 {
			first.sendText(fmt.Sprintf(`<event uid="GeoChat.first.Teal.%s" type="b-t-f" time="2027-01-01T00:00:00.00%dZ"><detail><__chat id="Teal" %s/><remarks>%s</remarks></detail></event>`,
				test.uidSuffix, copyIndex, test.attribute, test.name))
		}
		first.sendChat(test.name, "swarmnet-h1", "end")
		receivedCount := 0
		for second.expectEvent(typeChat).Detail.Remarks.value.Text != "end" {
			receivedCount++
		}
		require.Equal(t, test.expectedCount, receivedCount, test.name)
	}
}

func TestGeofenceAlertOfTheEmergencyToolIsAMayday(t *testing.T) {
	_, first, second := startPair(t)
	first.sendEvent("first-9-1-1", "b-a-g", `<emergency type="Geo-fence Breached">first</emergency>`)
	first.sendChat("m1", "swarmnet-h1", "end")
	second.expectEvent(typeChat)
	var texts []string
	for _, skipped := range second.skipped {
		if skipped.Type == typeEmergency {
			texts = append(texts, skipped.Detail.Remarks.value.Text)
		}
	}
	require.Equal(t, []string{"Geo-fence Breached"}, texts)
}

func TestEventsFitTheReceiveBuffer(t *testing.T) {
	t.Parallel()
	swarm := inprocess.Start(t, inprocess.Options{})
	d := connectDevice(t, startGateway(t, swarm, inprocess.Alpha1), "first")
	sendPayload(t, swarm, client.Marker{UID: "well", Name: strings.Repeat("'", 20_000), Position: &client.Position{Latitude: 1, Longitude: 1}})
	sendContent(t, swarm, inprocess.Alpha1, client.Content{Text: strings.Repeat("'é'\n", 9_000)})
	// The reader of d has the limit MaxEventBytes, which is also the size of ATAK's buffer.
	text := d.expectEvent(typeChat).Detail.Remarks.value.Text
	require.Regexp(t, `^('é'\n){1000}[^\x{FFFD}]*the rescuer page has the whole text\]$`, text)
}

func TestOnlyTheFirstUIDIsTheDevice(t *testing.T) {
	_, first, second := startPair(t)
	first.sendEvent("dog", "a-f-G", `<contact callsign="Dog" endpoint="*:-1:stcp"/><takv platform="tracker"/>`)
	first.sendEvent("ping", typePing, "")
	first.expectEvent(typePong)
	second.sendChat("m1", "swarmnet-h0", "text")
	require.Equal(t, "first", first.expectEvent(typeChat).Detail.Chat.ID)
	require.Equal(t, "dog", second.expectEvent("a-f-G").UID)
}

// ATAK counts a lifetime of stale minus start from the receipt, and deletes a contact five minutes after it.
func TestContactLifetimeIsTheRemainderAndAnAbsentContactIsRepeated(t *testing.T) {
	t.Parallel()
	swarm := inprocess.Start(t, inprocess.Options{})
	handheld := swarm.GetHandheld(inprocess.Alpha1)
	other, position := swarm.GetHandheld(inprocess.Alpha2).GetContact(), &client.Position{Latitude: 1, Longitude: 2}
	server, connection := net.Pipe()
	d, s := newTestDevice(t, connection), newSession(&Gateway{config: Config{Handheld: handheld}}, server, &countingSocket{Conn: server}, inprocess.Logger)
	start := time.Now()
	for _, step := range []struct {
		elapsed, expectedLifetime time.Duration
	}{{4 * time.Minute, time.Minute}, {time.Hour, 0}, {time.Hour + time.Minute, 0}} {
		announced := make(chan error)
		go func() { announced <- s.announceContact(other, position, start, start.Add(step.elapsed)) }()
		received := d.expectEvent(typeRescuer)
		require.NoError(t, <-announced)
		stale := start.Add(contactLifetime)
		require.Equal(t, []string{formatTime(stale.Add(-step.expectedLifetime)), formatTime(stale)}, []string{received.Start, received.Stale})
	}
}
