package allhands

import (
	"cmp"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/ordered"
)

// A handheld polls at most pollsPerPage entries of a priority every maxRetryInterval, unless the answers bring news. Maydays have no limit.
const pollsPerPage = 64

// pollQueue holds the due polls of one priority. Only a poll shows that a partition lacks an entry.
//
// Invariant: no number of older or less urgent entries delays the poll of a new one. See journal/bugs/bug-623-maydays-behind-ordinary-work.md.
type pollQueue struct {
	ordered.Map[ID, *publication]
	nextPageAt time.Duration
}

// selectPage returns up to limit publications in send order. Half are the newest, which a partition most probably lacks.
// The others have been due longest, so that none starves.
func (q *pollQueue) selectPage(limit int) []*publication {
	due := make([]*publication, 0, q.Len())
	for _, p := range q.All() {
		due = append(due, p)
	}
	compareSequences := func(a, b *publication) int { return cmp.Compare(a.id.Sequence, b.id.Sequence) }
	if len(due) > limit {
		slices.SortFunc(due[limit/2:], compareSequences)
		due = slices.Delete(due, limit/2, len(due)-limit/2)
	}
	slices.SortFunc(due, compareSequences)
	return due
}

func (e *Endpoint) sendDuePolls(best mesh.NodeID) {
	now := e.config.Environment.Clock.Now()
	for priority := range priorityCount {
		queue := &e.duePolls[priority]
		if queue.Len() > 0 && now >= queue.nextPageAt {
			limit := queue.Len()
			if priority != PriorityMayday {
				limit, queue.nextPageAt = pollsPerPage, now+maxRetryInterval
			}
			for _, p := range queue.selectPage(limit) {
				e.sendPublication(p, best)
			}
		}
		if queue.Len() > 0 {
			e.timers.ScheduleWithin(&e.publishTimer, queue.nextPageAt-now)
		}
	}
}

// advancePolls sends the next page of priority at once.
func (e *Endpoint) advancePolls(priority Priority) {
	if queue := &e.duePolls[priority]; queue.Len() > 0 {
		queue.nextPageAt = e.config.Environment.Clock.Now()
		e.timers.ScheduleWithin(&e.publishTimer, 0)
	}
}
