package rowstream

import "math"

// neighborWeightBits is the fraction of a neighbor's weight, and so of a prediction.
const neighborWeightBits = 10

// neighborOffsets lists the twelve nearest pixels that precede a pixel, in the order in which contextModel reads them.
var neighborOffsets = [...]struct{ x, y int }{
	{0, -1}, {-1, 0}, {-2, 0}, {-2, -1}, {-1, -1}, {1, -1}, {2, -1}, {-2, -2}, {-1, -2}, {0, -2}, {1, -2}, {2, -2},
}

// neighborWeights holds a weight for each of neighborOffsets.
type neighborWeights [len(neighborOffsets)]int32

// fitNeighborWeights returns weights whose sum is 1. It applies iteratively reweighted least squares to a sample of
// the pixels, so that the few large errors at edges count as little as they cost.
func fitNeighborWeights(pixels []uint16, width, height int) neighborWeights {
	const maxSampleCount, iterationCount, unknownCount, maxWeight = 2500, 3, len(neighborOffsets) - 1, 4
	weights := neighborWeights{1 << neighborWeightBits}
	if width < 5 || height < 3 {
		return weights
	}
	// Each equation is relative to the pixel above.
	equations := make([][unknownCount + 1]float64, min(maxSampleCount, len(pixels)/2))
	for index := range equations {
		x, y := getSamplePosition(index, len(equations), width-4, height-2)
		center := (y+2)*width + x + 2
		above := float64(pixels[center-width])
		for term, offset := range neighborOffsets[1:] {
			equations[index][term] = float64(pixels[center+offset.y*width+offset.x]) - above
		}
		equations[index][unknownCount] = float64(pixels[center]) - above
	}
	solution := make([]float64, unknownCount)
	for range iterationCount {
		system := newLeastSquares(unknownCount)
		for index := range equations {
			terms := equations[index][:]
			residual, activity := terms[unknownCount], 0.0
			for term, weight := range solution {
				residual, activity = residual-weight*terms[term], activity+math.Abs(terms[term])
			}
			expectedError := 1 + activity/10
			system.addEquation(terms, 1/(expectedError*(expectedError+math.Abs(residual))))
		}
		solution = system.solve()
	}
	for term, weight := range solution {
		weights[term+1] = int32(math.Round(max(min(weight, maxWeight), -maxWeight) * (1 << neighborWeightBits)))
		weights[0] -= weights[term+1]
	}
	return weights
}

// getSamplePosition spreads sampleCount positions evenly over a rectangle, with multiples of the golden ratio as their columns.
func getSamplePosition(index, sampleCount, width, height int) (x, y int) {
	return int(uint32(index)*0x9e3779b9>>16) * width >> 16, index * height / sampleCount
}
