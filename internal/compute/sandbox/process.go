// Package sandbox runs executions in a child process of the same program, so that no input can crash
// its parent or exhaust its memory. The child has a memory limit. It keeps several
// executions open and advances one at a time, in steps.
package sandbox

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/vuhara/swarmnet/internal/protocol/job"
)

// memoryVariable marks a child, and holds its memory limit in bytes. roleVariable holds Process.Role.
const memoryVariable, roleVariable = "SWARMNET_SANDBOX_MEMORY", "SWARMNET_SANDBOX_ROLE"

const (
	// cancelTimeout is how long a canceled step may continue before the child is killed.
	cancelTimeout = 500 * time.Millisecond
	pollInterval  = 100 * time.Millisecond
	// sendBufferBytes takes a standard input in one write. The kernel may grant less.
	sendBufferBytes = 1 << 20
)

// command precedes RequestBytes of request and DataBytes of input. The child answers each step once,
// and never a cancellation.
type command struct {
	ID                                  uint64
	IsCancellation                      bool
	RequestBytes, InputBytes, DataBytes uint32
	MaxShare                            float64
	TimeSlice                           time.Duration
}

type replyState uint8

const (
	statePaused replyState = iota
	stateInterrupted
	stateSucceeded
	stateFailed
)

// reply precedes TextBytes of output or error text.
type reply struct {
	State     replyState
	TextBytes uint32
}

// ErrInterrupted reports a step that has used its time slice. Another step continues it.
var ErrInterrupted = errors.New("the step has used its time slice")

// Limits holds what a child may use.
type Limits struct {
	MemoryBytes int
	// StepTimeout ends a child that hangs.
	StepTimeout time.Duration
}

// Process is the parent's side. It restarts the child when needed. Only GetID and IsStalled are safe for concurrent use.
type Process struct {
	Limits  Limits
	Role    string // selects the call of ServeIfChild that serves
	child   *child
	lastID  uint64
	childID atomic.Int64
	// stalledChild is the latest child that was killed for lack of progress.
	stalledChild atomic.Pointer[child]
}

// IsStalled reports whether a child makes no progress and has not yet died.
func (p *Process) IsStalled() bool {
	stalled := p.stalledChild.Load()
	return stalled != nil && !stalled.hasExited.Load()
}

// GetID returns the process ID of the latest child.
func (p *Process) GetID() int { return int(p.childID.Load()) }

type child struct {
	command    *exec.Cmd
	connection *os.File
	// writeMutex orders an execution's cancellation after its last step.
	writeMutex sync.Mutex
	stderr     io.Reader
	hasExited  atomic.Bool
}

// Start launches the child unless it is running.
func (p *Process) Start() error {
	if p.child != nil && p.child.isAlive() {
		return nil
	}
	p.Close()
	path, err := getExecutablePath()
	if err != nil {
		return err
	}
	connection, childEnd, err := openSocketPair()
	if err != nil {
		return err
	}
	defer func() { _ = childEnd.Close() }()
	c := &child{command: exec.Command(path), connection: connection}
	c.command.Args, c.command.Stdin = []string{"swarmnet-sandbox"}, childEnd
	// Without a traceback, the message of a crash fits the pipe, which is read only afterwards.
	c.command.Env = []string{memoryVariable + "=" + strconv.Itoa(p.Limits.MemoryBytes), roleVariable + "=" + p.Role, "GOMAXPROCS=1", "GOTRACEBACK=none", "GODEBUG=" + os.Getenv("GODEBUG")}
	c.stderr, err = c.command.StderrPipe()
	if err == nil {
		err = startWithTimerSlack(c.command)
	}
	if err != nil {
		return errors.Join(err, connection.Close())
	}
	p.child = c
	p.childID.Store(int64(c.command.Process.Pid))
	return nil
}

// isAlive reports whether the idle child's end of the connection is open.
func (c *child) isAlive() (isOpen bool) {
	if raw, err := c.connection.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { // fails only if the connection is closed
			_, err := syscall.Read(int(descriptor), make([]byte, 1))
			isOpen = errors.Is(err, syscall.EAGAIN)
		})
	}
	return isOpen
}

func openSocketPair() (parentEnd, childEnd *os.File, err error) {
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	descriptors, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)
	if err != nil {
		return nil, nil, os.NewSyscallError("socketpair", err)
	}
	for _, descriptor := range descriptors {
		syscall.CloseOnExec(descriptor)
	}
	_ = syscall.SetNonblock(descriptors[0], true)                                                     // cannot fail on an open descriptor
	_ = syscall.SetsockoptInt(descriptors[0], syscall.SOL_SOCKET, syscall.SO_SNDBUF, sendBufferBytes) // a smaller one costs only wake-ups
	return os.NewFile(uintptr(descriptors[0]), "sandbox"), os.NewFile(uintptr(descriptors[1]), "parent"), nil
}

// Close kills the child and waits for it.
func (p *Process) Close() {
	if p.child != nil {
		p.killChild()
	}
}

// killChild returns the child's exit status and the start of its stderr, where the Go runtime names the cause of a crash.
func (p *Process) killChild() (description string) {
	const maxStderrBytes = 200
	c := p.child
	p.child = nil
	_ = c.command.Process.Kill() // fails only if it has exited
	stderr, _ := io.ReadAll(io.LimitReader(c.stderr, maxStderrBytes))
	_ = c.command.Wait() // ProcessState has the cause
	c.hasExited.Store(true)
	_ = c.connection.Close()
	return fmt.Sprintf("%s, stderr: %q", c.command.ProcessState, bytes.TrimSpace(stderr))
}

// Execution is one call of the child's Handler.
type Execution struct {
	// Request is passed to the Handler. Input has its final length.
	Request, Input []byte
	// TimeSlice, unless zero, ends each step after that time with ErrInterrupted.
	TimeSlice time.Duration

	child     *child // that has the execution's state
	id        uint64
	sentBytes int
	// interruptedTime adds up the time slices since the last pause.
	interruptedTime time.Duration
	stopCancel      func() bool
}

// Step advances execution until it needs more than availableBytes or would pass maxShare of its work.
// All steps of an execution have the same ctx, whose end frees its state. If the child dies, the error
// wraps job.ErrExecutorDied, and the other executions start over in their next step.
func (p *Process) Step(ctx context.Context, execution *Execution, availableBytes int, maxShare float64) (output []byte, isDone bool, err error) {
	if err := p.Start(); err != nil {
		return nil, true, fmt.Errorf("%w: the scan process could not be started: %w", job.ErrExecutorUnavailable, err)
	}
	c, timeout, request := p.child, p.Limits.StepTimeout, []byte(nil)
	if execution.child != c {
		p.lastID++
		id := p.lastID
		execution.child, execution.id, execution.sentBytes, request = c, id, 0, execution.Request
		execution.stopCancel = context.AfterFunc(ctx, func() {
			// After a failure the child is replaced, which also ends the execution.
			_ = c.sendRequest(context.Background(), command{ID: id, IsCancellation: true}, timeout)
		})
	}
	data := execution.Input[execution.sentBytes:availableBytes]
	execution.sentBytes = availableBytes
	step := command{ID: execution.id, RequestBytes: uint32(len(request)), InputBytes: uint32(len(execution.Input)), DataBytes: uint32(len(data)), MaxShare: maxShare, TimeSlice: execution.TimeSlice}
	stopWatching := WatchProcess(c.command.Process.Pid, func(activity Activity) bool { return activity.IsIdle }, func() {
		p.stalledChild.Store(c)
		_ = c.command.Process.Kill() // fails only if it has exited
	})
	defer func() {
		stopWatching()
		if p.child == c && p.IsStalled() { // it answered just before it was killed
			p.killChild()
		}
	}()
	err = c.sendRequest(ctx, step, timeout, request, data)
	if errors.Is(err, context.Canceled) {
		return nil, true, err
	}
	var state replyState
	if err == nil {
		state, output, err = c.receiveResponse(ctx, timeout)
	}
	if err == nil && state == stateInterrupted {
		execution.interruptedTime += execution.TimeSlice
		if execution.interruptedTime < timeout {
			return nil, false, ErrInterrupted
		}
		err = os.ErrDeadlineExceeded
	}
	execution.interruptedTime = 0
	if err != nil {
		description := p.killChild()
		if p.stalledChild.Load() == c {
			return nil, true, job.ErrExecutorStalled
		}
		if errors.Is(err, os.ErrDeadlineExceeded) {
			description = "it did not answer in time and was killed"
		}
		return nil, true, fmt.Errorf("%w: %s", job.ErrExecutorDied, description)
	}
	if state != statePaused && !execution.stopCancel() {
		return nil, true, ctx.Err()
	}
	if state == stateFailed {
		return nil, true, errors.New(string(output))
	}
	return output, state == stateSucceeded, nil
}

func (c *child) sendRequest(ctx context.Context, header command, timeout time.Duration, payloads ...[]byte) error {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if ctx.Err() != nil {
		return context.Canceled
	}
	encoded, _ := binary.Append(nil, binary.LittleEndian, header) // fails only for a type without a fixed size
	if err := c.connection.SetWriteDeadline(time.Now().Add(timeout)); err != nil {
		return err
	}
	buffers := append(net.Buffers{encoded}, payloads...)
	_, err := buffers.WriteTo(c.connection)
	return err
}

// receiveResponse waits for timeout, or for cancelTimeout after ctx ends.
func (c *child) receiveResponse(ctx context.Context, timeout time.Duration) (state replyState, text []byte, err error) {
	var header reply
	// The wait counts intervals rather than time, so that a pause of this process does not expire it.
	for remaining := timeout; ; remaining -= pollInterval {
		if ctx.Err() != nil {
			remaining = min(remaining, cancelTimeout)
		}
		_ = c.connection.SetReadDeadline(time.Now().Add(min(remaining, pollInterval))) // the read reports a closed connection
		err = binary.Read(c.connection, binary.LittleEndian, &header)
		if !errors.Is(err, os.ErrDeadlineExceeded) || remaining <= pollInterval {
			break
		}
	}
	if err == nil {
		_ = c.connection.SetReadDeadline(time.Now().Add(timeout))
		text = make([]byte, min(header.TextBytes, maxTextBytes))
		_, err = io.ReadFull(c.connection, text)
	}
	return header.State, text, err
}
