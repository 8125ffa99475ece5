package link

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRoundTripStaysPositiveUnderAnySamplesAndOffsets(t *testing.T) {
	random, e := rand.New(rand.NewPCG(*seed, 0)), newRoundTripEstimator()
	var now time.Duration
	for range 20_000 {
		now += time.Duration(random.Int64N(int64(time.Second)))
		offset := uint16(random.IntN(4000))
		e.observeOffset(now, offset)
		if random.IntN(2) == 0 {
			e.addSample(now, time.Duration(random.ExpFloat64()*float64(50*millisecond)), random.IntN(2) == 0, offset, time.Duration(random.IntN(500))*millisecond)
		}
		require.Positive(t, min(e.getMean(), e.getBase()))
	}
}
