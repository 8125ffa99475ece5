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
	// contendedStretch is the load.stretch above which a drone shares its processor with other programs.
	contendedStretch = 1.4
	// contendedSlipFactor multiplies a slip on such a processor, whose load the drone can neither see nor limit.
	contendedSlipFactor = 4
	// standardDeadline is that of promise P5. A job with no more time has a long transfer only if its plan
	// needs minLongTransfer even without a queue, and few uploads compete with it.
	standardDeadline, minLongTransfer = 3 * time.Second, RefusalTimeout / 2
	// unansweredDelay is the forecast of a drone that gives none, as behind a deep radio queue.
	unansweredDelay = 4 * RefusalTimeout
	// minRefusalSyncTime is left for the timer and the sync of a refusal on an idle handheld.
	minRefusalSyncTime = 20 * time.Millisecond
)

// delayWeights scales the slip and the lag of a started job.
type delayWeights struct{ slip, lag float64 }

var (
	// earlyWeights apply before the last forecast. They are high because a job that stays pending loses nothing.
	earlyWeights = delayWeights{slip: 3, lag: 8}
	// finalWeights are low because a refusal then wastes the upload.
	finalWeights = delayWeights{slip: 0.4, lag: 0.3}
)

// getRefusalAge returns the age at which job is refused unless it is admitted. On a shared channel, a slow upload has taken
// airtime from other jobs and often ends just after RefusalTimeout. It gets the part of SyncAllowance that the refusal does not need.
func (r *Requester) getRefusalAge(job *openJob) time.Duration {
	age := RefusalTimeout
	if job.isPlaced && job.isDurable && job.phase != phaseBackoff && r.transfers.IsShared(job.ingress) {
		age += max(0, SyncAllowance-minRefusalSyncTime-2*(max(job.firstSyncDelay, r.store.GetSyncDelay())+r.environment.GetSustainedLag()))
	}
	return min(age, job.Deadline)
}

// decideAdmission refuses a job that is not admitted by getRefusalAge. Shortly before, it asks for the
// last forecast, and in its last turn it admits a job that the rule accepts. acceptJob judges a stored job earlier.
func (r *Requester) decideAdmission(job *openJob, now time.Duration) {
	refuseAt := job.submittedAt + r.getRefusalAge(job)
	if r.isDue(refuseAt, now) {
		r.refuseJob(job)
		return
	}
	if job.isAdmissionHeld && job.isDurable {
		job.isAdmissionHeld = false
		r.sendQueries(job, job.involvedDrones)
	}
	queryTime := min(minQueryTimeout+r.getUsualDelay(job.ingress), RefusalTimeout/2)
	if r.transfers.IsShared(job.ingress) {
		queryTime = min(queryTime, maxSharedQueryTime)
	}
	if job.phase != phaseUploading && job.phase != phaseWaiting || !r.isDue(refuseAt-queryTime, now) {
		return
	}
	// A congested link makes the first query early, so a second one follows.
	if job.isPlaced && r.isDue(job.queriedAt+max(minQueryTimeout, queryTime/2), now) {
		if drones := r.listForecasters(job); len(drones) > 0 {
			job.queriedAt = now
			r.sendQueries(job, drones)
		}
	}
	isLastTurn := r.isDue(refuseAt-minTimeout-2*r.environment.GetLag(), now)
	if isLastTurn && r.mayAdmit(job, now) && r.isInTime(job, r.forecastResult(job, now), now) {
		r.countEvent("job_long_uploads")
		if r.admitJob(job) && job.isStored { // no further report may come before the deadline
			job.State, job.Drones, job.Timing.Accepted = Accepted, job.storedOn, now-job.submittedAt
			r.writeRecord(job, nil)
		}
		r.requestUpdate() // for the deadline's timer
	}
}

// listForecasters returns the drones to ask for the last forecast. On a shared channel, those are only the ones whose answer may admit job.
func (r *Requester) listForecasters(job *openJob) []mesh.NodeID {
	switch isShared := r.transfers.IsShared(job.ingress); {
	case isShared && job.isStored:
		return []mesh.NodeID{job.Placement.Holder}
	case isShared && !r.hasLongTransfer(job):
		return nil
	}
	return []mesh.NodeID{job.Placement.Holder, job.Placement.Standby}
}

// hasLongTransfer reports whether job may be admitted before it is stored; see standardDeadline.
func (r *Requester) hasLongTransfer(job *openJob) bool {
	if job.Deadline > standardDeadline {
		return true
	}
	// The rate of a shared channel varies too much for so little slack.
	return min(job.best.ready, job.best.service) >= minLongTransfer && r.getLoad(job.ingress).uploadPressure < 1 && !r.transfers.IsShared(job.ingress)
}

// mayAdmit reports whether the last forecast may admit job. An input that is not yet on two drones may never get
// there. Only a long transfer is therefore admitted before that, and only on evidence that it advances.
func (r *Requester) mayAdmit(job *openJob, now time.Duration) bool {
	switch {
	case !job.isDurable || job.isStored:
		return job.isDurable
	case !job.isPlaced || job.isStallReported || !r.hasLongTransfer(job):
		return false
	}
	isUploading := !job.upload.IsDelivered() && now-job.upload.GetHeardAt() < RefusalTimeout/2
	// The mesh is too slow if only the second copy is late. A direct one may not have begun before the upload ends.
	isForwarded := job.secondUpload == nil
	if job.isSecondCopyLate && (job.upload.IsDelivered() || job.isUploadInTime && isForwarded) {
		return false
	}
	return isUploading || job.isArriving && job.forecasts[job.Placement.Holder] != 0 && job.forecasts[job.Placement.Standby] != 0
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
	// The rate so far corrects a link's estimate, unless a queue of other uploads explains it. On a shared channel, that queue stays.
	if ingress := r.getLoad(job.ingress); r.transfers.IsShared(job.ingress) || ingress.uploadPressure <= 1 && r.open.Len() == 1 {
		finish = max(finish, scaleDuration(now-job.startedAt, float64(unsentBytes)/float64(totalBytes-unsentBytes+len(job.input)/20+1)))
	}
	for _, drone := range r.listForecasters(job) {
		finish = max(finish, cmp.Or(job.forecasts[drone], unansweredDelay))
	}
	return finish
}

// isInTime applies the rule to a started job that is expected to end after finish. Its further waits follow from
// the lag, and from its slip: the time by which it is behind its plan.
func (r *Requester) isInTime(job *openJob, finish, now time.Duration) bool {
	ingress, holder := r.getLoad(job.ingress), r.getLoad(job.token.drone)
	slip := max(0, now+finish-job.startedAt-job.best.finish)
	if max(ingress.stretch, holder.stretch) > contendedStretch {
		slip *= contendedSlipFactor
	}
	slip = min(slip, unansweredDelay) // the rest only corrects the plan's rates, which finish includes
	lag, weights := max(ingress.lag, holder.lag, r.environment.GetSustainedLag()), finalWeights
	if job.isStored && job.queriedAt == 0 {
		lag, weights = max(lag, r.environment.GetLag()), earlyWeights
	}
	// A long transfer that has lost some share of RefusalTimeout may lose that share of its planned remainder too.
	lostShare := float64(min(slip, now-job.startedAt)) / float64(RefusalTimeout)
	wait := max(scaleDuration(slip, weights.slip), scaleDuration(min(finish, job.best.finish), lostShare))
	s := specification{remaining: job.submittedAt + job.Deadline - now}
	return s.getExcess(delays{service: finish, execution: wait, lag: scaleDuration(lag, weights.lag)}) <= 0
}
