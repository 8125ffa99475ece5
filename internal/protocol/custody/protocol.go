package custody

import (
	"bytes"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/net/transfer"
)

// The first byte of a datagram is its type.
const (
	typeOffer   byte = iota + 1 // keep this item as my partner
	typeState                   // what the sender knows of an item
	typeRelease                 // the destination's receipt
	typePing
	typePong
	typeDiskProbe  // sync a write, and then answer
	typeDiskSynced // that answer
	typePairSearch // a flood with the IDs of items that may have another pair
	typePairFound  // the sender is in such a pair
)

const (
	// maxInlineBytes is the largest header and body that travel in an offer; a larger body is streamed.
	maxInlineBytes = 60 << 10
	// maxBodyBytes bounds the reservation that an offer can cause.
	maxBodyBytes = 32 << 20
	// MaxPredecessors bounds Item.Predecessors.
	MaxPredecessors = 8
)

type stateFlags byte

const (
	flagQuery     stateFlags = 1 << iota // answer with your state
	flagAnswer                           // answers a query or an offer
	flagSynced                           // the sender has synced the stated revision
	flagElsewhere                        // the sender's copy is confirmed with a live partner other than you
	flagAbsent                           // the sender has no copy; the pairing is yours, echoed
	flagRefused                          // with flagAbsent: choose another drone
	flagLeaving                          // the sender is draining; choose another drone
	flagDamaged                          // with flagAbsent: the sender's disk may have lost the copy
)

// bodySource says how an offered body reaches the partner.
type bodySource byte

const (
	bodyInline     bodySource = iota
	bodyFromSender            // as a stream from the offering drone
	bodyFromOrigin            // as a stream from the item's origin
)

// The flags of an encoded offer.
const (
	offerIsRepair = 1 << iota
	offerMayHaveOtherPair
)

func (c *Copy) getOfferFlags() (flags byte) {
	if c.mayBeAcknowledged {
		flags |= offerIsRepair
	}
	if c.mayHaveOtherPair {
		flags |= offerMayHaveOtherPair
	}
	return flags
}

type offer struct {
	Item
	mayHaveOtherPair bool

	pairing   pairing
	isRepair  bool
	isSynced  bool
	source    bodySource
	sizeBytes int
	stream    transfer.StreamID
}

type state struct {
	id        string
	class     mesh.Class
	flags     stateFlags
	pairing   pairing
	revision  uint64
	recipient mesh.Incarnation // the only one that flagElsewhere releases; sent only with that flag
}

func readOffer(reader *wire.Reader) offer {
	o := offer{Item: readEnvelope(reader), pairing: pairing(reader.Uint())}
	flags := reader.Byte()
	o.isRepair, o.mayHaveOtherPair, o.isSynced, o.source = flags&offerIsRepair != 0, flags&offerMayHaveOtherPair != 0, reader.Bool(), bodySource(reader.Byte())
	o.Header, o.IsUrgent, o.Predecessors = bytes.Clone(o.Header), reader.Bool(), readPredecessors(reader)
	if o.source == bodyInline {
		o.Body = bytes.Clone(reader.Rest())
		o.sizeBytes = len(o.Body)
		return o
	}
	o.sizeBytes, o.stream = reader.Size(), transfer.StreamID(reader.Uint())
	if o.sizeBytes == 0 || o.sizeBytes > maxBodyBytes {
		reader.Fail()
	}
	return o
}

func (c *Copy) getState(destination mesh.Peer, flags stateFlags) state {
	if c.isSynced() {
		flags |= flagSynced
	}
	if destination.ID != c.partner.ID && c.IsConfirmed() && len(c.partner.pingTimes) <= 1 {
		flags |= flagElsewhere
	}
	return state{c.ID, c.Class, flags, c.pairing, c.Revision, destination.Incarnation}
}

func (s state) appendTo(buffer wire.Buffer) wire.Buffer {
	buffer = buffer.Byte(typeState).Text(s.id).Byte(byte(s.class)).Byte(byte(s.flags)).Uint(uint64(s.pairing)).Uint(s.revision)
	if s.flags&flagElsewhere != 0 {
		buffer = buffer.Fixed64(uint64(s.recipient))
	}
	return buffer
}

func readState(reader *wire.Reader) state {
	s := state{id: reader.Text(), class: mesh.Class(reader.Byte()), flags: stateFlags(reader.Byte()), pairing: pairing(reader.Uint()), revision: reader.Uint()}
	if s.flags&flagElsewhere != 0 {
		s.recipient = mesh.Incarnation(reader.Fixed64())
	}
	if s.class >= mesh.ClassCount {
		reader.Fail()
	}
	return s
}
