// Package rowstream is the uploaded form of an image: a header, then bands of rows that can each be
// decoded as soon as they and their predecessors have arrived.
//
// The layout is the signature, the header's length (4 bytes, little-endian), the header and the payload.
package rowstream

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/compute/jpegrows"
)

const (
	// BandRows is the height of every band but a frame's last.
	BandRows = jpegrows.BandRows
	// PreambleBytes is the prefix that GetHeaderEnd needs.
	PreambleBytes = len(signature) + 4

	signature = "\x89swarmnet-rows\x01" // the last byte is the version
	// These bound what a header can make its reader allocate.
	maxSide, maxFrameCount = 1 << 13, 1 << 10
)

// Encoding is the representation of a frame's samples in the payload.
type Encoding byte

// The encodings. All but Predictive and Indexed refer to the bytes of the user's file.
const (
	Predictive   Encoding = iota // see predictor
	LittleEndian                 // uncompressed 16-bit samples
	BigEndian
	JPEG    // a file that package jpegrows decodes; its luma times 257
	Indexed // see CompressIndexed
	encodingCount
)

// Layout locates a frame in a payload.
type Layout struct {
	Width, Height int
	Encoding      Encoding
	// Start is the offset of the frame's data. BandEnds holds, for each band, the offset up to which it needs them.
	Start    int
	BandEnds []int
}

// Source is an encoded frame. The offsets of Layout refer to Data.
type Source struct {
	Layout
	Data []byte
}

func getBandCount(height int) int { return (height + BandRows - 1) / BandRows }

// NewUncompressedSource describes the 16-bit samples at offset start of data, which must hold them all.
func NewUncompressedSource(data []byte, start, width, height int, order binary.ByteOrder) *Source {
	source := &Source{Layout{Width: width, Height: height, Encoding: LittleEndian, Start: start}, data}
	if order == binary.BigEndian {
		source.Encoding = BigEndian
	}
	for band := range getBandCount(height) {
		source.BandEnds = append(source.BandEnds, start+2*width*min((band+1)*BandRows, height))
	}
	return source
}

// Encode returns a stream of the caller's metadata and the whole Data of each source.
func Encode(metadata []byte, sources []*Source) []byte {
	header := wire.Buffer(nil).Bytes(metadata).Size(len(sources))
	pieces, payloadBytes, previousOffset := [][]byte{[]byte(signature), nil, nil}, 0, 0
	for _, source := range sources {
		header = header.Size(source.Width).Size(source.Height).Byte(byte(source.Encoding))
		for _, offset := range append([]int{source.Start}, source.BandEnds...) {
			header, previousOffset = header.Size(payloadBytes+offset-previousOffset), payloadBytes+offset
		}
		pieces, payloadBytes = append(pieces, source.Data), payloadBytes+len(source.Data)
	}
	pieces[1], pieces[2] = binary.LittleEndian.AppendUint32(nil, uint32(len(header))), header
	return slices.Concat(pieces...)
}

// GetHeaderEnd returns the length of the prefix that ParseHeader needs, if prefix begins with a stream's preamble.
func GetHeaderEnd(prefix []byte) (headerEnd int, isStream bool) {
	if len(prefix) < PreambleBytes || !bytes.HasPrefix(prefix, []byte(signature)) {
		return 0, false
	}
	return PreambleBytes + int(min(binary.LittleEndian.Uint32(prefix[len(signature):]), 1<<30)), true
}

// Header describes a stream. The offsets of Frames refer to the whole stream, and do not decrease.
type Header struct {
	Metadata []byte
	Frames   []Layout
	// RowCount is the sum of the frames' heights.
	RowCount int
}

// ParseHeader reads the header of stream, which has its final length. The payload may be incomplete.
func ParseHeader(stream []byte) (*Header, error) {
	offset, isStream := GetHeaderEnd(stream)
	if !isStream || offset > len(stream) {
		return nil, errors.New("row stream has no complete header")
	}
	reader := wire.NewReader(stream[PreambleBytes:offset])
	readOffset := func() int {
		offset += reader.Count(len(stream) - offset)
		return offset
	}
	header := &Header{Metadata: reader.Bytes()}
	for range reader.Count(maxFrameCount) {
		frame := Layout{Width: reader.Count(maxSide), Height: reader.Count(maxSide), Encoding: Encoding(reader.Byte()), Start: readOffset()}
		for range getBandCount(frame.Height) {
			frame.BandEnds = append(frame.BandEnds, readOffset())
		}
		if frame.Width == 0 || frame.Height == 0 || frame.Encoding >= encodingCount {
			reader.Fail()
			break
		}
		header.Frames, header.RowCount = append(header.Frames, frame), header.RowCount+frame.Height
	}
	if err := reader.Err(); err != nil {
		return nil, fmt.Errorf("row stream header: %w", err)
	}
	return header, nil
}

// GetArrivedRows returns how many rows, over all frames, can be decoded from the stream's first availableBytes.
func (h *Header) GetArrivedRows(availableBytes int) (rowCount int) {
	for _, frame := range h.Frames {
		bandCount, _ := slices.BinarySearch(frame.BandEnds, availableBytes+1)
		if bandCount < len(frame.BandEnds) {
			return rowCount + bandCount*BandRows
		}
		rowCount += frame.Height
	}
	return rowCount
}
