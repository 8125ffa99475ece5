package rowstream

import "github.com/vuhara/swarmnet/internal/base/wire"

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
