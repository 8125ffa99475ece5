package replica

import (
	"cmp"
	"slices"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/mission/event"
	"github.com/vuhara/swarmnet/internal/protocol/message"
)

// An event waits for no other whose reads fail, and for at most one transaction of a long history. The events form a set,
// so their order changes no incident.
const (
	// maxVisitCount ends a transaction that has visited as many links. With maxBatchCount, it bounds a turn of the event loop.
	maxVisitCount = 100_000
	// maxFailedCount bounds the failed steps in memory. The inbox keeps the further ones, and they are read again.
	maxFailedCount = 16 * maxBatchCount
)

// input is a step of the queue: an event, a step of a scrub, or a callback for the end of the earlier steps that have not failed.
type input struct {
	record *event.Record
	// audience is the set through which peer has sent record, or nil.
	audience   *audience
	peer       mesh.NodeID
	isOwn      bool
	isImported bool
	// isIndependent lets a step without a record overtake the costly ones.
	isIndependent bool
	apply         func(*transaction)
	done          func()
	onError       func(error) // if it is set, the step ends with its first failed read
}

// getInboxCursor returns the cursor of the inbox entry that has brought the step, or 0.
func (step *input) getInboxCursor() uint64 {
	if step.record == nil || step.isOwn {
		return 0
	}
	return step.record.InboxCursor
}

// getHistory is equal for the events that one long list of links makes costly.
func (step *input) getHistory() string {
	if step.record.IsDecision() {
		return "assignee/" + step.record.AssigneeAddress
	}
	return step.record.GetTopic()
}

// lane is a list of steps, of which one transaction is in flight.
type lane struct {
	steps     []*input
	isRunning bool
}

// inputQueue holds the steps that are not applied.
type inputQueue struct {
	fresh, costly, failed lane
	// costlyHistories holds the input.getHistory of the steps that go to costly.
	costlyHistories map[string]bool
	readErr         error // of the latest step that has failed, while any has
	// The inbox entries from firstDroppedCursor to lastDroppedCursor may have events that failed has no space for.
	firstDroppedCursor, lastDroppedCursor uint64
	isReplaying                           bool
}

// countBacklog returns the number of steps that wait only for their turn.
func (q *inputQueue) countBacklog() int { return len(q.fresh.steps) + len(q.costly.steps) }

func (q *inputQueue) hasRecord(record *event.Record) bool {
	return q.fresh.hasRecord(record) || q.costly.hasRecord(record) || q.failed.hasRecord(record)
}

func (l *lane) hasRecord(record *event.Record) bool {
	return slices.ContainsFunc(l.steps, func(step *input) bool { return step.record == record })
}

// limitCursor lowers the inbox cursor to the one before the first entry that has a step in l.
func (l *lane) limitCursor(cursor uint64) uint64 {
	for _, step := range l.steps {
		if own := step.getInboxCursor(); own != 0 {
			cursor = min(cursor, own-1)
		}
	}
	return cursor
}

// getAppliedCursor returns the inbox cursor up to which every event is applied.
func (r *Replica) getAppliedCursor() uint64 {
	q := &r.queue
	cursor := q.failed.limitCursor(q.costly.limitCursor(q.fresh.limitCursor(r.receivedCursor)))
	if q.firstDroppedCursor != 0 {
		return min(cursor, q.firstDroppedCursor-1)
	}
	return cursor
}

func (r *Replica) enqueue(step input) { r.addStep(&r.queue.fresh, &step) }

func (r *Replica) addStep(l *lane, step *input) {
	if l.steps = append(l.steps, step); !l.isRunning {
		l.isRunning = true
		r.scheduleLane(l, l == &r.queue.failed)
	}
}

func (r *Replica) scheduleLane(l *lane, isRetry bool) {
	if isRetry {
		r.config.After(retryDelay, func() { r.applyLane(l) })
	} else {
		r.config.After(0, func() { r.applyLane(l) })
	}
}

// moveCostlySteps keeps the order of the fresh steps that remain.
func (r *Replica) moveCostlySteps() {
	q := &r.queue
	if len(q.costlyHistories) == 0 {
		return
	}
	q.fresh.steps = slices.DeleteFunc(q.fresh.steps, func(step *input) bool {
		isMoved := step.record == nil && !step.isIndependent && len(q.costly.steps) > 0 || step.record != nil && !step.isOwn && q.costlyHistories[step.getHistory()]
		if isMoved {
			r.addStep(&q.costly, step)
		}
		return isMoved
	})
}

// applySteps returns the transaction of the first handledCount of steps, without those in failures.
func (r *Replica) applySteps(steps []*input) (t *transaction, handledCount int, failures map[*input]error) {
	t, failures = r.beginTransaction(), map[*input]error{}
	for index := 0; index < len(steps) && (t.visitCount < maxVisitCount || index < handledCount); index++ {
		switch step := steps[index]; {
		case failures[step] != nil:
		case step.record != nil:
			t.addEvent(step)
		case step.apply != nil:
			step.apply(t)
		}
		if handledCount = max(handledCount, index+1); t.err != nil { // the step has left a part of its changes
			failures[steps[index]], t, index = t.err, r.beginTransaction(), -1
		}
	}
	return t, handledCount, failures
}

// applyLane applies the first steps of l in one transaction, whose reads happen outside the event loop.
func (r *Replica) applyLane(l *lane) {
	q := &r.queue
	if l == &q.fresh {
		r.moveCostlySteps()
	}
	steps := slices.Clone(l.steps[:min(len(l.steps), maxBatchCount)])
	var t *transaction
	var handledCount int
	var failures map[*input]error
	r.config.Store.Prefetch(func() { t, handledCount, failures = r.applySteps(steps) }, func() {
		clear(l.steps[:handledCount])
		l.steps, steps = l.steps[handledCount:], steps[:handledCount]
		for _, step := range steps {
			if err := failures[step]; err != nil {
				r.postponeStep(step, err, l != &q.failed)
			}
		}
		if len(q.failed.steps) == 0 {
			q.readErr = nil
		}
		if l == &q.fresh && t.visitCount >= maxVisitCount && steps[handledCount-1].record != nil {
			q.costlyHistories[steps[handledCount-1].getHistory()] = true
		} else if l == &q.costly && len(l.steps) == 0 {
			clear(q.costlyHistories)
		}
		r.commit(t)
		for _, step := range steps {
			if failures[step] == nil {
				r.finishStep(step, l == &q.failed)
			}
		}
		if l.isRunning = len(l.steps) > 0; l.isRunning {
			r.scheduleLane(l, l == &q.failed && len(failures) == handledCount)
		} else {
			l.steps = nil
		}
		r.replayDropped()
	})
}

func (r *Replica) finishStep(step *input, hasFailed bool) {
	if hasFailed && step.record != nil {
		r.reportChange(Change{ID: step.record.ID, IsBulk: step.record.Has(event.Bulk) && !step.isOwn}) // it may have been no news
		r.scheduleWrite(writeDelay)                                                                    // acknowledges its inbox entry
	}
	if step.done != nil {
		step.done()
	}
}

// postponeStep takes a step whose read has failed.
func (r *Replica) postponeStep(step *input, err error, isFirst bool) {
	q := &r.queue
	if step.onError != nil {
		step.onError(err)
		return
	}
	if isFirst && step.record != nil && !step.record.Has(event.Bulk) && r.isAcceptable(step.record) {
		r.reportChange(Change{ID: step.record.ID, Record: step.record, IsUnapplied: true})
	}
	cursor := step.getInboxCursor()
	switch isExcess := len(q.failed.steps) >= maxFailedCount; {
	case isExcess && cursor != 0:
		q.firstDroppedCursor, q.lastDroppedCursor = min(cmp.Or(q.firstDroppedCursor, cursor), cursor), max(q.lastDroppedCursor, cursor)
	case step.peer != 0 && (isExcess || isFirst && q.failed.hasOtherStep(step)): // each comparison brings it again
	default:
		q.readErr = err
		r.addStep(&q.failed, step)
	}
}

func (l *lane) hasOtherStep(step *input) bool {
	return slices.ContainsFunc(l.steps, func(other *input) bool { return other.record != nil && other.record.ID == step.record.ID })
}

// replayDropped reads the next of the dropped inbox entries, if their steps would not be dropped again.
func (r *Replica) replayDropped() {
	q := &r.queue
	if q.firstDroppedCursor == 0 || q.isReplaying || len(q.failed.steps)+q.countBacklog() > maxFailedCount/2 {
		return
	}
	q.isReplaying = true
	firstCursor := q.firstDroppedCursor
	r.config.ReadInbox(firstCursor, maxFailedCount/4, func(deliveries []message.Delivery, err error) {
		if err != nil {
			r.config.After(retryDelay, func() {
				q.isReplaying = false
				r.replayDropped()
			})
			return
		}
		for _, delivery := range deliveries {
			r.Receive(delivery)
		}
		switch q.isReplaying = false; {
		case q.firstDroppedCursor != firstCursor: // an earlier one was dropped since
		case len(deliveries) == 0 || deliveries[len(deliveries)-1].Cursor >= q.lastDroppedCursor:
			q.firstDroppedCursor, q.lastDroppedCursor = 0, 0
		default:
			q.firstDroppedCursor = deliveries[len(deliveries)-1].Cursor + 1
		}
		r.replayDropped()
	})
}
