package allhands

import "github.com/vuhara/swarmnet/internal/base/ordered"

// submissionQueue holds the due submissions of one priority. Its lanes take turns, so that the backlog of one person
// does not use up the rate limit of the handheld's others.
type submissionQueue struct {
	byLane ordered.Map[string, *ordered.Map[ID, *publication]]
}

func (q *submissionQueue) addPublication(p *publication) {
	if !q.byLane.Has(p.lane) {
		q.byLane.Set(p.lane, &ordered.Map[ID, *publication]{})
	}
	q.byLane.Get(p.lane).Set(p.id, p)
}

func (q *submissionQueue) removePublication(p *publication) {
	if lane := q.byLane.Get(p.lane); lane != nil {
		if lane.Delete(p.id); lane.Len() == 0 {
			q.byLane.Delete(p.lane)
		}
	}
}

// getNext returns the oldest publication of the lane whose turn it is, or nil.
func (q *submissionQueue) getNext() *publication {
	for _, lane := range q.byLane.All() {
		for _, p := range lane.All() {
			return p
		}
	}
	return nil
}

// endTurn puts the lane of p behind the others.
func (q *submissionQueue) endTurn(p *publication) {
	if lane := q.byLane.Get(p.lane); lane != nil {
		q.byLane.Delete(p.lane)
		q.byLane.Set(p.lane, lane)
	}
}
