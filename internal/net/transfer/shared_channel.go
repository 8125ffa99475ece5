package transfer

import (
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

// On a shared channel a frame costs far more than its bytes. A stream therefore
// leaves in bursts, and its statuses are rare and wait for another frame.
// 802.11 retries each packet, so there is no parity. See journal/upload-grants.md.
const (
	// SharedStatusInterval is the period of a receiver's status and of an idle sender's probe.
	SharedStatusInterval = 400 * time.Millisecond
	// An arriving blob is forwarded once burstChunkCount chunks fill an aggregate frame, or after maxBurstDelay.
	burstChunkCount, maxBurstDelay = 48, 200 * time.Millisecond
	// A backlog of sharedBacklogTime, within these limits, fills aggregate frames, and wastes little when its stream is closed.
	sharedBacklogTime, minSharedBacklogBytes, maxSharedBacklogBytes = 40 * time.Millisecond, 12 * chunkBytes, 96 * chunkBytes
)

// IsShared reports whether peer is reached over a shared channel. For a peer that is no neighbor, it returns the
// latest answer for a neighbor.
func (m *Manager) IsShared(peer mesh.NodeID) bool {
	if _, isLinked := m.network.GetLink(peer); isLinked {
		m.wasShared = m.network.GetChannel(peer).ID != 0
	}
	return m.wasShared
}

// getSignalClass returns the class of a status or a probe that only shows that its sender is alive.
func getSignalClass(isShared bool) mesh.Class {
	if isShared {
		return mesh.ClassControl
	}
	return mesh.ClassUrgent
}

// isBurstDue reports whether o should send the chunks that it has, instead of waiting for more.
func (m *Manager) isBurstDue(o *Outgoing, now time.Duration) bool {
	if !o.isShared || o.blob.IsComplete() || len(o.repairs) > 0 || len(o.blob.arrivals)-o.cursor >= burstChunkCount {
		return true
	}
	dueAt := max(o.chunkAt, o.startedAt) + maxBurstDelay
	m.environment.WakeBy(dueAt)
	return now >= dueAt
}
