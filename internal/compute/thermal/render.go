package thermal

import (
	"image"
	"image/color"
	"image/draw"
)

// GetIntensityRange returns the intensities that map to black and white; low < high. The range omits
// defective pixels, and it is limited relative to the bulk of the scene so that a fire or the sky does
// not take all of the contrast. training/dataset.py computes the same range.
func (f *Frame) GetIntensityRange() (low, high float32) {
	const maxOutlierCount, maxSpreadCount = 16, 6
	outlierFraction := min(0.00005, maxOutlierCount/float64(len(f.Pixels))) // fewer pixels than one person has
	histogram := make([]int32, 1<<16)
	for _, sample := range f.Pixels {
		histogram[sample]++
	}
	var quantiles [4]float32
	level, cumulativeCount := -1, 0
	for index, fraction := range []float64{outlierFraction, 0.1, 0.9, 1 - outlierFraction} {
		for cumulativeCount <= int(fraction*float64(len(f.Pixels))) {
			level++
			cumulativeCount += int(histogram[level])
		}
		quantiles[index] = float32(level)
	}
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
