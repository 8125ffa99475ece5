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
		expected                  string
	}{
		"the drones have the table":       {false, false, "mayday"},
		"the table does not cross":        {true, false, "repeat"},
		"a later table has superseded it": {true, true, "repeat"},
	} {
		f, sender, post := newFixture(t), h(2), h(0)
		f.FilterDatagram = func(_ mesh.NodeID, datagram simulator.Datagram) bool {
			return !test.isTableLost || datagram.Protocol != mesh.ProtocolBulletin || datagram.Payload[0] != kindBulletins
		}
		f.PublishRevocation(sender, h(1))
		f.Run(3 * time.Second)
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
		require.Equal(t, []string{test.expected}, bodies, name)
	}
}
