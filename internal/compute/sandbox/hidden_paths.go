package sandbox

import (
	"bytes"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
)

// hiddenPaths belongs to the process, because the commands of each of its nodes run as the same user.
var hiddenPaths struct {
	sync.Mutex
	paths []string
	// refusal is the error of CheckIsolation.
	refusal error
}

// ErrUnisolated reports that a program is not started, because it could read this device's secrets.
var ErrUnisolated = errors.New("this system cannot keep other programs from the device's key and data")

// RefuseCommands makes CheckIsolation fail with cause, which is an error of HidePaths. A nil cause ends that.
func RefuseCommands(cause error) {
	hiddenPaths.Lock()
	defer hiddenPaths.Unlock()
	if hiddenPaths.refusal = nil; cause != nil {
		hiddenPaths.refusal = fmt.Errorf("%w (%w): allow user namespaces, or set allow_unisolated_commands", ErrUnisolated, cause)
	}
}

// CheckIsolation returns an error that wraps ErrUnisolated after RefuseCommands.
func CheckIsolation() error {
	hiddenPaths.Lock()
	defer hiddenPaths.Unlock()
	return hiddenPaths.refusal
}

// HidePaths makes the files and directories at paths empty for each command that is later passed to IsolateCommand. It returns
// an error, and hides nothing more, if the system does not allow that.
func HidePaths(paths []string) (err error) {
	paths = slices.Clone(paths)
	for index, path := range paths {
		if paths[index], err = filepath.Abs(path); err != nil {
			return err
		}
	}
	probe := exec.Command("/bin/sh", "-c", ":")
	wrapCommand(probe, paths)
	if output, err := probe.CombinedOutput(); err != nil {
		return fmt.Errorf("start a process in its own mount namespace: %w %s", err, bytes.TrimSpace(output))
	}
	hiddenPaths.Lock()
	defer hiddenPaths.Unlock()
	hiddenPaths.paths = slices.Compact(slices.Sorted(slices.Values(append(paths, hiddenPaths.paths...))))
	return nil
}

// IsolateCommand applies HidePaths to command. Its Path must be absolute, and its SysProcAttr must not be replaced afterwards.
func IsolateCommand(command *exec.Cmd) {
	hiddenPaths.Lock()
	defer hiddenPaths.Unlock()
	if len(hiddenPaths.paths) > 0 {
		wrapCommand(command, hiddenPaths.paths)
	}
}
