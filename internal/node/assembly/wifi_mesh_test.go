package assembly

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/net/radio"
)

func TestWindowOfCopiesShrinksOnlyAboveACrowd(t *testing.T) {
	for cellWeight, expected := range map[float64]radio.ContentionWindow{0: {Min: 127, Max: 255}, 1.3: {Min: 127, Max: 255}, 2: {Min: 63, Max: 127}, 50: {Min: 31, Max: 63}} {
		require.Equal(t, expected, divideWindow(radio.ContentionWindow{Min: 127, Max: 255}, cellWeight), cellWeight)
	}
}
