package executor

import (
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/compute/workmodel"
	"github.com/vuhara/swarmnet/internal/protocol/job"
)

const (
	maxSampleCount     = 32 // per class
	nearestSampleCount = 5
	// minUnfinishedCount unfinished executions show a slow command. Fewer may be due to their inputs.
	minUnfinishedCount = 3
	// sampleLifetime ends an overestimate. While it lasts, jobs are refused and no new sample corrects it.
	sampleLifetime = 2 * time.Minute
	// A scan's rate varies with the computer's load, so it expires sooner. A drone that has been idle
	// for longer assumes at most maxIdleSlowdown times its best rate.
	scanSampleLifetime = 15 * time.Second
	maxIdleSlowdown    = 3
	// maxIdleNanoseconds per pixel still admits a standard frame, which then yields a sample.
	maxIdleNanoseconds = 4000
	minDefaultDuration = 200 * time.Millisecond

	// A scan costs fixedScanDuration plus a time per pixel, which only frames of minSampledPixelCount reveal.
	fixedScanDuration    = time.Millisecond
	minSampledPixelCount = 50_000
	// These are nanoseconds per pixel: of a scan before any was timed, and of decoding a file that was uploaded whole.
	defaultScanNanoseconds, decodingNanoseconds = 500, 50
)

// workClass groups the executions whose durations predict each other.
type workClass struct {
	kind       string
	isStreamed bool
}

type durationSample struct {
	size         int // pixels of a built-in kind, and bytes of an external one
	duration     time.Duration
	endTime      time.Time
	isUnfinished bool // a command was stopped or timed out
}

// durationEstimator holds the recent executions of each class, the oldest first.
type durationEstimator map[workClass][]durationSample

// getPixelCount guesses for an input whose work is known only by its size.
func getPixelCount(work job.Work) int {
	if work.Columns == 0 {
		return max(work.Bytes/2, job.ReferenceWork.Columns*job.ReferenceWork.Rows)
	}
	return work.Columns * work.Rows
}

// recordSample notes that part of a job took duration.
func (e durationEstimator) recordSample(kind string, work job.Work, part job.Part, duration time.Duration, now time.Time) {
	class, sample := workClass{kind, work.IsStreamed}, durationSample{size: work.Bytes, duration: duration, endTime: now}
	if detector, isBuiltIn := detectors[kind]; isBuiltIn {
		sample.size = work.Columns * work.Rows
		if sample.size < minSampledPixelCount {
			return
		}
		if detector.isIncremental {
			sample.size = int(float64(sample.size) * workmodel.GetPartShare(work, part))
		}
	}
	samples := append(e[class], sample)
	e[class] = samples[max(len(samples)-maxSampleCount, 0):]
}

// recordUnfinishedCommand notes that a command had not ended after duration.
func (e durationEstimator) recordUnfinishedCommand(kind string, work job.Work, duration time.Duration, now time.Time) {
	e.recordSample(kind, work, job.Part{}, duration, now)
	samples := e[workClass{kind, work.IsStreamed}]
	samples[len(samples)-1].isUnfinished = true
}

// hasSamples reports whether a streamed execution of kind has been timed, so that estimate uses no default rate.
func (e durationEstimator) hasSamples(kind string) bool { return len(e[workClass{kind, true}]) > 0 }

func (e durationEstimator) estimateDuration(kind string, work job.Work, part job.Part, now time.Time) job.Estimate {
	detector, isBuiltIn := detectors[kind]
	var duration time.Duration
	if isBuiltIn {
		// The pixels of a whole file are an upper bound, so earlier ones may have been cheap without this one being so.
		rate := max(e.estimatePixelNanoseconds(workClass{kind, true}, now), e.estimatePixelNanoseconds(workClass{kind, work.IsStreamed}, now))
		duration = fixedScanDuration + time.Duration(rate*float64(getPixelCount(work)))
	} else {
		duration = e.estimateCommand(workClass{kind, work.IsStreamed}, work.Bytes, now)
	}
	if !detector.isIncremental {
		return job.Estimate{Total: duration, Tail: duration}
	}
	return workmodel.EstimatePart(duration, work, part)
}

// estimatePixelNanoseconds errs on the slow side where rates vary, because a queue is admitted on it. It
// follows a slowdown after two scans, and ignores one pause.
func (e durationEstimator) estimatePixelNanoseconds(class workClass, now time.Time) float64 {
	samples := e[class]
	switch {
	case len(samples) == 0 && class.isStreamed:
		return defaultScanNanoseconds
	case len(samples) == 0:
		return e.estimatePixelNanoseconds(workClass{class.kind, true}, now) + decodingNanoseconds
	}
	rates, firstRecent := make([]float64, 0, maxSampleCount), len(samples)
	for index, sample := range samples {
		rates = append(rates, float64(sample.duration)/float64(sample.size))
		if now.Sub(sample.endTime) <= scanSampleLifetime {
			firstRecent = min(firstRecent, index)
		}
	}
	if firstRecent == len(samples) {
		return min(getQuantile(rates, 0.5), maxIdleSlowdown*slices.Min(rates), maxIdleNanoseconds)
	}
	return max(getQuantile(rates[firstRecent:], 0.85), getQuantile(rates[max(firstRecent, len(rates)-nearestSampleCount):], 0.85))
}

// getQuantile rounds down, so it returns the greatest of values only if there is no other.
func getQuantile(values []float64, fraction float64) float64 {
	sorted := append(make([]float64, 0, maxSampleCount), values...)
	slices.Sort(sorted)
	return sorted[int(fraction*float64(len(values)-1))]
}

// estimateCommand returns the median duration of the latest executions whose input size is within a
// factor of two of sizeBytes. It assumes no proportionality there, because it knows nothing about the
// command. Failing those, it scales the latest executions up by size, and never down.
func (e durationEstimator) estimateCommand(class workClass, sizeBytes int, now time.Time) time.Duration {
	// The default is capped below the standard deadline, so that a large first job is admitted and yields a sample.
	defaultDuration := min(max(workmodel.GetNominalDuration(sizeBytes, 1), minDefaultDuration), time.Second)
	similar, scaled := make([]time.Duration, 0, nearestSampleCount), make([]time.Duration, 0, nearestSampleCount)
	unfinishedCount := 0
	for _, sample := range e[class] {
		if sample.isUnfinished && now.Sub(sample.endTime) <= sampleLifetime {
			unfinishedCount++
		}
	}
	for _, sample := range slices.Backward(e[class]) {
		if now.Sub(sample.endTime) > sampleLifetime || len(similar) == nearestSampleCount {
			break
		}
		if sample.isUnfinished && unfinishedCount < minUnfinishedCount {
			continue
		}
		sizeRatio := float64(sizeBytes+1) / float64(sample.size+1)
		if sizeRatio >= 0.5 && sizeRatio <= 2 {
			similar = append(similar, sample.duration)
		} else if len(scaled) < nearestSampleCount {
			// Fixed costs dominate on a small input, so the scaling is capped at the default estimate.
			scaled = append(scaled, min(time.Duration(float64(sample.duration)*max(sizeRatio, 1)), max(sample.duration, defaultDuration)))
		}
	}
	for _, durations := range [][]time.Duration{similar, scaled} {
		if len(durations) > 0 {
			slices.Sort(durations)
			return durations[(len(durations)-1)/2]
		}
	}
	return defaultDuration
}
