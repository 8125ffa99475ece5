package person

import (
	"fmt"
	"math"

	"github.com/vuhara/swarmnet/internal/compute/thermal"
)

// The network was trained on 640x512 images. A smaller image is enlarged towards that pixel count,
// which restores the size of a person if the field of view is similar.
const (
	trainingPixelCount = 640 * 512
	minEnlargement     = 1.25
	maxEnlargement     = 4.0
)

// A larger frame is reduced to trainingPixelCount only if it is an enlargement: the detail that the
// reduction removes must nowhere exceed maxLostDetail of the intensity range. A mosaic keeps its small people.
const (
	minReduction  = 1.9
	maxLostDetail = 0.025
)

// Normalization holds all that a scan needs to know about the whole frame before its first row.
type Normalization struct {
	// Low and High are the intensities that map to black and white; Low < High.
	Low, High uint16
	// ScanWidth and ScanHeight are the resolution to which the frame is resampled for the network.
	ScanWidth, ScanHeight uint16
}

// ListNormalizations returns one element for each of frame.ListIntensityRanges, all with the same resolution. It reads
// every pixel of frame, and undoes the enlargement of a picture.
func ListNormalizations(frame *thermal.Frame) (normalizations []Normalization) {
	normalization, ranges, minSpan := GetDefaultNormalization(frame.Width, frame.Height), frame.ListIntensityRanges(), math.Inf(1)
	for _, intensities := range ranges {
		minSpan = min(minSpan, float64(intensities.High-intensities.Low))
	}
	reduction := math.Sqrt(float64(len(frame.Pixels)) / trainingPixelCount)
	if reduction >= minReduction && !hasDetail(frame, int(math.Round(reduction))/2, maxLostDetail*minSpan) {
		normalization.ScanWidth, normalization.ScanHeight = scaleSide(frame.Width, 1/reduction), scaleSide(frame.Height, 1/reduction)
	}
	for _, intensities := range ranges {
		normalization.Low, normalization.High = uint16(min(intensities.Low, math.MaxUint16-1)), uint16(min(intensities.High, math.MaxUint16))
		normalizations = append(normalizations, normalization)
	}
	return normalizations
}

// hasDetail reports whether a horizontal high-pass filter exceeds amplitude anywhere. The filter passes
// a period of 2*spacing pixels whole, an eighth of twice that period, and next to nothing of longer ones.
func hasDetail(frame *thermal.Frame, spacing int, amplitude float64) bool {
	const rowStep = 3 // less than the width of the smallest person
	limit := int(amplitude * 64)
	for y := 0; y < frame.Height; y += rowStep {
		row := frame.Pixels[y*frame.Width:][:frame.Width]
		for x := 3 * spacing; x < len(row)-3*spacing; x++ {
			sumPair := func(distance int) int { return int(row[x-distance*spacing]) + int(row[x+distance*spacing]) }
			if response := 20*int(row[x]) - 15*sumPair(1) + 6*sumPair(2) - sumPair(3); max(response, -response) > limit {
				return true
			}
		}
	}
	return false
}

// GetDefaultNormalization returns the full intensity range and the highest resolution that
// ListNormalizations can choose for these dimensions. It serves estimates that precede decoding.
func GetDefaultNormalization(width, height int) Normalization {
	scale := min(math.Sqrt(trainingPixelCount/float64(width*height)), maxEnlargement, thermal.MaxSide/float64(max(width, height)))
	if scale < minEnlargement {
		scale = 1
	}
	return Normalization{High: math.MaxUint16, ScanWidth: scaleSide(width, scale), ScanHeight: scaleSide(height, scale)}
}

func scaleSide(side int, scale float64) uint16 { return uint16(math.Round(float64(side) * scale)) }

// Validate reports whether n, which may come from another node, suits a frame of width x height pixels.
func (n Normalization) Validate(width, height int) error {
	if min(width, height) < thermal.MinSide || max(width, height) > thermal.MaxSide || width*height > thermal.MaxPixelCount {
		return fmt.Errorf("frame dimensions %dx%d are out of range", width, height)
	}
	if n.Low >= n.High {
		return fmt.Errorf("normalization has Low %d, expected less than High %d", n.Low, n.High)
	}
	limit := GetDefaultNormalization(width, height)
	if min(n.ScanWidth, n.ScanHeight) < thermal.MinSide || n.ScanWidth > limit.ScanWidth || n.ScanHeight > limit.ScanHeight {
		return fmt.Errorf("scan resolution %dx%d is out of range for a frame of %dx%d pixels", n.ScanWidth, n.ScanHeight, width, height)
	}
	return nil
}
