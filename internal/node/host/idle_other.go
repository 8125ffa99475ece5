//go:build !linux

package host

import (
	"errors"
	"time"

	"golang.org/x/sys/unix"
)

// idlePoller needs Linux's epoll.
type idlePoller struct{}

func newIdlePoller([]unix.PollFd) (*idlePoller, error) { return nil, errors.ErrUnsupported }

func (*idlePoller) close() {}

func (*idlePoller) waitForInput(time.Duration) {}
