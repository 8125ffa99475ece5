package link

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/radio"
)

func TestUnansweredInitiationIsRepeatedOnceASecondOnASharedChannel(t *testing.T) {
	f, initiationCount := newFixture(t, fixtureOptions{droneCount: 1, handheldCount: 1, hasSurvey: true}), 0
	f.filter = func(_ mesh.NodeID, packet radio.Packet) bool {
		if packet.Data[0] == packetInitiation {
			initiationCount++
		}
		return packet.Data[0] != packetResponse
	}
	f.run(10 * time.Second)
	require.InDelta(t, 10, initiationCount, 2)
	f.filter = nil
	f.runUntil(1500*millisecond, f.isConnected)
}
