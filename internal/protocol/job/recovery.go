package job

import (
	"cmp"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/ordered"
	"github.com/vuhara/swarmnet/internal/base/wire"
)

// A restarted handheld asks about its open jobs in rounds, recoveryInterval apart. A pause does not advance
// a count, unlike a timer.
const (
	recoveryInterval = 100 * time.Millisecond
	// recoveryRounds leaves 0.8 s of the 2 s of promise P4 to the start of the process and the outcome's sync.
	recoveryRounds = 12
	// maxRecoveryRounds applies to an accepted job for which no drone answers although the handheld has coverage.
	// Some drone has its input, its result or its tombstone, and one outcome (P2) outranks the time limit.
	maxRecoveryRounds = 100
	maxRecoveryTime   = maxRecoveryRounds * recoveryInterval
	// pendingRecoveryRounds applies to a pending allow_late job instead. No drone need know it, so every such job waits this long.
	pendingRecoveryRounds = 50
	// maxTombstoneRounds with coverage may pass without an announcement before a tombstone counts as lost.
	maxTombstoneRounds = 6 * maxRecoveryRounds
)

// recoveryProgress counts the rounds, which all recovering jobs share.
type recoveryProgress struct {
	dueAt              time.Duration
	count              int
	coveredCount       int         // of the rounds with coverage
	uninterruptedCount int         // since the last round without coverage
	queriedPeers       []mesh.Peer // the drones in range at the latest query
}

// isFloodDue selects the rounds that ask every drone. A node may start five floods at once, and then one a second.
func (p *recoveryProgress) isFloodDue() bool {
	if p.uninterruptedCount > maxRecoveryRounds {
		return p.uninterruptedCount%maxRecoveryRounds == 1
	}
	return p.uninterruptedCount%10 == 1 || p.uninterruptedCount == 3 || p.uninterruptedCount == 6
}

// recovery is the state of a job in phaseRecovering. A tombstone shows that the disk was rolled back, and
// decides the job. Without one, the restart counts as a crash, and the disk as current.
type recovery struct {
	answeredDrones []mesh.NodeID // those that still have the job, and so have no tombstone
	answeredAt     time.Duration // of the first of them
	announcedRound int           // recoveryProgress.coveredCount at the latest announcement of a tombstone
}

// MayHaveBeenRefused reports whether a client may have seen a refusal that a crash kept from the disk; see
// Ticket. Such a job is never accepted, and is final within 2 s of the restart. After a
// restore that may take longer, and the published status then no longer says so.
func (s *Status) MayHaveBeenRefused() bool {
	return s.IsRecovering && s.State == Pending && !s.AllowLate && !s.isRefusalPostponed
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

// advanceRecovery runs the round that is due.
func (r *Requester) advanceRecovery(now time.Duration) {
	rounds := &r.rounds
	if !r.isDue(rounds.dueAt, now) {
		return
	}
	var jobs []*openJob
	for _, job := range r.open.All() {
		switch {
		case job.phase != phaseRecovering || job.State.IsFinal():
		case r.isRecoveryOver(job, now):
			r.endRecovery(job, now)
		default:
			jobs = append(jobs, job)
			r.publishPostponedRefusal(job)
		}
	}
	if len(jobs) == 0 {
		r.saveDirectoryID()
		rounds.dueAt = mesh.Never
		return
	}
	rounds.count++
	rounds.dueAt = max(cmp.Or(rounds.dueAt, now)+recoveryInterval, now+recoveryInterval/2) // the lags of the rounds must not add up
	r.scheduleUpdate(rounds.dueAt)
	links := r.network.GetDroneLinks()
	if len(links) == 0 {
		rounds.uninterruptedCount, rounds.queriedPeers = 0, nil
		return
	}
	rounds.coveredCount++
	rounds.uninterruptedCount++
	if rounds.isFloodDue() {
		r.flooder.FloodDrones(mesh.ProtocolJob, mesh.ClassUrgent, encodeQuery(jobs))
	}
	if rounds.isFloodDue() || slices.ContainsFunc(links, func(link mesh.Link) bool { return !slices.Contains(rounds.queriedPeers, link.Peer) }) {
		r.sendRecoveryQueries(jobs, links)
	}
}

// isRecoveryOver reports whether job has waited long enough for a tombstone. A job that can still succeed waits
// for rounds with coverage.
func (r *Requester) isRecoveryOver(job *openJob, now time.Duration) bool {
	rounds, requiredCount := &r.rounds, recoveryRounds
	switch {
	case job.hasTombstone: // only that outcome is right
		return len(job.sources) == 0 && rounds.coveredCount-job.announcedRound >= maxTombstoneRounds
	case r.isRestored: // a drone that still has the job may have missed its receipt
		return rounds.uninterruptedCount >= recoveryRounds && rounds.coveredCount >= maxRecoveryRounds
	case job.State == Pending && job.AllowLate && len(job.answeredDrones) == 0:
		requiredCount = pendingRecoveryRounds
	case job.State != Accepted:
	case len(job.answeredDrones) == 0 && rounds.coveredCount > 0:
		requiredCount = maxRecoveryRounds
	case len(job.answeredDrones) > 0 && now-job.answeredAt < recoveryInterval: // the answers of other drones may follow
		return false
	}
	isDecisionDue := job.MayHaveBeenRefused() || !job.AllowLate && now-job.submittedAt >= job.Deadline
	return isDecisionDue && rounds.count >= requiredCount || rounds.uninterruptedCount >= recoveryRounds && rounds.coveredCount >= requiredCount
}

func encodeQuery(jobs []*openJob) wire.Buffer {
	message := wire.Buffer{typeQuery}
	for _, job := range jobs {
		message = job.ID.appendTo(message)
	}
	return message
}

// sendRecoveryQueries asks the jobs' drones and the drones in range, because a flood may be lost. It also asks
// those that have reported, because a report may have been under way since before the drone got its tombstone.
func (r *Requester) sendRecoveryQueries(jobs []*openJob, links []mesh.Link) {
	var jobsByDrone ordered.Map[mesh.NodeID, []*openJob]
	for _, job := range jobs {
		for _, drone := range job.involvedDrones {
			jobsByDrone.Set(drone, append(jobsByDrone.Get(drone), job))
		}
	}
	r.rounds.queriedPeers = nil
	for _, link := range links {
		r.rounds.queriedPeers = append(r.rounds.queriedPeers, link.Peer)
		jobsByDrone.Set(link.Peer.ID, jobs)
	}
	for drone, queried := range jobsByDrone.All() {
		r.sendMessage(drone, encodeQuery(queried))
	}
}

// handleTombstone adopts the outcome that a recovered job had before its disk was rolled back. If the drone
// has only announced it, the job takes no other until it is fetched.
func (r *Requester) handleTombstone(job *openJob, drone mesh.NodeID, reader *wire.Reader) {
	switch sizeBytes := reader.Size(); {
	case reader.More():
		if committed, isLate := readOutcome(reader), reader.Bool(); reader.Err() == nil {
			r.writeOutcome(job, committed, isLate)
		}
	case reader.Err() == nil:
		job.closeUploads()
		job.phase, job.announcedRound = phaseRecovering, r.rounds.coveredCount
		if !job.hasTombstone {
			job.hasTombstone = true
			r.writeRecord(job, nil) // another restart must not decide the job again
		}
		job.addSource(drone, sizeBytes)
		r.rounds.dueAt = min(r.rounds.dueAt, r.getNow()+recoveryInterval)
	}
}

// holdReport notes that a drone still has the job. The recovery ends at once if both of an accepted job's
// drones do, because a committed outcome would have released them. Only an answer to this incarnation
// shows that: any other report may be older than the drone's tombstone. After a restore, the job may have
// finished on other drones while both were out of reach.
func (r *Requester) holdReport(job *openJob, drone mesh.NodeID, received *report, now time.Duration) {
	job.recordToken(received.token, now)
	if received.queriedBy == r.environment.Self.Incarnation && !slices.Contains(job.answeredDrones, drone) {
		job.answeredDrones, job.answeredAt = append(job.answeredDrones, drone), cmp.Or(job.answeredAt, now)
	}
	if !job.hasTombstone && !r.isRestored && slices.Contains(job.answeredDrones, job.Drones[0]) && slices.Contains(job.answeredDrones, job.Drones[1]) {
		r.endRecovery(job, now)
	}
}

// endRecovery continues a job for which no drone has sent a tombstone.
func (r *Requester) endRecovery(job *openJob, now time.Duration) {
	if job.hasTombstone {
		lost := newOutcome(Unknown, ReasonOutcomeUnknown)
		lost.detail = "the handheld's restored disk lacks the job's outcome, and the drones that have it no longer answer"
		r.writeOutcome(job, lost, false)
		return
	}
	if job.MayHaveBeenRefused() {
		r.writeOutcome(job, newOutcome(Refused, cmp.Or(job.Reason, ReasonUploadTimeout)), false)
		return
	}
	if job.State == Pending && job.input == nil && len(job.answeredDrones) == 0 {
		r.commitOutcome(job, newOutcome(Unknown, ReasonOutcomeUnknown))
		return
	}
	job.IsRecovering, job.published.IsRecovering = false, false
	job.mayKindExist, job.kindDoubtedAt = true, now
	job.phase, job.timerAt = phaseWaiting, now+r.getQueryTimeout(job)
	if len(job.answeredDrones) == 0 && job.input != nil {
		job.phase, job.timerAt, job.roundCount = phaseBackoff, now, 1 // a placement then returns its retry token
	}
	// An early end leaves the rest of the rounds to the drones, which may have a result on its way.
	job.resultDueAt = max(job.resultDueAt, now+time.Duration(recoveryRounds-r.rounds.count)*recoveryInterval)
	if r.sendQueries(job, job.answeredDrones) { // a fenced result needs further round trips
		job.resultDueAt = max(job.resultDueAt, now+regrantQueryCount*r.getQueryTimeout(job))
	}
	r.requestUpdate()
}
