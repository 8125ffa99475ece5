package modality

import "image"

// A test pattern, such as a video link shows without a camera, consists of flat areas of the pure primary and secondary colors.
// A palette may pass through all six too, but a scene has more pixels between them than at them.
const (
	minPatternHueCount = 5
	minHueFraction     = 0.03
	minPatternFraction = 0.45
	// A channel of a pure color is within pureTolerance of zero or of the highest channel, which is at least minPureLevel.
	pureTolerance, minPureLevel = 20, 160
)

// getPureHue returns a bit for each channel that is on, or zero for any color but a pure primary or secondary one.
func getPureHue(red, green, blue uint32) (hue int) {
	const white = 0b111
	highest := max(red, green, blue)
	for index, level := range [3]uint32{red, green, blue} {
		if highest < minPureLevel || level > pureTolerance && level+pureTolerance < highest {
			return 0
		}
		if level > pureTolerance {
			hue |= 1 << index
		}
	}
	return hue % white
}

func isTestPattern(picture image.Image) bool {
	bounds := picture.Bounds().Inset(edgeDistance + 1)
	if _, isGray := picture.(*image.Gray); isGray || bounds.Empty() {
		return false
	}
	var fractions [7]float64
	for index := range colorGridSide * colorGridSide {
		x, y := bounds.Min.X+index%colorGridSide*bounds.Dx()/colorGridSide, bounds.Min.Y+index/colorGridSide*bounds.Dy()/colorGridSide
		if hue := getPureHue(getRGB(picture, x, y)); hue != 0 && isFlat(picture, x, y, getMeanColor(picture, x, y)) {
			fractions[hue] += 1.0 / (colorGridSide * colorGridSide)
		}
	}
	hueCount, patternFraction := 0, 0.0
	for _, fraction := range fractions {
		if fraction >= minHueFraction {
			hueCount, patternFraction = hueCount+1, patternFraction+fraction
		}
	}
	return hueCount >= minPatternHueCount && patternFraction >= minPatternFraction
}
