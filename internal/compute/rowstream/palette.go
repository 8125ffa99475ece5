package rowstream

import (
	"context"

	"github.com/vuhara/swarmnet/internal/base/wire"
)

// CompressIndexed codes a frame with few distinct samples without loss. The first band begins with their sorted list, the palette,
// and each pixel is coded as its index in it.
func CompressIndexed(ctx context.Context, pixels []uint16, width, height int) (*Source, error) {
	palette, indexes := buildPalette(pixels)
	source, err := Compress(ctx, indexes, width, height)
	if err != nil {
		return nil, err
	}
	prefix := appendPalette(nil, palette)
	source.Encoding, source.Data = Indexed, append(prefix, source.Data...)
	for band := range source.BandEnds {
		source.BandEnds[band] += len(prefix)
	}
	return source, nil
}

// buildPalette returns the distinct samples in ascending order, and the index of each pixel among them.
func buildPalette(pixels []uint16) (palette, indexes []uint16) {
	indexBySample := new([1 << 16]uint16)
	for _, sample := range pixels {
		indexBySample[sample] = 1
	}
	for sample, count := range indexBySample {
		if count > 0 {
			indexBySample[sample], palette = uint16(len(palette)), append(palette, uint16(sample))
		}
	}
	indexes = make([]uint16, len(pixels))
	for offset, sample := range pixels {
		indexes[offset] = indexBySample[sample]
	}
	return palette, indexes
}

func appendPalette(encoded wire.Buffer, palette []uint16) wire.Buffer {
	encoded = encoded.Size(len(palette))
	previous := uint16(0)
	for _, sample := range palette {
		encoded, previous = encoded.Size(int(sample-previous)), sample
	}
	return encoded
}

func readPalette(reader *wire.Reader) (palette []uint16) {
	sample := uint16(0)
	for range reader.Count(1 << 16) {
		sample += uint16(reader.Size())
		palette = append(palette, sample)
	}
	return palette
}

type indexedDecoder struct {
	palette []uint16
	indexes predictiveDecoder
}

func (d *indexedDecoder) decodeBand(pixels []uint16, band []byte) error {
	if d.palette == nil {
		reader := wire.NewReader(band)
		d.palette = readPalette(reader)
		band = reader.Rest()
	}
	if err := d.indexes.decodeBand(pixels, band); err != nil {
		return err
	}
	for offset, index := range pixels {
		if int(index) >= len(d.palette) {
			return errCorruptBand
		}
		pixels[offset] = d.palette[index]
	}
	return nil
}
