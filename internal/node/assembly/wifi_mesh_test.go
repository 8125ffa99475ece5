package assembly

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/radio"
)

func TestWindowOfCopiesHalvesWithEachPriority(t *testing.T) {
	for copyPriority, expected := range map[int]radio.ContentionWindow{0: {Min: 127, Max: 255}, 1: {Min: 63, Max: 127}, mesh.MaxCopyPriority: {Min: 15, Max: 31}} {
		require.Equal(t, expected, divideWindow(radio.ContentionWindow{Min: 127, Max: 255}, copyPriority), copyPriority)
	}
}
