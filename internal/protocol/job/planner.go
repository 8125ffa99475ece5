package job

import (
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

const (
	// breakPenalty is the cost of a broken link. It far exceeds the delay of one break, because a plan that
	// is 60 ms slower is well worth 1% less risk at the 99th percentile; see journal/prediction.md.
	breakPenalty = 6 * time.Second
	// minSurvival is the lowest probability of an unbroken path at which a job is admitted. It is low
	// because a break costs a reroute, not the job.
	minSurvival = 0.15
	// utilizationWeight turns a holder's recent utilization into the delay that a job causes to later ones.
	utilizationWeight = 0.15
	// deviceAirtimeWeight turns the airtime of the handheld's second upload into the delay that it causes to later jobs.
	deviceAirtimeWeight = 0.4
	// sharedMeshWeight multiplies the cost of a mesh copy on a channel that handhelds use too. A drone's carrier
	// reaches further than a handheld's, so it blocks more senders, and waits for more.
	sharedMeshWeight = 200
	// unverifiedBacklogWeight allows for the transfers that no beacon has reported yet; see predictDelays.
	unverifiedBacklogWeight = 2
	// stretchWeight allows for a processor that is about to be slower than it has been.
	stretchWeight = 2.5
	// repairRoundTrips is how many round trips a link takes to replace a lost packet.
	repairRoundTrips = 2
)

func getTransferTime(sizeBytes int, bytesPerSecond float64) time.Duration {
	return time.Duration(float64(sizeBytes) / max(bytesPerSecond, 1000) * float64(time.Second))
}

func scaleDuration(duration time.Duration, factor float64) time.Duration {
	return time.Duration(float64(duration) * factor)
}

// isBulky reports whether the input is large and has time, so that its upload yields to others.
func (s *specification) isBulky() bool {
	return s.sizeBytes > 3*standardInputBytes && s.remaining > 2*RefusalTimeout
}

// getStreamDueTime ranks the job's upload among those that share a link.
func (s *specification) getStreamDueTime(now time.Duration) time.Duration {
	switch {
	case s.isBulky() && s.isUrgent:
		return now + s.remaining/4 + RefusalTimeout/2
	case s.isBulky():
		return now + s.remaining/2
	case s.isUrgent:
		return now + min(s.uploadWithin, RefusalTimeout)/2
	}
	return now + min(s.uploadWithin, RefusalTimeout)
}

// transferPlan is the predicted arrival of an input at one drone.
type transferPlan struct {
	finish   time.Duration
	airtime  time.Duration // of the slowest link, if nothing else used it
	cost     time.Duration // the delay to later jobs
	backlog  time.Duration // of the busiest radio or channel that it shares
	survival float64
	// repairDelay is how long a lost chunk holds back the rows behind it.
	repairDelay time.Duration
}

// planner evaluates the placements of one job whose upload would enter the swarm at this drone. One of
// holder and standby is this drone and the other is a neighbor, so the input crosses at most one mesh link.
type planner struct {
	*specification
	self           mesh.NodeID
	tuning         *Tuning
	own            load
	estimate, half Estimate // on this drone
	accessLinks    []accessLink
	nearbyRadios   []radioLoad   // of the neighbors, if radios share channels
	accessOverlap  float64       // the share of the nearby access radios that use this drone's mesh channel
	roundTrip      time.Duration // to the requester
	upload         transferPlan
	radioFactor    float64       // see ownQueueShare
	overdueTime    time.Duration // see measureOverdueTime
	reservedTime   time.Duration // see reservedUploadCount
	best           bid
	second         transferPlan // to the other drone of best
}

// neighborPlan holds what the planner needs to know of one neighbor.
type neighborPlan struct {
	link *mesh.Link
	load
	pendingBytes int // on the link
	// predictSurvival returns the probability that the link lasts for horizon.
	predictSurvival func(horizon time.Duration) float64
}

// getNearbyBacklog returns the airtime of the transfers that the neighbors have in progress on a shared channel.
func (p *planner) getNearbyBacklog(channel byte) (backlog time.Duration) {
	for _, radio := range p.nearbyRadios {
		if channel != 0 && radio.channel == channel {
			backlog += radio.backlog
		}
	}
	return backlog
}

// predictUpload returns the requester's upload over link to a drone with that load, after precedingBytes.
func (p *planner) predictUpload(drone *load, link *accessLink, precedingBytes int) transferPlan {
	finish, cost := drone.access.predictTransfer(p.sizeBytes)
	finish = max(finish, getTransferTime(precedingBytes+p.sizeBytes, link.bytesPerSecond))
	airtime := getTransferTime(p.sizeBytes, link.bytesPerSecond)
	return transferPlan{finish, airtime, cost, drone.access.backlog + p.getNearbyBacklog(drone.access.channel), link.survival, repairRoundTrips * p.roundTrip}
}

func (p *planner) planWithNeighbor(n *neighborPlan) {
	id := n.link.Peer.ID
	if n.freeBytes < p.sizeBytes {
		p.considerRefusal(ReasonStoreFull, time.Second)
		return
	}
	p.considerRefusal(ReasonUnknownKind, time.Minute)
	ownFinish, ownCost := p.own.mesh.predictTransfer(p.sizeBytes)
	neighborFinish, neighborCost := n.mesh.predictTransfer(p.sizeBytes)
	forward := transferPlan{
		finish:  max(p.upload.finish, ownFinish, neighborFinish, getTransferTime(n.pendingBytes+p.sizeBytes, n.link.BytesPerSecond)) + n.link.RoundTrip/2,
		airtime: max(p.upload.airtime, getTransferTime(p.sizeBytes, n.link.BytesPerSecond)),
		backlog: max(p.upload.backlog, n.mesh.backlog, p.own.mesh.backlog+p.getNearbyBacklog(p.own.mesh.channel)),
	}
	if channel := p.own.mesh.channel; channel != 0 {
		if channel == p.own.access.channel {
			forward.finish, forward.airtime = forward.finish+p.upload.airtime, forward.airtime+p.upload.airtime
		}
		neighborCost = scaleDuration(ownCost, 1+sharedMeshWeight*p.accessOverlap)
	}
	forward.repairDelay = p.upload.repairDelay + n.link.RoundTrip
	forward.cost, forward.survival = ownCost+neighborCost+(forward.finish-p.upload.finish)/2, n.predictSurvival(forward.finish+p.estimate.Total)
	forward.cost += scaleDuration(forward.airtime, n.link.Loss) // each lost chunk holds back the scan
	kindBits := getKindBits(p.kind)
	canHold := p.own.kinds&kindBits == kindBits

	if index := slices.IndexFunc(p.accessLinks, func(l accessLink) bool { return l.drone == id }); index >= 0 && canHold && p.tuning.SecondCopy != SecondCopyMesh {
		p.planDirectCopy(&p.accessLinks[index], n)
	}
	if p.tuning.SecondCopy == SecondCopyDirect {
		forward.cost += p.remaining
	}
	if canHold {
		p.considerPlan(bid{holder: p.self, standby: id}, n, &forward)
	}
	if n.kinds&kindBits == kindBits && p.tuning.Placement != PlacementNearest {
		p.considerPlan(bid{holder: id, standby: p.self}, n, &forward)
	}
}

// planDirectCopy considers that the requester uploads to the standby while this drone computes. That
// spares the mesh, at the price of a second transmission by the handheld.
func (p *planner) planDirectCopy(link *accessLink, n *neighborPlan) {
	second := p.predictUpload(&n.load, link, 0)
	second.finish = max(second.finish, p.upload.finish+second.airtime)
	if second.finish > RefusalTimeout && p.own.mesh.channel == 0 {
		return
	}
	second.cost += scaleDuration(second.airtime, deviceAirtimeWeight)
	second.airtime, second.backlog = second.airtime+p.upload.airtime, max(second.backlog, p.upload.backlog)
	p.considerPlan(bid{holder: p.self, standby: link.drone, isDirect: true}, n, &second)
}

// predictStart returns when the job would start on holder. It overtakes other jobs only if they can afford it.
func (p *planner) predictStart(holder *load, release releaseTimes, work time.Duration) time.Duration {
	switch {
	case p.isUrgent && work <= holder.slack:
		return max(release.continuous, holder.urgentWork)
	case p.isDeferred():
		return max(release.continuous, holder.allWork)
	case p.remaining >= backgroundSlack || work > holder.laterSlack:
		return max(holder.predictStart(release), holder.timedWork)
	}
	return holder.predictStart(release)
}

// predictExecution returns when drone would finish what takes estimate here, and its processor time there.
func (p *planner) predictExecution(drone *load, arrival *transferPlan, estimate Estimate) (finish, work time.Duration) {
	speedRatio := float64(drone.speed+time.Millisecond) / float64(p.own.speed+time.Millisecond)
	estimate = Estimate{scaleDuration(estimate.Total, speedRatio), scaleDuration(estimate.Tail, speedRatio)}
	firstRowsIn := arrival.finish - scaleDuration(arrival.airtime, 1-estimate.getLeadShare()) + arrival.repairDelay
	return p.predictStart(drone, getRelease(estimate, firstRowsIn, arrival.finish), estimate.Total) + estimate.Total, estimate.Total
}

// considerPlan completes plan, whose second copy arrives as second describes, and keeps it if it is best.
func (p *planner) considerPlan(plan bid, n *neighborPlan, second *transferPlan) {
	holder, arrival := &p.own, &p.upload
	if plan.holder != p.self {
		holder, arrival = &n.load, second
	}
	executed, work := p.predictExecution(holder, arrival, p.estimate)
	plan.attempt, plan.survival = p.attempt, p.upload.survival*second.survival
	plan.ready = second.finish + max(p.own.getStall(), n.getStall()) + n.link.RoundTrip/2
	plan.finish = max(executed, plan.ready) + p.roundTrip + holder.getStall()
	plan.cost = plan.finish + p.upload.cost + second.cost + scaleDuration(breakPenalty, 2-p.upload.survival-second.survival) +
		scaleDuration(work, holder.utilization*utilizationWeight)
	if plan.holder != p.self {
		plan.cost += n.link.RoundTrip // its lease begins one hop later, and its result may need a relay
	}
	if p.half.Total > 0 && hasSpareTime(p.own.utilization, n.utilization) { // a split lowers the cost, but admission does not rely on one
		ownHalf, _ := p.predictExecution(&p.own, &p.upload, p.half)
		otherHalf, _ := p.predictExecution(&n.load, second, p.half)
		gain := executed - max(ownHalf, otherHalf, plan.ready) - (partCount*p.half.Total - p.estimate.Total) - minSplitGain
		plan.cost -= max(0, gain)
	}
	predicted := p.predictDelays(holder, &n.load, second, executed, work)
	plan.service = predicted.service
	switch excess := p.getPlacementExcess(predicted); {
	case plan.survival < minSurvival:
		p.considerRefusal(ReasonUnstablePath, time.Second)
	case excess > 0:
		p.considerRefusal(ReasonOverloaded, excess)
	case p.best.refusal != "" || plan.cost < p.best.cost:
		p.best, p.second = plan, *second
	}
}

// predictDelays divides the time of a plan by cause. Its execution takes work on holder and ends at executed.
func (p *planner) predictDelays(holder, neighbor *load, second *transferPlan, executed, work time.Duration) delays {
	// An idle drone has no overrun, so that it takes the job that measures its stretch again.
	var overrun time.Duration
	if holder.allWork > 0 {
		overrun = scaleDuration(min(p.predictStart(holder, releaseTimes{}, work), holder.allWork)+work, stretchWeight*(holder.stretch-1))
	}
	tail := scaleDuration(work, p.estimate.getLeadShare())
	unqueued := max(second.airtime+tail, scaleDuration(second.airtime, p.estimate.getLeadShare())+work)
	radioWait := max(0, second.finish-second.airtime)
	executionWait := max(0, executed-unqueued-radioWait) + overrun
	// No refusal can correct the plan after RefusalTimeout, so from then on it does not count on transfers overlapping.
	radioWait = max(radioWait, scaleDuration(min(second.backlog, second.backlog+second.airtime-min(p.uploadWithin, RefusalTimeout)), unverifiedBacklogWeight))
	return delays{
		service: unqueued + p.roundTrip, airtime: p.upload.airtime, radio: scaleDuration(radioWait, p.radioFactor) + p.overdueTime + p.reservedTime,
		disk: max(p.own.syncDelay, neighbor.syncDelay), execution: executionWait, lag: p.own.getLagDelay(neighbor.lag),
	}
}

// reasonNoAnswer stands for drones that are heard but have not bid in time. Clients see ReasonOverloaded.
const reasonNoAnswer Reason = "no_answer"

// refusalRanks orders refusals by how close the job came to being admitted.
var refusalRanks = map[Reason]int{
	ReasonNoCoverage: 1, reasonNoAnswer: 2, ReasonNoStandby: 3, ReasonUnknownKind: 4, ReasonStoreFull: 5, ReasonUnstablePath: 6, ReasonOverloaded: 7,
}

// mergeRefusal keeps the more informative of two refusals, or the one with the earlier retry.
func (b *bid) mergeRefusal(reason Reason, retryAfter time.Duration) {
	if refusalRanks[reason] > refusalRanks[b.refusal] || reason == b.refusal && retryAfter < b.finish {
		b.refusal, b.finish = reason, retryAfter
	}
}

func (b *bid) getRefusal() Reason {
	if b.refusal == reasonNoAnswer {
		return ReasonOverloaded
	}
	return b.refusal
}

func (p *planner) considerRefusal(reason Reason, retryAfter time.Duration) {
	if p.best.refusal != "" {
		p.best.mergeRefusal(reason, retryAfter)
	}
}
