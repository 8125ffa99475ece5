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

func TestRevocationRenewsTheSessionOfADelayedLinkInUseOnce(t *testing.T) {
	const revocationCount = 5
	for _, delay := range []string{"40", "70", "100"} {
		f := newConnectedFixture(t, fixtureOptions{droneCount: 2, radioKeys: "delay_ms: " + delay})
		exchangeMessages := func() {
			for range 150 {
				require.True(t, f.getNode(d(0)).sendTo(d(1), mesh.ClassMessage, []byte("east")))
				require.True(t, f.getNode(d(1)).sendTo(d(0), mesh.ClassMessage, []byte("west")))
				f.run(33 * millisecond)
			}
		}
		exchangeMessages()
		previousCount := f.counters["link_handshakes"]
		for index := range revocationCount {
			for _, n := range f.nodes {
				n.interfaces[InterfaceMesh].beacon.recipients[d(2+index)] = struct{}{}
				_, err := n.keyring.ApplyBulletin(f.mission.Authority.Revoke(d(2 + index)))
				require.NoError(t, err)
			}
			exchangeMessages()
		}
		require.EqualValues(t, 2*revocationCount, f.counters["link_handshakes"]-previousCount, "both ends count a handshake; delay %s ms", delay)
	}
}
