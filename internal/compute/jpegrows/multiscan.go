package jpegrows

import (
	"context"
	"fmt"
	"image"
)

// MaxScanCount bounds the time of DecodeScans, because each scan is a pass over all blocks however short
// it is. Encoders write about ten.
const MaxScanCount = 48

// coefficients holds the quantized coefficients of one block in zigzag order.
type coefficients [blockSize]int16

// DecodeScans decodes a whole file that a Decoder does not support: a progressive one, one with a scan
// for each component, or one with RGB samples or unusual sampling factors. Package image/jpeg miscounts
// the restart intervals of such files. The caller must have checked the frame's dimensions.
func DecodeScans(ctx context.Context, file []byte) (image.Image, error) {
	scanCount := 0
	for segment := range ListSegments(file) {
		if segment.Marker == MarkerStartOfScan {
			scanCount++
		}
	}
	if scanCount > MaxScanCount {
		return nil, fmt.Errorf("it has %d scans, and the limit is %d", scanCount, MaxScanCount)
	}
	h, end := newHeader(), 0
	for segment := range ListSegments(file) {
		end = segment.End
		if segment.Marker != MarkerStartOfScan {
			if !h.readSegment(segment) {
				return nil, ErrUnsupported
			}
			continue
		}
		s, isValid := h.readScan(file, segment)
		if !isValid {
			return nil, ErrUnsupported
		}
		if err := h.decodeScan(ctx, &s); err != nil {
			return nil, err
		}
	}
	// Without the final marker, scans with the finest detail may be missing.
	end = findMarker(file, end)
	if scanCount == 0 || end == len(file) || file[end+1] != MarkerEndOfImage {
		return nil, errCorrupt
	}
	return h.assemblePicture(ctx)
}

func divideRoundingUp(dividend, divisor int) int { return (dividend + divisor - 1) / divisor }

// countUnits returns the columns and rows of minimum coded units in an interleaved scan.
func (h *header) countUnits() (columnCount, rowCount int) {
	return divideRoundingUp(h.Width, blockSide*h.maxHorizontal), divideRoundingUp(h.Height, blockSide*h.maxVertical)
}

func (h *header) decodeScan(ctx context.Context, s *scan) error {
	unitColumns, unitRows := h.countUnits()
	for _, c := range s.components {
		if c.blocks == nil {
			c.blocks = make([]coefficients, unitColumns*c.horizontal*unitRows*c.vertical)
			c.quantization = new(*c.quantization) // a later segment may redefine the table
		}
	}
	columnCount, rowCount, isInterleaved := unitColumns, unitRows, len(s.components) > 1
	if c := s.components[0]; !isInterleaved { // each block is a unit (T.81, A.2.2)
		columnCount, rowCount = divideRoundingUp(h.Width*c.horizontal, blockSide*h.maxHorizontal), divideRoundingUp(h.Height*c.vertical, blockSide*h.maxVertical)
	}
	for unit := range columnCount * rowCount {
		column, row := unit%columnCount, unit/columnCount
		if column == 0 && ctx.Err() != nil {
			return ctx.Err()
		}
		if !s.beginUnit() {
			return errCorrupt
		}
		for _, c := range s.components {
			width, height := 1, 1
			if isInterleaved {
				width, height = c.horizontal, c.vertical
			}
			for index := range width * height {
				block := &c.blocks[(row*height+index/width)*unitColumns*c.horizontal+column*width+index%width]
				if !s.readCoefficients(c, block) || s.reader.isOverrun() {
					return errCorrupt
				}
			}
		}
	}
	if !s.isFullyRead() {
		return errCorrupt
	}
	return nil
}

// readCoefficients adds what the scan holds of one block (T.81, G.1.2).
func (s *scan) readCoefficients(c *component, block *coefficients) (isValid bool) {
	switch {
	case s.firstIndex > 0:
	case s.isRefinement:
		block[0] |= int16(s.reader.readBits(1)) << s.shift
	default:
		_, size, isValid := s.reader.readSymbol(c.dcTable)
		if !isValid {
			return false
		}
		c.previousDC += s.reader.readValue(size)
		block[0] = int16(c.previousDC) << s.shift
	}
	band := block[max(s.firstIndex, 1) : s.lastIndex+1]
	for len(band) > 0 && s.endOfBandCount == 0 {
		zeroCount, size, isValid := s.reader.readSymbol(c.acTable)
		if !isValid {
			return false
		}
		if size == 0 && zeroCount != 15 {
			s.endOfBandCount = 1<<zeroCount + int(s.reader.readBits(zeroCount))
			break
		}
		value := int16(s.reader.readValue(size)) << s.shift
		band = s.skipZeros(band, zeroCount)
		if len(band) == 0 {
			return size == 0
		}
		band[0], band = value, band[1:]
	}
	if s.endOfBandCount > 0 {
		s.endOfBandCount--
		s.skipZeros(band, blockSize)
	}
	return true
}

// skipZeros returns band from the zero coefficient that follows zeroCount others. A refinement scan holds
// a further bit of each nonzero coefficient before that one.
func (s *scan) skipZeros(band []int16, zeroCount int) []int16 {
	if !s.isRefinement {
		return band[min(zeroCount, len(band)):]
	}
	for index, value := range band {
		switch {
		case value != 0:
			band[index] += int16(s.reader.readBits(1)) << s.shift * (value>>15 | 1)
		case zeroCount == 0:
			return band[index:]
		default:
			zeroCount--
		}
	}
	return nil
}

func (h *header) assemblePicture(ctx context.Context) (image.Image, error) {
	var planes [3][]byte
	for index, c := range h.components {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		if c.blocks == nil {
			return nil, errCorrupt
		}
		planes[index] = h.transformPlane(c)
	}
	bounds := image.Rect(0, 0, h.Width, h.Height)
	if len(h.components) == 1 {
		return &image.Gray{Pix: planes[0], Stride: h.Width, Rect: bounds}, nil
	}
	if !h.isRGB {
		return &image.YCbCr{Y: planes[0], Cb: planes[1], Cr: planes[2], YStride: h.Width, CStride: h.Width, Rect: bounds}, nil
	}
	picture := image.NewRGBA(bounds)
	for index := range planes[0] {
		*(*[4]byte)(picture.Pix[4*index:]) = [4]byte{planes[0][index], planes[1][index], planes[2][index], 0xff}
	}
	return picture, nil
}

// transformPlane returns one sample of c for each pixel. It repeats those of a subsampled component.
func (h *header) transformPlane(c *component) []byte {
	unitColumns, _ := h.countUnits()
	columnCount := unitColumns * c.horizontal
	samples, stride := make([]byte, len(c.blocks)*blockSize), columnCount*blockSide
	for blockIndex := range c.blocks {
		var block [blockSize]int32
		indexBits := 0
		for index, value := range &c.blocks[blockIndex] {
			if value != 0 {
				block[zigzag[index]], indexBits = int32(value)*c.quantization[index], indexBits|int(zigzag[index])
			}
		}
		transformBlock(&block, indexBits, samples[(blockIndex/columnCount*stride+blockIndex%columnCount)*blockSide:], stride)
	}
	c.blocks = nil
	plane := make([]byte, 0, h.Width*h.Height)
	for y := range h.Height {
		row := samples[y*c.vertical/h.maxVertical*stride:]
		for x := range h.Width {
			plane = append(plane, row[x*c.horizontal/h.maxHorizontal])
		}
	}
	return plane
}
