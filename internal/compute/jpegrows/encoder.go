package jpegrows

import (
	"bytes"
	"encoding/binary"
	"image"
	"image/jpeg"
	"math"
	"math/bits"
	"slices"
)

// EncodeGray returns picture as a baseline JPEG with the tables that package image/jpeg uses at quality, in
// half of that package's time. The picture starts at the origin, and each side is from 1 to 65,535 pixels.
func EncodeGray(picture *image.Gray, quality int) []byte {
	size := picture.Rect.Size()
	e := newEncoder(image.NewGray(image.Rect(0, 0, 1, 1)), size, quality)
	for y := 0; y < size.Y; y += 8 {
		for x := 0; x < size.X; x += 8 {
			e.writeBlock(0, picture, x, y)
		}
	}
	return e.finishFile()
}

// EncodeYCbCr is EncodeGray for a picture with 4:2:0 subsampling.
func EncodeYCbCr(picture *image.YCbCr, quality int) []byte {
	size := picture.Rect.Size()
	e := newEncoder(image.NewYCbCr(image.Rect(0, 0, 1, 1), picture.SubsampleRatio), size, quality)
	luma, chromaBounds := &image.Gray{Pix: picture.Y, Stride: picture.YStride, Rect: picture.Rect}, image.Rect(0, 0, (size.X+1)/2, (size.Y+1)/2)
	blue, red := &image.Gray{Pix: picture.Cb, Stride: picture.CStride, Rect: chromaBounds}, &image.Gray{Pix: picture.Cr, Stride: picture.CStride, Rect: chromaBounds}
	for y := 0; y < size.Y; y += 16 {
		for x := 0; x < size.X; x += 16 {
			for block := range 4 {
				e.writeBlock(0, luma, x+block%2*8, y+block/2*8)
			}
			e.writeBlock(1, blue, x/2, y/2)
			e.writeBlock(2, red, x/2, y/2)
		}
	}
	return e.finishFile()
}

type huffmanCode struct{ value, bitCount uint16 }

// encoderTables are those of the luma, or of both chroma components.
type encoderTables struct {
	factors [blockSize]float32  // quantize the output of transformForward, in zigzag order
	codes   [2][256]huffmanCode // DC and AC, by symbol
}

type encoder struct {
	tables     [2]encoderTables
	previousDC [3]int32 // by component
	file       []byte
	// The low bitCount bits of pending are not yet in file.
	pending  uint64
	bitCount uint
}

// newEncoder takes its header and tables from what package image/jpeg writes for pixel.
func newEncoder(pixel image.Image, size image.Point, quality int) *encoder {
	var encoded bytes.Buffer
	_ = jpeg.Encode(&encoded, pixel, &jpeg.Options{Quality: quality}) // a buffer cannot fail
	e := &encoder{}
	for segment := range ListSegments(encoded.Bytes()) {
		switch segment.Marker {
		case MarkerBaselineFrame:
			binary.BigEndian.PutUint32(segment.Parameters[1:], uint32(size.Y)<<16|uint32(size.X))
		case markerQuantizationTables:
			e.readFactors(segment.Parameters)
		case markerHuffmanTables:
			e.readCodes(segment.Parameters)
		case MarkerStartOfScan:
			scanStart := segment.Start + 4 + len(segment.Parameters)
			e.file = append(make([]byte, 0, scanStart+size.X*size.Y/8), encoded.Bytes()[:scanStart]...)
		}
	}
	return e
}

func (e *encoder) readFactors(parameters []byte) {
	scales := [8]float32{1}
	for frequency := 1; frequency < 8; frequency++ {
		scales[frequency] = float32(math.Sqrt2 * math.Cos(float64(frequency)*math.Pi/16))
	}
	for table := range slices.Chunk(parameters, 1+blockSize) {
		for index, position := range zigzag {
			e.tables[table[0]].factors[index] = 1 / (8 * float32(table[1+index]) * scales[position/8] * scales[position%8])
		}
	}
}

func (e *encoder) readCodes(parameters []byte) {
	for len(parameters) > 0 {
		codes, counts, value := &e.tables[parameters[0]&1].codes[parameters[0]>>4], parameters[1:17], uint16(0)
		parameters = parameters[17:]
		for index, count := range counts {
			for _, symbol := range parameters[:count] {
				codes[symbol] = huffmanCode{value, uint16(index + 1)}
				value++
			}
			value, parameters = value<<1, parameters[count:]
		}
	}
}

// writeBlock encodes the block of picture at left and top. Samples beyond the edge repeat the last one.
func (e *encoder) writeBlock(component int, picture *image.Gray, left, top int) {
	tables := &e.tables[min(component, 1)]
	var block, transposed [blockSize]float32
	for y := range 8 {
		row := picture.Pix[min(top+y, picture.Rect.Dy()-1)*picture.Stride:][:picture.Rect.Dx()]
		if left+8 <= len(row) {
			source, target := row[left:][:8], block[8*y:][:8]
			target[0], target[1], target[2], target[3] = float32(source[0]), float32(source[1]), float32(source[2]), float32(source[3])
			target[4], target[5], target[6], target[7] = float32(source[4]), float32(source[5]), float32(source[6]), float32(source[7])
			continue
		}
		for x := range 8 {
			block[8*y+x] = float32(row[min(left+x, len(row)-1)])
		}
	}
	transformForward(&transposed, &block)
	transformForward(&block, &transposed)
	block[0] -= 128 * blockSize // the level shift
	// Adding roundingBias leaves the nearest integer in the low bits of a float32.
	const roundingBias = 3 << 22
	var quantized [blockSize]int32
	var nonZeroMask uint64
	for index := blockSize - 1; index >= 0; index-- {
		value := int32(int16(math.Float32bits(block[zigzag[index]%blockSize]*tables.factors[index] + roundingBias)))
		quantized[index], nonZeroMask = value, nonZeroMask<<1|uint64(uint32(value|-value)>>31)
	}
	e.writeCoefficient(&tables.codes[0], 0, quantized[0]-e.previousDC[component])
	e.previousDC[component] = quantized[0]
	codes, previousIndex := &tables.codes[1], 0
	for nonZeroMask &^= 1; nonZeroMask != 0; nonZeroMask &= nonZeroMask - 1 {
		index := bits.TrailingZeros64(nonZeroMask)
		for ; index-previousIndex > 16; previousIndex += 16 {
			e.writeCoefficient(codes, 15, 0)
		}
		e.writeCoefficient(codes, index-previousIndex-1, quantized[index])
		previousIndex = index
	}
	if previousIndex < blockSize-1 {
		e.writeCoefficient(codes, 0, 0) // the end of the block
	}
}

// transformForward writes the scaled DCT of each row of source to a column of target (Arai, Agui and Nakajima, 1988).
func transformForward(target, source *[blockSize]float32) {
	const cosine2, cosine4, cosine6 = 0.9238795325, math.Sqrt2 / 2, 0.3826834324 // of multiples of pi / 16
	for index := range 8 {
		row := source[8*index:][:8]
		sum0, sum1, sum2, sum3 := row[0]+row[7], row[1]+row[6], row[2]+row[5], row[3]+row[4]
		outer, rotated := sum0-sum3, cosine4*(sum0-sum3+sum1-sum2)
		target[index], target[32+index] = (sum0+sum3)+(sum1+sum2), (sum0+sum3)-(sum1+sum2)
		target[16+index], target[48+index] = outer+rotated, outer-rotated

		delta0, delta1, delta2, delta3 := row[0]-row[7], row[1]-row[6], row[2]-row[5], row[3]-row[4]
		first, middle, last := delta0+delta1, cosine4*(delta1+delta2), delta2+delta3
		major, minor := cosine2*first+cosine6*last, cosine2*last-cosine6*first
		target[8+index], target[56+index] = delta0+middle+major, delta0+middle-major
		target[40+index], target[24+index] = delta0-middle+minor, delta0-middle-minor
	}
}

// writeCoefficient writes value after zeroCount zeros (T.81, F.1.2).
func (e *encoder) writeCoefficient(codes *[256]huffmanCode, zeroCount int, value int32) {
	sign := value >> 31
	valueBitCount := uint(bits.Len32(uint32((value^sign)-sign))) % 16
	code := codes[byte(zeroCount<<4)|byte(valueBitCount)]
	bitCount := (uint(code.bitCount) + valueBitCount) % 32
	e.pending = e.pending<<bitCount | uint64(code.value)<<valueBitCount | uint64(value+sign)&(1<<valueBitCount-1)
	e.bitCount += bitCount
	if e.bitCount < 32 {
		return
	}
	word := uint32(e.pending >> (e.bitCount % 32))
	if (word&0x7f7f7f7f+0x01010101)&word&0x80808080 != 0 { // one of the bytes is 0xff
		e.flushBytes(4)
	} else {
		e.file, e.bitCount = binary.BigEndian.AppendUint32(e.file, word), e.bitCount-32
	}
}

func (e *encoder) flushBytes(count uint) {
	for range count {
		e.bitCount -= 8
		next := byte(e.pending >> (e.bitCount % 64))
		e.file = append(e.file, next)
		if next == 0xff {
			e.file = append(e.file, 0)
		}
	}
}

func (e *encoder) finishFile() []byte {
	e.pending, e.bitCount = e.pending<<7|0x7f, e.bitCount+7
	e.flushBytes(e.bitCount / 8)
	return append(e.file, 0xff, MarkerEndOfImage)
}
