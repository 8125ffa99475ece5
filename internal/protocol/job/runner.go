package job

import (
	"errors"
	"time"

	"github.com/vuhara/swarmnet/internal/base/audit"
	"github.com/vuhara/swarmnet/internal/base/wire"
)

// ErrExecutorDied is wrapped by the error of an execution whose process died. Unlike any other error
// of an execution it is not final, because the cause may be the drone rather than the input.
var ErrExecutorDied = errors.New("the process that executed the job died")

// ErrExecutorUnavailable is wrapped by the error of an execution that the drone could not carry out, as with a
// full temporary directory. The drone stops offering the kind for a while. If the error also wraps ErrExecutorDied,
// the input may be the cause: it then counts against the job, and suspends the kind only if it recurs and
// another drone succeeds. The first line of its text becomes the drone's public fault, so a command's stderr belongs on a later line.
var ErrExecutorUnavailable = errors.New("the drone cannot execute jobs of this kind")

// Work describes what an input costs to execute. The requester derives it and sends it with the job.
type Work struct {
	// Bytes is the size of the user's file, before any coding.
	Bytes int
	// Columns and Rows count the pixels that are scanned, with the rows of all frames added up. Both
	// are zero if the input is not known to be an image.
	Columns, Rows int
	// IsStreamed reports that an execution makes progress on a prefix of the input.
	IsStreamed bool
	// MaxPartCount is the greatest valid Part.Count. Zero means 1.
	MaxPartCount int
}

// ReferenceWork is the standard job, by which drones compare their speeds.
var ReferenceWork = Work{Bytes: 400_000, Columns: 640, Rows: 512, IsStreamed: true, MaxPartCount: 4}

// AppendTo appends the form that ReadWork reads.
func (w Work) AppendTo(buffer wire.Buffer) wire.Buffer {
	return buffer.Size(w.Bytes).Size(w.Columns).Size(w.Rows).Bool(w.IsStreamed).Size(w.MaxPartCount)
}

// ReadWork fails reader if a field is beyond what any input can have.
func ReadWork(reader *wire.Reader) Work {
	const maxColumns, maxRows, maxPartCount = 1 << 16, 1 << 24, 64
	w := Work{reader.Size(), reader.Size(), reader.Size(), reader.Bool(), reader.Size()}
	if w.Bytes > MaxInputBytes || w.Columns > maxColumns || w.Rows > maxRows || w.MaxPartCount > maxPartCount {
		reader.Fail()
	}
	return w
}

// StripCount is the number of equal vertical strips in which two drones divide an image.
const StripCount = 8

// Part selects one of Count vertical bands of an image. They are equal, except that Shift moves their inner
// edges to the right by that many strips. Every part reads the whole input. A Count of 0 or 1 selects the whole job.
type Part struct {
	Index, Count, Shift int
	// A Runner divides a part between its cores into SubpartCount equal bands. Zero means 1.
	SubpartIndex, SubpartCount int
}

// GetBounds returns the left and the right edge of p as shares of the image's width.
func (p Part) GetBounds() (left, right float64) {
	getEdge := func(index int) float64 {
		if index == 0 || index >= p.Count {
			return float64(min(index, 1))
		}
		return float64(index)/float64(p.Count) + float64(p.Shift)/StripCount
	}
	left, right = getEdge(p.Index), getEdge(p.Index+1)
	if p.SubpartCount <= 1 {
		return left, right
	}
	width := (right - left) / float64(p.SubpartCount)
	return left + width*float64(p.SubpartIndex), left + width*float64(p.SubpartIndex+1)
}

// IsWhole reports whether an execution of p yields the job's output rather than a partial one.
func (p Part) IsWhole() bool { return p.Count <= 1 && p.SubpartCount <= 1 }

// Estimate is the expected cost of an execution.
type Estimate struct {
	// Total is the processor time.
	Total time.Duration
	// Tail is the part of Total that cannot begin before the input is complete.
	Tail time.Duration
}

// Scale multiplies both times by factor.
func (e Estimate) Scale(factor float64) Estimate {
	return Estimate{scaleDuration(e.Total, factor), scaleDuration(e.Tail, factor)}
}

// Task describes one execution.
type Task struct {
	// JobID is the text form of the job's ID.
	JobID string
	Kind  string
	Work  Work
	Part  Part
	// CoreCount is the number of subparts into which the Runner divides Part. Zero means 1. The job's output does not depend on it.
	CoreCount int
	// Input has the length of the complete input. Its first AvailableBytes are final; the caller may
	// still write the others.
	Input          []byte
	AvailableBytes int
	// Rank orders the open executions: of those that can make progress, those with the lowest Rank run.
	Rank int64
}

// Execution is a started Task. Its methods may also be called after it has ended.
type Execution interface {
	// Advance reports that the first availableBytes of the input are final. It is cheap enough to call for each packet.
	Advance(availableBytes int)
	// GetRemaining estimates the processor time that the execution still needs on the busiest of its cores.
	GetRemaining() time.Duration
	// GetRecord returns the work done so far, for the audit log. It is nil unless compute is paced.
	GetRecord() *audit.Work
	// Stop abandons the execution. Its done function is not called afterwards.
	Stop()
}

// Runner executes jobs on a drone. Each core does one piece of work at a time, but more executions may
// be open, so that one that waits for input leaves its cores to the others. Its methods and
// callbacks run on the event loop.
type Runner interface {
	// GetKinds returns the job kinds that this drone offers. The drone advertises its speed for the first.
	GetKinds() []string
	// GetCoreCount returns how many pieces of work the drone does at once. It is constant, from 1 to MaxCoreCount.
	GetCoreCount() int
	// Estimate returns the expected cost of one part of a job on one core.
	Estimate(kind string, work Work, part Part) Estimate
	// Start begins an execution and does not block. Unless it is stopped first, done is called once,
	// after the input is complete. An error other than ErrExecutorDied or ErrExecutorUnavailable fails the job with its text.
	Start(task Task, done func(output []byte, err error)) Execution
}

// MergeFunc combines the outputs of all parts of a job, in the order of Part.Index, into exactly the
// output of the whole job. It needs neither the input nor a Runner, and may run on an event loop.
// A partial output has at most MaxOutputBytes, and typically a few hundred.
type MergeFunc func(kind string, partialOutputs [][]byte) ([]byte, error)
