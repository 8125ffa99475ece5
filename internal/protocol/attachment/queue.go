package attachment

import (
	"iter"

	"github.com/vuhara/swarmnet/internal/base/ordered"
)

// priorityQueue orders values by priority, and then by insertion. The zero value is empty.
type priorityQueue[V any] [priorityCount]ordered.Map[ID, V]

func (q *priorityQueue[V]) removeEntry(id ID) {
	for priority := range q {
		q[priority].Delete(id)
	}
}

func (q *priorityQueue[V]) getLength() (length int) {
	for priority := range q {
		length += q[priority].Len()
	}
	return length
}

// iterateEntries allows entries to be removed during the iteration.
func (q *priorityQueue[V]) iterateEntries() iter.Seq2[ID, V] {
	return func(yield func(ID, V) bool) {
		for priority := range q {
			for id, value := range q[priority].All() {
				if !yield(id, value) {
					return
				}
			}
		}
	}
}
