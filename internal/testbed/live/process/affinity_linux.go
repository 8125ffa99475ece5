package process

import (
	"runtime"
	"time"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/vuhara/swarmnet/internal/node/host"
)

// maxPinnedWakeLag is the wait for its core after which the event loop lets the kernel choose another.
const maxPinnedWakeLag = 2000 * time.Microsecond

// threadCheckInterval bounds how long a move of the loop to another thread stays unnoticed.
const threadCheckInterval = 20 * time.Millisecond

// loopAffinity keeps the thread of an event loop on the core that has its data in cache. All loops of a host
// wake together, and the kernel would otherwise move most of them in every tick. Other threads stay free.
// See journal/processor-time.md.
type loopAffinity struct {
	loop         *host.Loop
	allowed      unix.CPUSet
	pinnedThread int // 0 if none is
	threadCount  int
	nextCheckAt  time.Duration
}

// keepLoopOnItsCore has no effect if the kernel refuses, which costs only processor time.
func keepLoopOnItsCore(loop *host.Loop) {
	a := &loopAffinity{loop: loop}
	if unix.SchedGetaffinity(0, &a.allowed) == nil && a.allowed.Count() > 1 {
		loop.AfterTick(a.updateAffinity)
	}
}

func (a *loopAffinity) updateAffinity() {
	isLate := a.loop.GetWakeLag() > maxPinnedWakeLag
	if a.loop.Now() < a.nextCheckAt && (!isLate || a.pinnedThread == 0) {
		return
	}
	a.nextCheckAt = a.loop.Now() + threadCheckInterval
	a.releaseNewThreads()
	thread := unix.Gettid()
	switch {
	case a.pinnedThread != 0 && (isLate || thread != a.pinnedThread):
		_ = unix.SchedSetaffinity(a.pinnedThread, &a.allowed)
		a.pinnedThread = 0
	case a.pinnedThread == 0 && !isLate:
		var core uint32
		var single unix.CPUSet
		_, _, _ = unix.RawSyscall(unix.SYS_GETCPU, uintptr(unsafe.Pointer(&core)), 0, 0)
		single.Set(int(core))
		_ = unix.SchedSetaffinity(thread, &single)
		a.pinnedThread = thread
	}
}

// releaseNewThreads frees all threads once there is a new one, which may have inherited the single core.
func (a *loopAffinity) releaseNewThreads() {
	count, _ := runtime.ThreadCreateProfile(nil)
	if count == a.threadCount {
		return
	}
	a.threadCount, a.pinnedThread = count, 0
	threads, _ := procfs.AllThreads(unix.Getpid())
	for _, thread := range threads {
		_ = unix.SchedSetaffinity(thread.PID, &a.allowed)
	}
}
