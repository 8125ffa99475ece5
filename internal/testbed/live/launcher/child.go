package launcher

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/testbed/live/process"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
)

// stopTimeout is how long the processes get to exit after their standard input closes.
const stopTimeout = 10 * time.Second

// subprocess is a running copy of the executable.
type subprocess struct {
	command *exec.Cmd // nil while no process exists
	input   io.WriteCloser
}

// child is the process of one assignment, across its restarts.
type child struct {
	process.Assignment
	subprocess
	status process.Status // the latest of the current process
	// isExitExpected is set once the launcher has asked the process to end.
	isExitExpected bool
	pauseCount     int
	skew           process.Skew
	// apiURL is the address that users were given, which a restarted process binds again.
	apiURL string
	// stopEventIndex is the index of the event that last stopped the process.
	stopEventIndex int
}

// notification is a status of a child, or else its exit.
type notification struct {
	child  *child
	status *process.Status
}

func (c *child) isRunning() bool { return c.command != nil && !c.isExitExpected }

// sendSignal and sendValue ignore errors: they mean that the process has exited, which a notification reports.
func (c *subprocess) sendSignal(signal syscall.Signal) {
	if c.command != nil {
		_ = c.command.Process.Signal(signal)
	}
}

func (c *subprocess) sendValue(value any) {
	if c.command != nil {
		_ = json.NewEncoder(c.input).Encode(value)
	}
}

// findChild returns the child that runs id, or nil if another host does.
func (l *launcher) findChild(id mesh.NodeID) *child {
	index, exists := slices.BinarySearchFunc(l.children, id, (*child).Compare)
	if !exists {
		return nil
	}
	return l.children[index]
}

func (l *launcher) countChildren(matches func(*child) bool) (count int) {
	for _, child := range l.children {
		if matches(child) {
			count++
		}
	}
	return count
}

func (l *launcher) getDataDirectory(c *child) string {
	return filepath.Join(l.workDirectory, "data", c.GetName())
}

func (l *launcher) getLogFile(processName string) string {
	return filepath.Join(l.OutputDirectory, logDirectory, processName+".log")
}

// getCPUSeconds returns the user and system time of a process that has exited.
func (c *subprocess) getCPUSeconds() float64 {
	return (c.command.ProcessState.UserTime() + c.command.ProcessState.SystemTime()).Seconds()
}

// startSubprocess sets started to a new process, and returns its standard output.
func (l *launcher) startSubprocess(started *subprocess, name string) (io.Reader, error) {
	log, err := os.OpenFile(l.getLogFile(name), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer func() { _ = log.Close() }()
	command := exec.Command(l.Executable, process.Subcommand, name)
	command.Stderr, command.SysProcAttr = log, newProcessAttributes()
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	if err := errors.Join(inputErr, outputErr); err != nil {
		return nil, err
	}
	if err := command.Start(); err != nil {
		return nil, fmt.Errorf("start process %s: %w", name, err)
	}
	*started = subprocess{command, input}
	return output, nil
}

func (l *launcher) startChild(c *child) error {
	spec := l.spec
	spec.Self, spec.DataDirectory = c.Assignment, l.getDataDirectory(c)
	spec.APIAddress = strings.TrimPrefix(c.apiURL, "http://")
	spec.Commands = append(slices.Clip(l.broadcasts), process.Command{Skew: &c.skew})
	if slices.ContainsFunc(l.ProfiledNodes, func(id mesh.NodeID) bool { return l.findChild(id) == c }) {
		spec.ProfileFile = filepath.Join(l.OutputDirectory, profileDirectory, c.GetName()+".prof")
		if err := os.MkdirAll(filepath.Dir(spec.ProfileFile), 0o755); err != nil {
			return err
		}
	}
	output, err := l.startSubprocess(&c.subprocess, c.GetName())
	if err != nil {
		return err
	}
	command := c.command
	c.status, c.isExitExpected, c.pauseCount = process.Status{}, false, 0
	go func() {
		for statuses := json.NewDecoder(output); ; {
			var status process.Status
			if statuses.Decode(&status) != nil {
				break
			}
			l.notifications <- notification{c, &status}
		}
		_ = command.Wait() // command.ProcessState has the outcome
		l.notifications <- notification{child: c}
	}()
	c.sendValue(spec)
	return nil
}

func (l *launcher) broadcastCommand(command process.Command) {
	l.broadcasts = append(l.broadcasts, command)
	for _, child := range l.children {
		child.sendValue(command)
	}
	for _, air := range l.airProcesses {
		air.sendValue(command)
	}
}

func (l *launcher) handleNotification(notification notification) {
	switch status := notification.status; {
	case status == nil:
		l.handleExit(notification.child)
	case status.Request != nil:
		l.actions.Add(0, func() { l.applyRequest(*status.Request) })
	default:
		notification.child.status = *status
		l.progress.Add(status.Progress)
		if status.Sample != nil && l.spec.Interactive == nil {
			appendRecord(l.sampleLog, status.Sample)
		}
	}
}

func (l *launcher) handleExit(c *child) {
	state := c.command.ProcessState
	l.record.CPUSeconds += c.getCPUSeconds()
	c.command = nil
	l.turnOffRadios(c)
	if state.ExitCode() > 0 {
		l.addError("process %s failed at %.1f s: %s", c.GetName(), l.getLoadTime().Seconds(), readFailure(l.getLogFile(c.GetName())))
	} else if !c.isExitExpected {
		l.addWarning("process %s was stopped from outside at %.1f s: %v", c.GetName(), l.getLoadTime().Seconds(), state)
	}
	if !c.isExitExpected {
		l.hasKilledHandhelds = l.hasKilledHandhelds || c.First.IsHandheld()
		l.recordFault(scenario.Event{Kind: scenario.GetKillKind(c.First)}, c.GetNodes(), l.getLoadTime())
	}
}

// readFailure returns the line of a process's log that names the cause of its exit.
func readFailure(path string) string {
	log, _ := os.ReadFile(path)
	start := 0
	for _, prefix := range []string{"panic: ", "fatal error: ", "swarmnet: "} {
		start = max(start, bytes.LastIndex(log, []byte(prefix)))
	}
	line, _, _ := bytes.Cut(log[start:], []byte("\n"))
	return fmt.Sprintf("%.300s (see %s)", line, path)
}

// handleNotificationsUntil handles notifications, but runs no action, until isDone or the timeout.
func (l *launcher) handleNotificationsUntil(timeout time.Duration, isDone func() bool) {
	for deadline := time.After(timeout); !isDone(); {
		select {
		case notification := <-l.notifications:
			l.handleNotification(notification)
		case <-deadline:
			return
		}
	}
}

// stopChildren ends every process and waits for it.
func (l *launcher) stopChildren() {
	haveAllExited := func() bool { return l.countChildren(func(c *child) bool { return c.command != nil }) == 0 }
	for _, child := range l.children {
		child.isExitExpected = true
		if child.command != nil {
			_ = child.input.Close()
			child.sendSignal(syscall.SIGCONT)
		}
	}
	l.handleNotificationsUntil(stopTimeout, haveAllExited)
	for _, child := range l.children {
		if child.command != nil {
			l.addError("process %s did not exit within %v and was killed", child.GetName(), stopTimeout)
			child.sendSignal(syscall.SIGKILL)
		}
	}
	l.handleNotificationsUntil(stopTimeout, haveAllExited)
}
