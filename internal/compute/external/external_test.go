package external

import (
	"context"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/protocol/job"
)

func newScriptConfig(script string) Config {
	return Config{Kind: "script", Command: []string{"sh", "-c", script}}
}

func TestRunPipesInputToOutput(t *testing.T) {
	output, err := Config{Kind: "count", Command: []string{"wc", "-c"}}.Run(t.Context(), make([]byte, 1<<20))
	require.NoError(t, err)
	require.Equal(t, "1048576\n", string(output))
}

func TestRunPassesArgumentsLiterallyAndToleratesUnreadInput(t *testing.T) {
	output, err := Config{Kind: "print", Command: []string{"printf", "%s", "$HOME; *"}}.Run(t.Context(), make([]byte, 1<<20))
	require.NoError(t, err)
	require.Equal(t, "$HOME; *", string(output))
}

func TestRunHidesEnvironmentAndRemovesWorkingDirectory(t *testing.T) {
	t.Setenv("MISSION_SECRET", "secret")
	output, err := newScriptConfig(`touch scratch && printf %s "$MISSION_SECRET$PWD"`).Run(t.Context(), nil)
	require.NoError(t, err)
	require.True(t, filepath.IsAbs(string(output)), "output: %s", output)
	require.NoDirExists(t, string(output))
}

func TestRunNamesCauseOfFailure(t *testing.T) {
	for expected, script := range map[string]string{
		`exit status 3 (memory_mb: 512, stderr: "no model")`: "echo no model >&2; exit 3",
		"signal: aborted":          "kill -ABRT $$",
		"output exceeds the limit": "yes",
		"background process":       "sleep 60 &",
	} {
		_, err := newScriptConfig(script).Run(t.Context(), nil)
		require.ErrorContains(t, err, expected)
	}
}

func TestRunEnforcesMemoryLimit(t *testing.T) {
	config := Config{Kind: "allocate", Command: []string{"dd", "if=/dev/zero", "of=/dev/null", "bs=64M", "count=1"}, MemoryMB: 128}
	_, err := config.Run(t.Context(), nil)
	require.NoError(t, err)
	config.MemoryMB = 32
	_, err = config.Run(t.Context(), nil)
	require.ErrorContains(t, err, "memory_mb: 32")
}

// hasProcessExited is also true for a zombie, because an orphan's new parent may never reap it.
func hasProcessExited(pid string) bool {
	status, err := os.ReadFile("/proc/" + pid + "/status")
	return err != nil || strings.Contains(string(status), "zombie")
}

func TestTimeoutKillsProcessGroup(t *testing.T) {
	pidPath := filepath.Join(t.TempDir(), "pid")
	config := newScriptConfig("sleep 60 & echo $! >" + pidPath + "; wait")
	config.TimeoutS = 1
	_, err := config.Run(t.Context(), nil)
	require.ErrorContains(t, err, "timeout of 1s")
	pid, err := os.ReadFile(pidPath)
	require.NoError(t, err)
	require.Eventually(t, func() bool { return hasProcessExited(strings.TrimSpace(string(pid))) }, 10*time.Second, 10*time.Millisecond)
}

func TestCancellationStopsCommand(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	time.AfterFunc(50*time.Millisecond, cancel)
	_, err := newScriptConfig("sleep 60").Run(ctx, nil)
	require.ErrorIs(t, err, context.Canceled)
}

func TestValidateNamesInvalidField(t *testing.T) {
	require.NoError(t, newScriptConfig("true").Validate())
	for expected, config := range map[string]Config{
		"kind must match": {Kind: "Two Words", Command: []string{"cat"}},
		"timeout_s":       {Kind: "a", Command: []string{"cat"}, TimeoutS: math.NaN()},
		"memory_mb":       {Kind: "a", Command: []string{"cat"}, MemoryMB: -1},
		"not found":       {Kind: "a", Command: []string{"swarmnet-missing-program"}},
	} {
		require.ErrorContains(t, config.Validate(), expected)
	}
}

func TestFaultOfTheDroneIsNoErrorOfTheJob(t *testing.T) {
	_, err := newScriptConfig("kill -KILL $$").Run(t.Context(), nil)
	require.ErrorIs(t, err, job.ErrExecutorDied)
	_, err = newScriptConfig(`sh -c 'kill -KILL $$'; exit`).Run(t.Context(), nil)
	require.ErrorIs(t, err, job.ErrExecutorDied, "a script's child was killed")
	_, err = Config{Kind: "removed", Command: []string{filepath.Join(t.TempDir(), "program")}}.Run(t.Context(), nil)
	require.ErrorIs(t, err, job.ErrExecutorUnavailable)
	temporaryDirectory := filepath.Join(t.TempDir(), "tmp")
	t.Setenv("TMPDIR", temporaryDirectory)
	_, err = newScriptConfig("true").Run(t.Context(), nil)
	require.ErrorIs(t, err, job.ErrExecutorUnavailable)
	require.NoError(t, os.Mkdir(temporaryDirectory, 0o700))
	_, err = Config{Kind: "remove", Command: []string{"sh", "-c", `rm -r "$0"; exit 1`, temporaryDirectory}}.Run(t.Context(), nil)
	require.ErrorIs(t, err, job.ErrExecutorUnavailable, "the directory failed while the command ran")
}

// The command suspends the drone, which is a child of the test, and ends while that is paused.
func TestPauseOfTheDroneExpiresNoTimeout(t *testing.T) {
	const variable = "SWARMNET_TEST_PAUSED_DRONE"
	if os.Getenv(variable) != "" {
		config := newScriptConfig("kill -STOP $PPID; sleep 3; kill -CONT $PPID; sleep 0.2; echo done")
		config.TimeoutS = 2.5
		output, err := config.Run(t.Context(), nil)
		require.NoError(t, err)
		require.Equal(t, "done\n", string(output))
		return
	}
	drone := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	drone.Env = append(os.Environ(), variable+"=1")
	output, err := drone.CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func TestEnvironmentHasOnlyTheDocumentedVariables(t *testing.T) {
	output, err := Config{Kind: "env", Command: []string{"env"}}.Run(t.Context(), nil)
	require.NoError(t, err)
	require.NotContains(t, string(output), "PWD=")
}

func TestCommandThatRunsOutOfSpaceGetsAnotherTry(t *testing.T) {
	_, err := newScriptConfig("echo 'write error: No space left on device' >&2; exit 1").Run(t.Context(), nil)
	require.ErrorIs(t, err, job.ErrExecutorUnavailable)
	require.ErrorIs(t, err, job.ErrExecutorDied)
	require.ErrorContains(t, err, "write error")
}
