package executor

import (
	"context"
	"encoding/json"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/compute/rowstream"
	"github.com/vuhara/swarmnet/internal/compute/sandbox"
	"github.com/vuhara/swarmnet/internal/compute/thermal"
	"github.com/vuhara/swarmnet/internal/compute/workmodel"
	"github.com/vuhara/swarmnet/internal/protocol/job"
)

// Every program that can run a Runner can thereby be its child process, test binaries included.
func init() { sandbox.ServeIfChild("", serveRequest) }

func encodeRequest(kind string, part job.Part, defect workmodel.Defect) []byte {
	return appendDefect(appendPart(wire.Buffer(nil).Text(kind), part).Size(part.SubpartIndex).Size(part.SubpartCount), defect)
}

func appendPart(buffer wire.Buffer, part job.Part) wire.Buffer {
	return buffer.Size(part.Index).Size(part.Count).Int(int64(part.Shift))
}

func readPart(reader *wire.Reader) job.Part {
	return job.Part{Index: reader.Size(), Count: reader.Size(), Shift: int(reader.Int())}
}

func serveRequest(ctx context.Context, request, input []byte, wait sandbox.WaitFunc) ([]byte, error) {
	reader := wire.NewReader(request)
	kind, part := reader.Text(), readPart(reader)
	part.SubpartIndex, part.SubpartCount = reader.Size(), reader.Size()
	return encodeReply(executePart(ctx, kind, part, readDefect(reader), input, wait))
}

func skipWait(int, float64) error { return nil }

// Execute runs a built-in job kind in this process, with its default threshold, and returns the encoded
// Result. The input is the user's file or a Prepared.Input; the output is the same.
func Execute(ctx context.Context, kind string, input []byte) ([]byte, error) {
	return ExecutePart(ctx, kind, job.Part{}, workmodel.Defect{}, input)
}

// ExecutePart returns what a Runner does for part of a job.
func ExecutePart(ctx context.Context, kind string, part job.Part, defect workmodel.Defect, input []byte) ([]byte, error) {
	return executePart(ctx, kind, part, defect, input, skipWait)
}

// Scan is Execute with the detector's threshold and without the encoding. It splits a large image over up to coreCount cores.
func (d Detector) Scan(ctx context.Context, input []byte, coreCount int) (result Result, err error) {
	defer recoverPanic(&err)
	parts := make([]findings, 1)
	if work := Describe(d.kind, input); coreCount > 1 && d.isIncremental && work.Columns*work.Rows > workmodel.MaxOrdinaryPixelCount {
		// Without a stream every part would decode the file. The scan below reports a file's errors.
		if prepared, err := d.prepareStream(ctx, input, PrepareOptions{HasFullCounts: true}); err == nil {
			input, parts = prepared.Input, make([]findings, min(coreCount, workmodel.GetMaxPartCount(prepared.Work.Columns)))
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	for index := range parts {
		group.Go(func() (err error) {
			defer recoverPanic(&err)
			parts[index], err = d.scanPart(ctx, input, job.Part{Index: index, Count: len(parts)}, skipWait)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return Result{}, err
	}
	return d.buildResult(parts)
}

func executePart(ctx context.Context, kind string, part job.Part, defect workmodel.Defect, input []byte, wait sandbox.WaitFunc) ([]byte, error) {
	return executeObserved(ctx, kind, part, defect, input, wait, nil)
}

func executeObserved(ctx context.Context, kind string, part job.Part, defect workmodel.Defect, input []byte, wait sandbox.WaitFunc, observe frameObserver) (output []byte, err error) {
	defer recoverPanic(&err)
	if kind == job.KnownScanKind {
		return scanKnownImage(ctx, defect, input, wait)
	}
	detector, err := GetDetector(kind)
	if err != nil {
		return nil, err
	}
	detector.defect, detector.observeFrame, part.Count = defect, observe, max(part.Count, 1)
	found, err := detector.scanPart(ctx, input, part, wait)
	if err != nil {
		return nil, err
	}
	if !part.IsWhole() {
		return found.encode()
	}
	return detector.encodeResult([]findings{found})
}

func (d Detector) encodeResult(parts []findings) ([]byte, error) {
	result, err := d.buildResult(parts)
	if err != nil {
		return nil, err
	}
	return json.Marshal(result)
}

// recoverPanic turns a defect that one input provokes into that input's error.
func recoverPanic(err *error) {
	if cause := recover(); cause != nil {
		*err = fmt.Errorf("processing the image panicked: %v", cause)
	}
}

func (d Detector) scanPart(ctx context.Context, input []byte, part job.Part, wait sandbox.WaitFunc) (findings, error) {
	s := &partScan{Detector: d, findings: findings{part: part}, wait: wait}
	if err := wait(min(rowstream.PreambleBytes, len(input)), 0); err != nil {
		return findings{}, err
	}
	scanInput, neededBytes := s.scanFile, len(input)
	if headerEnd, isStream := rowstream.GetHeaderEnd(input); isStream {
		scanInput, neededBytes = s.scanStream, min(headerEnd, len(input))
	}
	if err := wait(neededBytes, 0); err != nil {
		return findings{}, err
	}
	if err := scanInput(ctx, input); err != nil {
		return findings{}, err
	}
	return s.findings, wait(len(input), 1)
}

// partScan is the state of one execution.
type partScan struct {
	Detector
	findings
	wait sandbox.WaitFunc
}

func (s *partScan) scanStream(ctx context.Context, input []byte) error {
	header, image, err := readStream(input)
	if err != nil {
		return err
	}
	s.image = image
	precedingRows := 0
	for index, layout := range header.Frames {
		reader := rowstream.NewReader(rowstream.Source{Layout: layout, Data: input})
		err := s.scanFrame(ctx, image.Frames[index], func(top, bottom int) ([]uint16, error) {
			if err := s.wait(layout.BandEnds[top/rowstream.BandRows], float64(precedingRows+bottom)/float64(header.RowCount)); err != nil {
				return nil, err
			}
			return reader.ReadBand()
		})
		if err != nil {
			return err
		}
		precedingRows += layout.Height
	}
	return nil
}

// scanFile does what Prepare and scanStream do together, for a file that was uploaded as it is.
func (s *partScan) scanFile(ctx context.Context, input []byte) error {
	data, err := restoreInput(input)
	if err != nil {
		return err
	}
	file, err := thermal.Open(data)
	if err != nil {
		return err
	}
	s.image, err = s.visitFrames(ctx, file, nil, func(frame *thermal.Frame, info *frameInfo) error {
		return s.scanFrame(ctx, *info, func(top, bottom int) ([]uint16, error) {
			share := (float64(len(s.frameOutputs)) + float64(bottom)/float64(frame.Height)) / float64(len(file.Pages))
			return frame.Pixels[top*frame.Width : bottom*frame.Width], s.wait(len(input), share)
		})
	})
	return err
}

// scanFrame appends the frame's output, which is empty if the frame is skipped.
func (s *partScan) scanFrame(ctx context.Context, info frameInfo, readBand func(top, bottom int) ([]uint16, error)) error {
	if info.Skipped != "" {
		s.frameOutputs = append(s.frameOutputs, nil)
		return nil
	}
	scanner, err := s.startScanner(info, s.part)
	if err != nil {
		return err
	}
	for top := 0; top < info.Height; top += rowstream.BandRows {
		pixels, err := readBand(top, min(top+rowstream.BandRows, info.Height))
		if err != nil {
			return err
		}
		if err := scanner.AddRows(ctx, pixels); err != nil {
			return err
		}
	}
	output, err := scanner.getOutput(ctx)
	s.frameOutputs = append(s.frameOutputs, output)
	return err
}
