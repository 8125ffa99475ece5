package rowstream

import (
	"math"
	"slices"
)

const (
	featureCount = 4
	// weightBits is the fraction of a weight, and meanBits that of a column's running mean.
	weightBits, meanBits = 8, 5
	// meanShift makes a column's mean span about 2^meanShift rows.
	meanShift = 3
	// maxWeight keeps a prediction within 32 bits.
	maxWeight = 2 << weightBits
)

// predictor estimates a sample as the one above plus a weighted sum of differences from it: those of
// the left, upper left and upper right neighbors, and of the column's running mean. The neighbors follow
// edges. The mean averages out sensor noise, which a median predictor amplifies.
type predictor struct {
	weights [featureCount]int32
	// firstLeft stands in for the left neighbor of the next row's first sample.
	firstLeft int32
	means     []int32
	// bases holds the part of each prediction of the next row that does not depend on that row.
	bases []int32
}

func newPredictor(width int, weights [featureCount]int32, firstSample uint16) *predictor {
	p := &predictor{weights: weights, means: slices.Repeat([]int32{int32(firstSample) << meanBits}, width), bases: make([]int32, width)}
	p.advanceRow(slices.Repeat([]uint16{firstSample}, width))
	return p
}

// advanceRow makes row the one above. Its end samples stand in for their missing neighbors.
func (p *predictor) advanceRow(row []uint16) {
	leftWeight, rightWeight, meanWeight := p.weights[1], p.weights[2], p.weights[3]
	centerWeight := 1<<weightBits - p.weights[0] - leftWeight - rightWeight - meanWeight
	means, bases := p.means[:len(row)], p.bases[:len(row)]
	left, center := int32(row[0]), int32(row[0])
	p.firstLeft = center
	for x := range row {
		right := center
		if uint(x+1) < uint(len(row)) {
			right = int32(row[x+1])
		}
		mean := means[x] + (center<<meanBits-means[x])>>meanShift
		means[x], bases[x] = mean, leftWeight*left+centerWeight*center+rightWeight*right+meanWeight*mean>>meanBits+1<<(weightBits-1)
		left, center = center, right
	}
}

// computeResiduals fills residuals with row's errors modulo 2^16, ordered 0, -1, 1, -2 and so on.
func (p *predictor) computeResiduals(residuals, row []uint16) {
	left, leftWeight := p.firstLeft, p.weights[0]
	residuals = residuals[:len(row)]
	for x, base := range p.bases[:len(row)] {
		residual := int16(row[x] - uint16((base+leftWeight*left)>>weightBits))
		residuals[x], left = uint16(residual<<1^residual>>15), int32(row[x])
	}
	p.advanceRow(row)
}

// restoreRow replaces the residuals in row by the samples.
func (p *predictor) restoreRow(row []uint16) {
	left, leftWeight := p.firstLeft, p.weights[0]
	for x, base := range p.bases[:len(row)] {
		sample := uint16((base+leftWeight*left)>>weightBits) + (row[x]>>1 ^ -(row[x] & 1))
		row[x], left = sample, int32(sample)
	}
	p.advanceRow(row)
}

// fitWeights solves a least-squares problem on a sample of the pixels. Each equation is divided by
// the local activity, because a residual costs bits by its size relative to that.
func fitWeights(pixels []uint16, width, height int, step uint16) (weights [featureCount]int32) {
	const sampleCount, historyRows = 1500, 3 << meanShift
	if width < 3 || height < 2 {
		return weights
	}
	system := newLeastSquares(featureCount)
	for index := range min(sampleCount, len(pixels)/8) {
		x, y := getSamplePosition(index, min(sampleCount, len(pixels)/8), width-2, height-1)
		x, y = x+1, y+1
		mean := int(pixels[max(y-historyRows, 0)*width+x]) << meanBits
		for row := max(y-historyRows, 0); row < y; row++ {
			mean += (int(pixels[row*width+x])<<meanBits - mean) >> meanShift
		}
		above, current := pixels[(y-1)*width+x-1:][:3], pixels[y*width+x-1:][:2]
		terms := [featureCount + 1]float64{float64(current[0]), float64(above[0]), float64(above[2]), float64(mean) / (1 << meanBits), float64(current[1])}
		for term := range terms {
			terms[term] = (terms[term] - float64(above[1])) / float64(step)
		}
		importance := 1 / (16 + terms[0]*terms[0] + terms[1]*terms[1] + terms[2]*terms[2] + terms[3]*terms[3])
		system.addEquation(terms[:], importance)
	}
	for index, weight := range system.solve() {
		weights[index] = int32(max(min(math.Round(weight*(1<<weightBits)), maxWeight), -maxWeight))
	}
	return weights
}
