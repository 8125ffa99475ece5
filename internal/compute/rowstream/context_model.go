package rowstream

const (
	// margin is the number of columns that neighborOffsets reaches beyond each end of a row.
	margin = 2
	// errorScale is the unit of a prediction error, in parts of one palette index.
	errorScale = 16
	// maxError keeps a sum of errors within scaleCount logarithms.
	maxError = 1 << 15
	// errorWeightSum adds up leftErrorWeight and the filter of sumErrors, times 2 for the decay of each term.
	leftErrorWeight, errorWeightSum = 6, 32
	// A context is the logarithm of that sum, and the prediction's distance from the nearest index.
	scaleCount, fractionBits = 80, 2
)

// contextModel gives each pixel of the Indexed encoding a probability distribution. The weighted neighbors predict
// the pixel with a fraction, and the recent errors around it tell how far off that prediction may be.
type contextModel struct {
	weights       neighborWeights
	maxPrediction int32
	rowCount      int
	// pairs holds the row above in its low halves, and the one above that in its high halves. columnErrors
	// decays by half with each row. Both have a margin at each end.
	pairs        []int64
	columnErrors []int32
	// predictions and errorSums hold the part of each pixel's prediction and context that the rows above determine.
	predictions, errorSums []int32
	distributions          [scaleCount << fractionBits]distribution
	// intervals is the output of an encoder.
	intervals []interval
}

func newContextModel(width int, weights neighborWeights, paletteSize int) *contextModel {
	return &contextModel{
		weights: weights, maxPrediction: int32(paletteSize-1) << neighborWeightBits,
		pairs: make([]int64, width+2*margin), columnErrors: make([]int32, width+2*margin), predictions: make([]int32, width), errorSums: make([]int32, width),
	}
}

// codeRow appends the intervals of row if decoder is nil, and otherwise fills row from decoder. Overflows of a
// prediction, as from damaged weights, are the same in both directions.
func (m *contextModel) codeRow(row []uint16, decoder *ransDecoder) {
	leftWeight, secondLeftWeight := m.weights[1], m.weights[2]
	if m.rowCount == 0 {
		leftWeight, secondLeftWeight = 1<<neighborWeightBits, 0
	}
	left, secondLeft, leftErrors := int32(m.pairs[0]), int32(m.pairs[0]), m.columnErrors[0]
	columnErrors, errorSums := m.columnErrors[margin:][:len(row)], m.errorSums[:len(row)]
	for x, prediction := range m.predictions[:len(row)] {
		prediction = min(max(prediction+secondLeftWeight*secondLeft+leftWeight*left, 0), m.maxPrediction)
		nearest := (prediction + 1<<(neighborWeightBits-1)) >> neighborWeightBits
		// A prediction below its nearest index mirrors the residual, which halves the number of contexts.
		fraction := prediction - nearest<<neighborWeightBits
		mirror := fraction >> 31
		scale, _ := getLogarithm(uint32(errorSums[x] + leftErrorWeight*leftErrors))
		d := &m.distributions[scale<<fractionBits|uint32(fraction^mirror)>>(neighborWeightBits-1-fractionBits)]
		if d.remainingCount == 0 {
			updateDistribution(d, scale)
		}
		var symbol uint32
		if decoder == nil {
			difference := int16(((nearest - int32(row[x])) ^ mirror) - mirror)
			symbol = uint32(uint16(difference<<1 ^ difference>>15))
			if symbol < directSymbolCount {
				m.intervals = append(m.intervals, d.getInterval(symbol))
			} else {
				symbol = m.encodeLargeResidual(d, symbol)
			}
		} else {
			symbol = d.findSymbol(decoder.getSlot())
			decoder.skipInterval(d.getInterval(symbol))
			residual := int32(symbol)
			if symbol >= directSymbolCount {
				residual = decodeLargeResidual(decoder, symbol)
			}
			row[x] = uint16(nearest - ((residual>>1 ^ -(residual & 1) ^ mirror) - mirror))
		}
		d.weights[symbol%symbolCount] += sampleWeight
		d.remainingCount--
		left, secondLeft = int32(row[x]), left
		difference := left<<neighborWeightBits - prediction
		// The compiler would turn max into an unpredictable branch here.
		absoluteError := int32(min(uint32(difference^difference>>31)/(1<<neighborWeightBits/errorScale), maxError))
		leftErrors, columnErrors[x] = leftErrors>>1+absoluteError, columnErrors[x]>>1+absoluteError
	}
	m.advanceRow(row)
}

func updateDistribution(d *distribution, scale uint32) {
	if d.updateInterval == 0 {
		errorSum, _ := invertLogarithm(max(scale, 4))
		d.setPrior(uint64(errorSum/errorWeightSum) + 2)
	}
	d.update()
}

func (m *contextModel) encodeLargeResidual(d *distribution, residual uint32) (symbol uint32) {
	logarithm, bitCount := getLogarithm(residual)
	m.intervals = append(m.intervals, d.getInterval(logarithm+symbolOffset), getUniformInterval(residual%(1<<bitCount), bitCount))
	return logarithm + symbolOffset
}

func decodeLargeResidual(decoder *ransDecoder, symbol uint32) int32 {
	residual, bitCount := invertLogarithm(symbol - symbolOffset)
	lowBits := decoder.getSlot() >> (probabilityBits - bitCount)
	decoder.skipInterval(getUniformInterval(lowBits, bitCount))
	return int32(residual + lowBits)
}

// advanceRow makes row the one above, and computes predictions and errorSums for the next.
func (m *contextModel) advanceRow(row []uint16) {
	pairs := m.pairs[margin:][:len(row)]
	for x, index := range row {
		pairs[x] = pairs[x]<<32 | int64(index)
	}
	if m.rowCount == 0 {
		for x := range pairs {
			pairs[x] |= pairs[x] << 32
		}
	}
	m.rowCount++
	fillMargins(m.pairs)
	fillMargins(m.columnErrors)
	// The high half of one product is the weighted sum of both rows, apart from a carry of 1 in its last bit.
	packWeights := func(near, far int) int64 { return int64(m.weights[near])<<32 + int64(m.weights[far]) }
	predictColumns(m.predictions, m.pairs, [5]int64{packWeights(3, 7), packWeights(4, 8), packWeights(0, 9), packWeights(5, 10), packWeights(6, 11)})
	sumErrors(m.errorSums, m.columnErrors)
}

// predictColumns is not inlined, so that its loop has the registers to itself.
//
//go:noinline
func predictColumns(predictions []int32, pairs []int64, weights [5]int64) {
	for x := range predictions {
		window := pairs[x : x+5 : x+5]
		predictions[x] = int32((weights[0]*window[0] + weights[1]*window[1] + weights[2]*window[2] + weights[3]*window[3] + weights[4]*window[4]) >> 32)
	}
}

// sumErrors applies the filter 1 2 4 2 1. It is not inlined for the same reason as predictColumns.
//
//go:noinline
func sumErrors(sums, errors []int32) {
	secondLeft, left, center, right := errors[0], errors[1], errors[2], errors[3]
	for x, secondRight := range errors[2*margin:][:len(sums)] {
		sums[x] = secondLeft + secondRight + 2*(left+right+2*center)
		secondLeft, left, center, right = left, center, right, secondRight
	}
}

// fillMargins repeats the first and the last column.
func fillMargins[Value any](row []Value) {
	for index := range margin {
		row[index], row[len(row)-1-index] = row[margin], row[len(row)-1-margin]
	}
}
