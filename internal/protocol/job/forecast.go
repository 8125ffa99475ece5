package job

import (
	"cmp"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

// A plan only decides whether a job may upload. The job is admitted when two drones have stored it and it keeps
// to its plan. Any other job stays refusable until just before RefusalTimeout, when the requester asks both
// drones for a last forecast.
const (
	// sharedSlipFactor multiplies a slip on a radio or a processor that the drones share with others, whose
	// load they can neither see nor limit. A load.stretch above contendedStretch shows such a processor.
	sharedSlipFactor, contendedStretch = 4, 1.4
	// congestedPressure is the load.uploadPressure from which a slow upload shows congestion, not a slow link.
	congestedPressure = 10
	// unansweredDelay is the forecast of a drone that gives none, as behind a deep radio queue.
	unansweredDelay = 4 * RefusalTimeout
)

// A caution scales the waits of a started job. earlyCaution applies before the last forecast, and is high because
// a job that stays pending loses nothing. lastCaution is low, because a refusal then wastes the upload.
var earlyCaution, lastCaution = caution{slip: 3, lag: 8}, caution{slip: 0.4, lag: 0.3}

type caution struct{ slip, lag float64 }

// decideAdmission refuses a job that is not admitted by RefusalTimeout. Shortly before, it asks for the
// last forecast, and in its last turn it admits a job that the rule accepts. acceptJob judges a stored job earlier.
func (r *Requester) decideAdmission(job *openJob, now time.Duration) {
	refuseAt := job.submittedAt + min(RefusalTimeout, job.Deadline)
	if r.isDue(refuseAt, now) {
		r.refuseJob(job)
		return
	}
	queryTime := min(minQueryTimeout+r.getUsualDelay(job.ingress), RefusalTimeout/2)
	if job.phase != phaseUploading && job.phase != phaseWaiting || !r.isDue(refuseAt-queryTime, now) {
		return
	}
	// A congested link makes the first query early, so a second one follows.
	if job.isPlaced && r.isDue(job.queriedAt+max(minQueryTimeout, queryTime/2), now) {
		job.queriedAt = now
		r.sendQueries(job, []mesh.NodeID{job.Placement.Holder, job.Placement.Standby})
	}
	isLastTurn := r.isDue(refuseAt-minTimeout-2*r.environment.GetLag(), now)
	if isLastTurn && r.isInTime(job, r.forecastResult(job, now), now) {
		r.countEvent("job_long_uploads")
		r.admitJob(job)
		r.requestUpdate() // for the deadline's timer
	}
}

// forecastResult returns the time until the job's result. Only the sender of a
// stream knows its link's rate, so the requester adds its own view to the drones' forecasts.
func (r *Requester) forecastResult(job *openJob, now time.Duration) (finish time.Duration) {
	unsentBytes, totalBytes := r.transfers.GetUnacknowledgedBytes(job.upload), len(job.input)
	if link, isLinked := r.network.GetLink(job.ingress); isLinked {
		finish = link.GetAirtime(unsentBytes)
	}
	if job.secondUpload != nil {
		unsentBytes, totalBytes = unsentBytes+r.transfers.GetUnacknowledgedBytes(job.secondUpload), 2*totalBytes
	}
	if r.getLoad(job.ingress).access.channel != 0 { // only the rate so far tells what the copies get of a shared channel
		finish = max(finish, scaleDuration(now-job.startedAt, float64(unsentBytes)/float64(totalBytes-unsentBytes+len(job.input)/20+1)))
	}
	for _, drone := range []mesh.NodeID{job.Placement.Holder, job.Placement.Standby} {
		finish = max(finish, cmp.Or(job.forecasts[drone], unansweredDelay))
	}
	return finish
}

// isInTime applies the rule to a started job that is expected to end after finish. Its further waits follow from
// the lag, and from its slip: the time by which it is behind its plan.
func (r *Requester) isInTime(job *openJob, finish, now time.Duration) bool {
	ingress, holder := r.getLoad(job.ingress), r.getLoad(job.token.drone)
	slip := max(0, now+finish-job.startedAt-job.best.finish)
	isCongested := !job.isStored && ingress.uploadPressure >= congestedPressure
	if isCongested && slip > getMaxRadioWait(job.best.service) {
		return false
	}
	if isCongested || max(ingress.stretch, holder.stretch) > contendedStretch {
		slip *= sharedSlipFactor
	}
	slip = min(slip, unansweredDelay) // the rest only corrects the plan's rates, which finish includes
	lag, caution := max(ingress.lag, holder.lag, r.environment.GetSustainedLag()), lastCaution
	if job.isStored && job.queriedAt == 0 {
		lag, caution = max(lag, r.environment.GetLag()), earlyCaution
	}
	s := specification{remaining: job.submittedAt + job.Deadline - now}
	return s.getExcess(delays{service: finish, execution: scaleDuration(slip, caution.slip), lag: scaleDuration(lag, caution.lag)}) <= 0
}
