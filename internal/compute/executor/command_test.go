package executor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/compute/external"
	"github.com/vuhara/swarmnet/internal/protocol/job"
)

func newSlowCommand(t *testing.T, timeoutS float64) (testRunner, job.Task) {
	runner := newTestRunner(t, RunnerConfig{Commands: []external.Config{{Kind: "slow", Command: []string{"sleep", "600"}, TimeoutS: timeoutS}}})
	return runner, newTask("slow", Prepared{Input: []byte{1}, Work: job.Work{Bytes: 1}})
}

func TestCommandThatOverrunsItsEstimateCountsAsLongWork(t *testing.T) {
	runner, task := newSlowCommand(t, 300)
	for range 3 {
		execution := runner.startTask(task)
		require.Eventually(t, func() bool { return execution.GetRemaining() > 3*time.Second }, time.Minute, 10*time.Millisecond)
		execution.Stop()
		select {
		case callback := <-runner.posted:
			callback()
		case <-time.After(time.Minute):
		}
	}
	require.Greater(t, runner.Estimate(task.Kind, task.Work, job.Part{}).Total, 900*time.Millisecond)
}

func TestOnlyRepeatedTimeoutsRaiseTheEstimateOfACommand(t *testing.T) {
	runner, task := newSlowCommand(t, 1)
	for range 3 {
		require.Equal(t, minDefaultDuration, runner.Estimate(task.Kind, task.Work, job.Part{}).Total)
		_, err := runner.awaitEnd(runner.startTask(task))
		require.ErrorContains(t, err, "timeout")
	}
	require.GreaterOrEqual(t, runner.Estimate(task.Kind, task.Work, job.Part{}).Total, time.Second)
}
