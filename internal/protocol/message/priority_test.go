package message

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/harness"
)

func TestFullReorderBufferKeepsEveryMaydayAndTheFirstArrivals(t *testing.T) {
	const streamLength = 40
	for seed := range uint64(50) {
		random, sender := rand.New(rand.NewPCG(seed, 623)), mesh.Peer{ID: mesh.HandheldID(0)}
		buffer := reorderBuffer{arrivalCount: maxArrivals} // of other senders
		var expected []ID
		for _, index := range random.Perm(streamLength) {
			described := summary{id: ID{sender, uint64(index + 1)}, isMayday: random.IntN(1+int(seed%8)) == 0}
			buffer.recordArrival(described, replyTarget{id: mesh.DroneID(0)}, 0)
			if described.isMayday || index < urgentPushRank {
				expected = append(expected, described.id)
			}
		}
		for _, id := range expected {
			require.NotNil(t, buffer.findArrival(id), "seed %d: %s", seed, id)
		}
		arrivals := buffer.bySender.Get(sender)
		require.Equal(t, maxArrivals+len(arrivals), buffer.arrivalCount)
		require.LessOrEqual(t, len(arrivals), len(expected)+urgentPushRank)
	}
}

func TestUrgentOrderInABurstWaitsForNoOrdinaryMessage(t *testing.T) {
	s := newContendedSwarm(t, 1, 2, 2)
	s.IsInBroadcastBurst = true
	s.Filter = func(datagram harness.Datagram) bool { // the flow control passes nothing ordinary
		return datagram.Origin.ID != mesh.HandheldID(0) || datagram.Protocol != mesh.ProtocolMessage || datagram.Class == mesh.ClassUrgent
	}
	bodies, _ := s.sendNumbered(0, 1, 2*initialSenderCredit)
	s.Run(time.Second)
	order := buildRequest("order")
	order.Urgent = true
	s.sendRequest(0, order)
	s.RunUntil(2*time.Second, func() bool { return slices.Contains(s.readBodies(1), "order") })
	require.Equal(t, append(bodies, "order"), s.readBodies(1))
}
