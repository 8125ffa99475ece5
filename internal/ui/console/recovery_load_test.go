package console

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/mission/incident"
	"github.com/vuhara/swarmnet/internal/mission/roster"
	"github.com/vuhara/swarmnet/internal/protocol/message"
)

const crowdCount, openMaydayCount, closedMaydayCount = 400, 50, 300

// newCrowdPost returns a command post that has an open or a closed mayday to all hands from most of its rescuers.
func newCrowdPost(t *testing.T) *commandPost {
	contacts := []roster.Contact{{ID: mesh.HandheldID(0), Callsign: "Command", IsCommandPost: true}}
	for index := 1; index <= crowdCount; index++ {
		contacts = append(contacts, roster.Contact{ID: mesh.HandheldID(index), Callsign: fmt.Sprint("h", index)})
	}
	p := newHandheld(t, 0, roster.New(testOrigin, contacts))
	for index := 1; index <= openMaydayCount+closedMaydayCount; index++ {
		if id := p.receiveAllHandsMayday(index); index > openMaydayCount {
			_, err := p.log.Respond(t.Context(), incident.ResponseRequest{Incident: id, Status: client.ResponseClosed}, "")
			require.NoError(t, err)
		}
	}
	waitUntilIdle()
	return p
}

func (p *commandPost) receiveAllHandsMayday(senderIndex int) string {
	return p.receiveContent(senderIndex, message.Content{ContentType: client.ContentTypeMayday, Channel: message.AllHands, Body: []byte("{}")})
}

func (p *commandPost) receiveRecoveryRequests(count int) {
	for index := 1; index <= count; index++ {
		p.receiveMessage(index, client.ContentTypeInternalPrefix+"recovery", []string{})
	}
}

// restartWithDelays returns once the log is loaded, and has no incident in its cache.
func (p *commandPost) restartWithDelays(readDelay, sendDelay time.Duration) {
	p.stop()
	p.readDelay, p.sendDelay = readDelay, sendDelay
	p.startConsole(false)
	synctest.Wait()
}

// requireMaydaysShowWithin sends maydays at intervals, and requires the log to apply each within maxDelay of virtual time.
func (p *commandPost) requireMaydaysShowWithin(maxDelay time.Duration) {
	for index := range 8 {
		time.Sleep(300 * time.Millisecond)
		p.receiveAllHandsMayday(crowdCount - index)
		time.Sleep(maxDelay)
		require.EqualValues(p.t, len(p.inbox), p.log.GetProgress().Cursor, "the log has not applied mayday %d", index)
	}
}

func TestWaitingRecoveryRequestsDoNotHoldBackANewMayday(t *testing.T) {
	const requestCount = 48
	for name, delays := range map[string]struct{ read, send time.Duration }{
		"slow reads": {read: 2 * time.Millisecond},
		"slow syncs": {send: 150 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				p := newCrowdPost(t)
				p.restartWithDelays(delays.read, delays.send)
				p.receiveRecoveryRequests(requestCount)
				p.requireMaydaysShowWithin(500 * time.Millisecond)
				time.Sleep(10 * time.Second)
				require.Len(t, p.listSent(), closedMaydayCount+requestCount)
			})
		})
	}
}

func TestMaydaysThatARecoveryOmittedDoNotHoldBackANewMayday(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		p := newCrowdPost(t)
		p.receiveRecoveryRequests(1)
		waitUntilIdle()
		p.restartWithDelays(5*time.Millisecond, 0)
		p.requireMaydaysShowWithin(500 * time.Millisecond)
	})
}
