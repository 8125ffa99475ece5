package job

import (
	"slices"
	"time"
)

const (
	// uploadSampleSpan is the time without a gap in the uploads that gives one sample of their rate.
	uploadSampleSpan = 250 * time.Millisecond
	// The estimate needs minContendedSamples in which several handhelds uploaded, because one may have a slow link.
	maxUploadSamples, minContendedSamples = 160, 2
	uploadSampleLifetime                  = time.Minute
	maxUploadSlowdown                     = 10
)

// uploadRateMeter bounds the rate of the access radio by the fastest that uploads have lately arrived. The link layer's
// estimate returns to its hint within seconds, so that it probes, and is too high for a plan meanwhile. The bound
// applies only to a backlog, so an idle drone always takes the job that measures the rate again.
type uploadRateMeter struct {
	samples        []uploadSample
	startAt        time.Duration // of the current span
	startBytes     int64
	minSenderCount int // in the current span
}

type uploadSample struct {
	endAt          time.Duration
	bytesPerSecond float64
	isContended    bool
}

// addReading takes the bytes that have arrived so far, and the number of handhelds that are uploading.
func (m *uploadRateMeter) addReading(now time.Duration, totalBytes int64, senderCount int) {
	m.samples = slices.DeleteFunc(m.samples, func(s uploadSample) bool { return now-s.endAt > uploadSampleLifetime })
	m.minSenderCount = min(m.minSenderCount, senderCount)
	if span := now - m.startAt; m.minSenderCount > 0 {
		if span < uploadSampleSpan {
			return
		}
		m.samples = append(m.samples[max(0, len(m.samples)+1-maxUploadSamples):], uploadSample{now, float64(totalBytes-m.startBytes) / span.Seconds(), m.minSenderCount > 1})
	}
	m.startAt, m.startBytes, m.minSenderCount = now, totalBytes, senderCount
}

// getSlowdown returns the factor, at least 1, by which the fastest sample is slower than bytesPerSecond.
func (m *uploadRateMeter) getSlowdown(bytesPerSecond float64) float64 {
	peak, contendedCount := 0.0, 0
	for _, s := range m.samples {
		peak = max(peak, s.bytesPerSecond)
		if s.isContended {
			contendedCount++
		}
	}
	if contendedCount < minContendedSamples {
		return 1
	}
	return min(max(1, bytesPerSecond/(peak+1)), maxUploadSlowdown)
}
