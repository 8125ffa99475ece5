//go:build !linux

package host

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

func pollOnProcessor(descriptors []unix.PollFd, timeout time.Duration) bool {
	readyCount, err := unix.Poll(descriptors, int((timeout + time.Millisecond - 1).Milliseconds()))
	return err == nil && readyCount > 0
}

func readSuspendedTime() time.Duration { return 0 }

func syncData(file *os.File) error { return file.Sync() }

func bypassPageCache(*os.File) {}

func restorePageCache(*os.File) bool { return false }
