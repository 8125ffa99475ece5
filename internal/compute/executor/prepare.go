package executor

import (
	"context"
	"encoding/json"
	"errors"
	"image"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/vuhara/swarmnet/internal/compute/rowstream"
	"github.com/vuhara/swarmnet/internal/compute/thermal"
	"github.com/vuhara/swarmnet/internal/compute/workmodel"
	"github.com/vuhara/swarmnet/internal/protocol/job"
)

const (
	// A drone decodes about pixelsPerUploadedByte pixels in the time that one byte takes to upload. A
	// row stream may be larger than its file by what that saves, and by its header.
	pixelsPerUploadedByte = 16
	maxHeaderBytes        = 2000
)

// A handheld decodes one large image at a time, which bounds its memory. Ordinary ones never wait for that.
var (
	ordinarySlots = semaphore.NewWeighted(int64(min(runtime.GOMAXPROCS(0), 8)))
	largeSlots    = semaphore.NewWeighted(1)
)

var errStreamTooLarge = errors.New("the row stream would be larger than the file")

func acquireSlot(ctx context.Context, pixelCount int) (release func(), err error) {
	if pixelCount <= workmodel.MaxOrdinaryPixelCount {
		return func() { ordinarySlots.Release(1) }, ordinarySlots.Acquire(ctx, 1)
	}
	return func() {
		go func() {
			runtime.GC() // otherwise the next large image would add its memory to this one's
			largeSlots.Release(1)
		}()
	}, largeSlots.Acquire(ctx, 1)
}

// PrepareOptions holds the parameters of Prepare.
type PrepareOptions struct {
	// IsSentWhole uploads every byte of the file, uncompressed. The testbed sets it unless jobs.compress is true.
	IsSentWhole bool
	// HasFullCounts uploads every sample exactly, also for a kind that cannot tell all of them apart.
	HasFullCounts bool
	// Camera and CapturedAt supply what the file does not say about its frames, from an autopilot or a video's
	// subtitles. Either may be zero. They travel in the input of a built-in kind, and so reach its Result.
	Camera     *thermal.Camera
	CapturedAt time.Time
	// SkippedFrames holds the indexes of the frames that need no scan. The others keep their indexes.
	SkippedFrames []int
	// PositionWarning, if not empty, becomes a warning of each frame that has no position of its own.
	PositionWarning string
	// PictureSide, unless zero, is the maxSide of Prepared.Picture.
	PictureSide int
}

func (o PrepareOptions) hasCapture() bool { return o.Camera != nil || !o.CapturedAt.IsZero() }

// Prepared is a job's input as it is uploaded.
type Prepared struct {
	Input []byte
	Work  job.Work
	// Picture is what RenderFrame returns for the file's first frame. It is nil unless it was requested and the frame was decoded.
	Picture *image.Gray
}

// IsQuantized reports whether Input has fewer intensities than the file. Its scan is the same, but the file gives better pictures.
func (p Prepared) IsQuantized() bool {
	_, image, _ := readStream(p.Input) // any other input has no frames
	return slices.ContainsFunc(image.Frames, func(frame frameInfo) bool { return frame.IsQuantized })
}

// Describe returns an upper bound of the work of file from its headers alone, for one intensity range per frame.
func Describe(kind string, file []byte) job.Work {
	work := job.Work{Bytes: len(file)}
	if _, isBuiltIn := detectors[kind]; !isBuiltIn {
		return work
	}
	opened, err := openFile(file)
	if err != nil {
		return work
	}
	frames := make([]frameInfo, len(opened.Pages))
	for index, page := range opened.Pages {
		frames[index] = frameInfo{Width: page.Width, Height: page.Height}
	}
	return describeFrames(len(file), frames, false)
}

func openFile(data []byte) (file *thermal.File, err error) {
	defer recoverPanic(&err)
	return thermal.Open(data)
}

func describeFrames(sizeBytes int, frames []frameInfo, isStreamed bool) job.Work {
	columns, pixelCount, scanCount := 1, 0, 0
	for _, frame := range frames {
		width, height := frame.getScanSize()
		rangeCount := 1 + len(frame.ExtraNormalizations)
		columns, pixelCount, scanCount = max(columns, width), pixelCount+rangeCount*width*height, scanCount+rangeCount
	}
	work := workmodel.DescribeImage(sizeBytes, columns, max(pixelCount/columns, 1))
	// Every part of a whole file would decode all of it, and the parts of many frames or ranges could exceed job.MaxOutputBytes.
	work.IsStreamed = isStreamed
	if !isStreamed || scanCount > 1 {
		work.MaxPartCount = 1
	}
	return work
}

// Prepare converts the user's file to the input of a job. It is safe for concurrent use, and bounded in
// time and memory. It fails only if ctx ends: an unreadable file yields an input that fails its job with the cause.
func Prepare(ctx context.Context, kind string, file []byte, options PrepareOptions) (Prepared, error) {
	detector, isBuiltIn := detectors[kind]
	if len(file) == 0 || len(file) > job.MaxInputBytes { // the job protocol refuses these
		return Prepared{Input: file, Work: job.Work{Bytes: len(file)}}, nil
	}
	if !isBuiltIn {
		return prepareWholeFile(kind, file, options), nil
	}
	var picture *image.Gray
	detector.observeFrame = newPictureObserver(options.PictureSide, &picture)
	prepared, err := detector.prepareStream(ctx, file, options)
	switch {
	case ctx.Err() != nil:
		return Prepared{}, ctx.Err()
	case errors.Is(err, errStreamTooLarge): // a scan without options.Camera is better than none
		prepared = prepareWholeFile(kind, file, options)
	case err != nil:
		return encodeStream(len(file), imageInfo{Error: err.Error()}, nil)
	}
	prepared.Picture = picture
	return prepared, nil
}

func prepareWholeFile(kind string, file []byte, options PrepareOptions) Prepared {
	if options.IsSentWhole {
		return Prepared{Input: file, Work: Describe(kind, file)}
	}
	return Prepared{Input: compressInput(file), Work: Describe(kind, file)}
}

func (d Detector) prepareStream(ctx context.Context, data []byte, options PrepareOptions) (prepared Prepared, err error) {
	defer recoverPanic(&err)
	if err := options.Camera.Validate(); err != nil {
		return Prepared{}, err
	}
	file, err := thermal.Open(data)
	if err != nil {
		return Prepared{}, err
	}
	release, err := acquireSlot(ctx, file.GetPixelCount())
	if err != nil {
		return Prepared{}, err
	}
	defer release()
	var sources []*rowstream.Source
	remainingBytes := min(len(data)+file.GetPixelCount()/pixelsPerUploadedByte+maxHeaderBytes, job.MaxInputBytes)
	if options.hasCapture() { // only a row stream has metadata
		remainingBytes = job.MaxInputBytes
	}
	image, err := d.visitFrames(ctx, file, options.SkippedFrames, func(frame *thermal.Frame, info *frameInfo) (err error) {
		source := frame.Source
		switch {
		case options.IsSentWhole && (source == nil || len(source.Data) != len(data) || len(file.Pages) > 1):
			return errStreamTooLarge
		case !options.IsSentWhole:
			source, err = encodeFrame(ctx, frame, info, options)
			if err != nil {
				return err
			}
		}
		sources, remainingBytes = append(sources, source), remainingBytes-len(source.Data)
		if remainingBytes < 0 {
			return errStreamTooLarge
		}
		return nil
	})
	if err != nil {
		return Prepared{}, err
	}
	for index := range image.Frames {
		image.Frames[index].applyCapture(options)
	}
	prepared, err = encodeStream(len(data), image, sources)
	if len(prepared.Input) > job.MaxInputBytes {
		return Prepared{}, errStreamTooLarge
	}
	return prepared, err
}

func encodeStream(sizeBytes int, image imageInfo, sources []*rowstream.Source) (Prepared, error) {
	metadata, err := json.Marshal(image)
	return Prepared{Input: rowstream.Encode(metadata, sources), Work: describeFrames(sizeBytes, image.Frames, true)}, err
}

// GetDefaultDeadline returns the deadline of a job whose user gave none: 3 s, or more for an input that
// a slow link and a slow drone need longer for.
func GetDefaultDeadline(prepared Prepared) time.Duration {
	const standardDeadline, bytesPerSecond, safetyFactor = 3 * time.Second, 1_250_000, 3
	upload := time.Duration(len(prepared.Input)) * time.Second / bytesPerSecond
	scan := workmodel.GetNominalDuration(2*prepared.Work.Columns*prepared.Work.Rows, 1)
	return max(standardDeadline, (safetyFactor * (upload + scan)).Round(time.Second))
}
