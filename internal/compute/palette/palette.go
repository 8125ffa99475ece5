// Package palette recovers the intensities of a thermal picture whose palette does not rise in brightness, such as a rainbow.
//
// It needs no table of palettes. The picture's colors lie on a curve, and adjacent pixels show which colors
// follow each other on it. All arithmetic is in integers, so every processor computes the same intensities.
package palette

import (
	"image"
	"math"
	"slices"
)

const (
	// Colors are counted in cells of the RGB cube with cellBits bits per channel.
	cellBits  = 5
	cellCount = 1 << (3 * cellBits)

	// minReversedLuma is how far the luma must both rise and fall along the curve before it is no measure of intensity.
	minReversedLuma = 40
	// lumaWeight multiplies the squared luma in a distance, because JPEG stores the chroma at a lower resolution.
	lumaWeight = 8
)

// vector is a color, or a difference of colors, in 8-bit levels of red, green and blue.
type vector [3]int

func (v vector) subtract(other vector) vector {
	return vector{v[0] - other[0], v[1] - other[1], v[2] - other[2]}
}

func (v vector) getLuma() int { return (77*v[0] + 150*v[1] + 29*v[2]) / 256 }

func (v vector) getLength() int { return int(math.Sqrt(float64(v[0]*v[0] + v[1]*v[1] + v[2]*v[2]))) }

func (v vector) getWeightedProduct(other vector) int {
	return v[0]*other[0] + v[1]*other[1] + v[2]*other[2] + lumaWeight*v.getLuma()*other.getLuma()
}

func getCellColor(cell int) (color vector) {
	const cellSide = 256 >> cellBits
	for channel := range color {
		color[channel] = cell>>(cellBits*channel)%(1<<cellBits)*cellSide + cellSide/2
	}
	return color
}

// Invert returns an intensity for each pixel of picture, in row-major order, or nil if its luma serves as well.
// The intensity is the distance along the palette's curve from its bluer or darker end.
func Invert(picture image.RGBA64Image) []byte {
	const shift = 16 - cellBits
	bounds := picture.Bounds()
	cells, pixelCounts := make([]uint16, 0, bounds.Dx()*bounds.Dy()), make([]int, cellCount)
	for y := bounds.Min.Y; y < bounds.Max.Y; y++ {
		for x := bounds.Min.X; x < bounds.Max.X; x++ {
			pixel := picture.RGBA64At(x, y)
			cell := pixel.R>>shift | pixel.G>>shift<<cellBits | pixel.B>>shift<<(2*cellBits)
			cells = append(cells, cell)
			pixelCounts[cell]++
		}
	}
	curve, commonColors := traceCurve(cells, bounds.Dx(), pixelCounts)
	if len(curve) < 2 {
		return nil
	}
	if difference := curve[len(curve)-1].subtract(curve[0]); 2*difference[0]+difference[1]-difference[2] < 0 {
		slices.Reverse(curve)
	}
	// In a rainbow, which passes through green, the rare colors are the warm ones. Elsewhere they may be mixed colors at edges.
	isRainbow := slices.ContainsFunc(curve, func(color vector) bool { return color[1] > color[0]+clusterRadius })
	if isRainbow {
		curve = completeRainbow(curve, pixelCounts)
	}
	if !hasLumaReversal(curve) || !isRainbow && !hasLumaReversal(commonColors) {
		return nil
	}
	levels, intensities := make([]byte, cellCount), make([]byte, len(cells))
	for cell, pixelCount := range pixelCounts {
		if pixelCount > 0 {
			levels[cell] = projectColor(curve, getCellColor(cell))
		}
	}
	for index, cell := range cells {
		intensities[index] = levels[cell]
	}
	return intensities
}

// completeRainbow continues a curve from blue through yellow to red, if the picture has such warm colors.
// One small person on cold ground has too few pixels to trace that part.
func completeRainbow(curve []vector, pixelCounts []int) []vector {
	const minWarmth, half = 150, 128
	warmPixelCount := 0
	for cell, pixelCount := range pixelCounts {
		if color := getCellColor(cell); color[0]-color[2] > minWarmth {
			warmPixelCount += pixelCount
		}
	}
	first, last := curve[0], curve[len(curve)-1]
	if warmPixelCount < minCellPixelCount || first[2] <= max(first[0], first[1]) || min(last[0], last[2]) > half {
		return curve
	}
	switch {
	case last[1] > last[0]+clusterRadius:
		return append(curve, vector{255, 255, 0}, vector{255, 0, 0}, vector{half, 0, 0})
	case last[1] > half:
		return append(curve, vector{255, 0, 0}, vector{half, 0, 0})
	}
	return curve
}

func hasLumaReversal(curve []vector) bool {
	rise, fall := 0, 0
	for index, color := range curve {
		for _, earlier := range curve[:index] {
			change := color.getLuma() - earlier.getLuma()
			rise, fall = max(rise, change), max(fall, -change)
		}
	}
	return min(rise, fall) >= minReversedLuma
}

// projectColor returns the position of the point of curve that is nearest to color, from 0 to 255.
func projectColor(curve []vector, color vector) byte {
	const one = 256
	leastDistance, position, curveLength := math.MaxInt, 0, 0
	for index, start := range curve[:len(curve)-1] {
		segment, offset := curve[index+1].subtract(start), color.subtract(start)
		fraction := min(max(one*offset.getWeightedProduct(segment)/segment.getWeightedProduct(segment), 0), one)
		residual := offset.subtract(vector{segment[0] * fraction / one, segment[1] * fraction / one, segment[2] * fraction / one})
		if distance := residual.getWeightedProduct(residual); distance < leastDistance {
			leastDistance, position = distance, curveLength+segment.getLength()*fraction/one
		}
		curveLength += segment.getLength()
	}
	return byte(math.MaxUint8 * position / curveLength)
}
