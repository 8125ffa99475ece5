package thermal

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"iter"
	"math/bits"
	"slices"

	"github.com/vuhara/swarmnet/internal/compute/jpegrows"
)

const (
	jpegSignature = "\xff\xd8\xff"
	pngSignature  = "\x89PNG\r\n\x1a\n"

	// maxMultipartHeaderBytes bounds the text before the first image of a saved HTTP MJPEG stream.
	maxMultipartHeaderBytes = 1024
	// minStuffedByteCount tells the end of a JPEG scan from random data, which matches at one offset in 2^48.
	minStuffedByteCount = 4

	// Data outside every image may be a frame that has lost its header if it has 1/unreadDivisor of the previous image's
	// length, within these bounds. The trailers of DJI's files have less than 3 KiB.
	unreadDivisor                  = 4
	minUnreadBytes, maxUnreadBytes = 1 << 10, 16 << 10
)

// format describes a kind of image that may be followed by more images, as in an MJPEG or SEQ file.
type format struct {
	signature string
	// isStart tells an image from other data that starts with the signature. It may be nil.
	isStart func(data []byte) bool
	// open reads the image at the start of data. Its length is positive also on an error.
	open func(data []byte) (file *File, length int, err error)
}

var (
	jpegFormat = format{jpegSignature, jpegrows.IsImageStart, openJPEG}
	formats    = []format{
		jpegFormat, {pngSignature, nil, openPNG}, {fffSignature, isFFFStart, openFFF}, {"II*\x00", isTIFFStart, openTIFF}, {"MM\x00*", isTIFFStart, openTIFF},
	}

	// imageDataSignatures mark a JPEG scan of one or three components, a PNG header, and an MP4 or AVI video.
	imageDataSignatures = []string{"\xff\xda\x00\x08\x01", "\xff\xda\x00\x0c\x03", "\x00\x0dIHDR", "moov\x00", "AVI LIST"}

	errUnreadData = errors.New("the file holds further data that may be a video, or an image that is damaged or in another format")
)

func findFormat(data []byte) (found format, start int, err error) {
	for _, candidate := range formats {
		if bytes.HasPrefix(data, []byte(candidate.signature)) {
			return candidate, 0, nil
		}
	}
	header := data[:min(len(data), maxMultipartHeaderBytes)]
	hasPrefix := func(prefix string) bool { return bytes.HasPrefix(bytes.TrimLeft(header, "\r\n"), []byte(prefix)) }
	start = bytes.Index(header, []byte(jpegSignature[:2]))
	switch {
	case len(data) == 0:
		return format{}, 0, errors.New("the file is empty")
	case start == 0, start > 0 && hasPrefix("--"):
		return jpegFormat, start, nil
	case hasPrefix("II+\x00"), hasPrefix("MM\x00+"):
		return format{}, 0, errors.New("BigTIFF is unsupported; save the file as classic TIFF")
	}
	return format{}, 0, errors.New("the format is not TIFF, PNG, JPEG or FLIR FFF")
}

// storedImage is one of the images that a file concatenates. Its End follows its thumbnails.
type storedImage struct {
	ImageRange
	file *File
	err  error
}

// ImageRange locates an image at the offsets [Start, End) of a file. The data up to Next is thumbnails, or belongs to no image.
type ImageRange struct{ Start, End, Next int }

// listImages yields at least one image. It yields no other if data has an unknown format.
func listImages(data []byte) iter.Seq[storedImage] {
	return func(yield func(storedImage) bool) {
		current, start, err := findFormat(data)
		if err != nil {
			yield(storedImage{ImageRange{0, len(data), len(data)}, nil, err})
			return
		}
		for start < len(data) {
			file, length, err := current.open(data[start:])
			stored := storedImage{ImageRange{Start: start, End: start + length}, file, err}
			current, stored.Next = findNextImage(data, stored.End)
			if !yield(stored) {
				return
			}
			start = stored.Next
		}
	}
}

// ListImageRanges returns the images of an MJPEG, SEQ or other concatenated file, at least one. The data from each
// Start to its Next is a file of its own, which may be unreadable.
func ListImageRanges(data []byte) (ranges []ImageRange) {
	for stored := range listImages(data) {
		if stored.err == nil {
			stored.End -= stored.file.thumbnailBytes
		}
		ranges = append(ranges, stored.ImageRange)
	}
	return ranges
}

// findNextImage returns the format and the offset of the first image from offset on, or len(data).
func findNextImage(data []byte, offset int) (found format, start int) {
	for ; offset < len(data); offset++ {
		for index := range formats {
			if candidate := &formats[index]; data[offset] == candidate.signature[0] && candidate.isAtStartOf(data[offset:]) {
				return *candidate, offset
			}
		}
	}
	return format{}, len(data)
}

func (f format) isAtStartOf(data []byte) bool {
	return bytes.HasPrefix(data, []byte(f.signature)) && (f.isStart == nil || f.isStart(data))
}

// openSequence lists the pages of every image in data. Data that may be an image, but that it cannot read, becomes an
// unreadable page, so that no scan of the other pages clears the file.
func openSequence(data []byte) (*File, error) {
	file, isReadable := &File{}, false
	var firstErr error
	for stored := range listImages(data) {
		switch {
		case stored.err != nil:
			firstErr, file.Pages = cmp.Or(firstErr, stored.err), append(file.Pages, newUnreadablePage(stored.err))
		case isReadable:
			file.appendImage(stored.file)
		default:
			first := stored.file
			first.Width, first.Height = cmp.Or(first.Width, first.Pages[0].Width), cmp.Or(first.Height, first.Pages[0].Height)
			first.Pages = append(file.Pages, first.Pages...)
			file, isReadable = first, true
		}
		if stored.err == nil && mayBeImage(data[stored.End:stored.Next], stored.End-stored.Start) {
			file.Pages = append(file.Pages, newUnreadablePage(errUnreadData))
		}
		if len(file.Pages) > MaxFrameCount {
			break
		}
	}
	if !isReadable {
		return nil, firstErr
	}
	return file, nil
}

// mayBeImage reports whether the unread data after an image of imageBytes may be what is left of another one.
func mayBeImage(unread []byte, imageBytes int) bool {
	// Some cameras fill the last block of each image with zeros. A lost frame of theirs is at least as long as the image.
	blockBytes := 1 << bits.TrailingZeros(uint(imageBytes+len(unread)))
	if len(unread) < min(blockBytes, imageBytes) && len(bytes.TrimLeft(unread, "\x00")) == 0 {
		return false
	}
	return len(unread) >= min(max(imageBytes/unreadDivisor, minUnreadBytes), maxUnreadBytes) || containsImageData(unread)
}

func (f *File) appendImage(next *File) {
	f.isTruncated = next.isTruncated
	for _, page := range next.Pages {
		if err := checkDimensions(page.Width, page.Height); err != nil {
			page = newUnreadablePage(err)
		}
		f.Pages = append(f.Pages, page)
	}
}

// containsImageData reports whether data, which lies outside every readable image, holds a part of an image or a video.
func containsImageData(data []byte) bool {
	containsSignature := func(signature string) bool { return bytes.Contains(data, []byte(signature)) }
	return slices.ContainsFunc(imageDataSignatures, containsSignature) || containsJPEGScanEnd(data)
}

// containsJPEGScanEnd finds a JPEG image that has lost all of its headers: entropy-coded data, in which
// each 0xff is stuffed or starts a restart marker, followed by the end-of-image marker.
func containsJPEGScanEnd(data []byte) bool {
	const firstRestart, lastRestart, endOfImage = 0xd0, 0xd7, 0xd9
	stuffedCount := 0
	for index := 1; index < len(data); index++ {
		switch code := data[index]; {
		case data[index-1] != 0xff, firstRestart <= code && code <= lastRestart:
		case code == 0:
			stuffedCount++
		case code == endOfImage && stuffedCount >= minStuffedByteCount:
			return true
		default:
			stuffedCount = 0
		}
	}
	return false
}

// findStart returns the offset of the first image in data, or len(data).
func (f format) findStart(data []byte) int {
	for offset := 0; ; offset++ {
		gap := bytes.Index(data[offset:], []byte(f.signature))
		if gap < 0 {
			return len(data)
		}
		offset += gap
		if f.isStart == nil || f.isStart(data[offset:]) {
			return offset
		}
	}
}

// newUnreadablePage stands for a damaged frame among others, as in a recording that a power loss ended.
func newUnreadablePage(err error) Page {
	return Page{Width: MinSide, Height: MinSide, decode: func(context.Context) (*Frame, error) { return nil, err }, IsUnreadData: errors.Is(err, errUnreadData)}
}
