package service

import (
	"context"
	"time"
)

// waiterSet holds the conditions that blocked callers wait for, by the ID of their job or message. It
// belongs to the event loop, and its size is bounded by the number of those callers.
type waiterSet map[string]map[*waiter]struct{}

type waiter struct{ isDone func() bool }

// add calls isDone after each notification of id until it returns true or remove is called.
func (w waiterSet) add(id string, isDone func() bool) (remove func()) {
	if w[id] == nil {
		w[id] = map[*waiter]struct{}{}
	}
	added := &waiter{isDone}
	w[id][added] = struct{}{}
	return func() { w.remove(id, added) }
}

func (w waiterSet) remove(id string, removed *waiter) {
	delete(w[id], removed)
	if len(w[id]) == 0 {
		delete(w, id)
	}
}

func (w waiterSet) notifyWaiters(id string) {
	for current := range w[id] {
		if current.isDone() {
			w.remove(id, current)
		}
	}
}

func (w waiterSet) notifyAll() {
	for id := range w {
		w.notifyWaiters(id)
	}
}

// awaitCondition evaluates poll on the event loop, at once and after each notification of id, until it reports
// done or fails. When timeout expires first, await returns the latest value and no error. The end of
// ctx returns at once, even if the loop is stalled. poll must change nothing; see store.Store.Prefetch.
func awaitCondition[T any](ctx context.Context, h *Handheld, waiters waiterSet, id string, timeout time.Duration, poll func() (T, bool, error)) (zero T, _ error) {
	type result struct {
		value T
		err   error
	}
	results := make(chan result, 1)
	isAnswered, remove := false, func() {}
	evaluate := func(isExpired bool) bool {
		if isAnswered {
			return true
		}
		var polled result
		var isDone bool
		h.member.Store.Prefetch(func() { polled.value, isDone, polled.err = poll() }, func() {
			if !isAnswered && (isDone || polled.err != nil || isExpired) {
				isAnswered = true
				results <- polled
				remove()
			}
		})
		return isAnswered
	}
	loop := h.service.config.Loop
	loop.Post(func() {
		remove = waiters.add(id, func() bool { return evaluate(false) })
		evaluate(timeout <= 0)
	})
	if timeout > 0 {
		defer time.AfterFunc(timeout, func() { loop.Post(func() { evaluate(true) }) }).Stop()
	}
	select {
	case answer := <-results:
		return answer.value, answer.err
	case <-ctx.Done():
		loop.Post(func() { remove() })
		return zero, ctx.Err()
	}
}
