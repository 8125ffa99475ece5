package thermal

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/klauspost/compress/zlib"
	"golang.org/x/image/ccitt"
	"golang.org/x/image/tiff/lzw"
)

const (
	compressionNone       = 1
	compressionGroup3     = 3
	compressionGroup4     = 4
	compressionLZW        = 5
	compressionDeflate    = 8
	compressionPackBits   = 32773
	compressionOldDeflate = 32946

	predictorNone       = 1
	predictorHorizontal = 2
	predictorFloat      = 3 // TIFF Technical Note 3

	// maxTileOverhang is how much wider than its page a tile may be. Writers pad small pages to tiles of up to this side.
	maxTileOverhang = 1024
	// minBlockBytes is what a block counts for at least, which bounds the decompressors that a file can start.
	minBlockBytes = 16
)

// blockLayout locates a page's strips or tiles, in row-major order.
type blockLayout struct {
	blockWidth, blockHeight int
	offsets, byteCounts     []uint32
}

// blockBudget is what the remaining pages may decompress. Blocks can overlap in the file and tiles
// have padding, so neither the file's size nor the pages' bounds the work.
type blockBudget struct{ byteCount, pixelCount int }

func divideRoundingUp(dividend, divisor int) int { return (dividend + divisor - 1) / divisor }

func (p *tiffPage) readBlockLayout(budget *blockBudget) error {
	offsetTag, countTag := uint16(tagStripOffsets), uint16(tagStripByteCounts)
	p.blockWidth, p.blockHeight = p.width, int(p.getValue(tagRowsPerStrip, 0))
	if p.blockHeight == 0 {
		p.blockHeight = p.height
	}
	if tileWidth := p.getValue(tagTileWidth, 0); tileWidth != 0 {
		offsetTag, countTag = tagTileOffsets, tagTileByteCounts
		p.blockWidth, p.blockHeight = int(tileWidth), int(p.getValue(tagTileLength, 0))
		if min(p.blockWidth, p.blockHeight) < MinSide || p.blockWidth > p.width+maxTileOverhang {
			return fmt.Errorf("TIFF tiles of %dx%d pixels do not suit a page of %dx%d", p.blockWidth, p.blockHeight, p.width, p.height)
		}
	}
	blockCount := divideRoundingUp(p.width, p.blockWidth) * divideRoundingUp(p.height, p.blockHeight)
	p.offsets, p.byteCounts = p.getValues(offsetTag, blockCount), p.getValues(countTag, blockCount)
	if len(p.offsets) < blockCount || len(p.byteCounts) < blockCount {
		return fmt.Errorf("truncated or corrupt TIFF: it locates fewer than its %d strips or tiles", blockCount)
	}
	for index, offset := range p.offsets {
		p.offsets[index] = min(offset, uint32(len(p.file)))
		p.byteCounts[index] = min(p.byteCounts[index], uint32(len(p.file))-p.offsets[index])
		budget.byteCount -= max(int(p.byteCounts[index]), minBlockBytes)
	}
	budget.pixelCount -= divideRoundingUp(p.width, p.blockWidth) * p.blockWidth * p.height
	if min(budget.byteCount, budget.pixelCount) < 0 {
		return fmt.Errorf("corrupt or too large TIFF: its strips and tiles claim over %d bytes or %d pixels", 2*len(p.file), 2*MaxTotalPixelCount)
	}
	return nil
}

func (p *tiffPage) isFax() bool {
	return p.compression == compressionGroup3 || p.compression == compressionGroup4
}

// findPlainSamples returns the offset of the page's samples if they are one run of uncompressed 16-bit counts.
func (p *tiffPage) findPlainSamples() (start int, isPlain bool) {
	if p.format != (sampleFormat{sampleUnsigned, 16}) || p.channelCount != 1 || p.photometric != photometricBlackIsZero ||
		p.compression > compressionNone || p.predictor > predictorNone || p.blockWidth != p.width {
		return 0, false
	}
	start = int(p.offsets[0])
	for index, offset := range p.offsets {
		if int(offset) != start+2*index*p.blockHeight*p.width || int(p.byteCounts[index]) < 2*min(p.blockHeight, p.height-index*p.blockHeight)*p.width {
			return 0, false
		}
	}
	return start, true
}

// readRows passes each row of each block to visit, without its padding. It holds one row at a time.
// The bits above a sample's size are undefined.
func (p *tiffPage) readRows(ctx context.Context, visit func(left, y int, samples []uint64)) error {
	samples := make([]uint64, p.blockWidth*p.channelCount)
	row := make([]byte, divideRoundingUp(len(samples)*int(p.format.bitCount), 8))
	columnCount := divideRoundingUp(p.width, p.blockWidth)
	var reader io.Reader
	for index, offset := range p.offsets {
		left, top := index%columnCount*p.blockWidth, index/columnCount*p.blockHeight
		rowCount := min(p.blockHeight, p.height-top)
		var err error
		reader, err = p.openBlock(p.file[offset:][:p.byteCounts[index]], rowCount, reader)
		if err != nil {
			return err
		}
		for y := top; y < top+rowCount; y++ {
			if _, err := io.ReadFull(reader, row); err != nil || ctx.Err() != nil {
				return fmt.Errorf("row %d: %w", y, errors.Join(err, ctx.Err()))
			}
			p.unpackRow(samples, row)
			visit(left, y, samples[:min(p.blockWidth, p.width-left)*p.channelCount])
		}
		if _, hasChecksum := reader.(zlib.Resetter); hasChecksum {
			// The reader verifies it at the end of the block, after any padding rows.
			paddingBytes := int64(min(p.blockHeight-rowCount, maxTileOverhang) * len(row))
			if _, err := io.CopyN(io.Discard, reader, paddingBytes+int64(len(row))); !errors.Is(err, io.EOF) {
				return fmt.Errorf("block %d: %w", index, cmp.Or(err, errors.New("it has more rows than the directory states")))
			}
		}
	}
	return nil
}

// openBlock returns a decompressor of block. It reuses the buffers of the previous one where it can.
func (p *tiffPage) openBlock(block []byte, rowCount int, previous io.Reader) (io.Reader, error) {
	reader := bytes.NewReader(block)
	switch p.compression {
	case 0, compressionNone:
		return reader, nil
	case compressionLZW:
		return lzw.NewReader(reader, lzw.MSB, 8), nil
	case compressionDeflate, compressionOldDeflate:
		if resetter, canReset := previous.(zlib.Resetter); canReset {
			return previous, resetter.Reset(reader, nil)
		}
		return zlib.NewReader(reader)
	case compressionPackBits:
		return &packBitsReader{data: block}, nil
	case compressionGroup3, compressionGroup4:
		order, format := ccitt.MSB, ccitt.Group3
		if p.getValue(tagFillOrder, 1) == 2 {
			order = ccitt.LSB
		}
		if p.compression == compressionGroup4 {
			format = ccitt.Group4
		}
		return ccitt.NewReader(reader, order, format, p.blockWidth, rowCount, &ccitt.Options{Invert: true}), nil
	}
	return nil, fmt.Errorf("compression value %d; save the file uncompressed, or with LZW or Deflate", p.compression)
}

// packBitsReader expands the run-length code of TIFF 6.0, section 9.
type packBitsReader struct {
	data, run []byte
	repeated  [128]byte
}

func (r *packBitsReader) Read(buffer []byte) (int, error) {
	for len(r.run) == 0 {
		if len(r.data) < 2 {
			return 0, io.EOF
		}
		switch code, rest := int(int8(r.data[0])), r.data[1:]; {
		case code >= 0:
			length := min(code+1, len(rest))
			r.run, r.data = rest[:length], rest[length:]
		case code > -128:
			r.run, r.data = r.repeated[:1-code], rest[1:]
			for index := range r.run {
				r.run[index] = rest[0]
			}
		default:
			r.data = rest
		}
	}
	byteCount := copy(buffer, r.run)
	r.run = r.run[byteCount:]
	return byteCount, nil
}

// unpackRow fills samples from one row of a block, which it may modify, and undoes the predictor.
func (p *tiffPage) unpackRow(samples []uint64, row []byte) {
	bitCount := int(p.format.bitCount)
	switch {
	case bitCount < 8:
		for index := range samples {
			samples[index] = uint64(row[index*bitCount/8] << (index * bitCount % 8) >> (8 - bitCount))
		}
	case p.predictor == predictorFloat:
		// The row holds byte differences, with the most significant bytes of all samples first.
		for index := p.channelCount; index < len(row); index++ {
			row[index] += row[index-p.channelCount]
		}
		for ; len(row) > 0; row = row[len(samples):] {
			for index := range samples {
				samples[index] = samples[index]<<8 | uint64(row[index])
			}
		}
	default:
		for index := range samples {
			samples[index] = readUnsigned(row[index*bitCount/8:][:bitCount/8], p.order)
			if p.predictor == predictorHorizontal && index >= p.channelCount {
				samples[index] += samples[index-p.channelCount]
			}
		}
	}
}
