package transfer

import (
	"math"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

// Handhelds do not hear each other, so their uploads collide at the drones. A drone senses every sender that disturbs it, also
// those of other drones. It therefore grants an upload only after a random backoff, which passes while its channel is idle.
// See journal/upload-grants.md.
const (
	// maxGrantedStreams send at once. They collide, so the second begins only once the first has overlapChunkCount chunks
	// left, which cover the round trip of a grant, or has paused for maxChunkPause.
	maxGrantedStreams, overlapChunkCount, maxChunkPause = 2, 16, 60 * time.Millisecond
	// grantChunkCount is the size of one grant, so that a large upload takes turns with others.
	grantChunkCount = 320
	// grantTimeout is the silence after which a granted stream no longer keeps others waiting.
	grantTimeout = 250 * time.Millisecond
	// maxCopyWait exceeds the time in which a link notices that it is blocked.
	maxCopyWait = 500 * time.Millisecond

	// senseInterval is the time between two surveys, and senseWindow the time constant of their average.
	senseInterval, senseWindow = 4 * time.Millisecond, 10 * time.Millisecond
	// contentionWindow is the time constant of the average of the busy time that this drone's uploads do not explain.
	contentionWindow = time.Second
	// backoffUnit is the longest backoff on a channel of which others use half. It grows with their share. Drones whose backoffs
	// end within the round trip of a grant all start an upload, so it is several of those.
	backoffUnit = 60 * time.Millisecond
	// A backoff passes in real time up to maxIdleBusyShare, and then slower by the power busyExponent of the idle share.
	maxIdleBusyShare, busyExponent = 0.4, 3

	// The rate of granted uploads is averaged over uploadRateWindow, with priorUploadTime at priorUploadRate in bytes
	// per second. An idle drone thus returns to that rate, and takes the upload that measures it again.
	uploadRateWindow, priorUploadTime, priorUploadRate = 4 * time.Second, 100 * time.Millisecond, 2.5e6
)

// AwaitGrant makes o send only the chunks that its receiver has granted. A receiver grants all at once, unless it
// has called GrantInTurn.
func (o *Outgoing) AwaitGrant() { o.grantedCount = 0 }

// grant is the receiver's state of a stream that sends in turn.
type grant struct {
	isScheduled  bool
	dueAt        time.Duration
	grantedCount int // of chunks, from the first
	grantedAt    time.Duration
}

func (i *Incoming) getGrantedCount() int {
	if i.isScheduled {
		return i.grantedCount
	}
	return i.blob.getChunkCount()
}

// isSending reports whether i is one of the maxGrantedStreams.
func (i *Incoming) isSending(now time.Duration) bool {
	return i.receivedCount < i.grantedCount && !i.isClosed && !i.blob.IsComplete() && now < max(i.grantedAt, i.chunkAt)+grantTimeout
}

// needsTurn reports whether i has used up its grant, or may have lost the end of it.
func (i *Incoming) needsTurn(now time.Duration) bool {
	return i.isScheduled && !i.isClosed && !i.blob.IsComplete() && i.grantedCount < i.blob.getChunkCount() &&
		(i.receivedCount >= i.grantedCount || now > max(i.grantedAt, i.chunkAt)+2*SharedStatusInterval)
}

// TakeTurn reports whether an upload of source that is due at dueAt may begin now. The caller then accepts its stream and calls
// GrantInTurn. Otherwise it asks again in the next tick.
func (m *Manager) TakeTurn(source mesh.NodeID, dueAt time.Duration) bool {
	now := m.environment.Clock.Now()
	first := m.findFirstWaiting(now)
	return (first == nil || dueAt < first.dueAt) && m.contend(source, now)
}

// GrantInTurn gives the accepted stream of source its first grant, and the further ones in its turn, in the order of dueAt.
func (m *Manager) GrantInTurn(source mesh.NodeID, stream StreamID, dueAt time.Duration) {
	if i := m.findIncoming(source, stream); i != nil && !i.isScheduled {
		i.grant = grant{isScheduled: true, dueAt: dueAt}
		m.extendGrant(i, m.environment.Clock.Now())
	}
}

func (m *Manager) extendGrant(i *Incoming, now time.Duration) {
	i.grantedCount, i.grantedAt = min(max(i.grantedCount+1, i.receivedCount+grantChunkCount), i.blob.getChunkCount()), now
	i.statusAt = now + SharedStatusInterval
	m.sendStatus(i, 0, mesh.ClassUrgent)
}

func (m *Manager) findFirstWaiting(now time.Duration) (first *Incoming) {
	for _, i := range m.incoming {
		if i.needsTurn(now) && (first == nil || i.dueAt < first.dueAt) {
			first = i
		}
	}
	return first
}

func (m *Manager) countSendingStreams(now time.Duration) (count int) {
	for _, i := range m.incoming {
		if i.isSending(now) {
			count++
		}
	}
	return count
}

// hasRoomForGrant reports whether no stream is sending, or only one that is about to end or has paused.
func (m *Manager) hasRoomForGrant(now time.Duration) bool {
	return m.countSendingStreams(now) < maxGrantedStreams && !slices.ContainsFunc(m.incoming, func(i *Incoming) bool {
		return i.isSending(now) && i.grantedCount-i.receivedCount > overlapChunkCount && now < max(i.grantedAt, i.chunkAt)+maxChunkPause
	})
}

// grantUploads extends the grant of the first stream that waits, in its turn, and updates the averages.
func (m *Manager) grantUploads(now time.Duration) {
	if first := m.findFirstWaiting(now); first != nil && m.contend(first.source, now) {
		m.extendGrant(first, now)
	}
	if isBusy := m.countSendingStreams(now) > 0; isBusy != m.uploadRate.isBusy {
		m.access.addSurvey(m.network.GetChannel(mesh.HandheldID(0)), m.uploadRate.isBusy)
		m.uploadRate = m.uploadRate.getDecayed(now)
		m.uploadRate.isBusy = isBusy
	}
}

// hasStaleCopy reports whether a link to a drone answers, but has not carried its bulk data for maxCopyWait. The copies of
// further uploads would wait behind it, and keep the mesh congested.
func (m *Manager) hasStaleCopy(now time.Duration) bool {
	return slices.ContainsFunc(m.network.GetDroneLinks(), func(link mesh.Link) bool {
		return !link.IsSuspect && m.network.HasUnacknowledged(link.Peer.ID, mesh.ClassBulk, now-maxCopyWait)
	})
}

// backoff is the wait for the next grant. It passes only while an upload waits.
type backoff struct {
	isDrawn bool
	// share is the random part of the window. The window may change meanwhile.
	share float64
	// passed is the time so far, weighted by how idle the channel was.
	passed, countedAt time.Duration
}

// contend counts the backoff down, and reports whether it has ended. The next call then begins another.
func (m *Manager) contend(source mesh.NodeID, now time.Duration) bool {
	m.environment.WakeBy(now + senseInterval)
	m.access.addSurvey(m.network.GetChannel(source), m.uploadRate.isBusy)
	b := &m.backoff
	if !b.isDrawn {
		*b = backoff{isDrawn: true, share: m.environment.Random.Float64()}
	} else if elapsed := now - b.countedAt; elapsed <= mesh.IdleTickInterval && m.hasRoomForGrant(now) && !m.hasStaleCopy(now) {
		speed := math.Pow(min(1, (1.02-m.access.busyShare)/(1.02-maxIdleBusyShare)), busyExponent)
		b.passed += time.Duration(float64(elapsed) * speed)
	}
	window := float64(backoffUnit) * m.access.contention / (1.05 - m.access.contention) / m.environment.GetCellWeight()
	b.countedAt, b.isDrawn = now, b.passed < 2*senseInterval+time.Duration(window*b.share) // the first survey is old
	return !b.isDrawn
}

// channelMeter averages the surveys of one channel.
type channelMeter struct {
	survey     mesh.Channel
	busyShare  float64 // see senseWindow
	contention float64 // see contentionWindow
}

// addSurvey takes the latest survey. isExplained means that an upload to this drone has been sending since the previous one.
func (m *channelMeter) addSurvey(survey mesh.Channel, isExplained bool) {
	if elapsed := survey.SampledAt - m.survey.SampledAt; survey.ID == m.survey.ID && elapsed > 0 {
		otherTime := survey.BusyTime - m.survey.BusyTime - (survey.TransmitTime - m.survey.TransmitTime)
		share := min(max(0, float64(otherTime)/float64(elapsed)), 1)
		m.busyShare += (share - m.busyShare) * min(1, float64(elapsed)/float64(senseWindow))
		if isExplained {
			share = 0
		}
		m.contention += (share - m.contention) * min(1, float64(elapsed)/float64(contentionWindow))
	}
	m.survey = survey
}

// rateMeter holds decaying sums over the time in which some granted stream was sending.
type rateMeter struct {
	bytes, busySeconds float64
	readAt             time.Duration
	isBusy             bool // since readAt
}

func (r rateMeter) getDecayed(now time.Duration) rateMeter {
	decay := math.Exp(-float64(now-r.readAt) / float64(uploadRateWindow))
	r.bytes, r.busySeconds = r.bytes*decay, r.busySeconds*decay
	if r.isBusy {
		r.busySeconds += (1 - decay) * uploadRateWindow.Seconds()
	}
	r.readAt = now
	return r
}

func (r *rateMeter) addChunk(sizeBytes int, now time.Duration) {
	if now-r.readAt > priorUploadTime {
		*r = r.getDecayed(now)
	}
	r.bytes += float64(sizeBytes)
}

// GetUploadRate returns the bytes per second at which the streams of GrantInTurn have lately arrived, all together.
func (m *Manager) GetUploadRate() float64 {
	r := m.uploadRate.getDecayed(m.environment.Clock.Now())
	return (r.bytes + priorUploadRate*priorUploadTime.Seconds()) / (r.busySeconds + priorUploadTime.Seconds())
}
