package virtual

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestContentBehavesLikeASliceAndItsClonesAreIndependent(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	// drawPosition favors the edges of blocks.
	drawPosition := func() int {
		return random.IntN(4)*blockBytes + []int{0, 1, blockBytes - 1, random.IntN(blockBytes)}[random.IntN(4)]
	}
	var actual, clone content
	var expected, expectedClone []byte
	for range 1000 {
		offset, data := drawPosition(), bytes.Repeat([]byte{byte(random.Uint32()), 7}, 2*blockBytes)[:drawPosition()]
		switch random.IntN(8) {
		case 0:
			actual.truncate(offset)
			expected = expected[:min(offset, len(expected))]
		case 1:
			clone, expectedClone = actual.clone(), bytes.Clone(expected)
		case 2:
			actual.readAt(data, offset)
			padded := append(bytes.Clone(expected), make([]byte, offset+len(data))...)
			require.True(t, bytes.Equal(padded[offset:][:len(data)], data), "%d bytes at offset %d", len(data), offset)
		default:
			actual.writeAt(data, offset)
			expected = append(expected, make([]byte, max(0, offset+len(data)-len(expected)))...)
			copy(expected[offset:], data)
		}
		require.True(t, bytes.Equal(expected, actual.readAll()))
		require.True(t, bytes.Equal(expectedClone, clone.readAll()))
	}
}
