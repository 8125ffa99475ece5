package job

import (
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

const (
	// maxRecordedDrones bounds the drones that the ledger remembers for a job. A forgotten one asks for
	// its receipt by itself.
	maxRecordedDrones = 6
	// regrantQueryCount query timeouts separate two grants for fenced results, so that two drones that
	// both have one do not fence each other forever.
	regrantQueryCount = 3
)

func (job *openJob) addDrone(drone mesh.NodeID) {
	if drone != 0 && !slices.Contains(job.involvedDrones, drone) {
		job.involvedDrones = append(job.involvedDrones[max(0, len(job.involvedDrones)+1-maxRecordedDrones):], drone)
	}
}

// recordToken raises the ledger's fence.
func (job *openJob) recordToken(seen token, now time.Duration) {
	if !job.token.isBelow(seen) {
		return
	}
	job.token, job.holderHeardAt, job.missedHolderQueries = seen, now, 0
	job.addDrone(seen.drone)
	if placement := &job.Placement; seen.drone != placement.Holder {
		placement.Holder, placement.Standby = seen.drone, placement.Holder
	}
}

// isHolderLost reports whether the drone that the token names has stopped answering for the job. After
// two repairs or hand-overs neither custodian is its partner, so no lapsing lease would tell them.
func (job *openJob) isHolderLost() bool { return job.missedHolderQueries > maxMissedQueries }

// arbitrateToken commits, grants or fences, as the report of drone requires.
func (r *Requester) arbitrateToken(job *openJob, drone mesh.NodeID, received *report, now time.Duration) {
	isHolderSilent := now-job.holderHeardAt > getRequesterLeaseDuration(r.getTimeout(job.token.drone))
	switch {
	case received.result != nil:
		job.removeSource(drone, now)
		r.handleResult(job, drone, received, now)
	case received.resultBytes > 0 && job.State == Accepted:
		job.addSource(drone, received.resultBytes)
	case job.State == Pending && received.token == job.token && (job.token.attempt < job.attempt || job.phase == phaseBackoff || job.phase == phaseOffering):
		// A lease for this abandoned attempt would outrank the one that is being placed.
	case received.requestsLease && received.token == job.token && (drone == job.token.drone || isHolderSilent):
		r.grantLease(job, drone, received.sentAt, now)
	case received.token != job.token || drone != job.token.drone && (job.isHolderLost() || received.isHolderElsewhere):
		r.sendGrant(job, drone, false, 0)
	}
}

// handleResult commits a result whose token is the highest recorded. A fenced result is rejected, but
// its drone is granted a new attempt, under which it can present the result again.
func (r *Requester) handleResult(job *openJob, drone mesh.NodeID, received *report, now time.Duration) {
	finished := received.result
	switch {
	case job.State != Accepted:
	case !finished.token.isBelow(job.token) || r.tuning.AcceptStaleResults:
		job.Timing.ResultReceived, job.Timing.Queued, job.Timing.Executed = now-job.submittedAt, finished.queued, finished.executed
		r.commitOutcome(job, finished.outcome)
		r.offerNextLateJob(now)
	case drone == job.token.drone:
		r.sendGrant(job, drone, false, 0)
	case job.resultGrantedAt == 0 || now-job.resultGrantedAt >= regrantQueryCount*r.getQueryTimeout(job):
		job.FencedResults++
		job.resultGrantedAt = now
		r.countEvent("job_results_fenced")
		r.grantLease(job, drone, received.sentAt, now)
	}
}

// grantLease confirms drone as the holder. The first grant opens a new attempt, which outranks any term
// that a standby may have raised meanwhile; it is synced before a drone learns of it.
func (r *Requester) grantLease(job *openJob, drone mesh.NodeID, echo, now time.Duration) {
	announce := func() {
		for _, other := range job.involvedDrones {
			r.sendGrant(job, other, drone == job.token.drone, echo)
		}
	}
	if job.token == job.grantedToken && drone == job.token.drone {
		announce()
		return
	}
	job.grantedToken = token{attempt: max(job.token.attempt, job.attempt) + 1, drone: drone}
	job.recordToken(job.grantedToken, now)
	r.countEvent("job_leases_granted")
	r.writeRecord(job, announce)
}

// sendGrant names the ledger's token, unless this requester issued it and has not synced it yet.
func (r *Requester) sendGrant(job *openJob, drone mesh.NodeID, hasLease bool, echo time.Duration) {
	if job.token == job.grantedToken && job.syncedToken.isBelow(job.token) {
		return
	}
	message := job.token.appendTo(r.beginMessage(typeGrant, job.ID)).Bool(hasLease).Duration(echo).Bool(job.isHolderLost())
	r.sendControlMessage(drone, appendPair(message, job.Drones), true)
}
