package transfer

import (
	"encoding/binary"
	"io"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
)

// A drone that forwards an upload need not send the chunks that its destination, the listener, has overheard. The handheld
// seals its chunks, the listener reports those that it has at the end of the upload, and the drone sends the rest. A listener
// that has heard nothing thus gets the whole blob. See journal/overhearing.md.
const (
	// maxOverheardChunkCount bounds an overheard blob, because its repair begins only after its upload.
	maxOverheardChunkCount = 1024
	// recentChunkCount overheard chunks are kept for streams whose seal has not yet arrived.
	recentChunkCount = 256
	// A listener that has the last chunk reports after reportDelay without another, in which the radio repeats the lost ones.
	reportDelay = 8 * time.Millisecond
	// The forwarding drone asks for the report after reportTimeout, and then after each timeout of its link.
	reportTimeout = 30 * time.Millisecond
	// reportRound is that of the first status with a bitmap.
	reportRound = 1
)

// Audible identifies a sealed stream on the air. The zero value is none.
type Audible struct {
	Stream StreamID
	Seal   Seal
}

// SetMonitor enables overhearing. It must precede the first stream.
func (m *Manager) SetMonitor(monitor mesh.Monitor) {
	m.monitor = monitor
	monitor.HandleOverheard(mesh.ProtocolTransfer, m.handleOverheard)
}

// PredictOverhearing is mesh.Monitor's, for an upload of sizeBytes.
func (m *Manager) PredictOverhearing(handheld, listener mesh.NodeID, sizeBytes int, repairSecondsPerByte float64) mesh.Overhearing {
	if m.monitor == nil || sizeBytes > maxOverheardChunkCount*chunkBytes {
		return mesh.Overhearing{}
	}
	return m.monitor.PredictOverhearing(handheld, listener, repairSecondsPerByte)
}

// upload is the state of an Outgoing that a listener may overhear.
type upload struct {
	cipher    *chunkCipher // nil without a seal
	rateCount uint8        // from the receiver's status; while it is zero, the chunks are not sealed
}

// CreateSeal returns the seal with which o is sent if its receiver asks for that, or the zero Seal.
func (m *Manager) CreateSeal(o *Outgoing) Seal {
	var seal Seal
	if m.monitor == nil || o.blob.getChunkCount() > maxOverheardChunkCount {
		return seal
	}
	if _, err := io.ReadFull(m.environment.Entropy, seal.key[:]); err != nil {
		return Seal{}
	}
	seal.digest, o.upload.cipher = computeDigest(o.blob.data), seal.newCipher()
	return seal
}

// isSealed reports whether the receiver of o has asked for sealed chunks, so that a listener overhears them.
func (o *Outgoing) isSealed() bool { return o.upload.rateCount != 0 }

func (m *Manager) sendSealedChunk(o *Outgoing, index int) bool {
	m.scratch = o.upload.cipher.appendSealed(m.beginMessage(typeSealedChunk, o.ID).Size(index), index, o.blob.getChunk(index))
	return m.monitor.SendOverhearable(o.destination, mesh.ProtocolTransfer, m.scratch)
}

// limitRates applies the rate limit of the upload that is sent first.
func (m *Manager) limitRates() {
	if m.monitor == nil {
		return
	}
	rateCount := uint8(0)
	if index := slices.IndexFunc(m.outgoing, (*Outgoing).isSealed); index >= 0 {
		rateCount = m.outgoing[index].upload.rateCount
	}
	m.monitor.LimitRates(rateCount)
}

// RequestSealing asks the sender of i to seal its chunks, and to send them with Overhearing.RateCount.
func (i *Incoming) RequestSealing(seal Seal, rateCount uint8) {
	i.upload = upload{seal.newCipher(), rateCount}
}

func (m *Manager) handleSealedChunk(source mesh.NodeID, stream StreamID, index int, sealed []byte) {
	if i := m.findIncoming(source, stream); i != nil && i.upload.cipher != nil {
		if chunk := i.upload.cipher.openChunk(m.plaintext[:], index, sealed); chunk != nil {
			m.handleChunk(source, stream, index, chunk)
		}
	}
}

// complement is the state of an Outgoing whose receiver overhears the blob's upload.
type complement struct {
	isAwaitingReport bool
	reported         wire.Bitmap   // nil until the report has arrived
	requestAt        time.Duration // of the next probe; zero until the blob is complete
}

// AwaitReport makes o send nothing until its blob is complete, and then only the chunks that its receiver lacks. That
// receiver must call Overhear.
func (o *Outgoing) AwaitReport() { o.complement.isAwaitingReport = true }

// advanceComplement queues the missing chunks once they are known, and otherwise asks for the report when it is overdue.
func (m *Manager) advanceComplement(o *Outgoing, now time.Duration) {
	switch c := &o.complement; {
	case !c.isAwaitingReport || !o.blob.IsComplete():
		return
	case c.reported != nil:
		for index := range o.blob.getChunkCount() {
			if !c.reported.Has(index) {
				o.repairs = append(o.repairs, int32(index))
			}
		}
		o.cursor, o.round, *c = o.blob.getChunkCount(), reportRound+1, complement{}
		return
	case c.requestAt == 0:
		c.requestAt = now + reportTimeout
	case now >= c.requestAt:
		link, _ := m.network.GetLink(o.destination)
		c.requestAt, o.sentAt = now+max(link.Timeout, defaultRepairDelay), now
		m.environment.Counters["transfer_report_requests"]++
		m.sendMessage(o.destination, mesh.ClassUrgent, m.beginMessage(typeProbe, o.ID).Size(reportRound))
	}
	m.environment.WakeBy(o.complement.requestAt)
}

// listener is the state of an Incoming whose chunks are also overheard.
type listener struct {
	stream   StreamID
	cipher   *chunkCipher  // nil if nothing is overheard
	reportAt time.Duration // zero until the last chunk is heard, and mesh.Never after the report
}

// Overhear also fills the blob of i from the chunks of audible, including those of the last moments.
func (i *Incoming) Overhear(audible Audible) {
	if !i.isStarted && !i.blob.IsComplete() {
		i.listener = listener{stream: audible.Stream, cipher: audible.Seal.newCipher()}
		i.blob.expectDigest(audible.Seal.digest)
	}
}

// recentChunk is an overheard chunk of an unknown stream.
type recentChunk struct {
	stream StreamID
	index  int
	sealed []byte
}

func (m *Manager) handleOverheard(payload []byte) {
	reader := wire.NewReader(payload)
	messageType, streamBytes, index := reader.Byte(), reader.Raw(4), reader.Size()
	if reader.Err() != nil || messageType != typeSealedChunk {
		return
	}
	stream := StreamID(binary.LittleEndian.Uint32(streamBytes))
	for _, i := range m.incoming {
		if i.listener.cipher != nil && i.listener.stream == stream && i.isStarted && !i.isClosed {
			m.addOverheardChunk(i, index, reader.Rest())
			return
		}
	}
	if m.recent == nil {
		m.recent = make([]recentChunk, recentChunkCount)
	}
	m.recentIndex = (m.recentIndex + 1) % recentChunkCount
	oldest := &m.recent[m.recentIndex]
	*oldest = recentChunk{stream, index, append(oldest.sealed[:0], reader.Rest()...)}
}

func (m *Manager) applyRecentChunks(i *Incoming) {
	if i.listener.cipher == nil {
		return
	}
	m.environment.Counters["transfer_overhearable_chunks"] += uint64(i.blob.getChunkCount())
	for _, chunk := range m.recent {
		if chunk.stream == i.listener.stream && !i.isClosed {
			m.addOverheardChunk(i, chunk.index, chunk.sealed)
		}
	}
}

func (m *Manager) addOverheardChunk(i *Incoming, index int, sealed []byte) {
	if !i.blob.acceptsUnverified(index) {
		return
	}
	chunk := i.listener.cipher.openChunk(m.plaintext[:], index, sealed)
	if chunk == nil {
		return
	}
	m.environment.Counters["transfer_overheard_chunks"]++
	if reportAt := i.listener.reportAt; reportAt != mesh.Never && (reportAt != 0 || index == i.blob.getChunkCount()-1) {
		i.listener.reportAt = m.environment.Clock.Now() + reportDelay
	}
	i.blob.putUnverified(index, chunk)
}

// reportOverheard sends the listener's bitmap when it is due.
func (m *Manager) reportOverheard(i *Incoming, now time.Duration) {
	switch reportAt := i.listener.reportAt; {
	case reportAt == 0 || i.blob.IsComplete():
	case now >= reportAt:
		m.sendStatus(i, reportRound, mesh.ClassUrgent)
	default:
		m.environment.WakeBy(reportAt)
	}
}
