package message

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
)

// Each message goes to a random set of recipients, and the messages are taken in a random order.
func TestSpansOfTakenMessagesNameNoOtherMessage(t *testing.T) {
	for seed := range uint64(40) {
		random, ends := rand.New(rand.NewPCG(seed, 1)), streamEnds{}
		recipientCount, observed := 2+random.IntN(2*maxSpanExceptions), mesh.HandheldID(0)
		var stream []span
		for sequence := uint64(1); sequence < 200; sequence++ {
			var recipients []mesh.NodeID
			for _, index := range random.Perm(recipientCount)[:1+random.IntN(recipientCount)] {
				recipients = append(recipients, mesh.HandheldID(index))
			}
			starts := ends.appendMessage(ID{Sequence: sequence}, recipients)
			starts = readSpanStarts(wire.NewReader(starts.appendTo(nil, sequence)), sequence)
			if slices.Contains(recipients, observed) {
				stream = append(stream, span{starts.getStart(observed), sequence})
			}
		}
		random.Shuffle(len(stream), func(a, b int) { stream[a], stream[b] = stream[b], stream[a] })
		var taken spanSet
		for takenIndex, added := range stream {
			taken = readSpanSet(wire.NewReader(taken.addSpan(added).appendTo(nil)))
			for index, other := range stream {
				require.Equal(t, index <= takenIndex, taken.contains(other.last), "seed %d", seed)
			}
		}
		if recipientCount <= maxSpanExceptions {
			require.Len(t, taken, 1, "seed %d", seed)
		}
	}
}

func TestMarksNameOnlyTheMessagesOfTheirReceipts(t *testing.T) {
	f := newMarkFixture()
	stream, _ := buildMark(0, 0)
	listDelivered := func() (sequences []uint64) {
		for sequence := uint64(1); sequence < 10; sequence++ {
			if f.isDelivered(ID{stream.sender, sequence}, stream.recipient) {
				sequences = append(sequences, sequence)
			}
		}
		return sequences
	}
	f.raiseMark(stream, span{4, 6})
	f.raiseMark(stream, span{0, 2})
	f.syncAndRestart()
	require.Equal(t, []uint64{1, 2, 5, 6}, listDelivered())
	f.raiseMark(stream, span{2, 4})
	require.Equal(t, []span{{0, 6}}, slices.Collect(f.selectSpans(stream)))
}
