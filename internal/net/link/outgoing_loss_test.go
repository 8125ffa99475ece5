package link

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/radio"
	"github.com/vuhara/swarmnet/internal/testbed/knownissue"
)

// dropPacketsTo drops the share loss of the packets that arrive at id, and no others.
func (f *fixture) dropPacketsTo(id mesh.NodeID, loss float64) {
	random := rand.New(rand.NewPCG(f.options.seed, 1))
	f.filter = func(destination mesh.NodeID, _ radio.Packet) bool {
		return destination != id || random.Float64() >= loss
	}
}

// checkOneWayLoss uploads for 5 s at loss, on a new link and on one that has carried the upload without loss.
func checkOneWayLoss(t *testing.T, loss float64) {
	const duration = 5 * time.Second
	for _, cleanDuration := range []time.Duration{0, time.Second} {
		for index := range uint64(4) {
			f := newConnectedFixture(t, fixtureOptions{droneCount: 2, seed: *seed + index})
			f.nodes[0].startUpload(d(1), 1<<30)
			f.run(cleanDuration)
			f.dropPacketsTo(d(1), loss)
			clear(f.nodes[1].bulkBytes)
			f.run(duration)
			share := float64(f.nodes[1].bulkBytes[d(0)]) / duration.Seconds() / getPayloadRate(20, loss)
			t.Logf("loss %v after %v, seed %d: %.2f of the capacity", loss, cleanDuration, f.options.seed, share)
			assert.Greater(t, share, 0.33)
		}
	}
}

func TestLossInOnlyOneDirectionDoesNotCollapseTheRate(t *testing.T) {
	for _, loss := range []float64{0.35, 0.4, 0.5, 0.6} {
		checkOneWayLoss(t, loss)
	}
}

func TestKnownIssueExtremeOneWayLossCollapsesTheRate(t *testing.T) {
	knownissue.Expect(t, "a link that loses 70% or more in only one direction uses a small part of its remaining capacity")
	checkOneWayLoss(t, 0.75)
}

func TestConfirmedOutgoingLossIsRevokedIfALowerRateWouldEndIt(t *testing.T) {
	const bottleneckRate, burstBytes = 4e5, 8 * radio.MTU
	f := newConnectedFixture(t, fixtureOptions{droneCount: 2})
	meter := &f.nodes[0].GetNeighbor(d(1)).window.outgoingLoss
	f.dropPacketsTo(d(1), 0.55)
	f.nodes[0].startUpload(d(1), 1<<30)
	f.runUntil(5*time.Second, func() bool { return meter.confirmedLoss > 0.5 })

	// A token bucket replaces the radio's loss. It drops packets without delaying any.
	var refillTime time.Duration
	f.filter = func(destination mesh.NodeID, packet radio.Packet) bool {
		if destination != d(1) {
			return true
		}
		if refillTime > f.now+getAirtime(burstBytes, bottleneckRate) {
			return false
		}
		refillTime = max(refillTime, f.now) + getAirtime(float64(len(packet.Data)), bottleneckRate)
		return true
	}
	f.run(5 * time.Second)
	require.Less(t, meter.confirmedLoss, initialLoss)
}
