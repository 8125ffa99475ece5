package executor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/compute/external"
	"github.com/vuhara/swarmnet/internal/protocol/job"
)

func startSlowCommand(t *testing.T, timeoutS float64) (testRunner, job.Task, *testExecution) {
	runner := newTestRunner(t, RunnerConfig{Commands: []external.Config{{Kind: "slow", Command: []string{"sleep", "600"}, TimeoutS: timeoutS}}})
	task := newTask("slow", Prepared{Input: []byte{1}, Work: job.Work{Bytes: 1}})
	return runner, task, runner.startTask(task)
}

func TestCommandThatOverrunsItsEstimateCountsAsLongWork(t *testing.T) {
	runner, task, execution := startSlowCommand(t, 300)
	require.Eventually(t, func() bool { return execution.GetRemaining() > 3*time.Second }, 10*time.Second, 10*time.Millisecond)
	execution.Stop()
	select {
	case callback := <-runner.posted:
		callback()
	case <-time.After(time.Minute):
	}
	require.Greater(t, runner.Estimate(task.Kind, task.Work, job.Part{}).Total, 900*time.Millisecond)
}

func TestCommandThatTimesOutRaisesItsEstimate(t *testing.T) {
	runner, task, execution := startSlowCommand(t, 1)
	_, err := runner.awaitEnd(execution)
	require.ErrorContains(t, err, "timeout")
	require.GreaterOrEqual(t, runner.Estimate(task.Kind, task.Work, job.Part{}).Total, time.Second)
}
