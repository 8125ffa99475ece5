package rowstream

import (
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func readAllBands(source Source) error {
	reader := NewReader(source)
	for range source.BandEnds {
		if _, err := reader.ReadBand(); err != nil {
			return err
		}
	}
	return nil
}

func TestIndexedNoiseIsCodedNearItsEntropyInEachRegion(t *testing.T) {
	const width, height = 400, 400
	random, sigmas := rand.New(rand.NewPCG(5, 6)), []float64{2, 16}
	entropyBytes := 0.0
	pixels := generatePixels(width, height, func(x, _ int) uint16 {
		sigma := sigmas[2*x/width]
		entropyBytes += math.Log2(2*math.Pi*math.E*(sigma*sigma+1.0/12)) / 2 / 8
		level := int(math.Round(100 + sigma*random.NormFloat64()))
		return uint16(level * level) // uneven gaps
	})
	require.InEpsilon(t, entropyBytes, len(indexPixels(t, pixels, width).Data), 0.04)
}

func TestDamagedIndexedStreamIsRefusedWithoutAPanic(t *testing.T) {
	random, original := rand.New(rand.NewPCG(7, 8)), indexPixels(t, generateNoise(40, 40, 3), 40)
	refusedCount := 0
	for range 500 {
		damaged := Source{original.Layout, slices.Clone(original.Data)}
		damaged.Data[random.IntN(len(damaged.Data))] ^= byte(1 + random.IntN(255))
		if readAllBands(damaged) != nil {
			refusedCount++
		}
	}
	require.Greater(t, refusedCount, 450, "only the pixels' checksum reveals a changed palette")
	for end := range original.BandEnds[0] {
		require.Error(t, readAllBands(Source{Layout{Width: 40, Height: BandRows, Encoding: Indexed, BandEnds: []int{end}}, original.Data}), "first %d bytes", end)
	}
}

// generateStoredPixels has flat, textured and extreme regions, and uses only integers.
func generateStoredPixels() []uint16 {
	random := rand.NewPCG(9, 10)
	return generatePixels(120, 100, func(x, y int) uint16 {
		return uint16(x*y/64) + uint16(random.Uint64()%[]uint64{1, 3, 3, 3, 3, 3, 3, 40}[x/15]) + uint16(x*y%97/96*30_000)
	})
}

// A job that a node has stored must still run after an upgrade, on every processor.
func TestStoredIndexedStreamStillDecodes(t *testing.T) {
	stream, err := os.ReadFile("testdata/indexed.rows")
	require.NoError(t, err)
	require.Equal(t, generateStoredPixels(), decodeWhileArriving(t, stream))
}
