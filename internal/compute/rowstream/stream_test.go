package rowstream

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func generatePixels(width, height int, getSample func(x, y int) uint16) []uint16 {
	pixels := make([]uint16, width*height)
	for index := range pixels {
		pixels[index] = getSample(index%width, index/width)
	}
	return pixels
}

func generateNoise(width, height int, sigma float64) []uint16 {
	random := rand.New(rand.NewPCG(1, 2))
	return generatePixels(width, height, func(x, y int) uint16 { return uint16(7000 + float64(x+y)/8 + sigma*random.NormFloat64()) })
}

func compressPixels(tb testing.TB, pixels []uint16, width int) *Source {
	source, err := Compress(tb.Context(), pixels, width, len(pixels)/width)
	require.NoError(tb, err)
	return source
}

func indexPixels(tb testing.TB, pixels []uint16, width int) *Source {
	source, err := CompressIndexed(tb.Context(), pixels, width, len(pixels)/width)
	require.NoError(tb, err)
	return source
}

// decodeWhileArriving reads every band from a stream whose later bytes are still garbage.
func decodeWhileArriving(tb testing.TB, stream []byte) (pixels []uint16) {
	growing := bytes.Repeat([]byte{0xa5}, len(stream))
	headerEnd, _ := GetHeaderEnd(stream)
	copy(growing, stream[:headerEnd])
	header, err := ParseHeader(growing)
	require.NoError(tb, err)
	rowCount := 0
	for _, frame := range header.Frames {
		reader := NewReader(Source{frame, growing})
		for _, end := range frame.BandEnds {
			require.Equal(tb, rowCount, header.GetArrivedRows(end-1))
			copy(growing, stream[:end])
			band, err := reader.ReadBand()
			require.NoError(tb, err)
			pixels, rowCount = append(pixels, band...), rowCount+len(band)/frame.Width
			require.Equal(tb, rowCount, header.GetArrivedRows(end))
		}
	}
	return pixels
}

func TestEveryFrameIsRestoredBandByBand(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	var sources []*Source
	var expected []uint16
	for _, getSample := range []func(x, y int) uint16{
		func(int, int) uint16 { return 65_535 },
		func(int, int) uint16 { return uint16(random.Uint32()) },
		func(x, y int) uint16 { return uint16((x + y) % 2 * 65_535) },
		func(x, y int) uint16 { return uint16(x*y%256) * 257 },
		func(int, int) uint16 { return 18_003 + 4*uint16(random.IntN(9)) },
		func(x, _ int) uint16 { return uint16(x/20*3000 + random.IntN(300)) },
	} {
		for _, size := range [][2]int{{1, 1}, {2, 40}, {50, 1}, {67, 33}, {maxSide, 17}} {
			pixels := generatePixels(size[0], size[1], getSample)
			order := []binary.ByteOrder{binary.LittleEndian, binary.BigEndian}[len(sources)/3%2]
			file, err := binary.Append([]byte("header"), order, pixels)
			require.NoError(t, err)
			sources = append(sources, compressPixels(t, pixels, size[0]), NewUncompressedSource(append(file, "trailer"...), len("header"), size[0], size[1], order))
			sources, expected = append(sources, indexPixels(t, pixels, size[0])), slices.Concat(expected, pixels, pixels, pixels)
		}
	}
	require.Equal(t, expected, decodeWhileArriving(t, Encode([]byte("metadata"), sources)))
}

func TestNoiseIsCodedNearItsEntropy(t *testing.T) {
	const entropyLimit = 2.334 // at a sigma of 28 counts
	ratio := 400_000 / float64(len(Encode(nil, []*Source{compressPixels(t, generateNoise(500, 400, 28), 500)})))
	require.Greater(t, ratio, 0.975*entropyLimit)
	require.Less(t, ratio, entropyLimit)
}

func FuzzReader(f *testing.F) {
	f.Add(Encode([]byte("{}"), []*Source{compressPixels(f, generateNoise(24, 20, 3), 24), compressPixels(f, generateNoise(8, 8, 900), 8)}))
	f.Add(Encode(nil, []*Source{indexPixels(f, generateNoise(24, 20, 3), 24), indexPixels(f, generateNoise(8, 8, 900), 8)}))
	f.Add(Encode(nil, []*Source{NewUncompressedSource(make([]byte, 128), 0, 8, 8, binary.BigEndian)}))
	f.Fuzz(func(t *testing.T, stream []byte) {
		header, err := ParseHeader(stream)
		if err != nil || header.RowCount > 256 {
			return
		}
		require.Equal(t, header.RowCount, header.GetArrivedRows(len(stream)))
		for _, frame := range header.Frames {
			for reader, band := NewReader(Source{frame, stream}), 0; band < len(frame.BandEnds) && err == nil; band++ {
				_, err = reader.ReadBand()
			}
		}
	})
}

func FuzzRoundTrip(f *testing.F) {
	f.Add(bytes.Repeat([]byte("thermal!!"), 90), uint8(9))
	f.Fuzz(func(t *testing.T, data []byte, width uint8) {
		if width == 0 || len(data) < 2*int(width) || len(data) > 2*maxSide {
			return
		}
		pixels := make([]uint16, len(data)/2/int(width)*int(width))
		ReadSamples(pixels, data, binary.LittleEndian)
		require.Equal(t, pixels, decodeWhileArriving(t, Encode(nil, []*Source{compressPixels(t, pixels, int(width))})))
		require.Equal(t, pixels, decodeWhileArriving(t, Encode(nil, []*Source{indexPixels(t, pixels, int(width))})))
	})
}

func BenchmarkCodec(b *testing.B) {
	pixels := generateNoise(500, 400, 28)
	for name, encode := range map[string]func(testing.TB, []uint16, int) *Source{"predictive": compressPixels, "indexed": indexPixels} {
		source := encode(b, pixels, 500)
		b.Run(name+"/encode", func(b *testing.B) {
			for b.Loop() {
				encode(b, pixels, 500)
			}
			b.ReportMetric(400_000/float64(len(source.Data)), "ratio")
		})
		b.Run(name+"/decode", func(b *testing.B) {
			for b.Loop() {
				require.NoError(b, readAllBands(*source))
			}
		})
	}
}
