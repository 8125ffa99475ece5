package workmodel

import (
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/audit"
	"github.com/vuhara/swarmnet/internal/protocol/job"
)

// Piece is the next unit of work of a Schedule.
type Piece[E any] struct {
	Execution E
	// Worker is the index of the process that has the execution's state. No two running pieces have the same.
	Worker int
	// EndRow is the number of input rows that the execution has consumed afterwards.
	EndRow int
	IsLast bool
	// EndTime is when an emulated processor finishes the piece.
	EndTime time.Duration
}

// core is the state of one core of a Schedule.
type core[E any] struct {
	running   E // zero if the core is idle
	busyUntil time.Duration
}

// Schedule divides cores between open executions, each of which is one subpart and uses one core at a time. The zero
// value is empty.
type Schedule[E interface {
	comparable
	GetProgress() *Progress
}] struct {
	// CoreCount is how many pieces may run at once. Zero means 1.
	CoreCount int
	// AllowsIdleWork lets the executions of job.IdleRank run. Adding one of another rank clears it.
	AllowsIdleWork bool

	executions []E
	cores      []core[E]
	// interrupted holds the executions whose last piece was interrupted.
	interrupted []E
	// usedWorkerCount workers have had a piece. testedWorker ran the latest scan of the known image.
	usedWorkerCount, testedWorker int
}

// GetWorkerCount returns the bound of Piece.Worker. An execution stays with its worker, so one that shares it may wait
// while a core is idle. There are thus enough for the executions that a drone opens, which are three on each core.
func (s *Schedule[E]) GetWorkerCount() int {
	if s.CoreCount <= 1 {
		return 1
	}
	return 3 * s.CoreCount
}

// Add opens execution. It runs after those with a lower or equal job.Task.Rank.
func (s *Schedule[E]) Add(execution E) {
	index := slices.IndexFunc(s.executions, func(other E) bool { return other.GetProgress().Task.Rank > execution.GetProgress().Task.Rank })
	if index < 0 {
		index = len(s.executions)
	}
	s.executions = slices.Insert(s.executions, index, execution)
	s.AllowsIdleWork = s.AllowsIdleWork && execution.GetProgress().isIdleWork()
}

// Remove closes execution, if it is open. Its running piece keeps its core until EndPiece.
func (s *Schedule[E]) Remove(execution E) {
	s.executions, s.interrupted = removeElement(s.executions, execution), removeElement(s.interrupted, execution)
}

func removeElement[E comparable](elements []E, removed E) []E {
	return slices.DeleteFunc(elements, func(other E) bool { return other == removed })
}

// NeedsLongDecoding reports whether the first piece of such work may far exceed its share of the time and take much memory.
func NeedsLongDecoding(work job.Work) bool {
	return !work.IsStreamed && (work.Columns == 0 || work.Columns*work.Rows > MaxOrdinaryPixelCount)
}

// findCore returns the core on which execution runs, or nil.
func (s *Schedule[E]) findCore(execution E) *core[E] {
	for index := range s.cores {
		if s.cores[index].running == execution {
			return &s.cores[index]
		}
	}
	return nil
}

// countRunning returns the number of running pieces whose executions are selected.
func (s *Schedule[E]) countRunning(isSelected func(*Progress) bool) (count int) {
	for _, c := range s.cores {
		if c.running != *new(E) && isSelected(c.running.GetProgress()) {
			count++
		}
	}
	return count
}

func (s *Schedule[E]) isWorkerBusy(worker int) bool {
	return s.countRunning(func(p *Progress) bool { return p.hasWorker && p.worker == worker }) > 0
}

// findNext lets an interrupted execution run in place of a further long decoding, so that at most one for each core holds its memory.
func (s *Schedule[E]) findNext() (next E, isFound bool) {
	isBlocked := func(execution E) bool {
		p := execution.GetProgress()
		return p.hasWorker && s.isWorkerBusy(p.worker)
	}
	isLong := func(p *Progress) bool { return NeedsLongDecoding(p.Task.Work) }
	for _, execution := range s.executions {
		switch p := execution.GetProgress(); {
		case p.consumedRows == p.arrivedRows, p.isIdleWork() && !s.AllowsIdleWork, isBlocked(execution):
		case !isLong(p), slices.Contains(s.interrupted, execution), len(s.interrupted)+s.countRunning(isLong) < len(s.cores):
			return execution, true
		case !isBlocked(s.interrupted[0]):
			return s.interrupted[0], true
		}
	}
	return next, false
}

// selectWorker returns the first idle worker with the fewest open executions. The scans of the known image go to
// each used worker in turn, because each has its own memory.
func (s *Schedule[E]) selectWorker(task *job.Task) (best int) {
	if task.Kind == job.KnownScanKind {
		s.testedWorker = (s.testedWorker + 1) % max(s.usedWorkerCount, 1)
		if !s.isWorkerBusy(s.testedWorker) {
			return s.testedWorker
		}
	}
	openCounts := make([]int, min(s.usedWorkerCount+1, s.GetWorkerCount()))
	for _, execution := range s.executions {
		if p := execution.GetProgress(); p.hasWorker {
			openCounts[p.worker]++
		}
	}
	best = -1
	for worker, count := range openCounts {
		if (best < 0 || count < openCounts[best]) && !s.isWorkerBusy(worker) {
			best = worker
		}
	}
	return best
}

// EndPiece frees the core of the running piece of execution, if there is one.
func (s *Schedule[E]) EndPiece(execution E) {
	if c := s.findCore(execution); c != nil {
		c.running = *new(E)
	}
}

// Interrupt takes back the running piece of execution if another execution should run now, and reports whether it did.
func (s *Schedule[E]) Interrupt(execution E) bool {
	c, p := s.findCore(execution), execution.GetProgress()
	c.running = *new(E)
	if !slices.Contains(s.executions, execution) {
		return true
	}
	endRow, earlier := p.consumedRows, p.pieces[:len(p.pieces)-1]
	p.consumedRows, s.interrupted = 0, append(s.interrupted, execution)
	if len(earlier) > 0 {
		p.consumedRows = earlier[len(earlier)-1].EndRow
	}
	if next, _ := s.findNext(); next == execution {
		p.consumedRows, s.interrupted, c.running = endRow, removeElement(s.interrupted, execution), execution
		return false
	}
	p.pieces = earlier
	return true
}

// findIdleCore returns the core that has been idle for longest, or nil.
func (s *Schedule[E]) findIdleCore() (idle *core[E]) {
	if s.cores == nil {
		s.cores = make([]core[E], max(s.CoreCount, 1))
	}
	for index, c := range s.cores {
		if c.running == *new(E) && (idle == nil || c.busyUntil < idle.busyUntil) {
			idle = &s.cores[index]
		}
	}
	return idle
}

// StartPiece selects the next piece, if a core is idle and any execution can make progress.
func (s *Schedule[E]) StartPiece(now time.Duration) (piece Piece[E], isFound bool) {
	c := s.findIdleCore()
	if c == nil {
		return piece, false
	}
	execution, isFound := s.findNext()
	if !isFound {
		return piece, false
	}
	p := execution.GetProgress()
	if !p.hasWorker && !p.IsCommand {
		p.worker, p.hasWorker = s.selectWorker(&p.Task), true
	}
	s.interrupted, s.usedWorkerCount = removeElement(s.interrupted, execution), max(s.usedWorkerCount, p.worker+1)
	work, endRow := p.Task.Work, p.arrivedRows
	if work.Rows > 0 {
		pieceDuration := MaxPieceDuration
		if p.isIdleWork() {
			pieceDuration = maxIdlePieceDuration
		}
		bandCount := float64(pieceDuration) / float64(max(p.Estimate, pieceDuration)) * float64(work.Rows) / BandRows
		endRow = min(endRow, max(p.consumedRows, LagRows)+max(int(bandCount), 1)*BandRows)
	}
	for p.arrivals[0].rowCount < endRow {
		p.arrivals = p.arrivals[1:]
	}
	freeAt := c.busyUntil
	if len(p.pieces) > 0 {
		freeAt = max(freeAt, p.pieces[len(p.pieces)-1].EndedAt)
	}
	startTime := max(min(freeAt, now), now-maxTimerDelay, p.arrivals[0].time)
	c.running, c.busyUntil = execution, startTime+scaleDuration(p.Duration, GetDoneShare(work, endRow))-scaleDuration(p.Duration, GetDoneShare(work, p.consumedRows))
	p.consumedRows = endRow
	p.pieces = append(p.pieces, audit.Piece{ArrivedAt: p.arrivals[0].time, StartedAt: startTime, EndedAt: c.busyUntil, EndRow: endRow})
	return Piece[E]{execution, p.worker, endRow, endRow == GetRowCount(work), c.busyUntil}, true
}
