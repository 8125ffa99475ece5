package convnet

// Graph describes a network for one input size. It holds no pixels, so it also serves to count work.
// Build it from Input, call Require on each output, and then run it with a Stream.
type Graph struct {
	// maps is in topological order.
	maps []*Map
}

// Map is a feature map of a Graph, in (row, column, channel) order.
type Map struct {
	Width, Height, Channels int
	// The graph computes only the columns in [Start, End).
	Start, End int
	// HistoryRowCount is the number of recent rows that a Stream keeps for CopyRow.
	HistoryRowCount int

	index   int
	sources []source
	// layer is set for a convolution.
	layer *Layer
	// compute fills the columns [Start, End) of row y.
	compute func(stream *Stream, y int, output []byte)
	// margin is the number of zero pixels that the map's readers need on each side of a row.
	margin int
}

// source relates a map to one of its inputs: along either axis, the output index i reads the side
// input indices from i*stride/repeat - padding.
type source struct {
	*Map
	side, stride, repeat, padding int
}

func (s source) getFirstIndex(outputIndex int) int { return outputIndex*s.stride/s.repeat - s.padding }

// countPaddingRows returns how many of the rows that output row y reads lie below the input.
func (s source) countPaddingRows(y int) int { return max(s.getFirstIndex(y)+s.side-s.Height, 0) }

// NewGraph returns a graph with a single-channel input.
func NewGraph(width, height int) *Graph {
	return &Graph{maps: []*Map{{Width: width, Height: height, Channels: 1}}}
}

// GetInput returns the graph's input.
func (g *Graph) GetInput() *Map { return g.maps[0] }

func (g *Graph) addMap(channels int, sources ...source) *Map {
	first := sources[0]
	result := &Map{
		Width: divideRoundingUp(first.Width, first.stride), Height: divideRoundingUp(first.Height, first.stride),
		Channels: channels, index: len(g.maps), sources: sources,
	}
	for _, input := range sources {
		input.margin = max(input.margin, input.side-1)
	}
	g.maps = append(g.maps, result)
	return result
}

// Convolve applies layers in turn.
func (g *Graph) Convolve(input *Map, layers ...*Layer) *Map {
	for _, layer := range layers {
		if layer.InputChannels != input.Channels {
			panic("convnet: a layer's InputChannels differ from the Channels of its input")
		}
		window := source{input, layer.KernelSide, layer.Stride, 1, layer.Padding}
		output := g.addMap(len(layer.blocks)*blockChannels, window)
		output.layer = layer
		output.compute = func(stream *Stream, y int, row []byte) {
			for index := range layer.KernelSide {
				stream.run.rows[index] = stream.getRow(window.Map, window.getFirstIndex(y)+index, window.getFirstIndex(output.Start))
			}
			layer.convolveRow(&stream.run, row, output.End-output.Start, window.countPaddingRows(y))
		}
		input = output
	}
	return input
}

// Halve averages the 2x2 blocks of a single-channel map. An odd side repeats its last pixel.
func (g *Graph) Halve(input *Map) *Map {
	output := g.addMap(1, source{input, 2, 2, 1, 0})
	output.compute = func(stream *Stream, y int, row []byte) {
		upper, lower := stream.getRow(input, 2*y, 2*output.Start), stream.getRow(input, min(2*y+1, input.Height-1), 2*output.Start)
		halveRow(row, upper, lower)
		if last := len(row) - 1; 2*output.End > input.Width {
			row[last] = (upper[2*last] + lower[2*last] + 1) / 2
		}
	}
	return output
}

// Join concatenates the channels of fine and of coarse, which has half of its resolution.
func (g *Graph) Join(fine, coarse *Map) *Map {
	output := g.addMap(fine.Channels+coarse.Channels, source{fine, 1, 1, 1, 0}, source{coarse, 1, 1, 2, 0})
	output.compute = func(stream *Stream, y int, row []byte) {
		fineRow, coarseRow := stream.getRow(fine, y, output.Start), stream.getRow(coarse, y/2, output.Start/2)
		for x := range output.End - output.Start {
			pixel := row[x*output.Channels:][:output.Channels]
			copy(pixel[:fine.Channels], fineRow[x*fine.Channels:])
			copy(pixel[fine.Channels:], coarseRow[(x+output.Start%2)/2*coarse.Channels:])
		}
	}
	return output
}

// Require makes the graph compute the columns [start, end) of m, and all on which they depend.
func (m *Map) Require(start, end int) {
	start, end = max(start, 0), min(end, m.Width)
	if start >= end || (start >= m.Start && end <= m.End) {
		return
	}
	if m.Start < m.End {
		start, end = min(start, m.Start), max(end, m.End)
	}
	m.Start, m.End = start, end
	for _, input := range m.sources {
		input.Require(input.getFirstIndex(start), input.getFirstIndex(end-1)+input.side)
	}
}

// countComputableRows returns the number of rows of m that can be computed if each map has rowCounts[index] rows.
func (m *Map) countComputableRows(rowCounts []int) int {
	rowCount := m.Height
	for _, input := range m.sources {
		if available := rowCounts[input.index]; available < input.Height {
			firstIndexCount := max(available+input.padding-input.side+1, 0)
			rowCount = min(rowCount, divideRoundingUp(firstIndexCount*input.repeat, input.stride))
		}
	}
	return rowCount
}

// CountMultiplyAdds returns the work of the convolutions that the input's first rowCount rows make possible.
func (g *Graph) CountMultiplyAdds(rowCount int) (total int64) {
	rowCounts := make([]int, len(g.maps))
	rowCounts[0] = rowCount
	for _, m := range g.maps[1:] {
		rowCounts[m.index] = m.countComputableRows(rowCounts)
		if m.layer == nil {
			continue
		}
		window := m.sources[0]
		kernelRowCount := rowCounts[m.index] * window.side
		for y := rowCounts[m.index] - 1; y >= 0 && window.countPaddingRows(y) > 0; y-- {
			kernelRowCount -= window.countPaddingRows(y)
		}
		total += int64(kernelRowCount*(m.End-m.Start)) * int64(m.Channels*window.side*window.Channels)
	}
	return total
}
