package sandbox

import (
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestBusyLoopOnTheProcessorOfAChildMakesTheHostBusy(t *testing.T) {
	own := readHostSample([]int{os.Getpid()})
	if own.processorCount == 0 {
		t.Skip("/proc/stat has no processor times")
	}
	require.Positive(t, own.ownTime)
	var allowed, pinned unix.CPUSet
	require.NoError(t, unix.SchedGetaffinity(0, &allowed))
	for processor := 0; pinned.Count() == 0; processor++ {
		if allowed.IsSet(processor) {
			pinned.Set(processor)
		}
	}
	startPinned := func(script string) int {
		command := exec.CommandContext(t.Context(), "sh", "-c", script)
		require.NoError(t, command.Start())
		t.Cleanup(func() { _ = command.Wait() })
		require.NoError(t, unix.SchedSetaffinity(command.Process.Pid, &pinned))
		return command.Process.Pid
	}
	childID := startPinned("exec sleep 600")
	startPinned("while :; do :; done")
	var load HostLoad
	require.Eventually(t, func() bool { return load.IsBusy(func() []int { return []int{childID} }) }, 5*time.Minute, 50*time.Millisecond)
}
