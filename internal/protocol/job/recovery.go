package job

import (
	"cmp"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

// A restarted handheld asks about each open job in recoveryRounds rounds, recoveryInterval apart. A
// pause does not advance a count, unlike a timer. The rounds leave 0.8 s of the 2 s of promise P4 to the
// start of the process and the outcome's sync.
const (
	recoveryRounds   = 12
	recoveryInterval = 100 * time.Millisecond
	// Only the first query to a drone, and one round in every freeRoundPeriod, need no retry token. Many open jobs
	// use up the budget, and the outcome must not depend on a single datagram.
	freeRoundPeriod = 5
)

// recovery is the state of a job in phaseRecovering. A tombstone shows that the disk was rolled back, and
// decides the job. Without one, the restart counts as a crash, and the disk as current.
type recovery struct {
	recoveryRoundCount int
	coveredRoundCount  int           // since the last round without coverage
	queriedPeers       []mesh.Peer   // the drones in range at the latest query
	answeredDrones     []mesh.NodeID // those that still have the job, and so have no tombstone
	resultDueAt        time.Duration // the deadline does not end the job before then
}

// MayHaveBeenRefused reports whether a client may have seen a refusal that a crash kept from the disk; see
// Ticket. Such a job is never accepted, and is final within 2 s of the restart.
func (s *Status) MayHaveBeenRefused() bool {
	return s.IsRecovering && s.State == Pending && !s.AllowLate
}

// getReason returns what a refusal would say now.
func (t *Ticket) getReason() Reason {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return cmp.Or(t.reason, ReasonOverloaded)
}

// storeRefusalReason syncs the reason of a refusal that is becoming likely, so that a restart repeats it.
// Most jobs are accepted sooner, and need no such write.
func (r *Requester) storeRefusalReason(job *openJob, now time.Duration) {
	if job.Ticket != nil && r.isDue(job.submittedAt+RefusalTimeout/3, now) && job.Reason != job.Ticket.getReason() {
		r.writeRecord(job, nil)
	}
}

// advanceRecovery runs the rounds. A job that can still succeed waits for rounds with coverage.
func (r *Requester) advanceRecovery(job *openJob, now time.Duration) {
	links := r.network.GetDroneLinks()
	isDecisionDue := job.MayHaveBeenRefused() || !job.AllowLate && now-job.submittedAt >= job.Deadline
	switch {
	case now < job.timerAt:
		return
	case job.coveredRoundCount >= recoveryRounds, isDecisionDue && job.recoveryRoundCount >= recoveryRounds:
		r.endRecovery(job, now)
		return
	case len(links) == 0:
		job.coveredRoundCount, job.queriedPeers = 0, nil
	default:
		job.coveredRoundCount++
		hasNewPeer := slices.ContainsFunc(links, func(link mesh.Link) bool { return !slices.Contains(job.queriedPeers, link.Peer) })
		if hasNewPeer || job.coveredRoundCount%freeRoundPeriod == 0 || r.environment.TryRetry(mesh.ClassUrgent) {
			r.sendRecoveryQueries(job, links)
		}
	}
	job.recoveryRoundCount++
	job.timerAt = max(job.timerAt+recoveryInterval, now+recoveryInterval/2) // the lags of the rounds must not add up
}

// sendRecoveryQueries asks the job's drones and the drones in range. It also asks those that have reported,
// because a report may have been under way since before the drone got its tombstone.
func (r *Requester) sendRecoveryQueries(job *openJob, links []mesh.Link) {
	drones := slices.Clone(job.involvedDrones)
	job.queriedPeers = nil
	for _, link := range links {
		job.queriedPeers = append(job.queriedPeers, link.Peer)
		if !slices.Contains(drones, link.Peer.ID) {
			drones = append(drones, link.Peer.ID)
		}
	}
	r.sendQueries(job, drones)
}

// holdReport notes that a drone still has the job. The recovery ends at once if both of an accepted job's
// drones do, because a committed outcome would have released them. Only an answer to this incarnation
// shows that: any other report may be older than the drone's tombstone.
func (r *Requester) holdReport(job *openJob, drone mesh.NodeID, received *report, now time.Duration) {
	job.recordToken(received.token, now)
	if received.queriedBy == r.environment.Self.Incarnation && !slices.Contains(job.answeredDrones, drone) {
		job.answeredDrones = append(job.answeredDrones, drone)
	}
	if slices.Contains(job.answeredDrones, job.Drones[0]) && slices.Contains(job.answeredDrones, job.Drones[1]) {
		r.endRecovery(job, now)
	}
}

// endRecovery continues a job for which no drone has shown a tombstone.
func (r *Requester) endRecovery(job *openJob, now time.Duration) {
	if job.MayHaveBeenRefused() {
		r.writeOutcome(job, newOutcome(Refused, cmp.Or(job.Reason, ReasonUploadTimeout)), false)
		return
	}
	if job.State == Pending && job.input == nil && len(job.answeredDrones) == 0 {
		r.commitOutcome(job, newOutcome(Unknown, ReasonOutcomeUnknown))
		return
	}
	job.IsRecovering, job.published.IsRecovering = false, false
	job.phase, job.timerAt = phaseWaiting, now+r.getQueryTimeout(job)
	// An early end leaves the rest of the rounds to the drones, which may have a result on its way.
	job.resultDueAt = now + time.Duration(recoveryRounds-job.recoveryRoundCount)*recoveryInterval
	if r.sendQueries(job, job.answeredDrones) { // a fenced result needs further round trips
		job.resultDueAt = max(job.resultDueAt, now+regrantQueryCount*r.getQueryTimeout(job))
	}
	r.requestUpdate()
}
