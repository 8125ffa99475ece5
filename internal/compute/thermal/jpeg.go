package thermal

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"image"
	"image/jpeg"
	"math"
	"slices"

	"github.com/vuhara/swarmnet/internal/compute/jpegrows"
	"github.com/vuhara/swarmnet/internal/compute/rowstream"
)

// A radiometric JPEG carries the sensor counts in application segments. DJI splits bare little-endian
// samples over APP3 segments, or APP4 in the XT S. FLIR splits an FFF file over APP1 segments.
const (
	markerAPP1, markerAPP2, markerAPP3, markerAPP4 = 0xe1, 0xe2, 0xe3, 0xe4

	flirSegmentSignature   = "FLIR\x00"
	flirSegmentHeaderBytes = 8
	exifSegmentSignature   = "Exif\x00\x00"
)

// The Multi-Picture Format (CIPA DC-007) lists the images that follow the first one. An entry starts with attributes and a length.
const (
	mpfSegmentSignature = "MPF\x00"
	tagMPFEntries       = 0xb002
	mpfEntryBytes       = 16
	mpfClassThumbnail   = 1
)

const (
	// maxSegmentCount is far above the 256 segments that 16 MiB of sensor counts take.
	maxSegmentCount = 4096
	// maxUnstrippedBytes is the metadata that is not worth a copy of the file.
	maxUnstrippedBytes = 1000
)

// djiSensorSizes lists the resolutions whose counts may accompany an enlarged or unreadable picture.
var djiSensorSizes = []image.Point{{640, 512}, {1280, 1024}, {160, 120}}

// jpegFile holds the parts of a file, as slices of it.
type jpegFile struct {
	data            []byte
	pictureSize     image.Point
	pictureSegments [][]byte
	pictureBytes    int
	// applicationData holds the parameters of the segments that may contain sensor counts, by marker.
	applicationData    map[byte][][]byte
	exif, pictureIndex *tiffDirectory
}

func openJPEG(data []byte) (*File, int, error) {
	length := jpegrows.GetImageLength(data)
	file := &jpegFile{data: data[:length], applicationData: map[byte][][]byte{}}
	segmentCount := 0
	for segment := range jpegrows.ListSegments(file.data) {
		segmentCount++
		if segmentCount > maxSegmentCount {
			return nil, length, fmt.Errorf("JPEG has more than %d segments", maxSegmentCount)
		}
		file.addSegment(segment)
	}
	opened, err := file.listPages()
	thumbnailBytes, isComplete := file.measureThumbnails(data[length:])
	if err == nil {
		opened.isTruncated, opened.thumbnailBytes, opened.LacksThumbnail = !file.hasEndMarker(), thumbnailBytes, !isComplete
	}
	return opened, length + thumbnailBytes, err
}

func (f *jpegFile) hasEndMarker() bool {
	return bytes.HasSuffix(f.data, []byte{0xff, jpegrows.MarkerEndOfImage})
}

// measureThumbnails returns the length of the images at the start of rest that the file lists as its thumbnails.
// isComplete is false if rest ends before the end of one.
func (f *jpegFile) measureThumbnails(rest []byte) (length int, isComplete bool) {
	const maxPaddingBytes = 64
	if f.pictureIndex == nil {
		return 0, true
	}
	_, entries := f.pictureIndex.getField(tagMPFEntries)
	isComplete = true
	for order := f.pictureIndex.order; len(entries) >= 2*mpfEntryBytes; {
		entries = entries[mpfEntryBytes:]
		start := length + format{signature: jpegSignature, isStart: jpegrows.IsImageStart}.findStart(rest[length:])
		if byte(order.Uint32(entries)>>16) != mpfClassThumbnail {
			break
		}
		isComplete = int64(order.Uint32(entries[4:])) <= int64(len(rest)-start)
		if start == len(rest) {
			break
		}
		// An editor may have removed the thumbnail and kept its entry.
		imageBytes := jpegrows.GetImageLength(rest[start:])
		if padding := int(order.Uint32(entries[4:])) - imageBytes; padding < 0 || padding > maxPaddingBytes {
			break
		}
		length = start + imageBytes
	}
	return length, isComplete
}

func (f *jpegFile) listPages() (*File, error) {
	counts, hasCounts := f.findCounts()
	if !hasCounts {
		if f.pictureSize == (image.Point{}) {
			return nil, errors.New("invalid or unsupported jpeg header: it has no Huffman-coded frame")
		}
		return &File{Pages: []Page{{Width: f.pictureSize.X, Height: f.pictureSize.Y, decode: f.decodePicture}}}, nil
	}
	opened := &File{Pages: []Page{{Width: counts.Width, Height: counts.Height, decode: func(ctx context.Context) (*Frame, error) { return f.decodeCounts(ctx, counts) }}}}
	// Results keep the picture's coordinates wherever the counts can be laid over it.
	if f.hasAspectOf(counts) && checkDimensions(f.pictureSize.X, f.pictureSize.Y) == nil {
		opened.Width, opened.Height = f.pictureSize.X, f.pictureSize.Y
	}
	return opened, nil
}

func (f *jpegFile) addSegment(segment jpegrows.Segment) {
	switch marker, parameters := segment.Marker, segment.Parameters; {
	case marker == markerAPP1 && len(parameters) > flirSegmentHeaderBytes && bytes.HasPrefix(parameters, []byte(flirSegmentSignature)):
		f.applicationData[marker] = append(f.applicationData[marker], parameters[flirSegmentHeaderBytes:])
	case marker == markerAPP1 && f.exif == nil && bytes.HasPrefix(parameters, []byte(exifSegmentSignature)):
		f.exif, _ = readFirstDirectory(parameters[len(exifSegmentSignature):])
	case marker == markerAPP2 && bytes.HasPrefix(parameters, []byte(mpfSegmentSignature)):
		f.pictureIndex, _ = readFirstDirectory(parameters[len(mpfSegmentSignature):])
	case marker == markerAPP3 || marker == markerAPP4:
		f.applicationData[marker] = append(f.applicationData[marker], parameters)
	case marker <= jpegrows.MarkerAPP0 || marker == jpegrows.MarkerAPP14: // these two name the color space
		if marker >= jpegrows.MarkerBaselineFrame && marker <= jpegrows.MarkerProgressiveFrame && len(parameters) > 5 && f.pictureSize == (image.Point{}) {
			f.pictureSize = image.Pt(int(binary.BigEndian.Uint16(parameters[3:])), int(binary.BigEndian.Uint16(parameters[1:])))
		}
		f.pictureSegments, f.pictureBytes = append(f.pictureSegments, f.data[segment.Start:segment.End]), f.pictureBytes+segment.End-segment.Start
	}
}

func (f *jpegFile) hasAspectOf(counts Page) bool {
	return math.Abs(float64(f.pictureSize.X*counts.Height)/float64(f.pictureSize.Y*counts.Width)-1) < 0.01
}

func (f *jpegFile) findCounts() (counts Page, isFound bool) {
	for _, marker := range []byte{markerAPP3, markerAPP4} {
		byteCount := 0
		for _, parameters := range f.applicationData[marker] {
			byteCount += len(parameters)
		}
		for _, size := range append([]image.Point{f.pictureSize, f.pictureSize.Div(2)}, djiSensorSizes...) {
			if byteCount == 2*size.X*size.Y && checkDimensions(size.X, size.Y) == nil {
				return Page{Width: size.X, Height: size.Y, decode: func(context.Context) (*Frame, error) {
						return newCountsFrame(slices.Concat(f.applicationData[marker]...), 0, size.X, size.Y, binary.LittleEndian), nil
					}},

					true
			}
		}
	}
	embedded, _, err := readFFFFrame(slices.Concat(f.applicationData[markerAPP1]...))
	if err != nil {
		return Page{}, false
	}
	return embedded.Pages[0], true
}

// decodeCounts prefers the counts to the picture, which has a palette, overlays and fewer levels.
func (f *jpegFile) decodeCounts(ctx context.Context, counts Page) (*Frame, error) {
	frame, err := counts.decode(ctx)
	if err != nil || frame.IsBlank() {
		if picture, pictureErr := f.decodePicture(ctx); pictureErr == nil {
			return picture, nil
		}
	}
	if err != nil {
		return nil, err
	}
	metadata := readMetadata(f.exif, f.data)
	metadata.describeFrame(frame)
	frame.Source = nil
	frame.IsOffsetFromPicture = !f.hasAspectOf(counts) || metadata.isPictureCropped()
	return frame, nil
}

func (f *jpegFile) decodePicture(ctx context.Context) (frame *Frame, err error) {
	if err := checkDimensions(f.pictureSize.X, f.pictureSize.Y); err != nil {
		return nil, err
	}
	stripped := f.data
	if len(f.data)-f.pictureBytes > maxUnstrippedBytes {
		stripped = slices.Concat(slices.Concat([][]byte{f.data[:2]}, f.pictureSegments)...)
		if f.hasEndMarker() {
			stripped = append(stripped, 0xff, jpegrows.MarkerEndOfImage)
		}
	}
	frame, err = decodeJPEG(ctx, stripped)
	if err != nil {
		return nil, fmt.Errorf("truncated, corrupt or unsupported jpeg data: %w", err)
	}
	readMetadata(f.exif, f.data).describeFrame(frame)
	return frame, nil
}

func decodeJPEG(ctx context.Context, data []byte) (*Frame, error) {
	if decoder, err := jpegrows.NewDecoder(data); err == nil {
		picture, bandEnds, err := decoder.ReadPicture(ctx)
		if err != nil {
			return nil, err
		}
		frame := convertPicture(picture)
		if !decoder.IsIntact() {
			frame.MissWarning = "the JPEG data is damaged or truncated, so a part of the picture may be wrong"
		}
		if frame.isPaletteInverted {
			return frame, nil
		}
		frame.Source = &rowstream.Source{Layout: rowstream.Layout{Width: frame.Width, Height: frame.Height, Encoding: rowstream.JPEG, BandEnds: bandEnds}, Data: data}
		return frame, nil
	}
	picture, err := jpegrows.DecodeScans(ctx, data)
	if errors.Is(err, jpegrows.ErrUnsupported) {
		picture, err = decodeCMYK(ctx, data)
	}
	if err != nil {
		return nil, err
	}
	return convertPicture(picture), nil
}

// decodeCMYK uses package image/jpeg, whose errors also name the defects of other files.
func decodeCMYK(ctx context.Context, data []byte) (image.Image, error) {
	// Every occurrence counts, so that no disagreement about the segments can hide a scan.
	if scanCount := bytes.Count(data, []byte{0xff, jpegrows.MarkerStartOfScan}); scanCount > jpegrows.MaxScanCount {
		return nil, fmt.Errorf("it has %d scans, and the limit is %d", scanCount, jpegrows.MaxScanCount)
	}
	config, err := jpeg.DecodeConfig(bytes.NewReader(data))
	if err != nil {
		return nil, err
	}
	if config.Width*config.Height > MaxPixelCount/2 { // up to 26 bytes a pixel
		return nil, fmt.Errorf("a CMYK picture may have at most %d pixels", MaxPixelCount/2)
	}
	if err := checkDimensions(config.Width, config.Height); err != nil {
		return nil, err
	}
	return jpeg.Decode(cancelableReader{ctx, bytes.NewReader(data)})
}
