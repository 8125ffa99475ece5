package job

import (
	"cmp"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/ordered"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/store"
)

// A handheld cannot tell its own disk from an older image of it, on which a job that has an outcome is open again.
// So after every start it asks the drones, and silence never ends an accepted job, and gives a pending one no outcome but Unknown.
// It asks in rounds, recoveryInterval apart. A pause does not advance a count, unlike a timer.
const (
	recoveryInterval = 100 * time.Millisecond
	// minRecoveryRounds let a tombstone overtake the answer of a drone that has missed its receipt. They leave
	// 1.2 s of the 2 s of promise P4 to the start of the process and the outcome's sync.
	minRecoveryRounds = 8
	// maxNeighborRounds is how long a refusal waits for a drone in range that gives no answer, as while it cannot read its tombstones.
	// They include the fourth flood, and still fit the 2 s.
	maxNeighborRounds = 15
	// unsentSyncAllowance is SyncAllowance for the refusal of a job that never left the handheld. The start has had the rest.
	unsentSyncAllowance = 40 * time.Millisecond
	// searchRounds follow a handheld's search for a drone before any decision, because a tombstone in reach must arrive
	// first. They include four floods, which cross a shared mesh more slowly.
	searchRounds = 15
	// requeueRounds with coverage precede the next placement of a pending allow_late job. No drone need know it,
	// so every such job waits this long.
	requeueRounds = 50
	// maxSilentRounds with coverage end a job for which no drone answers.
	maxSilentRounds = 600
	// slowFloodRounds is the period of the floods once that many rounds have passed.
	slowFloodRounds = 100
)

// restoreKey holds the store's restore ID once the jobs that were open at that restore need their tombstones.
const restoreKey = "job-restore"

// recoveryProgress counts the rounds, which all recovering jobs share.
type recoveryProgress struct {
	dueAt              time.Duration
	count              int
	coveredCount       int         // of the rounds with coverage
	uninterruptedCount int         // since the last round without coverage
	searchEndCount     int         // searchRounds after the latest round of a search
	queriedPeers       []mesh.Peer // the drones in range at the latest query
}

// isFloodDue selects the rounds that ask every drone. A node may start five floods at once, and then one a second.
func (p *recoveryProgress) isFloodDue() bool {
	if p.uninterruptedCount > slowFloodRounds {
		return p.uninterruptedCount%slowFloodRounds == 1
	}
	return p.uninterruptedCount%10 == 1 || p.uninterruptedCount == 3 || p.uninterruptedCount == 6
}

// recovery is the state of a job in phaseRecovering.
type recovery struct {
	answeredDrones []mesh.NodeID // those that still have the job, and so have no tombstone
	denyingDrones  []mesh.NodeID // those that have neither the job nor its tombstone
	answeredRound  int           // recoveryProgress.count at the first report of answeredDrones
	announcedRound int           // recoveryProgress.coveredCount at the latest announcement of a tombstone
	// Each further start would refuse a job that was never sent in the same way, so clients need not wait for that sync.
	showRefusalAt  time.Duration // zero for any other job
	isRefusalShown bool
}

func (r *recovery) awaitsAnswer(drone mesh.Peer) bool {
	return !slices.Contains(r.answeredDrones, drone.ID) && !slices.Contains(r.denyingDrones, drone.ID)
}

// showUnsyncedRefusal applies showRefusalAt.
func (r *Requester) showUnsyncedRefusal(job *openJob, now time.Duration) {
	if job.showRefusalAt != 0 && !job.isRefusalShown && r.isDue(job.showRefusalAt, now) {
		job.isRefusalShown = true
		r.notifyDelay(job.ID)
	}
}

// getVisibleStatus returns the job as clients see it.
func (job *openJob) getVisibleStatus() Status {
	if job.isRefusalShown {
		return job.Status
	}
	return job.published
}

// MayHaveBeenRefused reports whether a client may have seen a refusal that a crash kept from the disk; see
// Ticket. Such a job is never accepted. If the first rounds do not end it, the published status no longer says so.
func (s *Status) MayHaveBeenRefused() bool {
	return s.IsRecovering && s.State == Pending && !s.AllowLate && !s.isRefusalPostponed
}

// applyRestore follows recoverLedger. A backup may lack the outcome of any job that is open in it.
//
// A camera's jobs continue as after a crash. Nobody would submit their images again, and a second scan gives the same result.
func (l *ledger) applyRestore() {
	acknowledgement, isPending := store.FindPendingRestore(l.store, restoreKey)
	if !isPending || l.environment.Self.ID.IsCamera() {
		return
	}
	operations := []store.Operation{acknowledgement}
	for _, job := range l.open.All() {
		job.needsTombstone = true
		operations = append(operations, job.getOperations(true)...)
	}
	l.store.Write(nil, operations...) // until this is synced, each start repeats it
}

// advanceRecovery runs the round that is due.
func (r *Requester) advanceRecovery(now time.Duration) {
	rounds := &r.rounds
	if !r.isDue(rounds.dueAt, now) {
		return
	}
	var jobs []*openJob
	for _, job := range r.open.All() {
		if job.phase == phaseRecovering && !job.State.IsFinal() && !r.tryEndRecovery(job, now) {
			jobs = append(jobs, job)
		}
	}
	if len(jobs) == 0 {
		rounds.dueAt = mesh.Never
		return
	}
	rounds.count++
	rounds.dueAt = max(cmp.Or(rounds.dueAt, now)+recoveryInterval, now+recoveryInterval/2) // the lags of the rounds must not add up
	r.scheduleUpdate(rounds.dueAt)
	if r.flooder.IsSearching() {
		rounds.searchEndCount = rounds.count + searchRounds
	}
	links := r.network.GetDroneLinks()
	if len(links) == 0 {
		rounds.uninterruptedCount, rounds.queriedPeers = 0, nil
		return
	}
	rounds.coveredCount++
	rounds.uninterruptedCount++
	if rounds.isFloodDue() {
		r.flooder.FloodDrones(mesh.ProtocolJob, mesh.ClassUrgent, encodeQuery(typeQuery, jobs))
	}
	if rounds.isFloodDue() || slices.ContainsFunc(links, func(link mesh.Link) bool { return !slices.Contains(rounds.queriedPeers, link.Peer) }) {
		r.sendRecoveryQueries(jobs, links)
	}
}

// tryEndRecovery applies the answers that job has had, none of which was its tombstone, and reports whether they suffice.
func (r *Requester) tryEndRecovery(job *openJob, now time.Duration) bool {
	rounds := &r.rounds
	isOnNoDrone := job.State == Pending && r.areDronesWithoutJob(job, job.involvedDrones...)
	isHeld := len(job.answeredDrones) > 0 && rounds.count > job.answeredRound+1 // the answers of other drones may follow
	hasAskedAll := rounds.uninterruptedCount >= minRecoveryRounds
	isSilent := hasAskedAll && len(job.sources) == 0 && rounds.coveredCount-job.announcedRound >= maxSilentRounds
	switch {
	case rounds.count < minRecoveryRounds:
		return false
	case rounds.count < rounds.searchEndCount:
		r.postponeRefusal(job)
		return false
	case job.needsTombstone:
		if !isSilent {
			r.postponeRefusal(job)
			return false
		}
		r.endAsUnknown(job, "the handheld's disk is from a backup, and no drone in reach has sent the job's outcome")
	case job.MayHaveBeenRefused() && (isHeld || isOnNoDrone):
		if rounds.count < maxNeighborRounds && slices.ContainsFunc(rounds.queriedPeers, job.awaitsAnswer) {
			return false
		}
		r.writeOutcome(job, newOutcome(Refused, ReasonRestarted), job.isLate(now))
		if len(job.involvedDrones) == 0 {
			job.showRefusalAt = now + unsentSyncAllowance
		}
	case isHeld && hasAskedAll:
		r.resumeJob(job, now)
	case job.input != nil && (isSilent || job.State == Pending && hasAskedAll && rounds.coveredCount >= requeueRounds):
		r.resumeJob(job, now) // the drones decide it, and one with its tombstone refuses the start
	case isSilent && job.State == Accepted && !job.AllowLate && r.isRevoked(job.Drones[0]) && r.isRevoked(job.Drones[1]):
		r.resumeJob(job, now) // it fails at its deadline, unless custody has moved it to other drones
	case isSilent && (job.State == Pending || r.areDronesWithoutJob(job, job.Drones[:]...) && (job.AllowLate || now >= job.latestSubmissionAt+job.Deadline)):
		r.endAsUnknown(job, "the handheld has restarted without the job's input, and no drone in reach answers for the job")
	default:
		r.postponeRefusal(job)
		return false
	}
	return true
}

// areDronesWithoutJob reports whether each of drones has denied job or is revoked. A silent one may be in another partition.
func (r *Requester) areDronesWithoutJob(job *openJob, drones ...mesh.NodeID) bool {
	return !slices.ContainsFunc(drones, func(drone mesh.NodeID) bool { return !slices.Contains(job.denyingDrones, drone) && !r.isRevoked(drone) })
}

func (r *Requester) endAsUnknown(job *openJob, detail string) {
	r.writeOutcome(job, outcome{state: Unknown, reason: ReasonOutcomeUnknown, detail: detail}, job.isLate(r.getNow()))
}

// postponeRefusal releases the clients that wait for the refusal of job.
func (r *Requester) postponeRefusal(job *openJob) {
	if job.published.MayHaveBeenRefused() {
		job.published.isRefusalPostponed = true
		r.notifyDelay(job.ID)
	}
}

func encodeQuery(messageType byte, jobs []*openJob) wire.Buffer {
	message := wire.Buffer{messageType}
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
		r.sendMessage(drone, encodeQuery(typeRecoveryQuery, queried))
	}
}

// handleDenial takes a drone's list of the jobs that it does not know, which begins with id.
func (r *Requester) handleDenial(drone mesh.NodeID, id ID, reader *wire.Reader) {
	if mesh.Incarnation(reader.Fixed64()) != r.environment.Self.Incarnation { // an answer to an earlier start may be older than a tombstone
		return
	}
	for ; reader.Err() == nil; id = readID(reader) {
		if job := r.open.Get(id); job != nil && !slices.Contains(job.denyingDrones, drone) {
			job.denyingDrones = append(job.denyingDrones, drone)
		}
		if !reader.More() {
			return
		}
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
		if !job.needsTombstone {
			job.needsTombstone = true
			r.writeRecord(job, nil) // another restart must not decide the job again
		}
		job.addSource(drone, sizeBytes)
		r.rounds.dueAt = min(r.rounds.dueAt, r.getNow()+recoveryInterval)
	}
}

// holdReport notes that a drone still has the job. The recovery ends at once if both of an accepted job's
// drones do, because a committed outcome would have released them. Only an answer to this incarnation
// shows that: any other report may be older than the drone's tombstone.
func (r *Requester) holdReport(job *openJob, drone mesh.NodeID, received *report, now time.Duration) {
	job.recordToken(received.token, now)
	if received.queriedBy == r.environment.Self.Incarnation && !slices.Contains(job.answeredDrones, drone) {
		if len(job.answeredDrones) == 0 {
			job.answeredRound = r.rounds.count
		}
		job.answeredDrones = append(job.answeredDrones, drone)
	}
	if !job.needsTombstone && slices.Contains(job.answeredDrones, job.Drones[0]) && slices.Contains(job.answeredDrones, job.Drones[1]) {
		r.resumeJob(job, now)
	}
}

// resumeJob ends the recovery of a job that a drone still has, or that can be placed again.
func (r *Requester) resumeJob(job *openJob, now time.Duration) {
	job.IsRecovering, job.published.IsRecovering = false, false
	job.mayKindExist, job.kindDoubtedAt = true, now
	job.phase, job.timerAt = phaseWaiting, now+r.getQueryTimeout(job)
	if len(job.answeredDrones) == 0 && job.input != nil {
		job.phase, job.timerAt, job.roundCount = phaseBackoff, now, 1 // a placement then returns its retry token
	}
	// An early end leaves the rest of the rounds to the drones, which may have a result on its way.
	job.resultDueAt = max(job.resultDueAt, now+time.Duration(minRecoveryRounds-r.rounds.count)*recoveryInterval)
	if r.sendQueries(job, job.answeredDrones) { // a fenced result needs further round trips
		job.resultDueAt = max(job.resultDueAt, now+regrantQueryCount*r.getQueryTimeout(job))
	}
	r.requestUpdate()
}
