package job

import (
	"math"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/transfer"
)

// On a shared channel a handheld starts each job on its best drone, which grants the uploads in turn and forwards each to a
// near neighbor. Links between drones are blocked without warning, so a silent partner is replaced instead of predicted.
// See journal/upload-grants.md.
const (
	// copyAirtimeWeight turns the airtime of a second copy into the delay that it causes to the drones that sense it.
	copyAirtimeWeight = 3
	// A copy over one kilometer costs idleDistanceCost, plus busyDistanceCost times the busy share of its channel. Half of that grows
	// with the square of the distance, and half with its fourth power. A weaker signal loses more frames to other senders, and its
	// rate control then falls to narrower and louder frames. The rate of an idle link shows neither. See journal/long-copies.md.
	idleDistanceCost, busyDistanceCost = 160 * time.Millisecond, 3400 * time.Millisecond
	// uploadAirtimeWeight does the same for the airtime that an upload loses by a rate that the partner can overhear.
	uploadAirtimeWeight = 6
	// A run queue costs longQueueWeight times more from maxCheapQueueTime on.
	maxCheapQueueTime, longQueueWeight = 400 * time.Millisecond, 3
	// minPartnerSilence is the least silence after which a suspect partner is replaced.
	minPartnerSilence = 120 * time.Millisecond
	// maxSharedQueryTime bounds how long before RefusalTimeout the last forecast is requested. A slow link would otherwise
	// make every slow job add queries to the congestion.
	maxSharedQueryTime = 300 * time.Millisecond
	// maxPartnerReplacements bounds the further copies that a congested channel can cause for one job.
	maxPartnerReplacements = 2
)

// getCopyCost returns the delay that a copy of sizeBytes over link causes to other jobs.
func (d *taskTable) getCopyCost(link *mesh.Link, sizeBytes int) time.Duration {
	cost := copyAirtimeWeight * link.GetAirtime(sizeBytes)
	if d.config.Navigator != nil && link.HasPosition() {
		if fix := d.config.Navigator.GetFix(); fix.Valid {
			squareKilometers := math.Pow(fix.Position.Distance(link.Position)/1000, 2)
			busyShare := 1 - min(1, link.GrantedBytesPerSecond/max(link.BytesPerSecond, 1))
			cost += scaleDuration(idleDistanceCost+scaleDuration(busyDistanceCost, busyShare), squareKilometers*(1+squareKilometers)/2)
		}
	}
	return cost
}

// getLateResultCost returns the further cost of a plan whose result follows its input after executionTime. The wait for a grant and
// a takeover need most of a standard deadline, so a long run queue is worse than the long copy that avoids it.
func (p *planner) getLateResultCost(executionTime time.Duration) time.Duration {
	return longQueueWeight * max(0, executionTime-p.estimate.Total-maxCheapQueueTime)
}

// predictSharedForward is predictForward for a neighbor on a shared channel. The last burst leaves after the upload has ended.
func (p *planner) predictSharedForward(n *neighbor) transferPlan {
	pendingBytes := p.transfers.GetPendingBytes(func(peer mesh.NodeID) bool { return peer == n.link.Peer.ID })
	lastBurst := n.link.GetAirtime(min(p.sizeBytes, standardInputBytes/4))
	copyCost, sizeBytes := p.getCopyCost(n.link, p.sizeBytes), float64(max(p.sizeBytes, 1))
	overhearing := p.transfers.PredictOverhearing(p.requester, n.link.Peer.ID, p.sizeBytes, copyCost.Seconds()/uploadAirtimeWeight/sizeBytes)
	cost := scaleDuration(copyCost, 1-overhearing.Share) + scaleDuration(time.Second, uploadAirtimeWeight*overhearing.ExtraSecondsPerByte*sizeBytes)
	return transferPlan{
		finish:  max(p.upload.finish+lastBurst, n.link.GetAirtime(pendingBytes+p.sizeBytes)) + n.link.RoundTrip/2,
		airtime: max(p.upload.airtime+lastBurst, n.link.GetAirtime(p.sizeBytes)),
		backlog: p.upload.backlog, cost: cost, survival: 1, overhearing: overhearing,
	}
}

// getSharedStreamTimeout returns the silence after which the upload of job to drone counts as dead. A link repeats what it
// has lost, so a new attempt gains only if that link has ended.
func (r *Requester) getSharedStreamTimeout(job *openJob, drone mesh.NodeID) time.Duration {
	link, isLinked := r.network.GetLink(drone)
	hasMoved := !isLinked && len(r.network.GetDroneLinks()) > 0
	if hasMoved && job.Ticket != nil || isLinked && link.UpTime > job.startedAt && !job.isPlaced {
		return 0
	}
	return presenceFactor*transfer.SharedStatusInterval + r.getTimeout(drone)
}

// reportsThroughPartner reports whether t's partner has taken the upload, and is likely to be the shortest path to the
// requester. A repeated report is routed instead.
func (d *taskTable) reportsThroughPartner(t *task) bool {
	partner := t.copy.GetPartner()
	if t.copy.IsPrimary() || t.token.drone != d.self || !t.isAnswered || t.isReportRepeated || !d.transfers.IsShared(partner) {
		return false
	}
	_, hearsRequester := d.network.GetLink(t.id.Requester.ID)
	link, isLinked := d.network.GetLink(partner)
	return !hearsRequester && isLinked && !link.IsSuspect
}

// shouldResign reports whether this drone holds t but cannot execute it. Its standby would wait out a long lease. Each
// drone resigns once, so two that both cannot execute t do not pass it back and forth.
func (d *taskTable) shouldResign(t *task, now time.Duration) bool {
	return t.role == roleHolder && t.isAnswered && !t.hasResigned && t.isRunnable(now) && !d.canExecute(t) && d.transfers.IsShared(t.copy.GetPartner())
}

// replaceSilentPartner sends the second copy of a job that is not yet stored to another neighbor, if the link to its
// partner has stopped answering. A link that is only congested stays, because another copy would add to that. Custody would do so too, but only after the job has been refused.
func (w *Worker) replaceSilentPartner(t *task, now time.Duration) {
	partner := t.copy.GetPartner()
	if t.isStored() || !t.copy.IsPrimary() || t.copy.IsRecovered() || len(t.silentPartners) >= maxPartnerReplacements ||
		!w.transfers.IsShared(partner) || !w.canExecute(t) {
		return
	}
	w.scheduleUpdate(now + minPartnerSilence/4) // the failure detector's verdict may change
	if link, isLinked := w.network.GetLink(partner); isLinked && (!link.IsSuspect || link.Silence < minPartnerSilence) {
		return
	}
	replacement := w.chooseReplacement(t)
	if replacement == 0 {
		return
	}
	w.countEvent("job_partners_replaced")
	t.silentPartners = append(t.silentPartners, partner)
	w.config.Custody.ReplacePartner(t.copy.ID, replacement)
	if t.token.drone == partner {
		w.leases.adoptToken(t, t.token.getNextTerm(w.self))
	}
	t.isAnswered, t.partnerHeardAt, t.renewAt = false, now, now
	w.requestUpdate()
}

// chooseReplacement returns the neighbor that takes another copy of t most cheaply, or 0.
func (w *Worker) chooseReplacement(t *task) (best mesh.NodeID) {
	bestCost := mesh.Never
	for _, link := range w.network.GetDroneLinks() {
		advertised, _ := decodeLoad(link.Status)
		if id := link.Peer.ID; id == t.copy.GetPartner() || slices.Contains(t.silentPartners, id) || link.IsSuspect || advertised.freeBytes < t.sizeBytes {
			continue
		}
		if cost := w.getCopyCost(&link, t.sizeBytes) + advertised.getStall(); cost < bestCost {
			best, bestCost = link.Peer.ID, cost
		}
	}
	return best
}
