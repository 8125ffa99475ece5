package sandbox

import (
	"bytes"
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
