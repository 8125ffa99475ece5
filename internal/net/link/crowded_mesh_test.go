package link

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/radio"
)

func TestCrowdedDroneSendsFewerBeaconsAndBatchesOnALoadedChannel(t *testing.T) {
	countPackets := func(heardCount int, busyShare float64) (beaconCount, batchCount int) {
		f, frames := newContendedFixture(t, busyShare)
		drone, observeData := f.getNode(d(0)), f.observeSend
		drone.isMeshFiltered, drone.interfaces[InterfaceMesh].beacon.interval = true, 100*millisecond
		drone.SetHeardDroneCount(heardCount)
		f.observeSend = func(source mesh.NodeID, address radio.Address, data []byte, marking radio.Marking) {
			if source == d(0) {
				observeData(source, address, data, marking)
				if data[0] == packetMeshBeacon {
					beaconCount++
				}
			}
		}
		for range 2000 {
			drone.sendTo(d(1), mesh.ClassMessage, []byte("datagram"))
			f.run(10 * millisecond)
		}
		return beaconCount, len(frames)
	}
	beaconCount, batchCount := countPackets(CrowdedDroneCount-1, 0.5)
	crowdedBeaconCount, crowdedBatchCount := countPackets(CrowdedDroneCount, 0.5)
	idleBeaconCount, _ := countPackets(CrowdedDroneCount, 0.1)
	assert.InDelta(t, 20, beaconCount, 2)
	assert.InDelta(t, 20, idleBeaconCount, 2)
	assert.InDelta(t, 10, crowdedBeaconCount, 2)
	assert.Less(t, crowdedBatchCount, batchCount*4/5)
}

func TestBacklogCountsTheBatchesInFlightOnLinksThatAnswer(t *testing.T) {
	const datagramCount = 30
	f, _ := newContendedFixture(t, 0.9)
	drone := f.getNode(d(0))
	assert.Less(t, drone.MeasureBatchBacklog(), float64(radio.MTU))
	f.dropAllPackets()
	for range datagramCount {
		drone.sendTo(d(1), mesh.ClassMessage, make([]byte, PacketDatagramBytes))
	}
	f.run(backlogMemory)
	assert.InEpsilon(t, datagramCount*radio.MTU/2, drone.MeasureBatchBacklog(), 0.15)
	f.runUntil(time.Second, drone.GetNeighbor(d(1)).IsStalled)
	f.run(backlogMemory)
	assert.Less(t, drone.MeasureBatchBacklog(), float64(datagramCount*radio.MTU/4))
}
