package timer

import (
	"context"
	"time"
)

// Sleep blocks for duration of real time, so it is for goroutines outside the event loop. It returns false if ctx ends first.
func Sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return true
	case <-ctx.Done():
		return false
	}
}
