package api_test

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/service"
	"github.com/vuhara/swarmnet/internal/testbed/live/inprocess"
)

func TestOnlyMemberOfATeamReachesItsGuestsAndOtherAddressees(t *testing.T) {
	f := newFixture(t, inprocess.Options{})
	member := f.Connect(inprocess.Bravo1)
	answer := client.MessageRequest{To: []string{"team"}, Content: client.Content{Text: "Nobody"}, IncludesGuests: true}
	_, err := member.SendMessage(t.Context(), answer)
	require.ErrorContains(t, err, "no other member")
	deliverContent(t, f.Connect(inprocess.CommandPost), "team:Bravo", client.Content{Text: "Is anybody hurt?"})
	for _, request := range []client.MessageRequest{answer, {To: []string{"team", client.AddressCommandPost}, Content: client.Content{Text: "Beside the team"}}} {
		_, err = member.SendMessage(t.Context(), request)
		require.NoError(t, err)
		awaitText(t, f.Connect(inprocess.CommandPost), request.Text)
	}
}

// correctedClock is a clock whose time of day advances by two days when isCorrected is set.
type correctedClock struct {
	mesh.Clock
	isCorrected *atomic.Bool
}

func (c correctedClock) WallTime() time.Time {
	if c.isCorrected.Load() {
		return c.Clock.WallTime().Add(48 * time.Hour)
	}
	return c.Clock.WallTime()
}

func TestClockCorrectionKeepsAGuest(t *testing.T) {
	var isCorrected atomic.Bool
	f := newFixture(t, inprocess.Options{Adapt: func(member *service.Member) {
		environment := *member.Environment
		environment.Clock = correctedClock{environment.Clock, &isCorrected}
		member.Environment = &environment
	}})
	deliverContent(t, f.Connect(inprocess.Bravo1), "team:Alpha", client.Content{Text: "May I go in?"})
	isCorrected.Store(true)
	require.Len(t, decodeResponse[client.Roster](t, f.sendRequest("GET", own+"/guests?team=alpha", ""), http.StatusOK).Contacts, 1)
}

func TestGuestOutlastsAClockCorrectionAndARestartInEitherOrder(t *testing.T) {
	var isCorrected atomic.Bool
	f := newFixture(t, inprocess.Options{Adapt: func(member *service.Member) {
		environment := *member.Environment
		environment.Clock = correctedClock{environment.Clock, &isCorrected}
		member.Environment = &environment
	}})
	listGuests := func() []client.Contact {
		return decodeResponse[client.Roster](t, f.sendRequest("GET", own+"/guests?team=alpha", ""), http.StatusOK).Contacts
	}
	readStored := func() string {
		records, _ := f.Service.GetHandhelds()[0].Records.ReadRecords(t.Context(), []string{"service/guests/alpha"}) // the result is compared
		return fmt.Sprint(records)
	}
	deliverContent(t, f.Connect(inprocess.Bravo1), "team:Alpha", client.Content{Text: "May I go in?"})
	f.Restart()
	require.Len(t, listGuests(), 1)
	stored := readStored()
	isCorrected.Store(true)
	require.Len(t, listGuests(), 1, "after a restart and the correction")
	require.Eventually(t, func() bool { return readStored() != stored }, time.Minute, 20*time.Millisecond)
	f.Restart()
	require.Len(t, listGuests(), 1, "after the correction and a restart")
}
