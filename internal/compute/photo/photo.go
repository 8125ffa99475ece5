// Package photo shrinks a photo until it fits an attachment or a message.
package photo

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"image"
	_ "image/gif" // registers the decoder
	"image/jpeg"
	_ "image/png" // registers the decoder
	"math"

	"github.com/bep/imagemeta"
	_ "golang.org/x/image/bmp" // registers the decoder
	"golang.org/x/image/draw"
	_ "golang.org/x/image/tiff" // registers the decoder
	_ "golang.org/x/image/webp" // registers the decoder
)

const (
	// MaxFileBytes limits the file of a photo.
	MaxFileBytes = 16 << 20
	// maxJPEGPixels admits a phone's 64 MP mode. Other formats need up to 8 bytes for each pixel.
	maxJPEGPixels, maxOtherPixels = 65_000_000, 25_000_000
	// maxScanCount limits the passes of a progressive JPEG, each of which may visit every pixel.
	maxScanCount  = 32
	maxSide       = 1280
	minStepFactor = 0.6
	jpegQuality   = 60
)

// ErrUnreadable is wrapped by the error for a file that is no usable picture.
var ErrUnreadable = errors.New("unreadable photo")

// shrinkInProcess returns an upright JPEG of at most limitBytes.
func shrinkInProcess(ctx context.Context, file []byte, limitBytes int) ([]byte, error) {
	source, err := decodeImage(file)
	if err != nil {
		return nil, err
	}
	// Sampling at twice the final size and then filtering is far cheaper than filtering every pixel.
	source = resizeImage(source, 2*maxSide, draw.ApproxBiLinear)
	orientation := readOrientation(file)
	for side := maxSide; ctx.Err() == nil; {
		picture := resizeImage(source, side, draw.BiLinear)
		var encoded bytes.Buffer
		if err := jpeg.Encode(&encoded, applyOrientation(picture, orientation), &jpeg.Options{Quality: jpegQuality}); err != nil {
			return nil, err
		}
		side = max(picture.Rect.Dx(), picture.Rect.Dy())
		if encoded.Len() <= limitBytes || side == 1 {
			return encoded.Bytes(), nil
		}
		// The size follows the area, but falls faster where filtering removes noise; hence the small steps.
		factor := max(minStepFactor, 0.95*math.Sqrt(float64(limitBytes)/float64(encoded.Len())))
		source, side = picture, max(1, int(factor*float64(side)))
	}
	return nil, ctx.Err()
}

// formatOriginalSize returns the upright size of file, or "" if picture, which was made from it, is not smaller.
func formatOriginalSize(file, picture []byte) string {
	original, _, _ := image.DecodeConfig(bytes.NewReader(file)) // both have been decoded
	reduced, _, _ := image.DecodeConfig(bytes.NewReader(picture))
	if reduced.Width*reduced.Height == original.Width*original.Height {
		return ""
	}
	if readOrientation(file) >= 5 {
		original.Width, original.Height = original.Height, original.Width
	}
	return fmt.Sprintf("%dx%d", original.Width, original.Height)
}

func decodeImage(file []byte) (image.Image, error) {
	config, format, err := image.DecodeConfig(bytes.NewReader(file))
	if err != nil {
		return nil, fmt.Errorf("expected JPEG, PNG, WebP, GIF, BMP or TIFF: %w", err)
	}
	limit := maxOtherPixels
	if format == "jpeg" {
		scanCount := countScans(file)
		if scanCount > maxScanCount {
			return nil, fmt.Errorf("the JPEG has %d scans, expected at most %d", scanCount, maxScanCount)
		}
		if scanCount == 1 { // a progressive JPEG is decoded through its coefficients
			limit = maxJPEGPixels
		}
	}
	if pixelCount := int64(config.Width) * int64(config.Height); pixelCount == 0 || pixelCount > int64(limit) {
		return nil, fmt.Errorf("the picture has %d × %d pixels, expected 1 to %d in all", config.Width, config.Height, limit)
	}
	decoded, _, err := image.Decode(bytes.NewReader(file))
	return decoded, err
}

// countScans returns the number of scans of a JPEG's first picture. It skips the segments, which may
// hold thumbnails.
func countScans(file []byte) (count int) {
	const startOfScan, endOfImage, firstRestart, startOfImage = 0xda, 0xd9, 0xd0, 0xd8
	for index := 0; index+3 < len(file); index++ {
		marker := file[index+1]
		if file[index] != 0xff || marker == 0 || marker == 0xff || marker >= firstRestart && marker <= startOfImage {
			continue
		}
		if marker == endOfImage {
			break
		}
		if marker == startOfScan {
			count++
		}
		index += 1 + int(file[index+2])<<8 + int(file[index+3])
	}
	return count
}

// resizeImage returns source on white, with a longer side of at most side.
func resizeImage(source image.Image, side int, scaler draw.Scaler) *image.RGBA {
	size := source.Bounds().Size()
	if longerSide := max(size.X, size.Y); longerSide > side {
		size = image.Pt(max(1, size.X*side/longerSide), max(1, size.Y*side/longerSide))
	}
	resized := image.NewRGBA(image.Rectangle{Max: size})
	draw.Draw(resized, resized.Rect, image.White, image.Point{}, draw.Src)
	scaler.Scale(resized, resized.Rect, source, source.Bounds(), draw.Over, nil)
	return resized
}

// metadataFormats maps the names of the image package to those formats that can have an EXIF orientation.
var metadataFormats = map[string]imagemeta.ImageFormat{"jpeg": imagemeta.JPEG, "png": imagemeta.PNG, "tiff": imagemeta.TIFF, "webp": imagemeta.WebP}

// readOrientation returns the EXIF orientation of a file that decodeImage accepts, or 1 if it has none.
func readOrientation(file []byte) (orientation int) {
	orientation = 1
	_, name, _ := image.DecodeConfig(bytes.NewReader(file))
	format, hasMetadata := metadataFormats[name]
	if !hasMetadata {
		return orientation
	}
	_, _ = imagemeta.Decode(imagemeta.Options{ // corrupt metadata leaves the picture as it is
		R: bytes.NewReader(file), ImageFormat: format, Sources: imagemeta.EXIF,
		ShouldHandleTag: func(tag imagemeta.TagInfo) bool { return tag.Tag == "Orientation" },
		HandleTag: func(tag imagemeta.TagInfo) error {
			if value, isShort := tag.Value.(uint16); isShort && value >= 1 && value <= 8 {
				orientation = int(value)
			}
			return imagemeta.ErrStopWalking
		},
	})
	return orientation
}

// applyOrientation applies an EXIF orientation to source.
func applyOrientation(source *image.RGBA, orientation int) *image.RGBA {
	if orientation == 1 {
		return source
	}
	width, height := float64(source.Rect.Dx()), float64(source.Rect.Dy())
	transforms := map[int][6]float64{
		2: {-1, 0, width, 0, 1, 0}, 3: {-1, 0, width, 0, -1, height}, 4: {1, 0, 0, 0, -1, height}, 5: {0, 1, 0, 1, 0, 0},
		6: {0, -1, height, 1, 0, 0}, 7: {0, -1, height, -1, 0, width}, 8: {0, 1, 0, -1, 0, width},
	}
	bounds := source.Rect
	if orientation >= 5 {
		bounds.Max.X, bounds.Max.Y = bounds.Max.Y, bounds.Max.X
	}
	upright := image.NewRGBA(bounds)
	draw.NearestNeighbor.Transform(upright, transforms[orientation], source, source.Rect, draw.Src, nil)
	return upright
}
