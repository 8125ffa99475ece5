package transfer

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
)

const testRateCount = 3

// overhearingTest has source upload data to relay, while sink overhears what isHeard admits.
type overhearingTest struct {
	*testNetwork
	isHeard   func(payload []byte) bool // may modify payload
	rateCount uint8                     // the present limit of source

	data               []byte
	upload, forwarded  *Outgoing
	audible            Audible
	relayed, received  *Blob
	heardCount         int // of the unmodified chunks
	forwardedCount     int // of chunks
	completionCount    int // of received
	rateCountsOfChunks map[uint8]bool
}

// testMonitor is the mesh.Monitor of every node.
type testMonitor struct {
	mesh.Monitor
	test *overhearingTest
	node *testNode
}

func (testMonitor) HandleOverheard(mesh.Protocol, func([]byte)) {}

func (m testMonitor) LimitRates(rateCount uint8) {
	if m.node.environment.Self.ID == source {
		m.test.rateCount = rateCount
	}
}

func (m testMonitor) SendOverhearable(destination mesh.NodeID, protocol mesh.Protocol, payload []byte) bool {
	o, heard := m.test, bytes.Clone(payload)
	o.rateCountsOfChunks[o.rateCount] = true
	m.node.Send(destination, protocol, mesh.ClassBulk, payload)
	if o.isHeard(heard) {
		if bytes.Equal(heard, payload) {
			o.heardCount++
		}
		o.arrivals.Add(m.node.idleTime+linkDelay, func() {
			o.getNode(sink).handleOverheard(heard)
			o.getNode(sink).hasInput = true
		})
	}
	return true
}

// startOverhearingTest starts the upload and its forwarding. The sink has yet to call acceptOffer.
func startOverhearingTest(t testing.TB, sizeBytes int) *overhearingTest {
	o := &overhearingTest{testNetwork: newTestNetwork(t), isHeard: func([]byte) bool { return true }, rateCountsOfChunks: map[uint8]bool{}}
	o.channel.ID = 1
	o.filter = func(payload []byte) bool {
		if payload[0] == typeChunk {
			o.forwardedCount++
		}
		return true
	}
	for _, n := range o.nodes {
		n.environment.Entropy = rand.NewChaCha8([32]byte{1})
		n.SetMonitor(testMonitor{test: o, node: n})
	}
	o.data = o.makeData(sizeBytes)
	o.upload, o.relayed = o.startStream(source, relay, WrapBlob(o.data), 0)
	o.upload.AwaitGrant()
	seal := o.getNode(source).CreateSeal(o.upload)
	o.audible = Audible{o.upload.ID, ReadSeal(wire.NewReader(seal.AppendTo(nil)))}
	o.getNode(relay).findIncoming(source, o.upload.ID).RequestSealing(o.audible.Seal, testRateCount)
	o.getNode(relay).GrantInTurn(source, o.upload.ID, 0)
	o.forwarded = o.getNode(relay).Manager.Send(sink, o.relayed, 0)
	o.forwarded.AwaitReport()
	o.received = NewBlob(sizeBytes, func() {
		o.completionCount++
		require.Equal(t, o.data, o.received.GetData())
	})
	return o
}

func (o *overhearingTest) acceptOffer() {
	o.getNode(sink).Accept(relay, o.forwarded.ID, o.received).Overhear(o.audible)
}

// finishStreams also checks that the sink exposes no byte that differs from the upload.
func (o *overhearingTest) finishStreams(timeout time.Duration) {
	o.runUntil(timeout, func() bool {
		require.True(o.t, bytes.HasPrefix(o.data, o.received.GetData()[:o.received.GetPrefixBytes()]))
		return o.forwarded.IsDelivered() && o.upload.IsDelivered()
	})
	o.runFor(2 * mesh.IdleTickInterval)
	require.Equal(o.t, 1, o.completionCount)
	require.Equal(o.t, o.data, o.relayed.GetData())
	require.Zero(o.t, o.rateCount)
}

func TestRelayForwardsExactlyTheChunksThatWereNotOverheard(t *testing.T) {
	for _, share := range []float64{0, 0.3, 0.9, 1} {
		for _, sizeBytes := range []int{1, chunkBytes, 95_000, 600_000} {
			t.Run(fmt.Sprint(share, sizeBytes), func(t *testing.T) {
				o := startOverhearingTest(t, sizeBytes)
				o.isHeard = func([]byte) bool { return o.random.Float64() < share }
				o.acceptOffer()
				o.finishStreams(2*getAirtime(sizeBytes) + 150*time.Millisecond)
				require.Equal(t, o.received.getChunkCount()-o.heardCount, o.forwardedCount)
				require.Equal(t, map[uint8]bool{testRateCount: true}, o.rateCountsOfChunks)
			})
		}
	}
}

func TestChunksThatPrecedeTheOfferAreUsed(t *testing.T) {
	for _, delay := range []time.Duration{20 * time.Millisecond, 300 * time.Millisecond} {
		o := startOverhearingTest(t, 95_000)
		o.runFor(delay)
		o.acceptOffer()
		o.finishStreams(time.Second)
		require.Zero(t, o.forwardedCount)
	}
}

func TestOverheardChunksContainNoPlaintext(t *testing.T) {
	o := startOverhearingTest(t, 20*chunkBytes)
	o.isHeard = func(payload []byte) bool {
		require.False(t, bytes.Contains(o.data, payload[20:28]))
		return true
	}
	o.acceptOffer()
	o.finishStreams(time.Second)
	require.Equal(t, 20, o.heardCount)
}

func TestModifiedOverheardChunksAreForwardedInstead(t *testing.T) {
	o := startOverhearingTest(t, 200*chunkBytes)
	o.isHeard = func(payload []byte) bool {
		if o.random.IntN(2) == 0 { // often in the stream ID or the index
			payload[o.random.IntN(1+o.random.IntN(2)*1300+8)] ^= 1 << o.random.IntN(8)
		}
		return true
	}
	o.acceptOffer()
	o.finishStreams(time.Second)
	require.Equal(t, 200-o.heardCount, o.forwardedCount)
}

func TestWrongChunkUnderTheRightKeyFailsTheDigest(t *testing.T) {
	for _, share := range []float64{0.5, 1} {
		o := startOverhearingTest(t, 50*chunkBytes)
		o.isHeard = func([]byte) bool { return o.random.Float64() < share }
		o.acceptOffer()
		forged := o.getNode(sink).beginMessage(typeSealedChunk, o.upload.ID).Size(7)
		o.getNode(sink).handleOverheard(o.audible.Seal.newCipher().appendSealed(bytes.Clone(forged), 7, o.makeData(chunkBytes)))
		o.finishStreams(3 * time.Second)
		require.Equal(t, 50, o.forwardedCount)
	}
}

func TestOverheardBlobArrivesWholeUnderLossOfAnyDatagram(t *testing.T) {
	for seed := range uint64(30) {
		o := startOverhearingTest(t, 95_000)
		random := rand.New(rand.NewPCG(seed, 0))
		o.isHeard, o.filter = func([]byte) bool { return random.IntN(4) > 0 }, func([]byte) bool { return random.IntN(3) > 0 }
		o.runFor(time.Duration(random.IntN(200)) * time.Millisecond)
		o.acceptOffer()
		o.finishStreams(time.Minute)
	}
}

func FuzzOverheard(f *testing.F) {
	f.Add([]byte{typeSealedChunk, 0, 0, 0, 0, 0xff, 0xff, 0xff, 0x7f, 1})
	f.Add([]byte{typeSealedChunk, 0, 0, 0, 0, 0})
	f.Fuzz(func(t *testing.T, payload []byte) {
		o := startOverhearingTest(t, 5*chunkBytes)
		o.acceptOffer()
		if payload = bytes.Clone(payload); len(payload) > 5 {
			copy(payload[1:], o.getNode(sink).beginMessage(0, o.upload.ID)[1:])
		}
		o.getNode(sink).handleOverheard(payload)
		o.finishStreams(time.Second)
	})
}
