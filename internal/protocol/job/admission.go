package job

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

// One rule admits a job: its service time, plus each queueing delay times a weight for its uncertainty,
// must end before the deadline's margin. The requester applies it to beacons, a drone to each plan, and the
// requester again to a slow upload. journal/one-admission-rule.md has the measurements behind the weights.
const (
	// transferWeight applies to waits for a radio or a disk, which depend on other nodes and programs.
	transferWeight = 4.4
	// executionWeight applies to waits in a run queue, whose content is known.
	executionWeight = 1.5
	// lagWeight is about how many turns of an event loop a job waits for, including a margin.
	lagWeight = 36
	// lagSpread is the range of a random factor on the lag of each job. Without it, all requesters would stop
	// and start together.
	lagSpread = 0.8
	// Waiting streams cost airtime, so even a job with a long deadline waits for a radio no longer than
	// maxRadioWait, or than maxQueuedUploads of its own size.
	maxRadioWait     = time.Second
	maxQueuedUploads = 8
	// ownQueueShare discounts the wait for the handheld's own earlier uploads, which is better known.
	ownQueueShare = 0.55
	// urgentCaution lets an urgent job in when the queues are full for others.
	urgentCaution = 0.95
)

// delays is the predicted time until a job's result, by cause.
type delays struct {
	service   time.Duration // upload, execution and round trips, if nothing else ran
	airtime   time.Duration // the upload's part of service
	radio     time.Duration // behind other transfers
	disk      time.Duration
	execution time.Duration // behind other executions
	lag       time.Duration // of each turn of an event loop, as far as jobs cause it
}

// getExcess returns by how much d is too long for the job, or at most zero to admit it.
func (s *specification) getExcess(d delays) time.Duration {
	if s.isAdmitted {
		return d.service + d.radio + d.disk + d.execution - s.remaining
	}
	if s.isDeferred() {
		d.service = 0 // it has no deadline, so only its wait is limited
	}
	wait, lagWait := scaleDuration(d.radio+d.disk, transferWeight)+scaleDuration(d.execution, executionWeight), scaleDuration(d.lag, lagWeight)
	if s.isUrgent {
		wait, lagWait = scaleDuration(wait, urgentCaution), 0
	}
	return d.service + wait + lagWait + getDeadlineMargin(s.remaining) - s.remaining
}

// getPlacementExcess is getExcess for a job that would join the radio's queue.
func (s *specification) getPlacementExcess(d delays) time.Duration {
	return max(s.getExcess(d), d.radio-max(maxRadioWait, maxQueuedUploads*d.airtime))
}

// getLagFactor returns the job's random factor on the lag. A new draw in each round would admit nearly all.
// Low factors are rare, so that the admitted rate changes gently with the lag in a heavy overload too.
func (r *Requester) getLagFactor(ticket *Ticket) float64 {
	ticket = cmp.Or(ticket, &Ticket{})
	if ticket.lagFactor == 0 {
		ticket.lagFactor = 1 + lagSpread*math.Sqrt(r.environment.Random.Float64())
	}
	return ticket.lagFactor
}

// IsShedByLag reports whether a handheld whose processor is saturated should refuse request at once: its own lag
// is too long, or every drone asks for fewer offers. It ignores the input, so a caller can ask before it spends
// processor time on that.
func (r *Requester) IsShedByLag(request Request) bool {
	s, links := specification{remaining: request.Deadline - request.Age, isUrgent: request.Urgent}, r.network.GetDroneLinks()
	lag, draw := scaleDuration(r.environment.GetLastingLag(), r.getLagFactor(request.Ticket)), r.environment.Random.Float64()
	return len(links) > 0 && s.remaining > 0 && !s.isUrgent && !slices.ContainsFunc(links, func(link mesh.Link) bool {
		drone, _ := decodeLoad(link.Status)
		drone.lag = 0
		return draw >= drone.shedShare && s.getExcess(delays{lag: drone.getLagDelay(lag)}) <= 0
	})
}
