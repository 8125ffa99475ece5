package host

import (
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// idlePoller waits for descriptors in the Go scheduler. A loop that waits in pollOnProcessor seems to be running, so the
// runtime's monitor thread wakes 100 times a second and preempts it. With every goroutine parked, that thread sleeps too.
type idlePoller struct {
	// epoll is readable once a descriptor is. Each is armed for one event, so that it wakes nothing between two waits.
	epoll       *os.File
	connection  syscall.RawConn
	descriptors []int32 // the last is timer
	// timer ends a wait. A timer of the runtime would wake the monitor thread.
	timer int
}

func newIdlePoller(watched []unix.PollFd) (_ *idlePoller, err error) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	_ = unix.SetNonblock(epoll, true) // cannot fail on an open descriptor
	p := &idlePoller{epoll: os.NewFile(uintptr(epoll), "idle poller")}
	p.timer, err = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC)
	if err == nil {
		p.connection, err = p.epoll.SyscallConn()
	}
	for _, descriptor := range append(watched[:len(watched):len(watched)], unix.PollFd{Fd: int32(p.timer)}) {
		p.descriptors = append(p.descriptors, descriptor.Fd)
		if err == nil {
			err = unix.EpollCtl(epoll, unix.EPOLL_CTL_ADD, int(descriptor.Fd), &unix.EpollEvent{Events: unix.EPOLLONESHOT})
		}
	}
	if err != nil {
		p.close()
		return nil, err
	}
	return p, nil
}

func (p *idlePoller) close() {
	_, _ = p.epoll.Close(), unix.Close(p.timer) // neither has data
}

// waitForInput returns once a descriptor is readable or after timeout, which must be positive. After an error it returns at once.
// Its system calls are raw, because any other wakes the monitor thread.
func (p *idlePoller) waitForInput(timeout time.Duration) {
	expiry := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(timeout))}
	_, _, errno := unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(p.timer), 0, uintptr(unsafe.Pointer(&expiry)), 0, 0, 0)
	isArmed := false
	_ = p.connection.Read(func(epoll uintptr) (isDone bool) {
		var events [8]unix.EpollEvent
		for index := 0; !isArmed && errno == 0 && index < len(p.descriptors); index++ {
			events[0].Events = unix.EPOLLIN | unix.EPOLLONESHOT
			_, _, errno = unix.RawSyscall6(unix.SYS_EPOLL_CTL, epoll, unix.EPOLL_CTL_MOD, uintptr(p.descriptors[index]), uintptr(unsafe.Pointer(&events[0])), 0, 0)
		}
		isArmed = true
		readyCount, _, _ := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, epoll, uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0)
		return readyCount != 0 || errno != 0
	})
}
