package console

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/mission/fold"
	"github.com/vuhara/swarmnet/internal/mission/incident"
	"github.com/vuhara/swarmnet/internal/mission/roster"
)

// The post either serves the repairs of 48 new rescuers, or gets its whole log from the other post.
func TestRepairsDoNotHoldBackANewMayday(t *testing.T) {
	const closedMaydayCount, findingCount, newRescuerCount, maxDelay = 300, 1500, 48, 500 * time.Millisecond
	for name, delays := range map[string]struct{ read, sync time.Duration }{
		"slow reads": {read: 2 * time.Millisecond},
		"slow syncs": {sync: 150 * time.Millisecond},
	} {
		for _, isPostErased := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", erased ", isPostErased), func(t *testing.T) {
				runMission(t, func(m *mission) {
					post, sender := m.nodes[0], m.nodes[1]
					for index := range closedMaydayCount {
						m.respond(post, m.send(post, fmt.Sprint("phone", index), client.Mayday{}, allHands), client.ResponseClosed, "")
					}
					for index := range findingCount {
						m.send(post, "", newGridFinding(index, fmt.Sprint(index)), client.AddressCommandPost)
					}
					m.deliverAll()
					post.stop()
					post.readDelay, post.syncDelay = delays.read, delays.sync
					if isPostErased {
						m.eraseDisk(post)
					} else {
						m.restart(post)
						for index := range newRescuerCount {
							m.enroll(roster.Contact{ID: mesh.HandheldID(7 + index), Callsign: fmt.Sprint("new", index)})
						}
					}
					waitUntilIdle()
					eventCount := m.countEvents()
					m.connect(m.listNodes())
					for index := range 8 {
						time.Sleep(300 * time.Millisecond)
						id := m.send(sender, "", client.Mayday{}, allHands)
						m.deliver(sender.listSent()[index], post)
						time.Sleep(maxDelay)
						list, err := post.log.ListIncidents(m.t.Context(), incident.Query{Kind: fold.KindMayday, MessageIDs: []string{id}})
						require.NoError(m.t, err)
						require.Len(m.t, list.Incidents, 1, "the log has not applied mayday %d", index)
					}
					require.Greater(m.t, m.countEvents()-eventCount, uint64(2*closedMaydayCount), "the repairs did not run")
				})
			})
		}
	}
}
