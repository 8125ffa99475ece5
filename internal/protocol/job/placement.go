package job

import (
	"cmp"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/transfer"
)

const (
	defaultOfferCount = 4
	// maxBidRoundTrip is the round trip from which bids take longer than they gain, unless the best drone has a queue.
	maxBidRoundTrip = 60 * time.Millisecond
	// maxUnbidAirtime is the airtime above which a collision with another upload costs far more than the bids do.
	maxUnbidAirtime = 250 * time.Millisecond
	// maxOverloadRounds is how often an overloaded swarm is asked before the job is refused.
	maxOverloadRounds = 3
	minRoundDelay     = 100 * time.Millisecond
	maxRoundDelay     = 2 * time.Second
	// lateDeadline is the remaining time that an overdue job which allows a late result claims.
	lateDeadline = 30 * time.Second
	// maxKindAbsence is how long a waiting job outlasts the absence of every drone with its kind, as in a
	// battery swap. A job with a mistyped kind must not stay open for ever.
	maxKindAbsence = time.Hour
)

// placement is the state of a job's bids and upload.
type placement struct {
	attempt        uint64         // of the latest upload
	startedAt      time.Duration  // of the latest upload
	isPlaced       bool           // the ingress has confirmed the latest upload
	isStored       bool           // two drones have reported the input of the latest upload
	storedOn       [2]mesh.NodeID // those two, if isStored
	roundCount     int
	refusedRounds  int
	awaitedBidders []mesh.NodeID
	best           bid         // of the current round
	ingress        mesh.NodeID // the sender of best, and then the destination of upload
	avoided        mesh.NodeID // the ingress that failed last
	// reservingDrone is the first bidder that was overloaded. Since then it reserves capacity: see reservedUploadCount.
	reservingDrone mesh.NodeID
	// unableDrones have refused the job for another reason than load. They rank last until all in range have.
	unableDrones  []mesh.NodeID
	hasNewRefusal bool // the current round has added to unableDrones
	// mayKindExist reports that some answer, or the lack of one, has left it open whether a drone offers the kind.
	mayKindExist  bool
	kindDoubtedAt time.Duration // of the latest such answer

	blob                 *transfer.Blob
	upload, secondUpload *transfer.Outgoing
}

func (p *placement) closeUploads() {
	p.upload.Close()
	p.secondUpload.Close()
	p.secondUpload = nil
}

// recordAnswer notes a drone's refusal, or with "" its plan.
func (job *openJob) recordAnswer(drone mesh.NodeID, refusal Reason, now time.Duration) {
	if refusal != ReasonUnknownKind {
		job.mayKindExist, job.kindDoubtedAt = true, now
	}
	if refusal != "" && refusal != ReasonOverloaded && !slices.Contains(job.unableDrones, drone) {
		job.unableDrones, job.hasNewRefusal = append(job.unableDrones, drone), true
	}
}

// getRefusal returns why the round has no plan. A drone that is heard but does not answer is too busy.
func (p *placement) getRefusal() Reason {
	if p.best.refusal == ReasonNoCoverage && len(p.awaitedBidders) > 0 {
		return ReasonOverloaded
	}
	return p.best.refusal
}

func (r *Requester) describeAttempt(job *openJob, now time.Duration) specification {
	age := now - job.submittedAt
	s := specification{
		attempt: max(job.attempt, job.token.attempt) + 1, kind: job.Kind, sizeBytes: len(job.input), work: job.work,
		remaining: job.Deadline - age, uploadWithin: RefusalTimeout, isUrgent: job.Urgent, allowsLate: job.AllowLate,
		isFrequent: r.submissions.isFrequent(now), acceptedOn: job.Drones,
	}
	if job.AllowLate && (job.refusedRounds > 0 || job.roundCount > 1 || s.remaining < RefusalTimeout) {
		s.remaining = max(s.remaining, lateDeadline)
	}
	if job.Ticket != nil {
		s.uploadWithin -= age
	} else if !job.AllowLate {
		s.uploadWithin, s.isAdmitted = s.remaining, true
	}
	s.uploadWithin = min(s.uploadWithin, s.remaining)
	s.queuedBytes = r.transfers.GetBytesDueBy(s.getStreamDueTime(now))
	for _, other := range r.open.All() {
		if other == job {
			break
		}
		if other.phase == phaseOffering && !other.State.IsFinal() && !job.Urgent {
			s.queuedBytes += min(len(other.input), standardInputBytes)
		}
	}
	return s
}

// candidate is a drone that the requester hears, judged by its link and its beacon.
type candidate struct {
	accessLink
	// penalty is the expected delay beyond that of an idle drone on a perfect link of the best rate.
	penalty time.Duration
	load    load // zero if the drone has advertised none
}

// rankCandidates returns the drones that may get an offer, best first, without job.avoided if there is another.
func (r *Requester) rankCandidates(job *openJob, s *specification) (ranked []candidate) {
	links, bestRate := r.network.GetDroneLinks(), 0.0
	for index := range links {
		bestRate = max(bestRate, links[index].BytesPerSecond)
	}
	for index := range links {
		link := &links[index]
		if link.Peer.ID == job.avoided && len(links) > 1 {
			continue
		}
		c := candidate{accessLink: accessLink{drone: link.Peer.ID, bytesPerSecond: link.BytesPerSecond, survival: r.network.PredictSurvival(link.Peer.ID, time.Second)}}
		airtime := getTransferTime(s.sizeBytes, link.BytesPerSecond)
		c.penalty = airtime - getTransferTime(s.sizeBytes, bestRate) + scaleDuration(breakPenalty/3, 1-c.survival)
		advertised, isValid := decodeLoad(link.Status)
		if r.tuning.Placement == "" && isValid {
			finish, cost := advertised.access.predictTransfer(s.sizeBytes)
			c.penalty += max(0, finish-airtime) + cost + advertised.getStall()
		}
		c.load = advertised
		if link.IsSuspect || isValid && advertised.freeBytes == 0 {
			c.penalty += RefusalTimeout
		}
		if slices.Contains(job.unableDrones, c.drone) {
			c.penalty += MaxDeadline
		}
		ranked = append(ranked, c)
	}
	slices.SortStableFunc(ranked, func(a, b candidate) int { return cmp.Compare(a.penalty, b.penalty) })
	count := cmp.Or(r.tuning.OfferCount, defaultOfferCount)
	if r.tuning.Placement == PlacementNearest {
		count = 1
	}
	return ranked[:min(count, len(ranked), maxAccessLinks)]
}

// repeatRound is beginRound within the node's retry budget.
func (r *Requester) repeatRound(job *openJob, now time.Duration) {
	class := mesh.ClassUrgent
	if job.AllowLate && !job.Urgent {
		class = mesh.ClassMessage
	}
	if budget := r.getJobBudget(job); len(r.network.GetDroneLinks()) == 0 || budget.TryRetry(class) {
		r.beginRound(job, now)
	} else {
		job.phase, job.timerAt = phaseBackoff, now+budget.GetRetryDelay(class)
	}
}

// beginRound uploads at once to a drone that no bid is likely to beat, or asks the best ones for bids.
func (r *Requester) beginRound(job *openJob, now time.Duration) {
	s := r.describeAttempt(job, now)
	candidates := r.rankCandidates(job, &s)
	lagFactor := r.getLagFactor(job.Ticket)
	job.roundCount++
	job.phase, job.timerAt, job.awaitedBidders = phaseOffering, now, job.awaitedBidders[:0]
	job.best = bid{refusal: ReasonNoCoverage, finish: time.Second}
	job.avoided, job.hasNewRefusal = 0, false
	if r.environment.Versions.IsOutdated() { // it might not be able to read the answers
		candidates, job.best = nil, bid{refusal: ReasonOutdated, finish: time.Minute}
	}
	for index := range candidates {
		c := &candidates[index]
		isFirst := index == 0 && job.roundCount == 1
		// The best drone is asked at least once, and in every round for the capacity that frequent requesters leave.
		isExempt := isFirst || (index == 0 || c.drone == job.reservingDrone) && !s.isFrequent || s.isUrgent || s.isAdmitted
		switch excess := s.getPlacementExcess(r.predictDelays(&s, c, lagFactor)); {
		case excess > 0, !isExempt && r.environment.Random.Float64() < c.load.shedShare:
			r.countEvent("job_offers_shed")
			job.best.mergeRefusal(ReasonOverloaded, excess)
		case isFirst && r.shouldSkipBids(&s, c), r.transfers.IsShared(c.drone): // there, no byte leaves before a grant
			job.ingress, job.best.ready = c.drone, 0
			r.startUpload(job, now)
			return
		case r.sendMessage(c.drone, appendCandidates(s.appendTo(r.beginMessage(typeOffer, job.ID)), candidates)):
			job.awaitedBidders = append(job.awaitedBidders, c.drone)
			job.timerAt = max(job.timerAt, now+r.getTimeout(c.drone))
		}
	}
	if job.roundCount == 1 || len(job.awaitedBidders) == 0 { // otherwise the previous round has the latest known reason
		job.Ticket.setReason(job.getRefusal(), job.best.finish)
	}
	if len(job.awaitedBidders) == 0 && job.best.refusal == ReasonOverloaded && job.Ticket != nil && job.Timing.Placed == 0 &&
		(s.isFrequent || r.IsShedByLag(Request{Deadline: s.remaining, Urgent: job.Urgent, Ticket: job.Ticket})) {
		r.refuseJob(job) // further rounds would cost the saturated processor another record
	}
}

// predictDelays returns the delays of an upload to c that the requester knows without a bid.
func (r *Requester) predictDelays(s *specification, c *candidate, lagFactor float64) delays {
	airtime, wait := getTransferTime(s.sizeBytes, c.bytesPerSecond), scaleDuration(getTransferTime(s.queuedBytes, c.bytesPerSecond), ownQueueShare)
	if r.transfers.IsShared(c.drone) {
		airtime, wait = 0, 0 // only the drone measures them, and asking it costs no upload
	}
	return delays{airtime: airtime, service: airtime, radio: wait, lag: scaleDuration(c.load.getLagDelay(r.environment.GetSustainedLag()), lagFactor)}
}

func (r *Requester) shouldSkipBids(s *specification, best *candidate) bool {
	link, _ := r.network.GetLink(best.drone)
	lag := best.load.lag + r.environment.GetLag() // a round trip that load lengthens is a reason for bids
	isDistant := link.RoundTrip-2*lag > maxBidRoundTrip && best.load.shedShare == 0 && best.penalty < 2*link.RoundTrip
	radioTime, _ := best.load.access.predictTransfer(s.sizeBytes)
	isShort := max(link.GetAirtime(s.sizeBytes), radioTime) <= maxUnbidAirtime
	return !r.tuning.AlwaysOffer && ((isShort && best.load.isLightlyLoaded() || isDistant) && best.penalty < RefusalTimeout || r.tuning.SkipBids)
}

func (r *Requester) handleBid(job *openJob, drone mesh.NodeID, received bid) {
	now := r.getNow()
	if job.phase == phaseBackoff && received.refusal == "" && received.attempt > job.attempt {
		job.phase, job.timerAt = phaseOffering, mesh.Never // the bid was slower than its round
	}
	if job.phase != phaseOffering || received.attempt <= job.attempt {
		return
	}
	job.recordAnswer(drone, received.refusal, now)
	if received.refusal == ReasonOverloaded {
		job.reservingDrone = cmp.Or(job.reservingDrone, drone)
	}
	if received.refusal != "" {
		job.best.mergeRefusal(received.refusal, received.finish)
	} else if job.best.refusal != "" || received.cost < job.best.cost {
		link, _ := r.network.GetLink(drone)
		job.best, job.ingress, job.timerAt = received, drone, min(job.timerAt, now+link.RoundTrip/2)
	}
	job.awaitedBidders = slices.DeleteFunc(job.awaitedBidders, func(awaited mesh.NodeID) bool { return awaited == drone })
	if len(job.awaitedBidders) == 0 {
		r.closeRound(job, now)
	}
}

// closeRound uploads to the best bidder, or decides whether to ask again.
func (r *Requester) closeRound(job *openJob, now time.Duration) {
	if job.best.refusal == "" {
		r.startUpload(job, now)
		return
	}
	refusal, age := job.getRefusal(), now-job.submittedAt
	job.Ticket.setReason(refusal, job.best.finish)
	hasUnaskedDrone := slices.ContainsFunc(r.network.GetDroneLinks(), func(link mesh.Link) bool { return !slices.Contains(job.unableDrones, link.Peer.ID) })
	if hasUnaskedDrone && job.hasNewRefusal && refusal != ReasonOverloaded {
		job.phase, job.timerAt = phaseBackoff, now // the next round asks other drones
		return
	}
	if !hasUnaskedDrone {
		job.unableDrones = nil
	}
	if refusal != ReasonUnknownKind {
		job.mayKindExist, job.kindDoubtedAt = true, now
	}
	if job.best.refusal == ReasonUnknownKind && !hasUnaskedDrone || job.best.refusal == ReasonOverloaded || refusal == ReasonOutdated {
		job.refusedRounds++
	}
	switch {
	case job.State != Pending || job.Timing.Placed != 0 || job.refusedRounds < maxOverloadRounds:
	case job.Ticket != nil:
		r.refuseJob(job)
		return
	case refusal != ReasonUnknownKind || job.mayKindExist && now-job.kindDoubtedAt < maxKindAbsence:
	case age < RefusalTimeout:
		r.commitOutcome(job, newOutcome(Refused, refusal))
		return
	default:
		r.failJob(job, refusal)
		return
	}
	delay := min(max(minRoundDelay, age/10), maxRoundDelay)
	if refusal != ReasonNoCoverage {
		delay = r.environment.ComputeBackoff(minRoundDelay, job.roundCount-1, max(delay, 4*minRoundDelay))
	}
	job.phase, job.timerAt = phaseBackoff, now+delay
	if job.State == Pending {
		job.published.Reason, job.published.Detail = refusal, reasonDetails[refusal]
	}
}
