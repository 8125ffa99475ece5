package job

import (
	"cmp"
	"time"

	"github.com/vuhara/swarmnet/internal/base/audit"
	"github.com/vuhara/swarmnet/internal/base/mesh"
)

const (
	// maxLeaseDuration is how long after a renewal or a grant a drone may start work.
	maxLeaseDuration = 400 * time.Millisecond
	// backgroundGrace is how long a live partner may be late with the renewal or lease of a background job.
	backgroundGrace = backgroundSlack / 4
	// probeLead is how long before a lease ends the failure detector is asked, so that it has a verdict by then.
	probeLead = 110 * time.Millisecond
	// driftGuard separates the end of a lease from a takeover.
	driftGuard = 25 * time.Millisecond
	// maxOverrun is the remaining work that a holder finishes after its lease, because a takeover would be slower.
	maxOverrun = 100 * time.Millisecond
	// takeoverLeaseDuration is the lease that a standby has after a takeover. Nobody can renew it until
	// custody has found a new standby or the requester is in reach.
	takeoverLeaseDuration = 2 * time.Second
	// nonPartnerTimeout replaces the lease timeout when the holder is not this drone's partner, as in
	// the abandoned pair of an earlier attempt. The requester's answers extend it.
	nonPartnerTimeout = 2 * maxReportDelay
)

// getRequesterLeaseDuration returns the length of a lease from the requester, over a path with that timeout.
func getRequesterLeaseDuration(timeout time.Duration) time.Duration {
	return max(maxLeaseDuration, presenceFactor*timeout)
}

// lease is the timing state of a task in its present role. Leases limit duplicate work; they play no part in safety.
type lease struct {
	leaseUntil     time.Duration // the standby does not take over before then
	startUntil     time.Duration // this drone may start work until then
	partnerHeardAt time.Duration // the latest renewal or answer, or the change of role
	isAnswered     bool          // the standby has answered a renewal in this role
	requestAt      time.Duration // next request to the requester

	renewedAt, renewAt time.Duration // of the holder
	holderFinishAt     time.Duration // its prediction in the latest renewal
}

// setLease gives t a lease that arrives at now and ends at until.
func (d *taskTable) setLease(t *task, until, now time.Duration) {
	t.leaseUntil, t.startUntil = until, min(until, now+d.getProfile(t.copy.GetPartner()).startWindow)
}

// getLeaseTimes returns the renewal period and the lease length that suit the link to t's partner. A pause
// of either drone inflates the link's measurements for seconds, so t's deadline also bounds them: after a
// crash, the standby must have time left.
func (d *taskTable) getLeaseTimes(t *task) (interval, duration time.Duration) {
	timeout, profile := d.getUsualDelay(t.copy.GetPartner()), d.getProfile(t.copy.GetPartner())
	interval = max(profile.minRenewalInterval, timeout/2)
	if link, isLinked := d.network.GetLink(t.copy.GetPartner()); isLinked {
		interval = max(interval, link.GetAirtime(renewalBudgetBytes))
	}
	limit := maxReportDelay
	if !t.allowsLate {
		limit = min(max(t.remaining/3, maxUnansweredInterval, profile.startWindow), limit)
	}
	return min(interval, limit*2/5), min(2*interval+timeout, limit)
}

// leaseKeeper moves tasks between their roles.
type leaseKeeper struct {
	*scheduler
	resumedAt time.Duration // the end of this drone's latest pause, during which a holder's silence said nothing
}

// getGrace returns how long a lease is extended because the failure detector holds the partner to be alive.
func (d *taskTable) getGrace(t *task, now time.Duration) time.Duration {
	partner := t.copy.GetPartner()
	interval, duration := d.getLeaseTimes(t)
	d.scheduleUpdate(now + driftGuard) // the verdict may change
	if t.token.drone != partner && t.role != roleHolder || !d.isPresent(partner, t.partnerHeardAt, interval) {
		return 0
	}
	grace := max((presenceFactor-1)*duration, presenceFactor*d.getTimeout(partner))
	if t.isBackground(now) {
		grace = max(grace, backgroundGrace, (t.holderFinishAt-t.leaseUntil)/2) // its turn is far away
	} else if !t.allowsLate && d.transfers.IsShared(partner) { // the lease is long, and a takeover must still have time
		grace = min(grace, max(0, t.dueAt-t.leaseUntil-t.whole.Total-duration/2))
	}
	return grace
}

// needsLease reports whether this drone could run t, and its partner has not renewed the lease in time.
// A holder needs one an interval before its standby may take over.
func (d *taskTable) needsLease(t *task, now time.Duration) bool {
	if !d.isDue(t.leaseUntil-maxLeaseDuration, now) || !t.copy.IsComplete() || !t.isRunnable(now) || !d.canExecute(t) {
		return false
	}
	dueAt, leadTime := t.leaseUntil, probeLead
	if t.role == roleHolder {
		interval, _ := d.getLeaseTimes(t)
		dueAt, leadTime = max(t.leaseUntil-interval, t.partnerHeardAt+2*interval), 0
	}
	return (t.role != roleHolder || !d.config.Tuning.DisableLeases) && d.isDue(dueAt-leadTime, now) && d.isDue(dueAt+d.getGrace(t, now), now)
}

// adoptToken records a token that is higher than t's, and changes this drone's role accordingly.
func (k *leaseKeeper) adoptToken(t *task, higher token) {
	if !t.token.isBelow(higher) {
		return
	}
	now, wasHolder := k.getNow(), t.role == roleHolder
	if wasHolder && higher.drone != k.self {
		k.recordEvent(t, audit.Event{Kind: audit.Fenced})
	}
	t.token = higher
	k.requestUpdate()
	switch {
	case t.role == roleFinished:
	case higher.drone != k.self:
		k.becomeStandby(t, now)
	case !wasHolder:
		k.becomeHolder(t, now)
	}
}

func (k *leaseKeeper) becomeStandby(t *task, now time.Duration) {
	wasHolder := t.role == roleHolder
	t.role, t.lease = roleStandby, lease{partnerHeardAt: now, leaseUntil: now + nonPartnerTimeout}
	if wasHolder && (!k.config.Tuning.DisableLeases || t.standbyStrips > 0) {
		k.setDivision(t, division{})
	}
	if t.token.drone == t.copy.GetPartner() {
		_, duration := k.getLeaseTimes(t)
		k.setLease(t, now+duration+driftGuard, now)
	}
}

// becomeHolder keeps the work that the drone has done as the standby, and then needs no other's.
func (k *leaseKeeper) becomeHolder(t *task, now time.Duration) {
	if t.division == (division{}) && t.execution == nil {
		k.assignRank(t, now) // as a standby it took no time from the jobs that came later
	}
	t.role, t.lease = roleHolder, lease{partnerHeardAt: now, leaseUntil: now, renewAt: now}
	if k.getProfile(t.copy.GetPartner()).awaitedClass == mesh.ClassControl {
		t.renewAt += mesh.TickInterval / 2 // in the same tick, the first renewal would overtake the custody offer
	}
	k.setDivision(t, t.getSoleDivision())
	if t.isStored() {
		k.recordEvent(t, audit.Event{Kind: audit.Holding})
	}
}

// handleResume gives the holders of this drone's jobs time for a renewal, because they may have shared its pause.
func (k *leaseKeeper) handleResume(now time.Duration) {
	k.resumedAt, k.updateAt = now, now
	for _, t := range k.queue {
		if t.role != roleHolder {
			interval, _ := k.getLeaseTimes(t)
			t.leaseUntil = max(t.leaseUntil, now+2*interval)
		}
	}
}

// maintainLease stops a holder whose lease has lapsed and promotes a standby whose holder is silent.
func (k *leaseKeeper) maintainLease(t *task, now time.Duration) {
	switch {
	case k.shouldResign(t, now):
		t.hasResigned = true
		k.handOver(t, t.copy.GetPartner(), now)
	case !t.isRunnable(now) || t.role == roleHolder && k.hasLapsed(t, now):
		k.stopExecution(t)
	case t.role == roleHolder || now < t.leaseUntil-probeLead || k.isIsolated():
		// An isolated standby is more likely cut off than its holder is dead, so it asks the requester instead.
	case k.needsLease(t, now):
		k.takeOver(t, now)
	case k.mayHedge(t) && k.getGrace(t, now) == 0:
		k.countEvent("job_hedges")
		k.setDivision(t, division{cmp.Or(t.standbyStrips, StripCount/partCount), true})
	}
	k.mergeParts(t, now) // a new holder may have executed both as the standby
	if k.failAfterCrashes(t, now) || !k.needsLease(t, now) || !k.isDue(t.requestAt, now) {
		return
	}
	t.requestAt = now + max(k.getTimeout(t.id.Requester.ID), min((now-t.leaseUntil)/4, maxReportDelay))
	if k.tryReport(t, now) {
		k.sendReport(t)
	}
}

// hasLapsed reports whether the standby may be about to repeat the holder's execution, and would end first.
func (k *leaseKeeper) hasLapsed(t *task, now time.Duration) bool {
	if t.execution == nil || k.config.Tuning.DisableLeases || !k.isDue(t.leaseUntil, now) || !t.copy.IsComplete() {
		return false
	}
	if t.isUninterruptible() && now-t.execution.startedAt > takeoverLeaseDuration+t.whole.Total {
		return false // its remaining time is only a guess, and a repetition would take long
	}
	// The standby may have shared this drone's pause, so its answer to the next renewal decides.
	_, duration := k.getLeaseTimes(t)
	takeoverAt := max(t.leaseUntil+k.getGrace(t, now), k.resumedAt+duration)
	return now >= takeoverAt && now+t.execution.GetRemaining() >= max(takeoverAt, t.readyAt)+maxOverrun
}

// mayHedge reports whether a standby may begin both parts ahead of its takeover.
func (k *leaseKeeper) mayHedge(t *task) bool {
	isUntried := t.crashCount+t.partnerCrashCount == 0 && !t.copy.IsRecovered()
	return isUntried && !t.takesBoth && t.half.Total > 0 && t.copy.IsComplete() && t.token.drone == t.copy.GetPartner() && k.canExecute(t)
}

func (k *leaseKeeper) takeOver(t *task, now time.Duration) {
	k.adoptToken(t, t.token.getNextTerm(k.self))
	t.leaseUntil, t.startUntil = now+takeoverLeaseDuration, now+takeoverLeaseDuration
	k.countEvent("job_takeovers")
	k.recordEvent(t, audit.Event{Kind: audit.Takeover})
	k.sendReport(t)
}

// handOver passes a job to its standby, which already has or is receiving the input. If the new token is lost,
// neither drone renews, and one of them takes over.
func (k *leaseKeeper) handOver(t *task, standby mesh.NodeID, now time.Duration) {
	k.countEvent("job_hand_overs")
	k.adoptToken(t, t.token.getNextTerm(standby))
	k.sendControlMessage(standby, k.renewLease(t, now).appendTo(k.scratch[:0].Byte(typeRenewal).Duration(now)), true)
}

func (k *leaseKeeper) handleGrant(t *task, granted token, hasLease bool, echo time.Duration, isHolderLost bool) {
	if granted.isBelow(t.token) {
		return
	}
	k.adoptToken(t, granted)
	now, duration := k.getNow(), getRequesterLeaseDuration(k.getTimeout(t.id.Requester.ID))
	switch {
	case granted.drone == k.self && t.role == roleFinished:
		if t.result.token != granted {
			t.result.token = granted
			k.sendReport(t)
		}
	case granted.drone == k.self:
		if hasLease && echo <= now && echo+duration > t.leaseUntil {
			k.getTaskBudget(t).RecordSuccess(true)
			k.setLease(t, echo+duration, now)
		}
	case granted.drone == t.copy.GetPartner():
		if hasLease {
			t.leaseUntil = max(t.leaseUntil, now+duration+driftGuard)
		}
	case isHolderLost:
		t.leaseUntil = min(t.leaseUntil, now)
	default:
		t.leaseUntil = max(t.leaseUntil, now+nonPartnerTimeout)
	}
}
