package thermal

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"math"
	"math/bits"
	"time"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/compute/rowstream"
	"github.com/vuhara/swarmnet/internal/compute/zerorun"
)

// A FLIR FFF file is a header, a directory and records. A SEQ file is a series of FFF files.
const (
	fffSignature      = "FFF\x00"
	fffHeaderBytes    = 32
	fffEntryBytes     = 32
	fffRawHeaderBytes = 32
	fffGPSBytes       = 32
	fffTimeOffset     = 0x384 // in the camera record: Unix seconds, then milliseconds

	fffRawRecordType    = 0x01
	fffCameraRecordType = 0x20
	fffGPSRecordType    = 0x2b
)

var errInvalidFFF = errors.New("the FLIR FFF file has no complete raw data record; compressed CSQ frames are unsupported")

func openFFF(data []byte) (*File, int, error) {
	file, length, err := readFFFFrame(data)
	// A damaged record length must not hide the frames that follow.
	length = 1 + format{signature: fffSignature, isStart: hasFFFVersion}.findStart(data[1:length])
	return file, length, err
}

func isFFFVersion(version uint32) bool { return version >= 100 && version < 200 }

// isFFFStart also accepts a truncated header.
func isFFFStart(data []byte) bool { return len(data) < fffHeaderBytes || hasFFFVersion(data) }

// hasFFFVersion tells a header from samples that equal its signature.
func hasFFFVersion(data []byte) bool {
	return len(data) >= fffHeaderBytes && (isFFFVersion(binary.BigEndian.Uint32(data[20:])) || isFFFVersion(binary.LittleEndian.Uint32(data[20:])))
}

// readFFFFrame reads the directory of the frame at the start of data, and returns the offset that follows its records.
func readFFFFrame(data []byte) (file *File, end int, err error) {
	if len(data) < fffHeaderBytes {
		return nil, len(data), errInvalidFFF
	}
	var order binary.ByteOrder = binary.BigEndian
	if !isFFFVersion(order.Uint32(data[20:])) {
		order = binary.LittleEndian
	}
	var camera *Camera
	var captureTime CaptureTime
	var rawStart, rawEnd int
	file, end = &File{}, fffHeaderBytes
	entryStart, entryCount := int(order.Uint32(data[24:])), order.Uint32(data[28:])
	for ; entryCount > 0 && entryStart+fffEntryBytes <= len(data); entryCount, entryStart = entryCount-1, entryStart+fffEntryBytes {
		entry := data[entryStart:]
		recordType, recordStart := order.Uint16(entry), int(order.Uint32(entry[12:]))
		recordEnd := recordStart + int(order.Uint32(entry[16:]))
		end = max(end, entryStart+fffEntryBytes)
		if recordType == 0 || recordEnd > len(data) {
			file.isTruncated = file.isTruncated || recordType != 0
			continue
		}
		end = max(end, recordEnd)
		switch {
		case recordType == fffRawRecordType && rawEnd == 0 && recordEnd-recordStart > fffRawHeaderBytes:
			rawStart, rawEnd = recordStart, recordEnd
		case recordType == fffGPSRecordType && recordEnd-recordStart >= fffGPSBytes:
			camera = readFFFPosition(data[recordStart:])
		case recordType == fffCameraRecordType && recordEnd-recordStart >= fffTimeOffset+8:
			captureTime = readFFFTime(data[recordStart:])
		}
	}
	if rawEnd == 0 {
		return nil, end, errInvalidFFF
	}
	raw, err := readFFFRawRecord(data, rawStart, rawEnd)
	file.Pages = []Page{{Width: raw.Width, Height: raw.Height, decode: func(ctx context.Context) (*Frame, error) {
		decoded, err := raw.decode(ctx)
		if err == nil {
			decoded.Camera, decoded.CaptureTime = camera, captureTime
		}
		return decoded, err
	}}}
	return file, end, err
}

// readFFFPosition reads a GPS record, which is little-endian in every file.
func readFFFPosition(record []byte) *Camera {
	order := binary.LittleEndian
	latitude, longitude := math.Float64frombits(order.Uint64(record[16:])), math.Float64frombits(order.Uint64(record[24:]))
	if order.Uint32(record) == 0 || !geo.IsPosition(latitude, longitude) {
		return nil
	}
	return &Camera{Position: Position{latitude, longitude}}
}

// getFFFRecordOrder returns the byte order in which the record's first field is 2.
func getFFFRecordOrder(record []byte) binary.ByteOrder {
	if binary.BigEndian.Uint16(record) == 2 {
		return binary.BigEndian
	}
	return binary.LittleEndian
}

func readFFFTime(record []byte) CaptureTime {
	order := getFFFRecordOrder(record)
	return NewCaptureTime(time.UnixMilli(1000*int64(order.Uint32(record[fffTimeOffset:])) + int64(order.Uint32(record[fffTimeOffset+4:])&0xffff)))
}

func readFFFRawRecord(data []byte, start, end int) (Page, error) {
	order := getFFFRecordOrder(data[start:])
	width, height, samples := int(order.Uint16(data[start+2:])), int(order.Uint16(data[start+4:])), data[start+fffRawHeaderBytes:end]
	if len(samples) == 2*width*height {
		return Page{Width: width, Height: height, decode: func(context.Context) (*Frame, error) {
				return newCountsFrame(data, start+fffRawHeaderBytes, width, height, order), nil
			}},

			checkDimensions(width, height)
	}
	embedded, _, err := openPNG(samples)
	if err != nil {
		return Page{}, errInvalidFFF
	}
	page := embedded.Pages[0]
	return Page{Width: page.Width, Height: page.Height, decode: func(ctx context.Context) (*Frame, error) {
			frame, err := page.decode(ctx)
			if err != nil || !frame.IsRaw {
				return nil, cmp.Or(err, errInvalidFFF)
			}
			correctByteOrder(frame.Pixels)
			return frame, nil
		}},

		checkDimensions(page.Width, page.Height)
}

// newRawFrame reads the uncompressed 16-bit samples at offset start of data.
func newRawFrame(data []byte, start, width, height int, order binary.ByteOrder) *Frame {
	frame := newFrame(width, height)
	frame.IsRaw, frame.Source = true, rowstream.NewUncompressedSource(data, start, width, height, order)
	rowstream.ReadSamples(frame.Pixels, data[start:], order)
	return frame
}

const zeroFilledWarning = "a part of the image is filled with zeros or 0xff, as by a damaged card or an interrupted copy"

// newCountsFrame is newRawFrame for the samples of a sensor, which never reads zero or 0xffff for a whole sector.
func newCountsFrame(data []byte, start, width, height int, order binary.ByteOrder) *Frame {
	frame := newRawFrame(data, start, width, height, order)
	if zerorun.FindRuns(data, start, start+2*width*height) != nil {
		frame.MissWarning = zeroFilledWarning
	}
	return frame
}

// correctByteOrder swaps the bytes of every sample if that makes neighboring samples more similar.
// Most FLIR cameras write little-endian samples into the embedded PNG, and no field says which do.
func correctByteOrder(samples []uint16) {
	variation, swappedVariation := 0, 0
	for index := 1; index < len(samples); index++ {
		previous, current := samples[index-1], samples[index]
		variation += int(max(previous, current) - min(previous, current))
		previous, current = bits.ReverseBytes16(previous), bits.ReverseBytes16(current)
		swappedVariation += int(max(previous, current) - min(previous, current))
	}
	if swappedVariation < variation {
		for index, sample := range samples {
			samples[index] = bits.ReverseBytes16(sample)
		}
	}
}
