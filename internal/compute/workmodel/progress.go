package workmodel

import (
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

// Progress is the state of one subpart of an execution. Its owner supplies every time from one monotonic clock.
type Progress struct {
	Task job.Task
	// Estimate is the processor time that the drone expects. Duration is what an emulated processor takes.
	Estimate, Duration time.Duration
	// IsCommand marks an external command, which has a process of its own and so needs no Piece.Worker.
	IsCommand bool

	arrivals     []arrival // those with rows that no piece has consumed
	arrivedRows  int
	consumedRows int
	pieces       []audit.Piece
	worker       int // Piece.Worker of its pieces, if hasWorker
	hasWorker    bool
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
		SubpartIndex: part.SubpartIndex, SubpartCount: part.SubpartCount,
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

func (p *Progress) isIdleWork() bool { return p.Task.Rank == job.IdleRank }

// Subparts holds the progress of an execution on each of its cores.
type Subparts []*Progress

// DivideTask returns the task.CoreCount subparts of task, without their Estimate and Duration.
func DivideTask(task job.Task) Subparts {
	subparts := make(Subparts, max(task.CoreCount, 1))
	for index := range subparts {
		if len(subparts) > 1 {
			task.Part.SubpartIndex, task.Part.SubpartCount = index, len(subparts)
		}
		subparts[index] = &Progress{Task: task}
	}
	return subparts
}

// SetArrivedRows is Progress.SetArrivedRows for each subpart.
func (s Subparts) SetArrivedRows(rowCount int, now time.Duration) (permitsWork bool) {
	for _, p := range s {
		permitsWork = p.SetArrivedRows(rowCount, now)
	}
	return permitsWork
}

// GetRemaining returns the greatest Progress.GetRemaining.
func (s Subparts) GetRemaining(now time.Duration) (remaining time.Duration) {
	for _, p := range s {
		remaining = max(remaining, p.GetRemaining(now))
	}
	return remaining
}

// GetRecord returns the record of the first subpart, with those of the others in it.
func (s Subparts) GetRecord(clockID int64, now time.Duration) *audit.Work {
	record := s[0].GetRecord(clockID, now)
	for _, p := range s[1:] {
		record.OtherSubparts = append(record.OtherSubparts, p.GetRecord(clockID, now))
	}
	return record
}
