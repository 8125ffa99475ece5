package external

import (
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/protocol/job"
)

func TestCommandHasTheHighestOOMScoreAdjustment(t *testing.T) {
	output, err := newScriptConfig("cat /proc/$$/oom_score_adj").Run(t.Context(), nil)
	require.NoError(t, err)
	require.Equal(t, "1000\n", string(output))
}

// A second process of the test binary takes the role of the drone.
func TestCommandDiesWithItsDrone(t *testing.T) {
	const pidPathVariable, timeout = "SWARMNET_TEST_PID_PATH", 20 * time.Second
	if pidPath := os.Getenv(pidPathVariable); pidPath != "" {
		_, err := Config{Kind: "sleep", Command: []string{"sh", "-c", `echo $$ >"$0" && exec sleep 60`, pidPath}}.Run(t.Context(), nil)
		t.Fatalf("Run returned before its process was killed: %v", err)
	}
	directory := t.TempDir()
	pidPath := filepath.Join(directory, "pid")
	drone := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	drone.Env = append(os.Environ(), pidPathVariable+"="+pidPath, "TMPDIR="+directory)
	require.NoError(t, drone.Start())
	var pid int
	require.Eventually(t, func() bool {
		content, _ := os.ReadFile(pidPath) // missing or empty until the command has started
		pid, _ = strconv.Atoi(strings.TrimSpace(string(content)))
		return pid > 0
	}, timeout, 10*time.Millisecond)
	hasExited := func() bool { return hasProcessExited(strconv.Itoa(pid)) }
	t.Cleanup(func() {
		if !hasExited() {
			_ = syscall.Kill(pid, syscall.SIGKILL)
		}
	})
	require.False(t, hasExited())
	require.NoError(t, drone.Process.Kill())
	require.ErrorContains(t, drone.Wait(), "killed")
	require.Eventually(t, hasExited, timeout, 10*time.Millisecond, "process %d outlived its drone", pid)
}

func TestStoppedCommandStallsAndASleepingOneDoesNot(t *testing.T) {
	_, err := Config{Kind: "stopped", Command: []string{"sh", "-c", "kill -STOP $$"}}.Run(t.Context(), nil)
	require.ErrorIs(t, err, job.ErrExecutorStalled)
	output, err := Config{Kind: "sleeping", Command: []string{"sh", "-c", "sleep 1; cat"}}.Run(t.Context(), []byte("input"))
	require.NoError(t, err)
	require.Equal(t, "input", string(output))
}
