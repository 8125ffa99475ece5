package console

import (
	"encoding/json"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/mission/incident"
	"github.com/vuhara/swarmnet/internal/protocol/message"
)

// showsGround asks twice, as a page does after the change that the first request causes.
func showsGround(p *commandPost) bool {
	p.log.DrawCoverage(incident.Bounds{Right: 1, Top: 1}, 1)
	synctest.Wait()
	return p.log.DrawCoverage(incident.Bounds{Right: 1, Top: 1}, 1).SearchedM2 > 0
}

func TestRescuerDrawsTheGroundOfItsTeamUntilThatIsWithdrawnAndStoresNoCopy(t *testing.T) {
	runMission(t, func(m *mission) {
		post, sender, mate, outsider := m.nodes[firstPost], m.nodes[1], m.nodes[2], m.nodes[3]
		m.moveRescuer(1, "north")
		m.moveRescuer(2, "north")
		m.moveRescuer(3, "south")
		requireShown := func(isExpected bool) {
			t.Helper()
			m.connect(m.listNodes())
			m.settle(2 * time.Minute)
			for range 2 {
				require.Equal(m.t, []bool{isExpected, isExpected, false}, []bool{showsGround(sender), showsGround(mate), showsGround(outsider)})
				require.Empty(m.t, mate.listKeys("view/ground/"))
				m.restart(sender)
				m.restart(mate)
			}
			showsGround(mate) // the next change finds a drawn map on one handheld, and none on the other
		}
		m.sendFootprint(sender, post.self)
		requireShown(true)
		body, err := json.Marshal(client.Coverage{WithdrawnJobIDs: []string{sender.self.String()}})
		require.NoError(m.t, err)
		_, err = sender.SendMessage(m.t.Context(), message.Request{Content: message.Content{ContentType: client.ContentTypeCoverage, Body: body}, Recipients: []mesh.NodeID{post.self}})
		require.NoError(m.t, err)
		requireShown(false)
	})
}
