package transfer

import (
	"bytes"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

// Incoming is the receiving end of a stream. It answers probes until it is closed.
type Incoming struct {
	id                   StreamID
	source               mesh.NodeID
	blob                 *Blob
	heardAt              time.Duration
	chunkAt              time.Duration
	statusAt             time.Duration
	parity               parityBlock
	isStarted            bool // early chunks are applied
	isCompletionReported bool
	isClosed             bool
	isShared             bool // see Manager.IsShared
	receivedCount        int  // one more than the highest index of a received chunk
	upload               upload
	listener             listener
	grant
}

// Accept directs the chunks of source's stream into blob. Chunks that arrived early are applied on
// the next Tick, so the blob's callback never runs within Accept.
func (m *Manager) Accept(source mesh.NodeID, stream StreamID, blob *Blob) *Incoming {
	if existing := m.findIncoming(source, stream); existing != nil {
		return existing
	}
	incoming := &Incoming{id: stream, source: source, blob: blob, heardAt: m.environment.Clock.Now(), isShared: m.IsShared(source)}
	m.incoming = append(m.incoming, incoming)
	m.environment.WakeBy(incoming.heardAt)
	return incoming
}

// Close stops receiving.
func (i *Incoming) Close() { i.isClosed = true }

// GetHeardAt returns when the sender was last heard on this stream, or when it was accepted.
func (i *Incoming) GetHeardAt() time.Duration { return i.heardAt }

func (m *Manager) findIncoming(source mesh.NodeID, stream StreamID) *Incoming {
	for _, incoming := range m.incoming {
		if incoming.id == stream && incoming.source == source && !incoming.isClosed {
			return incoming
		}
	}
	return nil
}

func (m *Manager) handleChunk(source mesh.NodeID, stream StreamID, index int, chunk []byte) {
	m.countChunk(source)
	if incoming := m.findIncoming(source, stream); incoming != nil {
		incoming.heardAt = m.environment.Clock.Now()
		incoming.chunkAt, incoming.receivedCount = incoming.heardAt, max(incoming.receivedCount, index+1)
		if incoming.isScheduled {
			m.uploadRate.addChunk(len(chunk), incoming.heardAt)
		}
		incoming.blob.putChunk(index, chunk)
		m.recoverChunks(incoming)
	} else if len(chunk) <= chunkBytes {
		if len(m.early) == maxEarlyChunks {
			m.early = slices.Delete(m.early, 0, maxEarlyChunks/4)
		}
		m.early = append(m.early, earlyChunk{source, stream, index, bytes.Clone(chunk)})
	}
}

func (m *Manager) handleParity(source mesh.NodeID, stream StreamID, argument int, data []byte) {
	if incoming := m.findIncoming(source, stream); incoming != nil && !incoming.blob.IsComplete() {
		incoming.parity.addRow(incoming.blob, argument/maxParityCount, argument%maxParityCount, data)
		m.recoverChunks(incoming)
	}
}

func (m *Manager) recoverChunks(i *Incoming) {
	if i.parity.rows == nil || i.isClosed {
		return
	}
	count := i.parity.recoverChunks(i.blob)
	if count > 0 {
		m.environment.Counters["transfer_recovered_chunks"] += uint64(count)
	}
}

func (m *Manager) handleProbe(source mesh.NodeID, stream StreamID, round int) {
	incoming := m.findIncoming(source, stream)
	if incoming == nil {
		return
	}
	incoming.heardAt = m.environment.Clock.Now()
	m.startIncoming(incoming, incoming.heardAt) // the probe may arrive together with the stream's announcement
	// While chunks still arrive, the missing ones are probably queued at a relay.
	if incoming.blob.IsComplete() || round != 0 && incoming.heardAt-incoming.chunkAt >= statusInterval/2 {
		m.sendStatus(incoming, round, mesh.ClassUrgent)
	}
}

func (m *Manager) startIncoming(i *Incoming, now time.Duration) {
	if !i.isStarted {
		i.isStarted, i.statusAt = true, now
		if i.isShared {
			i.statusAt += SharedStatusInterval
		}
		m.applyEarlyChunks(i)
		m.applyRecentChunks(i)
	}
}

func (m *Manager) reportProgress(i *Incoming, now time.Duration) {
	m.startIncoming(i, now)
	m.reportOverheard(i, now)
	if i.isCompletionReported {
		return
	}
	if i.blob.IsComplete() || now >= i.statusAt {
		i.statusAt, i.isCompletionReported = now+m.getStatusInterval(i.source, i.isShared), i.blob.IsComplete()
		m.sendStatus(i, 0, getSignalClass(i.isShared))
	}
	m.environment.WakeBy(i.statusAt)
}

func (m *Manager) applyEarlyChunks(i *Incoming) {
	m.early = slices.DeleteFunc(m.early, func(chunk earlyChunk) bool {
		isMatch := chunk.source == i.source && chunk.stream == i.id
		if isMatch && !i.isClosed {
			i.blob.putChunk(chunk.index, chunk.data)
		}
		return isMatch
	})
}

func (m *Manager) sendStatus(i *Incoming, round int, class mesh.Class) {
	message := m.beginMessage(typeStatus, i.id).Size(round).Bool(i.blob.IsComplete()).Size(i.getGrantedCount()).Byte(i.upload.rateCount)
	if round != 0 {
		message, i.listener.reportAt = i.blob.appendReceived(message), mesh.Never
	}
	m.sendMessage(i.source, class, message)
}
