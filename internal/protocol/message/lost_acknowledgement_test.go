package message

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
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

// The second message is acknowledged before the first. Its lost successors must not keep the first out of the window.
func TestLostSuccessorsOfAHeldMessageTimeOut(t *testing.T) {
	s := newSwarm(t, 1, 3, 2)
	s.Isolate(mesh.HandheldID(1))
	ids := []ID{s.sendText(0, "first", 1), s.sendText(0, "second", 1)}
	for range 4 {
		ids = append(ids, s.sendText(0, strings.Repeat("x", 40_000), 1))
	}
	s.Filter = func(d harness.Datagram) bool {
		isFirstReport := getKind(d) == kindProgress && readID(wire.NewReader(d.Payload[1:])) == ids[0]
		return !isFirstReport && (getKind(d) != kindSubmit || len(d.Payload) < 40_000)
	}
	s.Run(10 * time.Second)
	s.Filter = nil
	s.Run(3 * maxRetryInterval)
	for _, id := range ids {
		require.Equal(t, Stored, s.getStatus(id).State)
	}
}
