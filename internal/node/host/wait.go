package host

import (
	"errors"
	"os"
	"sync/atomic"
	"time"
	_ "unsafe" // for go:linkname

	"golang.org/x/sys/unix"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

// waiter suspends a Loop between ticks. Under load it sleeps from one multiple of mesh.TickInterval to the
// next, so that one wake-up serves many packets. Otherwise it waits for input or a deadline.
// See journal/event-loop.md.
type waiter struct {
	// descriptors holds the read end of the wake-up pipe, then the watched sockets.
	descriptors            []unix.PollFd
	pipeReader, pipeWriter *os.File
	isInterruptible        atomic.Bool
	idlePoller             *idlePoller // nil unless the loop saves power
}

func newWaiter(sockets []int) (w *waiter, err error) {
	w = &waiter{}
	w.pipeReader, w.pipeWriter, err = os.Pipe()
	if err != nil {
		return nil, err
	}
	for _, descriptor := range append([]int{int(w.pipeReader.Fd())}, sockets...) {
		w.descriptors = append(w.descriptors, unix.PollFd{Fd: int32(descriptor), Events: unix.POLLIN})
	}
	return w, nil
}

func (w *waiter) close() error {
	if w.idlePoller != nil {
		w.idlePoller.close()
	}
	return errors.Join(w.pipeReader.Close(), w.pipeWriter.Close())
}

// interruptWait ends a waitForInput. It is safe on any goroutine.
func (w *waiter) interruptWait() {
	if w.isInterruptible.CompareAndSwap(true, false) {
		_, _ = w.pipeWriter.Write([]byte{0}) // fails only after the loop has stopped
	}
}

// yieldProcessor restarts the goroutine's time slice. Without it the runtime preempts the loop every 10 ms,
// which costs a signal and a second thread's wake-up; so would runtime.Gosched. The runtime keeps this
// function for outside users (go.dev/issue/67401).
//
//go:linkname yieldProcessor runtime.goyield
func yieldProcessor()

func sleepUntil(due time.Time) {
	for remaining := time.Until(due); remaining > 0; remaining = time.Until(due) {
		pollOnProcessor(nil, remaining)
	}
	yieldProcessor()
}

// waitForInput returns at due, or earlier after input. hasWork is checked once interrupt is effective.
func (w *waiter) waitForInput(due time.Time, isIdle bool, hasWork func() bool) {
	w.isInterruptible.Store(true)
	hasInput := hasWork()
	for remaining := time.Until(due); remaining > 0 && !hasInput; remaining = time.Until(due) {
		if isIdle && w.idlePoller != nil {
			w.idlePoller.waitForInput(remaining)
			remaining, isIdle = 0, false // if that has failed, the next iteration waits
		}
		hasInput = pollOnProcessor(w.descriptors, remaining)
	}
	w.isInterruptible.Store(false)
	yieldProcessor()
	if w.descriptors[0].Revents != 0 {
		w.descriptors[0].Revents = 0
		var buffer [16]byte
		_, _ = w.pipeReader.Read(buffer[:]) // the pipe is readable
	}
}

// getNextTick returns the next multiple of the tick interval in wall time. All processes of a host
// thus wake together and share one timer interrupt per core. The result keeps the monotonic reading
// of now, so a step of the wall clock shifts only the phase.
func getNextTick(now time.Time) time.Time {
	return now.Add(mesh.TickInterval - time.Duration(now.Nanosecond())%mesh.TickInterval)
}
