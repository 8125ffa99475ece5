package job

import (
	"cmp"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

const (
	// overdueDelay is how long after its plan an unfinished upload is examined, and then how often.
	overdueDelay = 300 * time.Millisecond
	// stalledShare is the forecast wait, as a share of the remaining time, from which a second copy is replaced.
	stalledShare = 0.6
	// unconfirmedDelay is assumed for an upload whose start has no answer yet, as behind a deep radio queue.
	unconfirmedDelay = 4 * RefusalTimeout
	// abortCaution scales the lag for an upload in progress. Aborting some at the onset of an overload lets
	// the others finish.
	abortCaution = 0.5
)

// forecast is what the drones of an overdue upload have answered to the latest query.
type forecast struct {
	resultTimes map[mesh.NodeID]time.Duration // nil until they are asked
	queryAt     time.Duration
}

// decideAdmission refuses a job that is not admitted by RefusalTimeout. Most are admitted when both drones
// have stored them. Any other is admitted shortly before that time if the rule accepts its forecast.
func (r *Requester) decideAdmission(job *openJob, now time.Duration) {
	refuseAt, s := job.submittedAt+min(RefusalTimeout, job.Deadline), specification{remaining: job.submittedAt + job.Deadline - now, isUrgent: job.Urgent}
	if r.isDue(refuseAt, now) {
		r.refuseJob(job)
		return
	}
	if job.phase != phaseUploading && job.phase != phaseWaiting {
		return
	}
	unsentShare := float64(r.transfers.GetUnacknowledgedBytes(job.upload)) / float64(len(job.input))
	link, _ := r.network.GetLink(job.ingress)
	ingress, _ := decodeLoad(link.Status)
	if lag := ingress.getLagDelay(r.environment.GetSustainedLag()); s.getExcess(delays{lag: lag}, abortCaution*r.getLagFactor(job.Ticket)*unsentShare) > 0 {
		r.countEvent("job_uploads_shed")
		job.Ticket.setReason(ReasonOverloaded, 0)
		r.refuseJob(job)
		return
	}
	decideAt := refuseAt - min(minQueryTimeout+r.getUsualDelay(job.ingress), RefusalTimeout/2)
	if !r.isDue(min(decideAt, job.startedAt+job.best.ready+overdueDelay), now) {
		return
	}
	if job.isPlaced && r.isDue(job.forecast.queryAt, now) {
		job.forecast = forecast{map[mesh.NodeID]time.Duration{}, min(now+overdueDelay, decideAt)}
		if now >= decideAt {
			job.forecast.queryAt = now + r.getQueryTimeout(job)
		}
		r.scheduleUpdate(job.forecast.queryAt)
		r.sendQueries(job, []mesh.NodeID{job.Placement.Holder, job.Placement.Standby})
	}
	predicted := r.forecastDelays(job, unsentShare, now)
	isOnTime, isDeciding := s.getExcess(predicted, 1) <= 0, r.isDue(decideAt, now)
	switch {
	case isDeciding && isOnTime:
		r.countEvent("job_long_uploads")
		r.admitJob(job)
		r.scheduleUpdate(job.submittedAt + job.Deadline)
	case !isDeciding && predicted.radio > scaleDuration(s.remaining, stalledShare) && len(job.forecast.resultTimes) > 1 && job.upload.IsDelivered():
		r.replaceSecondCopy(job, now)
	}
}

// replaceSecondCopy uploads a job whose second copy is stalled to another drone, which pairs with the first.
// That drone's radio must be idle, or the upload would only add to an overload.
func (r *Requester) replaceSecondCopy(job *openJob, now time.Duration) {
	hasIdleDrone := slices.ContainsFunc(r.network.GetDroneLinks(), func(link mesh.Link) bool {
		drone, _ := decodeLoad(link.Status)
		return link.Peer.ID != job.ingress && drone.isIdle()
	})
	if job.storedAt == 0 && hasIdleDrone {
		r.countEvent("job_second_copies_replaced")
		job.closeUploads()
		job.avoided, job.storedAt = job.ingress, job.ingress
		r.beginRound(job, now)
	}
}

// forecastDelays returns the delays that remain for a placed job. A drone that gives no forecast is taken to
// need at least RefusalTimeout, which only a long deadline tolerates.
func (r *Requester) forecastDelays(job *openJob, unsentShare float64, now time.Duration) delays {
	var airtime time.Duration // the plan may predate the measurement of the link's rate
	if link, isLinked := r.network.GetLink(job.ingress); isLinked {
		airtime = scaleDuration(link.GetAirtime(len(job.input)), unsentShare)
	}
	remaining := min(scaleDuration(now-job.startedAt, unsentShare/(1.01-unsentShare)), RefusalTimeout)
	fallback := max(job.startedAt+job.best.finish, now+max(airtime, RefusalTimeout))
	if !job.isPlaced {
		fallback += unconfirmedDelay
	}
	for _, drone := range []mesh.NodeID{job.Placement.Holder, job.Placement.Standby} {
		remaining = max(remaining, cmp.Or(job.forecast.resultTimes[drone], fallback)-now)
	}
	service := min(remaining, max(job.best.service, airtime))
	return delays{service: service, radio: remaining - service, lag: r.environment.GetSustainedLag() / 2}
}
