package executor

import (
	"bytes"
	"image"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/compute/external"
	"github.com/vuhara/swarmnet/internal/compute/workmodel"
	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/testbed/sampledata"
)

// testRunner is a Runner whose event loop is the test's goroutine.
type testRunner struct {
	*Runner
	t      *testing.T
	posted chan func()
	// subpartCount is the job.Task.CoreCount of streamParts.
	subpartCount int
}

type testExecution struct {
	job.Execution
	isDone bool
	output []byte
	err    error
}

func newTestRunner(t *testing.T, config RunnerConfig) testRunner {
	posted := make(chan func(), 64)
	config.Post = func(callback func()) { posted <- callback }
	config.After = func(delay time.Duration, callback func()) { time.AfterFunc(delay, func() { config.Post(callback) }) }
	runner, err := NewRunner(config)
	require.NoError(t, err)
	t.Cleanup(runner.Close)
	return testRunner{Runner: runner, t: t, posted: posted}
}

func newTask(kind string, prepared Prepared) job.Task {
	return job.Task{Kind: kind, Work: prepared.Work, Input: prepared.Input, AvailableBytes: len(prepared.Input)}
}

func (r testRunner) startTask(task job.Task) *testExecution {
	started := &testExecution{}
	started.Execution = r.Start(task, func(output []byte, err error) { started.isDone, started.output, started.err = true, output, err })
	return started
}

func (r testRunner) awaitEnd(execution *testExecution) ([]byte, error) {
	for !execution.isDone {
		select {
		case callback := <-r.posted:
			callback()
		case <-time.After(time.Minute):
			r.t.Fatal("the execution did not end")
		}
	}
	return execution.output, execution.err
}

func (r testRunner) runTask(task job.Task) ([]byte, error) { return r.awaitEnd(r.startTask(task)) }

// streamParts runs all parts at once on an input that arrives in pieces, and merges their outputs.
func (r testRunner) streamParts(kind string, prepared Prepared, partCount, shift int) []byte {
	growing := bytes.Repeat([]byte{0xa5}, len(prepared.Input))
	executions := make([]*testExecution, partCount)
	for index := range executions {
		executions[index] = r.startTask(job.Task{Kind: kind, Work: prepared.Work, Part: job.Part{Index: index, Count: partCount, Shift: shift}, CoreCount: r.subpartCount, Input: growing})
	}
	availableBytes := 0
	for chunk := range slices.Chunk(prepared.Input, len(growing)/23+1) {
		availableBytes += copy(growing[availableBytes:], chunk)
		for _, execution := range executions {
			execution.Advance(availableBytes)
		}
		time.Sleep(time.Millisecond)
	}
	outputs := make([][]byte, partCount)
	for index, execution := range executions {
		var err error
		outputs[index], err = r.awaitEnd(execution)
		require.NoError(r.t, err)
		require.LessOrEqual(r.t, len(outputs[index]), job.MaxOutputBytes)
	}
	if partCount == 1 {
		return outputs[0]
	}
	merged, err := Merge(kind, outputs)
	require.NoError(r.t, err)
	_, err = Merge(kind, append(outputs[1:], outputs[0]))
	require.ErrorContains(r.t, err, "another part")
	return merged
}

func TestStreamedAndSplitScansEqualTheLocalScan(t *testing.T) {
	runner := newTestRunner(t, RunnerConfig{})
	for name, file := range listTestFiles(t) {
		for _, kind := range GetBuiltInKinds() {
			expected, err := Execute(t.Context(), kind, file)
			require.NoError(t, err, name)
			for _, options := range []PrepareOptions{{}, {IsSentWhole: true}} {
				prepared := prepareFile(t, kind, file, options)
				for _, partCount := range slices.Compact([]int{1, min(prepared.Work.MaxPartCount, 3)}) {
					require.Equal(t, string(expected), string(runner.streamParts(kind, prepared, partCount, 0)), "%s, %s, %+v, %d parts", name, kind, options, partCount)
				}
				if prepared.Work.MaxPartCount > 1 {
					shift := len(name)%(job.StripCount-1) - job.StripCount/2 + 1
					require.Equal(t, string(expected), string(runner.streamParts(kind, prepared, 2, shift)), "%s, %s, %+v, shift %d", name, kind, options, shift)
				}
			}
		}
	}
}

// The handhelds of earlier versions compressed the whole file, and described it only by its size.
func TestInputsOfEarlierVersionsStillRun(t *testing.T) {
	runner, file := newTestRunner(t, RunnerConfig{}), listTestFiles(t)["raw TIFF"]
	expected, err := Execute(t.Context(), KindHotspot, file)
	require.NoError(t, err)
	for _, input := range [][]byte{file, getEncoder().EncodeAll(file, []byte("\x89swarmnet-zstd\n"))} {
		output, err := runner.runTask(newTask(KindHotspot, Prepared{Input: input, Work: job.Work{Bytes: len(file)}}))
		require.NoError(t, err)
		require.Equal(t, expected, output)
	}
}

func TestScanProceedsOnAPrefixAndYieldsWhileItWaits(t *testing.T) {
	runner := newTestRunner(t, RunnerConfig{Mode: ModePaced})
	prepared := prepareFile(t, KindHotspot, listTestFiles(t)["raw TIFF"], PrepareOptions{})
	task := newTask(KindHotspot, prepared)
	task.AvailableBytes = len(task.Input) * 3 / 4
	waiting := runner.startTask(task)
	task.AvailableBytes, task.Rank = len(task.Input), 1
	_, err := runner.runTask(task)
	require.NoError(t, err)
	require.False(t, waiting.isDone)
	pieces := waiting.GetRecord().Pieces
	require.InDelta(t, 0.7*float64(task.Work.Rows), pieces[len(pieces)-1].EndRow, 2*workmodel.BandRows)
	require.Less(t, waiting.GetRemaining(), runner.Estimate(KindHotspot, task.Work, job.Part{}).Total*2/3)
}

func TestEmulatedProcessorTakesTheNominalDuration(t *testing.T) {
	for _, mode := range []Mode{ModePaced, ModeBusy} {
		runner := newTestRunner(t, RunnerConfig{Mode: mode, Pace: workmodel.Pace{ComputeFactor: 0.5}})
		file := listTestFiles(t)["raw TIFF"]
		startTime := time.Now()
		execution := runner.startTask(newTask(KindHotspot, prepareFile(t, KindHotspot, file, PrepareOptions{})))
		_, err := runner.awaitEnd(execution)
		require.NoError(t, err)
		expected, recorded := workmodel.GetNominalDuration(len(file), 0.5), time.Duration(0)
		require.GreaterOrEqual(t, time.Since(startTime), expected)
		for _, piece := range execution.GetRecord().Pieces {
			recorded += piece.EndedAt - piece.StartedAt
		}
		require.Equal(t, expected, recorded)
	}
}

func TestPacedEstimateFollowsScansThatAreSlowerThanThePace(t *testing.T) {
	pace, work := workmodel.Pace{ComputeFactor: 1}, workmodel.DescribeImage(70_000, 640, 512)
	runner := newTestRunner(t, RunnerConfig{Mode: ModePaced, Pace: pace})
	estimateAfter := func(duration time.Duration) job.Estimate {
		for range nearestSampleCount {
			runner.estimator.recordSample(KindPerson, work, job.Part{}, duration, time.Now())
		}
		return runner.Estimate(KindPerson, work, job.Part{})
	}
	require.Equal(t, pace.Estimate(work, job.Part{}), runner.Estimate(KindPerson, work, job.Part{}))
	require.Equal(t, pace.Estimate(work, job.Part{}), estimateAfter(10*time.Millisecond))
	require.InEpsilon(t, time.Second, estimateAfter(time.Second).Total, 0.05)
}

func TestScanThatIsStoppedAfterItsEstimateYieldsASample(t *testing.T) {
	runner := newTestRunner(t, RunnerConfig{Mode: ModePaced, Pace: workmodel.Pace{ComputeFactor: 1e6}})
	task := newTask(KindPerson, prepareFile(t, KindPerson, listTestFiles(t)["raw TIFF"], PrepareOptions{}))
	for attempt := 0; attempt < 200 && !runner.estimator.hasSamples(KindPerson); attempt++ { // until a Stop meets a running piece
		stopped := runner.startTask(task)
		time.Sleep(2 * time.Millisecond)
		stopped.Stop()
		select {
		case callback := <-runner.posted:
			callback()
		case <-time.After(50 * time.Millisecond):
		}
		require.False(t, stopped.isDone)
	}
	require.True(t, runner.estimator.hasSamples(KindPerson))
}

func TestStopSuppressesCompletion(t *testing.T) {
	runner := newTestRunner(t, RunnerConfig{Mode: ModePaced, Pace: workmodel.Pace{ComputeFactor: 10}})
	task := newTask(KindHotspot, prepareFile(t, KindHotspot, listTestFiles(t)["raw TIFF"], PrepareOptions{}))
	for _, stopAfter := range []time.Duration{0, 2 * time.Millisecond, 50 * time.Millisecond} {
		stopped := runner.startTask(task)
		time.Sleep(stopAfter)
		stopped.Stop()
		_, err := runner.runTask(task)
		require.NoError(t, err)
		require.False(t, stopped.isDone)
	}
}

func TestScanThatKillsItsProcessFailsAlone(t *testing.T) {
	runner := newTestRunner(t, RunnerConfig{Mode: ModePaced, Pace: workmodel.Pace{ComputeFactor: 1000}})
	files := listTestFiles(t)
	runner.processes[0].Limits.StepTimeout = time.Nanosecond // the runner's goroutine is idle
	_, err := runner.runTask(newTask(KindPerson, Prepared{Input: files["raw TIFF"]}))
	require.ErrorIs(t, err, job.ErrExecutorDied)
	runner.processes[0].Limits = scanLimits
	_, err = runner.runTask(newTask(KindHotspot, Prepared{Input: files["raw TIFF"]}))
	require.NoError(t, err)
}

func TestLargestTemperatureImageFitsTheMemoryLimitAndYieldsWhileItIsDecoded(t *testing.T) {
	runner, file := newTestRunner(t, RunnerConfig{}), readTestFile(t, "float64-12mp.tif")
	urgent := newTask(KindHotspot, prepareFile(t, KindHotspot, sampledata.PersonImage, PrepareOptions{}))
	task := newTask(KindPerson, Prepared{Input: file, Work: job.Work{Bytes: len(file)}}) // one piece
	task.Rank = 1
	large := runner.startTask(task)
	time.Sleep(5 * time.Millisecond)
	_, err := runner.runTask(urgent)
	require.NoError(t, err)
	require.False(t, large.isDone)
	output, err := runner.awaitEnd(large)
	require.NoError(t, err)
	require.Contains(t, string(output), `"width":4096,"height":3072`)
}

func TestUnreadableFileFailsItsJobWithoutBeingUploaded(t *testing.T) {
	prepared := prepareFile(t, KindPerson, bytes.Repeat([]byte("%PDF"), 100_000), PrepareOptions{})
	require.Less(t, len(prepared.Input), 200)
	_, err := newTestRunner(t, RunnerConfig{}).runTask(newTask(KindPerson, prepared))
	require.ErrorContains(t, err, "the format is not TIFF")
	require.NotErrorIs(t, err, job.ErrExecutorDied)
}

func TestEstimateFollowsPixelsAndNotBytes(t *testing.T) {
	runner := newTestRunner(t, RunnerConfig{})
	require.NotEmpty(t, runner.estimator[workClass{KindPerson, true}], "calibration")
	small := Describe(KindPerson, encodePicture(t, "tiff", image.NewGray16(image.Rect(0, 0, 640, 512))))
	large := Describe(KindPerson, encodePicture(t, "jpeg", image.NewGray(image.Rect(0, 0, 3840, 3072))))
	require.Less(t, large.Bytes, small.Bytes)
	require.Greater(t, runner.Estimate(KindPerson, large, job.Part{}).Total, 20*runner.Estimate(KindPerson, small, job.Part{}).Total)
	require.Equal(t, 3*time.Second, GetDefaultDeadline(Prepared{Input: make([]byte, small.Bytes), Work: small}))
	require.Greater(t, GetDefaultDeadline(Prepared{Input: make([]byte, large.Bytes), Work: large}), 10*time.Second)
}

func TestSlowOrLargeScansDoNotDistortLaterEstimates(t *testing.T) {
	estimator, now := durationEstimator{}, time.Unix(0, 0)
	standard, large := workmodel.DescribeImage(70_000, 640, 512), workmodel.DescribeImage(70_000, 3840, 3072)
	requireEstimate := func(expected time.Duration, at time.Time) {
		t.Helper()
		require.InEpsilon(t, expected, estimator.estimateDuration(KindPerson, standard, job.Part{}, at).Total, 0.05)
	}
	for range nearestSampleCount {
		estimator.recordSample(KindPerson, large, job.Part{}, 36*80*time.Millisecond, now)
	}
	requireEstimate(80*time.Millisecond, now)
	estimator.recordSample(KindPerson, standard, job.Part{}, time.Minute, now)
	requireEstimate(80*time.Millisecond, now)
	for range nearestSampleCount {
		estimator.recordSample(KindPerson, standard, job.Part{}, 5*time.Second, now)
	}
	requireEstimate(5*time.Second, now)
	requireEstimate(maxIdleSlowdown*80*time.Millisecond, now.Add(scanSampleLifetime+1))
	for index := range maxSampleCount { // five fast scans do not hide that many are slow
		estimator.recordSample(KindPerson, standard, job.Part{}, time.Duration(30+270*max(1-index/10, 0))*time.Millisecond, now)
	}
	requireEstimate(300*time.Millisecond, now)
}

func TestCommandDurationIsLearnedBySize(t *testing.T) {
	estimator, now := durationEstimator{}, time.Unix(0, 0)
	estimate := func(sizeBytes int, at time.Time) time.Duration {
		return estimator.estimateDuration("checksum", job.Work{Bytes: sizeBytes}, job.Part{}, at).Total
	}
	require.Equal(t, minDefaultDuration, estimate(70_000, now))
	estimator.recordSample("checksum", job.Work{Bytes: 70_000}, job.Part{}, 30*time.Millisecond, now)
	require.Equal(t, 30*time.Millisecond, estimate(90_000, now))
	require.Equal(t, 30*time.Millisecond, estimate(1_000, now))
	require.InDelta(t, 300*time.Millisecond, estimate(700_000, now), float64(time.Millisecond))
	require.Equal(t, minDefaultDuration, estimate(70_000, now.Add(sampleLifetime+1)))
}

func TestRunnerOffersCommandsAndSurvivesTheirCrash(t *testing.T) {
	runner := newTestRunner(t, RunnerConfig{Commands: []external.Config{
		{Kind: "crash", Command: []string{"sh", "-c", "kill -SEGV $$"}},
		{Kind: "uppercase", Command: []string{"tr", "a-z", "A-Z"}},
	}})
	// A drone advertises the estimate for its first kind as its speed.
	require.Equal(t, []string{KindPerson, KindHotspot, "crash", "uppercase"}, runner.GetKinds())
	prepared := prepareFile(t, "uppercase", bytes.Repeat([]byte("image"), 1000), PrepareOptions{})
	require.Less(t, len(prepared.Input), 1000)
	_, err := runner.runTask(newTask("crash", prepared))
	require.ErrorContains(t, err, "segmentation fault")
	require.Equal(t, bytes.Repeat([]byte("IMAGE"), 1000), runner.streamParts("uppercase", prepared, 1, 0))
}

func TestNewRunnerRejectsInvalidConfig(t *testing.T) {
	for expected, config := range map[string]RunnerConfig{
		"unknown compute mode": {Mode: "fast"},
		"must be positive":     {Pace: workmodel.Pace{ComputeFactor: -1}},
		"already defined":      {Commands: []external.Config{{Kind: KindPerson, Command: []string{"cat"}}}},
		"command is empty":     {Commands: []external.Config{{Kind: "empty"}}},
	} {
		_, err := NewRunner(config)
		require.ErrorContains(t, err, expected)
	}
}
