package emulator

import (
	"math"
	"math/bits"
	"os"
	"os/signal"
	"syscall"
	"time"
)

const (
	lagResolution = 16 * time.Microsecond
	// lagMantissaBits gives 32 buckets for each doubling: an error of at most 3%.
	lagMantissaBits = 5
	// minStall is the shortest gap between two clock readings that may be a pause.
	minStall = 20 * time.Millisecond
	// signalTimeout is how long after a stall its SIGCONT may still be undelivered by the Go runtime.
	signalTimeout = 250 * time.Millisecond
)

// LagHistogram counts packets by lag, in log-linear buckets.
type LagHistogram struct {
	Counts []uint64 `json:"counts"`
}

func (h *LagHistogram) addCount(bucket int, count uint64) {
	for len(h.Counts) <= bucket {
		h.Counts = append(h.Counts, 0)
	}
	h.Counts[bucket] += count
}

// Add counts one packet.
func (h *LagHistogram) Add(lag time.Duration) {
	units := uint64(max(lag, 0) / lagResolution)
	exponent := max(0, bits.Len64(units)-lagMantissaBits-1)
	h.addCount(exponent<<lagMantissaBits+int(units>>exponent), 1)
}

// Merge adds other to h.
func (h *LagHistogram) Merge(other LagHistogram) {
	for bucket, count := range other.Counts {
		h.addCount(bucket, count)
	}
}

// GetPercentile returns the upper bound of the bucket that holds fraction, such as 0.99, or 0 without packets.
func (h *LagHistogram) GetPercentile(fraction float64) time.Duration {
	var total, cumulative uint64
	for _, count := range h.Counts {
		total += count
	}
	for bucket, count := range h.Counts {
		cumulative += count
		if count > 0 && float64(cumulative) >= math.Ceil(fraction*float64(total)) {
			exponent := max(0, bucket>>lagMantissaBits-1)
			return time.Duration(bucket-exponent<<lagMantissaBits+1) << exponent * lagResolution
		}
	}
	return 0
}

// lagMeter records lag, except for the packets that fell due while the process was stopped.
//
// A process cannot tell SIGSTOP from an overloaded host until it sees SIGCONT, which the Go runtime
// delivers some time after the loop resumes. The packets that fell due during a stall are therefore
// kept apart until the signal arrives, which discards them, or signalTimeout has passed.
type lagMeter struct {
	now                  time.Duration
	confirmed, undecided LagHistogram
	stallEnd, pauseEnd   time.Duration
	resumeSignals        chan os.Signal
}

func newLagMeter(now time.Duration) *lagMeter {
	m := &lagMeter{now: now, stallEnd: math.MinInt64, pauseEnd: math.MinInt64, resumeSignals: make(chan os.Signal, 1)}
	signal.Notify(m.resumeSignals, syscall.SIGCONT)
	return m
}

func (m *lagMeter) close() { signal.Stop(m.resumeSignals) }

func (m *lagMeter) reset() { m.confirmed, m.undecided = LagHistogram{}, LagHistogram{} }

func (m *lagMeter) advanceTime(now time.Duration) {
	if len(m.undecided.Counts) > 0 && now > m.stallEnd+signalTimeout {
		m.confirmed.Merge(m.undecided)
		m.undecided.Counts = m.undecided.Counts[:0]
	}
	if now-m.now >= minStall {
		m.stallEnd = now
	}
	m.now = now
	if len(m.resumeSignals) > 0 {
		<-m.resumeSignals
		m.undecided.Counts, m.pauseEnd = m.undecided.Counts[:0], now
	}
}

func (m *lagMeter) recordPacket(due time.Duration) {
	switch {
	case due < m.pauseEnd:
	case due < m.stallEnd:
		m.undecided.Add(m.now - due)
	default:
		m.confirmed.Add(m.now - due)
	}
}

func (m *lagMeter) getHistogram() (histogram LagHistogram) {
	histogram.Merge(m.confirmed)
	histogram.Merge(m.undecided)
	return histogram
}
