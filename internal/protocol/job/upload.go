package job

import (
	"cmp"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/transfer"
)

const (
	// minHeldWait is the planned wait from which an upload begins only once its drone has confirmed it.
	minHeldWait = 200 * time.Millisecond
	// minHeldLag is the lag from which the same applies. The drone then declines many starts, whose bytes would add to the lag.
	minHeldLag = 20 * time.Millisecond
	// maxOverheardAirtime is that of the longest upload that still ends before its last forecast at a quarter of its rate.
	maxOverheardAirtime = RefusalTimeout / 4
	// streamStatusPeriod is the longest period of a receiver's status.
	streamStatusPeriod = 120 * time.Millisecond
)

func (r *Requester) startUpload(job *openJob, now time.Duration) {
	s := r.describeAttempt(job, now)
	job.blob = transfer.HoldBlob(job.input)
	// Behind a queue the bytes could not leave at once anyway, and another job may have taken its last slot.
	link, _ := r.network.GetLink(job.ingress)
	ingress := r.getLoad(job.ingress)
	job.ingressSyncDelay = ingress.syncDelay
	isLagging := ingress.getLagDelay(r.environment.GetSustainedLag()) > minHeldLag
	job.upload = r.transfers.Send(job.ingress, job.blob, s.getStreamDueTime(now))
	if r.transfers.IsShared(job.ingress) {
		job.upload.AwaitGrant()
		job.blob.Release()
	} else if !isLagging && ingress.shedShare == 0 && job.best.ready < link.GetAirtime(s.queuedBytes+s.sizeBytes)+minHeldWait {
		job.blob.Release()
	}
	candidates := r.rankCandidates(job, &s)
	job.attempt, job.phase, job.timerAt, job.missedQueries = s.attempt, phaseUploading, now, 0
	job.startedAt, job.Placement.Ingress, job.isPlaced, job.isStored = now, job.ingress, false, false
	job.queriedAt, job.forecasts, job.isStallReported, job.isArriving, job.isSecondCopyLate = 0, map[mesh.NodeID]time.Duration{}, false, false, false
	job.isUploadInTime = false
	if !r.transfers.IsShared(job.ingress) { // otherwise the start is only an offer
		job.Attempts++
	}
	job.addDrone(job.ingress)
	job.Ticket.setReason(ReasonUploadTimeout, 0)
	// What the partner does not overhear follows only the end of the upload, which would leave mayAdmit no rate of the second copy.
	var seal transfer.Seal
	if job.Ticket == nil || job.Deadline <= standardDeadline || link.GetAirtime(s.queuedBytes+s.sizeBytes) <= maxOverheardAirtime {
		seal = r.transfers.CreateSeal(job.upload)
	}
	r.sendMessage(job.ingress, appendCandidates(seal.AppendTo(s.appendTo(r.beginMessage(typeStart, job.ID)).Uint(uint64(job.upload.ID))), candidates))
}

// handlePlacement takes the ingress drone's answer to the start of the current attempt.
func (r *Requester) handlePlacement(job *openJob, plan bid) {
	now := r.getNow()
	if !job.isPlaced && job.phase == phaseWaiting && job.State == Pending {
		job.phase = phaseUploading // the upload's confirmation overtook the placement
	}
	switch {
	case job.phase != phaseUploading:
	case plan.refusal != "":
		r.countEvent("job_starts_declined")
		job.recordAnswer(job.ingress, plan.refusal, now)
		job.closeUploads()
		hasLostBid := job.best.refusal == ""
		if job.best = plan; r.transfers.IsShared(job.ingress) { // the start was the round's only offer
			if job.avoided = job.ingress; plan.refusal == ReasonOverloaded && now-job.startedAt > RefusalTimeout/2 {
				job.refusedRounds += maxOverloadRounds // it has waited for a turn, and no time is left for another
			}
			r.closeRound(job, now)
			return
		}
		// If a frequent requester has taken the capacity since the bid, the drones only now begin to reserve some for this one.
		if !hasLostBid || job.roundCount > 1 || r.submissions.isFrequent(now) {
			job.refusedRounds++
		}
		job.Ticket.setReason(plan.refusal, plan.finish)
		job.phase, job.timerAt = phaseBackoff, now
	default:
		job.blob.Release()
		job.recordAnswer(job.ingress, "", now)
		r.getJobBudget(job).RecordSuccess(job.roundCount > 1)
		job.Timing.Placed = cmp.Or(job.Timing.Placed, now-job.submittedAt)
		if !job.isPlaced && r.transfers.IsShared(job.ingress) {
			job.Attempts++
			job.startedAt = max(job.startedAt, now-r.getUsualDelay(job.ingress)/4) // the plan was made after the wait for a turn
		}
		job.best, job.isPlaced = plan, true
		if plan.isDirect && job.secondUpload == nil {
			job.secondUpload = r.transfers.SendAgain(job.upload, plan.standby)
			r.countEvent("job_direct_copies")
		}
		job.Placement = Placement{job.ingress, plan.holder, plan.standby, now - job.submittedAt + plan.finish, plan.survival}
		job.expectedAt, job.published.Placement = now+plan.finish, job.Placement
		job.addDrone(plan.holder)
		job.addDrone(plan.standby)
		job.recordToken(token{attempt: plan.attempt, drone: plan.holder}, now)
		r.writeHint(job)
	}
}

// getStreamDeadline returns when a stream to drone counts as dead if its receiver stays silent. A drone
// that the link layer still hears is more likely busy than gone.
func (r *Requester) getStreamDeadline(job *openJob, stream *transfer.Outgoing, drone mesh.NodeID) time.Duration {
	timeout := r.getUsualDelay(drone) + streamStatusPeriod
	if r.transfers.IsShared(drone) {
		timeout = r.getSharedStreamTimeout(job, drone)
	} else if r.isPresent(drone, stream.GetHeardAt(), timeout) {
		r.scheduleUpdate(max(stream.GetHeardAt()+timeout, r.getNow()+minTimeout/2)) // the link may fall silent first
		timeout = presenceFactor * (r.getTimeout(drone) + streamStatusPeriod)
	}
	// A new attempt repeats the whole upload, so a long one is worth a longer wait.
	return stream.GetHeardAt() + max(timeout, (stream.GetHeardAt()-job.startedAt)/8)
}

func (r *Requester) advanceUpload(job *openJob, now time.Duration) {
	job.timerAt = mesh.Never
	r.network.PostponeHandover(transfer.SharedStatusInterval) // also while the upload waits for its turn
	if !job.blob.IsComplete() && r.isDue(job.startedAt+r.getTimeout(job.ingress), now) {
		job.blob.Release() // the placement may be lost
	}
	switch {
	case job.upload.IsDelivered():
		job.Timing.Uploaded = cmp.Or(job.Timing.Uploaded, now-job.submittedAt)
		// If the standby has failed, the holder finds another. Its stream stays open in case it is only slow.
		if second := job.secondUpload; second == nil || second.IsDelivered() || r.isDue(r.getStreamDeadline(job, second, job.Placement.Standby), now) {
			job.phase, job.timerAt = phaseWaiting, now+r.getQueryTimeout(job)
		}
	case r.hasIngressStalled(job), r.isDue(r.getStreamDeadline(job, job.upload, job.ingress), now):
		r.abandonAttempt(job, now)
	}
}

// hasIngressStalled reports whether the disk of the ingress drone has stalled since the start of the upload. Its
// report would follow only the end of the upload, whose rest takes the radio from the next attempt.
func (r *Requester) hasIngressStalled(job *openJob) bool {
	return job.State == Pending && r.getLoad(job.ingress).syncDelay > 2*(job.ingressSyncDelay+maxSyncOverrun)
}

// abandonAttempt places the job again because no drone answers for it.
func (r *Requester) abandonAttempt(job *openJob, now time.Duration) {
	r.countEvent("job_attempts_abandoned")
	job.closeUploads()
	job.avoided = job.ingress
	r.repeatRound(job, now)
}
