package job

import (
	"time"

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
	// handOverGain is how much sooner the standby must be able to finish for the holder to pass a job on.
	handOverGain = 25 * time.Millisecond
	// maxHandOverRoundTrip is the round trip above which a job that is on time stays with its holder. A
	// hand-over takes one and a half of them, and rests on a forecast that is one old.
	maxHandOverRoundTrip = 60 * time.Millisecond
	// maxHandOverTerm stops a job from being passed back and forth.
	maxHandOverTerm = 3
)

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
