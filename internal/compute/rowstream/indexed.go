package rowstream

import (
	"context"
	"slices"

	"github.com/vuhara/swarmnet/internal/base/wire"
)

// CompressIndexed codes a frame without loss, as the index of each pixel in the sorted list of the frame's samples,
// its palette. It is slower than Compress, and smaller, most of all for few or unevenly spaced samples.
//
// The first band begins with the palette and the weights of a contextModel. The rest of each band is one rANS code.
// Handhelds and drones store these streams, so any change to the model needs a new Encoding.
func CompressIndexed(ctx context.Context, pixels []uint16, width, height int) (*Source, error) {
	palette, indexes := buildPalette(pixels)
	weights := fitNeighborWeights(indexes, width, height)
	encoded := appendPalette(make(wire.Buffer, 0, min(len(pixels)/2, 1<<20)), palette)
	for _, weight := range weights {
		encoded = encoded.Int(int64(weight))
	}
	source := &Source{Layout: Layout{Width: width, Height: height, Encoding: Indexed}, Data: encoded}
	model := newContextModel(width, weights, len(palette))
	for band := range slices.Chunk(indexes, BandRows*width) {
		model.intervals = model.intervals[:0]
		for row := range slices.Chunk(band, width) {
			model.codeRow(row, nil)
		}
		source.Data = appendIntervals(source.Data, model.intervals)
		source.BandEnds = append(source.BandEnds, len(source.Data))
		if err := ctx.Err(); err != nil {
			return nil, err
		}
	}
	return source, nil
}

type indexedDecoder struct {
	width   int
	palette []uint16
	model   *contextModel
}

func (d *indexedDecoder) decodeBand(pixels []uint16, band []byte) error {
	reader := wire.NewReader(band)
	if d.model == nil {
		d.palette = readPalette(reader)
		var weights neighborWeights
		for index := range weights {
			weights[index] = int32(reader.Int())
		}
		d.model = newContextModel(d.width, weights, len(d.palette))
	}
	decoder := newRANSDecoder(reader.Rest())
	for row := range slices.Chunk(pixels, d.width) {
		d.model.codeRow(row, decoder)
	}
	if reader.Err() != nil || !decoder.isAtEnd() || int(slices.Max(pixels)) >= len(d.palette) {
		return errCorruptBand
	}
	for offset, index := range pixels {
		pixels[offset] = d.palette[index]
	}
	return nil
}
