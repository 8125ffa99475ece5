package job

import (
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

const (
	// uploadSampleSpan is the time without a gap in the uploads that gives one sample of their rate.
	uploadSampleSpan = 250 * time.Millisecond
	// The estimate needs minContendedSamples in which several handhelds uploaded, because one may have a slow link.
	maxUploadSamples, minContendedSamples = 160, 2
	uploadSampleLifetime                  = time.Minute
	maxUploadSlowdown                     = 10

	// A probe is an upload that is planned at its link's rate, although other uploads have measured a slower radio.
	// It fails if it lasts minProbeSamples, and none exceeds the median of the latest baseRateSamples by minProbeGain.
	minProbeSamples, baseRateSamples, minProbeGain = 3, 8, 1.5
	// probeBackoff is the time from the start of a failed probe to the next one.
	probeBackoff = 5 * time.Second
)

// uploadRateMeter bounds the rate of the access radio by the fastest that uploads have lately arrived. The link layer's
// estimate returns to its hint within seconds, so that it probes, and is too high for a plan meanwhile. The bound
// applies only to a backlog, so an idle drone always takes the job that measures the rate again.
type uploadRateMeter struct {
	samples        []uploadSample
	startAt        time.Duration // of the current span
	startBytes     int64
	minSenderCount int // in the current span
	spanSenders    []mesh.NodeID
	senders        []mesh.NodeID // at the latest reading

	// probeSender began the latest probe, at probeAt.
	probeSender mesh.NodeID
	probeAt     time.Duration
}

type uploadSample struct {
	endAt          time.Duration
	bytesPerSecond float64
	isContended    bool
	senders        []mesh.NodeID // at any time of the span
}

// addReading takes the bytes that have arrived so far, and the handhelds that are uploading.
func (m *uploadRateMeter) addReading(now time.Duration, totalBytes int64, senders []mesh.NodeID) {
	m.samples = slices.DeleteFunc(m.samples, func(s uploadSample) bool { return now-s.endAt > uploadSampleLifetime })
	for _, sender := range senders {
		if !slices.Contains(m.senders, sender) && !slices.ContainsFunc(m.samples, func(s uploadSample) bool { return slices.Contains(s.senders, sender) }) {
			m.recordProbe(now, sender) // the first upload of a handheld measures as much as a probe
		}
		if !slices.Contains(m.spanSenders, sender) {
			m.spanSenders = append(m.spanSenders, sender)
		}
	}
	m.senders, m.minSenderCount = senders, min(m.minSenderCount, len(senders))
	if span := now - m.startAt; m.minSenderCount > 0 {
		if span < uploadSampleSpan {
			return
		}
		m.samples = append(m.samples[max(0, len(m.samples)+1-maxUploadSamples):], uploadSample{now, float64(totalBytes-m.startBytes) / span.Seconds(), m.minSenderCount > 1, m.spanSenders})
	}
	m.startAt, m.startBytes, m.minSenderCount, m.spanSenders = now, totalBytes, len(senders), slices.Clone(senders)
}

// predictBytes returns how many bytes arrive in duration at the rate of the latest sample.
func (m *uploadRateMeter) predictBytes(duration time.Duration) int {
	if len(m.samples) == 0 {
		return 0
	}
	return int(m.samples[len(m.samples)-1].bytesPerSecond * duration.Seconds())
}

func (m *uploadRateMeter) recordProbe(now time.Duration, sender mesh.NodeID) {
	m.probeSender, m.probeAt = sender, now
}

// mayProbe reports whether an upload of sender may test whether the radio is slow, or only the links of the
// present senders. Their delays and rates are the same in both cases.
func (m *uploadRateMeter) mayProbe(now time.Duration, sender mesh.NodeID) bool {
	isBlocked := now-m.probeAt < probeBackoff && (slices.Contains(m.senders, m.probeSender) || m.hasFailedProbe(m.probeSender))
	return !isBlocked && !slices.Contains(m.senders, sender) && !m.hasFailedProbe(sender) && m.hasFewSenders(now, sender)
}

// hasFewSenders reports whether at most maxWeakSenders have kept the radio busy for most of probeBackoff, apart from
// sender and probeSender. Otherwise, idle times and changing senders correct the estimate without a probe.
func (m *uploadRateMeter) hasFewSenders(now time.Duration, sender mesh.NodeID) bool {
	const maxWeakSenders = 3
	senders, busyTime := map[mesh.NodeID]bool{}, time.Duration(0)
	for _, s := range m.samples {
		if now-s.endAt < probeBackoff {
			busyTime += uploadSampleSpan
			for _, id := range s.senders {
				senders[id] = true
			}
		}
	}
	delete(senders, sender)
	delete(senders, m.probeSender)
	return len(senders) <= maxWeakSenders && busyTime > probeBackoff*2/3
}

// hasFailedProbe reports whether the latest upload of sender has shown that it does not raise the total rate.
func (m *uploadRateMeter) hasFailedProbe(sender mesh.NodeID) bool {
	var rates, baseRates []float64
	hasEnded := false
	for _, s := range slices.Backward(m.samples) {
		if !slices.Contains(s.senders, sender) {
			hasEnded = len(rates) > 0
			if len(baseRates) < baseRateSamples {
				baseRates = append(baseRates, s.bytesPerSecond)
			}
		} else if !hasEnded {
			rates = append(rates, s.bytesPerSecond)
		}
	}
	slices.Sort(baseRates)
	return len(rates) >= minProbeSamples && (len(baseRates) == 0 || slices.Max(rates) < minProbeGain*baseRates[len(baseRates)/2])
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
