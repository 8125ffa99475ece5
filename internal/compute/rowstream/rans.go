package rowstream

import (
	"encoding/binary"
	"slices"
)

// The entropy coder is rANS (range asymmetric numeral systems) with a 32-bit state that is renormalized by 16-bit words.
const (
	probabilityBits = 15
	slotCount       = 1 << probabilityBits
	minState        = 1 << 16
)

// interval is a symbol's share of the slots. Its size is positive.
type interval struct{ start, size uint16 }

// getUniformInterval returns the interval of a value whose bitCount bits are incompressible.
func getUniformInterval(value, bitCount uint32) interval {
	return interval{uint16(value << (probabilityBits - bitCount)), slotCount >> bitCount}
}

// appendIntervals appends the code of a band. rANS encodes backwards, so it needs all of the band's intervals at once.
func appendIntervals(encoded []byte, intervals []interval) []byte {
	state, start := uint32(minState), len(encoded)
	for _, next := range slices.Backward(intervals) {
		size := uint32(next.size)
		if state>>(32-probabilityBits) >= size {
			encoded, state = binary.BigEndian.AppendUint16(encoded, uint16(state)), state>>16
		}
		state += state/size*(slotCount-size) + uint32(next.start)
	}
	encoded = binary.BigEndian.AppendUint32(encoded, state)
	slices.Reverse(encoded[start:])
	return encoded
}

// ransDecoder reads the output of appendIntervals.
type ransDecoder struct {
	state  uint32
	offset int
	data   []byte
}

func newRANSDecoder(data []byte) *ransDecoder {
	d := &ransDecoder{data: data}
	d.state = d.readWord() | d.readWord()<<16
	return d
}

// readWord returns zero past the end of the data, which isAtEnd then reveals.
func (d *ransDecoder) readWord() uint32 {
	d.offset += 2
	if d.offset > len(d.data) {
		return 0
	}
	return uint32(d.data[d.offset-2]) | uint32(d.data[d.offset-1])<<8
}

// getSlot returns a slot of the next interval.
func (d *ransDecoder) getSlot() uint32 { return d.state % slotCount }

// skipInterval takes the interval that contains getSlot.
func (d *ransDecoder) skipInterval(next interval) {
	d.state = uint32(next.size)*(d.state>>probabilityBits) + d.state%slotCount - uint32(next.start)
	if d.state < minState {
		d.state = d.state<<16 | d.readWord()
	}
}

// isAtEnd reports whether the decoder has used exactly its data, and is in the encoder's initial state.
func (d *ransDecoder) isAtEnd() bool { return d.state == minState && d.offset == len(d.data) }
