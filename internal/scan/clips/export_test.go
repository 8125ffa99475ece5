package clips

import (
	"testing"
	"time"
)

// SetReadRetryTimeout overrides readRetryTimeout until the test ends.
func SetReadRetryTimeout(t *testing.T, timeout time.Duration) {
	original := readRetryTimeout
	readRetryTimeout = timeout
	t.Cleanup(func() { readRetryTimeout = original })
}
