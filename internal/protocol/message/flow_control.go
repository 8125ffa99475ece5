package message

import (
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/ordered"
	"github.com/vuhara/swarmnet/internal/base/timer"
	"github.com/vuhara/swarmnet/internal/protocol/custody"
)

// A shared channel that is offered too much carries less, so ordinary messages have end-to-end flow control there. A drone lets
// only a window of them be on their way to their recipients. Each receipt admits the next, and the window shrinks while frames
// wait for the channel. The other submissions wait in the drone's memory, and their senders submit nothing further until
// then, so a backlog stays on the senders' disks. See journal/flow-control.md.
const (
	// The window is in slots. A message takes one, and another for each slotBytes.
	minFlowWindow, idleFlowWindow = 2, 24
	slotBytes                     = 4 << 10
	// In each flowReviewInterval with congestion, the window falls to flowDecrease of its use.
	flowReviewInterval, flowDecrease = 250 * time.Millisecond, 0.85
	// A full window grows by flowIncrease of itself with each receipt, or by a slot after calmDuration without congestion.
	flowIncrease, calmDuration = 0.125, 5 * time.Second
	// A channel is congested if frames wait for it longer than maxChannelWait. The mesh also is beyond maxBusyShare, where more
	// frames only collide, and starve other drones than their senders. Both limits fall to those of a backlog while the
	// messages' wait rises to backlogWait: a backlog is late anyway, and uploads get only what messages leave.
	maxChannelWait, backlogChannelWait = 200 * time.Millisecond, 30 * time.Millisecond
	maxBusyShare, backlogBusyShare     = 0.72, 0.55
	backlogWait                        = 5 * time.Second
	// maxWaitingBytes bounds the waiting submissions. One that is dropped is submitted again.
	maxWaitingBytes = 4 << 20
	// A sender is told of an expected wait from minReportedWait on. It repeats the submission after twice that wait, up to maxReportedWait.
	minReportedWait, maxReportedWait = 500 * time.Millisecond, 30 * time.Second
	// slowCopyDelay precedes the timeout of a sender that has heard nothing.
	slowCopyDelay = maxCopyDelay + time.Second
	// For waitMemory after such a wait, a sender has at most maxBatchCount ordinary submissions in flight.
	waitMemory, maxBatchCount = 5 * time.Second, 6
)

// pendingSubmission is a submission that a drone has neither forwarded nor copied.
type pendingSubmission struct {
	envelope *envelope
	item     *custody.Item
	// queuedAt is the Clock time at which its sender queued it.
	queuedAt, arrivedAt time.Duration
	isFromSharedChannel bool
	isReported          bool // its sender knows that it waits
}

func (s *pendingSubmission) getSlotCount() int { return 1 + len(s.item.Body)/slotBytes }

// flowWindow is the drone's side.
type flowWindow struct {
	waiting       ordered.Map[string, *pendingSubmission] // by item ID, in the order of arrival
	waitingBytes  int
	admitted      ordered.Map[ID, *admission] // in the order of admission
	usedCount     int
	limit         float64
	slotTime      time.Duration // the smoothed time for which a message holds its slots
	accessWait    time.Duration // smoothed over the links of the admitted messages' senders
	meshSurvey    mesh.Channel
	meshBusyShare float64
	congestedAt   time.Duration
	reviewTimer   timer.Timer
	admitTimer    timer.Timer
}

type admission struct {
	slotCount  int
	admittedAt time.Duration
	isReported bool // see reportSlowCopy
}

func (c *Custodian) initFlowWindow() {
	c.flow = flowWindow{limit: idleFlowWindow, congestedAt: c.Clock.Now() - calmDuration}
	c.flow.reviewTimer.Fire, c.flow.admitTimer.Fire = c.reviewFlow, c.admitWaiting
}

func getChannelWait(link *mesh.Link) time.Duration { return link.QueueDelay - link.Hold }

// queueSubmission admits an ordinary submission from a shared channel, or lets it wait.
func (c *Custodian) queueSubmission(s *pendingSubmission) {
	f := &c.flow
	switch earlier := f.waiting.Get(s.item.ID); {
	case earlier != nil:
		c.reportWait(earlier)
	case c.held[s.envelope.id] != nil:
		c.acceptSubmission(s)
		c.reportSlowCopy(s.envelope.id, min(c.Clock.Now()-s.queuedAt, c.getTimeout())) // it may have been queued long before its submission
	case c.custody.CheckAdmission(s.item, len(s.item.Body)) != nil: // it gets a refusal
		c.acceptSubmission(s)
	case f.waiting.Len() == 0 && float64(f.usedCount) < f.limit:
		c.admitSubmission(s)
	default:
		c.Counters["message_submissions_waiting"]++
		if f.waitingBytes+len(s.item.Body) <= maxWaitingBytes {
			f.waiting.Set(s.item.ID, s)
			f.waitingBytes += len(s.item.Body)
		}
		if f.getExpectedWait() >= minReportedWait {
			c.reportWait(s)
		}
	}
}

func (f *flowWindow) getExpectedWait() time.Duration {
	return min(time.Duration(float64(f.waiting.Len())/f.limit*float64(f.slotTime)), maxReportedWait)
}

func (c *Custodian) reportWait(s *pendingSubmission) {
	s.isReported = true
	c.sendWait(s.envelope.id, max(c.flow.getExpectedWait(), c.Clock.Now()-s.arrivedAt))
}

// reportSlowCopy stops the sender of the message id if that waits for its second copy, and a repeated submission could not help.
func (c *Custodian) reportSlowCopy(id ID, wait time.Duration) {
	if h := c.held[id]; h != nil && h.isSenderWaiting && !h.isConfirmed() && c.getPath().heldDelay > 0 {
		c.sendWait(id, wait)
	}
}

func (c *Custodian) sendWait(id ID, wait time.Duration) {
	c.sendDatagram(id.Sender.ID, false, appendID(c.beginDatagram(kindWait), id).Duration(wait))
}

// admitSubmission starts s whatever the window, after its waiting predecessors.
func (c *Custodian) admitSubmission(s *pendingSubmission) {
	f, now := &c.flow, c.Clock.Now()
	c.removeWaiting(s.item.ID)
	if link, isLinked := c.network.GetLink(s.item.Origin); isLinked {
		f.accessWait += (min(getChannelWait(&link), 2*f.getWaitLimit(now)) - f.accessWait) / 8
	}
	c.acceptSubmission(s)
	if id := s.envelope.id; c.held[id] != nil && !f.admitted.Has(id) {
		f.admitted.Set(id, &admission{slotCount: s.getSlotCount(), admittedAt: now})
		f.usedCount += s.getSlotCount()
	}
	c.timers.ScheduleWithin(&f.reviewTimer, flowReviewInterval)
}

func (c *Custodian) removeWaiting(itemID string) {
	if s := c.flow.waiting.Get(itemID); s != nil {
		c.flow.waiting.Delete(itemID)
		c.flow.waitingBytes -= len(s.item.Body)
	}
}

// acceptSubmission delivers s and takes it into custody. Its waiting predecessors go first.
func (c *Custodian) acceptSubmission(s *pendingSubmission) {
	c.removeWaiting(s.item.ID) // s may be an escalated form of it
	for _, id := range s.item.Predecessors {
		if earlier := c.flow.waiting.Get(id); earlier != nil {
			c.admitSubmission(earlier)
		}
	}
	if s.isFromSharedChannel && c.canPostponeCopy(s.envelope, s.item) {
		c.postponeCopy(s.envelope, s.item, s.queuedAt)
	} else {
		c.takeCustody(s.envelope, s.item, s.queuedAt)
	}
}

func (c *Custodian) admitWaiting() {
	for _, s := range c.flow.waiting.All() {
		if float64(c.flow.usedCount) >= c.flow.limit {
			return
		}
		c.admitSubmission(s)
	}
}

// releaseSlots ends the admission of the message id, if it has one.
func (c *Custodian) releaseSlots(id ID, isDelivered bool) {
	f, now := &c.flow, c.Clock.Now()
	ended := f.admitted.Get(id)
	if ended == nil {
		return
	}
	f.admitted.Delete(id)
	f.usedCount, f.slotTime = f.usedCount-ended.slotCount, f.slotTime+(now-ended.admittedAt-f.slotTime)/16
	switch isFull := f.waiting.Len() > 0 || 2*float64(f.usedCount) >= f.limit; {
	case !isDelivered || !isFull:
	case now-f.congestedAt >= calmDuration:
		f.limit++
	case now-f.congestedAt > flowReviewInterval:
		f.limit += flowIncrease
	}
	if f.waiting.Len() > 0 {
		c.timers.ScheduleWithin(&f.admitTimer, 0)
	}
}

// getLateness rises from 0 to 1 while the first waiting message ages to backlogWait.
func (f *flowWindow) getLateness(now time.Duration) float64 {
	for _, first := range f.waiting.All() {
		return min(float64(now-first.queuedAt)/float64(backlogWait), 1)
	}
	return 0
}

// getWaitLimit returns the wait for the channel that counts as congestion.
func (f *flowWindow) getWaitLimit(now time.Duration) time.Duration {
	return maxChannelWait - time.Duration(f.getLateness(now)*float64(maxChannelWait-backlogChannelWait))
}

// sampleMeshLoad updates meshBusyShare from the radio's survey.
func (c *Custodian) sampleMeshLoad() {
	f, links := &c.flow, c.network.GetDroneLinks()
	if len(links) == 0 {
		f.meshBusyShare = 0
		return
	}
	previous := f.meshSurvey
	f.meshSurvey = c.network.GetChannel(links[0].Peer.ID)
	if elapsed, busyTime := f.meshSurvey.SampledAt-previous.SampledAt, f.meshSurvey.BusyTime-previous.BusyTime; previous.ID == f.meshSurvey.ID && elapsed > 0 && busyTime >= 0 {
		f.meshBusyShare += (float64(busyTime)/float64(elapsed) - f.meshBusyShare) * float64(elapsed) / float64(elapsed+flowReviewInterval)
	}
}

// getMeshWait returns the median wait of this drone's links, so that one blocked link is no congestion.
func (c *Custodian) getMeshWait() time.Duration {
	waits := []time.Duration{0}
	for _, link := range c.network.GetDroneLinks() {
		waits = append(waits, getChannelWait(&link))
	}
	slices.Sort(waits)
	return waits[len(waits)/2]
}

// reviewFlow adapts the window, frees the slots of the messages that no receipt is expected for, and reports long waits.
func (c *Custodian) reviewFlow() {
	f, now := &c.flow, c.Clock.Now()
	c.sampleMeshLoad()
	busyLimit := maxBusyShare - f.getLateness(now)*(maxBusyShare-backlogBusyShare)
	if max(c.getMeshWait(), f.accessWait) > f.getWaitLimit(now) || f.meshBusyShare > busyLimit {
		c.Counters["message_flow_decreases"]++
		f.limit, f.congestedAt = max(min(f.limit, max(float64(f.usedCount), idleFlowWindow))*flowDecrease, minFlowWindow), now
	} else if unusedLimit := max(4*float64(f.usedCount), idleFlowWindow); f.limit > unusedLimit {
		f.limit = max(f.limit*flowDecrease, unusedLimit)
	}
	for id, admitted := range f.admitted.All() {
		switch h, age := c.held[id], now-admitted.admittedAt; {
		case h == nil || h.isConfirmed() && !h.hasReachableRecipient():
			c.releaseSlots(id, false)
		case age > max(c.getTimeout(), slowCopyDelay):
			c.Counters["message_flow_timeouts"]++
			f.limit = max(f.limit-1, minFlowWindow) // the congestion may be beyond this drone's links
			c.releaseSlots(id, false)
		case age > slowCopyDelay && !admitted.isReported:
			admitted.isReported = true
			c.reportSlowCopy(id, age)
		}
	}
	c.admitWaiting()
	for _, s := range f.waiting.All() {
		if !s.isReported && now-s.arrivedAt >= minReportedWait {
			c.reportWait(s)
		}
	}
	if f.admitted.Len()+f.waiting.Len() > 0 || f.limit > idleFlowWindow {
		c.timers.ScheduleAfter(&f.reviewTimer, flowReviewInterval)
	}
}

func (h *heldMessage) hasReachableRecipient() bool {
	return slices.ContainsFunc(h.tasks, func(t *heldTask) bool { return h.custodian.dispatcher.isReachable(t.recipient) })
}

// flowState is the sender's side.
type flowState struct {
	inFlightCount int // of the ordinary submissions
	waitingCount  int // of those, the ones that wait at their drone
	waitEndedAt   time.Duration
}

// handleWait takes a drone's report that the submission of the message id waits there.
func (s *sender) handleWait(drone mesh.NodeID, id ID, wait time.Duration) {
	m := s.findOpen(id)
	if m == nil || m.submissionState != submissionInFlight || drone != m.custodian || m.queue != &s.uplink.ordinary {
		return
	}
	if m.reportedWait == 0 {
		s.uplink.flow.waitingCount++
	}
	m.reportedWait, m.timedFrom = min(max(wait, minReportedWait), maxReportedWait), s.Clock.Now()
	for _, l := range m.links {
		if l.isBackup && l.attemptCount == 0 {
			l.dueAt = mesh.Never // its own delivery would bypass the window; resumeBackups follows the drone's next answer
		}
	}
}

// endFlow is called when the ordinary submission of m leaves flight.
func (s *sender) endFlow(m *outgoing) {
	f := &s.uplink.flow
	f.inFlightCount--
	if m.reportedWait > 0 {
		f.waitingCount, f.waitEndedAt, m.reportedWait = f.waitingCount-1, s.Clock.Now(), 0
	}
}

// isFlowOpen reports whether an ordinary message may be submitted now.
func (s *sender) isFlowOpen() bool {
	f, now := &s.uplink.flow, s.Clock.Now()
	if f.waitingCount > 0 || f.inFlightCount >= maxBatchCount && now-f.waitEndedAt < waitMemory {
		return false // the end of a flight resumes the submissions
	}
	// A collapsed access channel carries no report either.
	if links := s.network.GetDroneLinks(); len(links) == 1 && links[0].Hold > 0 && s.network.HasUnacknowledged(links[0].Peer.ID, mesh.ClassMessage, now-maxPathTimeout/2) {
		s.timers.ScheduleWithin(&s.uplink.timer, progressInterval)
		return false
	}
	return true
}
