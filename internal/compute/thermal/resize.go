package thermal

// weightBits is the fraction of a filter weight. Integer arithmetic gives the same samples on every processor.
const weightBits = 14

// filterTaps holds the weights of the source samples from start on, which add up to 1.
type filterTaps struct {
	start   int
	weights []uint32
}

// computeTaps returns a triangle filter for each destination sample. It widens with the reduction, so
// that every source sample contributes.
func computeTaps(sourceCount, destinationCount int) []filterTaps {
	taps := make([]filterTaps, destinationCount)
	// Positions are in units of 1/(2*destinationCount) source samples.
	radius := 2 * max(sourceCount, destinationCount)
	for index := range taps {
		center := (2*index + 1) * sourceCount
		start, end := max((center-radius+destinationCount)/(2*destinationCount), 0), min((center+radius+destinationCount-1)/(2*destinationCount), sourceCount)
		cumulative := make([]int64, end-start+1)
		for source := start; source < end; source++ {
			distance := (2*source+1)*destinationCount - center
			cumulative[source-start+1] = cumulative[source-start] + int64(radius-max(distance, -distance))
		}
		taps[index] = filterTaps{start, make([]uint32, end-start)}
		for tap := range taps[index].weights {
			total := cumulative[end-start]
			taps[index].weights[tap] = uint32(cumulative[tap+1]<<weightBits/total - cumulative[tap]<<weightBits/total)
		}
	}
	return taps
}

// Resize returns a copy of the frame resampled to width x height, or f itself if it has that size.
func (f *Frame) Resize(width, height int) *Frame {
	if width == f.Width && height == f.Height {
		return f
	}
	resized := *f
	resized.Width, resized.Height, resized.Pixels, resized.Source = width, height, make([]uint16, width*height), nil
	horizontalTaps, sums := computeTaps(f.Width, width), make([]uint32, f.Width)
	for y, vertical := range computeTaps(f.Height, height) {
		clear(sums)
		for tap, weight := range vertical.weights {
			for x, sample := range f.Pixels[(vertical.start+tap)*f.Width:][:len(sums)] {
				sums[x] += weight * uint32(sample)
			}
		}
		row := resized.Pixels[y*width:][:width]
		for x, horizontal := range horizontalTaps {
			total := uint64(1) << (2*weightBits - 1)
			for tap, sum := range sums[horizontal.start:][:len(horizontal.weights)] {
				total += uint64(horizontal.weights[tap]) * uint64(sum)
			}
			row[x] = uint16(total >> (2 * weightBits))
			if !f.IsRaw {
				row[x] = roundToLevel(row[x])
			}
		}
	}
	return &resized
}
