package transfer

import (
	"math"
	"time"

	"github.com/vuhara/swarmnet/internal/base/geo"
)

// A busy channel hides the preambles of distant senders, so carrier sense lets more of them send at once than their rates
// can bear. A drone on such a channel therefore begins a copy only in the time slot of its map square, which recurs every
// slotGridSize squares. Carrier sense still applies, so a wrong clock or position costs only speed. See journal/copy-slots.md.
const (
	slotGridSize, slotSquareMetres = 4, 1750
	// slotDuration is about half the airtime of one copy, whose rest the next square senses. A copy begins in its first slotOpening.
	slotDuration, slotOpening = 8 * time.Millisecond, 5 * time.Millisecond
	// minSlottedBusyShare is the use of a channel from which the slots gain more than their delay costs.
	minSlottedBusyShare = 0.15
	// maxSlottedChunkCount exempts an input that would fill many slots.
	maxSlottedChunkCount = 200
)

// getSlotDelay returns the time until the slot of position opens, or zero while it is open.
func getSlotDelay(position geo.Point, wallTime time.Time) time.Duration {
	const cycle = slotGridSize * slotGridSize * slotDuration
	getIndex := func(metres float64) int {
		return (int(math.Floor(metres/slotSquareMetres))%slotGridSize + slotGridSize) % slotGridSize
	}
	start := time.Duration(getIndex(position.X)*slotGridSize+getIndex(position.Y)) * slotDuration
	elapsed := ((time.Duration(wallTime.UnixNano())-start)%cycle + cycle) % cycle
	if elapsed < slotOpening {
		return 0
	}
	return cycle - elapsed
}

// needsSlot reports whether the new stream o is a copy that should wait until it is complete, and then for its slot.
func (m *Manager) needsSlot(o *Outgoing) bool {
	if !o.isShared || m.Navigator == nil || !o.destination.IsDrone() || !m.environment.Self.ID.IsDrone() || o.blob.getChunkCount() > maxSlottedChunkCount {
		return false
	}
	link, isLinked := m.network.GetLink(o.destination)
	return isLinked && link.GrantedBytesPerSecond < (1-minSlottedBusyShare)*link.BytesPerSecond
}

// awaitSlot reports whether o has yet to wait for its slot.
func (m *Manager) awaitSlot(o *Outgoing, now time.Duration) bool {
	if !o.isSlotted || !o.blob.IsComplete() {
		return o.isSlotted
	}
	if o.slotAt == 0 { // a late tick must not miss the slot
		o.slotAt = now
		if fix := m.Navigator.GetFix(); fix.Valid {
			o.slotAt += getSlotDelay(fix.Position, m.environment.Clock.WallTime())
		}
	}
	if o.isSlotted = now < o.slotAt; o.isSlotted {
		m.environment.WakeBy(o.slotAt)
	}
	return o.isSlotted
}
