package incident

import (
	"context"
	"slices"

	"github.com/vuhara/swarmnet/internal/mission/event"
	"github.com/vuhara/swarmnet/internal/mission/replica"
)

// Invariant: a new mayday or urgent message waits for at most one batch of other changes, and a batch has bounded work.

// namesPerCost is the number of an event's names that cost as much as a further event. It lets the backlog of one person's
// maydays, which name few earlier ones, fill a batch.
const namesPerCost = 2

func isEmergency(change replica.Change) bool {
	return change.Record != nil && (change.Record.Kind == event.KindMayday || change.Record.Kind == event.KindMessage)
}

// measureBatch returns how many of the first changes reach maxCost, and their cost.
func measureBatch(changes []replica.Change, maxCost int) (count, cost int) {
	for ; count < len(changes) && cost < maxCost; count++ {
		cost += 1 + changes[count].NameCount/namesPerCost
	}
	return count, cost
}

// foldQueuedEmergencies folds one batch of the emergencies that the next batch of urgent changes would not reach. dueCount is the
// length of a prefix of that queue. It returns the length of what is left of that prefix.
func (l *Log) foldQueuedEmergencies(ctx context.Context, dueCount int) (remainingDueCount int, _ error) {
	q := &l.changes
	q.mutex.Lock()
	known := q.urgent
	q.mutex.Unlock()
	start, _ := measureBatch(known, maxFoldedCount)
	if !slices.ContainsFunc(known[start:], isEmergency) {
		return dueCount, nil
	}
	var batch []replica.Change
	remaining, remainingDueCount := slices.Clone(known[:start]), dueCount
	for index := start; index < len(known); index++ {
		if len(batch) == maxFoldedCount || !isEmergency(known[index]) {
			remaining = append(remaining, known[index])
		} else if batch = append(batch, known[index]); index < dueCount {
			remainingDueCount--
		}
	}
	if _, err := l.foldOrPostpone(ctx, batch); err != nil {
		return dueCount, err
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.urgent = append(remaining, q.urgent[len(known):]...)
	return remainingDueCount, nil
}
