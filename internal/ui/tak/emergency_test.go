package tak

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/mission/fold"
	"github.com/vuhara/swarmnet/internal/mission/incident"
	"github.com/vuhara/swarmnet/internal/service"
	"github.com/vuhara/swarmnet/internal/store"
	"github.com/vuhara/swarmnet/internal/testbed/live/inprocess"
)

const alertDetail, cancellationDetail = `<emergency type="911 Alert"/>`, `<emergency cancel="true"/>`

// listOwnMaydays returns the open maydays of Alpha-1 once its gateway has handled the events of d.
func listOwnMaydays(t *testing.T, swarm *inprocess.Swarm, d *testDevice) []*fold.Incident {
	d.awaitPong()
	for {
		open, err := swarm.Server.GetIncidentLog(swarm.GetHandheld(inprocess.Alpha1)).ListOwnMaydays(t.Context())
		if err == nil {
			return open
		}
	}
}

func closeMayday(t *testing.T, swarm *inprocess.Swarm, record *fold.Incident) {
	content, err := client.NewContent(client.Response{MessageIDs: record.MessageIDs, Sequence: 1, Status: client.ResponseClosed})
	require.NoError(t, err)
	post := swarm.Connect(inprocess.CommandPost)
	sent, err := post.SendMessage(t.Context(), client.MessageRequest{To: []string{client.AddressAllHands}, Content: content})
	require.NoError(t, err)
	_, err = post.AwaitMessage(inprocess.NewContext(t), sent.ID, client.MessageDelivered)
	require.NoError(t, err)
}

func getGatewayFault(t *testing.T, config Config) string {
	status, err := service.User{Handheld: config.Handheld}.GetStatus(t.Context())
	require.NoError(t, err)
	return status.Faults["tak"]
}

func TestCancellationLeavesTheMaydayOfThePageOpen(t *testing.T) {
	swarm, first, _ := startPair(t)
	content, err := client.NewContent(client.Mayday{Text: "trapped"})
	require.NoError(t, err)
	_, err = swarm.Connect(inprocess.Alpha1).SendMessage(t.Context(), client.MessageRequest{To: []string{client.AddressAllHands}, Content: content})
	require.NoError(t, err)
	first.sendEvent("fence", typeGeofenceAlert, `<emergency type="Geo-fence Breached"/>`)
	for _, uid := range []string{"fence", "swarmnet-h2-9-1-1", "first-9-1-1"} {
		first.sendEvent(uid, typeEmergencyCancel, cancellationDetail)
		open := listOwnMaydays(t, swarm, first)
		require.Len(t, open, 1, uid)
		require.Equal(t, "trapped", open[0].LatestText)
	}
}

func TestCancellationEndsTheAlertBesideADirectedMayday(t *testing.T) {
	swarm, first, second := startPair(t)
	content, err := client.NewContent(client.Mayday{Text: "chest pain"})
	require.NoError(t, err)
	sent, err := swarm.Connect(inprocess.Alpha1).SendMessage(t.Context(), client.MessageRequest{To: []string{client.AddressCommandPost}, Content: content})
	require.NoError(t, err)
	first.sendEvent("first-9-1-1", typeEmergency, alertDetail)
	second.expectEvent(typeEmergency)
	first.sendEvent("first-9-1-1", typeEmergencyCancel, cancellationDetail)
	open := listOwnMaydays(t, swarm, first)
	require.Len(t, open, 1)
	require.Equal(t, []string{sent.ID}, open[0].MessageIDs)
	second.expectEvent(typeEmergencyCancel)
}

func TestMaydayOfThePageOutlastsAnyNumberOfAlertUpdates(t *testing.T) {
	for _, pageIndex := range []int{0, 1} {
		t.Run(fmt.Sprint(pageIndex), func(t *testing.T) {
			swarm, first, _ := startPair(t)
			content, err := client.NewContent(client.Mayday{Text: "trapped"})
			require.NoError(t, err)
			for index := range 56 {
				if index == pageIndex {
					_, err = swarm.Connect(inprocess.Alpha1).SendMessage(t.Context(), client.MessageRequest{To: []string{client.AddressAllHands}, Content: content})
					require.NoError(t, err)
				}
				first.sendEvent("fence", typeGeofenceAlert, fmt.Sprintf(`<emergency type="Geo-fence Breached"/><remarks>%d</remarks>`, index))
				first.awaitPong()
			}
			first.sendEvent("fence", typeEmergencyCancel, cancellationDetail)
			open := listOwnMaydays(t, swarm, first)
			require.Len(t, open, 1)
			require.Equal(t, "trapped", open[0].LatestText)
		})
	}
}

func TestAlertFollowsTheIncidentLog(t *testing.T) {
	swarm, first, _ := startPair(t)
	first.sendEvent("first-9-1-1", typeEmergency, alertDetail)
	first.awaitPong()
	first = connectDevice(t, startGateway(t, swarm, inprocess.Alpha1), "first")
	first.sendEvent("first-9-1-1", typeEmergency, alertDetail)
	open := listOwnMaydays(t, swarm, first)
	require.Len(t, open[0].MessageIDs, 1, "an unchanged repetition is no further mayday")

	sendContent(t, swarm, inprocess.Alpha1, client.Content{Text: "barrier"})
	first.expectEvent(typeChat)
	closeMayday(t, swarm, open[0])
	require.Equal(t, "first-9-1-1", first.expectEvent(typeEmergencyCancel).UID)
	first.sendEvent("first-9-1-1", typeEmergency, alertDetail)
	open = listOwnMaydays(t, swarm, first)
	require.Len(t, open, 1, "an alert after the closure is a new mayday")

	closeMayday(t, swarm, open[0])
	first.sendEvent("other-9-1-1", typeEmergency, alertDetail)
	first.sendEvent("other-9-1-1", typeEmergencyCancel, cancellationDetail)
	require.Empty(t, listOwnMaydays(t, swarm, first), "the closed alert does not return")
}

func TestDeviceThatReconnectsIsToldOfTheEndOfThePagesMayday(t *testing.T) {
	swarm, first, _ := startPair(t)
	content, err := client.NewContent(client.Mayday{Text: "trapped"})
	require.NoError(t, err)
	_, err = swarm.Connect(inprocess.Alpha1).SendMessage(t.Context(), client.MessageRequest{To: []string{client.AddressAllHands}, Content: content})
	require.NoError(t, err)
	uid := first.expectEvent(typeEmergency).UID
	first.sendEvent("first-9-1-1", typeEmergency, alertDetail)
	open := listOwnMaydays(t, swarm, first)
	first = connectDevice(t, startGateway(t, swarm, inprocess.Alpha1), "first")
	sendContent(t, swarm, inprocess.Alpha1, client.Content{Text: "barrier"})
	first.expectEvent(typeChat)
	closeMayday(t, swarm, open[0])
	require.ElementsMatch(t, []string{uid, "first-9-1-1"}, []string{first.expectEvent(typeEmergencyCancel).UID, first.expectEvent(typeEmergencyCancel).UID})
}

func TestReopenedMaydayDoesNotReplaceALaterOne(t *testing.T) {
	t.Parallel()
	swarm := inprocess.Start(t, inprocess.Options{})
	sendMayday := func(text string) string {
		content, err := client.NewContent(client.Mayday{Text: text})
		require.NoError(t, err)
		sent, err := swarm.Connect(inprocess.CommandPost).SendMessage(t.Context(), client.MessageRequest{To: []string{client.AddressAllHands}, Content: content})
		require.NoError(t, err)
		return sent.ID
	}
	log, firstID := swarm.Server.GetIncidentLog(swarm.GetHandheld(inprocess.CommandPost)), sendMayday("old")
	_, err := log.Respond(t.Context(), incident.ResponseRequest{Incident: firstID, Status: client.ResponseClosed}, "")
	require.NoError(t, err)
	sendMayday("later")
	_, err = log.Respond(t.Context(), incident.ResponseRequest{Incident: firstID, Status: client.ResponseAcknowledged}, "")
	require.NoError(t, err)
	d := connectDevice(t, startGateway(t, swarm, inprocess.CommandPost), "first")
	require.Contains(t, d.expectEvent(typeEmergency).Detail.Remarks.value.Text, "later")
}

func TestEditThatRevertsAnotherDevicesEditIsRelayed(t *testing.T) {
	_, first, second := startPair(t)
	for _, text := range []string{"unsafe", "safe", "unsafe"} {
		first.sendEvent("bridge", typeSpotMarker, "<remarks>"+text+"</remarks>")
		require.Equal(t, text, second.expectEvent(typeSpotMarker).Detail.Remarks.value.Text)
		first, second = second, first
	}
}

// observedStore calls onWrite with each operation, and with whether its writer waits for the sync.
type observedStore struct {
	store.Store
	onWrite func(operation store.Operation, isSynced bool)
}

func (s observedStore) Write(done func(error), operations ...store.Operation) {
	for _, operation := range operations {
		s.onWrite(operation, done != nil)
	}
	s.Store.Write(done, operations...)
}

func TestSurvivorMarkerIsRememberedWithASyncBeforeItIsSent(t *testing.T) {
	t.Parallel()
	var syncedUIDs atomic.Value
	swarm := inprocess.Start(t, inprocess.Options{WrapStore: func(inner store.Store) store.Store {
		return observedStore{inner, func(operation store.Operation, isSynced bool) {
			if isSynced && strings.HasSuffix(operation.Key, findingStateName) {
				syncedUIDs.Store(string(operation.Value))
			}
		}}
	}})
	d := connectDevice(t, startGateway(t, swarm, inprocess.Alpha1), "first")
	sendPayload(t, swarm, newFinding("j", "", 0, 0.9))
	uid := d.expectEvent(typeSpotMarker).UID
	require.Contains(t, fmt.Sprint(syncedUIDs.Load()), uid)
}

// stallingStore collects the callbacks of its writes in held, unless that points to nil. It belongs to the loop.
type stallingStore struct {
	store.Store
	held *[]func()
}

func (s stallingStore) Write(done func(error), operations ...store.Operation) {
	if done == nil {
		s.Store.Write(nil, operations...)
		return
	}
	s.Store.Write(func(err error) {
		if *s.held == nil {
			done(err)
		} else {
			*s.held = append(*s.held, func() { done(err) })
		}
	}, operations...)
}

func TestAlertOutlastsAStalledDisk(t *testing.T) {
	t.Parallel()
	var held []func()
	swarm := inprocess.Start(t, inprocess.Options{WrapStore: func(inner store.Store) store.Store { return stallingStore{inner, &held} }})
	d := connectDevice(t, startGateway(t, swarm, inprocess.Alpha1), "first")
	swarm.CallOnLoop(func() { held = []func(){} })
	d.sendEvent("first-9-1-1", typeEmergency, alertDetail)
	require.Equal(t, slowDiskNotice, d.expectEvent(typeChat).Detail.Remarks.value.Text)
	swarm.CallOnLoop(func() {
		for _, done := range held {
			done()
		}
		held = nil
	})
	d.sendEvent("fence", typeGeofenceAlert, `<emergency type="Geo-fence Breached"/>`)
	d.sendEvent("fence", typeEmergencyCancel, cancellationDetail)
	require.Len(t, listOwnMaydays(t, swarm, d), 1)
}

func TestAlertOfTheThirdFormatCanBeCancelled(t *testing.T) {
	t.Parallel()
	swarm := inprocess.Start(t, inprocess.Options{})
	swarm.GetHandheld(inprocess.Alpha1).Records.SaveState(alertStateName, []byte(`[{"uid":"first-9-1-1","text":"911 Alert"}]`))
	content, err := client.NewContent(client.Mayday{Text: "911 Alert"})
	require.NoError(t, err)
	_, err = swarm.Connect(inprocess.Alpha1).SendMessage(t.Context(), client.MessageRequest{To: []string{client.AddressAllHands}, Content: content})
	require.NoError(t, err)
	first := connectDevice(t, startGateway(t, swarm, inprocess.Alpha1), "first")
	first.sendEvent("first-9-1-1", typeEmergencyCancel, cancellationDetail)
	require.Empty(t, listOwnMaydays(t, swarm, first))
}

func TestEmergencyBeforeADisconnectionIsRelayed(t *testing.T) {
	t.Parallel()
	swarm := inprocess.Start(t, inprocess.Options{})
	address, second := startGateway(t, swarm, inprocess.Alpha1), connectDevice(t, startGateway(t, swarm, inprocess.Alpha2), "second")
	for index := range 10 {
		first := connectDevice(t, address, "first")
		first.sendText(strings.Repeat(`<event type="t-x-c-t"/>`, 100) +
			fmt.Sprintf(`<event uid="first-9-1-1" type=%q><detail><remarks>%d</remarks></detail></event>`, typeEmergency, index))
		require.NoError(t, first.connection.Close())
		require.Equal(t, fmt.Sprint(index), second.expectEvent(typeEmergency).Detail.Remarks.value.Text)
	}
}

func TestSecondDeviceGetsTheEmergencyAndTheMarkersOfTheFirst(t *testing.T) {
	t.Parallel()
	swarm := inprocess.Start(t, inprocess.Options{})
	first := connectDevice(t, startGateway(t, swarm, inprocess.Alpha1), "first")
	first.sendEvent("c1", typeCasevac, `<_medevac_ urgent="1"/>`)
	first.sendEvent("first-9-1-1", typeEmergency, alertDetail)
	first.awaitPong()
	sendContent(t, swarm, inprocess.Alpha1, client.Content{Text: "barrier"})
	events := connectAndReadMap(t, swarm)
	require.Empty(t, append(events[typeEmergency], events[typeCasevac]...), "the first device has both")
	other := connectDevice(t, startGateway(t, swarm, inprocess.Alpha1), "other")
	require.Equal(t, []string{"swarmnet-h0-9-1-1", "c1"}, []string{other.expectEvent(typeEmergency).UID, other.expectEvent(typeCasevac).UID})
}

// observedHandheld calls beforeRead before the incident log reads the records of a listing.
type observedHandheld struct {
	incident.Handheld
	beforeRead func()
}

func (h observedHandheld) ReadRecords(ctx context.Context, keys []string) ([]service.Record, error) {
	if len(keys) > 1 {
		h.beforeRead()
	}
	return h.Handheld.ReadRecords(ctx, keys)
}

func TestNewConnectionGetsEveryMarkerWhileAnOldOneMoves(t *testing.T) {
	const markerCount = 300 // more than one read returns
	swarm, _, mover := startPair(t)
	for index := range markerCount {
		mover.sendEvent(fmt.Sprint(index), typeSpotMarker, "")
	}
	handheld := swarm.GetHandheld(inprocess.Alpha1)
	require.Eventually(t, func() bool {
		stored, err := handheld.Records.ReadRecords(t.Context(), []string{fmt.Sprint("view/incident/marker-", markerCount-1)})
		return err == nil && stored[0].Err == nil
	}, inprocess.Timeout, 10*time.Millisecond)

	isReading, hasMoved := make(chan struct{}), make(chan struct{})
	log := incident.New(observedHandheld{incident.AdaptHandheld(handheld), sync.OnceFunc(func() { close(isReading); <-hasMoved })}, inprocess.Logger)
	var tasks sync.WaitGroup
	tasks.Go(func() { log.Run(t.Context()) })
	t.Cleanup(tasks.Wait)
	d := connectDevice(t, serveGateway(t, Config{Handheld: handheld, Incidents: log, Protocol: ProtocolTCP, Logger: inprocess.Logger}), "new")
	<-isReading
	sendPayload(t, swarm, client.Marker{UID: "0", Position: &client.Position{Latitude: 1}})
	require.NoError(t, log.Refresh(t.Context()))
	close(hasMoved)
	for isShown := map[string]bool{}; len(isShown) < markerCount; {
		isShown[d.expectEvent(typeSpotMarker).UID] = true
	}
}

func TestDeviceCannotMoveOrDeleteASurvivorMarker(t *testing.T) {
	swarm, first, second := startPair(t)
	sendPayload(t, swarm, newFinding("j", "", 0, 0.9))
	original := first.expectEvent(typeSpotMarker)
	first.sendEvent(original.UID, typeSpotMarker, "")
	require.Equal(t, original.Point, first.expectEvent(typeSpotMarker).Point)
	first.sendEvent("deletion", typeDelete, fmt.Sprintf(`<link uid=%q/>`, original.UID))
	require.Equal(t, original.Point, first.expectEvent(typeSpotMarker).Point)
	first.sendEvent("well", typeSpotMarker, "")
	require.Equal(t, "well", second.expectEvent(typeSpotMarker).UID)
	for _, skipped := range second.skipped {
		require.NotEqual(t, typeDelete, skipped.Type)
	}
}

func TestNewConnectionGetsTheMostProbableOpenFindingsWithoutAPosition(t *testing.T) {
	t.Parallel()
	swarm := inprocess.Start(t, inprocess.Options{})
	sendFindings(t, swarm, maxUnlocatedFindings+4, func(index int) client.SurvivorReport {
		if index < 3 {
			return []client.SurvivorReport{{JobID: "a", Batch: "b", Probability: 0.97}, {JobID: "b", Batch: "b", Probability: 0.98}, {JobID: "b", IsWithdrawn: true}}[index]
		}
		return client.SurvivorReport{JobID: fmt.Sprint(index), Probability: 0.85}
	})
	d := connectDevice(t, startGateway(t, swarm, inprocess.Alpha1), "first")
	var texts []string
	for len(texts) == 0 || texts[len(texts)-1] != "barrier" {
		texts = append(texts, d.expectEvent(typeChat).Detail.Remarks.value.Text)
	}
	require.Len(t, texts, maxUnlocatedFindings+2)
	require.Contains(t, texts[maxUnlocatedFindings-1], "97%")
	require.Contains(t, texts[maxUnlocatedFindings], "omits news of 2 likely findings")
}

func TestRepeatedMarkerWithALaterStaleTimeIsRelayedOnce(t *testing.T) {
	swarm, first, second := startPair(t)
	for index, uid := range []string{"well", "well", "well", "barrier"} {
		stale := formatTime(time.Now().Add(time.Hour + time.Duration(index)*time.Second))
		first.sendText(fmt.Sprintf(`<event uid=%q type=%q stale=%q><point lat="1" lon="2"/></event>`, uid, typeSpotMarker, stale))
	}
	for second.expectEvent(typeSpotMarker).UID != "barrier" {
	}
	page, err := swarm.Connect(inprocess.Alpha2).ReadInbox(t.Context(), client.InboxQuery{})
	require.NoError(t, err)
	require.Len(t, page.Deliveries, 2)
}

func TestChatAndMarkersReachContactsOutsideTheTeam(t *testing.T) {
	swarm, first, _ := startPair(t)
	pairing, err := swarm.Connect(inprocess.Bravo1).PairPhone(t.Context(), client.PairingRequest{Callsign: "Anna"})
	require.NoError(t, err)
	phone := client.New(client.Endpoint{URL: swarm.Endpoint.URL, Token: pairing.Token}).GetHandheld("")
	_, err = phone.SendMessage(t.Context(), client.MessageRequest{To: []string{inprocess.Alpha1}, Content: client.Content{Text: "question"}})
	require.NoError(t, err)
	question := first.expectEvent(typeChat)
	first.sendEvent("well", typeSpotMarker, fmt.Sprintf(`<marti><dest callsign=%q/></marti>`, question.Detail.Chat.SenderCallsign))
	first.sendEvent("chat", typeChat, fmt.Sprintf(`<__chat id="White" chatroom="White"><chatgrp uid0="first" uid1=%q/></__chat><remarks>answer</remarks>`, question.Detail.Link.value.UID))
	var deliveries []client.Delivery
	for page := (client.InboxPage{}); len(deliveries) < 2; deliveries = append(deliveries, page.Deliveries...) {
		page, err = phone.ReadInbox(inprocess.NewContext(t), client.InboxQuery{After: page.NextCursor, Wait: inprocess.Timeout})
		require.NoError(t, err)
		require.NotEmpty(t, page.Deliveries)
	}
	require.Equal(t, []string{client.ContentTypeMarker, "answer"}, []string{deliveries[0].ContentType, deliveries[1].Text})
}

func TestGatewayServesWhileItsDataPackagesCannotBeWritten(t *testing.T) {
	_, config := newTLSGatewayConfig(t)
	serveGateway(t, config)
	_, tlsConfig := loadDataPackage(t, config.CredentialDirectory, "atak")
	obstacle := filepath.Join(config.CredentialDirectory, "tak-h0-itak.zip")
	require.NoError(t, os.Remove(obstacle))
	require.NoError(t, os.MkdirAll(filepath.Join(obstacle, "entry"), 0o700))
	dialTLS(t, serveGateway(t, config), tlsConfig).awaitPong()
	require.Eventually(t, func() bool { return getGatewayFault(t, config) != "" }, inprocess.Timeout, 10*time.Millisecond)
	require.NoError(t, os.RemoveAll(obstacle))
	require.Eventually(t, func() bool {
		info, err := os.Stat(obstacle)
		return err == nil && !info.IsDir() && getGatewayFault(t, config) == ""
	}, inprocess.Timeout, 10*time.Millisecond)
}

func TestSurrogateReferencesAreJoined(t *testing.T) {
	for text, expected := range map[string]string{
		"&#55362;&#57271;&#30000; &#xD83C;&#xdd98;": "\U00020bb7\u7530 \U0001f198",
		"&#55362;a&#55362;&#55362;&#57271;&amp;":    "\uFFFDa\uFFFD\U00020bb7&",
		"<![CDATA[&#55362;&#57271;]]>&#9;":          "&#55362;&#57271;\t",
	} {
		// A read beyond the event would block on a connection.
		stream := io.MultiReader(strings.NewReader("<event><detail><remarks>"+text+"</remarks></detail></event>"), readerFunc(func([]byte) (int, error) {
			t.Error("the reader waits for the next event")
			return 0, io.EOF
		}))
		parsed, err := newEventReader(iotest.OneByteReader(stream)).readEvent()
		require.NoError(t, err)
		require.Equal(t, expected, parsed.Detail.Remarks.value.Text)
	}
}

type readerFunc func([]byte) (int, error)

func (read readerFunc) Read(buffer []byte) (int, error) { return read(buffer) }
