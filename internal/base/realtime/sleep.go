// Package realtime blocks goroutines outside the event loop. The protocols use package timer.
package realtime

import (
	"context"
	"time"
)

// Sleep blocks for duration. It returns false if ctx ends first.
func Sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return true
	case <-ctx.Done():
		return false
	}
}
