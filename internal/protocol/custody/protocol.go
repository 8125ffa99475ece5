package custody

import (
	"bytes"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/net/transfer"
)

// A datagram is a sequence of records. The first byte of a record is its type.
const (
	typeOffer   byte = iota + 1 // hold this item
	typeState                   // what the sender knows of its copy
	typeAbsence                 // the sender has no copy
	typeRelease                 // the destination's receipt
	typePing
	typePong   // the time of the ping, and the sender's position
	typeSearch // a flood with the IDs of items that may have another set of holders
	typeFound  // the sender is the primary of such a set
)

const (
	// maxInlineBytes is the largest header and body that travel in an offer; a larger body is streamed.
	maxInlineBytes = 60 << 10
	// maxBodyBytes bounds the reservation that an offer can cause.
	maxBodyBytes = 32 << 20
	// MaxPredecessors bounds Item.Predecessors.
	MaxPredecessors = 8
)

type stateFlags uint16

const (
	flagQuery        stateFlags = 1 << iota // answer with your state
	flagAnswer                              // answers a query
	flagSynced                              // the sender has synced the stated revision
	flagAcknowledged                        // Copy.mayBeAcknowledged
	flagWaiting                             // Copy.isWaiting
	flagOtherSet                            // Copy.mayHaveOtherSet
	flagPartial                             // the sender's body is incomplete
	flagLeaving                             // the sender is draining; choose another drone
	flagAsk                                 // with flagQuery: the sender has a deletion round with the stated nonce
	flagHave                                // with flagAnswer: the sender vouches in the round with the stated nonce
	flagStranded                            // with flagAnswer: every neighboring drone of the sender is draining
)

// state describes the sender's copy.
type state struct {
	id         string
	class      mesh.Class // of the answer
	revision   uint64
	assignment assignment
	flags      stateFlags
	nonce      uint64 // sent only with flagAsk or flagHave
}

func (c *Copy) getState(class mesh.Class, flags stateFlags) state {
	for _, entry := range [...]struct {
		isSet bool
		flag  stateFlags
	}{{c.isSynced(), flagSynced}, {c.mayBeAcknowledged, flagAcknowledged}, {c.isWaiting, flagWaiting}, {c.mayHaveOtherSet, flagOtherSet}, {!c.IsComplete(), flagPartial}} {
		if entry.isSet {
			flags |= entry.flag
		}
	}
	return state{id: c.ID, class: class, revision: c.Revision, assignment: c.assignment, flags: flags}
}

// appendView appends the fields that an offer's envelope lacks.
func (s *state) appendView(buffer wire.Buffer) wire.Buffer {
	buffer = s.assignment.appendTo(buffer.Byte(byte(s.class))).Uint(uint64(s.flags))
	if s.flags&(flagAsk|flagHave) != 0 {
		buffer = buffer.Fixed64(s.nonce)
	}
	return buffer
}

func readView(reader *wire.Reader, id string, revision uint64) state {
	s := state{id: id, revision: revision, class: mesh.Class(reader.Byte()), assignment: readAssignment(reader), flags: stateFlags(reader.Uint())}
	if s.flags&(flagAsk|flagHave) != 0 {
		s.nonce = reader.Fixed64()
	}
	if s.class >= mesh.ClassCount {
		reader.Fail()
	}
	return s
}

func (s *state) appendTo(buffer wire.Buffer) wire.Buffer {
	return s.appendView(buffer.Byte(typeState).Text(s.id).Uint(s.revision))
}

func readState(reader *wire.Reader) state { return readView(reader, reader.Text(), reader.Uint()) }

// bodySource says how an offered body reaches the holder.
type bodySource byte

const (
	bodyInline     bodySource = iota
	bodyFromSender            // as a stream from the offering drone
	bodyFromOrigin            // as a stream from the item's origin
	bodyOverheard             // from the origin's upload to the offering drone, which streams the rest
)

// offer is a state together with its item.
type offer struct {
	Item
	state
	source    bodySource
	sizeBytes int
	stream    transfer.StreamID
	audible   transfer.Audible // of bodyOverheard
}

func readOffer(reader *wire.Reader) offer {
	o := offer{Item: readEnvelope(reader)}
	o.state, o.source = readView(reader, o.ID, o.Revision), bodySource(reader.Byte())
	o.Header, o.IsUrgent, o.Predecessors = bytes.Clone(o.Header), reader.Bool(), readPredecessors(reader)
	if o.source == bodyInline {
		o.Body = bytes.Clone(reader.Bytes())
		o.sizeBytes = len(o.Body)
		return o
	}
	o.sizeBytes, o.stream = reader.Size(), transfer.StreamID(reader.Uint())
	if o.source == bodyOverheard {
		o.audible = transfer.Audible{Stream: transfer.StreamID(reader.Uint()), Seal: transfer.ReadSeal(reader)}
	}
	if o.sizeBytes == 0 || o.sizeBytes > maxBodyBytes {
		reader.Fail()
	}
	return o
}

// absenceCause says why a drone has no copy.
type absenceCause byte

const (
	causeUnknown absenceCause = iota
	causeRefused              // it takes none; choose another drone
	causeDamaged              // its disk may have lost the copy
)

// absence answers a query or an offer about an item that the sender lacks.
type absence struct {
	id         string
	generation uint64 // of the assignment in that query or offer
	cause      absenceCause
}

func readAbsence(reader *wire.Reader) absence {
	return absence{reader.Text(), reader.Uint(), absenceCause(reader.Byte())}
}
