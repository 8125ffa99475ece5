package transfer

import (
	"bytes"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
)

// The bulk data that may wait on the next hop is enough to keep a link busy across a late tick, and little
// enough that a stream with an earlier due time soon overtakes and that a closed stream wastes little:
// backlogTime of it, and at least minBacklogBytes.
// It is one round trip more, from which the link layer sees the end of a stream coming.
const backlogTime, minBacklogBytes = 10 * time.Millisecond, 3 * chunkBytes

// maxChunkGap is the time after its latest chunk for which a stream with a backlog needs no probe.
const maxChunkGap = 3 * statusInterval

// A stream with a backlog sends one probe for probeGapBytes of airtime, and at least one in maxProbeGap. On a
// narrow link, each probe may displace a chunk from the radio's queue.
const probeGapBytes, maxProbeGap = 16 * chunkBytes, 8 * statusInterval

// The first round repairs at most firstRepairCount chunks, and each further one twice as many. Chunks that seem
// lost may only be queued, as on a link that has just become slow, and then arrive before the next round.
const firstRepairCount, maxRepairDoublings = 32, 9

// defaultBacklogBytes and defaultRepairDelay apply to a destination that is no neighbor.
const defaultBacklogBytes, defaultRepairDelay = 32 << 10, 100 * time.Millisecond

// Outgoing is the sending end of a stream.
type Outgoing struct {
	ID StreamID
	// Class is that of the chunks. Send sets mesh.ClassBulk.
	Class        mesh.Class
	isShared     bool // see Manager.IsShared
	grantedCount int  // the limit of cursor; see AwaitGrant
	destination  mesh.NodeID
	blob         *Blob
	dueAt        time.Duration
	startedAt    time.Duration
	predecessor  *Outgoing // sends all its chunks first
	cursor       int       // next index in blob.arrivals
	repairs      []int32   // chunks to send again
	// round numbers the passes over the missing chunks. Only the answer to the current round's probe
	// starts another pass, so delayed answers cannot multiply retransmissions.
	round       int
	sentAt      time.Duration // of the latest chunk or probe
	chunkAt     time.Duration // of the latest chunk
	probedAt    time.Duration
	queuedAt    time.Duration // when chunks last waited on the next hop
	heardAt     time.Duration
	isDelivered bool
	isClosed    bool
	upload      upload
	complement  complement
}

// Send starts streaming blob, complete or not, to destination. Streams that share a next hop or a
// saturated radio are served in the order of dueAt.
func (m *Manager) Send(destination mesh.NodeID, blob *Blob, dueAt time.Duration) *Outgoing {
	now := m.environment.Clock.Now()
	outgoing := &Outgoing{
		ID: StreamID(m.environment.Random.Uint32()), Class: mesh.ClassBulk, destination: destination, blob: blob,
		dueAt: dueAt, startedAt: now, round: 1, sentAt: now, queuedAt: now, heardAt: now,
		isShared: m.IsShared(destination), grantedCount: blob.getChunkCount(),
	}
	index := slices.IndexFunc(m.outgoing, func(other *Outgoing) bool { return other.dueAt > dueAt })
	if index < 0 {
		index = len(m.outgoing)
	}
	m.outgoing = slices.Insert(m.outgoing, index, outgoing)
	m.environment.WakeBy(now)
	return outgoing
}

// SendAgain streams the blob of first to a second destination under the same ID, once first is sent.
func (m *Manager) SendAgain(first *Outgoing, destination mesh.NodeID) *Outgoing {
	second := m.Send(destination, first.blob, first.dueAt)
	second.ID, second.predecessor = first.ID, first
	return second
}

// Close abandons the stream, and the next Tick cancels its chunks on the link. It may be called on nil and more than once.
func (o *Outgoing) Close() {
	if o != nil {
		o.isClosed = true
	}
}

// cancelChunks takes the chunks and the parity of the closed stream o back from the link, which would otherwise repeat them
// until they arrive.
func (m *Manager) cancelChunks(o *Outgoing) {
	encodedID := m.beginMessage(typeChunk, o.ID)[1:]
	m.network.CancelDatagrams(o.destination, mesh.ProtocolTransfer, o.Class, func(payload []byte) bool {
		isChunk := len(payload) > 0 && (payload[0] == typeChunk || payload[0] == typeSealedChunk || payload[0] == typeParity)
		return isChunk && bytes.HasPrefix(payload[1:], encodedID)
	})
}

// IsDelivered reports whether the receiver has confirmed every chunk.
func (o *Outgoing) IsDelivered() bool { return o.isDelivered }

// GetHeardAt returns when the receiver last reported on this stream, or when the stream started.
func (o *Outgoing) GetHeardAt() time.Duration { return o.heardAt }

// GetUnacknowledgedBytes returns about how many bytes of o the next hop has yet to receive: the unsent ones
// and the bulk backlog of the link. It leaves out the one round trip of data that is in flight.
func (m *Manager) GetUnacknowledgedBytes(o *Outgoing) int {
	if o.isDelivered {
		return 0
	}
	return min(o.getUnsentBytes()+m.network.GetBacklog(o.destination, o.Class), len(o.blob.data))
}

func (o *Outgoing) getUnsentBytes() int {
	return (o.blob.getChunkCount() - o.cursor + len(o.repairs)) * chunkBytes
}

// hasSendableChunk reports whether a chunk is present and unsent, and the stream's predecessor has none.
func (o *Outgoing) hasSendableChunk() bool {
	if first := o.predecessor; first != nil && !first.isClosed && first.cursor < first.blob.getChunkCount() {
		return false
	}
	return len(o.repairs) > 0 || !o.complement.isAwaitingReport && o.cursor < min(len(o.blob.arrivals), o.grantedCount)
}

// needsWholeRadio reports whether the older streams with later due times should pause for o. A radio grants
// its links in the order in which their flows began, which matters if it is hardly faster than one link.
func (m *Manager) needsWholeRadio(o *Outgoing, now time.Duration) bool {
	link, isLinked := m.network.GetLink(o.destination)
	if !isLinked || o.isShared || !o.hasSendableChunk() || link.RadioBytesPerSecond > 1.5*link.BytesPerSecond {
		return false
	}
	// A stream that stays slow once the others have paused is limited by its receiver.
	return now-o.startedAt < link.Timeout+2*backlogTime || link.GrantedBytesPerSecond > link.BytesPerSecond/4
}

func (m *Manager) pumpChunks(o *Outgoing, now time.Duration, isYielding bool) {
	m.advanceComplement(o, now)
	if !isYielding && o.hasSendableChunk() && m.isBurstDue(o, now) {
		m.queueChunks(o, now)
	}
	if now-o.sentAt >= statusInterval && now-o.sentAt >= m.getStatusInterval(o.destination, o.isShared) {
		m.sendProbe(o, now)
	}
	if !o.isShared { // its probes can wait for an idle tick
		m.environment.WakeBy(max(o.sentAt+statusInterval, now+statusInterval/4))
	}
}

func (m *Manager) queueChunks(o *Outgoing, now time.Duration) {
	link, isLinked := m.network.GetLink(o.destination)
	limit := defaultBacklogBytes
	if isLinked {
		limit = max(int(link.GrantedBytesPerSecond*(backlogTime+link.RoundTrip+4*m.environment.GetLag()).Seconds()), minBacklogBytes)
	}
	if o.isShared {
		limit = min(max(int(link.BytesPerSecond*sharedBacklogTime.Seconds()), minSharedBacklogBytes), maxSharedBacklogBytes)
	}
	o.queuedAt = now
	for budget := limit - m.network.GetBacklog(o.destination, o.Class); budget > 0 && o.hasSendableChunk(); budget -= chunkBytes {
		switch {
		case len(o.repairs) > 0 && m.sendChunk(o, o.repairs[0]):
			o.repairs = o.repairs[1:]
		case len(o.repairs) == 0 && m.sendChunk(o, o.blob.arrivals[o.cursor]):
			// On a saturated link, parity would only take airtime from other streams.
			o.cursor++
			if o.cursor == o.blob.getChunkCount() && isLinked && !link.IsBusy && !o.isShared && !m.DisableParity {
				m.sendParity(o, encodeParity(o.blob, &link))
			}
		default:
			m.environment.WakeBy(now + backlogTime) // there is no route
			return
		}
		o.sentAt, o.chunkAt = now, now
		m.countChunk(o.destination)
	}
	if o.chunkAt == now && o.hasSendableChunk() {
		m.environment.WakeBy(now + backlogTime/2) // a link that empties its queue in this tick requests no other
	}
}

func (m *Manager) sendParity(o *Outgoing, parity parityBlock) {
	for row, data := range parity.rows {
		m.environment.Counters["transfer_parity_chunks"]++
		m.sendMessage(o.destination, o.Class, append(m.beginMessage(typeParity, o.ID).Size(parity.tailCount*maxParityCount+row), data...))
	}
}

// sendProbe shows that the sender is alive. It asks for the missing chunks only when the links have had
// the time to deliver all of them, since an earlier repair would duplicate their retransmissions.
func (m *Manager) sendProbe(o *Outgoing, now time.Duration) {
	round, repairDelay, probeGap := 0, defaultRepairDelay, time.Duration(0)
	if link, isLinked := m.network.GetLink(o.destination); isLinked {
		repairDelay, probeGap = min(link.Timeout, defaultRepairDelay+2*link.RoundTrip), min(link.GetAirtime(probeGapBytes), maxProbeGap)
	}
	hasBacklog := m.network.GetBacklog(o.destination, o.Class) > 0
	isQueued := hasBacklog && now-o.chunkAt < time.Second || o.isShared && m.network.HasUnacknowledged(o.destination, o.Class, o.chunkAt)
	if isQueued || o.getUnsentBytes() > 0 {
		o.queuedAt = now
	}
	o.sentAt = now
	if o.grantedCount == 0 {
		return // the receiver has not accepted the stream, or its grant was lost and its next status repeats it
	}
	if hasBacklog && (now-o.chunkAt < maxChunkGap || now-o.probedAt < probeGap) {
		return // its chunks are still leaving
	}
	o.probedAt = now
	if now-o.queuedAt >= repairDelay {
		round = o.round
	}
	m.sendMessage(o.destination, getSignalClass(o.isShared && round == 0), m.beginMessage(typeProbe, o.ID).Size(round))
}

func (m *Manager) sendChunk(o *Outgoing, index int32) bool {
	if o.isSealed() {
		return m.sendSealedChunk(o, int(index))
	}
	message := append(m.beginMessage(typeChunk, o.ID).Size(int(index)), o.blob.getChunk(int(index))...)
	return m.sendMessage(o.destination, o.Class, message)
}

func (m *Manager) handleStatus(source mesh.NodeID, stream StreamID, round int, reader *wire.Reader) {
	index := slices.IndexFunc(m.outgoing, func(o *Outgoing) bool { return o.ID == stream && o.destination == source })
	if index < 0 {
		return
	}
	o := m.outgoing[index]
	o.heardAt = m.environment.Clock.Now()
	if reader.Bool() {
		o.isDelivered, o.isClosed = true, true
		m.environment.RecordSuccess(o.round > 1)
		return
	}
	o.grantedCount = max(o.grantedCount, reader.Size())
	if rateCount := reader.Byte(); o.upload.cipher != nil {
		o.upload.rateCount = rateCount
	}
	present := wire.Bitmap(reader.Rest())
	if round != o.round || len(present) != len(o.blob.present) {
		return
	}
	if o.complement.isAwaitingReport {
		o.complement.reported = slices.Clone(present)
		return
	}
	if !m.environment.TryRetry(mesh.ClassUrgent) {
		return
	}
	repairLimit := firstRepairCount << min(o.round-1, maxRepairDoublings)
	o.round++
	for _, index := range o.blob.arrivals {
		if !present.Has(int(index)) && len(o.repairs) < repairLimit {
			o.repairs = append(o.repairs, index)
		}
	}
	m.environment.Counters["transfer_repaired_chunks"] += uint64(len(o.repairs))
}
