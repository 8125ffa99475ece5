package assembly

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/radio"
	"github.com/vuhara/swarmnet/internal/net/route"
)

func TestWindowOfCopiesHalvesWithEachPriority(t *testing.T) {
	for copyPriority, expected := range map[int]radio.ContentionWindow{0: {Min: 127, Max: 255}, 1: {Min: 63, Max: 127}, mesh.MaxCopyPriority: {Min: 15, Max: 31}} {
		require.Equal(t, expected, divideWindow(radio.ContentionWindow{Min: 127, Max: 255}, copyPriority), copyPriority)
	}
}

func TestWindowOfBatchesNarrowsWithTheBacklogOfACrowdedWideMesh(t *testing.T) {
	for _, c := range []struct {
		widthMHz, heardCount int
		backlogBytes         float64
		divisor              uint16
	}{{80, 100, 20_000, 1}, {80, 100, 35_000, 2}, {80, 100, 500_000, 4}, {80, 24, 500_000, 1}, {20, 100, 500_000, 1}} {
		r := &meshRadio{channel: radio.ChannelInfo{Number: 149, MaxWidthMHz: c.widthMHz}}
		expected := r.getSettings(route.MeshSurroundings{HeardCount: c.heardCount})
		window := &expected.Windows[radio.CategoryBestEffort]
		window.Min, window.Max = window.Min/c.divisor, window.Max/c.divisor
		require.Equal(t, expected, r.getSettings(route.MeshSurroundings{HeardCount: c.heardCount, BacklogBytes: c.backlogBytes}), "%+v", c)
	}
}
