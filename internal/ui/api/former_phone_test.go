package api_test

import (
	"iter"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/mission/event"
	"github.com/vuhara/swarmnet/internal/mission/replica"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/service"
	"github.com/vuhara/swarmnet/internal/store"
	"github.com/vuhara/swarmnet/internal/testbed/live/inprocess"
)

// pairMedicAndLoseDisk pairs Medic with h0, which sends a mayday. It restarts h0 on a blank disk once the post has both events.
func (f *fixture) pairMedicAndLoseDisk() (maydayID string) {
	mayday := deliverContent(f.t, f.connectPhone(f.pairPhone("h0", "Medic")), "command-post", client.Content{ContentType: client.ContentTypeMayday, Data: []byte("{}")})
	post, topic := f.GetHandheld(inprocess.CommandPost).Log, (&event.Event{Kind: event.KindPairing, Key: "h0"}).GetTopic()
	require.Eventually(f.t, func() bool {
		ids, _ := post.ListTopic(f.t.Context(), topic)
		return len(ids) == 1
	}, inprocess.Timeout, 20*time.Millisecond)
	require.NoError(f.t, post.FlushEvents(f.t.Context()))
	f.Options.WrapStore = func(disk store.Store) store.Store {
		if _, err := disk.Get("service/phone/medic"); err == nil {
			return store.WithPrefix(disk, "blank/")
		}
		return disk
	}
	f.Restart()
	return mayday.ID
}

func (f *fixture) waitForRevokedPhone(callsign string) (phones client.PhoneList) {
	require.Eventually(f.t, func() bool {
		phones = decodeResponse[client.PhoneList](f.t, f.sendRequest("GET", own+"/phones", ""), http.StatusOK)
		return slices.ContainsFunc(phones.Revoked, func(phone client.Phone) bool { return phone.Callsign == callsign })
	}, inprocess.Timeout, 20*time.Millisecond)
	return phones
}

func TestBlankDiskLearnsItsCallsignsFromTheMissionLog(t *testing.T) {
	f := newFixture(t, inprocess.Options{})
	f.pairMedicAndLoseDisk()
	f.waitForRevokedPhone("Medic")
	second := f.pairPhone("h0", "Medic")
	require.Equal(t, "Medic-2", second.Callsign)
	deliverContent(t, f.Connect(inprocess.CommandPost), "Medic@h0", client.Content{Text: "for the first medic"})
	require.Empty(t, listInbox(t, f.connectPhone(second)))
	require.Contains(t, listInbox(t, f.connectPhone(f.replacePhone("h0", "Medic"))), "h3: for the first medic")
}

// switchedRepairs drops the packets of the mission log while isEnabled is false.
type switchedRepairs struct {
	replica.Network
	isEnabled *atomic.Bool
}

func (n switchedRepairs) Send(destination mesh.NodeID, protocol mesh.Protocol, class mesh.Class, payload []byte) bool {
	return !n.isEnabled.Load() || n.Network.Send(destination, protocol, class, payload)
}

func TestPersonWhoWasPairedBeforeTheRepairGetsANumberedCallsign(t *testing.T) {
	var isRepairEnabled atomic.Bool
	f := newFixture(t, inprocess.Options{Adapt: func(member *service.Member) {
		member.Network = switchedRepairs{member.Network, &isRepairEnabled}
	}})
	isRepairEnabled.Store(true)
	adapt := f.Options.Adapt
	f.Options.Adapt = func(member *service.Member) {
		isRepairEnabled.Store(false)
		adapt(member)
	}
	maydayID := f.pairMedicAndLoseDisk()
	second := f.pairPhone("h0", "Medic")
	require.Equal(t, "Medic", second.Callsign)
	phone := f.connectPhone(second)
	deliverContent(t, phone, "command-post", client.Content{ContentType: client.ContentTypeMayday, Data: []byte(`{"cancel": true}`)})
	isRepairEnabled.Store(true)
	require.Equal(t, "Medic-2", f.waitForRevokedPhone("Medic").Phones[0].Callsign)
	require.Contains(t, awaitText(t, phone, "was in use"), "is now Medic-2")
	require.NotEmpty(t, awaitText(t, f.Connect(inprocess.Alpha1), "was in use"))
	deliverContent(t, f.Connect(inprocess.CommandPost), "Medic@h0", client.Content{Text: "for the first medic"})
	require.NotContains(t, listInbox(t, phone), "h3: for the first medic")

	var events []*event.Record
	require.Eventually(t, func() bool {
		events, _ = f.GetHandheld(inprocess.Alpha1).Log.ReadEvents(t.Context(), event.ParseIDs(maydayID))
		return len(events) > 0
	}, inprocess.Timeout, 20*time.Millisecond)
	deliverContent(t, f.Connect(inprocess.Alpha1), "h3", client.Content{Text: "follows any completed cancellation"})
	events, err := f.GetHandheld(inprocess.Alpha1).Log.ReadEvents(t.Context(), event.ParseIDs(maydayID))
	require.NoError(t, err)
	require.False(t, slices.ContainsFunc(events, func(record *event.Record) bool { return record.Cancels(&events[0].Event) }), "the first medic's mayday stays open")
}

// predatingEndpoint gives each message from h3 message.Delivery.PredatesDisk. The fixture restarts all nodes at once, so no holder knows an age.
type predatingEndpoint struct{ *message.Endpoint }

func markPredating(delivery message.Delivery) message.Delivery {
	delivery.PredatesDisk = delivery.ID.Sender.ID == mesh.HandheldID(3)
	return delivery
}

func (e predatingEndpoint) ObserveInbox(observer func(message.Delivery)) {
	e.Endpoint.ObserveInbox(func(delivery message.Delivery) { observer(markPredating(delivery)) })
}

func (e predatingEndpoint) SelectInbox(start uint64, isDescending bool) iter.Seq2[message.Delivery, error] {
	entries := e.Endpoint.SelectInbox(start, isDescending)
	return func(yield func(message.Delivery, error) bool) {
		for delivery, err := range entries {
			if !yield(markPredating(delivery), err) {
				return
			}
		}
	}
}

func TestMessageThatPredatesTheDiskReachesOnlyTheSamePerson(t *testing.T) {
	f := newFixture(t, inprocess.Options{Adapt: func(member *service.Member) {
		member.Messages = predatingEndpoint{member.Messages.(*message.Endpoint)}
	}})
	post, newPerson, samePerson := f.Connect(inprocess.CommandPost), f.connectPhone(f.pairPhone("h0", "Medic")), f.connectPhone(f.replacePhone("h0", "Anna"))
	sent := deliverContent(t, post, "Medic@h0", client.Content{Text: "for the first medic"})
	deliverContent(t, post, "Anna@h0", client.Content{Text: "for Anna"})
	awaitPhoneState(t, post, sent.ID, "Medic@h0", client.PhoneNotPaired)
	f.waitForRevokedPhone("Medic")
	require.NotContains(t, listInbox(t, newPerson), "h3: for the first medic")
	require.Equal(t, []string{"h3: for Anna"}, listInbox(t, samePerson))
	require.Equal(t, []string{"h3: for the first medic"}, listInbox(t, f.connectPhone(f.replacePhone("h0", "Medic"))))
}

func TestMessageToAnUnknownCallsignReservesIt(t *testing.T) {
	f := newFixture(t, inprocess.Options{})
	deliverContent(t, f.Connect(inprocess.CommandPost), "Medic@h0", client.Content{Text: "for the first medic"})
	require.Equal(t, "Medic-2", f.pairPhone("h0", "Medic").Callsign)
	require.Equal(t, []string{"h3: for the first medic"}, listInbox(t, f.connectPhone(f.replacePhone("h0", "Medic"))))

	deliverContent(t, f.Connect(inprocess.CommandPost), "Base@h0", client.Content{Text: "mistyped"})
	require.Equal(t, http.StatusBadRequest, f.sendRequest("POST", own+"/phones", `{"callsign": "Base", "same_person": true}`).status)
}

func TestLookAlikeDoesNotKeepAPersonFromARevokedCallsign(t *testing.T) {
	for handheldID, lookAlike := range map[string]string{"h0": "Medic-1", "h1": "Medic 1"} {
		t.Run(handheldID, func(t *testing.T) {
			f := newFixture(t, inprocess.Options{})
			f.pairPhone("h0", "Medic 1")
			deliverContent(t, f.Connect(inprocess.CommandPost), "Medic 1@h0", client.Content{Text: "private"})
			require.NoError(t, f.Connect(inprocess.Alpha1).RevokePhone(t.Context(), "Medic 1"))
			other := f.pairPhone(handheldID, lookAlike)
			require.Equal(t, []string{"h3: private"}, listInbox(t, f.connectPhone(f.replacePhone("h0", "Medic 1"))))
			require.Empty(t, listInbox(t, f.connectPhone(other)))
		})
	}
}
