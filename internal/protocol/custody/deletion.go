package custody

import (
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

// The deletion rule. A drone deletes a surplus copy when enough other drones have answered Have to the Ask of its
// present round. A drone that answers Have has synced the asker's revision, and voids its own round. Of any drones that
// ask each other, the last to delete thus leaves that many copies. model/deletion.pml checks the rule with these names.
const (
	// minHaveCount is the number of copies that a deletion leaves. An item that waits keeps one more.
	minHaveCount = 2
	// roundTimeout ends a round, so that no Have counts long after its drone may have been lost and replaced.
	roundTimeout = 10 * time.Second
)

// round is one attempt to delete a surplus copy. The zero value is no round.
type round struct {
	nonce    uint64
	openedAt time.Duration
	haves    []mesh.NodeID
}

// sendAsk asks the primary of the surplus copy c, and the other assigned drones once the primary has vouched.
func (t *copyTable) sendAsk(c *Copy, now time.Duration) {
	c.isWaiting = c.isWaiting || c.mayHaveWaited // a client may have seen three copies
	if c.round.nonce == 0 || now > c.round.openedAt+roundTimeout {
		c.round = round{nonce: t.config.Environment.Random.Uint64() | 1, openedAt: now}
	}
	t.sendRoundState(c.assignment.primary, c.getRepairClass(), c, flagQuery|flagAsk, c.round.nonce)
	if slices.Contains(c.round.haves, c.assignment.primary) {
		t.askMissingHolders(c)
	}
}

func (t *copyTable) askMissingHolders(c *Copy) {
	for id := range c.assignment.visitDrones {
		if !slices.Contains(c.round.haves, id) {
			t.sendRoundState(id, c.getClassToward(id), c, flagQuery|flagAsk, c.round.nonce)
		}
	}
}

// answerAsk reports whether this drone answers Have to the Ask of asker. The primary waits until its assignment is full
// and far enough apart, and then notifies asker.
func (t *copyTable) answerAsk(c *Copy, asker mesh.NodeID, ask *state) bool {
	if !c.isSynced() || c.Revision < ask.revision || c.assignment.hasDrone(asker) {
		return false
	}
	if c.IsPrimary() && !t.isSettled(c) {
		c.addFormerHolder(asker)
		t.unsettled.Set(c.ID, c)
		return false
	}
	if c.IsPrimary() && c.isWaiting && c.assignment.distant == 0 && ask.flags&flagLeaving == 0 {
		t.setAssignment(c, c.assignment.withDistant(asker)) // no other drone takes the third copy
		return false
	}
	c.round = round{}
	return true
}

// handleHave counts the Have of origin, and deletes c when it has enough of them.
func (s *copyStore) handleHave(c *Copy, origin mesh.NodeID, have *state) {
	if c.round.nonce == 0 || have.nonce != c.round.nonce || have.revision < c.Revision || slices.Contains(c.round.haves, origin) {
		return
	}
	c.round.haves = append(c.round.haves, origin)
	if len(c.round.haves) >= c.getRequiredHaveCount() {
		s.countEvent("custody_handed_over")
		c.isSuperseded = true
		s.dropCopy(c, nil)
	} else if origin == c.assignment.primary {
		s.askMissingHolders(c)
	}
}

func (c *Copy) getRequiredHaveCount() int {
	if c.isWaiting || c.assignment.distant != 0 {
		return minHaveCount + 1
	}
	return minHaveCount
}

// IsDrained reports whether a draining drone can leave. A copy that remains is the third of an item that two other
// drones vouch for, and that no further drone takes.
func (m *Manager) IsDrained() bool {
	for _, c := range m.copies.All() {
		if len(c.round.haves) < minHaveCount || c.assignment.distant != 0 {
			return false
		}
	}
	return m.isDraining
}
