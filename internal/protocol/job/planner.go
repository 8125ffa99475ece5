package job

import (
	"cmp"
	"math"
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
	// unverifiedBacklogWeight allows for the transfers that no beacon has reported yet; see predictDelays.
	unverifiedBacklogWeight = 2
	// pressureWeight lengthens a wait for a radio by each unit of load.uploadPressure, by at most a fifth. In a crowd, many
	// drones plan on the same beacons at once, and a shorter queue still keeps the radios busy.
	pressureWeight = 0.008
	// stretchWeight allows for a processor that is about to be slower than it has been.
	stretchWeight = 2.5
	// maxHorizon bounds the time for which links are asked to last; longer jobs rely on rerouting.
	maxHorizon = 3 * time.Second
)

func getTransferTime(sizeBytes int, bytesPerSecond float64) time.Duration {
	return time.Duration(float64(sizeBytes) / max(bytesPerSecond, 1000) * float64(time.Second))
}

func scaleDuration(duration time.Duration, factor float64) time.Duration {
	return time.Duration(float64(duration) * factor)
}

// getStreamDueTime ranks the job's upload among those that share a link. A large input that has time yields to others.
func (s *specification) getStreamDueTime(now time.Duration) time.Duration {
	isBulky, window := s.sizeBytes > 3*standardInputBytes && s.remaining > 2*RefusalTimeout, min(s.uploadWithin, RefusalTimeout)
	if isBulky {
		window = s.remaining - RefusalTimeout
	}
	if s.isUrgent {
		window /= 2
	}
	return now + window
}

// transferPlan is the predicted arrival of an input at one drone.
type transferPlan struct {
	finish      time.Duration
	airtime     time.Duration // of the slowest link, if nothing else used it
	cost        time.Duration // the delay to later jobs
	backlog     time.Duration // of the busiest radio that it passes
	survival    float64
	overhearing mesh.Overhearing // of the upload, by the drone that gets this copy
}

// planner evaluates the placements of one job whose upload would enter the swarm at this drone. One of
// holder and standby is this drone and the other is a neighbor, so the input crosses at most one mesh link.
type planner struct {
	*bidder
	*specification
	requester         mesh.NodeID
	own               load
	estimate, half    Estimate // on this drone
	accessLinks       []accessLink
	isShared          bool          // the upload uses a shared channel
	roundTrip         time.Duration // to the requester
	radioFactor       float64       // see ownQueueShare
	extraWait         time.Duration // see measureOverdueTime and reservedUploadCount
	best              bid
	upload, second    transferPlan // to this drone, and to the other drone of best
	isWithoutNeighbor bool         // see planWithoutNeighbor
	isProbe           bool         // see planProbe
	laterBytes        int          // of other inputs, which would arrive only after a probe, and so delay no copy of it
}

// neighbor is a drone that could keep the job's other copy.
type neighbor struct {
	link *mesh.Link
	load
}

// planPairs predicts the upload over access, and considers each neighbor as the partner.
func (p *planner) planPairs(access *mesh.Link) {
	ownLink, _ := p.findAccessLink(p.self) // the requester knows its own rate best
	ownLink.bytesPerSecond = cmp.Or(ownLink.bytesPerSecond, access.BytesPerSecond)
	p.upload = p.predictUpload(&p.own, ownLink, p.queuedBytes)
	horizon := min(p.upload.finish+p.estimate.Total, maxHorizon)
	// The requester predicts one second, from more beacons than this drone has. Average the two break rates.
	p.upload.survival = math.Sqrt(p.network.PredictSurvival(access.Peer.ID, horizon) * math.Pow(ownLink.survival, horizon.Seconds()))
	if p.isShared {
		p.upload.survival = 1 // the requester has no other drone, and postpones its handover
	}
	for _, link := range p.network.GetDroneLinks() {
		advertised, isValid := decodeLoad(link.Status)
		advertised.freeIn, advertised.work = max(0, advertised.freeIn-statusAge), max(0, advertised.work-statusAge)
		if isValid && !link.IsSuspect {
			p.planWithNeighbor(&neighbor{&link, advertised})
		}
	}
	if p.best.refusal != "" && p.acceptedOn[0] != 0 && p.offersKind(p.kind) {
		p.planWithoutNeighbor()
	}
}

func (p *planner) findAccessLink(drone mesh.NodeID) (link accessLink, isFound bool) {
	for _, candidate := range p.accessLinks {
		if candidate.drone == drone {
			return candidate, true
		}
	}
	return accessLink{survival: 1}, false
}

// predictUpload returns the requester's upload over link to a drone with that load, after precedingBytes.
func (p *planner) predictUpload(drone *load, link accessLink, precedingBytes int) transferPlan {
	finish, cost := drone.access.predictTransfer(p.sizeBytes)
	finish = max(finish, getTransferTime(precedingBytes+p.sizeBytes, link.bytesPerSecond))
	return transferPlan{finish: finish, airtime: getTransferTime(p.sizeBytes, link.bytesPerSecond), cost: cost, backlog: drone.access.backlog, survival: link.survival}
}

// predictForward returns the copy that this drone would forward to n while the upload arrives.
func (p *planner) predictForward(n *neighbor) transferPlan {
	if p.transfers.IsShared(n.link.Peer.ID) {
		return p.predictSharedForward(n)
	}
	pendingBytes := p.config.Transfers.GetPendingBytes(func(peer mesh.NodeID) bool { return peer == n.link.Peer.ID })
	laterBytes := min(p.laterBytes, pendingBytes)
	ownMesh, neighborMesh := p.own.mesh.subtractBacklog(p.laterBytes), n.mesh.subtractBacklog(laterBytes)
	ownFinish, ownCost := ownMesh.predictTransfer(p.sizeBytes)
	neighborFinish, neighborCost := neighborMesh.predictTransfer(p.sizeBytes)
	forward := transferPlan{
		finish:  max(p.upload.finish, ownFinish, neighborFinish, getTransferTime(pendingBytes-laterBytes+p.sizeBytes, n.link.BytesPerSecond)) + n.link.RoundTrip/2,
		airtime: max(p.upload.airtime, getTransferTime(p.sizeBytes, n.link.BytesPerSecond)),
		backlog: max(p.upload.backlog, neighborMesh.backlog, ownMesh.backlog),
	}
	// A late copy delays the acceptance, and each lost chunk holds back the scan.
	forward.cost = ownCost + neighborCost + (forward.finish-p.upload.finish)/2 + scaleDuration(forward.airtime, n.link.Loss)
	forward.survival = p.network.PredictSurvival(n.link.Peer.ID, min(forward.finish+p.estimate.Total, maxHorizon))
	return forward
}

func (p *planner) planWithNeighbor(n *neighbor) {
	if n.freeBytes < p.sizeBytes {
		p.best.mergeRefusal(ReasonStoreFull, time.Second)
		return
	}
	id, forward, tuning := n.link.Peer.ID, p.predictForward(n), &p.config.Tuning
	canHold := p.offersKind(p.kind)
	canNeighborHold := p.checkKinds(n)
	link, isHeard := p.findAccessLink(id)
	if isHeard && canHold && (tuning.SecondCopy == SecondCopyDirect || tuning.SecondCopy == "" && !p.isShared) {
		p.planDirectCopy(link, n)
	}
	if tuning.SecondCopy == SecondCopyDirect {
		forward.cost += p.remaining
	}
	if canHold {
		p.considerPlan(bid{holder: p.self, standby: id}, n, &forward)
	}
	if canNeighborHold && tuning.Placement != PlacementNearest {
		p.considerPlan(bid{holder: id, standby: p.self}, n, &forward)
	}
}

// checkKinds records why neither this drone nor n might hold the job, and reports whether n can.
func (p *planner) checkKinds(n *neighbor) bool {
	own, other := p.getKindRefusal(&p.own, p.kind), p.getKindRefusal(&n.load, p.kind)
	switch {
	case own == "":
	case own == ReasonOverloaded || other == ReasonOverloaded:
		p.best.mergeRefusal(ReasonOverloaded, time.Second)
	case other == ReasonUnknownKind:
		p.best.mergeRefusal(ReasonUnknownKind, time.Minute)
	}
	return other == ""
}

// planWithoutNeighbor considers that this drone executes an accepted job although no neighbor can store it. Its
// standby is then a drone of the accepted pair, which custody replaces if it does not answer.
func (p *planner) planWithoutNeighbor() {
	standby := p.acceptedOn[0]
	if standby == p.self {
		standby = p.acceptedOn[1]
	}
	p.considerPlan(bid{holder: p.self, standby: standby}, &neighbor{link: &mesh.Link{}}, &p.upload)
	p.best.cost += breakPenalty // any other drone's pair is better
	p.isWithoutNeighbor = true
}

// planDirectCopy considers that the requester uploads to the standby while this drone computes. That
// spares the mesh, at the price of a second transmission by the handheld.
func (p *planner) planDirectCopy(link accessLink, n *neighbor) {
	second := p.predictUpload(&n.load, link, 0)
	second.finish = max(second.finish, p.upload.finish+second.airtime)
	second.cost += scaleDuration(second.airtime, deviceAirtimeWeight)
	second.airtime, second.backlog = second.airtime+p.upload.airtime, max(second.backlog, p.upload.backlog)
	if second.finish <= RefusalTimeout {
		p.considerPlan(bid{holder: p.self, standby: link.drone, isDirect: true}, n, &second)
	}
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

// predictExecution returns when drone would finish what takes estimate here, and its time on each of its cores there.
func (p *planner) predictExecution(drone *load, arrival *transferPlan, estimate Estimate) (finish, work time.Duration) {
	speedRatio := float64(drone.speed+time.Millisecond) / float64(p.own.speed+time.Millisecond)
	estimate = divideAmongCores(estimate.Scale(speedRatio), p.estimate.Scale(speedRatio), p.half.Scale(speedRatio), drone.coreCount).Estimate
	firstRowsIn := arrival.finish - scaleDuration(arrival.airtime, 1-estimate.getLeadShare()) + 2*p.roundTrip // a lost chunk holds back the rows behind it
	return p.predictStart(drone, getRelease(estimate, firstRowsIn, arrival.finish), estimate.Total) + estimate.Total, estimate.Total
}

// considerPlan completes plan, whose second copy arrives as second describes, and keeps it if it is best.
func (p *planner) considerPlan(plan bid, n *neighbor, second *transferPlan) {
	holder, arrival := &p.own, &p.upload
	if plan.holder != p.self {
		holder, arrival = &n.load, second
	}
	executed, work := p.predictExecution(holder, arrival, p.estimate)
	plan.attempt, plan.survival = p.attempt, p.upload.survival*second.survival
	plan.ready = second.finish + max(p.own.getStall(), n.getStall()) + n.link.RoundTrip/2
	plan.finish = max(executed, plan.ready) + p.roundTrip + holder.getStall()
	plan.cost = plan.finish + p.upload.cost + second.cost + scaleDuration(breakPenalty, 2-p.upload.survival-second.survival) +
		scaleDuration(work, holder.utilization*utilizationWeight+getSlowdown(holder.stretch)-1)
	sharingCost := p.getProfile(n.link.Peer.ID).sharingCost
	if plan.holder != p.self {
		plan.cost += n.link.RoundTrip + sharingCost // its lease begins one hop later, and its result may need a relay
	}
	if p.isShared {
		plan.cost += p.getLateResultCost(executed - arrival.finish)
	}
	if p.kindLists.Get(holder.kindsDigest)[p.kind].isFailing {
		plan.cost += breakPenalty
	}
	if p.half.Total > 0 && hasSpareTime(p.own.utilization, n.utilization) && getSlowdown(max(p.own.stretch, n.stretch)) == 1 { // a split lowers the cost, but admission does not rely on one
		ownHalf, _ := p.predictExecution(&p.own, &p.upload, p.half)
		otherHalf, _ := p.predictExecution(&n.load, second, p.half)
		gain := executed - max(ownHalf, otherHalf, plan.ready) - (partCount*p.half.Total - p.estimate.Total) - minSplitGain - sharingCost
		plan.cost -= max(0, gain)
	}
	predicted := p.predictDelays(holder, &n.load, second, executed, work)
	plan.service = predicted.service
	switch excess := p.getPlacementExcess(predicted); {
	case plan.survival < minSurvival:
		p.best.mergeRefusal(ReasonUnstablePath, time.Second)
	case excess > 0:
		p.best.mergeRefusal(ReasonOverloaded, excess)
	case p.best.refusal != "" || plan.cost < p.best.cost:
		p.best, p.second = plan, *second
	}
}

// predictDelays divides the time of a plan by cause. Its execution takes work on holder and ends at executed.
func (p *planner) predictDelays(holder, partner *load, second *transferPlan, executed, work time.Duration) delays {
	// An idle drone has no overrun, so that it takes the job that measures its stretch again.
	var overrun time.Duration
	if holder.allWork > 0 {
		overrun = scaleDuration(min(p.predictStart(holder, releaseTimes{}, work), holder.allWork)+work, stretchWeight*(holder.stretch-1))
	}
	tail := scaleDuration(work, p.estimate.getLeadShare())
	unqueued := max(second.airtime+tail, scaleDuration(second.airtime, p.estimate.getLeadShare())+work)
	radioWait := max(0, second.finish-second.airtime)
	executionWait := max(0, executed-unqueued-radioWait) + overrun
	if p.isShared { // the job has had its wait for the radio, and the rest is measured
		executionWait += radioWait + p.extraWait
		return delays{service: unqueued + p.roundTrip, disk: max(p.own.syncDelay, partner.syncDelay), execution: executionWait, lag: p.own.getLagDelay(partner.lag)}
	}
	// No refusal can correct the plan after RefusalTimeout, so from then on it does not count on transfers overlapping.
	radioWait = max(radioWait, scaleDuration(min(second.backlog, second.backlog+second.airtime-min(p.uploadWithin, RefusalTimeout)), unverifiedBacklogWeight))
	radioWait = scaleDuration(scaleDuration(radioWait, p.radioFactor)+p.extraWait, 1+pressureWeight*p.own.uploadPressure)
	return delays{
		service: unqueued + p.roundTrip, airtime: p.upload.airtime, radio: radioWait,
		disk: max(p.own.syncDelay, partner.syncDelay), execution: executionWait, lag: p.own.getLagDelay(partner.lag),
	}
}

// refusalOrder lists refusals by how close the job came to being admitted.
var refusalOrder = []Reason{ReasonNoCoverage, ReasonNoStandby, ReasonUnknownKind, ReasonStoreFull, ReasonUnstablePath, ReasonOverloaded}

// mergeRefusal keeps a plan, or else the more informative of two refusals, or the one with the earlier retry.
func (b *bid) mergeRefusal(reason Reason, retryAfter time.Duration) {
	isCloser := slices.Index(refusalOrder, reason) > slices.Index(refusalOrder, b.refusal)
	if b.refusal != "" && isCloser || reason == b.refusal && retryAfter < b.finish {
		b.refusal, b.finish = reason, retryAfter
	}
}
