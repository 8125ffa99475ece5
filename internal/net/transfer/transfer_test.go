package transfer

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/timer"
)

const (
	linkRate  = 2e6 // bytes per second
	linkDelay = 4 * time.Millisecond
)

var source, relay, sink = mesh.HandheldID(0), mesh.DroneID(0), mesh.DroneID(1)

// testNetwork links every pair of nodes. Unlike real links, it does not retransmit.
type testNetwork struct {
	t         testing.TB
	now       time.Duration
	random    *rand.Rand
	arrivals  timer.Queue
	counters  mesh.Counters
	nodes     []*testNode
	link      mesh.Link    // what GetLink reports
	channel   mesh.Channel // what GetChannel reports
	busyShare float64      // of channel
	// filter sees each datagram that is sent, and returns false to drop it.
	filter func(payload []byte) bool
}

type testNode struct {
	mesh.Network
	*Manager
	world       *testNetwork
	handler     mesh.Handler
	idleTime    time.Duration                 // when its radio has sent all bulk
	backlogEnds map[mesh.NodeID]time.Duration // when it has for each destination
	hasInput    bool
}

func (w *testNetwork) Now() time.Duration  { return w.now }
func (w *testNetwork) WallTime() time.Time { return time.Unix(0, int64(w.now)) }

func newTestNetwork(t testing.TB) *testNetwork {
	w := &testNetwork{t: t, random: rand.New(rand.NewPCG(1, 2)), counters: mesh.Counters{}, filter: func([]byte) bool { return true }}
	w.link = mesh.Link{BytesPerSecond: linkRate, GrantedBytesPerSecond: linkRate, RoundTrip: 2 * linkDelay, Timeout: 50 * time.Millisecond}
	for _, id := range []mesh.NodeID{source, relay, sink} {
		n := &testNode{world: w, backlogEnds: map[mesh.NodeID]time.Duration{}}
		n.Manager = NewManager(&mesh.Environment{Self: mesh.Peer{ID: id}, Clock: w, Random: w.random, Counters: w.counters}, n)
		w.nodes = append(w.nodes, n)
	}
	return w
}

func (w *testNetwork) getNode(id mesh.NodeID) *testNode {
	return w.nodes[slices.IndexFunc(w.nodes, func(n *testNode) bool { return n.environment.Self.ID == id })]
}

func (n *testNode) Handle(_ mesh.Protocol, handler mesh.Handler) { n.handler = handler }
func (n *testNode) GetLink(mesh.NodeID) (mesh.Link, bool)        { return n.world.link, true }

func (n *testNode) GetDroneLinks() []mesh.Link { return nil }

func (n *testNode) GetChannel(mesh.NodeID) mesh.Channel {
	w := n.world
	w.channel.BusyTime += time.Duration(float64(w.now-w.channel.SampledAt) * w.busyShare)
	w.channel.SampledAt = w.now
	return w.channel
}

func (n *testNode) HasUnacknowledged(destination mesh.NodeID, class mesh.Class, _ time.Duration) bool {
	return n.GetBacklog(destination, class) > 0
}

func (*testNode) CancelDatagrams(mesh.NodeID, mesh.Protocol, mesh.Class, func([]byte) bool) {}

func (n *testNode) GetBacklog(destination mesh.NodeID, _ mesh.Class) int {
	return int(max(0, n.backlogEnds[destination]-n.world.now).Seconds() * n.world.link.GrantedBytesPerSecond)
}

func (n *testNode) Send(destination mesh.NodeID, _ mesh.Protocol, class mesh.Class, payload []byte) bool {
	w, departure := n.world, n.world.now
	require.LessOrEqual(w.t, len(payload), mesh.PacketPayloadBytes)
	if class == mesh.ClassBulk {
		n.idleTime = max(n.idleTime, w.now) + time.Duration(float64(len(payload))/w.link.GrantedBytesPerSecond*float64(time.Second))
		departure, n.backlogEnds[destination] = n.idleTime, n.idleTime
	}
	payload = bytes.Clone(payload)
	if w.filter(payload) {
		w.arrivals.Add(departure+linkDelay, func() {
			receiver := w.getNode(destination)
			receiver.handler(n.environment.Self, payload)
			receiver.hasInput = true
		})
	}
	return true
}

// runUntil ticks each node on demand, and returns the time until condition held.
func (w *testNetwork) runUntil(timeout time.Duration, condition func() bool) time.Duration {
	w.t.Helper()
	start := w.now
	for ; !condition(); w.now += mesh.TickInterval {
		require.Less(w.t, w.now-start, timeout, "condition not met; counters: %v", w.counters)
		w.arrivals.RunDue(w.now)
		for _, n := range w.nodes {
			n.environment.TickIfDue(n.Manager, n.hasInput || n.idleTime > w.now+2*mesh.TickInterval) // a link with a backlog requests ticks
			n.hasInput = false
		}
	}
	return w.now - start
}

func (w *testNetwork) runFor(duration time.Duration) {
	end := w.now + duration
	w.runUntil(mesh.Never, func() bool { return w.now >= end })
}

func (w *testNetwork) makeData(sizeBytes int) []byte {
	data := make([]byte, sizeBytes)
	for index := range data {
		data[index] = byte(w.random.Uint32())
	}
	return data
}

// startStream sends blob, and returns the stream and the receiver's copy.
func (w *testNetwork) startStream(from, to mesh.NodeID, blob *Blob, dueAt time.Duration) (*Outgoing, *Blob) {
	stream, isComplete := w.getNode(from).Manager.Send(to, blob, dueAt), false
	received := NewBlob(len(blob.GetData()), func() {
		require.False(w.t, isComplete, "the blob was completed twice")
		isComplete = true
	})
	w.getNode(to).Accept(from, stream.ID, received)
	return stream, received
}

func getAirtime(sizeBytes int) time.Duration {
	return time.Duration(float64(sizeBytes) / linkRate * float64(time.Second))
}

func TestBlobOfAnySizeArrivesWholeUnderLoss(t *testing.T) {
	for _, loss := range []float64{0, 0.05, 0.4} {
		for _, sizeBytes := range []int{1, chunkBytes, chunkBytes + 1, 7*chunkBytes - 1, 400_000} {
			t.Run(fmt.Sprint(loss, sizeBytes), func(t *testing.T) {
				w := newTestNetwork(t)
				w.link.Loss, w.filter = loss, func([]byte) bool { return w.random.Float64() >= loss }
				data := w.makeData(sizeBytes)
				original := bytes.Clone(data)
				stream, received := w.startStream(source, relay, WrapBlob(data), 0)
				w.runUntil(time.Minute, stream.IsDelivered)
				require.Equal(t, original, received.GetData())
				require.Equal(t, original, data)
			})
		}
	}
}

func TestRelayForwardsInOrderWhileItReceives(t *testing.T) {
	w := newTestNetwork(t)
	data := w.makeData(400_000)
	_, relayed := w.startStream(source, relay, WrapBlob(data), 0)
	_, received := w.startStream(relay, sink, relayed, 0)
	duration := w.runUntil(time.Second, func() bool {
		require.Less(t, len(data)-received.GetPrefixBytes(), received.GetMissingBytes()+1)
		return received.IsComplete()
	})
	require.Equal(t, data, received.GetData())
	require.Less(t, duration, getAirtime(len(data))*102/100+4*linkDelay)
	require.Zero(t, w.counters["transfer_repaired_chunks"])
}

func TestParityRestoresTheLastChunksWithoutARoundTrip(t *testing.T) {
	const chunkCount = 100
	for _, isDisabled := range []bool{false, true} {
		w, sentCount := newTestNetwork(t), 0
		w.link.Loss, w.getNode(source).DisableParity = 0.1, isDisabled
		w.filter = func(payload []byte) bool {
			if payload[0] == typeChunk || payload[0] == typeParity {
				sentCount++
			}
			return payload[0] > typeChunk && payload[0] != typeParity || !slices.Contains([]int{chunkCount - 5, chunkCount, chunkCount + 1}, sentCount)
		}
		data := w.makeData(chunkCount*chunkBytes - 600)
		_, received := w.startStream(source, relay, WrapBlob(data), 0)
		duration := w.runUntil(time.Second, received.IsComplete)
		require.Equal(t, data, received.GetData())
		require.Equal(t, isDisabled, duration > getAirtime(len(data))+3*linkDelay)
		require.Equal(t, isDisabled, w.counters["transfer_recovered_chunks"] == 0)
	}
}

func TestEarlierDueTimeOvertakesOnALinkAndOnARadio(t *testing.T) {
	for _, destination := range []mesh.NodeID{relay, sink} {
		w := newTestNetwork(t)
		_, later := w.startStream(source, relay, WrapBlob(w.makeData(1_000_000)), time.Minute)
		w.runFor(50 * time.Millisecond)
		_, earlier := w.startStream(source, destination, WrapBlob(w.makeData(100_000)), time.Second)
		require.Less(t, w.runUntil(time.Second, earlier.IsComplete), getAirtime(100_000)+2*backlogTime+4*linkDelay)
		require.False(t, later.IsComplete())
		w.runUntil(time.Second, later.IsComplete)
	}
}

func TestChunksThatPrecedeAcceptAreKept(t *testing.T) {
	w := newTestNetwork(t)
	data := w.makeData(20 * chunkBytes)
	stream := w.getNode(source).Manager.Send(relay, WrapBlob(data), 0)
	w.runFor(40 * time.Millisecond)
	received := NewBlob(len(data), func() {})
	w.getNode(relay).Accept(source, stream.ID, received)
	w.runUntil(4*linkDelay, stream.IsDelivered)
	require.Equal(t, data, received.GetData())
}

func TestStreamThatWaitsForItsGrantQueuesLittleAndIsNotRepaired(t *testing.T) {
	w, sentCount := newTestNetwork(t), 0
	w.link.GrantedBytesPerSecond = linkRate / 100
	w.filter = func(payload []byte) bool {
		if payload[0] == typeChunk {
			sentCount++
		}
		return true
	}
	stream, _ := w.startStream(source, relay, WrapBlob(w.makeData(20*chunkBytes)), 0)
	w.runFor(10 * time.Millisecond)
	require.LessOrEqual(t, sentCount, minBacklogBytes/chunkBytes+1)
	w.runUntil(time.Minute, func() bool {
		require.LessOrEqual(t, w.now-stream.GetHeardAt(), 2*statusInterval+4*linkDelay)
		return stream.IsDelivered()
	})
	require.Equal(t, 20, sentCount)
}

func TestSecondDestinationWaitsForTheFirst(t *testing.T) {
	w := newTestNetwork(t)
	data := w.makeData(100_000)
	first, firstCopy := w.startStream(source, relay, WrapBlob(data), 0)
	second, secondCopy := w.getNode(source).SendAgain(first, sink), NewBlob(len(data), func() {})
	w.getNode(sink).Accept(source, first.ID, secondCopy)
	require.Less(t, w.runUntil(time.Second, firstCopy.IsComplete), getAirtime(len(data))+3*linkDelay)
	w.runUntil(time.Second, second.IsDelivered)
	require.Equal(t, data, secondCopy.GetData())
}

func FuzzHandleDatagram(f *testing.F) {
	f.Add([]byte{typeChunk, 7, 0, 0, 0, 2, 1, 2, 3})
	f.Add([]byte{typeProbe, 7, 0, 0, 0, 1})
	f.Add([]byte{typeStatus, 7, 0, 0, 0, 1, 0, 0xff})
	f.Add(append([]byte{typeParity, 7, 0, 0, 0, maxParityCount + 3}, make([]byte, chunkBytes)...))
	f.Fuzz(func(t *testing.T, payload []byte) {
		w := newTestNetwork(t)
		n := w.getNode(relay)
		n.Accept(source, 7, NewBlob(2*chunkBytes+3, func() {}))
		n.Manager.Send(source, WrapBlob(make([]byte, 3*chunkBytes)), 0).ID = 7
		n.handler(mesh.Peer{ID: source}, payload)
		w.runFor(statusInterval)
		require.LessOrEqual(t, len(n.early), maxEarlyChunks)
	})
}

// The link has taken all chunks at its old rate, and needs 20 s for them.
func TestLinkThatBecomesSlowCarriesFewRepairsAndProbes(t *testing.T) {
	const chunkCount = 400
	w, counts := newTestNetwork(t), map[byte]int{}
	w.filter = func(payload []byte) bool {
		counts[payload[0]]++
		return true
	}
	w.link.GrantedBytesPerSecond, w.link.RoundTrip = chunkCount*chunkBytes/20, time.Minute
	stream, _ := w.startStream(source, relay, WrapBlob(w.makeData(chunkCount*chunkBytes)), 0)
	w.runFor(10 * time.Millisecond)
	require.Equal(t, chunkCount, counts[typeChunk])
	w.link.BytesPerSecond, w.link.RoundTrip = w.link.GrantedBytesPerSecond, 2*linkDelay
	w.runUntil(time.Minute, stream.IsDelivered)
	require.Less(t, int(w.counters["transfer_repaired_chunks"]), chunkCount/4)
	require.Less(t, counts[typeProbe], 50)
}
