package api_test

import (
	"encoding/json"
	"iter"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/mission/fold"
	"github.com/vuhara/swarmnet/internal/mission/incident"
	"github.com/vuhara/swarmnet/internal/store"
	"github.com/vuhara/swarmnet/internal/testbed/live/inprocess"
)

func (f *fixture) sendMayday(key, body string, knownIDs []string) (client.Message, error) {
	return f.Connect(inprocess.Alpha1).SendMessage(f.t.Context(), client.MessageRequest{
		To: []string{client.AddressAllHands}, Content: client.Content{ContentType: client.ContentTypeMayday, Data: []byte(body)},
		KnownMaydayIDs: knownIDs, IdempotencyKey: key,
	})
}

func TestCancellationExceptsTheMaydaysThatItsAuthorDidNotKnow(t *testing.T) {
	f := newFixture(t, inprocess.Options{})
	sendMayday := func() string {
		sent, err := f.sendMayday("", `{"text":"trapped"}`, nil)
		require.NoError(t, err)
		return sent.ID
	}
	requireExcepted := func(key string, knownIDs, expectedIDs []string) string {
		sent, err := f.sendMayday(key, `{"cancel":true}`, knownIDs)
		require.NoError(t, err)
		require.Equal(t, expectedIDs, sent.Decode().(*client.Mayday).Except)
		return sent.ID
	}
	first, second := sendMayday(), sendMayday()
	f.Restart()
	cancellationID := requireExcepted("key", []string{first}, []string{second})
	third := sendMayday()
	require.Equal(t, cancellationID, requireExcepted("key", []string{first}, []string{second}), "a retry sends nothing")
	requireExcepted("", []string{}, []string{second, third})
	requireExcepted("", []string{second, third}, nil)
	requireExcepted("", []string{}, nil)
}

func TestCancellationExceptsAMaydayThatWaitsForTheDisk(t *testing.T) {
	stall := &diskStall{}
	f := newFixture(t, inprocess.Options{WrapStore: func(disk store.Store) store.Store { return stallingDisk{disk, stall} }})
	require.Equal(t, http.StatusOK, f.sendRequest("GET", own+"/alerts", "").status)
	f.CallOnLoop(func() { stall.isActive = true })
	defer f.CallOnLoop(stall.resumeWrites)
	var messages []client.Message
	for index, request := range []struct {
		body     string
		knownIDs []string
	}{{`{"text":"trapped"}`, nil}, {`{"cancel":true}`, []string{}}} {
		go func() { _, _ = f.sendMayday("", request.body, request.knownIDs) }()
		require.Eventually(t, func() bool {
			messages = decodeResponse[client.MessageList](t, f.sendRequest("GET", own+"/messages", ""), http.StatusOK).Messages
			return len(messages) > index
		}, inprocess.Timeout, 10*time.Millisecond)
	}
	require.Equal(t, client.MessagePending, messages[1].State)
	require.Equal(t, []string{messages[1].ID}, messages[0].Decode().(*client.Mayday).Except)
}

// unreadableLogDisk keeps the incident log from loading.
type unreadableLogDisk struct{ store.Store }

func (d unreadableLogDisk) Read(keys store.KeyRange) iter.Seq2[store.Record, error] {
	if !strings.HasPrefix(keys.Prefix, "view/") {
		return d.Store.Read(keys)
	}
	return func(yield func(store.Record, error) bool) { yield(store.Record{}, store.ErrUnreadable) }
}

func TestCancellationWithoutTheIncidentLogEndsNoUnknownMayday(t *testing.T) {
	f := newFixture(t, inprocess.Options{})
	sendMayday := func(key, body string, knownIDs []string) client.Message {
		sent, err := f.sendMayday(key, body, knownIDs)
		require.NoError(t, err)
		return sent
	}
	accepted := sendMayday("key", `{"cancel":true}`, []string{})
	unknown, known := sendMayday("", `{"text":"unknown"}`, nil), sendMayday("", `{"text":"known"}`, nil)
	f.Options.WrapStore = func(disk store.Store) store.Store { return unreadableLogDisk{disk} }
	f.Restart()
	require.Equal(t, http.StatusServiceUnavailable, f.sendRequest("GET", own+"/incidents", "").status)
	require.Equal(t, accepted.ID, sendMayday("key", `{"cancel":true}`, []string{}).ID, "a retry needs no log")
	later := sendMayday("", `{"text":"later"}`, nil)
	require.Equal(t, []string{unknown.ID, later.ID}, sendMayday("", `{"cancel":true}`, []string{known.ID}).Decode().(*client.Mayday).Except)
}

func TestCancellationWithoutKnownMaydayIDsNeedsNoIncidentLog(t *testing.T) {
	f := newFixture(t, inprocess.Options{})
	mayday, err := f.sendMayday("", `{"text":"trapped"}`, nil)
	require.NoError(t, err)
	f.Options.WrapStore = func(disk store.Store) store.Store { return unreadableLogDisk{disk} }
	f.Restart()
	require.Equal(t, http.StatusServiceUnavailable, f.sendRequest("GET", own+"/incidents", "").status)
	_, err = f.sendMayday("", `{"cancel":true}`, nil)
	require.NoError(t, err)

	f.Options.WrapStore = nil // the fixture's command post cannot load its log either
	f.Restart()
	for _, callsign := range []string{inprocess.Alpha1, inprocess.CommandPost} {
		require.Eventually(t, func() bool {
			received := f.sendRequest("GET", "/v1/handhelds/"+callsign+"/alerts", "")
			var alerts incident.Alerts
			return json.Unmarshal(received.body, &alerts) == nil && len(alerts.Maydays) == 1 && alerts.Maydays[0].State == fold.StateCancelled
		}, inprocess.Timeout, 10*time.Millisecond, "%s does not show the mayday %s as cancelled", callsign, mayday.ID)
	}
}

func TestKnownMaydayIDsNeedACancellationWithoutExcept(t *testing.T) {
	f := newFixture(t, inprocess.Options{})
	for _, body := range []string{`{"text":"trapped"}`, `{"cancel":true,"except":["a"]}`} {
		_, err := f.sendMayday("", body, []string{})
		require.ErrorContains(t, err, "known_mayday_ids needs")
	}
}
