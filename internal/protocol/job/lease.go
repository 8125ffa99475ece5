package job

import (
	"time"

	"github.com/vuhara/swarmnet/internal/base/audit"
	"github.com/vuhara/swarmnet/internal/base/mesh"
)

const (
	// maxLeaseDuration is how long after a renewal or a grant a drone may start work.
	maxLeaseDuration = 400 * time.Millisecond
	// backgroundGrace is how long a live partner may be late with the renewal or lease of a background job.
	backgroundGrace = backgroundSlack / 4
	// maxIdleWork is the queued work up to which a standby helps with, or claims, a background job.
	maxIdleWork = 200 * time.Millisecond
	// probeLead is how long before a takeover the failure detector is asked, so that it has a verdict by then.
	probeLead = 110 * time.Millisecond
	// driftGuard separates the end of a lease from a takeover.
	driftGuard = 25 * time.Millisecond
	// takeoverLeaseDuration is the lease that a standby has after a takeover. Nobody can renew it until
	// custody has found a new standby or the requester is in reach.
	takeoverLeaseDuration = 2 * time.Second
	// nonPartnerTimeout replaces the lease timeout when the holder is not this drone's partner, as in
	// the abandoned pair of an earlier attempt. The requester's answers extend it.
	nonPartnerTimeout = 2 * maxReportDelay
)

// getRequesterLeaseDuration returns the length of a lease from the requester, over a path with that timeout.
func getRequesterLeaseDuration(timeout time.Duration) time.Duration {
	return max(400*time.Millisecond, 3*timeout)
}

// lease is the timing state of a task. Leases limit duplicate work; they play no part in safety.
type lease struct {
	roleSince      time.Duration
	partnerHeardAt time.Duration // the latest renewal or answer, or roleSince
	requestAt      time.Duration // next request to the requester

	// Holder:
	leaseUntil         time.Duration // the standby does not take over before then
	startUntil         time.Duration // it may start work until then
	renewedAt, renewAt time.Duration
	renewalInterval    time.Duration
	isAnswered         bool // the standby has answered a renewal in this role
	hasTakenOver       bool

	// Standby:
	takeoverAt     time.Duration // it may raise the term from then
	holderFinishAt time.Duration // the holder's latest prediction
	claimUntil     time.Duration // the holder may act on the latest claim until then
}

// extendLease takes a lease that arrives at now and ends at until.
func (l *lease) extendLease(until, now time.Duration) {
	l.leaseUntil, l.startUntil = max(l.leaseUntil, until), max(l.startUntil, min(until, now+maxLeaseDuration))
}

// getLeaseTimes returns the renewal period and the lease length that suit the link to t's partner. A pause
// of either drone inflates the link's measurements for seconds, so t's deadline also bounds them: after a
// crash, the standby must have time left.
func (d *taskTable) getLeaseTimes(t *task) (interval, duration time.Duration) {
	partner, limit := t.copy.GetPartner(), maxRenewalInterval
	timeout := d.getUsualDelay(partner)
	interval = max(minRenewalInterval, timeout/2)
	if link, isLinked := d.network.GetLink(partner); isLinked {
		interval = max(interval, link.GetAirtime(renewalBudgetBytes))
	}
	if !t.allowsLate {
		limit = min(max(t.remaining/3, time.Second), limit)
	}
	return min(interval, limit*2/5), min(2*interval+timeout, limit)
}

// getGraceDeadline extends the end of a lease while the failure detector holds the partner to be alive.
func (d *taskTable) getGraceDeadline(t *task, leaseEnd time.Duration) time.Duration {
	partner := t.copy.GetPartner()
	interval, duration := d.getLeaseTimes(t)
	if !d.isPresent(partner, t.partnerHeardAt, interval) {
		return leaseEnd
	}
	grace := max((presenceFactor-1)*duration, presenceFactor*d.getTimeout(partner))
	if t.isBackground(d.getNow()) {
		grace = max(grace, backgroundGrace)
	}
	return leaseEnd + grace
}

// isTakeoverDue reports whether a standby should no longer wait for the holder.
func (d *taskTable) isTakeoverDue(t *task, now time.Duration) bool {
	if !d.isDue(t.takeoverAt-probeLead, now) || !t.copy.IsComplete() || !t.isRunnable(now) || !d.offersKind(t.kind) {
		return false
	}
	d.scheduleUpdate(now + driftGuard) // the verdict may change before the grace ends
	isGraceOver := t.token.drone != t.copy.GetPartner() || now >= d.getGraceDeadline(t, t.takeoverAt)
	return d.isDue(t.takeoverAt, now) && isGraceOver
}

// isHolderSuspect reports whether a takeover is likely: a renewal is overdue, and the holder answers no probe.
func (d *taskTable) isHolderSuspect(t *task, now time.Duration) bool {
	if now < t.takeoverAt-probeLead || !t.copy.IsComplete() || t.copy.IsRecovered() || t.partnerCrashCount > 0 || t.token.drone != t.copy.GetPartner() {
		return false
	}
	interval, _ := d.getLeaseTimes(t)
	return d.offersKind(t.kind) && !d.isPresent(t.token.drone, t.partnerHeardAt, interval) && !d.isIsolated()
}

func (d *taskTable) needsRequesterLease(t *task, now time.Duration) bool {
	if t.role != roleHolder {
		return t.role != roleFinished && d.isTakeoverDue(t, now)
	}
	if d.isStalled || now < t.leaseUntil-maxLeaseDuration {
		return false
	}
	interval, _ := d.getLeaseTimes(t)
	lowWater := max(t.leaseUntil-interval, t.roleSince+2*interval)
	return now >= lowWater && t.copy.IsComplete() && t.isRunnable(now) && !d.config.Tuning.DisableLeases && now >= d.getGraceDeadline(t, lowWater)
}

// leaseKeeper moves tasks between their roles.
type leaseKeeper struct {
	*scheduler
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
	if t.role == roleHolder {
		if !k.config.Tuning.DisableLeases || t.isSplit {
			k.stopExecution(t)
		}
		t.split = split{}
	}
	t.role, t.lease = roleStandby, lease{roleSince: now, partnerHeardAt: now, takeoverAt: now + nonPartnerTimeout}
	if partner := t.copy.GetPartner(); t.token.drone == partner {
		_, duration := k.getLeaseTimes(t)
		t.takeoverAt = now + duration + driftGuard
	}
}

func (k *leaseKeeper) becomeHolder(t *task, now time.Duration) {
	if t.keepsPart() {
		t.split = split{outputs: t.outputs, isSplit: true, ownPart: helperPart}
	} else {
		if t.execution != nil && !t.execution.part.IsWhole() {
			k.stopExecution(t)
		}
		t.split = split{}
	}
	if t.execution == nil && t.role != roleClaiming {
		k.assignRank(t, now) // as a standby it took no time from the jobs that came later
	}
	// The first renewal would overtake the custody offer if it left in the same tick.
	t.role, t.lease = roleHolder, lease{roleSince: now, partnerHeardAt: now, leaseUntil: now, startUntil: now, renewAt: now + mesh.TickInterval/2}
	if t.isStored() {
		k.recordEvent(t, audit.Event{Kind: audit.Holding})
	}
}

// maintainLease stops a holder whose lease has lapsed and promotes a standby whose holder is silent.
func (k *leaseKeeper) maintainLease(t *task, now time.Duration) {
	switch {
	case !t.isRunnable(now):
		k.stopExecution(t)
	case t.role == roleHolder:
		if t.execution != nil && !k.config.Tuning.DisableLeases && k.isDue(t.leaseUntil, now) && !k.mayContinue(t, now) {
			k.stopExecution(t)
		}
	case k.isTakeoverDue(t, now) && !k.isIsolated():
		// An isolated standby is more likely cut off than its holder is dead, so it asks the requester instead.
		k.takeOver(t, now)
	default:
		k.setHedging(t, k.isHolderSuspect(t, now))
	}
	k.mergeParts(t, now) // a new holder may have executed both as the standby
	if k.failAfterCrashes(t, now) || !k.needsRequesterLease(t, now) || !k.isDue(t.requestAt, now) {
		return
	}
	timeout := k.getTimeout(t.id.Requester.ID)
	t.requestAt = now + max(timeout, min((now-max(t.leaseUntil, t.takeoverAt, t.roleSince))/4, maxReportDelay))
	if k.environment.TryRetry(t.copy.Class) {
		k.sendReport(t)
	}
}

// mayContinue reports whether an execution may outlast its lease: the standby cannot be about to
// repeat it, or it ends before the standby's does.
func (k *leaseKeeper) mayContinue(t *task, now time.Duration) bool {
	const maxOverrun = 100 * time.Millisecond
	graceEnd := k.getGraceDeadline(t, t.leaseUntil)
	k.scheduleUpdate(now + driftGuard)
	return !t.copy.IsComplete() || now < graceEnd || now+t.execution.GetRemaining() < max(graceEnd, t.readyAt)+maxOverrun
}

// postponeTakeovers follows a pause of this drone, during which the holders' silence said nothing.
func (k *leaseKeeper) postponeTakeovers(now time.Duration) {
	for _, t := range k.queue {
		if t.role != roleHolder {
			interval, _ := k.getLeaseTimes(t)
			t.takeoverAt, t.isHelping = max(t.takeoverAt, now+2*interval), t.isHelping && t.execution != nil
		}
	}
}

func (k *leaseKeeper) takeOver(t *task, now time.Duration) {
	k.adoptToken(t, t.token.getNextTerm(k.self))
	t.leaseUntil, t.startUntil, t.hasTakenOver = now+takeoverLeaseDuration, now+takeoverLeaseDuration, true
	k.countEvent("job_takeovers")
	k.recordEvent(t, audit.Event{Kind: audit.Takeover})
	k.sendReport(t)
}

// handOver passes a job to its standby, which already has or is receiving the input.
func (k *leaseKeeper) handOver(t *task, standby mesh.NodeID, now time.Duration) {
	k.countEvent("job_hand_overs")
	k.adoptToken(t, t.token.getNextTerm(standby))
	t.role, t.renewAt = roleHandingOver, now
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
		if hasLease && echo <= now {
			k.environment.RecordSuccess(true)
			t.extendLease(echo+duration, now)
		}
	case granted.drone == t.copy.GetPartner():
		if hasLease {
			t.takeoverAt = max(t.takeoverAt, now+duration+driftGuard)
		}
	case isHolderLost:
		t.takeoverAt = min(t.takeoverAt, now)
	default:
		t.takeoverAt = max(t.takeoverAt, now+nonPartnerTimeout)
	}
}
