package sandbox

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"runtime"
	"runtime/debug"
	"strconv"
	"sync"
	"syscall"
	"time"
)

const (
	// maxTextBytes bounds a reply, above any valid output with a picture of a megapixel.
	maxTextBytes = 2 << 20
	// Niceness is that of other programs, such as ffmpeg, which may use many threads. A Process keeps its parent's
	// priority, because an admitted scan must not starve on a busy computer (journal/scan-isolation.md).
	Niceness = 5
	// idleDelay is the time without a step after which the child returns its free memory to the system.
	idleDelay = 10 * time.Second
	// ballastBytes of untouched heap make the collector run after every ten standard frames instead of every two.
	ballastBytes = 6 << 20
)

// WaitFunc returns once the input's first neededBytes are final and the execution may reach share of its work, from 0 to 1.
type WaitFunc func(neededBytes int, share float64) error

// Handler executes a request. It must wait before it reads any part of input. While it is
// interrupted, ctx.Err blocks.
type Handler func(ctx context.Context, request, input []byte, wait WaitFunc) (output []byte, err error)

// ServeIfChild returns at once unless a Process with role started this program. Then it serves the parent until
// that exits, and never returns. It must be called from an init function.
func ServeIfChild(role string, handler Handler) {
	memoryBytes, err := strconv.Atoi(os.Getenv(memoryVariable))
	if err != nil || os.Getenv(roleVariable) != role {
		return
	}
	// A terminal or a service manager signals the parent too, which may still have jobs to finish.
	signal.Ignore(syscall.SIGINT, syscall.SIGTERM, syscall.SIGHUP)
	debug.SetMemoryLimit(int64(memoryBytes / 3))
	err = errors.Join(restrictProcess(uint64(memoryBytes)), syscall.SetNonblock(syscall.Stdin, true))
	if err == nil {
		s := &server{handler: handler, connection: os.NewFile(uintptr(syscall.Stdin), "parent"), idleTimer: time.AfterFunc(idleDelay, debug.FreeOSMemory)}
		ballast := make([]byte, ballastBytes)
		// An init function is locked to its thread, so each step would switch between two threads.
		ended := make(chan error)
		go func() { ended <- s.serveRequests() }()
		err = <-ended
		runtime.KeepAlive(ballast)
	}
	fmt.Fprintln(os.Stderr, err)
	os.Exit(1)
}

type server struct {
	handler    Handler
	connection *os.File
	executions sync.Map // *childExecution by ID
	idleTimer  *time.Timer
}

func (s *server) serveRequests() error {
	for {
		var header command
		if err := binary.Read(s.connection, binary.LittleEndian, &header); err != nil {
			return err
		}
		if header.IsCancellation {
			execution, isOpen := s.executions.LoadAndDelete(header.ID)
			if isOpen {
				execution.(*childExecution).abandonWork()
			}
		} else if err := s.startStep(header); err != nil {
			return err
		}
	}
}

func (s *server) startStep(header command) error {
	s.idleTimer.Stop()
	request := make([]byte, header.RequestBytes)
	if _, err := io.ReadFull(s.connection, request); err != nil {
		return err
	}
	stored, isOpen := s.executions.Load(header.ID)
	if !isOpen {
		stored = startExecution(s, header.ID, request, make([]byte, header.InputBytes))
		s.executions.Store(header.ID, stored)
	}
	execution := stored.(*childExecution)
	if _, err := io.ReadFull(s.connection, execution.input[execution.availableBytes:][:header.DataBytes]); err != nil {
		return err
	}
	execution.beginStep(header)
	return nil
}

func (s *server) sendReply(state replyState, text []byte) {
	s.idleTimer.Reset(idleDelay)
	text = text[:min(len(text), maxTextBytes)]
	encoded, _ := binary.Append(nil, binary.LittleEndian, reply{state, uint32(len(text))}) // fails only for a type without a fixed size
	_, _ = s.connection.Write(append(encoded, text...))                                    // serve fails too if the parent is gone
}
