package thermal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
)

// The tags of TIFF 6.0 that this package reads.
const (
	tagNewSubfileType      = 254
	tagImageWidth          = 256
	tagImageLength         = 257
	tagBitsPerSample       = 258
	tagCompression         = 259
	tagPhotometric         = 262
	tagFillOrder           = 266
	tagImageDescription    = 270
	tagStripOffsets        = 273
	tagSamplesPerPixel     = 277
	tagRowsPerStrip        = 278
	tagStripByteCounts     = 279
	tagPlanarConfiguration = 284
	tagPredictor           = 317
	tagColorMap            = 320
	tagTileWidth           = 322
	tagTileLength          = 323
	tagTileOffsets         = 324
	tagTileByteCounts      = 325
	tagSubdirectories      = 330
	tagExtraSamples        = 338
	tagSampleFormat        = 339
	tagImageDepth          = 32997
	tagGDALNoData          = 42113 // the value of missing samples, as text
)

const (
	fieldTypeByte           = 1
	fieldTypeASCII          = 2
	fieldTypeShort          = 3
	fieldTypeLong           = 4
	fieldTypeRational       = 5
	fieldTypeUndefined      = 7
	fieldTypeSignedRational = 10
	fieldTypeDouble         = 12
	fieldTypeDirectory      = 13

	tiffHeaderBytes = 8
	tiffEntryBytes  = 12
	// maxEntryCount is far above the tags that any writer puts in one directory.
	maxEntryCount = 512
	maxTextBytes  = 1024
)

var fieldTypeBytes = map[uint16]int{
	fieldTypeByte: 1, fieldTypeASCII: 1, fieldTypeShort: 2, fieldTypeLong: 4, fieldTypeRational: 8, fieldTypeUndefined: 1, fieldTypeSignedRational: 8,
	fieldTypeDouble: 8, fieldTypeDirectory: 4,
}

// tiffEntry is a tag (2 bytes), a field type (2), a count (4), and the values or their offset (4).
type tiffEntry [tiffEntryBytes]byte

// tiffDirectory is an image file directory.
type tiffDirectory struct {
	file       []byte
	order      binary.ByteOrder
	entries    map[uint16]tiffEntry
	nextOffset int // 0 in the last directory
	// start and end are the offsets of the directory itself.
	start, end int
}

var errTruncatedDirectory = errors.New("invalid or unsupported tiff header: a directory extends beyond the end of the file")

func getTIFFOrder(file []byte) binary.ByteOrder {
	if file[0] == 'M' {
		return binary.BigEndian
	}
	return binary.LittleEndian
}

// isTIFFStart reports whether a TIFF signature is followed by the offset of a directory that starts as that of an image does.
func isTIFFStart(data []byte) bool {
	if len(data) < tiffHeaderBytes {
		return false
	}
	order := getTIFFOrder(data)
	directory := data[min(uint64(order.Uint32(data[4:])), uint64(len(data))):]
	return len(directory) > tiffEntryBytes && order.Uint16(directory[2:]) >= tagNewSubfileType && order.Uint16(directory[2:]) <= tagImageWidth
}

func readFirstDirectory(file []byte) (*tiffDirectory, error) {
	if len(file) < tiffHeaderBytes {
		return nil, errTruncatedDirectory
	}
	order := getTIFFOrder(file)
	return readDirectory(file, order, int(order.Uint32(file[4:])))
}

func readDirectory(file []byte, order binary.ByteOrder, offset int) (*tiffDirectory, error) {
	if offset < 0 || offset > len(file)-2 || tiffEntryBytes*int(order.Uint16(file[offset:])) > len(file)-offset-2 {
		return nil, errTruncatedDirectory
	}
	d := &tiffDirectory{file: file, order: order, entries: map[uint16]tiffEntry{}}
	entryCount := int(order.Uint16(file[offset:]))
	for entry := range slices.Chunk(file[offset+2:][:tiffEntryBytes*min(entryCount, maxEntryCount)], tiffEntryBytes) {
		d.entries[order.Uint16(entry)] = tiffEntry(entry)
	}
	rest := file[offset+2+tiffEntryBytes*entryCount:]
	d.start, d.end = offset, len(file)-max(len(rest)-4, 0)
	if len(rest) >= 4 {
		d.nextOffset = int(order.Uint32(rest))
	}
	return d, nil
}

// getField returns the type of tag, and as much of its encoded values as the file holds.
func (d *tiffDirectory) getField(tag uint16) (fieldType uint16, data []byte) {
	entry := d.entries[tag]
	fieldType, data = d.order.Uint16(entry[2:]), entry[8:]
	length := uint64(fieldTypeBytes[fieldType]) * uint64(d.order.Uint32(entry[4:]))
	if length > 4 {
		data = d.file[min(uint64(d.order.Uint32(data)), uint64(len(d.file))):]
	}
	return fieldType, data[:min(length, uint64(len(data)))]
}

// getValues returns at most maxCount unsigned integers of tag, or nil if it is absent or unreadable.
func (d *tiffDirectory) getValues(tag uint16, maxCount int) (values []uint32) {
	fieldType, data := d.getField(tag)
	for size := fieldTypeBytes[fieldType]; size > 0 && size <= min(len(data), 4) && len(values) < maxCount; data = data[size:] {
		values = append(values, uint32(readUnsigned(data[:size], d.order)))
	}
	return values
}

// getRationals returns at most maxCount fractions or doubles of tag. The value 0/0, which cameras write for "none", counts as 0.
func (d *tiffDirectory) getRationals(tag uint16, maxCount int) (values []float64) {
	fieldType, data := d.getField(tag)
	for ; fieldTypeBytes[fieldType] == 8 && len(data) >= 8 && len(values) < maxCount; data = data[8:] {
		numerator, denominator := d.order.Uint32(data), d.order.Uint32(data[4:])
		switch {
		case fieldType == fieldTypeDouble:
			values = append(values, math.Float64frombits(d.order.Uint64(data)))
		case numerator == 0:
			values = append(values, 0)
		case fieldType == fieldTypeSignedRational:
			values = append(values, float64(int32(numerator))/float64(int32(denominator)))
		default:
			values = append(values, float64(numerator)/float64(denominator))
		}
	}
	return values
}

// getSexagesimal returns the degrees or hours of a tag that also has minutes and seconds, or NaN.
func (d *tiffDirectory) getSexagesimal(tag uint16) float64 {
	values := d.getRationals(tag, 3)
	if len(values) == 0 {
		return math.NaN()
	}
	values = append(values, 0, 0)
	return math.Copysign(math.Abs(values[0])+math.Abs(values[1])/60+math.Abs(values[2])/3600, slices.Min(values))
}

// getText returns a string, or the first value of a numeric tag as a decimal, or "".
func (d *tiffDirectory) getText(tag uint16) string {
	if fieldType, data := d.getField(tag); fieldType == fieldTypeASCII {
		text, _, _ := strings.Cut(string(data[:min(len(data), maxTextBytes)]), "\x00")
		return strings.TrimSpace(text)
	}
	if values := d.getRationals(tag, 1); values != nil {
		return fmt.Sprint(values[0])
	}
	if values := d.getValues(tag, 1); values != nil {
		return fmt.Sprint(values[0])
	}
	return ""
}

// getSubdirectory returns the directory to which tag points, or an empty one.
func (d *tiffDirectory) getSubdirectory(tag uint16) *tiffDirectory {
	subdirectory, err := readDirectory(d.file, d.order, int(d.getValue(tag, math.MaxInt32)))
	if err != nil {
		return &tiffDirectory{order: d.order}
	}
	return subdirectory
}

func (d *tiffDirectory) getValue(tag uint16, defaultValue uint32) uint32 {
	return append(d.getValues(tag, 1), defaultValue)[0]
}

// readUnsigned returns the integer of 1, 2, 4 or 8 bytes that data holds.
func readUnsigned(data []byte, order binary.ByteOrder) uint64 {
	switch len(data) {
	case 1:
		return uint64(data[0])
	case 2:
		return uint64(order.Uint16(data))
	case 4:
		return uint64(order.Uint32(data))
	}
	return order.Uint64(data)
}
