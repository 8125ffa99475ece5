package person

import (
	"sort"

	"github.com/vuhara/swarmnet/internal/compute/convnet"
)

// The resampler uses only integers, because floating-point expressions round differently where the
// compiler fuses them.
const (
	weightBits   = 12 // the weights of a filter add up to 1 << weightBits
	fractionBits = 8  // the bits of an intensity below one activation step
	gainBits     = 16
)

// axis maps one side of the frame to the same side at the scan resolution, with a Catmull-Rom filter.
type axis struct{ inputSide, outputSide int }

// filter holds the weights of the inputs from firstIndex.
type filter struct {
	firstIndex int
	weights    []int32
}

// getSupport returns the inputs [start, end) on which an output depends. Positions are in units of
// 1/(2*outputSide) input pixels, in which every pixel center is an integer.
func (a axis) getSupport(outputIndex int) (start, end int) {
	if a.inputSide == a.outputSide {
		return outputIndex, outputIndex + 1
	}
	center, radius := (2*outputIndex+1)*a.inputSide, 4*max(a.inputSide, a.outputSide)
	return max(center-radius+a.outputSide, 0) / (2 * a.outputSide), min((center+radius+a.outputSide)/(2*a.outputSide), a.inputSide)
}

// countOutputs returns the number of outputs that depend only on the first inputCount inputs.
func (a axis) countOutputs(inputCount int) int {
	return sort.Search(a.outputSide, func(outputIndex int) bool {
		_, end := a.getSupport(outputIndex)
		return end > inputCount
	})
}

func (a axis) createFilter(outputIndex int) filter {
	const one = 1 << 8
	start, end := a.getSupport(outputIndex)
	result, total := filter{start, make([]int32, end-start)}, int64(0)
	for index := range result.weights {
		offset := (2*(start+index)+1)*a.outputSide - (2*outputIndex+1)*a.inputSide
		t := min(max(offset, -offset)*one/(2*max(a.inputSide, a.outputSide)), 2*one)
		weight := (3*t-5*one)*t*t + 2*one*one*one
		if t > one {
			weight = ((5*one-t)*t-8*one*one)*t + 4*one*one*one
		}
		result.weights[index], total = int32(weight), total+int64(weight)
	}
	// Rounding the running sum keeps the total exact.
	sum, assigned := int64(0), int32(0)
	for index, weight := range result.weights {
		sum += int64(weight)
		result.weights[index] = int32(sum<<weightBits/total) - assigned
		assigned += result.weights[index]
	}
	return result
}

// intensityMapping is the only way in which a scan reads a sample. Quantize relies on that.
type intensityMapping struct{ low, high, gain uint32 }

func newIntensityMapping(n Normalization) intensityMapping {
	return intensityMapping{uint32(n.Low), uint32(n.High), convnet.MaxActivation << (fractionBits + gainBits) / uint32(n.High-n.Low)}
}

// computeIntensity returns the input of the resampling filters, which is an activation with fractionBits.
func (m intensityMapping) computeIntensity(sample uint16) uint32 {
	return (min(max(uint32(sample), m.low), m.high) - m.low) * m.gain >> gainBits
}

// computeActivation returns the network's input for a frame that is not resampled.
func (m intensityMapping) computeActivation(sample uint16) uint32 {
	return (m.computeIntensity(sample) + 1<<(fractionBits-1)) >> fractionBits
}

func (n Normalization) needsResampling(width, height int) bool {
	return int(n.ScanWidth) != width || int(n.ScanHeight) != height
}

// resampler turns rows of the frame into rows of the network's input.
type resampler struct {
	mapping     intensityMapping
	vertical    axis
	startColumn int
	emitRow     func(row []byte)
	output      []byte

	// The remaining fields serve a scan resolution that differs from the frame's.
	columnFilters []filter
	intensities   []int32
	// recentRows is a ring of the horizontally resampled rows that the next output row can depend on.
	recentRows                    [][]int32
	sums                          []int32
	inputRowCount, outputRowCount int
}

// newResampler returns a resampler that passes the columns [start, end) of each row to emitRow.
func newResampler(task Task, start, end int, emitRow func(row []byte)) *resampler {
	normalization := task.Normalization
	r := &resampler{
		mapping:  newIntensityMapping(normalization),
		vertical: axis{task.Height, int(normalization.ScanHeight)}, startColumn: start, emitRow: emitRow, output: make([]byte, end-start),
	}
	if !normalization.needsResampling(task.Width, task.Height) {
		return r
	}
	horizontal := axis{task.Width, int(normalization.ScanWidth)}
	for x := start; x < end; x++ {
		r.columnFilters = append(r.columnFilters, horizontal.createFilter(x))
	}
	r.intensities, r.sums = make([]int32, task.Width), make([]int32, end-start)
	r.recentRows = make([][]int32, 4*max(task.Height, r.vertical.outputSide)/r.vertical.outputSide+2)
	for index := range r.recentRows {
		r.recentRows[index] = make([]int32, end-start)
	}
	return r
}

func (r *resampler) addRow(row []uint16) {
	mapping := r.mapping
	if r.recentRows == nil {
		output := r.output
		for x, sample := range row[r.startColumn:][:len(output)] {
			output[x] = byte(mapping.computeActivation(sample))
		}
		r.emitRow(output)
		return
	}
	for x, sample := range row {
		r.intensities[x] = int32(mapping.computeIntensity(sample))
	}
	resampled := r.recentRows[r.inputRowCount%len(r.recentRows)]
	for x, filter := range r.columnFilters {
		sum := int32(0)
		for index, intensity := range r.intensities[filter.firstIndex:][:len(filter.weights)] {
			sum += intensity * filter.weights[index]
		}
		resampled[x] = sum >> weightBits
	}
	r.inputRowCount++
	for end := r.vertical.countOutputs(r.inputRowCount); r.outputRowCount < end; r.outputRowCount++ {
		r.combineRows(r.vertical.createFilter(r.outputRowCount))
		r.emitRow(r.output)
	}
}

func (r *resampler) combineRows(filter filter) {
	sums := r.sums
	clear(sums)
	for index, weight := range filter.weights {
		for x, intensity := range r.recentRows[(filter.firstIndex+index)%len(r.recentRows)][:len(sums)] {
			sums[x] += intensity * weight
		}
	}
	for x, sum := range sums {
		r.output[x] = byte(min(max((sum+1<<(weightBits+fractionBits-1))>>(weightBits+fractionBits), 0), convnet.MaxActivation))
	}
}
