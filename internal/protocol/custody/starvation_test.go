package custody

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/store"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/harness"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/virtual"
)

// saturatedNetwork has a full queue of fullClass toward every drone.
type saturatedNetwork struct {
	mesh.Network
	fullClass mesh.Class
}

func (n saturatedNetwork) Send(destination mesh.NodeID, protocol mesh.Protocol, class mesh.Class, payload []byte) bool {
	return class != n.fullClass && n.Network.Send(destination, protocol, class, payload)
}

func (n saturatedNetwork) GetBacklog(destination mesh.NodeID, class mesh.Class) int {
	if class == n.fullClass {
		return 512 << 10
	}
	return n.Network.GetBacklog(destination, class)
}

func TestFullQueueOfTheItemClassDelaysNoRepairOrDrain(t *testing.T) {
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

func TestRetriesOfUnacknowledgedItemsDelayNoRepair(t *testing.T) {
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
	require.True(t, s.RunUntil(repairTimeout, func() bool { return survivor.Environment.Counters["custody_repairs"] > 0 }))
	require.Positive(t, survivor.config.Transfers.GetBytesDueBy(survivor.getNow()))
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

func TestRepairLeavesAnUnmeasuredNarrowLinkForAFastOne(t *testing.T) {
	for _, shape := range []struct{ itemCount, sizeBytes int }{{300, 1000}, {3000, 100}, {4, 48_000}} {
		for _, hasBacklog := range []bool{true, false} {
			t.Run(fmt.Sprint(shape, hasBacklog), func(t *testing.T) {
				s := newTestSwarm(t, 4, Tuning{})
				s.storeOnFirstPair(shape.itemCount, shape.sizeBytes)
				survivor := s.drones[0]
				paced := survivor.config.Network.(pacedNetwork)
				survivor.config.Network = unmeasuredLinkNetwork{paced}
				if !hasBacklog {
					survivor.config.Network = inFlightNetwork{survivor.config.Network}
				}
				s.drones[1].Crash()
				s.Run(repairTimeout)
				require.Contains(t, paced.idleAt, mesh.DroneID(narrowDrone), "the narrow link was tried")
				s.requireSettled(0, shape.itemCount, survivor)
				for _, c := range survivor.copies.All() {
					require.NotEqual(t, mesh.DroneID(1), c.GetPartner())
				}
				s.Run(time.Minute) // the first offers still arrive
				s.requireSettled(0, 2*shape.itemCount, survivor, s.drones[2], s.drones[3])
			})
		}
	}
}

// inFlightNetwork reports no backlog toward narrowDrone, like a link whose datagrams all await retransmission.
type inFlightNetwork struct{ mesh.Network }

func (n inFlightNetwork) GetBacklog(destination mesh.NodeID, class mesh.Class) int {
	if destination == mesh.DroneID(narrowDrone) {
		return 0
	}
	return n.Network.GetBacklog(destination, class)
}

// overtakingNetwork delivers states toward narrowDrone after 200 ms, ahead of the offers that await retransmission.
type overtakingNetwork struct {
	inFlightNetwork
	paced pacedNetwork
}

func (n overtakingNetwork) Send(destination mesh.NodeID, protocol mesh.Protocol, class mesh.Class, payload []byte) bool {
	if destination != mesh.DroneID(narrowDrone) || payload[0] != typeState {
		return n.inFlightNetwork.Send(destination, protocol, class, payload)
	}
	queued := slices.Clone(payload)
	n.paced.world.After(200*time.Millisecond, func() { n.paced.Network.Send(destination, protocol, class, queued) })
	return true
}

func TestRepairLeavesANarrowLinkWhoseQueriesOvertakeItsOffers(t *testing.T) {
	for _, shape := range []struct{ itemCount, sizeBytes int }{{20, 40_000}, {80, 8000}, {300, 1000}} {
		t.Run(fmt.Sprint(shape), func(t *testing.T) {
			s := newTestSwarm(t, 4, Tuning{})
			s.storeOnFirstPair(shape.itemCount, shape.sizeBytes)
			survivor := s.drones[0]
			paced := survivor.config.Network.(pacedNetwork)
			survivor.config.Network = overtakingNetwork{inFlightNetwork{unmeasuredLinkNetwork{paced}}, paced}
			s.drones[1].Crash()
			s.Run(repairTimeout)
			require.Positive(t, survivor.Environment.Counters["custody_repairs"])
			s.requireSettled(0, shape.itemCount, survivor)
		})
	}
}

// sharedRadioNetwork has one narrow radio for all its links, which report a high rate and no backlog.
// States overtake the offers, which await retransmission.
type sharedRadioNetwork struct{ pacedNetwork }

const sharedRadioSlowdown = 20

func (n sharedRadioNetwork) Send(destination mesh.NodeID, protocol mesh.Protocol, class mesh.Class, payload []byte) bool {
	if payload[0] != typeOffer {
		return n.Network.Send(destination, protocol, class, payload)
	}
	n.idleAt[destination] = max(slices.Max(append(slices.Collect(maps.Values(n.idleAt)), 0)), n.world.Now()) + getAirtime(len(payload)*(sharedRadioSlowdown-1))
	return n.pacedNetwork.Send(destination, protocol, class, payload)
}

// GetBacklog limits the offers in transit on each link to about 128 KiB.
func (n sharedRadioNetwork) GetBacklog(destination mesh.NodeID, _ mesh.Class) int {
	return len(n.sendTimes[destination]) * 30_000
}

func TestRepairOnASharedNarrowRadioSendsFewCopiesTwice(t *testing.T) {
	const itemCount, sizeBytes = 24, 40_000
	s := newTestSwarm(t, 6, Tuning{})
	s.storeOnFirstPair(itemCount, sizeBytes)
	survivor := s.drones[0]
	survivor.config.Network = sharedRadioNetwork{survivor.config.Network.(pacedNetwork)}
	s.drones[1].Crash()
	s.Run(repairTimeout)
	s.requireSettled(sharedRadioSlowdown*getAirtime(itemCount*sizeBytes), itemCount, survivor)
	require.LessOrEqual(t, int(survivor.Environment.Counters["custody_repairs"]), itemCount*5/4)
}

func TestLostOffersOfARepairAreAllRepeatedSoon(t *testing.T) {
	const itemCount = 300
	s := newTestSwarm(t, 3, Tuning{})
	s.storeOnFirstPair(itemCount, 1000)
	lostCount, breakEndsAt := 0, mesh.Never
	s.Filter = func(datagram harness.Datagram) bool { // as at a break of the link
		if datagram.Payload[0] != typeOffer || s.Now() > breakEndsAt {
			return true
		}
		lostCount, breakEndsAt = lostCount+1, min(breakEndsAt, s.Now()+time.Second)
		return false
	}
	s.drones[1].Crash()
	s.requireSettled(repairTimeout, 2*itemCount, s.drones[0], s.drones[2])
	require.Positive(t, lostCount)
}

func TestRepairStaysWithASlowDiskOnAFastLink(t *testing.T) {
	s := newTestSwarm(t, 4, Tuning{})
	s.storeOnFirstPair(50, 1000)
	for _, drone := range s.drones[2:] {
		drone.Process.GetSyncLatency = func() time.Duration { return 400 * time.Millisecond }
	}
	s.drones[1].Crash()
	s.Run(2 * repairTimeout)
	require.Zero(t, s.drones[0].Environment.Counters["custody_offers_repeated"])
	s.requireSettled(0, 100, s.drones[0], s.drones[2], s.drones[3])
}

func TestStoredUrgentItemIsRepairedFirstDuringAnUrgentFlood(t *testing.T) {
	for _, fault := range []string{"crash", "wipe"} {
		t.Run(fault, func(t *testing.T) {
			s := newTestSwarm(t, 3, Tuning{})
			s.storeOnFirstPair(200, 48_000)
			item := s.newItem(itemID, 0)
			item.Class = mesh.ClassUrgent
			_, err := s.drones[0].Add(item)
			require.NoError(t, err)
			s.drones[0].ReplacePartner(itemID, mesh.DroneID(1))
			s.Run(time.Second)
			require.Equal(t, s.drones[:2], s.waitForPair(repairTimeout))
			s.drones[0].config.Network = saturatedNetwork{s.drones[0].config.Network, mesh.ClassUrgent}
			s.drones[1].Crash()
			if fault == "wipe" {
				s.drones[1].Disk = virtual.NewDisk()
				s.startDrone(s.drones[1].Restart())
			}
			require.True(t, s.RunUntil(repairTimeout, func() bool { return s.drones[0].Environment.Counters["custody_repairs"] > 0 }))
			s.Run(time.Second)
			require.True(t, s.drones[0].Get(itemID).IsConfirmed())
		})
	}
}

func TestStoredUrgentItemsLeaveOtherRepairsATurnDuringAnUrgentFlood(t *testing.T) {
	const itemCount, textID = 400, "399"
	s := newTestSwarm(t, 3, Tuning{})
	s.storeOnFirstPair(itemCount, 20_000)
	for id, c := range s.drones[0].copies.All() {
		if id != textID {
			c.Class = mesh.ClassUrgent
		}
	}
	s.drones[0].config.Network = saturatedNetwork{s.drones[0].config.Network, mesh.ClassUrgent}
	s.drones[1].Crash()
	require.True(t, s.RunUntil(time.Minute, func() bool { return s.drones[2].Get(textID) != nil }))
	require.Less(t, s.drones[2].GetCopyCount(), 5)
	s.requireSettled(time.Minute, 2*itemCount, s.drones[0], s.drones[2])
}

func TestShortItemIsRepairedBeforeOlderLargeOnesOfItsClass(t *testing.T) {
	for _, class := range []mesh.Class{mesh.ClassMessage, mesh.ClassUrgent} {
		t.Run(fmt.Sprint(class), func(t *testing.T) {
			const itemCount, shortID, successorID = 200, "199", "198"
			s := newTestSwarm(t, 3, Tuning{})
			s.storeOnFirstPair(itemCount, 48_000)
			for _, c := range s.drones[0].copies.All() {
				c.Class = class
			}
			short := s.drones[0].Get(shortID)
			short.Body, short.Origin = short.Body[:200], mesh.HandheldID(100)
			successor := s.drones[0].Get(successorID) // of large items of its own origin
			successor.Body = successor.Body[:200]
			s.drones[1].Crash()
			require.True(t, s.RunUntil(time.Minute, func() bool { return s.drones[2].Get(shortID) != nil }))
			require.Less(t, s.drones[2].GetCopyCount(), 5)
			require.Nil(t, s.drones[2].Get(successorID))
			s.requireSettled(repairTimeout, 2*itemCount, s.drones[0], s.drones[2])
		})
	}
}

func TestShortUrgentMessageIsRepairedBeforeOlderUrgentJobs(t *testing.T) {
	const itemCount, maydayID = 400, "399"
	for _, sizeBytes := range []int{2000, 20_000} {
		s := newTestSwarm(t, 3, Tuning{})
		s.storeOnFirstPair(itemCount, sizeBytes)
		for _, drone := range s.drones {
			drone.Register(mesh.ProtocolJob, drone)
		}
		for _, c := range s.drones[0].copies.All() {
			c.Protocol, c.Class = mesh.ProtocolJob, mesh.ClassUrgent
		}
		mayday := s.drones[0].Get(maydayID) // its origin has older jobs
		mayday.Protocol, mayday.Body = mesh.ProtocolMessage, mayday.Body[:200]
		s.drones[1].Crash()
		require.True(t, s.RunUntil(time.Minute, func() bool { return s.drones[2].Get(maydayID) != nil }))
		require.Less(t, s.drones[2].GetCopyCount(), 20, "sizeBytes %d", sizeBytes)
	}
}

func TestLargeInputLeavesANarrowLink(t *testing.T) {
	s := newTestSwarm(t, 4, Tuning{})
	s.storeOnFirstPair(1, 300_000)
	survivor := s.drones[0]
	require.True(t, s.RunUntil(time.Second, survivor.Get("0").IsConfirmed))
	var idleAt time.Duration
	var narrowID mesh.NodeID
	s.Filter = func(datagram harness.Datagram) bool { // the first link that carries chunks has 100 kbit/s
		isChunk := datagram.Protocol == mesh.ProtocolTransfer && datagram.Class != mesh.ClassUrgent
		if isChunk && narrowID == 0 {
			narrowID = datagram.Destination
		}
		if !isChunk || datagram.Destination != narrowID {
			return true
		}
		if idleAt > s.Now() {
			return false
		}
		idleAt = s.Now() + narrowSlowdown*getAirtime(len(datagram.Payload))
		return true
	}
	s.drones[1].Crash()
	s.Run(repairTimeout + time.Second)
	require.Positive(t, idleAt)
	s.requireSettled(0, 1, survivor)
}

func TestLargeInputIsRepairedDuringAnUrgentFlood(t *testing.T) {
	s := newTestSwarm(t, 3, Tuning{})
	s.body = make([]byte, 100_000)
	pair := s.addItem()
	s.Filter = func(datagram harness.Datagram) bool { return datagram.Class != mesh.ClassBulk }
	pair[1].Crash()
	s.waitForPair(repairTimeout)
}
