package video

import (
	"bytes"
	"encoding/binary"
	"io"
	"math/bits"
	"strings"
	"time"
)

const (
	elementHeaderBytes = 32
	asfDataHeaderBytes = 50
	// maxTrailerBytes is what may follow the last element of a container, such as a camera's signature or padding.
	maxTrailerBytes = 4 << 10
	// maxElementCount is more than the tags of a day's FLV recording.
	maxElementCount = 8 << 20
)

// element is a top-level part of a container.
type element struct {
	// length is zero if the element extends to the end of the file, as that of an unfinished recording does.
	length int64
	// isStart is set for the element that begins a recording. hasFrames is set for one that holds nothing but packets.
	isStart, hasFrames bool
}

// elementParsers holds, by ffmpeg's name of the demuxer, a function that parses the first elementHeaderBytes of an element.
// MPEG transport and program streams state no lengths, and ffmpeg reads them to their end.
var elementParsers = map[string]func(header []byte) (parsed element, isValid bool){
	"mov": parseBox, "avi": parseRIFFChunk, "matroska": parseEBMLElement, "asf": parseASFObject, "flv": parseFLVTag,
}

// parseBox follows ISO/IEC 14496-12, 4.2.
func parseBox(header []byte) (element, bool) {
	length, boxType := int64(binary.BigEndian.Uint32(header)), string(header[4:8])
	if length == 1 {
		length = int64(binary.BigEndian.Uint64(header[8:]))
	}
	isText := !strings.ContainsFunc(boxType, func(character rune) bool { return character < ' ' || character > '~' })
	return element{length: length, isStart: boxType == "moov", hasFrames: boxType == "mdat"}, isText && (length == 0 || length >= 8)
}

// parseRIFFChunk accepts the further chunks of OpenDML.
func parseRIFFChunk(header []byte) (element, bool) {
	const unknownLength = 1<<32 - 1
	parsed := element{isStart: string(header[8:12]) != "AVIX"}
	if length := int64(binary.LittleEndian.Uint32(header[4:])); length != 0 && length != unknownLength {
		parsed.length = 8 + length + length%2
	}
	return parsed, string(header[:4]) == "RIFF"
}

// parseEBMLElement follows RFC 8794, sections 4 to 6.
func parseEBMLElement(header []byte) (element, bool) {
	const headerID, segmentID, voidID = "\x1a\x45\xdf\xa3", "\x18\x53\x80\x67", 0xec
	id, idBytes := string(header[:4]), 4
	if header[0] == voidID {
		idBytes = 1
	}
	lengthBytes := bits.LeadingZeros8(header[idBytes]) + 1
	if lengthBytes > 8 {
		return element{}, false
	}
	parsed, unknownLength := element{isStart: id == segmentID}, uint64(1)<<(7*lengthBytes)-1
	if length := binary.BigEndian.Uint64(header[idBytes:]) >> (64 - 8*lengthBytes) & unknownLength; length != unknownLength {
		parsed.length = int64(idBytes+lengthBytes) + int64(length)
	}
	return parsed, id == headerID || id == segmentID || header[0] == voidID
}

// parseASFObject knows an object by the first four bytes of its GUID.
func parseASFObject(header []byte) (element, bool) {
	const headerID, dataID = 0x75b22630, 0x75b22636
	const simpleIndexID, indexID, mediaIndexID, timecodeIndexID = 0x33000890, 0xd6e229d3, 0xfeb103f8, 0x3cb73fd0
	id, length := binary.LittleEndian.Uint32(header), int64(binary.LittleEndian.Uint64(header[16:]))
	switch id {
	case dataID:
		if length <= asfDataHeaderBytes {
			return element{}, true
		}
	case headerID, simpleIndexID, indexID, mediaIndexID, timecodeIndexID:
	default:
		return element{}, false
	}
	return element{length: length, isStart: id == headerID}, length > 0
}

// asfProperties is zero for another format.
type asfProperties struct {
	// ffprobe omits duration for a truncated file.
	duration time.Duration
	// blockBytes is the length of the data packets, over which the frames are spread. The first is at the file offset blocksStart.
	blockBytes, blocksStart int64
}

func readASFProperties(file io.ReaderAt) asfProperties {
	const blockBytesOffset = 96
	const propertiesID, playDurationOffset, prerollOffset, tick = "\xa1\xdc\xab\x8c\x47\xa9\xcf\x11", 64, 80, 100 * time.Nanosecond
	header := make([]byte, 64<<10)
	_, _ = file.ReadAt(header, 0) // what is not read stays zero
	start := bytes.Index(header[:len(header)-blockBytesOffset-4], []byte(propertiesID))
	if start < 0 {
		return asfProperties{}
	}
	headerObject, _ := parseASFObject(header)
	readField := func(offset int) time.Duration {
		return time.Duration(binary.LittleEndian.Uint64(header[start+offset:]))
	}
	return asfProperties{
		duration:   readField(playDurationOffset)*tick - readField(prerollOffset)*time.Millisecond,
		blockBytes: int64(binary.LittleEndian.Uint32(header[start+blockBytesOffset:])), blocksStart: headerObject.length + asfDataHeaderBytes,
	}
}

// parseFLVTag includes the length field that follows each tag and the file's header.
func parseFLVTag(header []byte) (element, bool) {
	const tagHeaderBytes, backPointerBytes, audioType, videoType, scriptType = 11, 4, 8, 9, 18
	if bytes.HasPrefix(header, []byte("FLV")) {
		return element{length: int64(binary.BigEndian.Uint32(header[5:])) + backPointerBytes, isStart: true}, true
	}
	tagType := header[0] & 0x1f
	return element{length: tagHeaderBytes + int64(binary.BigEndian.Uint32(header)&0xffffff) + backPointerBytes}, tagType == audioType || tagType == videoType || tagType == scriptType
}

// containerLayout is what the lengths of a container's elements say about its file.
type containerLayout struct {
	// isTruncated is set if an element extends beyond the end of the file.
	isTruncated bool
	// hasSurplusData is set if a second recording or unknown data follows the first recording.
	hasSurplusData bool
	// framesEnd is the offset that follows the last element with hasFrames, or zero.
	framesEnd int64
}

// readLayout walks the top-level elements. ffmpeg stops silently where the first recording of a file ends.
func readLayout(file io.ReaderAt, sizeBytes int64, formatName string) (layout containerLayout, err error) {
	demuxer, _, _ := strings.Cut(formatName, ",")
	parseElement, hasStarted := elementParsers[demuxer], false
	isClosed := false // set if no top-level element can add frames that the recording's index lacks
	for offset, elementCount := int64(0), 0; parseElement != nil && offset < sizeBytes; elementCount++ {
		header := make([]byte, elementHeaderBytes)
		if _, err := file.ReadAt(header[:min(elementHeaderBytes, sizeBytes-offset)], offset); err != nil {
			return layout, err
		}
		parsed, isValid := parseElement(header)
		remainingBytes := sizeBytes - offset
		switch {
		case !isValid || elementCount == maxElementCount:
			layout.hasSurplusData = remainingBytes > maxTrailerBytes && (!isClosed || !isBlockPadding(file, offset, sizeBytes))
			return layout, nil
		case parsed.isStart && hasStarted:
			layout.hasSurplusData = true
			return layout, nil
		case parsed.length == 0:
			parsed.length = remainingBytes
		case parsed.length > remainingBytes:
			// Text after the last box of an MP4 file parses as a long box.
			layout.isTruncated = demuxer != "mov" || parsed.hasFrames || remainingBytes > maxTrailerBytes
			return layout, nil
		}
		if parsed.isStart {
			isClosed = demuxer != "flv" && (demuxer != "mov" || !isFragmented(file, offset, offset+parsed.length))
		}
		offset, hasStarted = offset+parsed.length, hasStarted || parsed.isStart
		if parsed.hasFrames {
			layout.framesEnd = offset
		}
	}
	return layout, nil
}

// isFragmented reports whether the moov box at [start, end) announces fragments, or is unreadable.
func isFragmented(file io.ReaderAt, start, end int64) bool {
	const boxHeaderBytes = 8
	header := make([]byte, elementHeaderBytes)
	for offset := start + boxHeaderBytes; offset < end; {
		_, err := file.ReadAt(header[:boxHeaderBytes], offset)
		child, isValid := parseBox(header)
		if err != nil || !isValid || child.length == 0 || string(header[4:8]) == "mvex" {
			return true
		}
		offset += child.length
	}
	return false
}

// isBlockPadding reports whether the bytes from offset on are zeros that only fill the file's last block.
func isBlockPadding(file io.ReaderAt, offset, sizeBytes int64) bool {
	const maxBlockBytes = 1 << 20
	if sizeBytes-offset >= min(sizeBytes&-sizeBytes, maxBlockBytes) {
		return false
	}
	padding := make([]byte, sizeBytes-offset)
	_, err := file.ReadAt(padding, offset)
	return err == nil && len(bytes.TrimLeft(padding, "\x00")) == 0
}
