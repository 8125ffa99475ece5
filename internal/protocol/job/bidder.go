package job

import (
	"errors"
	"math"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/protocol/custody"
)

const (
	// reservedUploadCount is how many standard uploads a frequent requester leaves free in a shared radio's queue.
	reservedUploadCount = 2
	// overdueMargin covers the syncs and the confirmation, and the usual error of a plan.
	overdueMargin = 100 * time.Millisecond
	// maxHorizon bounds the time for which links are asked to last; longer jobs rely on rerouting.
	maxHorizon = 3 * time.Second
)

// bidder answers offers with the best plan that this drone's links and queues allow.
type bidder struct {
	*loadMeter
}

// planJob finds the cheapest plan that the admission rule accepts.
func (b *bidder) planJob(id ID, s *specification, accessLinks []accessLink) *planner {
	now, requester := b.getNow(), id.Requester.ID
	hasCompetitor := slices.ContainsFunc(b.queue, func(t *task) bool { return t.id.Requester.ID != requester && !t.copy.IsComplete() })
	p := &planner{
		specification: s, self: b.self, tuning: &b.config.Tuning, accessLinks: accessLinks, radioFactor: 1,
		best: bid{attempt: s.attempt, refusal: ReasonUnstablePath, finish: time.Second},
	}
	access, isLinked := b.network.GetLink(requester)
	if !isLinked {
		return p
	}
	p.best.refusal = getCustodyRefusal(b.config.Custody.CheckAdmission(&custody.Item{Origin: requester, Destination: requester}, s.sizeBytes))
	if b.exceedsBacklog(id, s) {
		p.best.refusal = ReasonOverloaded
	}
	if p.best.refusal != "" {
		return p
	}
	b.access.peer, b.access.bytesPerSecond, p.best.refusal = requester, access.RadioBytesPerSecond, ReasonNoStandby
	if b.access.survey.ID != 0 {
		b.access.bytesPerSecond = min(access.RadioBytesPerSecond, access.BytesPerSecond) // a channel carries one link at a time
	}
	p.own, p.estimate, p.half, p.roundTrip = b.measureLoad(now), b.estimateWork(s, Part{}), b.estimateHalf(s), access.RoundTrip
	links := b.network.GetDroneLinks()
	for index := range links {
		if p.own.mesh.channel|p.own.access.channel != 0 {
			neighbor, _ := decodeLoad(links[index].Status)
			p.nearbyRadios = append(p.nearbyRadios, neighbor.mesh, neighbor.access)
			if neighbor.access.channel == p.own.mesh.channel {
				p.accessOverlap += 1 / float64(len(links))
			}
		}
	}
	p.overdueTime = b.measureOverdueTime(id, now)
	b.planUpload(p, &access)
	if !hasCompetitor && (s.queuedBytes > 0 || b.tasks.Get(id) != nil) {
		p.radioFactor = ownQueueShare
	}
	if s.isFrequent && hasCompetitor {
		p.reservedTime = reservedUploadCount * min(p.own.access.backlog, p.own.access.airtime)
	}
	for index := range links {
		link := links[index]
		neighbor, isValid := decodeLoad(link.Status)
		neighbor.freeIn, neighbor.work = max(0, neighbor.freeIn-statusAge), max(0, neighbor.work-statusAge)
		if !isValid || link.IsSuspect {
			continue
		}
		p.planWithNeighbor(&neighborPlan{
			link: &link, load: neighbor,
			pendingBytes:    b.config.Transfers.GetPendingBytes(func(peer mesh.NodeID) bool { return peer == link.Peer.ID }),
			predictSurvival: func(horizon time.Duration) float64 { return b.predictSurvival(link.Peer.ID, horizon) },
		})
	}
	return p
}

// measureOverdueTime returns how far the inputs of other jobs are behind their plans, which shows waits that no
// backlog explains. It ignores the worst, since one broken link says nothing about the others.
func (b *bidder) measureOverdueTime(id ID, now time.Duration) time.Duration {
	var worst, second time.Duration
	for _, t := range b.tasks.All() {
		if overdue := now - t.createdAt - t.plannedStorage; t.id != id && !t.isStored() && !t.copy.IsRecovered() {
			worst, second = max(worst, overdue), max(second, min(worst, overdue))
		}
	}
	return max(0, second-overdueMargin)
}

// planUpload predicts the requester's upload to this drone. The requester knows its own rate best.
func (b *bidder) planUpload(p *planner, access *mesh.Link) {
	link := accessLink{drone: b.self, bytesPerSecond: access.BytesPerSecond}
	index := slices.IndexFunc(p.accessLinks, func(l accessLink) bool { return l.drone == b.self })
	if index >= 0 {
		link = p.accessLinks[index]
	}
	p.upload = p.predictUpload(&p.own, &link, p.queuedBytes)
	horizon := p.upload.finish + p.estimate.Total
	p.upload.survival = b.predictSurvival(access.Peer.ID, horizon)
	if index >= 0 {
		// The requester predicts one second, from more beacons than this drone has. Average the two break rates.
		p.upload.survival = math.Sqrt(p.upload.survival * math.Pow(link.survival, min(horizon, maxHorizon).Seconds()))
	}
}

func (d *taskTable) estimateWork(s *specification, part Part) Estimate {
	estimate := d.config.Runner.Estimate(s.kind, s.work, part)
	if !s.work.IsStreamed {
		estimate.Total += min(d.config.Store.GetSyncDelay(), maxSyncOverrun) // see crashLog.markRunning
	}
	estimate.Total = max(estimate.Total, time.Microsecond)
	if d.config.Tuning.DisableStreaming || !s.work.IsStreamed {
		estimate.Tail = estimate.Total
	}
	return estimate
}

func getCustodyRefusal(err error) Reason {
	switch {
	case err == nil:
		return ""
	case errors.Is(err, custody.ErrDraining):
		return ReasonNoStandby
	}
	return ReasonStoreFull
}

func (b *bidder) predictSurvival(neighbor mesh.NodeID, horizon time.Duration) float64 {
	return b.network.PredictSurvival(neighbor, min(horizon, maxHorizon))
}
