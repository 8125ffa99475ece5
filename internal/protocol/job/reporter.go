package job

import (
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

const (
	// idleReportDelay is the first wait of a task with no result. Its reports collect the receipt of a
	// job that was decided without this drone.
	idleReportDelay = 2 * time.Second
	maxReportDelay  = 4 * time.Second
	// maxSyncOverrun is how much longer than expected a sync may take before the job is placed elsewhere.
	maxSyncOverrun = 250 * time.Millisecond
)

// reporter tells requesters the state of their jobs.
type reporter struct {
	*taskTable
}

func (t *task) scheduleReport(now, delay time.Duration) { t.reportAt, t.reportDelay = now+delay, delay }

// canFinish reports whether the requester should keep waiting for this drone. A result counts only once
// the input is on two drones, which takes a neighbor that accepts it.
func (r *reporter) canFinish(t *task) bool {
	if t.role != roleFinished && (!t.copy.IsComplete() || !r.canExecute(t) || r.isBlocked(t, r.getNow())) {
		return false
	}
	return t.isStored() || !r.isIsolated() && r.isSecondCopyExpected(t)
}

// isBlocked reports whether t is predicted to miss its deadline, and on each core of this drone, another job's uninterruptible
// execution alone takes too long for it. If both of its drones say so, the requester offers the job to others.
func (r *reporter) isBlocked(t *task, now time.Duration) bool {
	if t.allowsLate || !t.isStored() || !t.isRunnable(now) || t.runsFirst() {
		return false
	}
	blockedCount := 0
	for _, other := range r.open {
		if other.runsFirst() && now+other.execution.GetRemaining()+t.whole.Total > t.dueAt {
			blockedCount++
		}
	}
	return blockedCount >= r.coreCount && now+r.predictResult(t, now) > t.dueAt
}

// reportBlockage sends one report when t becomes blocked on its holder, because the next query may come too late.
func (r *reporter) reportBlockage(t *task, now time.Duration) {
	if t.role == roleHolder && !t.isBlockageReported && r.isBlocked(t, now) {
		t.isBlockageReported = true
		r.sendReport(t)
	}
}

// isSecondCopyExpected reports whether t's input has lately been on its way to this drone or to a partner.
func (r *reporter) isSecondCopyExpected(t *task) bool {
	now, partner := r.getNow(), t.copy.GetPartner()
	if r.config.Transfers.GetPendingBytes(func(peer mesh.NodeID) bool { return peer == partner }) > 0 {
		t.transferredAt = now
	}
	return now-max(t.readyAt, t.transferredAt) < max(maxStorageDelay, t.plannedStorage)+2*r.getSyncDelay(t)
}

// getSyncDelay returns the expected sync time of the slower of t's two drones.
func (r *reporter) getSyncDelay(t *task) time.Duration {
	link, _ := r.network.GetLink(t.copy.GetPartner())
	partner, _ := decodeLoad(link.Status)
	return max(partner.syncDelay, r.config.Store.GetSyncDelay())
}

// isSyncHung reports whether the sync delay has grown for most of t's lifetime. During a stall that delay is the
// stall's age, and so is t.expectedSyncDelay. The delay of a disk that is only slow stays level.
func (r *reporter) isSyncHung(t *task, now time.Duration) bool {
	return r.getSyncDelay(t)-t.expectedSyncDelay > (now-t.createdAt)/2
}

// predictResult returns the time until the job's result as far as this drone can tell.
func (r *reporter) predictResult(t *task, now time.Duration) time.Duration {
	ready, _ := t.predictInput(now)
	if t.role == roleHolder {
		ahead := r.getScheduleBefore(t, now)
		return max(ahead.predictFinish(t, t.getAssignedWork(), now), t.predictStandbyPart(ahead, now), ready)
	}
	return max(time.Millisecond, ready, t.holderFinishAt-now)
}

// sendReport only announces a large result to a restarted requester; see fetchResults.
func (r *reporter) sendReport(t *task) {
	r.sendReportWithin(t, getUnrequestedBytes(t.queriedBy != 0), mesh.ClassUrgent)
}

// reportStorage reports that both drones have synced t's input. That is not urgent unless the link's hold might
// keep the report until the job is refused.
func (r *reporter) reportStorage(t *task) {
	if r.reportsThroughPartner(t) {
		return // the partner reports that itself
	}
	class, next := mesh.ClassUrgent, t.id.Requester.ID
	if _, isLinked := r.network.GetLink(next); !isLinked {
		next = t.copy.GetPartner()
	}
	if link, _ := r.network.GetLink(next); t.createdAt+t.uploadWithin-r.getNow() > RefusalTimeout/2+link.Hold {
		class = r.getProfile(t.id.Requester.ID).deferrableClass
	}
	r.sendReportWithin(t, getUnrequestedBytes(t.queriedBy != 0), class)
}

// getUnrequestedBytes returns the size of the largest result or tombstone that a requester gets without a fetch.
func getUnrequestedBytes(hasRestarted bool) int {
	if hasRestarted {
		return maxUnrequestedBytes
	}
	return mesh.MaxPayloadBytes
}

// sendReportWithin sends a report that leaves out a result of more than maxResultBytes.
func (r *reporter) sendReportWithin(t *task, maxResultBytes int, class mesh.Class) {
	now, maxSyncDelay := r.getNow(), 2*t.expectedSyncDelay+maxSyncOverrun
	t.scheduleReport(now, min(t.reportDelay*3/2, max(maxReportDelay, t.reportDelay)))
	r.scheduleUpdate(t.reportAt)
	sent := report{
		token: t.token, canFinish: r.canFinish(t), requestsLease: r.needsLease(t, now), sentAt: now,
		isStalled: !t.isStored() && r.getSyncDelay(t) > maxSyncDelay,
		storedOn:  t.storedOn, finish: r.predictResult(t, now), crashCount: t.crashCount, queriedBy: t.queriedBy,
		hasThirdCopy:      t.copy.GetHolderCount() == 3,
		isHolderElsewhere: t.role == roleStandby && t.token.drone != t.copy.GetPartner(),
		isArriving:        !t.copy.IsComplete() && !t.isInputTooSlow(now) || t.copy.IsComplete() && !t.isStored() && now-t.readyAt < maxSyncDelay && !r.isSyncHung(t, now),
	}
	if t.result != nil {
		sent.resultBytes = 1 + len(t.result.output) + len(t.result.detail)
	}
	if t.isStored() {
		sent.finish = scaleDuration(sent.finish, r.stretch.getStretch())
		if sent.resultBytes <= maxResultBytes {
			sent.result = t.result
		}
	} else if partner, isLinked := r.network.GetLink(t.copy.GetPartner()); !isLinked || partner.Silence > r.getProfile(partner.Peer.ID).maxPartnerSilence {
		sent.finish = 0 // the confirmation of the second copy may take any time
	} else { // copies that were planned at the same moment may share the link
		pendingBytes := r.config.Transfers.GetPendingBytes(func(peer mesh.NodeID) bool { return peer == partner.Peer.ID })
		sent.finish = max(sent.finish, partner.GetAirtime(pendingBytes))
	}
	if r.reportsThroughPartner(t) {
		r.sendInClass(t.copy.GetPartner(), class, sent.appendTo(r.beginMessage(typeRelayedReport, t.id).Node(r.self)))
	} else {
		r.sendInClass(t.id.Requester.ID, class, sent.appendTo(r.beginMessage(typeReport, t.id)))
	}
}

// publishResult sends the result to the requester. The input must be confirmed on two drones first (promise P1).
func (r *reporter) publishResult(t *task) {
	t.result.drones, t.reportDelay = t.storedOn, r.getTimeout(t.id.Requester.ID)+r.getProfile(t.id.Requester.ID).maxHold
	r.sendReportWithin(t, mesh.MaxPayloadBytes, mesh.ClassUrgent)
}

// adoptAcceptance takes the requester's word that the input has been on the two drones of pair, unless that is
// zero. A drone forgets that in a restart, and may then have no neighbor to confirm it again.
func (t *task) adoptAcceptance(pair [2]mesh.NodeID) {
	if t.isStored() || pair[0] == 0 {
		return
	}
	t.storedOn = pair
	if t.result != nil {
		t.result.drones = pair
	}
}

// repeatReport asks for the receipt again. A result that has none yet replaces the input in custody, so
// that it survives this drone; most results are committed before that is worth two more syncs.
func (r *reporter) repeatReport(t *task, now time.Duration) {
	if t.role == roleFinished && t.isStored() && t.copy.Revision == 0 {
		r.config.Custody.Revise(t.copy.ID, t.copy.Header, t.result.appendTo(nil))
	}
	if r.tryReport(t, now) {
		t.isReportRepeated = true
		r.sendReport(t)
	} else {
		t.reportAt = now + r.environment.ComputeBackoff(t.reportDelay, 0, maxReportDelay)
		r.scheduleUpdate(t.reportAt)
	}
}
