package job

import (
	"cmp"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

const (
	// unconfirmedDelay is assumed for an upload whose start has no answer yet, as behind a deep radio queue.
	unconfirmedDelay = 4 * RefusalTimeout
	// uncontendedCaution applies to the only upload nearby. Its delay comes from a slow link, whose rate is steady.
	uncontendedCaution = 0.45
	// storedCaution leaves a stored job only a small allowance for error, because a refusal wastes its upload.
	storedCaution = 0.72
)

// decideAdmission refuses a job that is not admitted by RefusalTimeout. Most are admitted when both drones
// have stored them. Any other is admitted shortly before that time if the rule accepts its forecast.
func (r *Requester) decideAdmission(job *openJob, now time.Duration) {
	refuseAt := job.submittedAt + min(RefusalTimeout, job.Deadline)
	if r.isDue(refuseAt, now) {
		r.refuseJob(job)
		return
	}
	if job.phase != phaseUploading && job.phase != phaseWaiting {
		return
	}
	queryTime := min(minQueryTimeout+r.getUsualDelay(job.ingress), RefusalTimeout/2)
	if !r.isDue(refuseAt-queryTime, now) {
		return
	}
	if job.isPlaced && job.forecasts == nil {
		job.forecasts = map[mesh.NodeID]time.Duration{}
		r.sendQueries(job, []mesh.NodeID{job.Placement.Holder, job.Placement.Standby})
	}
	link, _ := r.network.GetLink(job.ingress)
	ingress, _ := decodeLoad(link.Status)
	isContended := ingress.uploadPressure >= 1
	if isContended && len(job.forecasts) < 2 && !r.isDue(refuseAt-queryTime/2, now) {
		return // only the drones know of the uploads that began after the plan
	}
	if r.isForecastInTime(job, isContended, now) {
		r.countEvent("job_long_uploads")
		r.admitJob(job)
		r.requestUpdate() // for the deadline's timer
	}
}

// isForecastInTime applies the rule to an unfinished upload. One that is behind its plan among other uploads
// shows congestion, and then needs both forecasts and a bounded wait, however long its deadline.
func (r *Requester) isForecastInTime(job *openJob, isContended bool, now time.Duration) bool {
	s, predicted := specification{remaining: job.submittedAt + job.Deadline - now}, r.forecastDelays(job, now)
	if !isContended && len(job.forecasts) > 0 {
		return s.getExcess(predicted, uncontendedCaution) <= 0
	}
	if !isContended || job.isPlaced && now < job.startedAt+job.best.ready {
		return s.getExcess(predicted, 1) <= 0
	}
	// A direct copy that follows the first has not begun, so its standby cannot give a forecast.
	isForecast := len(job.forecasts) > 1 || len(job.forecasts) == 1 && job.best.isDirect && !job.upload.IsDelivered()
	return isForecast && s.getPlacementExcess(predicted) <= 0
}

// forecastDelays returns the delays that remain for a placed job. A drone that gives no forecast is taken to
// need at least RefusalTimeout, which only a long deadline tolerates.
func (r *Requester) forecastDelays(job *openJob, now time.Duration) delays {
	unsentShare := float64(r.transfers.GetUnacknowledgedBytes(job.upload)) / float64(len(job.input))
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
		remaining = max(remaining, cmp.Or(job.forecasts[drone], fallback)-now)
	}
	service := min(remaining, max(job.best.service, airtime))
	return delays{service: service, airtime: service, radio: remaining - service, lag: r.environment.GetSustainedLag() / 2}
}

// isStoredInTime applies the rule a last time, to a job that two drones have and expect to end after finish.
func (r *Requester) isStoredInTime(job *openJob, finish, now time.Duration) bool {
	s, service := specification{remaining: job.submittedAt + job.Deadline - now}, min(finish, job.best.service)
	const maxStretch = 3 // a higher one would refuse even a lone job, which is needed to measure it again
	link, _ := r.network.GetLink(job.token.drone)
	holder, _ := decodeLoad(link.Status)
	wait := scaleDuration(finish-service, min(holder.stretch, maxStretch))
	return s.getExcess(delays{service: service, execution: wait, lag: r.environment.GetSustainedLag() / 4}, storedCaution) <= 0
}
