package sandbox

import (
	"bytes"
	"os/exec"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestOnlyTheChildGetsTheTimerSlack(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	expected, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
	if err != nil || unix.Access("/proc/self/timerslack_ns", unix.F_OK) != nil {
		t.Skip("this kernel shows no timer slack")
	}
	var output bytes.Buffer
	command := exec.CommandContext(t.Context(), "cat", "/proc/self/timerslack_ns")
	command.Stdout = &output
	require.NoError(t, startWithTimerSlack(command))
	require.NoError(t, command.Wait())
	require.Equal(t, "2000000\n", output.String())
	own, _ := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
	require.Equal(t, expected, own)
}
