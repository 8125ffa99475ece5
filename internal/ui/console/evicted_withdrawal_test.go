package console

import (
	"encoding/json"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/mission/incident"
	"github.com/vuhara/swarmnet/internal/protocol/message"
)

func TestWithdrawalOfGroundOutlastsAnEviction(t *testing.T) {
	runMission(t, func(m *mission) {
		post, sender, mate := m.nodes[0], m.nodes[1], m.nodes[2]
		m.sendFootprint(sender, post.self, mate.self)
		body, err := json.Marshal(client.Coverage{WithdrawnJobIDs: []string{sender.self.String()}})
		require.NoError(m.t, err)
		_, err = sender.SendMessage(m.t.Context(), message.Request{Content: message.Content{ContentType: client.ContentTypeCoverage, Body: body}, Recipients: []mesh.NodeID{post.self, mate.self}})
		require.NoError(m.t, err)
		m.sendPaddedFindings(sender, 30)
		for _, sent := range sender.listSent()[1:] {
			m.deliver(sent, post)
			m.deliver(sent, mate)
		}
		m.deliverAll(sender)
		_, err = post.log.CloseBatch(m.t.Context(), incident.BatchClosure{Batch: "h1/flight"})
		require.NoError(m.t, err)
		mate.setCapacity(2 << 20)
		for range 3 {
			m.deliverAll(sender)
		}
		isEvicted := func(sent message.Status) bool {
			return sent.ContentType == client.ContentTypeSurvivor && !mate.hasEvent(sent.ID.String())
		}
		require.True(m.t, slices.ContainsFunc(sender.listSent(), isEvicted), "the log has evicted nothing")
		mate.deleteInbox()
		mate.setCapacity(0)
		m.restart(mate)
		m.deliver(sender.listSent()[0], mate)
		waitUntilIdle()
		m.restart(mate)
		waitUntilIdle()
		require.False(m.t, showsGround(mate), "the withdrawn ground reads as searched")
	})
}
