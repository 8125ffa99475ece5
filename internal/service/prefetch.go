package service

import "context"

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
