package bulletin_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/testbed/simulator"
)

func TestMaydayReachesAPostThatLacksItsGroupKey(t *testing.T) {
	for name, test := range map[string]struct {
		isTableLost, isSuperseded bool
		keyAge                    time.Duration
		expected                  []string
	}{
		"the drones have the table":        {false, false, 61 * time.Second, []string{"mayday"}},
		"the table may still be spreading": {false, false, 3 * time.Second, []string{"mayday", "repeat"}},
		"the table does not cross":         {true, false, 61 * time.Second, []string{"repeat"}},
		"a later table has superseded it":  {true, true, 61 * time.Second, []string{"repeat"}},
	} {
		f, sender, post := newFixture(t), h(2), h(0)
		f.FilterDatagram = func(_ mesh.NodeID, datagram simulator.Datagram) bool {
			return !test.isTableLost || datagram.Protocol != mesh.ProtocolBulletin || datagram.Payload[0] != kindBulletins
		}
		f.PublishRevocation(sender, h(1))
		f.Run(test.keyAge)
		if test.isSuperseded {
			own, _ := f.getStack(sender).Keyring.GetCertificate(sender)
			tables, err := f.authority.RotateGroupKey(2, []identity.Certificate{own})
			require.NoError(t, err)
			f.publishBulletin(t, sender, tables[0])
		}
		_, err := f.GetHandheld(sender).Messages.Send(message.Request{
			Content:         message.Content{Channel: message.AllHands, Urgent: true, Body: []byte("mayday")},
			BuildRepeatBody: func(message.ID) []byte { return []byte("repeat") },
		})
		require.NoError(t, err)
		f.Run(time.Second)
		var bodies []string
		for _, delivery := range f.GetHandheld(post).Messages.ReadInbox(0, 10) {
			bodies = append(bodies, string(delivery.Body))
		}
		require.ElementsMatch(t, test.expected, bodies, name)
	}
}

func TestMaydayIsStoredOnlyWithItsRepeatForThePosts(t *testing.T) {
	f, sender := newFixture(t), h(2)
	f.PublishRevocation(sender, h(1))
	f.Run(3 * time.Second)
	// Only the repeat has a datagram of repeatBytes.
	const repeatBytes = 3000
	isRepeatLost := true
	f.FilterDatagram = func(_ mesh.NodeID, datagram simulator.Datagram) bool {
		return !isRepeatLost || datagram.Protocol == mesh.ProtocolBulletin || len(datagram.Payload) < repeatBytes
	}
	messages, storedCount := f.GetHandheld(sender).Messages, 0
	f.Kill(h(0))
	sent, err := messages.Send(message.Request{
		Content:         message.Content{Channel: message.AllHands, Urgent: true, Body: []byte("mayday")},
		BuildRepeatBody: func(message.ID) []byte { return make([]byte, repeatBytes) },
	})
	require.NoError(t, err)
	messages.Observe(func(status message.Status) {
		if status.ID == sent.ID && status.State == message.Stored {
			storedCount++
		}
	})
	for expectedCount, expected := range []message.State{message.Queued, message.Stored} {
		f.Run(10 * time.Second)
		status, err := messages.ReadStatus(sent.ID.String())
		require.NoError(t, err)
		require.Equal(t, expected, status.RepeatState)
		require.Equal(t, expected, status.State)
		require.Equal(t, expectedCount, storedCount)
		isRepeatLost = false
	}
}
