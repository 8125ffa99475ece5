package custody

import (
	"slices"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

// An item of up to maxShortBytes is repaired before the larger ones from other origins.
const maxShortBytes = 4 << 10

// repairRank orders the copies of a scan, because they share the lanes.
type repairRank uint8

const (
	rankShortUrgent repairRank = iota // messages such as maydays
	rankShort
	rankUrgent // takes turns with rankOther, so that the stored part of an urgent flood excludes no other item
	rankOther
	rankPicture
	rankCount
)

// messageSource names the messages of one origin and class, which may be useless without the earlier ones.
type messageSource struct {
	origin mesh.NodeID
	class  mesh.Class
}

// repairQueue holds the copies that need a lane in one scan.
type repairQueue struct {
	byRank          [rankCount][]*Copy
	hedges          []*Copy
	hasLargeMessage map[messageSource]bool // the later messages of these sources count as large
}

// addCopy must be called in the order of the copies.
func (q *repairQueue) addCopy(c *Copy) {
	source, isJob := messageSource{c.Origin, c.Class}, c.Protocol == mesh.ProtocolJob
	if !isJob && len(c.Header)+len(c.Body) > maxShortBytes {
		if q.hasLargeMessage == nil {
			q.hasLargeMessage = map[messageSource]bool{}
		}
		q.hasLargeMessage[source] = true
	}
	rank := rankOther
	switch isShort := !isJob && !q.hasLargeMessage[source]; {
	case c.Class == mesh.ClassBackground:
		rank = rankPicture
	case !c.mayBeAcknowledged || c.findLeader() != nil: // a copy stays behind its leader
	case c.Class == mesh.ClassUrgent && isShort:
		rank = rankShortUrgent
	case isShort:
		rank = rankShort
	case c.Class == mesh.ClassUrgent:
		rank = rankUrgent
	}
	q.byRank[rank] = append(q.byRank[rank], c)
}

func (q *repairQueue) isEmpty() bool {
	return len(q.hedges) == 0 && !slices.ContainsFunc(q.byRank[:], func(copies []*Copy) bool { return len(copies) > 0 })
}

// visitCopies yields the copies by their rank, and otherwise in their order. startsWithOther gives rankOther the first turn.
func (q *repairQueue) visitCopies(startsWithOther bool, visit func(*Copy)) {
	first, second := q.byRank[rankUrgent], q.byRank[rankOther]
	if startsWithOther {
		first, second = second, first
	}
	for _, copies := range [...][]*Copy{q.byRank[rankShortUrgent], q.byRank[rankShort], first, second, q.byRank[rankPicture]} {
		for _, c := range copies {
			visit(c)
		}
	}
}

func (q *repairQueue) reset() {
	for rank, copies := range q.byRank {
		clear(copies)
		q.byRank[rank] = copies[:0]
	}
	q.hedges, q.hasLargeMessage = nil, nil
}
