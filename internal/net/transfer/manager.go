// Package transfer streams large byte strings between nodes as independently routed chunks.
//
// A node can forward a blob while it is still receiving it (cut-through), and a stream continues over
// another path when a link breaks. Links retransmit lost packets; this package repairs the rare chunk
// that a relay loses. The two ends agree on a StreamID through their own protocol.
package transfer

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
)

const (
	typeChunk       byte = iota + 1
	typeProbe            // the sender is alive; optionally asks which chunks are missing
	typeStatus           // the receiver is alive; says which chunks it has, and how many may be sent
	typeParity           // a row of parity over the last chunks
	typeSealedChunk      // a chunk under the stream's Seal, which other drones may overhear
)

const (
	// statusInterval is the least period of a receiver's status and of an idle sender's probe.
	statusInterval = 60 * time.Millisecond
	// maxEarlyChunks bounds the chunks kept for streams that are not yet accepted. The oldest is dropped.
	maxEarlyChunks    = 256
	maxCompetingBytes = 1 << 20
)

// StreamID identifies a stream among those of its sender.
type StreamID uint32

// earlyChunk is a chunk that overtook the message that announces its stream.
type earlyChunk struct {
	source mesh.NodeID
	stream StreamID
	index  int
	data   []byte
}

// Manager runs the streams of one node.
type Manager struct {
	environment *mesh.Environment
	network     mesh.Network
	outgoing    []*Outgoing // in ascending due time
	incoming    []*Incoming
	early       []earlyChunk
	scratch     wire.Buffer
	access      channelMeter
	backoff     backoff
	uploadRate  rateMeter
	wasShared   bool // see IsShared

	monitor     mesh.Monitor  // nil without overhearing
	recent      []recentChunk // a ring, whose newest element is at recentIndex
	recentIndex int
	plaintext   [chunkBytes]byte // scratch

	// DisableParity is link.Tuning.DisableParity.
	DisableParity bool
	// DroneBytes and HandheldBytes count the chunks exchanged with drones and with handhelds.
	DroneBytes, HandheldBytes int64
}

// NewManager registers a Manager for mesh.ProtocolTransfer.
func NewManager(environment *mesh.Environment, network mesh.Network) *Manager {
	m := &Manager{environment: environment, network: network}
	network.Handle(mesh.ProtocolTransfer, m.handleDatagram)
	return m
}

// Tick queues chunks, earliest due time first, and sends probes and statuses.
func (m *Manager) Tick() {
	if len(m.outgoing)+len(m.incoming) == 0 {
		return
	}
	now := m.environment.Clock.Now()
	m.outgoing = slices.DeleteFunc(m.outgoing, func(o *Outgoing) bool {
		if o.isClosed && !o.isDelivered {
			m.cancelChunks(o)
		}
		return o.isClosed
	})
	m.incoming = slices.DeleteFunc(m.incoming, func(i *Incoming) bool { return i.isClosed })
	m.limitRates()
	overtakenBefore := -mesh.Never
	for index, outgoing := range m.outgoing {
		isYielding := outgoing.startedAt < overtakenBefore
		m.pumpChunks(outgoing, now, isYielding)
		if !isYielding && index+1 < len(m.outgoing) && m.needsWholeRadio(outgoing, now) {
			overtakenBefore = outgoing.startedAt
		}
	}
	m.grantUploads(now)
	for _, incoming := range m.incoming {
		m.reportProgress(incoming, now)
	}
}

// GetBytesDueBy returns the unsent bytes of the streams that would precede a new one with dueAt.
func (m *Manager) GetBytesDueBy(dueAt time.Duration) int {
	total := 0
	for _, outgoing := range m.outgoing {
		if !outgoing.isClosed && outgoing.dueAt <= dueAt {
			total += outgoing.getUnsentBytes()
		}
	}
	return total
}

// GetPendingBytes returns the bytes that remain to be sent to, or received from, the nodes that match.
// A stream counts for at most maxCompetingBytes, because large streams take turns with others.
func (m *Manager) GetPendingBytes(match func(mesh.NodeID) bool) int {
	total := 0
	for _, outgoing := range m.outgoing {
		if !outgoing.isClosed && match(outgoing.destination) {
			total += min(outgoing.getUnsentBytes(), maxCompetingBytes)
		}
	}
	for _, incoming := range m.incoming {
		if !incoming.isClosed && match(incoming.source) {
			total += min(incoming.blob.GetMissingBytes(), maxCompetingBytes)
		}
	}
	return total
}

// getStatusInterval returns statusInterval, or longer where the link to peer is so narrow or busy that statuses
// would take more than a few percent of it.
func (m *Manager) getStatusInterval(peer mesh.NodeID, isShared bool) time.Duration {
	if isShared {
		return SharedStatusInterval
	}
	if link, isLinked := m.network.GetLink(peer); isLinked && (link.GrantedBytesPerSecond < link.BytesPerSecond/2 || link.GetAirtime(8*chunkBytes) > statusInterval) {
		return 2 * statusInterval
	}
	return statusInterval
}

func (m *Manager) countChunk(peer mesh.NodeID) {
	if peer.IsDrone() {
		m.DroneBytes += chunkBytes
	} else {
		m.HandheldBytes += chunkBytes
	}
}

func (m *Manager) beginMessage(messageType byte, stream StreamID) wire.Buffer {
	return binary.LittleEndian.AppendUint32(m.scratch[:0].Byte(messageType), uint32(stream))
}

func (m *Manager) sendMessage(destination mesh.NodeID, class mesh.Class, message wire.Buffer) bool {
	m.scratch = message
	return m.network.Send(destination, mesh.ProtocolTransfer, class, message)
}

func (m *Manager) handleDatagram(origin mesh.Peer, payload []byte) {
	reader := wire.NewReader(payload)
	messageType, streamBytes, argument := reader.Byte(), reader.Raw(4), reader.Size()
	if reader.Err() != nil {
		m.environment.CountUnreadable("transfer_malformed")
		return
	}
	stream := StreamID(binary.LittleEndian.Uint32(streamBytes))
	switch messageType {
	case typeChunk:
		m.handleChunk(origin.ID, stream, argument, reader.Rest())
	case typeSealedChunk:
		m.handleSealedChunk(origin.ID, stream, argument, reader.Rest())
	case typeParity:
		m.handleParity(origin.ID, stream, argument, reader.Rest())
	case typeProbe:
		m.handleProbe(origin.ID, stream, argument)
	case typeStatus:
		m.handleStatus(origin.ID, stream, argument, reader)
	}
}
