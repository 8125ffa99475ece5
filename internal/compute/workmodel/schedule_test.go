package workmodel

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/protocol/job"
)

type testExecution struct{ Progress }

func (e *testExecution) GetProgress() *Progress { return &e.Progress }

func addExecution(schedule *Schedule[*testExecution], work job.Work, rank int64) *testExecution {
	duration := GetNominalDuration(work.Bytes, 1)
	execution := &testExecution{Progress{Task: job.Task{Work: work, Rank: rank}, Estimate: duration, Duration: duration}}
	schedule.Add(execution)
	return execution
}

// runUntilIdle returns the time at which no execution can proceed. It is late by timerDelay for each piece.
func runUntilIdle(schedule *Schedule[*testExecution], now, timerDelay time.Duration) time.Duration {
	for {
		piece, isFound := schedule.StartPiece(now)
		if !isFound {
			return now
		}
		schedule.EndPiece(piece.Execution)
		now = piece.EndTime + timerDelay
	}
}

func TestSlowUploadLeavesOnlyTheTail(t *testing.T) {
	var schedule Schedule[*testExecution]
	work := DescribeRawFrame(400_000)
	require.Equal(t, job.ReferenceWork, work)
	execution := addExecution(&schedule, work, 0)
	execution.SetArrivedRows(work.Rows-BandRows, 0)
	runUntilIdle(&schedule, 0, 0)
	execution.SetArrivedRows(work.Rows, time.Second)
	tail := Pace{ComputeFactor: 1}.Estimate(work, job.Part{}).Tail
	require.InDelta(t, time.Second+tail, runUntilIdle(&schedule, time.Second, 0), float64(time.Microsecond))
}

func TestWholeInputWaitsForItsLastByte(t *testing.T) {
	var schedule Schedule[*testExecution]
	execution := addExecution(&schedule, job.Work{Bytes: 400_000, Columns: 500, Rows: 400}, 0)
	require.False(t, execution.SetArrivedRows(399, 0))
	require.True(t, execution.SetArrivedRows(400, time.Second))
	require.Equal(t, 1200*time.Millisecond, runUntilIdle(&schedule, time.Second, 0))
}

func TestLateTimersCostNothingButAPauseEarnsNothing(t *testing.T) {
	for timerDelay, isIdle := range map[time.Duration]bool{time.Millisecond: false, time.Second: true} {
		var schedule Schedule[*testExecution]
		addExecution(&schedule, job.ReferenceWork, 0).SetArrivedRows(job.ReferenceWork.Rows, 0)
		elapsed := runUntilIdle(&schedule, 0, timerDelay) - timerDelay
		require.Equal(t, isIdle, elapsed > 5*time.Second)
		require.Equal(t, !isIdle, elapsed == 200*time.Millisecond)
	}
}

func TestLowerRankPreemptsAfterOnePiece(t *testing.T) {
	var schedule Schedule[*testExecution]
	large := DescribeRawFrame(16_000_000)
	addExecution(&schedule, large, 2).SetArrivedRows(large.Rows, 0)
	addExecution(&schedule, job.ReferenceWork, 0) // has no input yet
	first, _ := schedule.StartPiece(0)
	require.Less(t, first.EndTime, 3*MaxPieceDuration)
	urgent := addExecution(&schedule, job.ReferenceWork, 1)
	urgent.SetArrivedRows(job.ReferenceWork.Rows, time.Millisecond)
	schedule.EndPiece(first.Execution)
	second, _ := schedule.StartPiece(first.EndTime)
	require.Same(t, urgent, second.Execution)
}

func TestSpreadHasMeanOneAndIsHiddenFromEstimates(t *testing.T) {
	const jobCount = 20_000
	pace, total, slowCount := Pace{ComputeFactor: 2, Spread: 0.5, Seed: 1}, time.Duration(0), 0
	for index := range jobCount {
		duration := pace.GetDuration(fmt.Sprint("j", index), job.ReferenceWork, job.Part{})
		total += duration
		if duration > 145500*time.Microsecond { // exp(sigma - sigma^2/2), one sigma above the median
			slowCount++
		}
	}
	require.InEpsilon(t, 100*time.Millisecond, total/jobCount, 0.015)
	require.InDelta(t, 0.159, float64(slowCount)/jobCount, 0.01)
	require.Equal(t, 100*time.Millisecond, pace.Estimate(job.ReferenceWork, job.Part{}).Total)
}

func TestLongDecodingYieldsToAScanButNotToAnotherDecoding(t *testing.T) {
	var schedule Schedule[*testExecution]
	addArrived := func(work job.Work, rank int64) *testExecution {
		execution := addExecution(&schedule, work, rank)
		execution.SetArrivedRows(work.Rows, 0)
		return execution
	}
	requireNext := func(expected *testExecution) Piece[*testExecution] {
		t.Helper()
		piece, _ := schedule.StartPiece(0)
		require.Same(t, expected, piece.Execution)
		return piece
	}
	large := job.Work{Bytes: 100_000, Columns: 4096, Rows: 3072}
	first := addArrived(large, 3)
	expected := requireNext(first)
	second := addArrived(large, 2)
	require.False(t, schedule.Interrupt(first))
	standard := addArrived(job.ReferenceWork, 1)
	require.True(t, schedule.Interrupt(first))
	requireNext(standard)
	schedule.Remove(standard)
	schedule.EndPiece(standard)
	require.Equal(t, expected.EndRow, requireNext(first).EndRow)
	schedule.EndPiece(first)
	requireNext(second)
}

func TestRandomOperationsKeepEveryCoreBusyAndEveryWorkerExclusive(t *testing.T) {
	large := job.Work{Bytes: 100_000, Columns: 4096, Rows: 3072}
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		schedule := Schedule[*testExecution]{CoreCount: 1 + random.IntN(4)}
		var open []*testExecution
		var running []Piece[*testExecution]
		workers := map[*testExecution]int{}
		for range 300 {
			switch operation := random.IntN(4); {
			case operation == 0 && len(open) < 4*schedule.CoreCount:
				work := []job.Work{job.ReferenceWork, job.ReferenceWork, large, {Bytes: 1000}}[random.IntN(4)]
				execution := addExecution(&schedule, work, random.Int64N(5))
				execution.IsCommand, open = work.Rows == 0, append(open, execution)
			case operation == 1 && len(open) > 0:
				open[random.IntN(len(open))].SetArrivedRows(random.IntN(2*large.Rows), 0)
			case len(running) > 0:
				index := random.IntN(len(running))
				piece := running[index]
				if piece.Execution.Task.Work == large && operation == 2 {
					if !schedule.Interrupt(piece.Execution) {
						break
					}
				} else if schedule.EndPiece(piece.Execution); piece.IsLast {
					schedule.Remove(piece.Execution)
					open = removeElement(open, piece.Execution)
				}
				running = slices.Delete(running, index, index+1)
			}
			for piece, isFound := schedule.StartPiece(0); isFound; piece, isFound = schedule.StartPiece(0) {
				for _, other := range running {
					require.NotSame(t, other.Execution, piece.Execution)
					require.True(t, piece.Execution.IsCommand || other.Execution.IsCommand || other.Worker != piece.Worker)
				}
				if worker, hasRun := workers[piece.Execution]; hasRun {
					require.Equal(t, worker, piece.Worker)
				}
				require.Less(t, piece.Worker, schedule.GetWorkerCount())
				workers[piece.Execution], running = piece.Worker, append(running, piece)
			}
			require.LessOrEqual(t, len(running), schedule.CoreCount)
			require.LessOrEqual(t, len(schedule.interrupted), schedule.CoreCount)
			for _, execution := range open {
				mayWait := execution.consumedRows == execution.arrivedRows || NeedsLongDecoding(execution.Task.Work) || execution.hasWorker && schedule.isWorkerBusy(execution.worker)
				require.True(t, mayWait || len(running) == schedule.CoreCount, "seed %d leaves a core idle", seed)
			}
		}
	}
}

func TestKnownScansVisitEveryUsedWorker(t *testing.T) {
	schedule := Schedule[*testExecution]{CoreCount: 3}
	runPieces := func(kind string, count int) (workers []int) {
		var executions []*testExecution
		for range count {
			execution := addExecution(&schedule, job.ReferenceWork, 0)
			execution.Task.Kind = kind
			execution.SetArrivedRows(job.ReferenceWork.Rows, 0)
			piece, _ := schedule.StartPiece(0)
			executions, workers = append(executions, execution), append(workers, piece.Worker)
		}
		for _, execution := range executions {
			schedule.EndPiece(execution)
			schedule.Remove(execution)
		}
		return workers
	}
	require.Equal(t, []int{0, 1, 2}, runPieces("person", 3))
	require.ElementsMatch(t, []int{0, 1, 2}, slices.Concat(runPieces(job.KnownScanKind, 1), runPieces(job.KnownScanKind, 1), runPieces(job.KnownScanKind, 1)))
}
