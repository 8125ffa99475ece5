package wal

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/bits"
	"slices"

	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/store/entry"
	"github.com/vuhara/swarmnet/internal/store/files"
)

// Disk format, version 6; migration.go has the differences of versions 1 to 5. Fixed-width integers are
// little-endian and checksums are CRC-32C.
//
// A segment starts with two copies of its header, at offsets 0 and 512:
//
//	magic (8) | version (4) | sequence (8) | salt (8) | checksum (4)
//
// Later versions must keep this header. Block-aligned frames follow. Each frame is one group commit:
//
//	salt (8) | checksum (4) | directory length (4) | directory | values
//
// The checksum covers the directory, and starts from the version. The directory holds, as varints, the fields of frameHeader, the number
// of records, and for each record its key, its flags, and the length and checksum of its value. It ends with
// the inventory of the previous frame: the offset of its values and a copy of its list of records, so a
// damaged directory costs nothing. The salt is drawn anew whenever a file is recycled, so neither the file's
// previous contents nor the bytes of a value can pass for a frame.
const (
	segmentMagic       = "SWARMLOG"
	segmentHeaderBytes = 32
	secondHeaderOffset = 512
	bothHeadersBytes   = secondHeaderOffset + segmentHeaderBytes
	framePrefixBytes   = 16
	// frameOverheadBytes bounds the length of a frame without keys.
	frameOverheadBytes = framePrefixBytes + 7*8
	// recordOverheadBytes bounds the directory bytes of a record, not counting its key.
	recordOverheadBytes = 1 + 3*binary.MaxVarintLen32
	// These flags are combined with the entry.Kind of a record. With newPageFlag, its value starts at the next page
	// boundary. The first backup of a frame has it, and the backups follow all other records.
	archivedFlag, newPageFlag = 0x80, 0x40
)

// FormatVersion is the version that this package writes.
const FormatVersion = 6

// ErrUnknownVersion reports a store that was written in a later format.
var ErrUnknownVersion = errors.New("unknown store format version")

func computeChecksum(data []byte) uint32 { return files.UpdateChecksum(0, data) }

func computeDirectoryChecksum(directory []byte, version uint32) uint32 {
	if version <= numberedVersion {
		return computeChecksum(directory)
	}
	return files.UpdateChecksum(version, directory)
}

// segmentHeader identifies one use of a segment file. A zero sequence marks an unused file, and a zero
// version one without an intact header.
type segmentHeader struct {
	version  uint32
	sequence uint64
	salt     [8]byte
}

// encodeTo writes both copies of the header to the start of a segment.
func (h segmentHeader) encodeTo(segment []byte) {
	data := binary.LittleEndian.AppendUint32([]byte(segmentMagic), h.version)
	data = append(binary.LittleEndian.AppendUint64(data, h.sequence), h.salt[:]...)
	data = binary.LittleEndian.AppendUint32(data, computeChecksum(data))
	copy(segment, data)
	copy(segment[secondHeaderOffset:], data)
}

// decodeSegmentHeader returns the newer intact copy of the header, or the zero header.
func decodeSegmentHeader(segment []byte) (segmentHeader, error) {
	var header segmentHeader
	var previousVersion uint32
	for _, offset := range []int{0, secondHeaderOffset} {
		if len(segment) < offset+segmentHeaderBytes || !bytes.HasPrefix(segment[offset:], []byte(segmentMagic)) {
			continue
		}
		data := segment[offset : offset+segmentHeaderBytes]
		version, sequence := binary.LittleEndian.Uint32(data[8:]), binary.LittleEndian.Uint64(data[12:])
		isIntact := computeChecksum(data[:28]) == binary.LittleEndian.Uint32(data[28:])
		// A version that fails its checksum is damage, unless both copies agree on more than a flipped bit.
		if version > FormatVersion && (isIntact || version == previousVersion && !isOneBitFromKnownVersion(version)) {
			return header, fmt.Errorf("%w %d (this build reads versions up to %d)", ErrUnknownVersion, version, FormatVersion)
		}
		previousVersion = version
		if isIntact && sequence >= header.sequence {
			header = segmentHeader{version, sequence, [8]byte(data[20:28])}
		}
	}
	return header, nil
}

func isOneBitFromKnownVersion(version uint32) bool {
	for known := uint32(1); known <= FormatVersion; known++ {
		if bits.OnesCount32(version^known) <= 1 {
			return true
		}
	}
	return false
}

// frameHeader locates a frame in the log.
type frameHeader struct {
	offset int64
	// oldestSequence is that of the oldest segment that is still needed.
	oldestSequence uint64
	sequence       uint64 // of the frame's segment
	// number counts all frames of the log from 1, and index those of the segment from 0.
	number, index uint64
	// archiveGeneration identifies the archive that has the archived items of the segments before oldestSequence.
	archiveGeneration uint64
	pins              []pin
}

// frame is one group commit.
type frame struct {
	frameHeader
	end                          int64
	items                        []*Item
	inventory, previousInventory []byte
	// isDamaged marks a decoded frame in which a value failed its checksum.
	isDamaged bool
}

// appendTo appends the encoded frame to data, and sets f.inventory.
func (f *frame) appendTo(data []byte, salt [8]byte) []byte {
	start := len(data)
	buffer := wire.Buffer(append(data, salt[:]...)).Fixed64(0).Uint(uint64(f.offset)).Uint(f.oldestSequence)
	buffer = buffer.Uint(f.sequence).Uint(f.number).Uint(f.index).Uint(f.archiveGeneration)
	buffer = appendPins(buffer, f.pins).Size(len(f.items))
	items, firstBackup := moveBackupsLast(f.items)
	listStart := len(buffer)
	for _, item := range items {
		flags := byte(item.Kind)
		if item == firstBackup {
			flags |= newPageFlag
		}
		if item.IsArchived {
			flags |= archivedFlag
		}
		buffer = buffer.Text(item.Key).Byte(flags)
		if item.Kind == entry.Value {
			buffer = buffer.Size(len(item.Value)).Uint(uint64(computeChecksum(item.Value)))
		}
	}
	f.inventory = encodeInventory(f.offset+int64(len(buffer)-start+len(f.previousInventory)), buffer[listStart:])
	buffer = append(buffer, f.previousInventory...)
	directory := buffer[start+framePrefixBytes:]
	binary.LittleEndian.PutUint32(buffer[start+8:], computeDirectoryChecksum(directory, FormatVersion))
	binary.LittleEndian.PutUint32(buffer[start+12:], uint32(len(directory)))
	for _, item := range items {
		if item == firstBackup {
			buffer = files.PadToBlock(buffer, f.offset-int64(start), files.PageBytes)
		}
		buffer = append(buffer, item.Value...)
	}
	return buffer
}

// moveBackupsLast keeps the order of the items of each key. firstBackup is nil if there is none.
func moveBackupsLast(items []*Item) (ordered []*Item, firstBackup *Item) {
	index := slices.IndexFunc(items, (*Item).IsBackup)
	if index < 0 {
		return items, nil
	}
	ordered = slices.DeleteFunc(slices.Clone(items), (*Item).IsBackup)
	for _, item := range items[index:] {
		if item.IsBackup() {
			ordered = append(ordered, item)
		}
	}
	return ordered, items[index]
}

func encodeInventory(valuesOffset int64, list []byte) []byte {
	return append(make(wire.Buffer, 0, binary.MaxVarintLen64+len(list)).Uint(uint64(valuesOffset)), list...)
}

// readItems decodes a list of at most maxCount records, whose values start at f.end in segment.
func (f *frame) readItems(reader *wire.Reader, maxCount int, segment []byte) {
	for len(f.items) < maxCount && reader.More() && reader.Err() == nil {
		key, flags := reader.Text(), reader.Byte()
		item := &Item{Entry: entry.Entry{Key: key, Kind: entry.Kind(flags &^ (archivedFlag | newPageFlag))}, IsArchived: flags&archivedFlag != 0}
		if flags&newPageFlag != 0 {
			f.end = files.AlignUp(f.end, files.PageBytes)
		}
		if item.Kind == entry.Value {
			start, length, checksum := f.end, int64(reader.Size()), uint32(reader.Uint())
			f.end += length
			if f.end <= int64(len(segment)) && computeChecksum(segment[start:f.end]) == checksum {
				item.Value = segment[start:f.end]
			} else if length > 0 {
				item.Kind, f.isDamaged = entry.Lost, true
			}
		}
		f.items = append(f.items, item)
	}
}

// decodePrevious returns the frame before f from f's copy of its inventory. segment holds its values.
func (f *frame) decodePrevious(segment []byte) frame {
	reader := wire.NewReader(f.previousInventory)
	previous := frame{frameHeader: frameHeader{number: f.number - 1}, end: int64(reader.Size()), isDamaged: true}
	previous.readItems(reader, math.MaxInt, segment)
	return previous
}

// getDirectoryEnd returns the length of the frame at the start of data, without its values.
func getDirectoryEnd(data []byte) int64 {
	return framePrefixBytes + int64(binary.LittleEndian.Uint32(data[12:]))
}

// decodeFrame decodes the frame at offset, with values that point into segment. It returns false if the
// directory is damaged.
func decodeFrame(segment []byte, offset int64, version uint32) (frame, bool) {
	data := segment[min(offset, int64(len(segment))):]
	if len(data) < framePrefixBytes {
		return frame{}, false
	}
	directoryEnd := getDirectoryEnd(data)
	if directoryEnd > int64(len(data)) || computeDirectoryChecksum(data[framePrefixBytes:directoryEnd], version) != binary.LittleEndian.Uint32(data[8:]) {
		return frame{}, false
	}
	reader := wire.NewReader(data[framePrefixBytes:directoryEnd])
	decoded, itemCount := frame{end: offset + directoryEnd}, math.MaxInt
	decoded.offset, decoded.oldestSequence = int64(reader.Uint()), reader.Uint()
	if version >= numberedVersion {
		decoded.sequence, decoded.number, decoded.index = reader.Uint(), reader.Uint(), reader.Uint()
		if version > numberedVersion {
			decoded.archiveGeneration, decoded.pins = reader.Uint(), readPins(reader)
		}
		itemCount = reader.Size()
	}
	list := reader.Rest()
	listReader := wire.NewReader(list)
	decoded.readItems(listReader, itemCount, segment)
	decoded.previousInventory = listReader.Rest()
	decoded.inventory = encodeInventory(offset+directoryEnd, list[:len(list)-len(decoded.previousInventory)])
	return decoded, reader.Err() == nil && listReader.Err() == nil && decoded.offset == offset
}

// decodeFrames returns the frames of a segment in order. It skips damaged ones by searching for the next
// occurrence of the salt.
func decodeFrames(segment []byte, header segmentHeader) (frames []frame) {
	for offset := int64(bothHeadersBytes); offset < int64(len(segment)); {
		distance := bytes.Index(segment[offset:], header.salt[:])
		if distance < 0 {
			break
		}
		offset += int64(distance)
		if decoded, isIntact := decodeFrame(segment, offset, header.version); isIntact {
			frames, offset = append(frames, decoded), decoded.end
		} else {
			offset++
		}
	}
	return frames
}
