package camera

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/vuhara/swarmnet/internal/base/realtime"
)

var errReadStalled = errors.New("the file system has not answered a read")

// runDetached returns the result of read, or the cause of ctx if read outlasts that by gracePeriod. No signal ends a call to
// a network file system, so read then continues, and must share no state with the caller. Until it returns, path is not read again.
func runDetached[T any](ctx context.Context, d *Directory, path string, gracePeriod time.Duration, read func() T) (zero T, _ error) {
	if d.blockedPaths == nil {
		d.blockedPaths = &sync.Map{}
	}
	if _, isBlocked := d.blockedPaths.LoadOrStore(path, true); isBlocked {
		return zero, errReadStalled
	}
	blockedPaths, result := d.blockedPaths, make(chan T, 1)
	returned, markReturned := context.WithCancel(context.WithoutCancel(ctx))
	go func() {
		value := read()
		blockedPaths.Delete(path)
		result <- value
		markReturned()
	}()
	select {
	case <-returned.Done():
	case <-ctx.Done():
		if realtime.Sleep(returned, gracePeriod); returned.Err() == nil {
			return zero, context.Cause(ctx)
		}
	}
	return <-result, nil
}

// readUnlessStalled is runDetached for a read that must call onProgress or return within stallTimeout. It raises a fault otherwise.
func readUnlessStalled[T any](ctx context.Context, d *Directory, path string, read func(onProgress func()) T) (T, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	watchdog := time.AfterFunc(stallTimeout, func() { cancel(fmt.Errorf("%w for %v", errReadStalled, stallTimeout)) })
	defer watchdog.Stop()
	value, err := runDetached(ctx, d, path, 0, func() T { return read(func() { watchdog.Reset(stallTimeout) }) })
	if errors.Is(err, errReadStalled) {
		d.SetFault(fmt.Errorf("%s: %w", path, err)) // the next video may take long
	}
	return value, err
}
