package service

import (
	"context"
	"errors"
	"fmt"

	"github.com/vuhara/swarmnet/internal/store"
)

var errSyncTimeout = fmt.Errorf("%w: the handheld's disk has not stored the request within %v; it may take effect once the disk works, so repeat it", store.ErrFull, syncTimeout)

// runUntilSynced is runUntilDone for a client's request that waits for the disk. It ends after syncTimeout.
func (h *Handheld) runUntilSynced(ctx context.Context, start func(done func(error))) error {
	limited, cancel := context.WithTimeout(ctx, syncTimeout)
	defer cancel()
	err := h.runUntilDone(limited, start)
	if errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil {
		return errSyncTimeout
	}
	return err
}

// readOnLoop is callOnLoop for a function that reads the store and changes nothing. The disk is read
// outside the loop, so function may run several times.
func readOnLoop[T any](ctx context.Context, h *Handheld, function func() (T, error)) (zero T, _ error) {
	var value T
	if err := h.runUntilDone(ctx, func(done func(error)) {
		var err error
		h.member.Store.Prefetch(func() { value, err = function() }, func() { done(err) })
	}); err != nil {
		return zero, err
	}
	return value, nil
}
