package job

import (
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/transfer"
)

const (
	// maxWaitingStarts bounds the queue. It exceeds what one channel carries in RefusalTimeout.
	maxWaitingStarts = 128
	// storageAllowance is the time that a start must leave, beyond its upload, for the grant, the second copy and the syncs.
	storageAllowance = 300 * time.Millisecond
	// airtimeOrderWeight turns the airtime of an upload into the time by which it yields to others.
	airtimeOrderWeight = 8
)

// start is a requester's typeStart. On a shared channel it waits for the turn of its upload, and is planned only then. So a
// job that gets no turn in time is refused before it has used any airtime or any other drone.
type start struct {
	id ID
	specification
	stream                transfer.StreamID
	accessLinks           []accessLink
	seal                  transfer.Seal
	receivedAt, expiresAt time.Duration
	airtime               time.Duration // of the upload, at its link's rate
}

// getDueTime orders the starts. A requester that submits many jobs yields to one that submits few, and a slow upload to fast ones.
func (s *start) getDueTime() time.Duration {
	dueAt := s.getStreamDueTime(s.receivedAt) + min(scaleDuration(s.airtime, airtimeOrderWeight), RefusalTimeout/4)
	if s.isFrequent {
		dueAt += RefusalTimeout / 2
	}
	return dueAt
}

// handleStart admits or declines a job, or lets it wait for its turn.
func (w *Worker) handleStart(received *start) {
	now := w.getNow()
	w.bidder.throttle.startGap = 0
	if !w.transfers.IsShared(received.id.Requester.ID) || received.isUrgent || received.isAdmitted || w.tasks.Has(received.id) {
		w.admitJob(received)
		return
	}
	// A long upload is judged by its progress, so it needs only a part of uploadWithin.
	uploadTime := min(getTransferTime(received.sizeBytes, w.transfers.GetUploadRate()), RefusalTimeout/4)
	received.receivedAt, received.expiresAt = now, now+max(received.uploadWithin-uploadTime-storageAllowance, received.uploadWithin/4)
	link, _ := w.network.GetLink(received.id.Requester.ID)
	received.airtime = link.GetAirtime(received.sizeBytes)
	w.starts = slices.DeleteFunc(w.starts, func(other *start) bool { return other.id == received.id && other.attempt <= received.attempt })
	if len(w.starts) >= maxWaitingStarts {
		w.declineStart(received)
		return
	}
	w.starts = append(w.starts, received)
}

func (w *Worker) declineStart(s *start) {
	w.countEvent("job_starts_without_turn")
	declined := bid{attempt: s.attempt, refusal: ReasonOverloaded, finish: time.Second}
	w.sendInClass(s.id.Requester.ID, mesh.ClassControl, declined.appendTo(w.beginMessage(typePlacement, s.id)))
}

// serveStarts declines the starts that have expired, and plans the first of the others once its turn has come.
func (w *Worker) serveStarts(now time.Duration) {
	var first *start
	w.starts = slices.DeleteFunc(w.starts, func(s *start) bool {
		if now >= s.expiresAt {
			w.declineStart(s)
			return true
		}
		if first == nil || s.getDueTime() < first.getDueTime() {
			first = s
		}
		return false
	})
	w.bidder.hasWaitingStart = len(w.starts) > 0 && now-w.starts[0].receivedAt > minReportedStartWait
	if first == nil || now < max(w.bidder.throttle.getGrantTime(w.network), w.bidder.narrow.getGrantTime(w.bidder.throttle.grantedAt)) || !w.transfers.TakeTurn(first.id.Requester.ID, first.getDueTime()) {
		return
	}
	w.starts = slices.DeleteFunc(w.starts, func(s *start) bool { return s == first })
	w.bidder.narrow.drawFactor(w.environment)
	first.remaining, first.uploadWithin = first.remaining-(now-first.receivedAt), first.uploadWithin-(now-first.receivedAt)
	w.admitJob(first)
}
