package custody

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

// occupiedNetwork loses every offer, and reports each link that has had one as still retransmitting it.
type occupiedNetwork struct {
	mesh.Network
	offeredBytes map[mesh.NodeID]int
}

func (n occupiedNetwork) Send(destination mesh.NodeID, protocol mesh.Protocol, class mesh.Class, payload []byte) bool {
	if payload[0] != typeOffer {
		return n.Network.Send(destination, protocol, class, payload)
	}
	n.offeredBytes[destination] += len(payload)
	return true
}

func (n occupiedNetwork) HasUnacknowledged(destination mesh.NodeID, class mesh.Class, _ time.Duration) bool {
	return class == mesh.ClassRepair && n.offeredBytes[destination] > 0
}

// The batch ends without an answer, because its items are released.
func TestRepairIsNotOfferedOnALinkThatStillCarriesAnOlderBatch(t *testing.T) {
	s := newTestSwarm(t, 3, Tuning{})
	s.storeOnFirstPair(300, 1000)
	survivor := s.drones[0]
	free := survivor.config.Network
	occupied := occupiedNetwork{free, map[mesh.NodeID]int{}}
	survivor.config.Network = occupied
	s.drones[1].Crash()
	s.Run(repairTimeout)
	offeredBytes := occupied.offeredBytes[mesh.DroneID(2)]
	require.Positive(t, offeredBytes)
	for id, c := range survivor.copies.All() {
		if c.GetPartner() == mesh.DroneID(2) {
			survivor.Release(id, nil)
		}
	}
	s.Run(repairTimeout)
	require.Equal(t, offeredBytes, occupied.offeredBytes[mesh.DroneID(2)])
	require.Greater(t, survivor.GetUnconfirmedCount(), 250)
	survivor.config.Network = free
	s.requireSettled(repairTimeout, 2*survivor.GetCopyCount(), survivor, s.drones[2])
}

func TestEachOccupiedLinkGetsOneBatchOfOffers(t *testing.T) {
	const itemCount, sizeBytes = 300, 1000
	s := newTestSwarm(t, 4, Tuning{})
	s.storeOnFirstPair(itemCount, sizeBytes)
	survivor := s.drones[0]
	occupied := occupiedNetwork{survivor.config.Network, map[mesh.NodeID]int{}}
	survivor.config.Network = occupied
	s.drones[1].Crash()
	s.Run(repairTimeout)
	require.Equal(t, itemCount, survivor.GetUnconfirmedCount())
	require.Zero(t, survivor.Environment.Counters["custody_offers_repeated"])
	for _, drone := range s.drones[2:] {
		require.Positive(t, occupied.offeredBytes[drone.Environment.Self.ID])
		require.LessOrEqual(t, occupied.offeredBytes[drone.Environment.Self.ID], minLaneBytes+2*sizeBytes)
	}
}

func TestRepairQueuesABoundedBatchOnAFastLink(t *testing.T) {
	const itemCount, sizeBytes = 3000, 1000
	s := newTestSwarm(t, 3, Tuning{})
	s.storeOnFirstPair(itemCount, sizeBytes)
	survivor, maxQueuedBytes := s.drones[0], 0
	s.drones[1].Crash()
	for range repairTimeout / time.Millisecond {
		s.Run(time.Millisecond)
		maxQueuedBytes = max(maxQueuedBytes, survivor.config.Network.GetBacklog(mesh.DroneID(2), mesh.ClassRepair))
	}
	s.requireSettled(0, 2*itemCount, survivor, s.drones[2])
	require.LessOrEqual(t, maxQueuedBytes, maxBacklogBytes+2*sizeBytes)
}
