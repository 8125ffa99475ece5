package simulator

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/radio"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
)

const (
	narrowRadioBitsPerSecond = 500_000
	narrowRadioQueueLimit    = 200 * time.Millisecond
	narrowRepairTextCount    = 300
	// narrowRepairLimit is a third more than the 9 s that the repair takes with one neighbor.
	narrowRepairLimit = 12 * time.Second
)

var lostDrone, survivingDrone = mesh.DroneID(0), mesh.DroneID(1)

// linkQueue is a drop-tail queue whose rate no node knows.
type linkQueue struct {
	bitsPerSecond int
	oneWayDelay   time.Duration // added after the queue
	idleTime      time.Duration // when the queue becomes empty
}

// startRepairFixture links the sender to drone 0, and drone 1 to drone 0 and to the next neighborCount drones.
// A packet passes through the queue that findQueue returns, or is not limited if that is nil. The texts get no third
// copy, which would make their repair needless. extraTuning has further keys of the scenario's tuning.
func startRepairFixture(t *testing.T, seed, neighborCount int, extraTuning string, findQueue func(source, receiver mesh.NodeID) *linkQueue) *fixture {
	ladder := Ladder{ColumnCount: 3, SpacingM: 300, HandheldCells: []int{0, 1}, ComputeFactor: 1}
	parsed, err := scenario.Parse(ladder.FormatScenario() + fmt.Sprintf("seed: %d\nduration_s: 10\ntuning: {custody: {disable_distant_holder: true}, %s}", seed, extraTuning))
	require.NoError(t, err)
	parsed.Radio.DiscloseLimits = false
	f := startFixture(t, Config{Scenario: parsed})
	f.FilterPacket = func(receiver mesh.NodeID, packet radio.Packet) bool {
		source := mesh.NodeID(packet.Source)
		hasLink := func(a, b mesh.NodeID) bool {
			return a == sender && b == lostDrone || a == survivingDrone && b.IsDrone() && b.Index() < 2+neighborCount
		}
		if !hasLink(source, receiver) && !hasLink(receiver, source) {
			return false
		}
		queue := findQueue(source, receiver)
		if queue != nil && queue.idleTime-f.Now() < narrowRadioQueueLimit {
			queue.idleTime = max(queue.idleTime, f.Now()) + time.Duration(8*(len(packet.Data)+radio.PacketOverheadBytes))*time.Second/time.Duration(queue.bitsPerSecond)
			f.InjectPacket(receiver, packet, queue.idleTime-f.Now()+queue.oneWayDelay)
		}
		return queue == nil
	}
	return f
}

// storeRepairTexts stores textCount texts of 1 KB on lostDrone and survivingDrone.
func (f *fixture) storeRepairTexts(textCount int) {
	for range textCount {
		f.sendText(1000)
		f.Run(10 * time.Millisecond)
	}
	f.Run(3 * time.Second)
	f.CheckRedundancy()
	require.Empty(f.t, f.CheckSafety())
	require.Equal(f.t, textCount, f.GetDrone(lostDrone).GetSnapshot().CopyCount)
}

// measureRepair kills the sender and lostDrone, and returns the time until each text has two copies again.
func (f *fixture) measureRepair() time.Duration {
	f.Kill(sender)
	f.Kill(lostDrone)
	startTime := f.Now()
	for _, record := range f.Index.Messages {
		f.waitUntil(time.Minute, "second copy of "+record.ID, func() bool { return len(f.FindCopies(record.ID)) >= 2 })
	}
	return f.Now() - startTime
}

// measureNarrowRepair returns the time of a repair whose packets to neighborCount neighbors share one queue.
func measureNarrowRepair(t *testing.T, seed, neighborCount int) time.Duration {
	queue := &linkQueue{bitsPerSecond: narrowRadioBitsPerSecond}
	f := startRepairFixture(t, seed, neighborCount, "", func(source, receiver mesh.NodeID) *linkQueue {
		if source != survivingDrone || receiver == lostDrone {
			return nil
		}
		return queue
	})
	f.Run(10 * time.Second)
	f.storeRepairTexts(narrowRepairTextCount)
	return f.measureRepair()
}

func TestSharedNarrowRadioRepairsInTime(t *testing.T) {
	t.Parallel()
	for seed := 1; seed <= 30; seed++ {
		assert.Less(t, measureNarrowRepair(t, seed, 4), narrowRepairLimit, "seed %d", seed)
	}
}

func TestNarrowRadioRepairsInTimeToOneNeighbor(t *testing.T) {
	t.Parallel()
	for seed := 1; seed <= 5; seed++ {
		assert.Less(t, measureNarrowRepair(t, seed, 1), narrowRepairLimit, "seed %d", seed)
	}
}

var fastNeighbor, narrowNeighbor = mesh.DroneID(2), mesh.DroneID(3)

// startUnequalLinksFixture gives survivingDrone a link of 20 Mbit/s to fastNeighbor, and one of 100 kbit/s to narrowNeighbor.
func startUnequalLinksFixture(t *testing.T, seed int, extraTuning string) *fixture {
	queues := map[[2]mesh.NodeID]*linkQueue{}
	for neighbor, bitsPerSecond := range map[mesh.NodeID]int{fastNeighbor: 20_000_000, narrowNeighbor: 100_000} {
		queues[[2]mesh.NodeID{survivingDrone, neighbor}] = &linkQueue{bitsPerSecond: bitsPerSecond}
		queues[[2]mesh.NodeID{neighbor, survivingDrone}] = &linkQueue{bitsPerSecond: bitsPerSecond}
	}
	return startRepairFixture(t, seed, 2, extraTuning, func(source, receiver mesh.NodeID) *linkQueue { return queues[[2]mesh.NodeID{source, receiver}] })
}

// measureRepairAfterOutage returns the time of a repair whose narrow link drops all packets for outageDuration before the kill.
// Survival is predicted from a link's age, as on a radio without signal levels and positions.
func measureRepairAfterOutage(t *testing.T, seed int, outageDuration time.Duration) time.Duration {
	f := startUnequalLinksFixture(t, seed, "route: {predict: {mode: age}}")
	f.Run(10 * time.Second)
	f.storeRepairTexts(narrowRepairTextCount)
	filterPacket := f.FilterPacket
	f.FilterPacket = func(receiver mesh.NodeID, packet radio.Packet) bool {
		return receiver != narrowNeighbor && mesh.NodeID(packet.Source) != narrowNeighbor && filterPacket(receiver, packet)
	}
	f.Run(outageDuration)
	f.FilterPacket = filterPacket
	return f.measureRepair()
}

// measureRepairWithSlowDisk returns the time of a repair for which each sync of fastNeighbor takes extraSyncLatency longer.
func measureRepairWithSlowDisk(t *testing.T, seed int, extraSyncLatency time.Duration) time.Duration {
	f := startUnequalLinksFixture(t, seed, "")
	f.getNode(fastNeighbor).machine.extraSyncLatency = extraSyncLatency
	f.Run(10 * time.Second)
	f.storeRepairTexts(narrowRepairTextCount)
	return f.measureRepair()
}

// Both breaks raise the break rate of links aged 16 to 32 s. That lowers the score of the fast link, and not that of the
// narrow one, whose age restarts.
func TestRepairUsesAFastLinkAfterOtherLinksBreak(t *testing.T) {
	t.Parallel()
	for seed := 1; seed <= 10; seed++ {
		assert.Less(t, measureRepairAfterOutage(t, seed, 2*time.Second), RepairLimit, "seed %d", seed)
	}
}

func TestRepairUsesAFastLinkToASlowDisk(t *testing.T) {
	t.Parallel()
	for seed := 1; seed <= 60; seed++ {
		assert.Less(t, measureRepairWithSlowDisk(t, seed, 800*time.Millisecond), RepairLimit, "seed %d", seed)
	}
}

func TestRepairLeavesANarrowLinkForAFastOneInTime(t *testing.T) {
	t.Parallel()
	for seed := 1; seed <= 5; seed++ {
		assert.Less(t, measureRepairWithSlowDisk(t, seed, 0), RepairLimit, "seed %d", seed)
	}
}

// measureRepairWithRoundTrip returns the time of a repair of 600 texts over three links of 100 kbit/s,
// and a link of 20 Mbit/s to fastNeighbor with the given roundTrip.
func measureRepairWithRoundTrip(t *testing.T, seed int, roundTrip time.Duration) time.Duration {
	return measureRepairBesideNarrowLinks(t, seed, roundTrip, 600)
}

func measureRepairBesideNarrowLinks(t *testing.T, seed int, roundTrip time.Duration, textCount int) time.Duration {
	const neighborCount = 4
	queues := map[[2]mesh.NodeID]*linkQueue{}
	for index := range neighborCount {
		neighbor, queue := mesh.DroneID(2+index), linkQueue{bitsPerSecond: 100_000}
		if neighbor == fastNeighbor {
			queue = linkQueue{bitsPerSecond: 20_000_000, oneWayDelay: roundTrip / 2}
		}
		reverseQueue := queue
		queues[[2]mesh.NodeID{survivingDrone, neighbor}] = &queue
		queues[[2]mesh.NodeID{neighbor, survivingDrone}] = &reverseQueue
	}
	f := startRepairFixture(t, seed, neighborCount, "", func(source, receiver mesh.NodeID) *linkQueue { return queues[[2]mesh.NodeID{source, receiver}] })
	f.Run(10 * time.Second)
	f.storeRepairTexts(textCount)
	return f.measureRepair()
}

func TestRepairUsesALongRoundTripBesideNarrowLinks(t *testing.T) {
	t.Parallel()
	for seed := 1; seed <= 5; seed++ {
		assert.Less(t, measureRepairWithRoundTrip(t, seed, 300*time.Millisecond), RepairLimit, "seed %d", seed)
	}
}

func TestRepairLeavesNarrowLinksForAFastOneWithDelay(t *testing.T) {
	t.Parallel()
	for seed := 1; seed <= 5; seed++ {
		assert.Less(t, measureRepairWithRoundTrip(t, seed, 100*time.Millisecond), RepairLimit, "seed %d", seed)
	}
}

func TestLargeBacklogKeepsAFastLinkBusyBesideNarrowLinks(t *testing.T) {
	t.Parallel()
	for seed := 1; seed <= 4; seed++ {
		roundTrip := []time.Duration{2 * time.Millisecond, 20 * time.Millisecond}[seed%2]
		assert.Less(t, measureRepairBesideNarrowLinks(t, seed, roundTrip, 2000), RepairLimit, "seed %d", seed)
	}
}
