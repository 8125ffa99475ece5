package host

import (
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// pollOnProcessor reports whether a descriptor became ready within timeout. It does not enter the Go
// scheduler, and returns early on a signal, which is how the runtime preempts it.
func pollOnProcessor(descriptors []unix.PollFd, timeout time.Duration) bool {
	timespec := unix.NsecToTimespec(int64(timeout))
	readyCount, _, errno := unix.RawSyscall6(unix.SYS_PPOLL,
		uintptr(unsafe.Pointer(unsafe.SliceData(descriptors))), uintptr(len(descriptors)), uintptr(unsafe.Pointer(&timespec)), 0, 0, 0)
	return errno == 0 && readyCount > 0
}

// readSuspendedTime returns the time that the system has spent suspended, which Go's monotonic clock omits.
// The result is too low by the time between its two readings. Its system calls are raw, because any other wakes the runtime's monitor thread.
func readSuspendedTime() time.Duration {
	var readings [2]unix.Timespec
	for index, clock := range [...]uintptr{unix.CLOCK_BOOTTIME, unix.CLOCK_MONOTONIC} {
		if _, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, clock, uintptr(unsafe.Pointer(&readings[index])), 0); errno != 0 {
			return 0
		}
	}
	return time.Duration(readings[0].Nano() - readings[1].Nano())
}

// syncData skips the modification time, which would cost a file system journal commit.
func syncData(file *os.File) error {
	return os.NewSyscallError("fdatasync", unix.Fdatasync(int(file.Fd())))
}

// bypassPageCache turns direct I/O on. On a file system without it, the file's clean pages are evicted instead.
func bypassPageCache(file *os.File) {
	if _, err := unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_DIRECT); err != nil {
		evictPages(file)
	}
}

// restorePageCache turns direct I/O off, and reports whether it was on.
func restorePageCache(file *os.File) bool {
	flags, err := unix.FcntlInt(file.Fd(), unix.F_GETFL, 0)
	if err != nil || flags&unix.O_DIRECT == 0 {
		return false
	}
	evictPages(file)
	_, err = unix.FcntlInt(file.Fd(), unix.F_SETFL, flags&^unix.O_DIRECT)
	return err == nil
}

// evictPages has no effect on a file system without a page cache.
func evictPages(file *os.File) { _ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED) }
