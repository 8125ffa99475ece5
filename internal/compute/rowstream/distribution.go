package rowstream

import "math/bits"

// A residual below directSymbolCount is its own symbol. A symbol of the others gives the position and the two
// successors of the highest set bit, and the lower bits follow uncompressed.
const (
	directSymbolCount = 16
	symbolCount       = 64
)

// getLogarithm returns about 4*log2(value) - 4 for a value of at least 4, and the number of low bits that it ignores.
func getLogarithm(value uint32) (logarithm, ignoredBitCount uint32) {
	ignoredBitCount = uint32(bits.Len32(value|4)-3) % 32
	return 4*ignoredBitCount + value>>ignoredBitCount, ignoredBitCount
}

// invertLogarithm returns the least value with that logarithm.
func invertLogarithm(logarithm uint32) (value, ignoredBitCount uint32) {
	ignoredBitCount = logarithm/4 - 1
	return (4 + logarithm%4) << ignoredBitCount, ignoredBitCount
}

// symbolOffset makes the symbols of large residuals follow the direct ones.
const symbolOffset = directSymbolCount - 12

const (
	lookupBits = 8
	// The prior counts as priorSampleCount samples, and one sample as sampleWeight.
	priorSampleCount, sampleWeight = 32, 256
	// The samples between two updates double from minUpdateInterval to maxUpdateInterval.
	minUpdateInterval, maxUpdateInterval = 8, 1024
	// maxTotalWeight halves the weights, so that a distribution follows the part of the frame that is being coded.
	maxTotalWeight = 8192 * sampleWeight
)

// distribution is the adaptive probability of each symbol in one context. It uses only integers, so that encoder
// and decoder agree on every processor.
type distribution struct {
	// remainingCount samples are coded before the next call of update, which must also precede the first.
	remainingCount, updateInterval int32
	starts                         [symbolCount + 1]uint16
	// lookup holds the symbol of every slot whose low bits are zero.
	lookup  [1 << lookupBits]uint8
	weights [symbolCount]uint32
}

func (d *distribution) getInterval(symbol uint32) interval {
	start := d.starts[symbol%symbolCount]
	return interval{start, d.starts[symbol%symbolCount+1] - start}
}

func (d *distribution) findSymbol(slot uint32) uint32 {
	symbol := uint32(d.lookup[uint8(slot>>(probabilityBits-lookupBits))])
	for uint32(d.starts[symbol%symbolCount+1]) <= slot {
		symbol++
	}
	return symbol
}

// setPrior assumes errors with a bell-shaped, heavy-tailed density. meanError is in units of 1/errorScale.
func (d *distribution) setPrior(meanError uint64) {
	var densities [symbolCount]uint64
	var total uint64
	for symbol := range uint32(symbolCount) {
		residual, extraBitCount := symbol, uint32(0)
		if symbol >= directSymbolCount {
			residual, extraBitCount = invertLogarithm(symbol - symbolOffset)
		}
		distance, spread := uint64(2*residual+1)*errorScale/4, 3*meanError
		density := spread * spread << 15 / (spread*spread + distance*distance)
		densities[symbol] = density * density * density >> 15 << extraBitCount
		total += densities[symbol]
	}
	for symbol, density := range densities {
		d.weights[symbol] = uint32(density * priorSampleCount * sampleWeight / total)
	}
}

// update derives the intervals from the weights. Every symbol gets at least one slot.
func (d *distribution) update() {
	d.updateInterval = min(max(2*d.updateInterval, minUpdateInterval), maxUpdateInterval)
	d.remainingCount = d.updateInterval
	var total, cumulative uint64
	for _, weight := range d.weights {
		total += uint64(weight)
	}
	factor, lookupIndex := (slotCount-symbolCount)<<32/total+1, 0
	for symbol, weight := range d.weights {
		cumulative += uint64(weight)
		end := int(cumulative*factor>>32) + symbol + 1
		d.starts[symbol+1] = uint16(end)
		for ; lookupIndex<<(probabilityBits-lookupBits) < end; lookupIndex++ {
			d.lookup[lookupIndex] = uint8(symbol)
		}
		if total > maxTotalWeight {
			d.weights[symbol] -= weight / 2
		}
	}
}
