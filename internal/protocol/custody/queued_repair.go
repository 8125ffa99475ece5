package custody

import (
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

// The rate of an idle link is only an estimate, so a narrow link can get seconds of offers, and most of them wait for
// retransmission and not in its backlog. They are therefore repeated toward a faster drone. The first offer is not withdrawn,
// and its copy stays until another pair is confirmed, so the item is on a second drone as soon as either offer arrives.
const (
	// queuedOfferTimeout is how long the first offer of a repair waits for its link. It doubles with each further offer.
	queuedOfferTimeout = 500 * time.Millisecond
	// The other link must be able to carry all queued offers minSpeedup times in the time that one has waited.
	// That excludes the links of a radio that is itself the bottleneck.
	minSpeedup = 4
	// Its estimated rate may be wrong too, so an offer must also have waited minWaitRatio times as long as any that
	// the other drone has answered within offerDelayLifetime.
	minWaitRatio, offerDelayLifetime = 2, 5 * time.Second
	// An idle link of the same narrow radio passes both tests. Repeated offers therefore go in batches, which end
	// with the offer that reaches repeatBatchBytes, and each batch waits until the link has delivered the previous one.
	// A link that delivers a batch within queuedOfferTimeout gets promptBatchBytes next, which covers a long round trip.
	repeatBatchBytes, promptBatchBytes = 16 << 10, 256 << 10
)

// queuedRepair is the state of a copy whose repair may wait on a link.
type queuedRepair struct {
	isOfferUnanswered bool          // the present pairing is an inline repair, and the partner has sent no state of it
	inTransitAt       time.Duration // when the link was last seen not to have delivered that offer, or 0
	usesRepairClass   bool          // the item is urgent, and the partner's queue of that class was full
	bypassedPartners  []mesh.NodeID // replaced for a queued offer since the last confirmation
}

// queuedOffers summarizes the queued offers toward one drone.
type queuedOffers struct {
	sizeBytes  int
	hasOverdue bool
}

// offerRepair offers c to partnerID in place of a lost partner.
func (r *repairer) offerRepair(c *Copy, partnerID mesh.NodeID) {
	r.replacePartner(c, partnerID)
	c.isOfferUnanswered = c.mayBeAcknowledged && c.IsComplete() && c.isInline()
}

// recordOfferState is called with each state that the partner sends about c.
func (c *Copy) recordOfferState(received state, now time.Duration) {
	if c.isOfferUnanswered && received.pairing >= c.pairing {
		if delay := now - c.pairedAt; delay >= c.partner.getOfferDelay(now) {
			c.partner.offerDelay, c.partner.offerDelayAt = delay, now
		}
		c.isOfferUnanswered = false
	}
}

// getOfferDelay returns the longest time that p has lately taken to answer the offer of a repair. p may be nil.
func (p *partner) getOfferDelay(now time.Duration) time.Duration {
	if p == nil || now-p.offerDelayAt > offerDelayLifetime {
		return 0
	}
	return p.offerDelay
}

// awaitOfferDelivery postpones the query about c while the link may still be retransmitting its offer, and reports whether it did.
// The query would overtake the offer, and the partner's answer would cause a second one.
func (r *repairer) awaitOfferDelivery(c *Copy, now time.Duration) bool {
	if !c.isOfferUnanswered || !r.config.Network.HasUnacknowledged(c.partner.ID, c.getDatagramClass(), c.pairedAt) {
		return false
	}
	c.inTransitAt, c.queryAt = now, now+queryMinInterval
	return true
}

// recordQueuedOffer accounts for c in this scan if its offer is queued.
func (r *repairer) recordQueuedOffer(c *Copy, now time.Duration) {
	if !c.isOfferUnanswered {
		return
	}
	offers := r.queuedOffers[c.partner.ID]
	offers.sizeBytes += len(c.Header) + len(c.Body)
	if (now-c.pairedAt)>>len(c.bypassedPartners) >= queuedOfferTimeout && c.findLeader() == nil {
		offers.hasOverdue, r.overdueOffers = true, append(r.overdueOffers, c)
	}
	r.queuedOffers[c.partner.ID] = offers
}

// repeatOverdueOffers uses the capacity that the first offers of a scan have left, and returns the number of its offers.
// It starts with the latest, so two links that share one bottleneck do not carry the same items at the same time.
func (r *repairer) repeatOverdueOffers(now time.Duration, maxCount int) (offerCount int) {
	for _, c := range slices.Backward(r.overdueOffers) {
		if offerCount == maxCount {
			break
		}
		partnerID := r.findFasterPartner(c, now)
		if partnerID == 0 {
			continue
		}
		c.isFirstAttempt = true
		if r.hasBudget(c) {
			r.countEvent("custody_offers_repeated")
			c.bypassedPartners = append(c.bypassedPartners, c.partner.ID)
			r.offerRepair(c, partnerID)
			c.partner.repeatedBytes, c.partner.repeatedAt = c.partner.repeatedBytes+len(c.Header)+len(c.Body), now
			offerCount++
		}
		c.isFirstAttempt = false
	}
	return offerCount
}

// findFasterPartner returns a drone that should get the overdue offer of c much sooner than its partner, or 0.
func (r *repairer) findFasterPartner(c *Copy, now time.Duration) mesh.NodeID {
	if c.isRemoved() || !c.isOfferUnanswered {
		return 0
	}
	candidates, queuedBytes := r.getCandidates(), r.queuedOffers[c.partner.ID].sizeBytes
	for _, current := range candidates {
		switch id := current.id; {
		case current.isNarrow || current.score < candidates[0].score-maxScoreLoss:
		case r.queuedOffers[id].hasOverdue || slices.Contains(c.bypassedPartners, id) || slices.Contains(c.rejected, id):
		case current.bytesPerSecond*(now-c.pairedAt).Seconds() < float64(minSpeedup*queuedBytes):
		case now-c.pairedAt < minWaitRatio*r.partners.Get(id).getOfferDelay(now):
		case r.config.Network.HasUnacknowledged(id, mesh.ClassRepair, now-queuedOfferTimeout): // such as offers that were repeated elsewhere
		case !r.areOffersSuspended(c, id) && r.canQueueOffer(c, id) && !r.awaitRepeatedBatch(id, now):
			return id
		}
	}
	return 0
}

// awaitRepeatedBatch reports whether the link toward id still has a full batch of repeated offers. It begins the next batch otherwise.
func (r *repairer) awaitRepeatedBatch(id mesh.NodeID, now time.Duration) bool {
	p := r.partners.Get(id)
	if p == nil || p.repeatedBytes < repeatBatchBytes {
		return false
	}
	isRecent := now-p.repeatedAt <= queuedOfferTimeout
	if p.wasBatchPrompt && isRecent && p.repeatedBytes < promptBatchBytes {
		return false
	}
	if r.config.Network.HasUnacknowledged(id, mesh.ClassRepair, p.repeatedAt) {
		r.config.Environment.WakeBy(r.scanAt)
		return true
	}
	p.repeatedBytes, p.wasBatchPrompt = 0, isRecent
	return false
}
