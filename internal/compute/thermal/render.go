package thermal

import (
	"image"
	"image/color"
	"image/draw"
)

// Render returns an 8-bit picture of the frame with its contrast stretched.
func (f *Frame) Render() *image.Gray { return f.RenderRange(f.GetIntensityRange()) }

// RenderRange is Render with the intensities of black and white; low < high.
func (f *Frame) RenderRange(low, high float32) *image.Gray {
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
