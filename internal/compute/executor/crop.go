package executor

import (
	"context"
	"image"
	"image/color"
	"image/draw"
	"math"

	"github.com/vuhara/swarmnet/internal/compute/jpegrows"
	"github.com/vuhara/swarmnet/internal/compute/rowstream"
	"github.com/vuhara/swarmnet/internal/compute/thermal"
)

const (
	cropQuality = 70
	// contextFactor is the side of a crop as a multiple of the detection's longer side.
	contextFactor = 4
	minCropPixels = 64
)

// EncodeCrops returns a JPEG of side x side pixels around each of detections, with that detection's
// box. The detections belong to result. The source is the decoded preview of their frame.
func EncodeCrops(ctx context.Context, source image.Image, result Result, detections []thermal.Detection, side int) ([][]byte, error) {
	gray, isGray := source.(*image.Gray)
	if !isGray {
		gray = image.NewGray(source.Bounds())
		draw.Draw(gray, gray.Rect, source, gray.Rect.Min, draw.Src)
	}
	crops := make([][]byte, len(detections))
	for index, detection := range detections {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		crops[index] = jpegrows.EncodeYCbCr(renderCrop(gray, float64(gray.Rect.Dx())/float64(max(result.Width, 1)), detection, side), cropQuality)
	}
	return crops, nil
}

// renderCrop resizes the square around detection, whose coordinates times scale are pixels of source.
func renderCrop(source *image.Gray, scale float64, detection thermal.Detection, side int) *image.YCbCr {
	size := source.Rect.Size()
	sourceSide := max(minCropPixels, contextFactor*scale*max(detection.XMax-detection.XMin, detection.YMax-detection.YMin))
	sourceSide = math.Floor(min(sourceSide, float64(size.X), float64(size.Y)))
	getStart := func(low, high float64, limit int) float64 {
		return math.Floor(max(0, min((low+high)/2*scale-sourceSide/2, float64(limit)-sourceSide)))
	}
	left, top := getStart(detection.XMin, detection.XMax, size.X), getStart(detection.YMin, detection.YMax, size.Y)
	crop := image.NewYCbCr(image.Rect(0, 0, side, side), image.YCbCrSubsampleRatio420)
	square := thermal.Frame{Width: int(sourceSide), Height: int(sourceSide), Pixels: make([]uint16, int(sourceSide*sourceSide))}
	for y := range square.Height {
		rowstream.WidenSamples(square.Pixels[y*square.Width:][:square.Width], source.Pix[(int(top)+y)*source.Stride+int(left):])
	}
	for index, sample := range square.Resize(side, side).Pixels {
		crop.Y[index] = byte(sample >> 8)
	}
	toCrop := func(coordinate, start float64) int {
		return int((coordinate*scale - start) * float64(side) / sourceSide)
	}
	box := image.Rect(toCrop(detection.XMin, left), toCrop(detection.YMin, top), toCrop(detection.XMax, left), toCrop(detection.YMax, top))
	colorOutline(crop, box.Inset(-4), box.Inset(-2))
	return crop
}

// colorOutline makes crop gray, except for red between two nested rectangles.
func colorOutline(crop *image.YCbCr, outer, inner image.Rectangle) {
	const neutralChroma, pixelsPerChroma = 128, 4
	for index := range crop.Cb {
		crop.Cb[index], crop.Cr[index] = neutralChroma, neutralChroma
	}
	luma, blue, red := color.RGBToYCbCr(math.MaxUint8, 0, 0)
	outer = outer.Intersect(crop.Rect)
	for y := outer.Min.Y; y < outer.Max.Y; y++ {
		for x := outer.Min.X; x < outer.Max.X; x++ {
			if !image.Pt(x, y).In(inner) {
				crop.Y[crop.YOffset(x, y)] = luma
				crop.Cb[crop.COffset(x, y)] -= (neutralChroma - blue) / pixelsPerChroma
				crop.Cr[crop.COffset(x, y)] += (red - neutralChroma) / pixelsPerChroma
			}
		}
	}
}
