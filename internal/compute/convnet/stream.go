package convnet

import "encoding/binary"

// Stream runs a Graph row by row. It keeps each row only until its last reader is done with it.
type Stream struct {
	// CorruptRow, if not nil, may change each computed row. Only the testbed sets it.
	CorruptRow func(row []byte)

	graph   *Graph
	visit   func(output *Map, y int, row []byte)
	buffers []lineBuffer
	// rowCounts holds the number of computed rows of each map.
	rowCounts []int
	run       kernelRun
}

// lineBuffer holds the most recent rows of a map, with its margins.
type lineBuffer struct {
	rows    [][]byte
	zeroRow []byte
	readers []reader
	// hasNewInput is set when a source of the map gains a row.
	hasNewInput bool
}

type reader struct {
	output *Map
	window source
}

// NewStream returns a stream that passes each row of the graph's outputs to visit, which must not
// retain it. An output is a required map that no required map reads. The row starts at column Start.
func NewStream(graph *Graph, visit func(output *Map, y int, row []byte)) *Stream {
	stream := &Stream{graph: graph, visit: visit, buffers: make([]lineBuffer, len(graph.maps)), rowCounts: make([]int, len(graph.maps))}
	for _, m := range graph.maps {
		if m.Start == m.End {
			continue
		}
		stream.buffers[m.index].zeroRow = make([]byte, (m.End-m.Start+2*m.margin)*m.Channels)
		for _, window := range m.sources {
			buffer := &stream.buffers[window.index]
			buffer.readers = append(buffer.readers, reader{m, window})
		}
	}
	return stream
}

// AddRow takes the columns [Start, End) of the input's next row, whose values must not exceed
// MaxActivation, and computes every row that it makes possible.
func (s *Stream) AddRow(row []byte) {
	if len(row) == 0 { // nothing is required
		return
	}
	copy(s.appendRow(s.graph.GetInput()), row)
	for _, m := range s.graph.maps[1:] {
		if m.Start == m.End || !s.buffers[m.index].hasNewInput {
			continue
		}
		s.buffers[m.index].hasNewInput = false
		for y, end := s.rowCounts[m.index], m.countComputableRows(s.rowCounts); y < end; y++ {
			output := s.appendRow(m)
			m.compute(s, y, output)
			if s.CorruptRow != nil {
				s.CorruptRow(output)
			}
			if len(s.buffers[m.index].readers) == 0 {
				s.visit(m, y, output)
			}
		}
	}
}

// Reset prepares the stream for another input, and keeps its buffers.
func (s *Stream) Reset() { clear(s.rowCounts) }

// CopyRow fills destination from column x of row y of the single-channel map m, with zeros outside the map.
// Within the map, the pixels must be in the columns [Start, End) of its last HistoryRowCount rows.
func (s *Stream) CopyRow(destination []byte, m *Map, y, x int) {
	clear(destination)
	if start, end := max(x, 0), min(x+len(destination), m.Width); start < end {
		row := s.getRow(m, y, m.Start)[: m.End-m.Start : m.End-m.Start]
		copy(destination[start-x:], row[start-m.Start:end-m.Start])
	}
}

// appendRow returns the memory of the columns [Start, End) of the next row of m.
func (s *Stream) appendRow(m *Map) []byte {
	buffer := &s.buffers[m.index]
	neededCount := max(m.HistoryRowCount-1, 0)
	for _, reader := range buffer.readers {
		s.buffers[reader.output.index].hasNewInput = true
		neededCount = max(neededCount, s.rowCounts[m.index]-reader.window.getFirstIndex(s.rowCounts[reader.output.index]))
	}
	var row []byte
	if len(buffer.rows) > neededCount {
		row = buffer.rows[0]
		buffer.rows = append(buffer.rows[:0], buffer.rows[1:]...)
	} else {
		row = make([]byte, len(buffer.zeroRow))
	}
	buffer.rows = append(buffer.rows, row)
	s.rowCounts[m.index]++
	return row[m.margin*m.Channels:][:(m.End-m.Start)*m.Channels]
}

// getRow returns row y of m from column x, both of which may lie in the padding.
func (s *Stream) getRow(m *Map, y, x int) []byte {
	buffer := &s.buffers[m.index]
	row := buffer.zeroRow
	if y >= 0 && y < m.Height {
		row = buffer.rows[y-s.rowCounts[m.index]+len(buffer.rows)]
	}
	return row[(x-m.Start+m.margin)*m.Channels:]
}

func halveRow(output, upper, lower []byte) {
	const evenBytes, rounding = 0x00ff00ff00ff00ff, 0x0002000200020002
	x := 0
	for ; x+4 <= len(output); x += 4 {
		// Activations have 7 bits, so the bytes of two words add without a carry.
		columns := binary.LittleEndian.Uint64(upper[2*x:]) + binary.LittleEndian.Uint64(lower[2*x:])
		means := (columns&evenBytes + columns>>8&evenBytes + rounding) >> 2 & evenBytes
		means |= means >> 8
		binary.LittleEndian.PutUint32(output[x:], uint32(means&0xffff|means>>16&0xffff0000))
	}
	for ; x < len(output); x++ {
		output[x] = byte((int(upper[2*x]+lower[2*x]) + int(upper[2*x+1]+lower[2*x+1]) + 2) / 4)
	}
}
