package thermal

import "slices"

// GetIntensityRange returns the intensities that map to black and white; low < high. The range omits
// defective pixels and borders without data, and it is limited relative to the bulk of the scene so that a fire or
// the sky does not take all of the contrast. training/dataset.py computes the same range for a frame without a border or a large outlying region.
func (f *Frame) GetIntensityRange() (low, high float32) {
	widest := f.ListIntensityRanges()[0]
	return widest.Low, widest.High
}

// IntensityRange holds the intensities that map to black and white; Low < High.
type IntensityRange struct{ Low, High float32 }

// MaxRangeCount bounds the result of ListIntensityRanges.
const MaxRangeCount = 6

// ListIntensityRanges returns the ranges in which the frame must be searched. The first is that of GetIntensityRange. If a
// hot or cold surface has widened it, a person may have too little contrast in it, so the ranges of the bulk and the surfaces follow.
func (f *Frame) ListIntensityRanges() (ranges []IntensityRange) {
	levelRanges, _ := f.measureScene()
	for _, levels := range levelRanges {
		ranges = append(ranges, IntensityRange{float32(levels.low), float32(levels.high)})
	}
	return ranges
}

// ClippedWarning is the warning for a frame that HasClippedRegion.
const ClippedWarning = "a part of the image is much hotter or colder than the rest, as a fire or the sky is, and only the rest was searched"

// HasClippedRegion reports whether GetIntensityRange omits a surface on which a person could be, or over a tenth of the
// scene, to leave the rest its contrast.
func (f *Frame) HasClippedRegion() (isClipped bool) {
	if f.IsRaw {
		_, isClipped = f.measureScene()
	}
	return isClipped
}

// The range of an outdoor scene is below 450 steps between neighbors, or below 50 widths of its densest part.
const maxStepCount, maxBulkWidthCount = 600, 64

func (f *Frame) measureScene() (ranges []levelRange, isClipped bool) {
	counts, pixelCount := f.countSceneLevels()
	quantiles := counts.getQuantiles(pixelCount)
	low, high, isClipped := f.measureBulk(counts, pixelCount)
	bulk := levelRange{int(low), int(high)}
	if low <= quantiles[0] && high >= quantiles[3] {
		return []levelRange{bulk}, isClipped
	}
	extremes := levelRange{int(quantiles[0]), int(quantiles[3])}
	ranges, hasClippedSurface := f.includeSurfaces(bulk, extremes)
	return append(ranges, f.listNarrowSurfaces(ranges[0], extremes)...), isClipped || hasClippedSurface
}

// measureBulk returns the range that the histogram alone suggests. It changes counts.
func (f *Frame) measureBulk(counts histogram, pixelCount int) (low, high float32, isClipped bool) {
	low, high = counts.getRange(pixelCount)
	if !f.IsRaw {
		return low, high, false
	}
	bulkLow, bulkHigh := counts.findBulk(pixelCount)
	maxSpan := maxBulkWidthCount * (bulkHigh - bulkLow + 1)
	if high-low > float32(maxSpan) {
		maxSpan = max(maxSpan, maxStepCount*f.computeMedianStep())
	}
	if high-low <= float32(maxSpan) {
		return low, high, false
	}
	keptCount := 0
	for level, count := range counts {
		if distance := 2*level - bulkLow - bulkHigh; max(distance, -distance) > maxSpan {
			counts[level] = 0
		} else {
			keptCount += int(count)
		}
	}
	low, high = counts.getRange(keptCount)
	return low, high, 10*keptCount < 9*pixelCount
}

// computeMedianStep returns the typical difference of two neighbors that differ, which stands for the sensor's noise.
func (f *Frame) computeMedianStep() int {
	steps, stepCount := make(histogram, 1<<16), 0
	for index := 1; index < len(f.Pixels); index++ {
		if previous, current := f.Pixels[index-1], f.Pixels[index]; previous != current {
			steps[max(previous, current)-min(previous, current)]++
			stepCount++
		}
	}
	step := 0
	for cumulativeCount := 0; 2*cumulativeCount < stepCount; cumulativeCount += int(steps[step]) {
		step++
	}
	return step
}

// countSceneLevels returns the histogram of the frame without its borders: a large share of the lowest or the highest level.
func (f *Frame) countSceneLevels() (counts histogram, pixelCount int) {
	counts = make(histogram, 1<<16)
	for _, sample := range f.Pixels {
		counts[sample]++
	}
	extremes := counts.getQuantiles(len(f.Pixels))
	var scene histogram
	pixelCount = len(f.Pixels)
	for _, level := range slices.Compact([]int{int(extremes[0]), int(extremes[3])}) {
		if count := int(counts[level]); 100*count >= minBorderPercent*len(f.Pixels) {
			if scene == nil {
				scene = slices.Clone(counts)
			}
			scene[level], pixelCount = 0, pixelCount-count
		}
	}
	if scene == nil || 100*pixelCount < minScenePercent*len(f.Pixels) {
		return counts, len(f.Pixels)
	}
	low, high := counts.getRange(len(f.Pixels))
	sceneLow, sceneHigh := scene.getRange(pixelCount)
	// The black and white of a picture are also where its camera clipped the scene.
	if span := sceneHigh - sceneLow; span > 1 && (f.IsRaw || 2*span < high-low) {
		return scene, pixelCount
	}
	return counts, len(f.Pixels)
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

// findBulk returns the shortest range of levels that holds 30% of the pixels.
func (h histogram) findBulk(pixelCount int) (low, high int) {
	high = len(h) - 1
	start, count := 0, 0
	for end, added := range h {
		for count += int(added); 10*count >= 3*pixelCount; start++ {
			if end-start < high-low {
				low, high = start, end
			}
			count -= int(h[start])
		}
	}
	return low, high
}
