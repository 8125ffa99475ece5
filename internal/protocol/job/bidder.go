package job

import (
	"errors"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/protocol/custody"
)

const (
	// reservedUploadCount is how many standard uploads a frequent requester leaves free in a shared radio's queue
	// while an infrequent one that was refused may ask again. Otherwise it leaves the time of its own upload, because a
	// shorter queue lets the radio idle.
	reservedUploadCount = 2
	// overdueMargin covers the syncs and the confirmation, and the usual error of a plan.
	overdueMargin = 100 * time.Millisecond
	// maxStorageDelay is how long after its arrival an input may still wait for the transfer of its second copy.
	maxStorageDelay = 2 * RefusalTimeout
	// storageTurnCount is about how many turns of an event loop an input waits for. lagWeight already counts their lag.
	storageTurnCount = 8
)

// bidder answers offers with the best plan that this drone's links and queues allow.
type bidder struct {
	*loadMeter
	reservedUntil time.Duration // see reservedUploadCount
}

// planJob finds the cheapest plan that the admission rule accepts.
func (b *bidder) planJob(id ID, s *specification, accessLinks []accessLink) *planner {
	now, requester := b.getNow(), id.Requester.ID
	p := &planner{bidder: b, specification: s, requester: requester, accessLinks: accessLinks, radioFactor: 1, best: bid{attempt: s.attempt, finish: time.Second}}
	access, isLinked := b.network.GetLink(requester)
	p.best.refusal = getCustodyRefusal(b.config.Custody.CheckAdmission(&custody.Item{Protocol: mesh.ProtocolJob, Origin: requester, Destination: requester}, s.sizeBytes))
	switch {
	case !isLinked:
		p.best.refusal = ReasonUnstablePath
	case b.exceedsBacklog(id, s):
		p.best.refusal = ReasonOverloaded
	}
	if p.best.refusal != "" {
		return p
	}
	b.access.bytesPerSecond, p.best.refusal = access.RadioBytesPerSecond, ReasonNoStandby
	p.isShared = b.transfers.IsShared(requester)
	p.own, p.estimate, p.half, p.roundTrip = b.measureLoad(now), b.estimateWork(s, Part{}), b.estimateHalf(s), access.RoundTrip
	p.extraWait = b.measureOverdueTime(id, now)
	hasCompetitor := slices.ContainsFunc(b.queue, func(t *task) bool { return t.id.Requester.ID != requester && !t.copy.IsComplete() })
	if hasCompetitor && !p.isShared {
		p.planProbe(now, requester)
	}
	switch {
	case p.isShared: // the order of the starts favors infrequent requesters
	case hasCompetitor && s.isFrequent && now < b.reservedUntil:
		p.extraWait += reservedUploadCount * min(p.own.access.backlog, p.own.access.airtime)
	case hasCompetitor && s.isFrequent:
		p.extraWait += min(p.own.access.backlog, b.access.getAirtime(min(s.sizeBytes, standardInputBytes)))
	case !hasCompetitor && (s.queuedBytes > 0 || b.tasks.Get(id) != nil):
		p.radioFactor = ownQueueShare
	}
	p.planPairs(&access)
	if !s.isFrequent && p.best.refusal == ReasonOverloaded {
		b.reservedUntil = now + RefusalTimeout
	}
	return p
}

// planProbe assumes that the access radio is as fast as the link of requester, if that at least halves
// the backlog and uploadRateMeter.mayProbe allows it. The other uploads are then limited, and made overdue, by their own
// links. Only the bytes that those links carry meanwhile compete with this input, however many more are queued.
func (p *planner) planProbe(now time.Duration, requester mesh.NodeID) {
	link, isFound := p.findAccessLink(p.self)
	radio := radioMeter{bytesPerSecond: link.bytesPerSecond, utilization: p.access.utilization}
	pendingBytes := p.config.Transfers.GetPendingBytes(mesh.NodeID.IsHandheld)
	competingBytes := min(pendingBytes, p.uploadRate.predictBytes(radio.getAirtime(p.sizeBytes)))
	assumed := radio.getLoad(competingBytes)
	if isFound && 2*assumed.backlog < p.own.access.backlog && p.uploadRate.mayProbe(now, requester) {
		p.own.access, p.extraWait, p.laterBytes, p.isProbe = assumed, 0, pendingBytes-competingBytes, true
	}
}

// measureOverdueTime returns how far the inputs of other jobs are behind their plans, which shows waits that no
// backlog explains. It ignores the worst, since one broken link says nothing about the others. Nor does an
// input that its partner has refused, or that has been complete for long: it waits for no transfer.
func (b *bidder) measureOverdueTime(id ID, now time.Duration) time.Duration {
	var worst, second time.Duration
	for _, t := range b.tasks.All() {
		isArriving := !t.copy.IsComplete() || t.copy.GetPartner() == t.plannedPartner && now-t.readyAt < maxStorageDelay
		if overdue := now - t.createdAt - t.plannedStorage; t.id != id && isArriving && !t.isStored() && !t.copy.IsRecovered() {
			worst, second = max(worst, overdue), max(second, min(worst, overdue))
		}
	}
	return max(0, second-overdueMargin-storageTurnCount*b.environment.GetSustainedLag())
}

func (d *taskTable) estimateWork(s *specification, part Part) Estimate {
	estimate := d.config.Runner.Estimate(s.kind, s.work, part)
	estimate.Total = max(estimate.Total, time.Microsecond)
	if !s.work.IsStreamed {
		estimate.Total += min(d.config.Store.GetSyncDelay(), maxSyncOverrun) // see crashLog.markRunning
		estimate.Tail = estimate.Total
	}
	return estimate
}

func getCustodyRefusal(err error) Reason {
	switch {
	case err == nil:
		return ""
	case errors.Is(err, custody.ErrDraining), errors.Is(err, custody.ErrOutdated):
		return ReasonNoStandby
	}
	return ReasonStoreFull
}
