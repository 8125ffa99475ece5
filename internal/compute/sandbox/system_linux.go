package sandbox

import (
	"errors"
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// getExecutablePath names the running program even after an upgrade has replaced its file.
func getExecutablePath() (string, error) { return "/proc/self/exe", nil }

// restrictProcess limits the data segment rather than the address space, which Go reserves without
// using. It also makes this process the OOM killer's first choice.
func restrictProcess(memoryBytes uint64) error {
	_ = os.WriteFile("/proc/self/oom_score_adj", []byte("1000"), 0) // some containers forbid it, and the limit still holds
	if !isMemoryLimited() {
		return nil
	}
	var limit syscall.Rlimit
	err := syscall.Getrlimit(syscall.RLIMIT_DATA, &limit)
	limit.Cur = min(limit.Cur, memoryBytes)
	return errors.Join(err, syscall.Setrlimit(syscall.RLIMIT_DATA, &limit))
}

// startWithTimerSlack lets every sleep of the child end up to 2 ms late. After each wake-up of the child, its runtime's monitor
// thread would otherwise run 50 times at intervals of 20 µs. That thread starts before any Go code, so it can only inherit the slack.
func startWithTimerSlack(command *exec.Cmd) error {
	const slack, defaultSlack = 2 * time.Millisecond, 0
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(slack), 0, 0, 0) // a failure costs only processor time
	defer func() { _ = unix.Prctl(unix.PR_SET_TIMERSLACK, defaultSlack, 0, 0, 0) }()
	return command.Start()
}

// isMemoryLimited is false under the race detector, which maps far more than the heap.
func isMemoryLimited() bool {
	info, _ := debug.ReadBuildInfo()
	return info == nil || !slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}
