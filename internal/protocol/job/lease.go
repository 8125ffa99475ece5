package job

import (
	"time"

	"github.com/vuhara/swarmnet/internal/base/audit"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
)

const (
	minRenewalInterval = 60 * time.Millisecond
	// renewalBudgetBytes makes the renewals of one pair take at most 0.5% of their link.
	renewalBudgetBytes = 48_000
	// maxRenewalInterval applies to a job that is far back in the queue and far from its deadline. Its
	// lease must stay shorter than nonPartnerTimeout.
	maxRenewalInterval = 5 * time.Second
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
	// handOverGain is how much sooner the standby must be able to finish for the holder to pass a job on.
	handOverGain = 25 * time.Millisecond
	// maxHandOverRoundTrip is the round trip above which a job that is on time stays with its holder. A
	// hand-over takes one and a half of them, and rests on a forecast that is one old.
	maxHandOverRoundTrip = 60 * time.Millisecond
	// maxHandOverTerm stops a job from being passed back and forth.
	maxHandOverTerm = 3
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

// needsRenewal is also true for a finished job until its result is on the way to the standby.
func (k *leaseKeeper) needsRenewal(t *task, now time.Duration) bool {
	isProgressing := t.role != roleHolder || !k.isStalled
	return isProgressing && (t.token.drone == k.self || t.role == roleHandingOver) && t.copy.Revision == 0 && (t.allowsLate || now < t.dueAt+minRenewalInterval)
}

// renewNextJobs brings the renewals of the next two jobs forward, whose turn may come sooner than predicted.
func (k *leaseKeeper) renewNextJobs() {
	count := 0
	for _, t := range k.queue {
		if t.role == roleHolder && t.execution == nil && t.isAnswered && count < 2 {
			count++
			interval, _ := k.getLeaseTimes(t)
			t.renewAt = min(t.renewAt, t.renewedAt+max(interval, maxLeaseDuration*3/4))
		}
	}
}

// sendRenewals sends one renewal per partner, for the jobs shared with it that are due or nearly so.
func (k *leaseKeeper) sendRenewals(now time.Duration) {
	k.renewNextJobs()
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
		message := k.scratch[:0].Byte(typeRenewal).Duration(now)
		for _, t := range k.tasks.All() {
			if t.copy.GetPartner() != partner || !k.needsRenewal(t, now) || t.renewAt > now+interval*3/4 {
				continue
			}
			entry := k.renewLease(t, now)
			message = entry.appendTo(message)
		}
		k.sendControlMessage(partner, message)
	}
}

// renewLease returns t's entry in a renewal and schedules the next. A job that is far back in the queue is
// renewed less often, or a long queue would exhaust the link's control budget.
func (k *leaseKeeper) renewLease(t *task, now time.Duration) leaseEntry {
	const renewalsPerWait = 3
	interval, duration := k.getLeaseTimes(t)
	entry := leaseEntry{id: t.id, token: t.token, duration: duration, needsPart: t.needsPart(), crashCount: t.crashCount}
	if t.role == roleHolder {
		link, _ := k.network.GetLink(t.copy.GetPartner())
		entry.finish, entry.mayHandOver = k.predictResult(t, now), k.mayHandOver(t, link.RoundTrip, now)
	}
	ready, _ := t.predictInput(now)
	switch wait := entry.finish - t.whole.Total - ready; {
	case t.execution == nil && t.isAnswered && wait > renewalsPerWait*interval:
		maxInterval := maxRenewalInterval
		if !t.allowsLate {
			maxInterval = min(maxInterval, max(time.Second, (t.dueAt-now-entry.finish)/(2*renewalsPerWait)))
		}
		extension := max(0, min(wait/renewalsPerWait, maxInterval)-interval)
		interval, entry.duration = interval+extension, duration+extension*5/4
	case !t.isAnswered && now-t.roleSince < interval:
		interval /= 4 // the standby may not have known the job yet
	}
	t.renewedAt, t.renewalInterval, t.renewAt = now, interval, now+min(interval, time.Second) // only an answer permits a longer wait
	k.scheduleUpdate(t.renewAt)
	return entry
}

// readEntries returns the entries of a lease message whose jobs this drone has, after adopting their tokens.
func (k *leaseKeeper) readEntries(reader *wire.Reader) (entries []leaseEntry) {
	for reader.More() {
		entry := readLeaseEntry(reader)
		if t := k.tasks.Get(entry.id); t != nil && reader.Err() == nil {
			k.adoptToken(t, entry.token)
			t.partnerCrashCount = max(t.partnerCrashCount, entry.crashCount)
			entries = append(entries, entry)
		}
	}
	return entries
}

// handleRenewal postpones the takeover of the origin's jobs. The answer names each job's token, which
// grants a lease if it names the origin and fences the origin otherwise.
func (k *leaseKeeper) handleRenewal(origin mesh.NodeID, sentAt time.Duration, reader *wire.Reader) {
	now, entries := k.getNow(), k.readEntries(reader)
	answers, ownWork := make([]leaseEntry, len(entries)), time.Duration(0)
	k.visitSchedule(now, func(_ *task, _ releaseTimes, work time.Duration) { ownWork += work })
	for index, entry := range entries {
		t := k.tasks.Get(entry.id)
		answers[index] = leaseEntry{id: t.id, token: t.token, duration: entry.duration, crashCount: t.crashCount}
		if t.token.drone != origin || t.role == roleFinished {
			continue
		}
		if t.takeoverAt-t.partnerHeardAt >= nonPartnerTimeout {
			t.takeoverAt = now // that timeout no longer applies
		}
		// A renewal that has crossed a claim does not withdraw it, or the job would arrive with no time reserved.
		if t.role != roleClaiming || now >= t.claimUntil {
			t.role = roleStandby
		}
		t.partnerHeardAt, t.holderFinishAt, t.takeoverAt = now, now+entry.finish, max(t.takeoverAt, now+entry.duration+driftGuard)
		// Moving a background job between two long queues would finish nothing sooner.
		isAvailable := ownWork < maxIdleWork || !t.isBackground(now+entry.finish) || t.isHelping || entry.crashCount > 0
		if isAvailable && k.offersKind(t.kind) && k.config.Custody.GetFreeBytes() > 0 && t.crashCount == 0 {
			if t.execution == nil && t.role != roleClaiming {
				k.assignRank(t, now)
			}
			answers[index].finish = k.answerPartRequest(t, entry.needsPart, now)
			if entry.mayHandOver && k.shouldClaim(t, &entry, now) {
				link, _ := k.network.GetLink(origin)
				t.role, t.claimUntil, answers[index].mayHandOver = roleClaiming, now+link.RoundTrip*3/2, true
				ownWork += t.whole.Total
			}
		}
	}
	if len(answers) == 0 {
		return
	}
	message := k.scratch[:0].Byte(typeLease).Duration(sentAt)
	for index := range answers {
		message = answers[index].appendTo(message)
	}
	k.sendControlMessage(origin, message)
}

func (k *leaseKeeper) handleLease(origin mesh.NodeID, echo time.Duration, reader *wire.Reader) {
	now := k.getNow()
	for _, entry := range k.readEntries(reader) {
		t, until := k.tasks.Get(entry.id), echo+entry.duration
		if entry.token != t.token || t.role != roleHolder || origin != t.copy.GetPartner() || echo > now || until <= now {
			continue
		}
		if t.hasTakenOver && !t.isAnswered {
			t.leaseUntil, t.startUntil = now, now // the new standby does not know the lease of the takeover
		}
		t.extendLease(until, now)
		t.partnerHeardAt, t.isAnswered = now, true
		if echo == t.renewedAt && t.renewalInterval > time.Second {
			t.renewAt = echo + t.renewalInterval
		}
		t.expectPart(entry.finish, now)
		if entry.mayHandOver && k.mayHandOver(t, now-echo, now) {
			k.handOver(t, origin, now)
		}
	}
}

// mayHandOver reports whether the holder would pass t on: it waits for the processor rather than for its
// input, or it has crashed here. roundTrip is that to the standby.
func (k *leaseKeeper) mayHandOver(t *task, roundTrip, now time.Duration) bool {
	if k.config.Tuning.DisableHandOver || k.config.Tuning.Placement == PlacementNearest || t.token.term >= maxHandOverTerm {
		return false
	}
	work := t.getAssignedWork()
	finish := k.predictFinish(t, work, now)
	if roundTrip > maxHandOverRoundTrip && !t.allowsLate && t.crashCount == 0 && now+finish+getDeadlineMargin(t.remaining) < t.dueAt {
		return false
	}
	isWaiting := finish > t.getRelease(work, now).continuous+work.Total+handOverGain
	return work.Total > 0 && (isWaiting || t.copy.IsComplete())
}

// shouldClaim reports whether the standby is the better holder. It decides this itself, so that
// several holders cannot count on the same free time.
func (k *leaseKeeper) shouldClaim(t *task, renewal *leaseEntry, now time.Duration) bool {
	return renewal.crashCount > 0 || k.predictFinish(t, t.getTakeoverWork(), now)+handOverGain+renewal.finish/5 < renewal.finish
}
