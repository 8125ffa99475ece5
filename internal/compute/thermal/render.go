package thermal

import (
	"image"
	"image/color"
	"image/draw"
	"slices"
)

// GetIntensityRange returns the intensities that map to black and white; low < high. The range omits
// defective pixels and borders without data, and it is limited relative to the bulk of the scene so that a fire or
// the sky does not take all of the contrast. training/dataset.py computes the same range for a frame without such a border.
func (f *Frame) GetIntensityRange() (low, high float32) {
	counts := make(histogram, 1<<16)
	for _, sample := range f.Pixels {
		counts[sample]++
	}
	// A border is the lowest or the highest level, apart from defective pixels.
	extremes := counts.getQuantiles(len(f.Pixels))
	var borderLevels []int
	sceneCount := len(f.Pixels)
	for _, level := range slices.Compact([]int{int(extremes[0]), int(extremes[3])}) {
		if count := int(counts[level]); 100*count >= minBorderPercent*len(f.Pixels) {
			borderLevels, sceneCount = append(borderLevels, level), sceneCount-count
		}
	}
	low, high = counts.getRange(len(f.Pixels))
	if borderLevels == nil || 100*sceneCount < minScenePercent*len(f.Pixels) {
		return low, high
	}
	for _, level := range borderLevels {
		counts[level] = 0
	}
	sceneLow, sceneHigh := counts.getRange(sceneCount)
	// The black and white of a picture are also where its camera clipped the scene.
	if span := sceneHigh - sceneLow; span > 1 && (f.IsRaw || 2*span < high-low) {
		return sceneLow, sceneHigh
	}
	return low, high
}

// A smaller border does not affect the bulk of the scene. A smaller scene may be one object before a flat background.
const minBorderPercent, minScenePercent = 5, 2

// histogram holds the number of pixels of each intensity.
type histogram []int32

// getQuantiles returns the extremes without defective pixels, and between them the first and the last decile.
func (h histogram) getQuantiles(pixelCount int) (quantiles [4]float32) {
	const maxOutlierCount = 16
	outlierFraction := min(0.00005, maxOutlierCount/float64(pixelCount)) // fewer pixels than one person has
	level, cumulativeCount := -1, 0
	for index, fraction := range []float64{outlierFraction, 0.1, 0.9, 1 - outlierFraction} {
		for cumulativeCount <= int(fraction*float64(pixelCount)) {
			level++
			cumulativeCount += int(h[level])
		}
		quantiles[index] = float32(level)
	}
	return quantiles
}

func (h histogram) getRange(pixelCount int) (low, high float32) {
	const maxSpreadCount = 6
	quantiles := h.getQuantiles(pixelCount)
	low, high = quantiles[0], quantiles[3]
	if margin := maxSpreadCount * (quantiles[2] - quantiles[1]); margin > 0 {
		low, high = max(low, quantiles[1]-margin), min(high, quantiles[2]+margin)
	}
	return low, max(high, low+1)
}

// Render returns an 8-bit picture of the frame with its contrast stretched.
func (f *Frame) Render() *image.Gray {
	low, high := f.GetIntensityRange()
	black, span := int64(low), int64(high-low)
	gain := 255 << 32 / span
	picture := image.NewGray(image.Rect(0, 0, f.Width, f.Height))
	var levels [1 << 16]uint8
	for sample := black; sample < int64(len(levels)); sample++ {
		levels[sample] = uint8((min(sample-black, span)*gain + 1<<31) >> 32)
	}
	pixels := picture.Pix[:len(f.Pixels)]
	for index, sample := range f.Pixels {
		pixels[index] = levels[sample]
	}
	return picture
}

// DrawOutline fills the area between two nested rectangles with red.
func DrawOutline(target draw.Image, outer, inner image.Rectangle) {
	for _, edge := range []image.Rectangle{
		image.Rect(outer.Min.X, outer.Min.Y, outer.Max.X, inner.Min.Y),
		image.Rect(outer.Min.X, inner.Max.Y, outer.Max.X, outer.Max.Y),
		image.Rect(outer.Min.X, outer.Min.Y, inner.Min.X, outer.Max.Y),
		image.Rect(inner.Max.X, outer.Min.Y, outer.Max.X, outer.Max.Y),
	} {
		draw.Draw(target, edge, image.NewUniform(color.RGBA{R: 255, A: 255}), image.Point{}, draw.Src)
	}
}
