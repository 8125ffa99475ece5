package job

import (
	"cmp"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

const (
	minQueryTimeout = 100 * time.Millisecond
	// maxQueryDelay bounds the wait for a result that is not yet due. Queries only guard against the loss
	// of both drones, because a standby watches its holder.
	maxQueryDelay = 2 * time.Second
	// maxMissedQueries is how many queries may go unanswered by all drones before a new attempt.
	maxMissedQueries = 3
)

// supervision is what the requester knows of the drones' progress.
type supervision struct {
	expectedAt    time.Duration // of the result
	missedQueries int
	// missedHolderQueries counts the queries since the holder's last report.
	missedHolderQueries int
	holderHeardAt       time.Duration
	// forecasts holds each drone's latest time until the result. queriedAt is zero until they are asked.
	forecasts        map[mesh.NodeID]time.Duration
	queriedAt        time.Duration
	ingressSyncDelay time.Duration // as advertised at the start of the latest upload
	isStallReported  bool          // by a drone of the latest upload
	isArriving       bool          // a forecast has come from a drone that was still receiving or syncing the input
	isSecondCopyLate bool          // by the latest forecast of the drone that is not the ingress
	isUploadInTime   bool          // at its measured rate, by the latest forecast of the ingress
	crashCounts      map[mesh.NodeID]int

	grantedToken    token // the latest token that this requester issued in a grant
	resultGrantedAt time.Duration
}

func (r *Requester) getQueryTimeout(job *openJob) time.Duration {
	return max(r.getProfile(job.ingress).minQueryTimeout, r.getTimeout(job.ingress), r.getTimeout(job.token.drone))
}

// postponeQueries waits until the result is overdue.
func (r *Requester) postponeQueries(job *openJob, now time.Duration) {
	job.timerAt = max(now, min(job.expectedAt, now+maxQueryDelay)) + r.getQueryTimeout(job)
}

func (r *Requester) sendQueries(job *openJob, drones []mesh.NodeID) (isSent bool) {
	for _, drone := range drones {
		isSent = r.sendMessage(drone, r.beginMessage(typeQuery, job.ID)) || isSent
	}
	return isSent
}

// superviseDrones asks about an overdue job, and places it again if no drone can finish it.
func (r *Requester) superviseDrones(job *openJob, now time.Duration) {
	if job.missedQueries >= maxMissedQueries && job.input != nil {
		r.abandonAttempt(job, now)
		return
	}
	if job.AllowLate && job.input == nil && !slices.ContainsFunc(job.involvedDrones, func(drone mesh.NodeID) bool { return !r.isRevoked(drone) }) {
		r.endAsUnknown(job, "the handheld's disk has lost the job's input, and the drones that had it are revoked")
		return
	}
	if budget := r.getJobBudget(job); !budget.TryRetry(mesh.ClassUrgent) {
		job.timerAt = now + budget.GetRetryDelay(mesh.ClassUrgent)
		return
	}
	drones := slices.DeleteFunc(slices.Clone(job.involvedDrones), r.isRevoked) // no query can be sent to those
	if r.transfers.IsShared(job.ingress) && job.missedQueries+job.missedHolderQueries == 0 && job.token.drone != 0 && !r.isRevoked(job.token.drone) {
		drones = []mesh.NodeID{job.token.drone} // each other drone costs relayed frames, and matters only if this one is silent
	}
	if r.sendQueries(job, drones) || len(drones) == 0 {
		job.missedQueries++
		job.missedHolderQueries++
	}
	job.timerAt = now + max(r.getQueryTimeout(job), min((now-job.submittedAt)/20, maxQueryDelay))
}

func (r *Requester) handleReport(job *openJob, drone mesh.NodeID, received *report) {
	now := r.getNow()
	job.addDrone(drone)
	if job.isRecovered && received.resultBytes > 0 {
		job.resultDueAt = now + maxFetchDelay
	}
	if job.phase == phaseRecovering {
		r.holdReport(job, drone, received, now)
		return
	}
	if job.addCrashCount(drone, received.crashCount) >= maxCrashCount && received.resultBytes == 0 {
		r.failJob(job, ReasonExecutorCrashed)
		return
	}
	job.recordToken(received.token, now)
	r.recordProgress(job, drone, received, now)
	if job.State == Pending && received.storedOn[0] != 0 {
		r.acceptJob(job, drone, received, now)
	}
	r.recordThirdCopy(job, received)
	switch {
	case job.State.IsFinal():
	case received.isStalled && job.State == Pending && job.phase == phaseWaiting && received.token.attempt == job.attempt && job.input != nil:
		r.abandonAttempt(job, now)
	default:
		r.arbitrateToken(job, drone, received, now)
	}
}

// addCrashCount records the crashed executions that drone reports, and returns their sum over all drones.
func (s *supervision) addCrashCount(drone mesh.NodeID, crashCount int) (total int) {
	if crashCount > s.crashCounts[drone] {
		if s.crashCounts == nil {
			s.crashCounts = map[mesh.NodeID]int{}
		}
		s.crashCounts[drone] = crashCount
	}
	for _, count := range s.crashCounts {
		total += count
	}
	return total
}

func (r *Requester) recordProgress(job *openJob, drone mesh.NodeID, received *report, now time.Duration) {
	job.isStallReported = job.isStallReported || received.isStalled && received.token.attempt == job.attempt
	if job.queriedAt != 0 && received.finish > 0 {
		job.forecasts[drone], job.isArriving = received.finish, job.isArriving || received.isArriving
		if drone != job.ingress {
			job.isSecondCopyLate = !received.isArriving && received.storedOn[0] == 0
		} else if !job.upload.IsDelivered() { // a pause of the upload alone does not refuse the job
			job.isUploadInTime, job.isArriving = received.isArriving, true
		}
	}
	if !received.canFinish && received.storedOn[0] != 0 && drone == job.token.drone && job.phase == phaseWaiting && job.missedQueries == 0 {
		job.timerAt = min(job.timerAt, now+r.getQueryTimeout(job)) // its earlier forecast no longer postpones the queries
	}
	if !received.canFinish || received.isStalled {
		return
	}
	if job.missedQueries > 0 {
		r.getJobBudget(job).RecordSuccess(true)
	}
	job.missedQueries = 0
	// A drone that can finish the job makes a new attempt unnecessary, unless it still lacks a second copy.
	if received.storedOn[0] != 0 && (job.phase == phaseBackoff || job.phase == phaseOffering) {
		job.phase, job.timerAt = phaseWaiting, now+r.getQueryTimeout(job)
	}
	if drone == job.token.drone {
		job.holderHeardAt, job.missedHolderQueries, job.expectedAt = now, 0, now+received.finish
		if job.phase == phaseWaiting && received.storedOn[0] != 0 {
			r.postponeQueries(job, now)
		}
	}
}

// acceptJob acknowledges a job whose input is on two drones, once the holder's forecast leaves enough time.
func (r *Requester) acceptJob(job *openJob, drone mesh.NodeID, received *report, now time.Duration) {
	job.addDrone(received.storedOn[0])
	job.addDrone(received.storedOn[1])
	// The pair of an earlier attempt may report first. The upload then goes on, because its token fences that pair.
	if job.phase == phaseWaiting || job.phase == phaseUploading && slices.Contains(received.storedOn[:], job.ingress) {
		job.closeUploads()
		job.phase, job.isStored, job.storedOn, job.expectedAt = phaseWaiting, true, received.storedOn, now+received.finish
		job.Timing.Uploaded = cmp.Or(job.Timing.Uploaded, now-job.submittedAt)
		r.postponeQueries(job, now)
	}
	if job.Ticket != nil && !job.isDurable {
		job.isAdmissionHeld = true // if the disk has stalled, the job must stay refusable
		return
	}
	// A standby only repeats the holder's forecast, which is too old for the last decision.
	isStale := job.queriedAt != 0 && drone != job.token.drone
	if job.Ticket != nil && received.result == nil && (isStale || !r.isInTime(job, received.finish, now)) {
		job.Ticket.setReason(ReasonOverloaded, 0)
		return
	}
	if !r.admitJob(job) {
		return
	}
	job.State, job.Drones, job.Timing.Accepted = Accepted, received.storedOn, now-job.submittedAt
	if received.result == nil || received.result.token.isBelow(job.token) { // otherwise the outcome's write follows at once
		r.writeRecord(job, nil)
	}
}
