package message

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

func TestSenderFindsTheReceiptOfAMessageThatWasHandedOver(t *testing.T) {
	for leavingCount := range 3 {
		s := newSwarm(t, 1, 4, 2)
		s.Isolate(mesh.HandheldID(1))
		id := s.sendText(0, "text", 1)
		drones := s.waitForState(id, Stored).Drones
		s.Run(time.Minute)
		require.Zero(t, s.handhelds[0].Environment.Counters["message_receipt_floods"])
		s.Isolate(mesh.HandheldID(0))
		for _, drone := range drones[:leavingCount] {
			s.drones[drone.Index()].copies.Drain()
		}
		s.Run(2 * 5 * time.Second)
		s.Connect(mesh.HandheldID(1), mesh.DroneID(0))
		s.waitUntil("the copies are released", func() bool { return len(s.listHolders(id)) == 0 })
		s.ConnectAll()
		s.Isolate(mesh.HandheldID(1))
		s.waitForState(id, Delivered)
	}
}
