package route_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/radio"
)

// newHedgingSwarm returns a swarm whose first link from origin to destination loses all large packets. It answers probes, and so never stalls.
func newHedgingSwarm(t *testing.T) (w *wifiSwarm, sendMessage func(mesh.Class), arrivalCount *int) {
	const sizeBytes = 600
	w, arrivalCount = newWiFiSwarm(t, newSquare(4, 0.9)), new(int)
	w.Run(5 * time.Second)
	origin, destination := w.drones[0], w.drones[len(w.drones)-1]
	relay := w.getRouter(origin).GetNextHop(destination)
	w.FilterPacket = func(receiver mesh.NodeID, packet radio.Packet) bool {
		return receiver != relay || mesh.NodeID(packet.Source) != origin || len(packet.Data) < sizeBytes
	}
	w.getRouter(destination).Handle(mesh.ProtocolMessage, func(mesh.Peer, []byte) { *arrivalCount++ })
	return w, func(class mesh.Class) {
		require.True(t, w.getRouter(origin).Send(destination, mesh.ProtocolMessage, class, make([]byte, sizeBytes)))
	}, arrivalCount
}

func TestOnlyAnUrgentMessageIsHedgedAroundALinkThatDoesNotAcknowledgeIt(t *testing.T) {
	for class, expectedCount := range map[mesh.Class]int{mesh.ClassUrgent: 1, mesh.ClassMessage: 0} {
		w, sendMessage, arrivalCount := newHedgingSwarm(t)
		sendMessage(class)
		w.Run(150 * time.Millisecond)
		require.Equal(t, expectedCount, *arrivalCount, class)
		require.EqualValues(t, expectedCount, w.GetCounters()["route_hedged"], class)
	}
}

func TestHedgesAreABoundedShareOfTheUrgentMessages(t *testing.T) {
	const messageCount = 48
	w, sendMessage, _ := newHedgingSwarm(t)
	for range messageCount {
		sendMessage(mesh.ClassUrgent)
		w.Run(2 * time.Millisecond)
	}
	w.Run(150 * time.Millisecond)
	require.Positive(t, w.GetCounters()["route_hedged"])
	require.LessOrEqual(t, w.GetCounters()["route_hedged"], uint64(messageCount/4))
}
