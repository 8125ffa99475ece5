package executor

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"image"

	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/compute/rowstream"
	"github.com/vuhara/swarmnet/internal/compute/sandbox"
	"github.com/vuhara/swarmnet/internal/compute/workmodel"
	"github.com/vuhara/swarmnet/internal/protocol/job"
)

const (
	localRole = "local scan"
	// maxLocalAttemptCount is the number of deaths of its process that fail a job on a drone too.
	maxLocalAttemptCount = 2
)

// ErrFaultyProcessor is wrapped by the error of a local scan that has shown this computer to compute wrong results.
var ErrFaultyProcessor = errors.New("this computer computes wrong results")

func init() { sandbox.ServeIfChild(localRole, serveLocalRequest) }

// serveLocalRequest returns the output of a whole job and the picture of its first frame, which may be empty.
func serveLocalRequest(ctx context.Context, request, input []byte, wait sandbox.WaitFunc) (_ []byte, err error) {
	defer recoverPanic(&err)
	reader, picture := wire.NewReader(request), &image.Gray{}
	kind, pictureSide, defect := reader.Text(), reader.Size(), readDefect(reader)
	output, err := executeObserved(ctx, kind, job.Part{}, defect, input, wait, newPictureObserver(pictureSide, &picture))
	return encodeReply(wire.Buffer(nil).Bytes(output).Size(picture.Rect.Dx()).Bytes(picture.Pix), err)
}

// LocalScanner scans files on the computer that has them, in a child process with a drone's limits. Nothing can correct
// its results later, so it verifies each before it returns it. It is not safe for concurrent use.
type LocalScanner struct {
	// DrawDefect, if not nil, is called before each execution. Only the testbed sets it.
	DrawDefect func() workmodel.Defect
	process    sandbox.Process
}

// NewLocalScanner returns a scanner whose process starts with its first scan.
func NewLocalScanner() *LocalScanner {
	return &LocalScanner{process: sandbox.Process{Role: localRole, Limits: scanLimits}}
}

// Close ends the process.
func (s *LocalScanner) Close() { s.process.Close() }

// LocalTask holds the parameters of LocalScanner.Scan.
type LocalTask struct {
	Kind string
	// Input is the user's file or a Prepared.Input.
	Input []byte
	// PictureSide is PrepareOptions.PictureSide.
	PictureSide int
	// ShouldRepeat is asked whether a scan that has found nothing runs twice, which finds a fault that does not last.
	ShouldRepeat func() bool
}

// Scan returns what a drone does for task, and Prepared.Picture. Only an error that wraps ErrFaultyProcessor,
// job.ErrExecutorUnavailable or that of ctx is not due to the input.
func (s *LocalScanner) Scan(ctx context.Context, task LocalTask) (output []byte, picture *image.Gray, err error) {
	output, picture, err = s.executeTask(ctx, task)
	if ctx.Err() != nil || errors.Is(err, ErrFaultyProcessor) || errors.Is(err, job.ErrExecutorUnavailable) {
		return nil, nil, errors.Join(ctx.Err(), err)
	}
	if checkErr := s.CheckKnownImage(ctx); checkErr != nil {
		return nil, nil, checkErr
	}
	if err != nil || !(Checks{}).Summarize(task.Kind, output).IsEmpty || !task.ShouldRepeat() {
		return output, picture, err
	}
	task.PictureSide = 0
	repeated, _, err := s.executeTask(ctx, task)
	if err == nil && !bytes.Equal(output, repeated) {
		err = fmt.Errorf("%w: two scans of one image gave different results", ErrFaultyProcessor)
	}
	if err != nil {
		return nil, nil, err
	}
	return output, picture, nil
}

// CheckKnownImage scans the known image, which shows any lasting fault of the process.
func (s *LocalScanner) CheckKnownImage(ctx context.Context) error {
	task, expectedDigest := Checks{}.GetKnownScan()
	output, _, err := s.executeTask(ctx, LocalTask{Kind: task.Kind, Input: task.Input})
	switch {
	case ctx.Err() != nil:
		return ctx.Err()
	case errors.Is(err, ErrFaultyProcessor):
		return err
	case err != nil:
		return fmt.Errorf("%w: the scan of a known image failed: %w", job.ErrExecutorUnavailable, err)
	case job.ComputeDigest(output) != expectedDigest:
		return fmt.Errorf("%w: its scan of a known image was wrong", ErrFaultyProcessor)
	}
	return nil
}

func (s *LocalScanner) executeTask(ctx context.Context, task LocalTask) (output []byte, picture *image.Gray, err error) {
	reply, err := s.runSteps(ctx, task)
	for attempt := 1; errors.Is(err, job.ErrExecutorDied) && ctx.Err() == nil && attempt < maxLocalAttemptCount; attempt++ {
		reply, err = s.runSteps(ctx, task)
	}
	if err == nil {
		reply, err = decodeReply(reply)
	}
	if _, isStream := rowstream.GetHeaderEnd(task.Input); isStream && errors.Is(err, job.ErrInputMismatch) {
		// The checksum came with the input, which a user may have written. Scan's check of the known image finds a lasting fault.
		return nil, nil, fmt.Errorf("%w: the checksum in the prepared input does not match its pixels", job.ErrExecutorDied)
	}
	if errors.Is(err, job.ErrInputMismatch) || errors.Is(err, job.ErrCorruptWeights) {
		s.process.Close() // the next process decodes the weights again
		return nil, nil, fmt.Errorf("%w: a checksum of the detector's pixels or weights was wrong", ErrFaultyProcessor)
	}
	if err != nil {
		return nil, nil, err
	}
	reader := wire.NewReader(reply)
	output, width, pixels := bytes.Clone(reader.Bytes()), reader.Size(), reader.Bytes() // the ledger keeps the output longer
	if reader.Err() != nil {
		return nil, nil, fmt.Errorf("%w: its reply is malformed", job.ErrExecutorDied)
	}
	if width > 0 {
		picture = &image.Gray{Pix: pixels, Stride: width, Rect: image.Rect(0, 0, width, len(pixels)/width)}
	}
	return output, picture, nil
}

// runSteps divides a large scan into steps of an ordinary one, so that none reaches the timeout on a slow processor.
func (s *LocalScanner) runSteps(ctx context.Context, task LocalTask) (reply []byte, err error) {
	var defect workmodel.Defect
	if s.DrawDefect != nil {
		defect = s.DrawDefect()
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	execution := sandbox.Execution{Request: appendDefect(wire.Buffer(nil).Text(task.Kind).Size(task.PictureSide), defect), Input: task.Input}
	stepCount := 1 + getPixelCount(Describe(task.Kind, task.Input))/workmodel.MaxOrdinaryPixelCount
	for step, isDone := 1, false; !isDone; step++ {
		reply, isDone, err = s.process.Step(ctx, &execution, len(task.Input), float64(step)/float64(stepCount))
	}
	return reply, err
}
