package custody

import "slices"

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
	return c.partnerState != partnerNeeded && !c.partner.isSuspect && !c.wasRefused
}

// isBehind reports whether the latest offer of c is useless, because its leader needs or has had a later one.
func (c *Copy) isBehind(leader *Copy) bool {
	return leader.partnerState == partnerNeeded || leader.IsPrimary() && leader.pairingIndex > c.pairingIndex || c.IsPrimary() && leader.partner != c.partner
}
