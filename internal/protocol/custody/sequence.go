package custody

import (
	"slices"
	"time"
)

// No drone takes a copy before its provisional predecessors, so one rule orders the repair of a sequence: a copy is
// offered behind its leader, to the same drone, and again whenever the leader is. Only a copy without a leader times out,
// unless the partner's states were lost. copyTable.unsettled lists each copy after its predecessors, so one scan
// applies the rule to a whole sequence.

// isProvisional reports whether c is kept and may never have been on two drones.
func (c *Copy) isProvisional() bool {
	return c != nil && !c.wasOnTwoDrones && !c.isRemoved()
}

// IsRecovered reports whether c was read from disk and has not been confirmed since.
func (c *Copy) IsRecovered() bool { return c.isRecovered }

// IsLaterCopy reports whether this run got c as a repair, a hand-over or a third copy, so that other drones have held its item before.
func (c *Copy) IsLaterCopy() bool { return c.isLaterCopy }

// GetCreationTime returns the Clock time since which this run has had c. That precedes Owner.HandleCopy for a distant copy.
func (c *Copy) GetCreationTime() time.Duration { return c.createdAt }

// linkPredecessors makes c follow, in offers and repairs, those of its Predecessors that are provisional here.
func (t *copyTable) linkPredecessors(c *Copy) {
	c.predecessors = nil
	for _, id := range c.Predecessors {
		if predecessor := t.copies.Get(id); predecessor.isProvisional() {
			c.predecessors = append(c.predecessors, predecessor)
		}
	}
}

// EscalateItem makes the copy of the item id urgent if it is provisional, so that its next offer may exceed the partner's quotas.
func (t *copyTable) EscalateItem(id string) {
	if c := t.copies.Get(id); c.isProvisional() && !c.IsUrgent {
		charged, chargeBytes := t.getUsage(&c.Item), c.chargeBytes
		charged.setCharge(c, 0)
		c.IsUrgent, c.retryAt = true, t.getNow()
		charged.setCharge(c, chargeBytes)
		for _, predecessor := range c.Predecessors {
			t.EscalateItem(predecessor)
		}
	}
}

// linkRecovered links the copies that were read in the order of their IDs, and lists each after its predecessors.
func (t *copyTable) linkRecovered() {
	isVisited := map[*Copy]bool{}
	var moveToEnd func(*Copy)
	moveToEnd = func(c *Copy) {
		if isVisited[c] {
			return
		}
		isVisited[c] = true
		t.linkPredecessors(c)
		for _, predecessor := range c.predecessors {
			moveToEnd(predecessor)
		}
		t.unsettled.Delete(c.ID)
		t.unsettled.Set(c.ID, c)
	}
	for _, c := range t.copies.All() {
		moveToEnd(c)
	}
}

// findLeader returns the first provisional predecessor of c, or nil.
func (c *Copy) findLeader() *Copy {
	if index := slices.IndexFunc(c.predecessors, (*Copy).isProvisional); index >= 0 {
		return c.predecessors[index]
	}
	return nil
}

// canBeFollowed reports whether the partner of c is likely to take c, and so its successors.
func (c *Copy) canBeFollowed() bool {
	h := c.findHolder(c.partnerID)
	return h != nil && !h.isSuspect && !c.wasRefused
}

// isBehind reports whether the latest offer of c is useless, because its leader needs or has had a later one.
func (c *Copy) isBehind(leader *Copy) bool {
	return leader.needsPartner() || leader.IsPrimary() && leader.offerIndex > c.offerIndex || c.IsPrimary() && leader.partnerID != c.partnerID
}

// followLeader applies the rule to the unconfirmed copy c. The holders of a copy that was read from disk have probably
// confirmed it, so they are asked whatever the leader does.
func (t *copyTable) followLeader(c *Copy, now time.Duration) {
	leader, partner := c.findLeader(), c.findHolder(c.partnerID)
	switch {
	case leader == nil || c.offerIndex == 0 || c.isSurplus():
	case !c.isBehind(leader):
		if partner != nil && leader.partnerID == partner.ID && max(partner.awaitedAt, partner.answeredAt) >= partner.stateLostAt {
			partner.queryAt = max(partner.queryAt, now+queryMinInterval)
		}
	case c.IsPrimary() || c.IsComplete():
		// An offer that is parked would keep the leader out of its lane.
		for _, h := range slices.Clone(c.holders) {
			if leading := leader.findHolder(h.ID); leading == nil || !h.isRepair {
				t.removeHolder(c, h.ID)
			}
		}
		if c.assignment.partner != 0 && c.IsPrimary() {
			t.setAssignment(c, c.assignment.withoutDrone(c.assignment.partner))
		}
	}
}
