package route

import (
	"encoding/binary"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/identity"
)

// The first byte of a link datagram is the protocol of a payload for the neighbor itself, or one of these.
const (
	kindRelayed = 0x80 + iota
	kindFlood
	kindProbe // has no content: it breaks a link that works in one direction only
	kindLeave // has no content: the sending handheld is about to change drones
	kindUpdate
)

const (
	// maxDetourCount is how often a datagram may be rerouted or take a hop that brings it no closer. Every
	// cycle has such a hop, so this ends loops without limiting the length of a path.
	maxDetourCount = 12
	// maxTraceLength is the number of the latest drones that a datagram lists.
	maxTraceLength = 6
)

// progress is what a datagram remembers of its path.
type progress struct {
	trace     []mesh.NodeID // the latest drones passed, which it avoids
	remaining int           // distance to the destination that the previous hop expected
	// Queues are ignored after the first detour, or a datagram would circle where every queue is long.
	detourCount int
	// visitCount is the number of rendezvous drones that had no usable record of the destination.
	visitCount int
	blocked    blockedLinks
}

// envelope is a relayed datagram. Each drone rewrites all of it but the body, under the link's
// authentication. The body is sealed between the origin and the destination, unless it is of mesh.ProtocolDelivery.
type envelope struct {
	progress
	// The newest locations of the two ends that any drone on the path knew.
	originLocation, destinationLocation location

	address
	body []byte // the encoded address and the ciphertext
}

// address is the authenticated plaintext at the start of a body.
type address struct {
	origin      mesh.Peer
	destination mesh.NodeID
	protocol    mesh.Protocol
	sequence    uint64
}

// getFirstDrone returns the origin, or its anchor if it is a handheld. That is 0 if no drone on the path has known it.
func (e *envelope) getFirstDrone() mesh.NodeID {
	if e.origin.ID.IsDrone() {
		return e.origin.ID
	}
	return e.originLocation.getAnchor()
}

// appendHeader appends everything that precedes the body.
func (e *envelope) appendHeader(buffer wire.Buffer, now time.Duration) wire.Buffer {
	buffer = e.blocked.appendTo(buffer.Byte(kindRelayed).Size(len(e.blocked.getLinks())*(maxTraceLength+1) + len(e.trace)))
	for _, id := range e.trace {
		buffer = buffer.Node(id)
	}
	buffer = buffer.Size(e.remaining).Size(e.detourCount*(replicaCount+1) + e.visitCount)
	origin, destination := e.originLocation, e.destinationLocation
	if !e.isSealed() { // forwarding needs no position
		origin.hasPosition, destination.hasPosition = false, false
	}
	return appendLocation(appendLocation(buffer, origin, now), destination, now)
}

// readEnvelope decodes the data after kindRelayed. The trace is appended to trace.
func readEnvelope(data []byte, trace []mesh.NodeID, now time.Duration) (envelope, error) {
	reader := wire.NewReader(data)
	lengths := reader.Count(maxBlockedCount*(maxTraceLength+1) + maxTraceLength)
	blocked := readBlockedLinks(reader, lengths/(maxTraceLength+1))
	for range lengths % (maxTraceLength + 1) {
		trace = append(trace, reader.Node())
	}
	remaining, counts := reader.Size(), reader.Count(maxDetourCount*(replicaCount+1)+replicaCount)
	e := envelope{progress: progress{trace, remaining, counts / (replicaCount + 1), counts % (replicaCount + 1), blocked}}
	e.originLocation, e.destinationLocation = readLocation(reader, now), readLocation(reader, now)
	e.body = reader.Rest() // empty after an error, so that the address fails too
	reader = wire.NewReader(e.body)
	e.address = readAddress(reader)
	return e, reader.Err()
}

// getPayload returns what follows the address in the body.
func (e *envelope) getPayload() []byte {
	reader := wire.NewReader(e.body)
	readAddress(reader)
	return reader.Rest()
}

func (a *address) isSealed() bool { return a.protocol != mesh.ProtocolDelivery }

func (a *address) appendTo(buffer wire.Buffer) wire.Buffer {
	buffer = buffer.Node(a.origin.ID).Node(a.destination).Byte(byte(a.protocol))
	if !a.isSealed() {
		return buffer
	}
	return buffer.Fixed64(uint64(a.origin.Incarnation)).Uint(a.sequence)
}

func readAddress(reader *wire.Reader) address {
	a := address{origin: mesh.Peer{ID: reader.Node()}, destination: reader.Node(), protocol: mesh.Protocol(reader.Byte())}
	if a.isSealed() {
		a.origin.Incarnation, a.sequence = mesh.Incarnation(reader.Fixed64()), reader.Uint()
	}
	return a
}

// sealer encrypts and decrypts the bodies of one node's envelopes.
type sealer struct {
	self          mesh.Peer
	keyring       *identity.Keyring
	sequence      uint64
	address, body wire.Buffer
	nonce         [12]byte
}

// getNonce returns a nonce that no other datagram of the origin has, in any incarnation. It is valid
// until the next call.
func (s *sealer) getNonce(a *address) []byte {
	binary.LittleEndian.PutUint64(s.nonce[:8], uint64(a.origin.Incarnation)+a.sequence>>32)
	binary.LittleEndian.PutUint32(s.nonce[8:], uint32(a.sequence))
	return s.nonce[:]
}

// sealEnvelope returns an envelope whose body is valid until the next call.
func (s *sealer) sealEnvelope(destination mesh.NodeID, protocol mesh.Protocol, payload []byte) (envelope, error) {
	e := envelope{address: address{origin: s.self, destination: destination, protocol: protocol}}
	if !e.isSealed() {
		s.body = append(e.appendTo(s.body[:0]), payload...)
		e.body = s.body
		return e, nil
	}
	aead, err := s.keyring.GetSealer(destination, identity.PurposeRoute)
	if err != nil {
		return envelope{}, err
	}
	s.sequence++
	e.sequence = s.sequence
	s.address = e.appendTo(s.address[:0])
	s.body = aead.Seal(append(s.body[:0], s.address...), s.getNonce(&e.address), payload, s.address)
	e.body = s.body
	return e, nil
}

// openEnvelope decrypts the body in place and returns the payload.
func (s *sealer) openEnvelope(e *envelope) ([]byte, error) {
	ciphertext := e.getPayload()
	if !e.isSealed() && s.keyring.IsMember(e.origin.ID) {
		return ciphertext, nil
	}
	opener, err := s.keyring.GetOpener(e.origin.ID, identity.PurposeRoute)
	if err != nil {
		return nil, err
	}
	return opener.Open(ciphertext[:0], s.getNonce(&e.address), ciphertext, e.body[:len(e.body)-len(ciphertext)])
}
