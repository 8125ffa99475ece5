package report

import (
	"encoding/json"
	"fmt"
	"math"

	"github.com/vuhara/swarmnet/internal/testbed/evidence/history"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/percentile"
)

// Figure is a measurement. An infinite or undefined one is null in JSON.
type Figure float64

// MarshalJSON implements json.Marshaler.
func (f Figure) MarshalJSON() ([]byte, error) {
	if !f.isFinite() {
		return []byte("null"), nil
	}
	return json.Marshal(float64(f))
}

// UnmarshalJSON implements json.Unmarshaler. It reads null as +Inf.
func (f *Figure) UnmarshalJSON(data []byte) error {
	*f = Figure(math.Inf(1))
	return json.Unmarshal(data, (*float64)(f))
}

func (f Figure) isFinite() bool { return !math.IsNaN(float64(f)) && !math.IsInf(float64(f), 0) }

// String formats f with about three significant digits.
func (f Figure) String() string {
	switch value := float64(f); {
	case math.IsNaN(value):
		return "n/a"
	case math.IsInf(value, 0):
		return "infinite"
	case math.Abs(value) >= 100:
		return fmt.Sprintf("%.0f", value)
	default:
		return fmt.Sprintf("%.3g", value)
	}
}

// FormatPercent formats a fraction as a percentage.
func (f Figure) FormatPercent() string {
	if !f.isFinite() {
		return f.String()
	}
	return fmt.Sprintf("%.2f%%", 100*float64(f))
}

// distribution is a set of latencies, in which history.Never is infinitely late.
type distribution []history.Micros

// getPercentileMS returns the nearest-rank percentile of share (0 to 1). It sorts d.
func (d distribution) getPercentileMS(share float64) Figure {
	if len(d) == 0 {
		return Figure(math.NaN())
	}
	return toMS(percentile.Get(d, share))
}

// Quantiles describes a distribution of latencies, in milliseconds.
type Quantiles struct {
	P50 Figure `json:"p50"`
	P90 Figure `json:"p90"`
	P99 Figure `json:"p99"`
	Max Figure `json:"max"`
}

func (d distribution) getQuantilesMS() Quantiles {
	return Quantiles{d.getPercentileMS(0.5), d.getPercentileMS(0.9), d.getPercentileMS(0.99), d.getPercentileMS(1)}
}

// String formats the quantiles in ascending order.
func (q Quantiles) String() string { return fmt.Sprintf("%v/%v/%v/%v", q.P50, q.P90, q.P99, q.Max) }

func toMS(latency history.Micros) Figure {
	if latency == history.Never {
		return Figure(math.Inf(1))
	}
	return Figure(latency) / 1000
}

// getFraction returns part / total, which is undefined if total is zero.
func getFraction(part, total int) Figure { return Figure(part) / Figure(total) }

// mean accumulates values.
type mean struct {
	sum, maximum float64
	count        int
}

func (m *mean) add(value float64) {
	m.sum, m.maximum, m.count = m.sum+value, max(m.maximum, value), m.count+1
}

func (m *mean) get() Figure { return Figure(m.sum / float64(m.count)) }
