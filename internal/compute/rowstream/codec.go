package rowstream

import (
	"bytes"
	"context"
	"errors"
	"sync"

	"github.com/klauspost/compress/huff0"

	"github.com/vuhara/swarmnet/internal/base/wire"
)

// The Predictive encoding. The first band begins with the parameters: the step and remainder that all
// samples share, the first level, and the predictor's weights. A level is a sample divided by the
// step. Each band then has three Huffman-coded planes: its residuals limited to escapeSymbol, and the
// low and high bytes of each excess.
const escapeSymbol = 255

// The forms of a plane.
const (
	planeVerbatim = iota
	planeConstant
	planeHuffman
)

var scratchPool = sync.Pool{New: func() any { return &huff0.Scratch{Reuse: huff0.ReusePolicyNone} }}

// Compress codes a frame without loss.
func Compress(ctx context.Context, pixels []uint16, width, height int) (*Source, error) {
	step := findStep(pixels)
	weights := fitWeights(pixels, width, height, step)
	encoded := make(wire.Buffer, 0, min(len(pixels), 1<<20)).Size(int(step)).Size(int(pixels[0] % step)).Size(int(pixels[0] / step))
	for _, weight := range weights {
		encoded = encoded.Int(int64(weight))
	}
	scratch := scratchPool.Get().(*huff0.Scratch)
	defer scratchPool.Put(scratch)

	source := &Source{Layout: Layout{Width: width, Height: height, Encoding: Predictive}}
	model, reciprocal := newPredictor(width, weights, pixels[0]/step), getReciprocal(step)
	levels, residuals, symbols := make([]uint16, width), make([]uint16, width), make([]byte, BandRows*width)
	var lowBytes, highBytes []byte
	for top := 0; top < height; top += BandRows {
		rowCount := min(BandRows, height-top)
		lowBytes, highBytes = lowBytes[:0], highBytes[:0]
		for y := range rowCount {
			row, rowSymbols := pixels[(top+y)*width:][:width], symbols[y*width:][:width]
			if step > 1 {
				for x, sample := range row {
					levels[x] = uint16(uint64(sample) * reciprocal >> 32)
				}
				row = levels
			}
			model.computeResiduals(residuals, row)
			for x, residual := range residuals {
				rowSymbols[x] = byte(residual)
				if residual >= escapeSymbol {
					rowSymbols[x] = escapeSymbol
					lowBytes, highBytes = append(lowBytes, byte(residual-escapeSymbol)), append(highBytes, byte((residual-escapeSymbol)>>8))
				}
			}
		}
		for _, plane := range [][]byte{symbols[:rowCount*width], lowBytes, highBytes} {
			encoded = appendPlane(encoded, plane, scratch)
		}
		source.BandEnds = append(source.BandEnds, len(encoded))
		if err := ctx.Err(); err != nil {
			return nil, err
		}
	}
	source.Data = encoded
	return source, nil
}

// getReciprocal returns the factor that, with a right shift by 32, divides a 16-bit value by step.
func getReciprocal(step uint16) uint64 { return 1<<32/uint64(step) + 1 }

// findStep returns the greatest common divisor of the samples' differences, or 1 if there is none. It
// is 257 for an 8-bit picture, and 4 for the 14-bit counts of many DJI cameras.
func findStep(pixels []uint16) uint16 {
	var step uint16
	var reciprocal uint64
	for _, sample := range pixels {
		difference := max(sample, pixels[0]) - min(sample, pixels[0])
		if uint16(uint64(difference)*reciprocal>>32)*step == difference {
			continue
		}
		for difference != 0 {
			step, difference = difference, step%difference
		}
		reciprocal = getReciprocal(step)
		if step == 1 {
			break
		}
	}
	return max(step, 1)
}

func appendPlane(encoded wire.Buffer, plane []byte, scratch *huff0.Scratch) wire.Buffer {
	if len(plane) == 0 {
		return encoded
	}
	compressed, _, err := huff0.Compress4X(plane, scratch)
	switch {
	case err == nil:
		return encoded.Byte(planeHuffman).Bytes(compressed)
	case errors.Is(err, huff0.ErrUseRLE):
		return encoded.Byte(planeConstant).Byte(plane[0])
	}
	return append(encoded.Byte(planeVerbatim), plane...)
}

type predictiveDecoder struct {
	width           int
	step, remainder uint16
	model           *predictor
	planes          [3][]byte
	scratch         *huff0.Scratch
}

func (d *predictiveDecoder) decodeBand(pixels []uint16, band []byte) error {
	reader := wire.NewReader(band)
	if d.model == nil {
		d.step, d.remainder = uint16(reader.Size()), uint16(reader.Size())
		firstLevel := uint16(reader.Size())
		var weights [featureCount]int32
		for index := range weights {
			weights[index] = int32(reader.Int())
		}
		d.model = newPredictor(d.width, weights, firstLevel)
	}
	symbols := d.readPlane(reader, 0, len(pixels))
	escapeCount := bytes.Count(symbols, []byte{escapeSymbol})
	lowBytes, highBytes := d.readPlane(reader, 1, escapeCount), d.readPlane(reader, 2, escapeCount)
	if reader.Err() != nil || reader.More() {
		return errCorruptBand
	}
	for index, symbol := range symbols {
		pixels[index] = uint16(symbol)
		if symbol == escapeSymbol {
			pixels[index] += uint16(lowBytes[0]) | uint16(highBytes[0])<<8
			lowBytes, highBytes = lowBytes[1:], highBytes[1:]
		}
	}
	for start := 0; start < len(pixels); start += d.width {
		d.model.restoreRow(pixels[start:][:d.width])
	}
	for index := 0; d.step > 1 && index < len(pixels); index++ {
		pixels[index] = pixels[index]*d.step + d.remainder
	}
	return nil
}

// readPlane returns length bytes, or fails reader.
func (d *predictiveDecoder) readPlane(reader *wire.Reader, planeIndex, length int) []byte {
	if length == 0 {
		return nil
	}
	switch reader.Byte() {
	case planeVerbatim:
		return reader.Raw(length)
	case planeConstant:
		return bytes.Repeat([]byte{reader.Byte()}, length)
	case planeHuffman:
		scratch, streams, err := huff0.ReadTable(reader.Bytes(), d.scratch)
		if err != nil {
			break
		}
		d.scratch = scratch
		if cap(d.planes[planeIndex]) < length {
			d.planes[planeIndex] = make([]byte, length)
		}
		if plane, err := scratch.Decoder().Decompress4X(d.planes[planeIndex][:0:length], streams); err == nil && len(plane) == length {
			return plane
		}
	}
	reader.Fail()
	return nil
}
