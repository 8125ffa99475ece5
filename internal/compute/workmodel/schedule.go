package workmodel

import (
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/audit"
	"github.com/vuhara/swarmnet/internal/protocol/job"
)

const (
	// BandRows is the least number of new rows that starts a piece.
	BandRows = 16
	// MaxOrdinaryPixelCount covers every thermal sensor.
	MaxOrdinaryPixelCount = 2 << 20
	// MaxPieceDuration is roughly how long an execution waits for one with a higher job.Task.Rank.
	MaxPieceDuration = 25 * time.Millisecond
	// maxIdlePieceDuration is MaxPieceDuration for job.IdleRank, whose work must not show in a job's latency.
	maxIdlePieceDuration = 10 * time.Millisecond
	// maxTimerDelay is how late the caller may ask for the next piece without idling the emulated processor.
	maxTimerDelay = 5 * time.Millisecond
)

// Progress is the state of one execution. Its owner supplies every time from one monotonic clock.
type Progress struct {
	Task job.Task
	// Estimate is the processor time that the drone expects. Duration is what an emulated processor takes.
	Estimate, Duration time.Duration

	arrivals     []arrival // those with rows that no piece has consumed
	arrivedRows  int
	consumedRows int
	pieces       []audit.Piece
}

type arrival struct {
	rowCount int
	time     time.Duration
}

// SetArrivedRows records that the first rowCount rows are on the drone, and reports whether that permits more work.
func (p *Progress) SetArrivedRows(rowCount int, now time.Duration) bool {
	work := p.Task.Work
	rowCount = min(rowCount, GetRowCount(work))
	isWorthAPiece := work.IsStreamed && rowCount > LagRows && rowCount >= p.arrivedRows+BandRows
	if rowCount <= p.arrivedRows || rowCount < GetRowCount(work) && !isWorthAPiece {
		return false
	}
	p.arrivedRows, p.arrivals = rowCount, append(p.arrivals, arrival{rowCount, now})
	return true
}

// GetRemaining estimates the processor time that the execution still needs. It is not below a
// hundredth of the estimate, so that an unfinished execution never looks free.
func (p *Progress) GetRemaining(now time.Duration) time.Duration {
	remaining := scaleDuration(p.Estimate, 1-GetDoneShare(p.Task.Work, p.consumedRows))
	if count := len(p.pieces); count > 0 {
		last, previousRows := p.pieces[count-1], 0
		if count > 1 {
			previousRows = p.pieces[count-2].EndRow
		}
		share := GetDoneShare(p.Task.Work, last.EndRow) - GetDoneShare(p.Task.Work, previousRows)
		remaining += max(last.StartedAt+scaleDuration(p.Estimate, share)-now, 0)
	}
	return max(remaining, p.Estimate/100)
}

// GetRecord returns the pieces that have ended by now. The clockID differs between the incarnations of a drone.
func (p *Progress) GetRecord(clockID int64, now time.Duration) *audit.Work {
	work, part := p.Task.Work, p.Task.Part
	record := &audit.Work{
		Columns: work.Columns, Rows: work.Rows, PartIndex: part.Index, PartCount: part.Count, PartShift: part.Shift,
		ClockID: clockID, ClockUS: now.Microseconds(), Pieces: make([]audit.Piece, 0, len(p.pieces)),
	}
	for _, piece := range p.pieces {
		switch last := len(record.Pieces) - 1; {
		case piece.EndedAt > now:
		case p.isIdleWork() && last >= 0 && record.Pieces[last].EndedAt == piece.StartedAt-now: // its pieces are short and many
			record.Pieces[last].EndedAt, record.Pieces[last].EndRow = piece.EndedAt-now, piece.EndRow
		default:
			record.Pieces = append(record.Pieces, audit.Piece{ArrivedAt: piece.ArrivedAt - now, StartedAt: piece.StartedAt - now, EndedAt: piece.EndedAt - now, EndRow: piece.EndRow})
		}
	}
	return record
}

// Piece is the next unit of work of a Schedule.
type Piece[E any] struct {
	Execution E
	// EndRow is the number of input rows that the execution has consumed afterwards.
	EndRow int
	IsLast bool
	// EndTime is when an emulated processor finishes the piece.
	EndTime time.Duration
}

// Schedule divides one processor between open executions. The zero value is empty.
type Schedule[E interface {
	comparable
	GetProgress() *Progress
}] struct {
	executions []E
	busyUntil  time.Duration
	// interrupted is the execution whose last piece was interrupted, if any.
	interrupted E
	// AllowsIdleWork lets the executions of job.IdleRank run. Adding one of another rank clears it.
	AllowsIdleWork bool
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

// Remove closes execution, if it is open.
func (s *Schedule[E]) Remove(execution E) {
	s.executions = slices.DeleteFunc(s.executions, func(other E) bool { return other == execution })
	if s.interrupted == execution {
		s.interrupted = *new(E)
	}
}

func (p *Progress) isIdleWork() bool { return p.Task.Rank == job.IdleRank }

// NeedsLongDecoding reports whether the first piece of such work may far exceed its share of the time and take much memory.
func NeedsLongDecoding(work job.Work) bool {
	return !work.IsStreamed && (work.Columns == 0 || work.Columns*work.Rows > MaxOrdinaryPixelCount)
}

// findNext lets an interrupted execution run in place of any other long decoding, so that only one holds its memory.
func (s *Schedule[E]) findNext() (next E, isFound bool) {
	for _, execution := range s.executions {
		switch p := execution.GetProgress(); {
		case p.consumedRows == p.arrivedRows, p.isIdleWork() && !s.AllowsIdleWork:
		case NeedsLongDecoding(p.Task.Work) && s.interrupted != *new(E):
			return s.interrupted, true
		default:
			return execution, true
		}
	}
	return next, false
}

// Interrupt takes back the running piece of execution if another execution should run now, and reports whether it did.
func (s *Schedule[E]) Interrupt(execution E) bool {
	if !slices.Contains(s.executions, execution) {
		return true
	}
	p := execution.GetProgress()
	endRow, earlier := p.consumedRows, p.pieces[:len(p.pieces)-1]
	p.consumedRows, s.interrupted = 0, execution
	if len(earlier) > 0 {
		p.consumedRows = earlier[len(earlier)-1].EndRow
	}
	if next, _ := s.findNext(); next == execution {
		p.consumedRows, s.interrupted = endRow, *new(E)
		return false
	}
	p.pieces = earlier
	return true
}

// StartPiece selects the next piece, if any execution can make progress. The caller has finished or
// abandoned the previous piece.
func (s *Schedule[E]) StartPiece(now time.Duration) (piece Piece[E], isFound bool) {
	execution, isFound := s.findNext()
	if !isFound {
		return piece, false
	}
	if execution == s.interrupted {
		s.interrupted = *new(E)
	}
	p := execution.GetProgress()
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
	startTime := max(min(s.busyUntil, now), now-maxTimerDelay, p.arrivals[0].time)
	s.busyUntil = startTime + scaleDuration(p.Duration, GetDoneShare(work, endRow)) - scaleDuration(p.Duration, GetDoneShare(work, p.consumedRows))
	p.consumedRows = endRow
	p.pieces = append(p.pieces, audit.Piece{ArrivedAt: p.arrivals[0].time, StartedAt: startTime, EndedAt: s.busyUntil, EndRow: endRow})
	return Piece[E]{execution, endRow, endRow == GetRowCount(work), s.busyUntil}, true
}
