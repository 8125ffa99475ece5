package setsync

import (
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
)

const (
	// MaxPacketBytes bounds every packet. It leaves 16 bytes of a radio packet for the caller's header.
	MaxPacketBytes = mesh.PacketPayloadBytes - 16
	// MaxScopeBytes is the length limit of the name of a scope.
	MaxScopeBytes = 255
	// maxBoundBytes is the longest encoding of an item or a bound.
	maxBoundBytes = 10 + 1 + MaxIDBytes
)

type packetKind byte

const (
	kindRequest  packetKind = iota + 1 // the initiator's fingerprints of some ranges
	kindResponse                       // the responder's fingerprints or items, where they differ
	kindRefusal                        // the initiator may not read the scope
	kindNotReady                       // the responder is still loading the set
)

// The flags of an encoded segment.
const (
	flagList     = 1 << iota // it lists items instead of a fingerprint
	flagAdjacent             // its lower bound is the previous upper bound, and is omitted
)

// segment describes the sender's items in one interval.
type segment struct {
	interval
	isList      bool
	items       []Item // if isList
	itemCount   int    // unless isList
	fingerprint Fingerprint
}

// packet is a request or an answer. Its segments are disjoint and ascending.
type packet struct {
	kind  packetKind
	nonce uint32 // pairs an answer with its request
	scope string
	// horizon and end belong to a response: it answers for the requested ranges from horizon up to end. The
	// ranges that it omits there are equal.
	horizon  uint64
	end      Item
	segments []segment
}

// appendBound encodes bound, whose Time is not below that of previous.
func appendBound(buffer wire.Buffer, previous, bound Item) wire.Buffer {
	if bound == infinity {
		return buffer.Uint(0)
	}
	return buffer.Uint(bound.Time - previous.Time + 1).Text(bound.ID)
}

func readBound(reader *wire.Reader, previous Item) Item {
	step := reader.Uint()
	if step == 0 {
		return infinity
	}
	bound := Item{previous.Time + step - 1, reader.Text()}
	if bound.isBefore(previous) || bound.Time == infinity.Time || len(bound.ID) > MaxIDBytes {
		reader.Fail()
	}
	return bound
}

// segmentWriter encodes segments up to a size limit.
type segmentWriter struct {
	buffer   wire.Buffer
	maxBytes int
	previous Item
}

func newSegmentWriter(scope string) segmentWriter {
	const maxHeaderBytes = 1 + 5 + 2 + 10 + maxBoundBytes
	return segmentWriter{maxBytes: MaxPacketBytes - maxHeaderBytes - len(scope)}
}

// add appends part, or the longest prefix of a list that fits. It returns the end of what it has appended, or
// part.lower if nothing fits.
func (w *segmentWriter) add(part segment) (end Item) {
	var flags byte
	if part.isList {
		flags |= flagList
	}
	if part.lower == w.previous {
		flags |= flagAdjacent
	}
	buffer := w.buffer.Byte(flags)
	if flags&flagAdjacent == 0 {
		buffer = appendBound(buffer, w.previous, part.lower)
	}
	if part.isList {
		var list wire.Buffer
		previous, itemCount := part.lower, 0
		for _, item := range part.items {
			longer := appendBound(list, previous, item)
			if len(buffer)+2+len(longer)+maxBoundBytes > w.maxBytes {
				if itemCount == 0 {
					return part.lower
				}
				part.upper = computeSeparator(previous, item)
				break
			}
			list, previous, itemCount = longer, item, itemCount+1
		}
		buffer = append(buffer.Size(itemCount), list...)
	} else {
		buffer = append(buffer.Size(part.itemCount), part.fingerprint[:]...)
	}
	if buffer = appendBound(buffer, part.lower, part.upper); len(buffer) > w.maxBytes {
		return part.lower
	}
	w.buffer, w.previous = buffer, part.upper
	return part.upper
}

// encode returns the header of p, followed by the output of a segmentWriter.
func (p *packet) encode(segments []byte) []byte {
	buffer := wire.Buffer(nil).Byte(byte(p.kind)).Uint(uint64(p.nonce)).Text(p.scope)
	if p.kind == kindResponse {
		buffer = appendBound(buffer.Uint(p.horizon), Item{}, p.end)
	}
	return append(buffer, segments...)
}

func decodePacket(encoded []byte) (packet, error) {
	reader := wire.NewReader(encoded)
	p := packet{kind: packetKind(reader.Byte()), nonce: uint32(reader.Uint()), scope: reader.Text()}
	if p.kind < kindRequest || p.kind > kindNotReady || len(p.scope) > MaxScopeBytes || len(encoded) > MaxPacketBytes {
		reader.Fail()
	}
	if p.kind == kindResponse {
		p.horizon = min(reader.Uint(), infinity.Time-1)
		p.end = readBound(reader, Item{})
	}
	for previous := (Item{}); reader.More() && reader.Err() == nil; {
		part := readSegment(reader, previous)
		p.segments, previous = append(p.segments, part), part.upper
	}
	return p, reader.Err()
}

func readSegment(reader *wire.Reader, previous Item) (part segment) {
	flags := reader.Byte()
	part.isList, part.lower = flags&flagList != 0, previous
	if flags&flagAdjacent == 0 {
		part.lower = readBound(reader, previous)
	}
	last := part.lower
	if part.isList {
		for index := range reader.Count(reader.GetRemainingBytes()) {
			item := readBound(reader, last)
			if index > 0 && item == last {
				reader.Fail()
			}
			part.items, last = append(part.items, item), item
		}
	} else {
		part.itemCount = reader.Size()
		copy(part.fingerprint[:], reader.Raw(len(part.fingerprint)))
	}
	if part.upper = readBound(reader, part.lower); !last.isBefore(part.upper) {
		reader.Fail()
	}
	return part
}
