package allhands

import (
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

// A mass mayday makes every drone send at once, and a shared channel that is offered more than it carries stays collapsed. The
// unicasts to the command posts would then be lost too. So all that a drone's log sends over a shared mesh takes from one budget.
// Once a quarter of that is spent, floods take only batches and the flood links. Reports and repair wait while half of it is.
// See journal/mayday-broadcast.md.
const (
	// maxBudgetBytes covers the floods of about a dozen entries.
	maxBudgetBytes = 48 << 10
	// A record for a node that is not a neighbor is charged for typicalHopCount hops.
	typicalHopCount = 7
	// States and comparisons deliver nothing, and are charged stateCostFactor times, so the mesh recovers while they catch up.
	stateCostFactor = 3
	// budgetInterval is how often a feed or a report that waits for the budget tries again.
	budgetInterval = 100 * time.Millisecond
)

// budget is a token bucket. The zero value is full.
type budget struct {
	spentBytes float64
	refilledAt time.Duration
}

// getBudgetBytes returns what is left of the budget, which may be negative. It is always full on a channel that is not shared.
func (l *Log) getBudgetBytes() int {
	now, rate := l.environment.Clock.Now(), 0.0
	if l.broadcaster != nil && l.spentBytes > 0 {
		rate = l.broadcaster.GetFloodBytesPerSecond()
	}
	if l.spentBytes, l.refilledAt = max(0, l.spentBytes-rate*(now-l.refilledAt).Seconds()), now; rate == 0 {
		l.spentBytes = 0
	}
	return maxBudgetBytes - int(l.spentBytes)
}

func (l *Log) hasSpareBudget() bool { return l.getBudgetBytes() >= maxBudgetBytes/2 }

// isCalm reports that no burst is in progress. Its threshold exceeds that of hasSpareBudget, to which waiting reports drain the budget.
func (l *Log) isCalm() bool { return l.getBudgetBytes() >= maxBudgetBytes/4*3 }

// chargeBudget charges a record of sizeBytes for peer, unless that is one of this drone's handhelds. The debt is bounded, so
// answers to others, which do not wait for the budget, cannot stop the flood for long.
func (l *Log) chargeBudget(peer mesh.NodeID, kind recordKind, sizeBytes int) {
	if kind == kindState || kind == kindSync {
		sizeBytes *= stateCostFactor
	}
	if _, isLinked := l.network.GetLink(peer); !isLinked {
		sizeBytes *= typicalHopCount
	} else if peer.IsHandheld() {
		return
	}
	l.spentBytes = min(float64(maxBudgetBytes-l.getBudgetBytes()+sizeBytes), 2*maxBudgetBytes)
}

// selectPartners returns the neighbors that a root asks for the second copy: all, or in a burst two random ones.
func (l *Log) selectPartners() []mesh.NodeID {
	const scarceCount = 2
	neighbors := l.listNeighbors()
	if l.isCalm() {
		return neighbors
	}
	l.environment.Random.Shuffle(len(neighbors), func(i, j int) { neighbors[i], neighbors[j] = neighbors[j], neighbors[i] })
	return neighbors[:min(len(neighbors), scarceCount)]
}

// chargeWave charges this drone's share of the broadcasts of e. It leaves a quarter of the budget, for the offers.
func (l *Log) chargeWave(e *entry) {
	const costFactor = 4
	spentBytes := maxBudgetBytes - l.getBudgetBytes()
	l.spentBytes = float64(max(spentBytes, min(spentBytes+costFactor*len(e.Data), maxBudgetBytes/4*3)))
}
