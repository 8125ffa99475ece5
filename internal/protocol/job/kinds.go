package job

import (
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/ordered"
	"github.com/vuhara/swarmnet/internal/base/wire"
)

// A beacon has room only for the digest of a drone's kind list. A neighbor asks for the list of a digest that it
// does not know, so it never takes one kind for another.
const (
	maxKindLists       = 256
	kindsQueryInterval = 100 * time.Millisecond
	// minMoveDelay and maxMoveDelay bound the time between two moves of a job whose drones both lack its kind.
	minMoveDelay, maxMoveDelay = 500 * time.Millisecond, 30 * time.Second
)

// kindList holds the kinds that a drone is configured with.
type kindList map[string]kindStatus

// kindStatus holds the results of offersKind and isKindFailing, and those fields of the drone's kindState.
type kindStatus struct {
	isOffered, isFailing, isExcluded bool
	buildID                          uint64
}

// kindState is what a drone knows of its own kinds and of its neighbors'.
type kindState struct {
	kindLists      ordered.Map[uint64, kindList] // by digest
	kindsQueryAt   time.Duration
	suspendedUntil map[string]time.Duration // by kind; see ErrExecutorUnavailable
	retryTimes     map[string]time.Duration // by kind: kindSuspension after the latest such error
	failureCounts  map[string]int           // by kind: executions that ended with that error since the last success, while the fault lasts
	isExcluded     bool                     // this drone has proved faulty; see verifier
	buildID        uint64                   // see VerifiableRunner; zero for another Runner
}

// moveState paces the moves of one job; see moveToDroneWithKind.
type moveState struct {
	moveAt    time.Duration
	moveCount int
}

// offersKind reports whether this drone can execute kind at present.
func (d *taskTable) offersKind(kind string) bool {
	_, isSuspended := d.suspendedUntil[kind]
	return !d.isStalled && !d.isExcluded && !isSuspended && slices.Contains(d.config.Runner.GetKinds(), kind)
}

// isKindFailing reports whether the latest executions of kind have all failed in a way that may be due to this
// drone or to their inputs. Plans then prefer other drones.
func (d *taskTable) isKindFailing(kind string) bool { return d.failureCounts[kind] >= maxFailureCount }

// canExecute reports whether this drone can execute t at present.
func (d *taskTable) canExecute(t *task) bool {
	return d.offersKind(t.kind) && (t.suspendedUntil == 0 || d.isDue(t.suspendedUntil, d.getNow())) && !d.isPostponed(t)
}

// isPostponed reports whether t waits for the next counted try of its failing kind. Unless a neighbor could take t
// instead, it first gets one early try, because the inputs of other jobs may have caused the failures.
func (d *taskTable) isPostponed(t *task) bool {
	return d.isTryEarly(t) && (t.hasFailedEarlyTry || slices.ContainsFunc(d.network.GetDroneLinks(), func(link mesh.Link) bool {
		advertised, _ := decodeLoad(link.Status)
		return d.getMoveRefusal(&advertised, t.kind) == ""
	}))
}

// updateDeferral keeps a postponed job that may be late in tierDeferred for as long as its kind is failing. Its
// work would otherwise count as a queue ahead of new jobs, and cause their refusal on an idle drone.
func (d *taskTable) updateDeferral(t *task, now time.Duration) {
	shouldDefer := t.role == roleHolder && t.allowsLate && !t.isDeferred() && d.isPostponed(t)
	if shouldDefer || t.isDeferredByFault && !d.isKindFailing(t.kind) {
		t.isDeferredByFault = shouldDefer
		d.assignRank(t, now)
	}
}

// isTryEarly reports whether t can wait for the next counted try of its failing kind, which is not yet due. A lack of
// space in an early try counts as no crash, so that a short fault of the drone does not use up the tries of a whole queue.
func (d *taskTable) isTryEarly(t *task) bool {
	retryAt := d.retryTimes[t.kind]
	return d.isKindFailing(t.kind) && (t.allowsLate || t.dueAt-retryAt > kindSuspension+t.whole.Total) && !d.isDue(retryAt, d.getNow())
}

func (d *taskTable) appendKindList(buffer wire.Buffer) wire.Buffer {
	for _, kind := range d.config.Runner.GetKinds() {
		buffer = buffer.Text(kind).Bool(d.offersKind(kind)).Bool(d.isKindFailing(kind)).Bool(d.isExcluded).Fixed64(d.buildID)
	}
	return buffer
}

// addKindList remembers the output of appendKindList, and returns its digest.
func (d *taskTable) addKindList(encoded []byte) uint64 {
	digest := ComputeDigest(encoded)
	if !d.kindLists.Has(digest) {
		list := kindList{}
		for reader := wire.NewReader(encoded); reader.More(); {
			kind := reader.Text()
			list[kind] = kindStatus{reader.Bool(), reader.Bool(), reader.Bool(), reader.Fixed64()}
		}
		d.kindLists.Set(digest, list)
		d.kindLists.Trim(maxKindLists, nil)
	}
	return digest
}

// requestKindLists asks the neighbors whose digests are unknown.
func (d *taskTable) requestKindLists(now time.Duration) {
	if now < d.kindsQueryAt {
		return
	}
	d.kindsQueryAt = now + kindsQueryInterval
	for _, link := range d.network.GetDroneLinks() {
		if advertised, isValid := decodeLoad(link.Status); isValid && !d.kindLists.Has(advertised.kindsDigest) {
			d.sendControlMessage(link.Peer.ID, d.scratch[:0].Byte(typeKindsQuery), false)
		}
	}
}

// getKindStatus returns what a neighbor advertises about kind.
func (d *taskTable) getKindStatus(drone mesh.NodeID, kind string) (status kindStatus, isKnown bool) {
	status, isKnown = d.kindLists.Get(d.getLoad(drone).kindsDigest)[kind]
	return status, isKnown
}

// getKindRefusal returns why a drone with that load cannot be the holder of a job of kind, or "".
func (d *taskTable) getKindRefusal(drone *load, kind string) Reason {
	list := d.kindLists.Get(drone.kindsDigest)
	switch status, isConfigured := list[kind]; {
	case status.isOffered:
		return ""
	case isConfigured:
		return ReasonOverloaded
	case list == nil:
		return ReasonNoStandby
	}
	return ReasonUnknownKind
}

// getMoveRefusal is getKindRefusal, except that a failing kind counts as suspended.
func (d *taskTable) getMoveRefusal(drone *load, kind string) Reason {
	if d.kindLists.Get(drone.kindsDigest)[kind].isFailing {
		return ReasonOverloaded
	}
	return d.getKindRefusal(drone, kind)
}

// moveToDroneWithKind pairs with a neighbor that offers t's kind if neither of t's two drones does. Custody
// chooses partners without regard to kinds, and the requester may be away or no longer have the input.
func (d *taskTable) moveToDroneWithKind(t *task, now time.Duration) {
	if d.canExecute(t) || !t.isRunnable(now) || t.copy.Revision > 0 || !t.copy.IsConfirmed() {
		return
	}
	// A partner that executes the job renews its lease.
	partner, silence := d.getLoad(t.copy.GetPartner()), 2*nonPartnerTimeout
	if refusal := d.getMoveRefusal(&partner, t.kind); refusal == ReasonUnknownKind || refusal == ReasonOverloaded {
		silence = minMoveDelay
	} else if refusal == "" {
		d.scheduleUpdate(now + minMoveDelay) // its kinds may change
		return
	}
	if !d.isDue(max(t.partnerHeardAt+silence, t.moveAt), now) {
		return
	}
	t.moveAt = now + minMoveDelay
	best, bestSurvival := mesh.NodeID(0), 0.0
	for _, link := range d.network.GetDroneLinks() {
		advertised, _ := decodeLoad(link.Status)
		if link.IsSuspect || advertised.freeBytes < t.sizeBytes || d.getMoveRefusal(&advertised, t.kind) != "" {
			continue
		}
		if survival := d.network.PredictSurvival(link.Peer.ID, maxHorizon); best == 0 || survival > bestSurvival {
			best, bestSurvival = link.Peer.ID, survival
		}
	}
	if best != 0 {
		t.moveCount++
		t.moveAt = now + d.environment.ComputeBackoff(minMoveDelay, t.moveCount, maxMoveDelay)
		d.countEvent("job_moves_for_kind")
		d.config.Custody.ReplacePartner(t.copy.ID, best)
	}
	d.scheduleUpdate(t.moveAt)
}
