package api_test

import (
	"bytes"
	"encoding/json"
	"image"
	"image/png"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/service"
	"github.com/vuhara/swarmnet/internal/store"
	"github.com/vuhara/swarmnet/internal/testbed/live/inprocess"
)

func awaitPhoneState(t *testing.T, sender *client.Handheld, id, address string, expected client.PhoneState) (sent client.Message) {
	t.Helper()
	require.Eventually(t, func() bool {
		var err error
		sent, err = sender.GetMessage(t.Context(), id)
		return err == nil && slices.ContainsFunc(sent.Phones, func(phone client.PhoneReceipt) bool { return phone.Address == address && phone.State == expected })
	}, inprocess.Timeout, 20*time.Millisecond, "%s at %s", expected, address)
	return sent
}

func acknowledgeAll(t *testing.T, reader *client.Handheld) {
	page, err := reader.ReadInbox(t.Context(), client.InboxQuery{})
	require.NoError(t, err)
	require.NoError(t, reader.AcknowledgeInbox(t.Context(), page.NextCursor))
}

func TestUsedCallsignIsNeverGivenToAnotherPerson(t *testing.T) {
	f := newFixture(t, inprocess.Options{})
	post, callsign := f.Connect(inprocess.CommandPost), strings.Repeat("é", 16)
	first := f.pairPhone("h0", callsign)
	deliverContent(t, post, first.Address, client.Content{Text: "before"})
	deliverContent(t, f.connectPhone(first), "h3", client.Content{Text: "own"})
	second := f.pairPhone("h0", callsign)
	require.Equal(t, strings.Repeat("é", 15)+"-2", second.Callsign)
	require.Equal(t, http.StatusUnauthorized, f.sendRequest("GET", own, "", "Authorization", "Bearer "+first.Token).status)
	deliverContent(t, post, first.Address, client.Content{Text: "in transit"})
	f.Restart()
	require.Equal(t, strings.Repeat("é", 15)+"-3", f.pairPhone("h0", callsign).Callsign)
	require.Empty(t, listInbox(t, f.connectPhone(second)))
	sent, err := f.connectPhone(second).ListMessages(t.Context(), 10)
	require.NoError(t, err)
	require.Empty(t, sent)
	require.Equal(t, first.Address, decodeResponse[client.PhoneList](t, f.sendRequest("GET", own+"/phones", ""), http.StatusOK).Revoked[0].Address)
	require.Equal(t, []string{"h3: before", "h3: in transit"}, listInbox(t, f.connectPhone(f.replacePhone("h0", callsign))))
}

func TestPrivateReportIsInNoOtherPersonsSentList(t *testing.T) {
	f := newFixture(t, inprocess.Options{})
	anna, carl := f.connectPhone(f.pairPhone("h0", "Anna")), f.connectPhone(f.pairPhone("h0", "Carl"))
	report := client.Content{ContentType: client.ContentTypeSurvivor, Data: []byte(`{"job_id":"private","detection_count":1,"confidence":0.9}`)}
	sent := deliverContent(t, anna, f.pairPhone("h0", "Bob").Address, report)
	for _, other := range []*client.Handheld{carl, f.Connect(inprocess.Alpha1)} {
		listed, err := other.ListMessages(t.Context(), 10)
		require.NoError(t, err)
		require.Empty(t, listed)
		_, err = other.GetMessage(t.Context(), sent.ID)
		require.Error(t, err)
	}
}

func TestRepeatedPairingAndRevocationChangeNothing(t *testing.T) {
	f := newFixture(t, inprocess.Options{})
	pairWithKey := func(key string) client.Pairing {
		return decodeResponse[client.Pairing](t, f.sendRequest("POST", own+"/phones", `{"callsign": "Anna"}`, "Idempotency-Key", key), http.StatusCreated)
	}
	for _, expected := range []string{"Anna", "Anna-2"} {
		first := pairWithKey(expected)
		require.Equal(t, expected, first.Callsign)
		require.Equal(t, first.Token, pairWithKey(expected).Token)
	}
	f.Restart()
	repeated := pairWithKey("Anna-2")
	require.Equal(t, "Anna-2", repeated.Callsign)
	require.Equal(t, http.StatusOK, f.sendRequest("GET", own, "", "Authorization", "Bearer "+repeated.Token).status)
	for index, key := range []string{"first", "first", "second"} {
		require.Equal(t, []int{http.StatusNoContent, http.StatusNoContent, http.StatusNotFound}[index], f.sendRequest("DELETE", own+"/phones/Anna-2", "", "Idempotency-Key", key).status)
	}
}

func TestCallsignOfDotsCanBeRevoked(t *testing.T) {
	f := newFixture(t, inprocess.Options{})
	pairing := f.pairPhone("h0", "..")
	require.NoError(t, f.Connect(inprocess.Alpha1).RevokePhone(t.Context(), ".."))
	require.Equal(t, http.StatusUnauthorized, f.sendRequest("GET", own, "", "Authorization", "Bearer "+pairing.Token).status)
}

func TestStatusOfAMessageFollowsItsPhone(t *testing.T) {
	f := newFixture(t, inprocess.Options{})
	maria, sender := f.connectPhone(f.pairPhone("h0", "Maria")), f.Connect(inprocess.Bravo1)
	fetched := deliverContent(t, sender, "Maria@h0", client.Content{Text: "fetched"})
	require.Equal(t, "Delivered to the handheld. The phone of Maria has not confirmed it.", fetched.Explanation)
	acknowledgeAll(t, maria)
	awaitPhoneState(t, sender, fetched.ID, "Maria@h0", client.PhoneReceived)

	unfetched := deliverContent(t, sender, "Maria@h0", client.Content{Text: "unfetched"})
	require.NoError(t, f.Connect(inprocess.Alpha1).RevokePhone(t.Context(), "Maria"))
	later := deliverContent(t, sender, "maria@h0", client.Content{Text: "Leave the building", Urgent: true})
	awaitPhoneState(t, sender, unfetched.ID, "Maria@h0", client.PhoneNotPaired)
	require.Contains(t, awaitPhoneState(t, sender, later.ID, "maria@h0", client.PhoneNotPaired).Explanation, "has NOT received it")
	notice := awaitText(t, sender, "maria")
	require.Contains(t, notice, later.ID)
	require.NotContains(t, notice, "Leave the building")

	f.Restart()
	sender = f.Connect(inprocess.Bravo1)
	awaitPhoneState(t, sender, fetched.ID, "Maria@h0", client.PhoneReceived)
	acknowledgeAll(t, f.connectPhone(f.replacePhone("h0", "Maria")))
	for _, id := range []string{unfetched.ID, later.ID} {
		require.Len(t, awaitPhoneState(t, sender, id, "Maria@h0", client.PhoneReceived).Phones, 1)
	}
}

func TestOnlyTheAnsweredPhoneConfirmsAResponse(t *testing.T) {
	f := newFixture(t, inprocess.Options{})
	maria, jose, post := f.connectPhone(f.pairPhone("h0", "Maria")), f.connectPhone(f.pairPhone("h0", "José")), f.Connect(inprocess.CommandPost)
	mayday := deliverContent(t, maria, "all", client.Content{ContentType: client.ContentTypeMayday, Data: []byte("{}")})
	data, err := json.Marshal(client.Response{MessageIDs: []string{mayday.ID}, Status: client.ResponseAcknowledged})
	require.NoError(t, err)
	response := deliverContent(t, post, "all", client.Content{ContentType: client.ContentTypeResponse, Data: data})
	acknowledgeAll(t, jose)
	acknowledgeAll(t, maria)
	require.Len(t, awaitPhoneState(t, post, response.ID, "Maria@h0", client.PhoneReceived).Phones, 1)
}

func TestPostLearnsWhenAPhoneWasLastConnected(t *testing.T) {
	f := newFixture(t, inprocess.Options{})
	_, err := f.connectPhone(f.pairPhone("h0", "Maria")).GetStatus(t.Context())
	require.NoError(t, err)
	f.pairPhone("h0", "José")
	reports := map[string]client.PositionReport{}
	require.Eventually(t, func() bool {
		for _, report := range decodeResponse[client.PositionList](t, f.sendRequest("GET", "/v1/handhelds/Base/positions", ""), http.StatusOK).Positions {
			reports[report.Address] = report
		}
		return reports["José@h0"].IsPhone
	}, inprocess.Timeout, 50*time.Millisecond)
	require.NotNil(t, reports["Maria@h0"].ContactAgeMS)
	require.Nil(t, reports["José@h0"].ContactAgeMS)
}

func TestHandheldAddsTheGuestsOfATeam(t *testing.T) {
	f := newFixture(t, inprocess.Options{})
	guest := f.pairPhone("h2", "Ngozi")
	deliverContent(t, f.connectPhone(guest), "team:Alpha", client.Content{Text: "May I go in?"})
	deliverContent(t, f.Connect(inprocess.Alpha2), "team", client.Content{Text: "from a member"})
	f.Restart()
	request := client.MessageRequest{To: []string{"team"}, Content: client.Content{Text: "Yes"}, IncludesGuests: true, IdempotencyKey: "answer"}
	sent, err := f.Connect(inprocess.Alpha1).SendMessage(t.Context(), request)
	require.NoError(t, err)
	deliverContent(t, f.Connect(inprocess.Alpha1), guest.Address, client.Content{Text: "No"})
	require.Equal(t, []string{"h0: Yes", "h0: No"}, listInbox(t, f.connectPhone(guest)))
	require.Empty(t, listInbox(t, f.Connect(inprocess.Bravo1)))

	deliverContent(t, f.Connect(inprocess.CommandPost), "team:Alpha", client.Content{Text: "a further guest"})
	repeated, err := f.Connect(inprocess.Alpha1).SendMessage(t.Context(), request)
	require.NoError(t, err)
	require.Equal(t, sent.ID, repeated.ID)
	require.Len(t, decodeResponse[client.Roster](t, f.sendRequest("GET", own+"/guests?team=alpha", ""), http.StatusOK).Contacts, 2)
}

func TestReducedPhotoNamesItsOriginalSizeAlsoWhenForwarded(t *testing.T) {
	f := newFixture(t, inprocess.Options{})
	plan := image.NewGray(image.Rect(0, 0, 1500, 200))
	_, _ = rand.NewChaCha8([32]byte{}).Read(plan.Pix)
	var file bytes.Buffer
	require.NoError(t, png.Encode(&file, plan))
	sent := deliverContent(t, f.Connect(inprocess.Alpha1), "h1", client.Content{ContentType: "image/png", Bytes: file.Bytes()})
	require.Contains(t, sent.Explanation, "reduced from 1500x200 pixels")
	for _, hop := range [][2]string{{"h1", "h2"}, {"h2", "h3"}} {
		received := decodeResponse[client.InboxPage](t, f.sendRequest("GET", "/v1/handhelds/"+hop[0]+"/inbox?tail=1", ""), http.StatusOK).Deliveries[0]
		require.Equal(t, []string{"image/jpeg", "1500x200"}, []string{received.ContentType, received.OriginalSize})
		deliverContent(t, f.Connect(hop[0]), hop[1], received.Content)
	}
}

// offsetClock is a clock whose time of day is ahead by offset.
type offsetClock struct {
	mesh.Clock
	offset time.Duration
}

func (c offsetClock) WallTime() time.Time { return c.Clock.WallTime().Add(c.offset) }

func TestGuestStopsGettingATeamsMessagesAfterTwelveHours(t *testing.T) {
	f := newFixture(t, inprocess.Options{})
	deliverContent(t, f.Connect(inprocess.Bravo1), "team:Alpha", client.Content{Text: "May I go in?"})
	for offset, expectedCount := range map[time.Duration]int{11 * time.Hour: 1, 13 * time.Hour: 0} {
		f.Options.Adapt = func(member *service.Member) {
			environment := *member.Environment
			environment.Clock = offsetClock{environment.Clock, offset}
			member.Environment = &environment
		}
		f.Restart()
		require.Len(t, decodeResponse[client.Roster](t, f.sendRequest("GET", own+"/guests?team=alpha", ""), http.StatusOK).Contacts, expectedCount, offset)
	}
}

func TestCallsignIsNotGivenToAnotherPersonAfterALostDisk(t *testing.T) {
	f := newFixture(t, inprocess.Options{})
	first := f.pairPhone("h0", "Medic")
	f.Options.Adapt = func(member *service.Member) { // of a lost disk, only this record matters
		member.Store.Write(nil, store.Operation{Key: "service/phone/medic", Delete: true})
	}
	f.Restart()
	f.Restart()
	deliverContent(t, f.Connect(inprocess.CommandPost), first.Address, client.Content{Text: "for the first medic"})
	require.Empty(t, listInbox(t, f.connectPhone(f.pairPhone("h0", "Medic"))))
}
