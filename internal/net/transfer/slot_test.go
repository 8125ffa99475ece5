package transfer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/geo"
)

type fixedNavigator struct {
	geo.Navigator
	fix geo.Fix
}

func (n fixedNavigator) GetFix() geo.Fix { return n.fix }

func TestOnlyDistantSquaresShareASlot(t *testing.T) {
	positions := map[time.Duration]geo.Point{}
	for column := -slotGridSize / 2; column < slotGridSize/2; column++ {
		for row := -1; row < slotGridSize-1; row++ {
			position := geo.Point{X: float64(column) + 0.5, Y: float64(row) + 0.5}.Scale(slotSquareMetres)
			delay := getSlotDelay(position, time.Unix(1_800_000_000, 7e6))
			require.NotContains(t, positions, delay)
			require.Equal(t, delay, getSlotDelay(position.Add(geo.Point{X: slotGridSize * slotSquareMetres}), time.Unix(1_800_000_000, 7e6)))
			positions[delay] = position
		}
	}
}

func TestCopyWaitsForItsSlotOnlyOnABusyChannel(t *testing.T) {
	fix := geo.Fix{Valid: true, Position: geo.Point{X: 2.5 * slotSquareMetres}}
	for name, test := range map[string]struct {
		fix           geo.Fix
		freeShare     float64
		chunkCount    int
		expectsToWait bool
	}{
		"busy": {fix, 0.5, 10, true}, "idle": {fix, 0.9, 10, false}, "no fix": {geo.Fix{}, 0.5, 10, false}, "large": {fix, 0.5, maxSlottedChunkCount + 1, false},
	} {
		w := newSharedNetwork(t)
		w.link.GrantedBytesPerSecond, w.getNode(relay).Navigator = test.freeShare*linkRate, fixedNavigator{fix: test.fix}
		expected := time.Duration(0)
		if test.expectsToWait {
			expected = getSlotDelay(fix.Position, w.WallTime())
			require.Greater(t, expected, 2*slotDuration)
		}
		stream, received := w.startStream(relay, sink, WrapBlob(w.makeData(test.chunkCount*chunkBytes)), 0)
		require.InDelta(t, float64(expected), float64(w.runUntil(time.Second, func() bool { return stream.cursor > 0 })), float64(slotOpening), name)
		w.runUntil(time.Second, received.IsComplete)
	}
}
