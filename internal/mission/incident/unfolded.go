package incident

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/mission/event"
	"github.com/vuhara/swarmnet/internal/mission/fold"
	"github.com/vuhara/swarmnet/internal/mission/replica"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/store"
)

// A failed read delays only the changes that need that record. A mayday or an urgent message does not even wait for those:
// it is folded from memory, as an incident of its own, which the fold of its stored event later replaces.

// maxUnfoldedCount bounds the failed changes, and the events that wait for them, in memory.
const maxUnfoldedCount = 1024

// failedChanges belongs to the goroutine of Run. The log's mutex also guards records and provisional.
type failedChanges struct {
	changes []replica.Change
	err     error // of the latest of changes
	retryAt time.Time
	// records holds the urgent events that the log has been told of, and could not fold with the stored ones.
	records    map[message.ID]*event.Record
	hasChanged bool // records
	// provisional holds the incidents that derive only from records, by ID.
	provisional map[string]*fold.Incident
}

// foldOrPostpone folds those of changes that it can, and keeps the others for retryFailedChanges. It fails only if ctx ends.
func (l *Log) foldOrPostpone(ctx context.Context, changes []replica.Change) (folded map[message.ID]*event.Record, _ error) {
	folded, err := l.refoldChanges(ctx, changes)
	switch f := &l.failed; {
	case ctx.Err() != nil:
		return nil, ctx.Err()
	case err == nil:
	case len(changes) > 1:
		for part := range slices.Chunk(changes, (len(changes)+1)/2) {
			if _, err := l.foldOrPostpone(ctx, part); err != nil {
				return nil, err
			}
		}
	case len(f.changes) < maxUnfoldedCount || !changes[0].IsBulk && len(f.changes) < 2*maxUnfoldedCount:
		f.changes, f.err, f.retryAt = append(f.changes, changes[0]), err, time.Now().Add(retryDelay)
		l.addUnfolded(changes[0].Record)
	default: // its key is on disk
		l.changes.mutex.Lock()
		l.changes.hasStoredChanges = true
		l.changes.mutex.Unlock()
		l.addUnfolded(changes[0].Record)
	}
	return folded, nil
}

// retryFailedChanges handles a few at a time, because each may wait for a stalled read. It continues at once if all succeed.
func (l *Log) retryFailedChanges(ctx context.Context) error {
	f := &l.failed
	if len(f.changes) == 0 || time.Now().Before(f.retryAt) {
		return nil
	}
	count := min(len(f.changes), maxFoldedCount/16)
	retried := f.changes[:count:count]
	f.changes = f.changes[count:]
	_, err := l.foldOrPostpone(ctx, retried)
	if len(f.changes) == 0 {
		f.err = nil
	} else if !time.Now().Before(f.retryAt) {
		l.wake()
	}
	return err
}

// addUnfolded takes an event, which may be nil, that waits for a failed read. At the limit, a mayday displaces another event.
func (l *Log) addUnfolded(record *event.Record) {
	f := &l.failed
	if record == nil || record.Has(event.Bulk) || f.records[record.ID] != nil || len(f.records) >= maxUnfoldedCount && record.Kind != event.KindMayday {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(f.records) >= 2*maxUnfoldedCount { // the incident of a mayday stays
		for id, other := range f.records {
			if other.Kind == event.KindMayday && l.index.findEntry(id.String()) != nil {
				delete(f.records, id)
			}
		}
		clear(f.provisional)
	}
	f.records[record.ID], f.hasChanged = record, true
}

// showUnfolded reads nothing from the disk.
func (l *Log) showUnfolded(ctx context.Context) error {
	l.changes.mutex.Lock()
	unapplied := l.changes.unapplied
	l.changes.unapplied = nil
	l.changes.mutex.Unlock()
	for _, record := range unapplied {
		l.addUnfolded(record)
	}
	f := &l.failed
	if !f.hasChanged {
		return nil
	}
	r := l.beginRefold(ctx)
	for id, record := range f.records {
		found := l.index.findEntry(id.String())
		if found != nil && f.provisional[found.id] != nil {
			r.previous[found.id] = f.provisional[found.id]
		}
		if record.Has(event.Status) || record.Kind == event.KindPosition || (record.Kind == event.KindMayday || record.Kind == event.KindMessage) && (found == nil || f.provisional[found.id] != nil) {
			r.events[id] = record
		}
	}
	r.current = slices.DeleteFunc(fold.Fold(r.viewpoint, slices.Collect(maps.Values(r.events))), func(record *fold.Incident) bool { return record.Kind == fold.KindReference })
	r.isProvisional = true
	err := r.commit()
	f.hasChanged = err != nil
	return err
}

// recordProvisional takes each commit, and needs the mutex.
func (r *refold) recordProvisional(changed, removed []*fold.Incident) {
	provisional := r.failed.provisional
	for _, record := range removed {
		delete(provisional, record.ID)
	}
	if !r.isProvisional {
		for _, record := range r.current {
			delete(provisional, record.ID)
		}
	}
	for _, record := range changed {
		if r.isProvisional || provisional[record.ID] != nil {
			provisional[record.ID] = record
		}
	}
}

// checkFolded fails if a failed read keeps an event for which isNeeded holds out of the incidents.
func (l *Log) checkFolded(isNeeded func(*event.Record) bool) error {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	for _, record := range l.failed.records {
		if isNeeded(record) {
			return fmt.Errorf("%w: the incident log cannot apply the %s %s until the disk works", store.ErrUnreadable, record.Kind, record.ID)
		}
	}
	return nil
}

// checkActionsFolded fails if record lacks an action that the handheld has. A further one would get the same sequence number.
func (l *Log) checkActionsFolded(record *fold.Incident) error {
	return l.checkFolded(func(action *event.Record) bool {
		isShown := func(taken fold.Action) bool { return taken.MessageID == cmp.Or(action.ActionID, action.ID).String() }
		isNamed := func(id message.ID) bool { return slices.Contains(record.MessageIDs, id.String()) }
		return action.Kind == event.KindAction && slices.ContainsFunc(action.Names, isNamed) && !slices.ContainsFunc(record.Actions, isShown)
	})
}
