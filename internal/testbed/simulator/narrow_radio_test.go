package simulator

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/radio"
	"github.com/vuhara/swarmnet/internal/testbed/knownissue"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
)

const (
	narrowRadioBitsPerSecond = 500_000
	narrowRadioQueueLimit    = 200 * time.Millisecond
	narrowRepairTextCount    = 300
	// narrowRepairLimit is a third more than the 9 s that the repair takes with one neighbor.
	narrowRepairLimit = 12 * time.Second
)

// measureNarrowRepair stores texts of 1 KB on two drones, kills one, and returns the time until each text has two copies again.
// The survivor's packets to its neighborCount other neighbors share one queue, whose rate no node knows.
func measureNarrowRepair(t *testing.T, seed, neighborCount int) time.Duration {
	ladder := Ladder{ColumnCount: 3, SpacingM: 300, HandheldCells: []int{0, 1}, ComputeFactor: 1}
	parsed, err := scenario.Parse(ladder.FormatScenario() + fmt.Sprintf("seed: %d\nduration_s: 10\n", seed))
	require.NoError(t, err)
	parsed.Radio.DiscloseLimits = false
	f := startFixture(t, Config{Scenario: parsed})
	lost, survivor := mesh.DroneID(0), mesh.DroneID(1)
	var idleTime time.Duration // when the queue becomes empty
	f.FilterPacket = func(receiver mesh.NodeID, packet radio.Packet) bool {
		source := mesh.NodeID(packet.Source)
		hasLink := func(a, b mesh.NodeID) bool {
			return a == sender && b == lost || a == survivor && b.IsDrone() && b.Index() < 2+neighborCount
		}
		if !hasLink(source, receiver) && !hasLink(receiver, source) {
			return false
		}
		if source != survivor || receiver == lost {
			return true
		}
		if idleTime-f.Now() < narrowRadioQueueLimit {
			idleTime = max(idleTime, f.Now()) + time.Duration(8*(len(packet.Data)+radio.PacketOverheadBytes))*time.Second/narrowRadioBitsPerSecond
			f.InjectPacket(receiver, packet, idleTime-f.Now())
		}
		return false
	}
	f.Run(10 * time.Second)
	for range narrowRepairTextCount {
		f.sendText(1000)
		f.Run(10 * time.Millisecond)
	}
	f.Run(3 * time.Second)
	f.CheckRedundancy()
	require.Empty(t, f.CheckSafety())
	require.Equal(t, narrowRepairTextCount, f.GetDrone(lost).GetSnapshot().CopyCount)
	f.Kill(sender)
	f.Kill(lost)
	startTime := f.Now()
	for _, record := range f.Index.Messages {
		f.waitUntil(time.Minute, "second copy of "+record.ID, func() bool { return len(f.FindCopies(record.ID)) >= 2 })
	}
	return f.Now() - startTime
}

// Most seeds pass. In the others, the survivor sends up to twice as many offers as it has texts.
func TestKnownIssueSharedNarrowRadioSlowsARepair(t *testing.T) {
	knownissue.Expect(t, "a repair takes longer if several neighbors share its unmeasured radio")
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
