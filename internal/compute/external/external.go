// Package external runs an operator's command as a job kind, within time, memory and output limits.
package external

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/vuhara/swarmnet/internal/compute/sandbox"
	"github.com/vuhara/swarmnet/internal/protocol/job"
)

const (
	defaultTimeoutS = 30
	defaultMemoryMB = 512
	maxMemoryMB     = 1 << 20
	stderrTailBytes = 400
	probeBytes      = 64 << 10
	timeoutInterval = 100 * time.Millisecond
	// pipeCloseTimeout bounds the wait for a background process that inherited the command's pipes.
	pipeCloseTimeout = 500 * time.Millisecond
)

// limitScript applies the limits that os/exec cannot, and then replaces itself with the command. It
// limits the data segment to $0 KiB rather than the address space, which Go, Java and CUDA reserve
// without using. It also disables core dumps.
const limitScript = `ulimit -d "$0" && ulimit -c 0 && unset PWD OLDPWD && ` + platformScript + ` && exec "$@"`

var kindPattern = regexp.MustCompile(`^[a-z0-9][a-z0-9._-]*$`)

// Config defines a job kind that reads the job's input from stdin and writes its output to stdout.
type Config struct {
	Kind string `yaml:"kind"`
	// Command is the program, as an absolute path or a name in PATH, followed by its arguments.
	Command []string `yaml:"command"`
	// TimeoutS limits the wall time in seconds. Zero means 30.
	TimeoutS float64 `yaml:"timeout_s"`
	// MemoryMB limits the writable private memory of each process in MiB. Zero means 512.
	MemoryMB int `yaml:"memory_mb"`
}

// ValidateFields reports the first invalid field. Its result is the same on every computer.
func (c Config) ValidateFields() error {
	switch {
	case !kindPattern.MatchString(c.Kind) || len(c.Kind) > job.MaxKindBytes:
		return fmt.Errorf("job kind %q: kind must match %s and have at most %d characters", c.Kind, kindPattern, job.MaxKindBytes)
	case len(c.Command) == 0:
		return fmt.Errorf("job kind %q: command is empty", c.Kind)
	case !(c.TimeoutS >= 0 && c.TimeoutS <= job.MaxDeadline.Seconds()):
		return fmt.Errorf("job kind %q: timeout_s must be between 0 and %g, got %g", c.Kind, job.MaxDeadline.Seconds(), c.TimeoutS)
	case c.MemoryMB < 0 || c.MemoryMB > maxMemoryMB:
		return fmt.Errorf("job kind %q: memory_mb must be between 0 and %d, got %d", c.Kind, maxMemoryMB, c.MemoryMB)
	case strings.Contains(c.Command[0], "/") && !filepath.IsAbs(c.Command[0]):
		return fmt.Errorf("job kind %q: program %q must be an absolute path or a name in PATH", c.Kind, c.Command[0])
	}
	return nil
}

// Validate is ValidateFields, and also reports a program that is not installed on this computer.
func (c Config) Validate() error {
	if err := c.ValidateFields(); err != nil {
		return err
	}
	if _, err := exec.LookPath(c.Command[0]); err != nil {
		return fmt.Errorf("job kind %q: %w", c.Kind, err)
	}
	return nil
}

// GetTimeout returns the longest time for which the command runs.
func (c Config) GetTimeout() time.Duration {
	return time.Duration(cmp.Or(c.TimeoutS, defaultTimeoutS) * float64(time.Second))
}

// Run executes the command in an empty temporary directory and returns its stdout. The command's
// process group is killed when it exits, exceeds a limit or ctx is canceled. An error that is the
// drone's and not the job's wraps job.ErrExecutorUnavailable or job.ErrExecutorDied.
func (c Config) Run(ctx context.Context, input []byte) ([]byte, error) {
	output, err := c.runCommand(ctx, input)
	if err == nil || ctx.Err() != nil {
		return output, err
	}
	if setupErr := c.checkSetup(); setupErr != nil {
		return nil, c.wrapSetupError(setupErr)
	}
	return nil, err
}

func (c Config) wrapSetupError(err error) error {
	return fmt.Errorf("job kind %q: %w: %w", c.Kind, job.ErrExecutorUnavailable, err)
}

// checkSetup reports a fault that would fail the command on any input: its program is gone, or the temporary
// directory takes no file.
func (c Config) checkSetup() error {
	if _, err := exec.LookPath(c.Command[0]); err != nil {
		return err
	}
	return probeTemporaryDirectory()
}

func probeTemporaryDirectory() error {
	probe, err := os.CreateTemp("", "swarmnet-job-")
	if err != nil {
		return err
	}
	_, err = probe.Write(make([]byte, probeBytes))
	return errors.Join(err, probe.Close(), os.Remove(probe.Name()))
}

// isOutOfSpace reports whether a failed command, whose files still exist, has filled the temporary directory. If it
// has removed them, only its stderr tells.
func isOutOfSpace(stderr []byte) bool {
	return probeTemporaryDirectory() != nil || strings.Contains(strings.ToLower(string(stderr)), syscall.ENOSPC.Error())
}

// cancelAfter cancels ctx after timeout. It counts intervals rather than time, so that a pause of the drone
// does not expire the timeout of a command that was paused too, or that has exited meanwhile.
func cancelAfter(ctx context.Context, cancel context.CancelCauseFunc, timeout time.Duration) {
	for remaining := timeout; remaining > 0; remaining -= timeoutInterval {
		select {
		case <-time.After(min(remaining, timeoutInterval)):
		case <-ctx.Done():
			return
		}
	}
	cancel(fmt.Errorf("exceeded its timeout of %s", timeout))
}

// isKilledFromOutside reports whether the command died of a signal that an operator, a shutdown or the OOM killer sends.
func isKilledFromOutside(state *os.ProcessState) bool {
	status, _ := state.Sys().(syscall.WaitStatus)
	const killedChildStatus = 128 + int(syscall.SIGKILL) // as a shell reports it
	return state.ExitCode() == killedChildStatus ||
		status.Signaled() && slices.Contains([]syscall.Signal{syscall.SIGKILL, syscall.SIGTERM, syscall.SIGINT, syscall.SIGHUP}, status.Signal())
}

func (c Config) runCommand(ctx context.Context, input []byte) (output []byte, err error) {
	workingDirectory, err := os.MkdirTemp("", "swarmnet-job-")
	if err != nil {
		return nil, c.wrapSetupError(err)
	}
	defer func() { _ = os.RemoveAll(workingDirectory) }() // a leftover file does not invalidate the output

	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)

	memoryMB := cmp.Or(c.MemoryMB, defaultMemoryMB)
	stdout, stderr := &limitedBuffer{cancel: cancel}, &tailBuffer{}
	command := exec.CommandContext(ctx, "/bin/sh", append([]string{"-c", limitScript, strconv.Itoa(memoryMB << 10)}, c.Command...)...)
	command.Dir = workingDirectory
	command.Env = []string{"PATH=" + os.Getenv("PATH"), "HOME=" + workingDirectory, "TMPDIR=" + workingDirectory}
	command.Stdin, command.Stdout, command.Stderr = bytes.NewReader(input), stdout, stderr
	command.SysProcAttr = newProcessAttributes()
	sandbox.IsolateCommand(command)
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
	command.WaitDelay = pipeCloseTimeout

	runtime.LockOSThread() // Pdeathsig is delivered when the parent thread exits
	defer runtime.UnlockOSThread()
	if err := command.Start(); err != nil {
		return nil, cmp.Or(ctx.Err(), c.wrapSetupError(err))
	}
	go cancelAfter(ctx, cancel, c.GetTimeout())
	_ = syscall.Setpriority(syscall.PRIO_PGRP, command.Process.Pid, sandbox.Niceness) // fails if the priority is lower already
	// A command may sleep while a device works for it, so only a stopped one counts as stalled.
	stopWatching := sandbox.WatchProcess(command.Process.Pid, func(activity sandbox.Activity) bool { return activity.IsStopped && activity.IsIdle },
		func() { cancel(job.ErrExecutorStalled) })
	err = command.Wait()
	stopWatching()
	_ = command.Cancel() // fails only if no background process remains
	switch {
	case err == nil:
	case ctx.Err() != nil:
		return nil, fmt.Errorf("job kind %q: %w", c.Kind, context.Cause(ctx))
	case command.ProcessState != nil && isKilledFromOutside(command.ProcessState):
		return nil, fmt.Errorf("job kind %q: %w: %w", c.Kind, job.ErrExecutorDied, err)
	case errors.Is(err, exec.ErrWaitDelay):
		return nil, fmt.Errorf("job kind %q: a background process kept stdout or stderr open after the command exited", c.Kind)
	case isOutOfSpace(stderr.data):
		return nil, c.wrapSetupError(fmt.Errorf("%w for lack of disk space: %w\nstderr: %q", job.ErrExecutorDied, err, bytes.TrimSpace(stderr.data)))
	default:
		return nil, fmt.Errorf("job kind %q: %w (memory_mb: %d, stderr: %q)", c.Kind, err, memoryMB, strings.TrimSpace(string(stderr.data)))
	}
	return stdout.data, nil
}

// limitedBuffer collects at most job.MaxOutputBytes and cancels the execution beyond that.
type limitedBuffer struct {
	data   []byte
	cancel context.CancelCauseFunc
}

func (b *limitedBuffer) Write(data []byte) (int, error) {
	if len(b.data)+len(data) > job.MaxOutputBytes {
		err := fmt.Errorf("output exceeds the limit of %d bytes", job.MaxOutputBytes)
		b.cancel(err)
		return 0, err
	}
	b.data = append(b.data, data...)
	return len(data), nil
}

// tailBuffer retains the last stderrTailBytes written.
type tailBuffer struct{ data []byte }

func (b *tailBuffer) Write(data []byte) (int, error) {
	b.data = append(b.data, data...)
	b.data = b.data[max(len(b.data)-stderrTailBytes, 0):]
	return len(data), nil
}
