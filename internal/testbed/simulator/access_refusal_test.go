package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/radio"
)

// newRefusedFixture returns a team whose handheld refused is relayed, because the drones for which isRefusing holds answer none
// of its packets, as a radio with a full peer table does. isRefusing holds for all drones at first.
func newRefusedFixture(t *testing.T, position string) (f *fixture, refused mesh.NodeID, isRefusing *func(drone mesh.NodeID) bool) {
	f = newAccessFixture(t, 2400, stationaryDrones, "{name: team, count: 3, walk_mps: 0, placement: {kind: point, at: "+position+", radius_m: 40}}", nil)
	f.Run(12 * time.Second)
	refused, isRefusing = mesh.HandheldID(0), new(func(mesh.NodeID) bool { return true })
	f.FilterPacket = func(receiver mesh.NodeID, packet radio.Packet) bool {
		return !receiver.IsDrone() || mesh.NodeID(packet.Source) != refused || !(*isRefusing)(receiver)
	}
	f.waitUntil(30*time.Second, "relay", func() bool { return f.GetStack(refused).Router.GetUplink().HopCount > 1 })
	return f, refused, isRefusing
}

func TestRelayedHandheldLeavesTheChannelOfADroneThatDoesNotAnswer(t *testing.T) {
	t.Parallel()
	for _, position := range []string{"[400, 400]", "[1200, 1200]", "[1600, 2000]"} {
		f, refused, isRefusing := newRefusedFixture(t, position)
		channel := f.getAccessChannel(refused)
		*isRefusing = func(drone mesh.NodeID) bool { return f.getAccessChannel(drone) == channel }
		f.waitUntil(8*time.Second, "link of its own at "+position, func() bool { return f.GetStack(refused).Router.GetUplink().HopCount == 1 })
	}
}

func TestHandheldThatNoDroneAnswersStaysRelayedMostOfTheTime(t *testing.T) {
	t.Parallel()
	f, refused, _ := newRefusedFixture(t, "[400, 400]")
	f.Run(time.Minute)
	const sampleCount = 1200
	relayedCount := 0
	for range sampleCount {
		if f.Run(100 * time.Millisecond); f.GetStack(refused).Router.HasUplink() {
			relayedCount++
		}
	}
	t.Log("relayed in", relayedCount, "samples")
	require.Greater(t, relayedCount, sampleCount*9/10)
}
