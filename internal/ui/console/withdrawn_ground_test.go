package console

import (
	"encoding/json"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/mission/fold"
	"github.com/vuhara/swarmnet/internal/mission/incident"
	"github.com/vuhara/swarmnet/internal/protocol/message"
)

func TestGroundOfAWithdrawnJobIsUnsearchedInEitherOrder(t *testing.T) {
	for name, isWithdrawnFirst := range map[string]bool{"scan first": false, "withdrawal first": true} {
		t.Run(name, func(t *testing.T) {
			runMission(t, func(m *mission) {
				post, sender := m.nodes[firstPost], m.nodes[1]
				withdrawJob := func(author *commandPost) {
					body, err := json.Marshal(client.Coverage{WithdrawnJobIDs: []string{sender.self.String()}})
					require.NoError(t, err)
					_, err = author.SendMessage(m.t.Context(), message.Request{Content: message.Content{ContentType: client.ContentTypeCoverage, Body: body}, Recipients: []mesh.NodeID{post.self}})
					require.NoError(t, err)
				}
				requireSearched := func(isExpected bool) {
					m.deliverAll()
					synctest.Wait()
					isExported := false
					require.NoError(t, post.log.VisitFootprints(m.t.Context(), func(fold.Sender, client.CoveredScan) { isExported = true }))
					view := post.log.DrawCoverage(incident.Bounds{Left: -100, Bottom: -100, Right: 100, Top: 100}, 200)
					require.Equal(t, []bool{isExpected, isExpected}, []bool{isExported, view.SearchedM2 > 0})
				}
				if isWithdrawnFirst {
					withdrawJob(sender)
					requireSearched(false)
					m.sendFootprint(sender, post.self)
				} else {
					m.sendFootprint(sender, post.self)
					withdrawJob(m.nodes[2])
					requireSearched(true)
					withdrawJob(sender)
				}
				requireSearched(false)
				m.restart(post)
				requireSearched(false)
			})
		})
	}
}
