package report

import (
	"fmt"
	"slices"

	"github.com/vuhara/swarmnet/internal/testbed/evidence/history"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
)

// SettlingTime is how long the swarm may take to adapt to a change of the job rate.
const SettlingTime scenario.Seconds = 3

// Window holds the figures of the jobs and messages that were scheduled in an interval of the load.
type Window struct {
	FromS          scenario.Seconds `json:"from_s"`
	ToS            scenario.Seconds `json:"to_s"`
	Offered        int              `json:"offered"`
	OnTime         int              `json:"on_time"`
	OnTimePerS     Figure           `json:"on_time_per_s"`
	OnTimeFraction Figure           `json:"on_time_fraction"`
	MessageP99MS   Figure           `json:"message_p99_ms"`
}

// Phase is an interval in which jobs.phases gives a constant rate.
type Phase struct {
	Window
	// Settled is the phase without its first SettlingTime, or nil if nothing remains.
	Settled *Window `json:"settled,omitempty"`
}

func (b *builder) summarizePhases() (phases []Phase) {
	bounds := []scenario.Seconds{0, b.scenario.DurationS}
	for _, phase := range b.scenario.Jobs.Phases {
		bounds = append(bounds, min(phase.FromS, b.scenario.DurationS), min(phase.ToS, b.scenario.DurationS))
	}
	slices.Sort(bounds)
	bounds = slices.Compact(bounds)
	for index, toS := range bounds[1:] {
		phase := Phase{Window: b.summarizeWindow(bounds[index], toS)}
		if settledS := phase.FromS + SettlingTime; settledS < toS {
			phase.Settled = new(b.summarizeWindow(settledS, toS))
		}
		phases = append(phases, phase)
	}
	return phases
}

func (b *builder) summarizeWindow(fromS, toS scenario.Seconds) Window {
	window := Window{FromS: fromS, ToS: toS}
	from, to := history.ToMicros(fromS.Duration()), history.ToMicros(toS.Duration())
	for _, record := range b.jobs {
		if at := record.Submitted.Time; at >= from && at < to {
			window.Offered++
			if isOnTime(record) {
				window.OnTime++
			}
		}
	}
	var latencies distribution
	b.visitMessages(func(sent *history.Message, latency history.Micros) {
		if sent.SubmittedAt >= from && sent.SubmittedAt < to {
			latencies = append(latencies, latency)
		}
	})
	window.OnTimePerS, window.OnTimeFraction = Figure(window.OnTime)/Figure(toS-fromS), getFraction(window.OnTime, window.Offered)
	window.MessageP99MS = latencies.getPercentileMS(0.99)
	return window
}

// String formats the figures of w.
func (w Window) String() string {
	return fmt.Sprintf("%g-%g s: %v jobs/s on time (%s), message p99 %v ms", w.FromS, w.ToS, w.OnTimePerS, w.OnTimeFraction.FormatPercent(), w.MessageP99MS)
}

// String formats the figures of p.
func (p Phase) String() string {
	if p.Settled == nil {
		return p.Window.String()
	}
	return p.Window.String() + "; " + p.Settled.String()
}
