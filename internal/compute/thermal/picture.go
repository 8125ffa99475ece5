package thermal

import (
	"bytes"
	"context"
	"encoding/binary"
	"image"

	"github.com/vuhara/swarmnet/internal/compute/modality"
	"github.com/vuhara/swarmnet/internal/compute/palette"
	"github.com/vuhara/swarmnet/internal/compute/rowstream"
)

// cancelableReader lets a library's decoder notice the end of ctx. Its reads are short, because a few
// bytes of a progressive scan or of a deflate stream can stand for a million pixels.
type cancelableReader struct {
	ctx    context.Context
	reader *bytes.Reader
}

func (r cancelableReader) Read(buffer []byte) (int, error) {
	const maxReadBytes = 128
	if err := r.ctx.Err(); err != nil {
		return 0, err
	}
	return r.reader.Read(buffer[:min(len(buffer), maxReadBytes)])
}

// convertPicture classifies picture, whose bounds start at the origin, and extracts its intensities.
func convertPicture(picture image.Image) *Frame {
	frame := newFrame(picture.Bounds().Dx(), picture.Bounds().Dy())
	_, frame.IsRaw = picture.(*image.Gray16)
	if !frame.IsRaw {
		frame.Class = modality.Classify(picture)
	}
	if frame.Class == modality.FalseColor {
		if intensities := palette.Invert(picture.(image.RGBA64Image)); intensities != nil {
			rowstream.WidenSamples(frame.Pixels, intensities)
			frame.isPaletteInverted = true
			return frame
		}
	}
	for y := range frame.Height {
		row := frame.Pixels[y*frame.Width:][:frame.Width]
		switch picture := picture.(type) {
		case *image.Gray16:
			rowstream.ReadSamples(row, picture.Pix[y*picture.Stride:], binary.BigEndian)
		case *image.Gray:
			rowstream.WidenSamples(row, picture.Pix[y*picture.Stride:])
		case *image.YCbCr:
			rowstream.WidenSamples(row, picture.Y[y*picture.YStride:])
		case *image.RGBA64, *image.NRGBA64:
			readLuma(row, picture.(image.RGBA64Image), y)
		default:
			readLuma(row, picture.(image.RGBA64Image), y)
			for x, sample := range row {
				row[x] = roundToLevel(sample)
			}
		}
	}
	return frame
}

// readLuma fills row with the ITU-R BT.601 luma of picture's row y.
func readLuma(row []uint16, picture image.RGBA64Image, y int) {
	for x := range row {
		pixel := picture.RGBA64At(x, y)
		row[x] = uint16((19595*uint32(pixel.R) + 38470*uint32(pixel.G) + 7471*uint32(pixel.B) + 1<<15) >> 16)
	}
}

// roundToLevel returns the nearest scaled 8-bit level. Finer digits would be noise that costs airtime.
func roundToLevel(sample uint16) uint16 { return uint16((uint32(sample) + 128) / 257 * 257) }
