package executor

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/compute/external"
	"github.com/vuhara/swarmnet/internal/compute/person"
	"github.com/vuhara/swarmnet/internal/compute/workmodel"
	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/testbed/sampledata"
)

func TestScansThatAreDividedAmongCoresEqualTheLocalScan(t *testing.T) {
	runner := newTestRunner(t, RunnerConfig{CoreCount: 3})
	for name, file := range listTestFiles(t) {
		random := rand.New(rand.NewPCG(job.ComputeDigest([]byte(name)), 0))
		for _, kind := range GetBuiltInKinds() {
			expected, err := Execute(t.Context(), kind, file)
			require.NoError(t, err, name)
			prepared := prepareFile(t, kind, file, PrepareOptions{})
			for partCount := 1; partCount <= min(prepared.Work.MaxPartCount, 2); partCount++ {
				shift := (partCount - 1) * (random.IntN(job.StripCount-1) - job.StripCount/2 + 1)
				runner.subpartCount = 2 + random.IntN(7)
				output := runner.streamParts(kind, prepared, partCount, shift)
				require.Equal(t, string(expected), string(output), "%s, %s, %d parts, shift %d, %d subparts", name, kind, partCount, shift, runner.subpartCount)
			}
		}
	}
	require.Greater(t, len(runner.ListScanProcessIDs()), 1)
}

func newDividedTask(t testing.TB, coreCount int) job.Task {
	prepared, err := Prepare(t.Context(), KindPerson, sampledata.PersonImage, PrepareOptions{})
	require.NoError(t, err)
	task := newTask(KindPerson, prepared)
	task.CoreCount = coreCount
	return task
}

func TestFaultOfOneSubpartFailsTheWholeScan(t *testing.T) {
	runner := newTestRunner(t, RunnerConfig{CoreCount: 3, Mode: ModePaced, Pace: workmodel.Pace{ComputeFactor: 1000}})
	runner.processes[1].Limits.StepTimeout = time.Nanosecond
	output, err := runner.runTask(newDividedTask(t, 3))
	require.ErrorIs(t, err, job.ErrExecutorDied)
	require.Empty(t, output)

	for expected, defect := range map[error]workmodel.Defect{
		job.ErrInputMismatch: {IsBlank: true}, job.ErrCorruptWeights: {BitFlips: person.BitFlips{Seed: 1, WeightCount: 1}},
	} {
		runner = newTestRunner(t, RunnerConfig{CoreCount: 3, DrawDefect: func() workmodel.Defect { return defect }})
		_, err = runner.runTask(newDividedTask(t, 3))
		require.ErrorIs(t, err, expected)
	}
}

func TestSubpartStartsOverIfItsProcessDiesBetweenPieces(t *testing.T) {
	runner, task := newTestRunner(t, RunnerConfig{CoreCount: 3, Mode: ModePaced, Pace: workmodel.Pace{ComputeFactor: 1000}}), newDividedTask(t, 3)
	task.AvailableBytes /= 2
	started := runner.startTask(task)
	runner.goroutines.Wait()
	processID := runner.ListScanProcessIDs()[1]
	require.NoError(t, syscall.Kill(processID, syscall.SIGKILL))
	runner.processes[1].Close()
	started.Advance(len(task.Input))
	output, err := runner.awaitEnd(started)
	require.NoError(t, err)
	expected, err := Execute(t.Context(), KindPerson, sampledata.PersonImage)
	require.NoError(t, err)
	require.Equal(t, string(expected), string(output))
}

// Each command ends only once the other has started, and the scan once both have.
func TestCommandsRunInParallelAndLeaveACoreToScans(t *testing.T) {
	directory := t.TempDir()
	script := `touch "$0/$(cat)"; while [ ! -e "$0/end" ]; do sleep 0.01; done; echo done`
	runner := newTestRunner(t, RunnerConfig{CoreCount: 3, Commands: []external.Config{{Kind: "wait", Command: []string{"sh", "-c", script, directory}}}})
	var commands []*testExecution
	for index := range 2 {
		commands = append(commands, runner.startTask(newTask("wait", Prepared{Input: []byte(strconv.Itoa(index)), Work: job.Work{Bytes: 1}})))
	}
	require.Eventually(t, func() bool {
		entries, _ := os.ReadDir(directory)
		return len(entries) == len(commands)
	}, 20*time.Second, 5*time.Millisecond)
	_, err := runner.runTask(newDividedTask(t, 2))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "end"), nil, 0o600))
	for _, command := range commands {
		output, err := runner.awaitEnd(command)
		require.NoError(t, err)
		require.Equal(t, "done\n", string(output))
	}
}

func TestPacedSubpartsEachPayForTheirHalo(t *testing.T) {
	pace := workmodel.Pace{ComputeFactor: 10}
	runner := newTestRunner(t, RunnerConfig{CoreCount: 2, Mode: ModePaced, Pace: pace})
	task := newTask(KindHotspot, prepareFile(t, KindHotspot, listTestFiles(t)["raw TIFF"], PrepareOptions{}))
	task.CoreCount = 2
	started := runner.startTask(task)
	_, err := runner.awaitEnd(started)
	require.NoError(t, err)
	record := started.GetRecord()
	require.Len(t, record.OtherSubparts, 1)
	for _, subpart := range append(record.OtherSubparts, record) {
		var recorded time.Duration
		for _, piece := range subpart.Pieces {
			recorded += piece.EndedAt - piece.StartedAt
		}
		require.InDelta(t, pace.Estimate(task.Work, job.Part{Count: 2}).Total, recorded, float64(time.Microsecond))
	}
}

// BenchmarkRunner scans SWARMNET_BENCHMARK_IMAGE, or a standard frame, with one job on each core and with one job on all.
func BenchmarkRunner(b *testing.B) {
	task := newDividedTask(b, 1)
	if file, err := os.ReadFile(os.Getenv("SWARMNET_BENCHMARK_IMAGE")); err == nil {
		prepared, err := Prepare(b.Context(), KindPerson, file, PrepareOptions{})
		require.NoError(b, err)
		task = newTask(KindPerson, prepared)
	}
	for name, counts := range map[string]struct{ cores, subparts int }{"one core": {1, 1}, "three jobs": {3, 1}, "three subparts": {3, 3}} {
		b.Run(name, func(b *testing.B) {
			posted := make(chan func(), 64)
			runner, err := NewRunner(RunnerConfig{CoreCount: counts.cores, Post: func(callback func()) { posted <- callback }})
			require.NoError(b, err)
			defer runner.Close()
			openCount := 0
			for task.CoreCount = counts.subparts; b.Loop(); {
				for ; openCount < counts.cores/counts.subparts; openCount++ {
					runner.Start(task, func(_ []byte, err error) { require.NoError(b, err) })
				}
				(<-posted)()
				openCount--
			}
		})
	}
}
