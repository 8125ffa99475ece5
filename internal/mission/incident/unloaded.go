package incident

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"
)

// A log that cannot load its records still shows the maydays and urgent messages that arrive, and takes responses to them.
// It acts on no stored incident, because it may lack that one's latest events.

// serveUntilRetry folds the urgent events from memory for retryDelay. It returns false if ctx ends.
func (l *Log) serveUntilRetry(ctx context.Context, loadErr error) bool {
	var result chan error
	for retry := time.After(retryDelay); ; {
		err := l.showUnfoldedBeforeLoad(ctx)
		l.setError(ctx, errors.Join(loadErr, err, l.followAssignments(ctx)))
		if result != nil {
			result <- cmp.Or(err, fmt.Errorf("%w: %w", ErrNotLoaded, loadErr))
			result = nil
		}
		select {
		case <-l.wakeups:
		case result = <-l.refreshRequests:
		case <-retry:
			return true
		case <-ctx.Done():
			return false
		}
	}
}

func (l *Log) showUnfoldedBeforeLoad(ctx context.Context) error {
	status, err := l.handheld.AwaitEvents(ctx)
	if err != nil {
		return err
	}
	l.mutex.Lock()
	l.status.HasPendingAction, l.status.CatchUp = status.HasPendingAction, status.CatchUp
	l.mutex.Unlock()
	l.changes.mutex.Lock()
	changes := slices.Clone(l.changes.urgent)
	l.changes.mutex.Unlock()
	for _, change := range changes {
		l.addUnfolded(change.Record)
	}
	return l.showUnfolded(ctx)
}

func (l *Log) isLoaded() bool {
	select {
	case <-l.loaded:
		return true
	default:
		return false
	}
}

// CheckCurrent returns an error that wraps ErrNotLoaded unless the log is loaded, or id names a root of a provisional incident.
func (l *Log) CheckCurrent(id string) error {
	if l.isLoaded() {
		return nil
	}
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	if found := l.index.findEntry(id); found != nil && l.failed.provisional[found.id] != nil {
		return nil
	}
	return errors.Join(ErrNotLoaded, l.err)
}

// applyPendingTo is applyPending for a caller that needs only the incident with id, or with that root.
func (l *Log) applyPendingTo(ctx context.Context, id string) error {
	err := l.applyPending(ctx)
	if errors.Is(err, ErrNotLoaded) && l.CheckCurrent(id) == nil {
		return nil
	}
	return err
}
