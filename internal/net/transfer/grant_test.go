package transfer

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

// newSharedNetwork returns a network whose channel has a survey.
func newSharedNetwork(t *testing.T) *testNetwork {
	w := newTestNetwork(t)
	w.channel.ID = 1
	return w
}

// startGrantedStream is startStream for an upload from source to relay that sends in turn.
func (w *testNetwork) startGrantedStream(data []byte, dueAt time.Duration) (*Outgoing, *Blob) {
	stream, received := w.startStream(source, relay, WrapBlob(data), dueAt)
	stream.AwaitGrant()
	w.getNode(relay).GrantInTurn(source, stream.ID, dueAt)
	return stream, received
}

// waitForTurn returns the time until relay may begin an upload, or timeout.
func (w *testNetwork) waitForTurn(timeout time.Duration) time.Duration {
	end := w.now + timeout
	return w.runUntil(mesh.Never, func() bool { return w.now >= end || w.getNode(relay).TakeTurn(source, 0) })
}

func TestUploadSendsNothingBeforeItsGrant(t *testing.T) {
	w, sentCount := newSharedNetwork(t), 0
	w.filter = func([]byte) bool { sentCount++; return true }
	stream := w.getNode(source).Manager.Send(relay, WrapBlob(w.makeData(100_000)), 0)
	stream.AwaitGrant()
	w.runFor(time.Second)
	require.Zero(t, sentCount)
	w.getNode(relay).Accept(source, stream.ID, NewBlob(100_000, func() {})) // without GrantInTurn, a status grants all
	w.runUntil(time.Second, stream.IsDelivered)
}

func TestGrantedBlobOfAnySizeArrivesWholeUnderLoss(t *testing.T) {
	for _, loss := range []float64{0, 0.05, 0.4} {
		for _, sizeBytes := range []int{1, grantChunkCount * chunkBytes, grantChunkCount*chunkBytes + 1, 1_500_000} {
			t.Run(fmt.Sprint(loss, sizeBytes), func(t *testing.T) {
				w := newSharedNetwork(t)
				w.link.Loss, w.filter = loss, func([]byte) bool { return w.random.Float64() >= loss }
				data := w.makeData(sizeBytes)
				stream, received := w.startGrantedStream(data, 0)
				w.runUntil(2*time.Minute, stream.IsDelivered)
				require.Equal(t, data, received.GetData())
				require.Zero(t, w.counters["transfer_parity_chunks"])
			})
		}
	}
}

func TestBusyChannelPostponesATurn(t *testing.T) {
	w := newSharedNetwork(t)
	require.Less(t, w.waitForTurn(time.Second), 4*senseInterval)
	w.busyShare = 1
	require.Equal(t, time.Second, w.waitForTurn(time.Second))
	w.busyShare = 0
	require.Less(t, w.waitForTurn(time.Second), 20*senseInterval)
}

func TestNextUploadBeginsShortlyBeforeThePreviousEnds(t *testing.T) {
	const chunkCount = 200
	w := newSharedNetwork(t)
	_, first := w.startGrantedStream(w.makeData(chunkCount*chunkBytes), 0)
	w.waitForTurn(time.Second)
	require.GreaterOrEqual(t, first.GetPrefixBytes(), (chunkCount-overlapChunkCount)*chunkBytes)
	require.LessOrEqual(t, w.runUntil(time.Second, first.IsComplete), 4*senseInterval)
}

func TestPausedUploadLetsASecondBegin(t *testing.T) {
	w := newSharedNetwork(t)
	w.filter = func(payload []byte) bool { return payload[0] != typeChunk }
	w.startGrantedStream(w.makeData(100_000), time.Second)
	require.InDelta(t, float64(maxChunkPause), float64(w.waitForTurn(time.Second)), float64(4*senseInterval))
}

func TestSilentSendersKeepTheirTurnsOnlyForTheGrantTimeout(t *testing.T) {
	w := newSharedNetwork(t)
	w.filter = func(payload []byte) bool { return payload[0] != typeChunk }
	for range maxGrantedStreams {
		w.startGrantedStream(w.makeData(100_000), time.Second)
	}
	require.InDelta(t, float64(grantTimeout), float64(w.waitForTurn(time.Second)), float64(4*senseInterval))
}

func TestLargeUploadYieldsBetweenItsGrants(t *testing.T) {
	w := newSharedNetwork(t)
	_, large := w.startGrantedStream(w.makeData(4*grantChunkCount*chunkBytes), time.Minute)
	w.busyShare = 1 // another drone's upload has taken the channel
	w.runFor(time.Second)
	require.Equal(t, grantChunkCount*chunkBytes, large.GetPrefixBytes())
	w.busyShare = 0
	w.runUntil(2*time.Second, large.IsComplete)
	require.InEpsilon(t, linkRate, w.getNode(relay).GetUploadRate(), 0.15)
}

func TestRelayForwardsInBurstsOnASharedChannel(t *testing.T) {
	const chunkCount = 2*burstChunkCount + 10
	w := newSharedNetwork(t)
	_, relayed := w.startGrantedStream(w.makeData(chunkCount*chunkBytes), 0)
	forwarded, received := w.startStream(relay, sink, relayed, 0)
	burstTimes := map[time.Duration]bool{}
	w.runUntil(time.Second, func() bool {
		burstTimes[forwarded.chunkAt] = true
		return received.IsComplete()
	})
	require.LessOrEqual(t, len(burstTimes), 5)
}
