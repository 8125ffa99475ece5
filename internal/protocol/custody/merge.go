package custody

import (
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

// When a partition separates two partners, both repair, and the item has two pairs that do not know of each other. So a
// drone keeps asking the partners that it has replaced for their silence. If one answers from another confirmed pair, the
// drone pairs with it again. The two other drones then drop their copies, as after any repair.
const (
	maxLostPartners = 4
	// lostQueryInterval separates the queries to a lost partner that does not answer.
	lostQueryInterval = 2 * time.Second
)

// merge is the state of a copy whose item may have another pair.
type merge struct {
	// mayHaveOtherPair is set by the loss of a partner and by a restart, and is passed on with each offer.
	mayHaveOtherPair bool

	lostPartners []mesh.NodeID
	mergeDrone   mesh.NodeID // a lost partner that is in another pair, or 0
	mergePairing pairing     // of that pair
}

// recordPartnerChange is called before c takes the partner partnerID.
func (c *Copy) recordPartnerChange(partnerID mesh.NodeID) {
	if c.partner.isSuspect {
		c.addLostPartner(c.partner.ID)
	}
	c.forgetLostPartner(partnerID)
}

func (m *merge) addLostPartner(drone mesh.NodeID) {
	m.mayHaveOtherPair = true
	if !slices.Contains(m.lostPartners, drone) {
		m.lostPartners = append(m.lostPartners[max(len(m.lostPartners)+1-maxLostPartners, 0):], drone)
	}
}

func (m *merge) forgetLostPartner(drone mesh.NodeID) {
	m.lostPartners = slices.DeleteFunc(m.lostPartners, func(id mesh.NodeID) bool { return id == drone })
}

// queryLostPartners asks each lost partner about one copy, and about the others once it has answered.
func (r *repairer) queryLostPartners(now time.Duration) {
	isProbeDue, budget := now >= r.lostQueryAt, maxVerifiedCount
	if isProbeDue {
		r.lostQueryAt = now + lostQueryInterval
	} else if len(r.returnedPartners) == 0 {
		return
	}
	var probed []mesh.NodeID
	for _, c := range r.copies.All() {
		for _, drone := range c.lostPartners {
			switch {
			case !c.IsConfirmed() || c.mergeDrone != 0 || r.isDraining:
				continue
			case budget > 0 && slices.Contains(r.returnedPartners, drone):
				budget--
			case isProbeDue && !slices.Contains(probed, drone):
				probed = append(probed, drone)
			default:
				continue
			}
			r.sendStateInClass(mesh.Peer{ID: drone}, c, flagQuery, c.Class)
		}
	}
	r.returnedPartners = nil
}

func (t *copyTable) handleLostPartnerState(c *Copy, drone mesh.NodeID, received state) {
	if !slices.Contains(t.returnedPartners, drone) {
		t.returnedPartners = append(t.returnedPartners, drone)
	}
	switch isInOtherPair := received.flags&flagElsewhere != 0; {
	case received.flags&flagAbsent != 0, isInOtherPair && received.revision != c.Revision: // the owners arbitrate between revisions
		c.forgetLostPartner(drone)
	case isInOtherPair && received.flags&flagAnswer != 0 && c.IsConfirmed():
		c.mergeDrone, c.mergePairing, c.isFirstAttempt = drone, received.pairing, true
		t.unsettled.Set(c.ID, c)
	}
}

// mergePairs offers the confirmed copy c to its mergeDrone if the link has capacity, and reports whether it did.
// A merge only removes surplus copies, so unlike a repair it waits for new traffic.
func (r *repairer) mergePairs(c *Copy) bool {
	if !r.hasBudget(c) || !r.hasQueueCapacity(c.mergeDrone, c.Class) || !r.hasQueueCapacity(c.mergeDrone, c.getDatagramClass()) {
		return false
	}
	r.countEvent("custody_merges")
	c.pairing = max(c.pairing, c.mergePairing)
	r.replacePartner(c, c.mergeDrone)
	return true
}
