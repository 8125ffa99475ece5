package console

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
)

func TestMaydayOvertakesABacklogOfLargeClosures(t *testing.T) {
	const closureCount, rootCount, rootReadDelay = 12, 300, time.Millisecond
	runMission(t, func(m *mission) {
		post := m.nodes[0]
		closures := make([]client.Response, closureCount)
		for index := range closureCount * rootCount {
			closure := &closures[index/rootCount]
			closure.Sequence, closure.Status = 1, client.ResponseClosed
			closure.MessageIDs = append(closure.MessageIDs, post.receiveMessage(1, client.ContentTypeSurvivor, newGridFinding(index, "")))
		}
		time.Sleep(5 * time.Second)
		post.applyChange(func() { post.recordReadDelay = rootReadDelay })
		for _, closure := range closures {
			post.receiveMessage(firstPost, client.ContentTypeResponse, closure)
		}
		time.Sleep(100 * time.Millisecond)
		post.receiveMessage(2, client.ContentTypeMayday, client.Mayday{Text: "trapped"})
		time.Sleep(4 * rootCount * rootReadDelay)
		overview, err := post.log.GetOverview(m.t.Context())
		require.NoError(m.t, err)
		require.Len(m.t, overview.Pinned, 1)
		require.NotZero(m.t, overview.OpenSurvivorCount, "the closures are still a backlog")
		time.Sleep(time.Minute)
		require.Zero(m.t, post.getAlerts("").OpenSurvivorCount)
	})
}
