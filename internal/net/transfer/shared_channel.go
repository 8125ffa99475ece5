package transfer

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

// On a shared channel a frame costs far more than its bytes, and senders may not hear each other. A stream therefore
// leaves in bursts, its statuses are rare and wait for another frame, and a receiver can grant uploads in turn.
// 802.11 retries each packet, so there is no parity. See journal/upload-grants.md.
const (
	// SharedStatusInterval is the period of a receiver's status and of an idle sender's probe.
	SharedStatusInterval = 400 * time.Millisecond
	// An arriving blob is forwarded once burstChunkCount chunks fill an aggregate frame, or after maxBurstDelay.
	burstChunkCount, maxBurstDelay = 48, 200 * time.Millisecond
	// minSharedBacklogBytes lets the link layer fill the largest aggregate frame.
	minSharedBacklogBytes = 64 * chunkBytes

	// maxGrantedStreams send at once. The second fills the gaps of the first, and more would only collide.
	maxGrantedStreams = 2
	// grantChunkCount is the most that a sender may have outstanding, so that a large upload takes turns with others.
	grantChunkCount = 320
	// grantTimeout is the silence after which a granted stream no longer keeps others waiting.
	grantTimeout = 250 * time.Millisecond

	// The rate of granted uploads is averaged over uploadRateWindow, with priorUploadTime at priorUploadRate in bytes
	// per second. An idle drone thus returns to that rate, and takes the upload that measures it again.
	uploadRateWindow, priorUploadTime, priorUploadRate = 4 * time.Second, 100 * time.Millisecond, 2.5e6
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

// AwaitGrant makes o send only the chunks that its receiver has granted. A receiver grants all at once, unless it
// has called GrantInTurn.
func (o *Outgoing) AwaitGrant() { o.grantedCount = 0 }

// isBurstDue reports whether o should send the chunks that it has, instead of waiting for more.
func (m *Manager) isBurstDue(o *Outgoing, now time.Duration) bool {
	if !o.isShared || o.blob.IsComplete() || len(o.repairs) > 0 || len(o.blob.arrivals)-o.cursor >= burstChunkCount {
		return true
	}
	dueAt := max(o.chunkAt, o.startedAt) + maxBurstDelay
	m.environment.WakeBy(dueAt)
	return now >= dueAt
}

// grant is the receiver's state of a stream that waits for its turn.
type grant struct {
	isScheduled  bool
	dueAt        time.Duration
	grantedCount int // of chunks, from the first
	grantedAt    time.Duration
}

// GrantInTurn lets the accepted stream of source send only in its turn, in the order of dueAt. It must be called
// before the next Tick.
func (m *Manager) GrantInTurn(source mesh.NodeID, stream StreamID, dueAt time.Duration) {
	if i := m.findIncoming(source, stream); i != nil && !i.isScheduled {
		i.grant = grant{isScheduled: true, dueAt: dueAt}
	}
}

func (i *Incoming) getGrantedCount() int {
	if i.isScheduled {
		return i.grantedCount
	}
	return i.blob.getChunkCount()
}

// getOutstandingCount returns how many granted chunks have yet to arrive. A further attempt repeats those that the blob has.
func (i *Incoming) getOutstandingCount() int { return i.grantedCount - i.receivedCount }

// isSending reports whether i uses one of the maxGrantedStreams turns.
func (i *Incoming) isSending(now time.Duration) bool {
	return i.getOutstandingCount() > 0 && now < max(i.grantedAt, i.chunkAt)+grantTimeout
}

// grantUploads passes the free turns to the waiting streams that are due first.
func (m *Manager) grantUploads(now time.Duration) {
	m.scheduled = m.scheduled[:0]
	sendingCount := 0
	for _, i := range m.incoming {
		if i.isScheduled && !i.blob.IsComplete() {
			m.scheduled = append(m.scheduled, i)
			if i.isSending(now) {
				sendingCount++
				m.environment.WakeBy(max(i.grantedAt, i.chunkAt) + grantTimeout)
			}
		}
	}
	slices.SortStableFunc(m.scheduled, func(a, b *Incoming) int { return cmp.Compare(a.dueAt, b.dueAt) })
	for _, i := range m.scheduled {
		mayHaveLostChunks := now > max(i.grantedAt, i.chunkAt)+2*SharedStatusInterval // one more chunk then shows the sender's progress
		if i.grantedCount == i.blob.getChunkCount() || i.getOutstandingCount() > grantChunkCount/4 && !mayHaveLostChunks {
			continue
		}
		if !i.isSending(now) {
			if sendingCount >= maxGrantedStreams {
				break // a later stream gets no further grant either, and so frees its turn
			}
			sendingCount++
		}
		i.grantedCount, i.grantedAt = min(max(i.grantedCount+1, i.receivedCount+grantChunkCount), i.blob.getChunkCount()), now
		i.statusAt = now + SharedStatusInterval
		m.sendStatus(i, 0, mesh.ClassUrgent)
	}
	m.uploadRate.addReading(now, sendingCount > 0)
}

// rateMeter holds decaying sums over the time in which some granted stream was sending.
type rateMeter struct {
	bytes, busySeconds float64
	readAt             time.Duration
	wasBusy            bool
}

func (r *rateMeter) addReading(now time.Duration, isBusy bool) {
	if !r.wasBusy && !isBusy {
		return
	}
	*r = r.getDecayed(now)
	r.wasBusy = isBusy
}

func (r rateMeter) getDecayed(now time.Duration) rateMeter {
	decay := math.Exp(-float64(now-r.readAt) / float64(uploadRateWindow))
	r.bytes, r.busySeconds = r.bytes*decay, r.busySeconds*decay
	if r.wasBusy {
		r.busySeconds += (now - r.readAt).Seconds()
	}
	r.readAt = now
	return r
}

// GetUploadRate returns the bytes per second at which the streams of GrantInTurn have lately arrived, all together.
func (m *Manager) GetUploadRate() float64 {
	r := m.uploadRate.getDecayed(m.environment.Clock.Now())
	return (r.bytes + priorUploadRate*priorUploadTime.Seconds()) / (r.busySeconds + priorUploadTime.Seconds())
}
