package custody

import (
	"cmp"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
)

// assignment names the drones that should hold an item. Any holder may change it, and adopts any higher one that it
// hears of. It only divides the work: it says who fills a vacancy and who tries to delete, and permits no deletion.
type assignment struct {
	generation uint64
	// primary is never 0. A partner or distant of 0 is a vacancy.
	primary, partner, distant mesh.NodeID
}

// generationsPerAttempt exceeds the changes that one upload attempt causes.
const generationsPerAttempt = 1 << 20

// pairLeadGenerations lets a pair outrank the set that its cut-off distant holder builds, so that its owners keep their roles and state.
const pairLeadGenerations = 16

// getBaseGeneration returns a generation above those of earlier upload attempts.
func getBaseGeneration(attempt uint64) uint64 {
	return (max(attempt, 1) - 1) * generationsPerAttempt
}

func (a assignment) isAbove(other assignment) bool {
	return cmp.Or(cmp.Compare(a.generation, other.generation), cmp.Compare(a.primary, other.primary),
		cmp.Compare(a.partner, other.partner), cmp.Compare(a.distant, other.distant)) > 0
}

func (a assignment) hasDrone(id mesh.NodeID) bool {
	return id == a.primary || id == a.partner || id == a.distant
}

// visitDrones yields the drones of a, the primary first.
func (a assignment) visitDrones(yield func(mesh.NodeID) bool) {
	for _, id := range [...]mesh.NodeID{a.primary, a.partner, a.distant} {
		if id != 0 && !yield(id) {
			return
		}
	}
}

// withoutDrone returns the successor of a that lacks id. The partner succeeds the primary, and the distant holder
// succeeds both, so all holders that lose one drone agree. The primary of the result is 0 if no drone is left.
func (a assignment) withoutDrone(id mesh.NodeID) assignment {
	a.generation++
	switch id {
	case a.partner:
		a.partner = 0
	case a.distant:
		a.distant, a.generation = 0, a.generation+pairLeadGenerations
	case a.primary:
		a.primary, a.partner = a.partner, 0
		if a.primary == 0 {
			a.primary, a.distant = a.distant, 0
		}
	}
	return a
}

// withPair returns the successor of a that has primary and partner, and keeps a distant holder that is neither.
func (a assignment) withPair(primary, partner mesh.NodeID) assignment {
	if a.distant == primary || a.distant == partner {
		a.distant = 0
	}
	return assignment{a.generation + 1, primary, partner, a.distant}
}

func (a assignment) withDistant(distant mesh.NodeID) assignment {
	return assignment{a.generation + 1, a.primary, a.partner, distant}
}

func (a assignment) appendTo(buffer wire.Buffer) wire.Buffer {
	return buffer.Uint(a.generation).Node(a.primary).Node(a.partner).Node(a.distant)
}

func readAssignment(reader *wire.Reader) assignment {
	a := assignment{reader.Uint(), reader.Node(), reader.Node(), reader.Node()}
	hasRepeat := a.primary == a.partner || a.primary == a.distant || a.partner != 0 && a.partner == a.distant
	if a.generation == 0 || a.primary == 0 || max(a.primary, a.partner, a.distant) > mesh.MaxDroneID || hasRepeat {
		reader.Fail()
	}
	return a
}
