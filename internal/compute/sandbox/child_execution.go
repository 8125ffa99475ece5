package sandbox

import (
	"context"
	"sync"
	"time"
)

// abandonTimeout is how long a canceled handler may run before the child exits to be rid of it.
const abandonTimeout = 30 * time.Second

// childExecution is the child's side of an Execution, and the context of its handler.
type childExecution struct {
	context.Context
	cancel context.CancelFunc
	server *server
	input  []byte

	// changed guards the fields below. Only the server's goroutine writes availableBytes.
	changed        *sync.Cond
	availableBytes int
	maxShare       float64
	stepCount      int
	owesReply      bool
	isParked       bool // the handler waits in waitForStep
	pendingSlice   time.Duration
	// finalReply is set when the handler has returned.
	finalReply func()
	watchdog   *time.Timer
}

func startExecution(s *server, id uint64, request, input []byte) *childExecution {
	e := &childExecution{server: s, input: input, changed: sync.NewCond(&sync.Mutex{})}
	e.Context, e.cancel = context.WithCancel(context.Background())
	go func() {
		defer e.cancel()
		_ = e.Err() // awaits the first step
		state := stateSucceeded
		text, err := s.handler(e, request, input, e.waitForStep)
		if err != nil {
			state, text = stateFailed, []byte(err.Error())
		}
		e.changed.L.Lock()
		defer e.changed.L.Unlock()
		if e.watchdog != nil {
			e.watchdog.Stop()
		}
		e.finalReply = func() {
			s.executions.Delete(id)
			e.endStep(state, text)
		}
		if e.owesReply {
			e.finalReply()
		}
	}()
	return e
}

// beginStep begins a step. A time slice ends it by a timer, so that the parent never waits for the handler's next check.
func (e *childExecution) beginStep(step command) {
	e.changed.L.Lock()
	defer e.changed.L.Unlock()
	e.availableBytes, e.maxShare, e.stepCount, e.owesReply = e.availableBytes+int(step.DataBytes), step.MaxShare, e.stepCount+1, true
	e.changed.Broadcast()
	if e.finalReply != nil {
		e.finalReply()
	} else if e.pendingSlice = step.TimeSlice; !e.isParked {
		e.startTimeSlice()
	}
}

// startTimeSlice starts pendingSlice. A parked handler calls it once it runs, because on a busy computer the slice could
// otherwise end before that in every step.
func (e *childExecution) startTimeSlice() {
	if stepCount := e.stepCount; e.pendingSlice > 0 {
		time.AfterFunc(e.pendingSlice, func() {
			e.changed.L.Lock()
			defer e.changed.L.Unlock()
			if e.stepCount == stepCount {
				e.endStep(stateInterrupted, nil)
			}
		})
		e.pendingSlice = 0
	}
}

func (e *childExecution) endStep(state replyState, text []byte) {
	if e.owesReply {
		e.owesReply = false
		e.server.sendReply(state, text)
	}
}

// Err blocks between steps, which parks a decoder wherever it checks for cancellation.
func (e *childExecution) Err() error { return e.waitForStep(0, 0) }

func (e *childExecution) waitForStep(neededBytes int, share float64) error {
	e.changed.L.Lock()
	defer e.changed.L.Unlock()
	for e.Context.Err() == nil && (!e.owesReply || neededBytes > e.availableBytes || share > e.maxShare) {
		e.endStep(statePaused, nil)
		e.isParked = true
		e.changed.Wait()
		e.isParked = false
	}
	e.startTimeSlice()
	return e.Context.Err()
}

func (e *childExecution) abandonWork() {
	e.changed.L.Lock()
	defer e.changed.L.Unlock()
	e.cancel()
	e.changed.Broadcast()
	if e.finalReply == nil {
		e.watchdog = time.AfterFunc(abandonTimeout, func() { panic("a canceled execution did not end") })
	}
}
