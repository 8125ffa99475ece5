package jpegrows

const (
	maxCodeBits = 16
	// lookupBits is the length of the longest code that one table access decodes.
	lookupBits = 10
)

// huffmanTable decodes the canonical codes of T.81, annex C.
type huffmanTable struct {
	// lookup holds length<<8 | symbol for each prefix of lookupBits, or zero if its code is longer.
	lookup [1 << lookupBits]uint16
	// For each length: the code that follows its last one, and what turns a code into an index of symbols.
	endCode, indexOffset [maxCodeBits + 1]int
	symbols              []byte
}

// newHuffmanTable returns nil unless codeCounts, by length, describes a prefix code whose symbols are at the start of symbols.
func newHuffmanTable(codeCounts, symbols []byte) (table *huffmanTable, symbolCount int) {
	table = &huffmanTable{symbols: symbols}
	code := 0
	for length := 1; length <= maxCodeBits; length++ {
		table.indexOffset[length] = symbolCount - code
		for range codeCounts[length-1] {
			if code >= 1<<length || symbolCount >= len(symbols) {
				return nil, 0
			}
			for suffix := 0; length <= lookupBits && suffix < 1<<(lookupBits-length); suffix++ {
				table.lookup[code<<(lookupBits-length)|suffix] = uint16(length)<<8 | uint16(symbols[symbolCount])
			}
			code, symbolCount = code+1, symbolCount+1
		}
		table.endCode[length] = code
		code <<= 1
	}
	return table, symbolCount
}

// findLongCode returns length<<8 | symbol for the code at the top of bits, or zero if there is none.
func (t *huffmanTable) findLongCode(bits uint64) uint16 {
	for length := lookupBits + 1; length <= maxCodeBits; length++ {
		if code := int(bits >> (64 - length)); code < t.endCode[length] {
			return uint16(length)<<8 | uint16(t.symbols[code+t.indexOffset[length]])
		}
	}
	return 0
}

// bitReader reads entropy-coded data. At a marker or the end of the file it supplies zeros.
type bitReader struct {
	file        []byte
	offset      int
	bits        uint64 // the next bit is the highest
	bitCount    int
	paddingBits int // zeros that were supplied; consuming one means that the data is truncated
	// hasUnreadData is set once more than padding has preceded a restart marker.
	hasUnreadData bool
}

func (r *bitReader) refillBits() {
	for ; r.bitCount <= 56; r.bitCount += 8 {
		switch {
		case r.offset < len(r.file) && r.file[r.offset] != 0xff:
			r.bits |= uint64(r.file[r.offset]) << (56 - r.bitCount)
			r.offset++
		case r.offset+1 < len(r.file) && r.file[r.offset+1] == 0:
			r.bits |= 0xff << (56 - r.bitCount)
			r.offset += 2
		default:
			r.paddingBits += 8
		}
	}
}

func (r *bitReader) isOverrun() bool { return r.paddingBits > r.bitCount }

// skipToMarker moves to the next marker, or to the end of the file. It reports whether the unread bytes before that
// are padding. Any others mean that the units were decoded from the wrong bits.
func (r *bitReader) skipToMarker() (isPadding bool) {
	const maxPaddingBytes = 4 // hardware encoders write whole words
	unreadCount := 0
	for bitCount := r.bitCount - r.paddingBits; bitCount >= 8; bitCount -= 8 {
		if byte(r.bits<<(bitCount-8)>>56) != 0 {
			unreadCount++
		}
	}
	for ; r.offset < len(r.file); r.offset++ {
		if value := r.file[r.offset]; value == 0xff && r.offset+1 < len(r.file) && r.file[r.offset+1] != 0 && r.file[r.offset+1] != 0xff {
			break
		} else if value != 0 && value != 0xff {
			unreadCount++
		}
	}
	return unreadCount <= maxPaddingBytes
}

// skipToRestartMarker discards the bits before the next restart marker, which must have the given number.
func (r *bitReader) skipToRestartMarker(number int) (isFound bool) {
	hasUnreadData := !r.skipToMarker() || r.hasUnreadData
	if r.isOverrun() || r.offset+1 >= len(r.file) || int(r.file[r.offset+1]) != markerRestart0+number%(markerRestart7-markerRestart0+1) {
		return false
	}
	*r = bitReader{file: r.file, offset: r.offset + 2, hasUnreadData: hasUnreadData}
	return true
}

// readBits returns the next count bits, at most maxCodeBits.
func (r *bitReader) readBits(count int) int32 {
	if r.bitCount < maxCodeBits {
		r.refillBits()
	}
	value := int32(r.bits >> 32 >> (32 - count))
	r.bits, r.bitCount = r.bits<<count, r.bitCount-count
	return value
}

// readValue returns a coefficient of size bits. One with a leading zero bit is negative (T.81, F.2.2.1).
func (r *bitReader) readValue(size int) int32 {
	value := r.readBits(size)
	if 2*value < 1<<size {
		return value - (1<<size - 1)
	}
	return value
}

// readSymbol returns the two halves of the next symbol. readBlock has it and readValue inline, for speed.
func (r *bitReader) readSymbol(table *huffmanTable) (zeroCount, size int, isValid bool) {
	r.refillBits()
	entry := table.lookup[r.bits>>(64-lookupBits)]
	if entry == 0 {
		entry = table.findLongCode(r.bits)
	}
	r.readBits(int(entry >> 8))
	return int(entry >> 4 & 15), int(entry & 15), entry != 0
}

// scan is the state of the entropy-coded data of one scan.
type scan struct {
	reader                     bitReader
	components                 []*component
	restartInterval, unitCount int

	// A progressive scan holds the coefficients [firstIndex, lastIndex] without their lowest shift bits.
	firstIndex, lastIndex int
	shift                 uint8
	isRefinement          bool
	endOfBandCount        int // blocks that have no further new coefficient
}

// beginUnit counts a minimum coded unit, and reads the restart marker before it if one is due.
func (s *scan) beginUnit() (isValid bool) {
	index := s.unitCount
	s.unitCount++
	if s.restartInterval == 0 || index == 0 || index%s.restartInterval != 0 {
		return true
	}
	for _, c := range s.components {
		c.previousDC = 0
	}
	s.endOfBandCount = 0
	return s.reader.skipToRestartMarker(index/s.restartInterval - 1)
}

// isFullyRead reports, after the last unit, whether the units took all of the scan's data and a marker follows.
func (s *scan) isFullyRead() bool {
	reader := s.reader
	if !reader.skipToMarker() || reader.hasUnreadData {
		return false
	}
	end := findMarker(reader.file, reader.offset)
	return end < len(reader.file) && end-reader.offset <= 2 // some encoders end with a restart marker
}

// zigzag maps the order of coefficients in the file to row-major order.
var zigzag = func() (order [blockSize]uint8) {
	index := 0
	for diagonal := range 2*blockSide - 1 {
		for step := max(diagonal-blockSide+1, 0); step <= min(diagonal, blockSide-1); step++ {
			row := step
			if diagonal%2 == 0 {
				row = diagonal - step
			}
			order[index] = uint8(row*blockSide + diagonal - row)
			index++
		}
	}
	return order
}()

// readBlock stores the next dequantized coefficients of c in block, which is zero. It returns the
// union of the bits of their row-major indexes, or -1 for invalid data.
func (r *bitReader) readBlock(c *component, block *[blockSize]int32) (indexBits int) {
	table := c.dcTable
	for index := 0; index < blockSize; index, table = index+1, c.acTable {
		if r.bitCount < 2*maxCodeBits {
			r.refillBits()
		}
		entry := table.lookup[r.bits>>(64-lookupBits)]
		if entry == 0 {
			entry = table.findLongCode(r.bits)
			if entry == 0 {
				return -1
			}
		}
		length, zeroCount, size := uint(entry>>8)&63, int(entry>>4&15), uint(entry&15)
		bits := r.bits << length
		r.bits, r.bitCount = bits<<size, r.bitCount-int(length+size)
		// A value with a leading zero bit is negative (T.81, F.2.2.1).
		value := int32(bits>>32>>(32-size)) - int32(^int64(bits)>>63)&(1<<size-1)
		switch {
		case index == 0:
			c.previousDC += value
			block[0] = c.previousDC * c.quantization[0]
		case size == 0 && zeroCount != 15: // end of block
			return indexBits
		case index+zeroCount >= blockSize:
			return -1
		default:
			index += zeroCount
			position := zigzag[index%blockSize] % blockSize
			block[position] = value * c.quantization[index%blockSize]
			indexBits |= int(position)
		}
	}
	return indexBits
}
