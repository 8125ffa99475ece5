package api_test

import (
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/service"
	"github.com/vuhara/swarmnet/internal/testbed/knownissue"
	"github.com/vuhara/swarmnet/internal/testbed/live/inprocess"
)

func TestKnownIssueClockCorrectionAndRestartDropAGuest(t *testing.T) {
	knownissue.Expect(t, "after a restart, only the time of day gives a guest's age")
	var isCorrected atomic.Bool
	f := newFixture(t, inprocess.Options{Adapt: func(member *service.Member) {
		environment := *member.Environment
		environment.Clock = correctedClock{environment.Clock, &isCorrected}
		member.Environment = &environment
	}})
	listGuests := func() []client.Contact {
		return decodeResponse[client.Roster](t, f.sendRequest("GET", own+"/guests?team=alpha", ""), http.StatusOK).Contacts
	}
	deliverContent(t, f.Connect(inprocess.Bravo1), "team:Alpha", client.Content{Text: "May I go in?"})
	f.Restart()
	require.Len(t, listGuests(), 1)
	isCorrected.Store(true)
	f.Restart()
	require.Len(t, listGuests(), 1, "after the correction and a restart")
}
