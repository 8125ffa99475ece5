package person

import (
	"math"
	"slices"

	"github.com/vuhara/swarmnet/internal/compute/thermal"
)

// Quantize returns pixels with few distinct samples, whose scan in each of normalizations is exactly that of frame. Each
// run of intensities that the resampler cannot tell apart becomes its middle one. One range leaves at most 128
// samples, unless the frame is resampled, which uses the fractions between them.
func Quantize(frame *thermal.Frame, normalizations []Normalization) []uint16 {
	low, high := math.MaxUint16, 0
	mappings := make([]intensityMapping, len(normalizations))
	for index, normalization := range normalizations {
		low, high = min(low, int(normalization.Low)), max(high, int(normalization.High))
		mappings[index] = newIntensityMapping(normalization)
	}
	convert := intensityMapping.computeActivation
	if normalizations[0].needsResampling(frame.Width, frame.Height) {
		convert = intensityMapping.computeIntensity
	}
	replacements := make([]uint16, high+1)
	for start, end := low, low+1; start <= high; end++ {
		if end > high || slices.ContainsFunc(mappings, func(m intensityMapping) bool { return convert(m, uint16(end)) != convert(m, uint16(start)) }) {
			for middle := uint16((start + end - 1) / 2); start < end; start++ {
				replacements[start] = middle
			}
		}
	}
	pixels := make([]uint16, len(frame.Pixels))
	for index, sample := range frame.Pixels {
		pixels[index] = replacements[min(max(int(sample), low), high)]
	}
	return pixels
}
