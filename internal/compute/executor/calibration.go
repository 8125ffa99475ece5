package executor

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/vuhara/swarmnet/internal/compute/rowstream"
	"github.com/vuhara/swarmnet/internal/compute/sandbox"
	"github.com/vuhara/swarmnet/internal/compute/thermal"
	"github.com/vuhara/swarmnet/internal/compute/workmodel"
	"github.com/vuhara/swarmnet/internal/protocol/job"
)

// maxDecodingShare limits the effect of a pause during the calibration. The fastest kernel has about a third.
const maxDecodingShare = 0.5

// calibrateEstimator scans a small generated frame with each built-in kind, so that admission starts from this
// processor's speed. Without a sample, the defaults apply. A narrow part then shows what every part repeats.
func (r *Runner) calibrateEstimator() {
	for _, kind := range GetBuiltInKinds() {
		prepared, err := prepareCalibrationFrame(r.ctx, detectors[kind])
		measureScan := func(part job.Part) time.Duration {
			startTime := time.Now()
			if err == nil {
				scan := &sandbox.Execution{Request: encodeRequest(kind, part, workmodel.Defect{}), Input: prepared.Input}
				_, _, err = r.processes[0].Step(r.ctx, scan, len(prepared.Input), 1)
			}
			return time.Since(startTime)
		}
		measureScan(job.Part{}) // includes starting up
		wholeTime := measureScan(job.Part{})
		if err != nil {
			continue
		}
		r.estimator.recordSample(kind, prepared.Work, job.Part{}, wholeTime, time.Now())
		if part := (job.Part{Count: job.StripCount}); detectors[kind].isIncremental {
			partShare, measuredShare := workmodel.GetPartShare(prepared.Work, part), float64(measureScan(part))/float64(wholeTime)
			r.decodingShare = min(max((measuredShare-partShare)/(1-partShare), 0), maxDecodingShare)
		}
	}
}

// getCostShare is workmodel.GetPartShare with the decoding of the input, which covers its whole width.
func (r *Runner) getCostShare(work job.Work, part job.Part) float64 {
	return r.decodingShare + (1-r.decodingShare)*workmodel.GetPartShare(work, part)
}

// prepareCalibrationFrame returns sensor noise at the commonest resolution.
func prepareCalibrationFrame(ctx context.Context, detector Detector) (Prepared, error) {
	const width, height = 640, 512
	frame, random := &thermal.Frame{Width: width, Height: height, Pixels: make([]uint16, width*height), IsRaw: true}, rand.NewPCG(0, 0)
	for index := range frame.Pixels {
		frame.Pixels[index] = uint16(random.Uint64() % 32)
	}
	info := frameInfo{IsRaw: true}
	frame = detector.prepare(frame, &info)
	info.Width, info.Height = frame.Width, frame.Height
	source, err := encodeFrame(ctx, frame, &info, PrepareOptions{})
	if err != nil {
		return Prepared{}, err
	}
	return encodeStream(2*width*height, imageInfo{Width: width, Height: height, Frames: []frameInfo{info}}, []*rowstream.Source{source})
}
