// Package jpegrows decodes a sequential JPEG file (ITU-T T.81) band by band, so that a scan can begin
// before the file is complete. Package image/jpeg returns only finished pictures. This package also has the fast encoder
// of previews and crops.
package jpegrows

import (
	"bytes"
	"encoding/binary"
	"errors"
	"image"
	"image/jpeg"
	"iter"
	"slices"
	"sync"
)

// The markers of T.81, table B.1.
const (
	MarkerBaselineFrame    = 0xc0
	MarkerExtendedFrame    = 0xc1
	MarkerProgressiveFrame = 0xc2
	MarkerEndOfImage       = 0xd9
	MarkerStartOfScan      = 0xda
	MarkerAPP0             = 0xe0
	MarkerAPP14            = 0xee

	markerHuffmanTables      = 0xc4
	markerRestart0           = 0xd0
	markerRestart7           = 0xd7
	markerStartOfImage       = 0xd8
	markerQuantizationTables = 0xdb
	markerRestartInterval    = 0xdd
)

// ErrUnsupported reports a header that is invalid, or describes a file that the decoder does not read.
var ErrUnsupported = errors.New("JPEG header is invalid or unsupported")

// Segment is a marker and its parameters. That of a scan extends over the entropy-coded data.
type Segment struct {
	Marker byte
	// Parameters follows the length field.
	Parameters []byte
	// Start and End are offsets in the file. Start is that of the marker.
	Start, End int
}

// ListSegments yields the complete segments between the start and the end of the first image. It
// skips fill bytes and garbage between them, as common decoders do.
func ListSegments(file []byte) iter.Seq[Segment] {
	return func(yield func(Segment) bool) {
		for offset := findMarker(file, 2); offset+4 <= len(file) && file[offset+1] != MarkerEndOfImage && file[offset+1] != markerStartOfImage; offset = findMarker(file, offset) {
			segment := Segment{Marker: file[offset+1], Start: offset, End: offset + 2 + int(binary.BigEndian.Uint16(file[offset+2:]))}
			if segment.End < offset+4 || segment.End > len(file) {
				return
			}
			segment.Parameters = file[offset+4 : segment.End]
			if segment.Marker == MarkerStartOfScan {
				segment.End = findMarker(file, segment.End)
			}
			offset = segment.End
			if !yield(segment) {
				return
			}
		}
	}
}

// GetImageLength returns the offset that follows the first image in file, or its last complete segment.
func GetImageLength(file []byte) int {
	length := min(2, len(file))
	for segment := range ListSegments(file) {
		length = segment.End
	}
	if offset := findMarker(file, length); offset < len(file) && file[offset+1] == MarkerEndOfImage {
		return offset + 2
	}
	return length
}

// IsImageStart reports whether the start-of-image marker that begins data is followed by a segment, and
// that by a marker or the end of data.
func IsImageStart(data []byte) bool {
	if len(data) < 6 {
		return true
	}
	end := 4 + int(binary.BigEndian.Uint16(data[4:]))
	return data[3] >= MarkerBaselineFrame && (end >= len(data) || data[end] == 0xff)
}

// findMarker returns the offset of the next marker other than a restart, or len(file).
func findMarker(file []byte, offset int) int {
	for ; offset+1 < len(file); offset++ {
		if file[offset] != 0xff {
			continue
		}
		if code := file[offset+1]; code != 0 && code != 0xff && (code < markerRestart0 || code > markerRestart7) {
			return offset
		}
	}
	return len(file)
}

type component struct {
	id                   byte
	horizontal, vertical int // blocks per minimum coded unit
	quantization         *[blockSize]int32
	dcTable, acTable     *huffmanTable
	previousDC           int32
	// blocks is used by DecodeScans alone.
	blocks []coefficients
}

// tables holds what the segments before the scan define.
type tables struct {
	quantization [4][blockSize]int32 // in zigzag order
	huffman      [2][4]*huffmanTable // DC, AC
}

// getDefaultTables returns the Huffman tables of T.81, K.3, which Motion JPEG frames omit. Package image/jpeg writes them.
var getDefaultTables = sync.OnceValue(func() (defaults tables) {
	var encoded bytes.Buffer
	_ = jpeg.Encode(&encoded, image.NewRGBA(image.Rect(0, 0, 1, 1)), nil) // a buffer cannot fail
	for segment := range ListSegments(encoded.Bytes()) {
		if segment.Marker == markerHuffmanTables {
			defaults.readHuffman(segment.Parameters)
		}
	}
	return defaults
})

// header holds what the segments before a scan define.
type header struct {
	Width, Height int

	tables
	components                 []*component
	maxHorizontal, maxVertical int
	restartInterval            int
	isProgressive, isRGB       bool
}

func newHeader() *header { return &header{tables: getDefaultTables()} }

// readSegment parses any segment but a scan.
func (h *header) readSegment(segment Segment) (isValid bool) {
	switch parameters := segment.Parameters; segment.Marker {
	case MarkerBaselineFrame, MarkerExtendedFrame, MarkerProgressiveFrame:
		h.isProgressive = segment.Marker == MarkerProgressiveFrame
		return h.components == nil && h.readFrame(parameters)
	case markerQuantizationTables:
		return h.readQuantization(parameters)
	case markerHuffmanTables:
		return h.readHuffman(parameters)
	case markerRestartInterval:
		if len(parameters) != 2 {
			return false
		}
		h.restartInterval = int(binary.BigEndian.Uint16(parameters))
		return true
	case MarkerAPP14: // Adobe's transform 0 means RGB
		h.isRGB = h.isRGB || len(parameters) >= 12 && string(parameters[:5]) == "Adobe" && parameters[11] == 0
	}
	return segment.Marker >= MarkerAPP0
}

func (h *header) readFrame(parameters []byte) (isValid bool) {
	const maxSamplingFactor = 4
	if len(parameters) != 9 && len(parameters) != 15 || parameters[0] != 8 || len(parameters) != 6+3*int(parameters[5]) {
		return false
	}
	h.Height, h.Width = int(binary.BigEndian.Uint16(parameters[1:])), int(binary.BigEndian.Uint16(parameters[3:]))
	for rest := parameters[6:]; len(rest) > 0; rest = rest[3:] {
		c := &component{id: rest[0], horizontal: int(rest[1] >> 4), vertical: int(rest[1] & 15), quantization: &h.quantization[rest[2]&3]}
		if parameters[5] == 1 { // a scan of one component is not interleaved
			c.horizontal, c.vertical = 1, 1
		}
		if min(c.horizontal, c.vertical) < 1 || max(c.horizontal, c.vertical) > maxSamplingFactor {
			return false
		}
		h.components, h.isRGB = append(h.components, c), h.isRGB || c.id == 'R'
		h.maxHorizontal, h.maxVertical = max(h.maxHorizontal, c.horizontal), max(h.maxVertical, c.vertical)
	}
	return h.Width > 0 && h.Height > 0
}

func (h *header) readScan(file []byte, segment Segment) (s scan, isValid bool) {
	parameters := segment.Parameters
	if len(parameters) < 6 || len(parameters) != 4+2*int(parameters[0]) {
		return s, false
	}
	s = scan{reader: bitReader{file: file, offset: segment.Start + 4 + len(parameters)}, restartInterval: h.restartInterval, lastIndex: blockSize - 1}
	if band := parameters[len(parameters)-3:]; h.isProgressive {
		s.firstIndex, s.lastIndex, s.isRefinement, s.shift = int(band[0]), int(band[1]), band[2]>>4 != 0, band[2]&15
	}
	remaining := h.components // a scan lists its components in the frame's order
	for selectors := range slices.Chunk(parameters[1:len(parameters)-3], 2) {
		index := slices.IndexFunc(remaining, func(c *component) bool { return c.id == selectors[0] })
		if index < 0 {
			return s, false
		}
		c := remaining[index]
		c.dcTable, c.acTable = h.huffman[0][selectors[1]>>4&3], h.huffman[1][selectors[1]&3]
		if c.dcTable == nil && s.firstIndex == 0 && !s.isRefinement || c.acTable == nil && s.lastIndex > 0 {
			return s, false
		}
		s.components, remaining = append(s.components, c), remaining[index+1:]
	}
	return s, s.firstIndex <= s.lastIndex && s.lastIndex < blockSize
}

func (t *tables) readQuantization(parameters []byte) (isValid bool) {
	for len(parameters) > 0 {
		table, valueBytes := &t.quantization[parameters[0]&3], 1+int(parameters[0]>>4)
		if valueBytes > 2 || len(parameters) < 1+blockSize*valueBytes {
			return false
		}
		for index := range table {
			table[index] = int32(parameters[(index+1)*valueBytes])
			if valueBytes == 2 {
				table[index] |= int32(parameters[2*index+1]) << 8
			}
		}
		parameters = parameters[1+blockSize*valueBytes:]
	}
	return true
}

func (t *tables) readHuffman(parameters []byte) (isValid bool) {
	for len(parameters) > maxCodeBits {
		table, symbolCount := newHuffmanTable(parameters[1:1+maxCodeBits], parameters[1+maxCodeBits:])
		if table == nil {
			return false
		}
		t.huffman[parameters[0]>>4&1][parameters[0]&3] = table
		parameters = parameters[1+maxCodeBits+symbolCount:]
	}
	return len(parameters) == 0
}
