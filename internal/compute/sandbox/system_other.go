//go:build !linux

package sandbox

import (
	"os"
	"os/exec"
)

func getExecutablePath() (string, error) { return os.Executable() }

// isMemoryLimited is false because only on Linux does RLIMIT_DATA cover mapped memory.
func isMemoryLimited() bool { return false }

func restrictProcess(uint64) error { return nil }

func readHostSample([]int) hostSample { return hostSample{} }

func startWithTimerSlack(command *exec.Cmd) error { return command.Start() }
