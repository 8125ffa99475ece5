package custody

import (
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

// A draining drone asks each partner to pair with another drone, and drops its copy when that pair is confirmed. If
// the partner moves nothing, it may have no other neighbor, so the draining drone pairs with one of its own and asks that.
const (
	// handOverMinAge lets a young copy on a draining drone finish and be released instead of moved.
	handOverMinAge = time.Second
	// handOverTimeout is how long a draining drone waits for a partner that moves none of their copies.
	handOverTimeout = time.Second
)

// handOver is the state of a copy whose drone or partner is draining.
type handOver struct {
	isPartnerLeaving bool
	isRequestSent    bool          // the present partner has been asked to pair elsewhere
	requestedAt      time.Duration // when it was first asked
	// formerPartners have been left or tried by a draining drone, which chooses none of them again of its own accord.
	formerPartners []mesh.NodeID
}

// Drain refuses new items and hands every copy over to other drones.
func (m *Manager) Drain() {
	m.isDraining = true
	for id, c := range m.copies.All() {
		c.queryAt, c.isFirstAttempt = max(m.getNow(), c.createdAt+handOverMinAge), true
		m.unsettled.Set(id, c)
	}
}

// handlePartnerLeaving schedules a new pairing for c, which stays confirmed until then.
func (t *copyTable) handlePartnerLeaving(c *Copy) {
	c.partner.refusedUntil = t.getNow() + partnerRetention
	if !c.isPartnerLeaving {
		c.isPartnerLeaving, c.isFirstAttempt = true, true
		t.unsettled.Set(c.ID, c)
		t.config.Environment.WakeBy(t.getNow() + scanInterval)
	}
}

// advanceHandOver advances a confirmed copy whose drone or partner is draining, and reports whether it sent anything.
func (r *repairer) advanceHandOver(c *Copy, now time.Duration) bool {
	if !r.hasBudget(c) {
		return false
	}
	isPartnerMoving := now < c.partner.handedOverAt+handOverTimeout
	isOverdue := c.isRequestSent && now >= c.requestedAt+handOverTimeout && !isPartnerMoving
	if c.isPartnerLeaving || isOverdue {
		excluded := append(slices.Clip(c.formerPartners), c.partner.ID)
		switch partnerID, mustWait := r.chooseReplacement(c, excluded); {
		case mustWait:
			return false
		case partnerID != 0:
			if isOverdue {
				c.formerPartners = append(excluded, partnerID)
			}
			c.rejected = append(c.rejected, c.partner.ID)
			r.replacePartner(c, partnerID)
			return true
		}
		c.isPartnerLeaving = false // it asks again
	}
	if !r.isDraining {
		r.unsettled.Delete(c.ID)
		return false
	}
	// A partner that works through its requests needs no reminder.
	if now < c.queryAt || c.isRequestSent && c.answeredAt > c.requestedAt && isPartnerMoving {
		return false
	}
	return r.queryPartner(c, now)
}
