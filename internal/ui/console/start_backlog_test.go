package console

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
)

func TestFirstComparisonCoversTheInboxOfARestartedPost(t *testing.T) {
	runMission(t, func(m *mission) {
		m.revoke(firstPost)
		post, sender := m.nodes[0], m.nodes[1]
		restoreBackup := m.createMarkedBackup(sender)
		post.applyChange(func() { post.replicaWriteDelay = 3 * time.Second })
		id := m.send(sender, "", client.Mayday{Text: "trapped"}, client.AddressCommandPost)
		m.deliver(sender.listSent()[0], post)
		m.restart(post) // only its inbox has the mayday
		restoreBackup()
		m.connect([]*commandPost{post, sender})
		for startedAt := time.Now(); sender.isCatchingUp(); time.Sleep(100 * time.Millisecond) {
			require.Less(m.t, time.Since(startedAt), 10*time.Second)
		}
		require.True(m.t, listOpenMessages(sender)[id], "the catch-up has ended without the mayday")
	})
}

func TestStalledWriteAfterAStartStopsNoRepair(t *testing.T) {
	runMission(t, func(m *mission) {
		m.revoke(firstPost)
		post, sender := m.nodes[0], m.nodes[1]
		post.applyChange(func() { post.replicaWriteDelay = time.Hour })
		m.send(sender, "", "urgent", client.AddressCommandPost)
		m.deliver(sender.listSent()[0], post)
		m.restart(post)
		m.send(m.nodes[2], "", client.Mayday{Text: "trapped"}, client.AddressCommandPost)
		m.connect([]*commandPost{post, m.nodes[2]})
		time.Sleep(15 * time.Second)
		defer post.lockState()()
		require.NotZero(m.t, post.counters["mission_repaired_events"])
	})
}
