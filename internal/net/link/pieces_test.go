package link

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/radio"
)

// dropLargePacketsTo drops the share loss of the packets above maxBytes that arrive at id.
func (f *fixture) dropLargePacketsTo(id mesh.NodeID, maxBytes int, loss float64) {
	random := rand.New(rand.NewPCG(f.options.seed, 2))
	f.filter = func(destination mesh.NodeID, packet radio.Packet) bool {
		return destination != id || len(packet.Data) <= maxBytes || random.Float64() >= loss
	}
}

func TestUploadPassesARadioThatLosesLargePackets(t *testing.T) {
	const uploadBytes = 400_000
	for _, fault := range []struct {
		maxBytes int
		loss     float64
	}{{600, 0.9}, {1000, 1}, {800, 0.7}} {
		for index := range uint64(4) {
			f := newConnectedFixture(t, fixtureOptions{droneCount: 2, seed: *seed + index})
			f.dropLargePacketsTo(d(1), fault.maxBytes, fault.loss)
			start := f.now
			f.nodes[0].startUpload(d(1), uploadBytes)
			f.runUntil(2*time.Second, func() bool { return f.nodes[1].bulkBytes[d(0)] >= uploadBytes })
			t.Logf("%+v, seed %d: %v", fault, f.options.seed, f.now-start)
			assert.Less(t, f.now-start, 700*time.Millisecond)
		}
	}
}

func TestPiecesOfAWeakLinkHaveParity(t *testing.T) {
	const duration, pieceLoss = 3 * time.Second, 0.2
	f := newConnectedFixture(t, fixtureOptions{droneCount: 2})
	random := rand.New(rand.NewPCG(f.options.seed, 3))
	f.filter = func(destination mesh.NodeID, packet radio.Packet) bool {
		return (destination != d(1) || len(packet.Data) <= maxPieceBytes) && random.Float64() >= pieceLoss
	}
	f.run(5 * time.Second)
	f.nodes[0].startUpload(d(1), 1<<30)
	f.run(duration)
	share := float64(f.nodes[1].bulkBytes[d(0)]) / duration.Seconds() / getPayloadRate(20, pieceLoss)
	t.Logf("%.2f of the capacity", share)
	assert.Greater(t, share, 0.4)
}

func TestLinkSendsWholePacketsAgainAfterTheFault(t *testing.T) {
	f := newConnectedFixture(t, fixtureOptions{droneCount: 2})
	f.dropLargePacketsTo(d(1), 600, 0.9)
	f.nodes[0].startUpload(d(1), 1<<30)
	f.run(time.Second)
	link := f.nodes[0].GetNeighbor(d(1))
	assert.True(t, link.isSplitting)
	f.filter = nil
	f.runUntil(time.Second, func() bool { return !link.isSplitting })
}
