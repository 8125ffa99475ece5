package message

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/harness"
)

func TestMessageIsStoredAfterALostAcknowledgementAndAChangeOfDrone(t *testing.T) {
	for _, order := range [][3]int{{0, 1, 2}, {0, 2, 1}, {1, 0, 2}, {1, 2, 0}, {2, 0, 1}, {2, 1, 0}} {
		s, sender := newSwarm(t, 1, 3, 2), mesh.HandheldID(0)
		first, partner, second := mesh.DroneID(order[0]), mesh.DroneID(order[1]), mesh.DroneID(order[2])
		for _, id := range []mesh.NodeID{sender, mesh.HandheldID(1), second} {
			s.Isolate(id)
		}
		s.Connect(sender, first)
		s.Filter = func(d harness.Datagram) bool { return getKind(d) != kindProgress }
		_, last := s.sendNumbered(0, 1, 20)
		s.Run(time.Second)
		s.Isolate(sender)
		s.Filter = nil
		s.Connect(second, partner)
		s.Connect(sender, second)
		s.Run(10 * time.Second)
		status := s.getStatus(last)
		require.Equal(t, Stored, status.State, "order %v", order)
		require.Subset(t, s.listHolders(last), []int{status.Drones[0].Index(), status.Drones[1].Index()})
	}
}
