package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/radio"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
)

func TestJoinSurvivesTheLossOfItsFirstInitiation(t *testing.T) {
	const packetInitiation = 0x73
	f := newAccessFixture(t, 300, "{name: fleet, count: 1, speed_mps: [0, 0]}", "{name: team, count: 1}", nil)
	f.Run(10 * time.Second)
	failureCount, initiationCount := f.GetCounters()["access_join_failures"], 0
	f.FilterPacket = func(_ mesh.NodeID, packet radio.Packet) bool {
		if packet.Data[0] != packetInitiation {
			return true
		}
		initiationCount++
		return initiationCount > 1
	}
	f.Restart(scenario.DiskSame, sender)
	f.waitUntil(15*time.Second, "first initiation", func() bool { return initiationCount > 0 })
	f.waitUntil(300*time.Millisecond, "link", func() bool { return f.findDroneOf(sender) != 0 })
	require.Equal(t, failureCount, f.GetCounters()["access_join_failures"])
}
