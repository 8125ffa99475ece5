package job

import (
	"cmp"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/audit"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/ordered"
	"github.com/vuhara/swarmnet/internal/protocol/custody"
)

// role is a drone's part in a job. The transitions have the names of model/job.pml:
//
//	standby → holder         takeOver, or adoptToken with a token that names this drone
//	holder → standby         handOver, or adoptToken with a token that names another drone
//	any → finished           finishExecution, or handleCopy with the partner's result
type role uint8

const (
	roleStandby  role = iota // watches the holder, and may execute one part for it
	roleHolder               // executes the job under a lease
	roleFinished             // has a result and awaits the receipt
)

// task is a drone's state of one job. Only the custody copy is durable; a restarted drone relearns the token.
type task struct {
	id ID
	specification
	copy     *custody.Copy
	role     role
	token    token
	storedOn [2]mesh.NodeID
	result   *result

	createdAt         time.Duration
	dueAt             time.Duration
	readyAt           time.Duration // when the input arrived or is planned to
	airtime           time.Duration // the planned upload without its waits
	missingBytes      int           // of the input, since progressAt
	progressAt        time.Duration
	transferredAt     time.Duration // the start of the latest further attempt, or when the input was last seen on its way to a partner
	isContended       bool          // another job is uploading nearby
	plannedStorage    time.Duration // from createdAt to two synced copies
	expectedSyncDelay time.Duration // at createdAt
	plannedPartner    mesh.NodeID   // the partner that plannedStorage applies to, or zero once custody has replaced it

	silentPartners []mesh.NodeID // see replaceSilentPartner
	hasResigned    bool          // see shouldResign
	// precedesAcceptance is set only if the requester cannot have accepted the job before createdAt.
	precedesAcceptance bool

	lease
	computation
	moveState
	storageWatch

	reportAt           time.Duration
	reportDelay        time.Duration
	isReportRepeated   bool
	isBlockageReported bool
	queriedBy          mesh.Incarnation // of the restarted requester at its latest query, or zero
}

func (t *task) isStored() bool { return t.storedOn[0] != 0 }

// isRunnable reports whether an execution could still be of use.
func (t *task) isRunnable(now time.Duration) bool {
	return t.role != roleFinished && (t.allowsLate || now < t.dueAt)
}

// sampleInflow notes whether more of the input has arrived.
func (t *task) sampleInflow(now time.Duration) {
	missingBytes := t.copy.GetMissingBytes()
	if missingBytes != t.missingBytes {
		t.missingBytes, t.progressAt = missingBytes, now
	}
}

// planInput records that the input should be complete after ready. It first waits for other transfers, which
// says nothing about its rate, and then takes airtime.
func (t *task) planInput(ready, airtime time.Duration) {
	t.readyAt, t.airtime = t.createdAt+ready, min(ready, cmp.Or(airtime, ready))
}

// predictInput returns the time until the input is complete, and the share of it that has arrived. It
// trusts the plan until the upload's own rate is known.
func (t *task) predictInput(now time.Duration) (ready time.Duration, arrivedShare float64) {
	if t.copy.IsComplete() {
		return 0, 1
	}
	missingShare := min(1, float64(t.copy.GetMissingBytes())/float64(t.sizeBytes))
	elapsed := now - (t.readyAt - t.airtime)
	if elapsed <= t.airtime/2 {
		planned := min(t.readyAt-now, scaleDuration(t.readyAt-t.createdAt, missingShare))
		return max(planned, scaleDuration(t.airtime, missingShare)), 1 - missingShare
	}
	const minInputPause = 500 * time.Millisecond
	ready = t.extrapolateInput(now)
	// A wait for other streams says nothing about the link, so it is bounded by the time that has passed.
	unqueued, age := scaleDuration(t.airtime, missingShare), now-t.createdAt
	switch {
	case t.isContended:
		ready = min(ready, unqueued+2*age)
	case now-t.progressAt > minInputPause:
		ready = min(ready, unqueued+age)
	}
	return ready, 1 - missingShare
}

// extrapolateInput returns the time until the input is complete at the rate that it has had since its planned start.
func (t *task) extrapolateInput(now time.Duration) time.Duration {
	const minArrivedShare = 0.05
	missingShare := min(1, float64(t.copy.GetMissingBytes())/float64(t.sizeBytes))
	return scaleDuration(now-(t.readyAt-t.airtime), missingShare/max(1-missingShare, minArrivedShare))
}

// isInputTooSlow reports whether this drone's copy is overdue, and would miss the job's deadline at its measured rate.
func (t *task) isInputTooSlow(now time.Duration) bool {
	return !t.allowsLate && !t.copy.IsComplete() && now > t.readyAt-t.airtime/2 && now+t.extrapolateInput(now)+t.whole.Tail > t.dueAt
}

// taskTable holds a drone's tasks. It is the state that the parts of a Worker share.
type taskTable struct {
	port
	config   WorkerConfig
	self     mesh.NodeID
	tasks    ordered.Map[ID, *task]
	contacts ordered.Map[mesh.NodeID, contact] // by requester
	stallState
	kindState
	coreCount int // of the Runner
	// utilization is the recent share of time that the drone's cores spent executing jobs.
	utilization float64
	stretch     stretchMeter
	queue       []*task // the unfinished tasks in ascending rank; a change replaces the slice, so iteration is safe
	open        []*task // those with an execution
}

// findRankIndex returns the number of queued tasks whose rank is below rank.
func (d *taskTable) findRankIndex(rank int64) int {
	index, _ := slices.BinarySearchFunc(d.queue, rank, func(other *task, rank int64) int { return cmp.Compare(other.rank, rank) })
	return index
}

// enqueueTask inserts t after the tasks of the same rank, and makes its rank unique.
func (d *taskTable) enqueueTask(t *task) {
	index := d.findRankIndex(t.rank)
	for ; index < len(d.queue) && d.queue[index].rank == t.rank; index++ {
		t.rank++
	}
	d.queue = slices.Concat(d.queue[:index], []*task{t}, d.queue[index:])
}

func (d *taskTable) dequeueTask(t *task) {
	if index := slices.Index(d.queue, t); index >= 0 {
		d.queue = slices.Concat(d.queue[:index], d.queue[index+1:])
	}
}

func (d *taskTable) recordEvent(t *task, event audit.Event) {
	if d.environment.Audit != nil {
		event.Item, event.Token = t.copy.ID, t.token.String()
		d.environment.Record(event)
	}
}

// isIsolated reports whether no drone has been heard lately.
func (d *taskTable) isIsolated() bool {
	return !slices.ContainsFunc(d.network.GetDroneLinks(), func(link mesh.Link) bool {
		return link.IsBusy || link.Silence < max(d.getProfile(link.Peer.ID).maxBeaconSilence, link.Timeout)
	})
}
