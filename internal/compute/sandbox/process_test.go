package sandbox

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/protocol/job"
)

const testMemoryBytes = 256 << 20

var retained [][]byte

func init() { ServeIfChild("", serveTestRequest) }

// serveTestRequest misbehaves as request says, or else returns its input after reading one byte at a time.
func serveTestRequest(ctx context.Context, request, input []byte, wait WaitFunc) (output []byte, err error) {
	switch string(request) {
	case "panic":
		panic("index out of range")
	case "exit":
		os.Exit(0)
	case "allocate":
		for range 4 * testMemoryBytes >> 20 {
			retained = append(retained, make([]byte, 1<<20))
		}
		return nil, errors.New("no memory limit")
	case "spin":
		for time.Now().Year() > 0 {
			retained = nil
		}
	case "hang":
		time.Sleep(time.Hour)
	case "await cancellation":
		<-ctx.Done()
	case "priority":
		priority, err := syscall.Getpriority(syscall.PRIO_PROCESS, 0)
		return fmt.Append(nil, priority), err
	}
	for index := range input {
		if err := wait(index+1, float64(index+1)/float64(len(input))); err != nil {
			return nil, err
		}
		output = append(output, input[index])
	}
	return output, ctx.Err()
}

func newProcess(t *testing.T) *Process {
	process := &Process{Limits: Limits{MemoryBytes: testMemoryBytes, StepTimeout: time.Minute}}
	t.Cleanup(process.Close)
	return process
}

func newExecution(request string) *Execution {
	return &Execution{Request: []byte(request), Input: []byte("thermal image")}
}

func requirePause(t *testing.T, process *Process, execution *Execution, availableBytes int, maxShare float64) {
	t.Helper()
	_, isDone, err := process.Step(t.Context(), execution, availableBytes, maxShare)
	require.NoError(t, err)
	require.False(t, isDone)
}

func requireEcho(t *testing.T, process *Process, execution *Execution) {
	t.Helper()
	output, isDone, err := process.Step(t.Context(), execution, len(execution.Input), 1)
	require.NoError(t, err)
	require.True(t, isDone)
	require.Equal(t, execution.Input, output)
}

func TestExecutionsPauseForInputAndShare(t *testing.T) {
	process, first, second := newProcess(t), newExecution("echo"), newExecution("echo")
	requirePause(t, process, first, 3, 1)
	requirePause(t, process, second, len(second.Input), 0.5)
	requirePause(t, process, first, 7, 1)
	requireEcho(t, process, second)
	requireEcho(t, process, first)
}

func TestDeathFailsOnlyTheRunningExecution(t *testing.T) {
	for request, expected := range map[string]string{"panic": "index out of range", "exit": "exit status 0", "allocate": "memory", "hang": "did not answer"} {
		t.Run(request, func(t *testing.T) {
			process, bystander := newProcess(t), newExecution("echo")
			requirePause(t, process, bystander, 5, 1)
			if request == "hang" {
				process.Limits.StepTimeout = 200 * time.Millisecond
			}
			_, _, err := process.Step(t.Context(), newExecution(request), 0, 1)
			if request == "allocate" && !isMemoryLimited() {
				t.Skip("this build cannot limit memory")
			}
			require.ErrorIs(t, err, job.ErrExecutorDied)
			require.ErrorContains(t, err, expected)
			process.Limits.StepTimeout = time.Minute
			requireEcho(t, process, bystander)
		})
	}
}

func TestDeathBetweenStepsFailsNoExecution(t *testing.T) {
	process, execution := newProcess(t), newExecution("echo")
	requirePause(t, process, execution, 5, 1)
	require.NoError(t, process.child.command.Process.Kill())
	require.Eventually(t, func() bool { return !process.child.isAlive() }, time.Minute, time.Millisecond)
	requireEcho(t, process, execution)
}

func TestCancellationEndsAStepEvenIfTheHandlerIgnoresIt(t *testing.T) {
	process := newProcess(t)
	for _, request := range []string{"await cancellation", "hang"} {
		requireEcho(t, process, newExecution("echo"))
		ctx, cancel := context.WithCancel(t.Context())
		time.AfterFunc(20*time.Millisecond, cancel)
		startTime := time.Now()
		_, isDone, err := process.Step(ctx, newExecution(request), 0, 1)
		require.True(t, isDone)
		require.Error(t, err)
		require.Less(t, time.Since(startTime), process.Limits.StepTimeout/2)
	}
	requireEcho(t, process, newExecution("echo"))
}

func TestCancellationAtAnyMomentKeepsRepliesInOrder(t *testing.T) {
	process := newProcess(t)
	for delay := range 300 {
		ctx, cancel := context.WithCancel(t.Context())
		time.AfterFunc(time.Duration(delay)*2*time.Microsecond, cancel)
		canceled := newExecution("echo")
		for availableBytes, isDone := 0, false; !isDone; availableBytes++ {
			_, isDone, _ = process.Step(ctx, canceled, availableBytes, 1)
		}
		requireEcho(t, process, &Execution{Request: []byte("echo"), Input: fmt.Append(nil, delay)})
	}
}

func TestChildHasItsParentsPriorityAndEndsWithIt(t *testing.T) {
	process := newProcess(t)
	output, _, err := process.Step(t.Context(), newExecution("priority"), 0, 1)
	require.NoError(t, err)
	if own, _ := syscall.Getpriority(syscall.PRIO_PROCESS, 0); runtime.GOOS == "linux" {
		require.Equal(t, fmt.Sprint(own), string(output))
	}
	require.NoError(t, process.child.connection.Close())
	stderr, err := io.ReadAll(process.child.stderr)
	require.NoError(t, err)
	require.Equal(t, "EOF\n", string(stderr))
}

func TestTimeSliceFreesTheChildFromAHandlerThatNeverChecks(t *testing.T) {
	process, spinning := newProcess(t), newExecution("spin")
	spinning.TimeSlice = time.Millisecond
	_, isDone, err := process.Step(t.Context(), spinning, 0, 1)
	require.False(t, isDone)
	require.ErrorIs(t, err, ErrInterrupted)
	requireEcho(t, process, newExecution("echo"))
	spinning.interruptedTime = process.Limits.StepTimeout
	_, _, err = process.Step(t.Context(), spinning, 0, 1)
	require.ErrorIs(t, err, job.ErrExecutorDied)
}

func TestInterruptedHandlerContinuesInItsNextStep(t *testing.T) {
	process, execution := newProcess(t), &Execution{Request: []byte("echo"), Input: make([]byte, 500_000), TimeSlice: time.Microsecond}
	for {
		output, isDone, err := process.Step(t.Context(), execution, len(execution.Input), 1)
		if isDone {
			require.NoError(t, err)
			require.Equal(t, execution.Input, output)
			return
		}
		require.ErrorIs(t, err, ErrInterrupted)
		requireEcho(t, process, newExecution("echo"))
	}
}

func TestEachStepAdvancesAPausedHandlerHoweverShortItsTimeSlice(t *testing.T) {
	process, execution := newProcess(t), newExecution("echo")
	requirePause(t, process, execution, 1, 1)
	execution.TimeSlice = time.Nanosecond
	for range 2 * len(execution.Input) {
		if output, isDone, _ := process.Step(t.Context(), execution, len(execution.Input), 1); isDone {
			require.Equal(t, execution.Input, output)
			return
		}
	}
	t.Fatal("the time slices ended before the handler ran")
}

func TestStoppedChildIsReplaced(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("progress is read from /proc")
	}
	process := newProcess(t)
	for _, inputBytes := range []int{10, 4 << 20} { // the second exceeds the socket's buffer
		bystander := newExecution("echo")
		requirePause(t, process, bystander, 5, 1)
		require.NoError(t, syscall.Kill(process.GetID(), syscall.SIGSTOP))
		require.Eventually(t, func() bool {
			states, _ := readThreads(process.GetID())
			return len(bytes.Trim(states, "T")) == 0
		}, time.Minute, time.Millisecond)
		_, _, err := process.Step(t.Context(), &Execution{Request: []byte("echo"), Input: make([]byte, inputBytes)}, inputBytes, 1)
		require.ErrorIs(t, err, job.ErrExecutorStalled)
		require.False(t, process.IsStalled())
		requireEcho(t, process, bystander)
	}
}
