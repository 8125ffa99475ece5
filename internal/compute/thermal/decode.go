// Package thermal decodes the files that thermal cameras save, and renders them for display.
package thermal

import (
	"context"
	"fmt"

	"github.com/vuhara/swarmnet/internal/compute/modality"
	"github.com/vuhara/swarmnet/internal/compute/rowstream"
)

// Limits of a file. Open checks them before any pixel is decoded. They bound the time and the memory of decoding.
const (
	MinSide       = 8
	MaxSide       = 8192
	MaxPixelCount = 4096 * 3072

	MaxFrameCount      = 256
	MaxTotalPixelCount = 5 * MaxPixelCount
)

// FileExtensions lists the lower-case extensions of the files that Open reads.
var FileExtensions = []string{".jpg", ".jpeg", ".rjpg", ".rjpeg", ".mjpg", ".mjpeg", ".mpo", ".png", ".apng", ".tif", ".tiff", ".fff", ".seq"}

// Frame is a decoded single-channel image.
type Frame struct {
	Width, Height int
	// Pixels holds the intensities in row-major order. 8-bit samples are scaled to 16 bits.
	Pixels []uint16
	// IsRaw reports that Pixels holds 16-bit sensor counts or scaled temperatures rather than a rendered picture.
	IsRaw bool
	// Class is what a rendered picture shows.
	Class modality.Class
	// Camera is nil if the file does not say where the frame was taken.
	Camera *Camera
	// MapWidthM is the distance on the ground across a map, or zero for a camera's own frame.
	MapWidthM float64
	// UnlocatedCamera is set instead of Camera if the file has the camera's angles or height but no position.
	UnlocatedCamera *Camera
	// HasAmbiguousPosition is set if Camera is nil because the file's coordinates lack their hemispheres.
	HasAmbiguousPosition bool
	CaptureTime
	// IsOffsetFromPicture reports sensor counts that may cover another view than the file's own picture.
	IsOffsetFromPicture bool
	// MissWarning says why Pixels may lack a part of what the camera saw, or is empty.
	MissWarning string
	// Source is the file's own encoding of exactly Pixels, or nil if that cannot be decoded band by band.
	Source *rowstream.Source

	// isPaletteInverted reports that Pixels are not the luma of the picture.
	isPaletteInverted bool
}

// File is an image file whose headers have been read. Its pages must not be decoded concurrently.
type File struct {
	// Width and Height are the size at which the file is shown. A frame may have another resolution.
	Width, Height int
	// Pages has at least one element.
	Pages []Page
	// LacksThumbnail is set if the file ends before the end of a thumbnail that its first image lists.
	LacksThumbnail bool

	// isTruncated is set if the last image lacks its end, even if its pages can be decoded.
	isTruncated bool
	// thumbnailBytes is the part of the first image's length that its trailing thumbnails take.
	thumbnailBytes int
}

// Page is a frame that is not yet decoded.
type Page struct {
	Width, Height int
	decode        func(context.Context) (*Frame, error)
	// IsExtraBand marks a further channel of the previous page's exposure. IsUnreadData marks data that belongs to no image.
	IsExtraBand, IsUnreadData bool
}

// Open reads the headers of a TIFF, PNG, JPEG, radiometric JPEG, MJPEG, FLIR FFF or FLIR SEQ file. Pixel
// coordinates are those of the stored picture; the EXIF orientation is not applied.
func Open(data []byte) (*File, error) {
	file, err := openSequence(data)
	if err != nil {
		return nil, fmt.Errorf("unreadable image: %w", err)
	}
	if err := checkDimensions(file.Width, file.Height); err != nil {
		return nil, err
	}
	for _, page := range file.Pages {
		if err := checkDimensions(page.Width, page.Height); err != nil {
			return nil, err
		}
	}
	if len(file.Pages) > MaxFrameCount || file.GetPixelCount() > MaxTotalPixelCount {
		return nil, fmt.Errorf("too many frames: the limits are %d frames and %d pixels in total; split the file", MaxFrameCount, MaxTotalPixelCount)
	}
	return file, nil
}

// GetPixelCount returns the sum over all pages.
func (f *File) GetPixelCount() (pixelCount int) {
	for _, page := range f.Pages {
		pixelCount += page.Width * page.Height
	}
	return pixelCount
}

// IsComplete reports whether the file ends with a whole and undamaged image, which a partial copy does not.
func (f *File) IsComplete(ctx context.Context) bool {
	frame, err := f.Pages[len(f.Pages)-1].Decode(ctx)
	return err == nil && frame.MissWarning == "" && !f.isTruncated
}

// Decode returns the page's frame. It ends within milliseconds of ctx.
func (p Page) Decode(ctx context.Context) (frame *Frame, err error) {
	frame, err = p.decode(ctx)
	switch {
	case ctx.Err() != nil:
		return nil, ctx.Err()
	case err != nil:
		return nil, fmt.Errorf("unreadable image: %w", err)
	}
	return frame, nil
}

func checkDimensions(width, height int) error {
	if width > MaxSide || height > MaxSide || width*height > MaxPixelCount {
		return fmt.Errorf("image too large: %dx%d pixels, the limits are %d per side and %d in total", width, height, MaxSide, MaxPixelCount)
	}
	if width < MinSide || height < MinSide {
		return fmt.Errorf("image too small: %dx%d pixels, the minimum is %d per side", width, height, MinSide)
	}
	return nil
}

func newFrame(width, height int) *Frame {
	return &Frame{Width: width, Height: height, Pixels: make([]uint16, width*height)}
}

// IsBlank reports whether the frame has no contrast beyond the rounding of a lossy codec.
func (f *Frame) IsBlank() bool {
	low, high, tolerance := f.Pixels[0], f.Pixels[0], uint16(2*257)
	if f.IsRaw {
		tolerance = 0
	}
	for _, sample := range f.Pixels {
		low, high = min(low, sample), max(high, sample)
		if high-low > tolerance {
			return false
		}
	}
	return true
}
