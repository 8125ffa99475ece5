package job

import (
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
)

const (
	// The renewals of a job are up to maxRenewalInterval apart while it is far back in the queue and far from its
	// deadline, or a long queue would exhaust the link's control budget. One without an answer is repeated sooner.
	minRenewalInterval, maxUnansweredInterval, maxRenewalInterval = 60 * time.Millisecond, time.Second, 5 * time.Second
	// renewalsPerWait is how many renewal intervals fit into the job's predicted wait for the processor.
	renewalsPerWait = 3
	// renewalBudgetBytes makes the renewals of one pair take at most 0.5% of their link.
	renewalBudgetBytes = 48_000
)

// needsRenewal is also true for a finished job until its result is on the way to the standby. A holder
// that cannot execute the job renews nothing, so that its standby takes over.
func (k *leaseKeeper) needsRenewal(t *task, now time.Duration) bool {
	isProgressing := t.role != roleHolder || k.canExecute(t)
	return isProgressing && t.token.drone == k.self && t.copy.Revision == 0 && (t.allowsLate || now < t.dueAt+minRenewalInterval)
}

// sendRenewals sends one renewal per partner, for the jobs shared with it that are due or nearly so.
func (k *leaseKeeper) sendRenewals(now time.Duration) {
	for _, first := range k.tasks.All() {
		if !k.needsRenewal(first, now) || !k.isDue(first.renewAt, now) {
			continue
		}
		partner := first.copy.GetPartner()
		interval, _ := k.getLeaseTimes(first)
		if k.network.GetBacklog(partner, mesh.ClassControl) > 0 && now-first.renewAt < interval {
			k.scheduleUpdate(now + interval/4) // a later, fuller renewal takes less of the exhausted control budget
			continue
		}
		message, isAwaited := k.scratch[:0].Byte(typeRenewal).Duration(now), false
		for _, t := range k.tasks.All() {
			if t.copy.GetPartner() == partner && k.needsRenewal(t, now) && t.renewAt <= now+interval*3/4 {
				message, isAwaited = k.renewLease(t, now).appendTo(message), isAwaited || t.role == roleHolder && now >= t.startUntil
			}
		}
		k.sendControlMessage(partner, message, isAwaited)
	}
}

// renewLease returns t's entry in a renewal and schedules the next.
func (k *leaseKeeper) renewLease(t *task, now time.Duration) *leaseEntry {
	interval, duration := k.getLeaseTimes(t)
	entry := &leaseEntry{id: t.id, token: t.token, duration: duration, division: t.division, crashCount: t.crashCount}
	if t.role == roleHolder {
		k.updateEstimates(t)
		entry.finish = k.predictResult(t, now)
		t.holderFinishAt = now + entry.finish
	}
	if t.isDivisionOpen() {
		entry.finishes, entry.mayHandOver = k.listFinishes(t, now), k.mayHandOver(t)
	}
	ready, _ := t.predictInput(now)
	if t.isAnswered && t.execution == nil {
		limit := maxRenewalInterval
		if !t.allowsLate {
			limit = min(limit, max(maxUnansweredInterval, (t.dueAt-now-entry.finish)/(2*renewalsPerWait)))
		}
		extension := max(0, min((entry.finish-t.whole.Total-ready)/renewalsPerWait, limit)-interval)
		interval, entry.duration = interval+extension, duration+extension*5/4
	} else if !t.isAnswered && now-t.partnerHeardAt < interval {
		interval = max(interval/4, k.getProfile(t.copy.GetPartner()).maxHold) // the standby may not have known the job yet
	}
	t.renewedAt, t.renewAt = now, now+min(interval, maxUnansweredInterval)
	k.scheduleUpdate(t.renewAt)
	return entry
}

func (k *leaseKeeper) mayHandOver(t *task) bool {
	return !k.config.Tuning.DisableHandOver && k.config.Tuning.Placement != PlacementNearest && t.token.term < maxHandOverTerm && !t.keepsExecution()
}

// keepsExecution reports whether the holder of t ignores claims. A hand-over would discard all work of a running
// command, whose remaining time is only a guess. After a crash on this drone, the standby is preferred nevertheless.
func (t *task) keepsExecution() bool { return t.runsFirst() && t.crashCount == 0 }

// readEntry returns the next entry of a lease message and its task, after adopting its token. The task is nil
// if this drone lacks the job.
func (k *leaseKeeper) readEntry(reader *wire.Reader) (*task, *leaseEntry) {
	entry := readLeaseEntry(reader)
	t := k.tasks.Get(entry.id)
	if t == nil || reader.Err() != nil {
		return nil, nil
	}
	k.adoptToken(t, entry.token)
	t.partnerCrashCount = max(t.partnerCrashCount, entry.crashCount)
	return t, entry
}

// handleRenewal postpones the takeover of the origin's jobs. The answer names each job's token, which
// grants a lease if it names the origin and fences the origin otherwise.
func (k *leaseKeeper) handleRenewal(origin mesh.NodeID, sentAt time.Duration, reader *wire.Reader) {
	now, message := k.getNow(), wire.Buffer(nil).Byte(typeLease).Duration(sentAt)
	isAwaited := false
	for reader.More() {
		t, renewal := k.readEntry(reader)
		if t == nil {
			continue
		}
		answer := leaseEntry{id: t.id, token: t.token, duration: renewal.duration, crashCount: t.crashCount}
		if t.token.drone == origin && t.role != roleFinished {
			answer.finish = k.divideWork(t, renewal, now)
			answer.division = t.division
			isAwaited = isAwaited || !t.isAnswered || now >= t.startUntil || t.division != renewal.division
			k.setLease(t, now+renewal.duration+driftGuard, now)
			t.partnerHeardAt, t.isAnswered, t.holderFinishAt = now, true, now+renewal.finish
		}
		message = answer.appendTo(message)
	}
	k.sendControlMessage(origin, message, isAwaited)
}

// handleLease takes the standby's answers to the renewal that was sent at echo.
func (k *leaseKeeper) handleLease(origin mesh.NodeID, echo time.Duration, reader *wire.Reader) {
	for now := k.getNow(); reader.More(); {
		t, answer := k.readEntry(reader)
		if t == nil || answer.token != t.token || t.role != roleHolder || origin != t.copy.GetPartner() || echo > now || echo+answer.duration <= now {
			continue
		}
		k.setLease(t, echo+answer.duration, now)
		if !t.isAnswered && k.transfers.IsShared(origin) {
			interval, _ := k.getLeaseTimes(t)
			t.renewAt = max(t.renewAt, echo+interval) // the early repetition is not needed
		}
		t.partnerHeardAt, t.isAnswered, t.renewAt = now, true, max(t.renewAt, t.leaseUntil-maxUnansweredInterval*5/4)
		switch {
		case !t.isDivisionOpen() || answer.takesBoth && t.keepsExecution(): // the claim may have crossed the start
		case answer.takesBoth:
			k.handOver(t, origin, now)
		case answer.standbyStrips == 0 || t.half.Total == 0:
			k.setDivision(t, t.getSoleDivision())
		default:
			k.setDivision(t, answer.division)
		}
		switch {
		case answer.standbyStrips != t.standbyStrips:
			t.partDueAt = 0
		case answer.finish > 0:
			t.partDueAt = now + answer.finish
		default: // the output is sent; if it is lost, the holder executes the part
			t.partDueAt = min(t.partDueAt, now)
		}
	}
}
