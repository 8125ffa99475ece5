package custody

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/store"
	"github.com/vuhara/swarmnet/internal/testbed/knownissue"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/harness"
)

// saturatedNetwork has a full queue of fullClass toward every drone.
type saturatedNetwork struct {
	mesh.Network
	fullClass mesh.Class
}

func (n saturatedNetwork) Send(destination mesh.NodeID, protocol mesh.Protocol, class mesh.Class, payload []byte) bool {
	return class != n.fullClass && n.Network.Send(destination, protocol, class, payload)
}

func (n saturatedNetwork) GetBacklog(_ mesh.NodeID, class mesh.Class) int {
	if class == n.fullClass {
		return 512 << 10
	}
	return 0
}

func TestFullQueueOfTheItemClassDelaysNoRepairOrHandOver(t *testing.T) {
	for _, class := range []mesh.Class{mesh.ClassMessage, mesh.ClassBackground} {
		for _, isDrained := range []bool{false, true} {
			t.Run(fmt.Sprint(class, isDrained), func(t *testing.T) {
				s := newTestSwarm(t, 3, Tuning{})
				item := s.newItem(itemID, 0)
				item.Class = class
				_, err := s.drones[0].Add(item)
				require.NoError(t, err)
				leaving := s.waitForPair(repairTimeout)[1]
				for _, drone := range s.drones {
					drone.config.Network = saturatedNetwork{drone.Network, class}
				}
				if isDrained {
					leaving.Drain()
					s.requireSettled(repairTimeout, 0, leaving)
				}
				leaving.Crash()
				s.waitForPair(repairTimeout)
			})
		}
	}
}

func TestRetriesOfUnacknowledgedItemsSpendNoRepairBudget(t *testing.T) {
	s := newTestSwarm(t, 3, Tuning{})
	pair := s.addItem()
	s.Filter = func(datagram harness.Datagram) bool { return datagram.Class != mesh.ClassUrgent }
	for index := range 500 {
		item := s.newItem(fmt.Sprint(index), index%64)
		item.Class = mesh.ClassUrgent
		_, err := pair[0].Add(item)
		require.NoError(t, err)
	}
	pair[1].Crash()
	s.waitForPair(repairTimeout)
}

func TestRepairOfAnInputWithALateDeadlinePrecedesNewStreams(t *testing.T) {
	s := newTestSwarm(t, 3, Tuning{})
	s.body = make([]byte, 300_000)
	pair := s.addItem()
	survivor := pair[0]
	survivor.Get(itemID).dueAt = survivor.getNow() + time.Hour
	pair[1].Crash()
	require.True(t, s.RunUntil(repairTimeout, func() bool { return survivor.Get(itemID).outgoing != nil }))
	require.LessOrEqual(t, survivor.Get(itemID).dueAt, survivor.getNow())
	s.waitForPair(time.Second)
}

// reserveOnlyStore is a store that new items fill right after it has admitted an offer.
type reserveOnlyStore struct {
	store.Store
	world *harness.World
}

func (s reserveOnlyStore) Write(done func(error), operations ...store.Operation) {
	if done == nil || slices.ContainsFunc(operations, func(operation store.Operation) bool { return operation.UseReserve || operation.Delete }) {
		s.Store.Write(done, operations...)
	} else {
		s.world.After(0, func() { done(store.ErrFull) })
	}
}

func TestPiecesOfARepairedInputUseTheStoreReserve(t *testing.T) {
	s := newTestSwarm(t, 3, Tuning{})
	for _, drone := range s.drones {
		drone.Register(mesh.ProtocolJob, drone)
	}
	s.body = make([]byte, 300_000)
	item := s.newItem(itemID, 0)
	item.Protocol = mesh.ProtocolJob
	_, err := s.drones[0].Add(item)
	require.NoError(t, err)
	s.waitForPair(repairTimeout)[1].Crash()
	for _, drone := range s.drones {
		drone.config.Store = reserveOnlyStore{drone.Store, s.World}
	}
	s.waitForPair(repairTimeout)
}

func TestTextIsRepairedBeforeOlderPictures(t *testing.T) {
	for _, isDrained := range []bool{false, true} {
		s := newTestSwarm(t, 3, Tuning{})
		s.storeOnFirstPair(200, 48_000)
		for _, drone := range s.drones[:2] {
			for _, picture := range drone.copies.All() {
				picture.Class = mesh.ClassBackground
			}
		}
		_, err := s.drones[0].Add(s.newItem(itemID, 0))
		require.NoError(t, err)
		s.drones[0].ReplacePartner(itemID, mesh.DroneID(1))
		s.Run(time.Second)
		require.Equal(t, s.drones[:2], s.waitForPair(repairTimeout))
		if isDrained {
			s.drones[1].Drain()
		} else {
			s.drones[1].Crash()
		}
		require.True(t, s.RunUntil(time.Minute, func() bool { return s.drones[2].Get(itemID) != nil }))
		require.Less(t, s.drones[2].GetCopyCount(), 20, "isDrained %t", isDrained)
	}
}

// unmeasuredLinkNetwork has 100 kbit/s toward narrowDrone, but reports the same rate as for its other links.
type unmeasuredLinkNetwork struct{ pacedNetwork }

const narrowDrone, narrowSlowdown = 3, 200

func (n unmeasuredLinkNetwork) Send(destination mesh.NodeID, protocol mesh.Protocol, class mesh.Class, payload []byte) bool {
	if destination == mesh.DroneID(narrowDrone) && class != mesh.ClassControl {
		n.idleAt[destination] = max(n.idleAt[destination], n.world.Now()) + getAirtime(len(payload)*(narrowSlowdown-1))
	}
	return n.pacedNetwork.Send(destination, protocol, class, payload)
}

func (n unmeasuredLinkNetwork) GetBacklog(destination mesh.NodeID, class mesh.Class) int {
	if destination == mesh.DroneID(narrowDrone) {
		return n.pacedNetwork.GetBacklog(destination, class) / narrowSlowdown
	}
	return n.pacedNetwork.GetBacklog(destination, class)
}

func TestKnownIssueRepairWaitsOnAnUnmeasuredNarrowLink(t *testing.T) {
	knownissue.Expect(t, "a repair queues seconds of copies on a link that is not yet known to be narrow")
	s := newTestSwarm(t, 4, Tuning{})
	s.storeOnFirstPair(300, 1000)
	s.drones[0].config.Network = unmeasuredLinkNetwork{s.drones[0].config.Network.(pacedNetwork)}
	s.drones[1].Crash()
	s.requireSettled(repairTimeout, 600, s.drones[0], s.drones[2], s.drones[3])
}
