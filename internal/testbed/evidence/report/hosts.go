package report

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/checker"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/history"
	"github.com/vuhara/swarmnet/internal/testbed/live/emulator"
)

// maxEmulatorLagMS is the lag above which the host was too slow for the run's latencies to be valid.
const maxEmulatorLagMS = 20

type incarnation struct {
	node      mesh.NodeID
	startedAt history.Micros
}

// Host holds the figures of the machines.
type Host struct {
	Cores            int    `json:"cores"`
	CPUSeconds       Figure `json:"cpu_seconds"`
	MaxDroneRSSMB    Figure `json:"max_drone_rss_mb"`
	EmulatorLagP99MS Figure `json:"emulator_lag_p99_ms"`
	ComputeMode      string `json:"compute_mode"`
	Machines         int    `json:"machines"`
	// The mean CPU use during the load: of one drone, and of all handheld processes together.
	CoresPerDrone  Figure `json:"cores_per_drone"`
	HandheldCores  Figure `json:"handheld_cores"`
	MeanDroneRSSMB Figure `json:"mean_drone_rss_mb"`
	SocketDrops    uint64 `json:"socket_drops"`
	// MaxClockOffsetMS is the largest measured offset from the first host's clock. MaxClockErrorMS bounds
	// the error of any host's times after the correction of its offset.
	MaxClockOffsetMS Figure `json:"max_clock_offset_ms"`
	MaxClockErrorMS  Figure `json:"max_clock_error_ms"`
	// ProcessLags holds the processes with the most lag first. One slow process shows at its head, and a slow
	// host or air process throughout.
	ProcessLags []ProcessLag `json:"process_lags,omitempty"`
}

// ProcessLag is the emulator's lag during the load in one process, which is named by its first node.
type ProcessLag struct {
	Node  mesh.NodeID `json:"node"`
	P99MS Figure      `json:"p99_ms"`
}

func (b *builder) summarizeHosts(report *Report) {
	host := &report.Host
	isCounted := map[string]bool{}
	for _, record := range b.Hosts {
		if !isCounted[record.Address] {
			isCounted[record.Address], host.Machines, host.Cores = true, host.Machines+1, host.Cores+record.Cores
		}
		host.CPUSeconds, host.ComputeMode = host.CPUSeconds+Figure(record.CPUSeconds), record.ComputeMode
		host.MaxClockOffsetMS = max(host.MaxClockOffsetMS, toMS(max(record.ClockOffset, -record.ClockOffset)))
		host.MaxClockErrorMS = max(host.MaxClockErrorMS, toMS(record.ClockError))
		report.Warnings = append(report.Warnings, record.Warnings...)
		for _, detail := range record.Errors {
			report.Violations = append(report.Violations, checker.Violation{Promise: checker.Evidence, Detail: detail})
		}
	}
	b.summarizeUsage(host)
	b.summarizeTotals(report)
	if host.EmulatorLagP99MS > maxEmulatorLagMS {
		report.Warnings = slices.Insert(report.Warnings, 0, fmt.Sprintf("the host was too slow: emulator_lag_p99_ms is %.1f, above the limit of %d; it is %v in the median process and %v in that of %v",
			host.EmulatorLagP99MS, maxEmulatorLagMS, host.ProcessLags[len(host.ProcessLags)/2].P99MS, host.ProcessLags[0].P99MS, host.ProcessLags[0].Node))
	}
}

// visitUsage calls visit with each sample and with the cores that its process used since its previous one.
func (b *builder) visitUsage(visit func(sample Sample, cores float64)) {
	previous := map[incarnation]Sample{}
	for _, sample := range b.Samples {
		key := incarnation{sample.Node, sample.StartedAt}
		if last, exists := previous[key]; exists && sample.Time-last.Time >= history.Second/2 {
			visit(sample, (sample.CPUSeconds-last.CPUSeconds)/(sample.Time-last.Time).Duration().Seconds())
		}
		previous[key] = sample
	}
}

func (b *builder) summarizeUsage(host *Host) {
	var droneCores, droneRSS, handheldCores mean
	handheldProcesses := map[mesh.NodeID]bool{}
	b.visitUsage(func(sample Sample, cores float64) {
		switch {
		case sample.Time < 0 || sample.Time.Duration() > b.scenario.DurationS.Duration():
		case sample.Node.IsDrone():
			droneCores.add(cores)
			droneRSS.add(toMB(sample.RSSBytes))
		default:
			handheldCores.add(cores)
			handheldProcesses[sample.Node] = true
		}
	})
	host.CoresPerDrone, host.MeanDroneRSSMB, host.HandheldCores = droneCores.get(), droneRSS.get(), handheldCores.get()*Figure(len(handheldProcesses))
}

// summarizeTotals sums the latest counters and emulator statistics of each process.
func (b *builder) summarizeTotals(report *Report) {
	latest := map[incarnation]Sample{}
	for _, sample := range b.Samples {
		if sample.Emulator != nil {
			latest[incarnation{sample.Node, sample.StartedAt}] = sample
		}
		if sample.Node.IsDrone() {
			report.Host.MaxDroneRSSMB = max(report.Host.MaxDroneRSSMB, Figure(toMB(sample.PeakRSSBytes)))
		}
	}
	report.Counters = mesh.Counters{}
	var total emulator.Statistics
	var droneControlBytes, droneSeconds float64
	for _, sample := range latest {
		total.Merge(*sample.Emulator)
		report.Counters.Add(sample.Counters)
		if sample.Node.IsDrone() {
			droneControlBytes += float64(sample.Emulator.ControlBytes)
			droneSeconds += (sample.Time - sample.StartedAt).Duration().Seconds()
		}
	}
	report.Links.Traffic, report.Links.MaxControlFraction = total.Statistics, Figure(total.MaxControlFraction)
	report.Links.ControlBytesPerDroneS = Figure(droneControlBytes / droneSeconds)
	report.Host.SocketDrops = total.SocketDrops
	report.Host.EmulatorLagP99MS = toMS(history.ToMicros(max(total.Lag.GetPercentile(0.99), b.summarizeLoadLag(&report.Host).GetPercentile(0.99))))
}

// summarizeLoadLag returns the lag up to each process's first totals after the load, without the packets of an idle drain.
// It also sets host.ProcessLags.
func (b *builder) summarizeLoadLag(host *Host) *emulator.LagHistogram {
	atLoadEnd := map[incarnation]Sample{}
	for _, sample := range b.Samples {
		if key := (incarnation{sample.Node, sample.StartedAt}); sample.Emulator != nil && atLoadEnd[key].Time.Duration() < b.scenario.DurationS.Duration() {
			atLoadEnd[key] = sample
		}
	}
	var lag emulator.LagHistogram
	for _, sample := range atLoadEnd {
		lag.Merge(sample.Emulator.Lag)
		host.ProcessLags = append(host.ProcessLags, ProcessLag{sample.Node, toMS(history.ToMicros(sample.Emulator.Lag.GetPercentile(0.99)))})
	}
	slices.SortFunc(host.ProcessLags, func(a, b ProcessLag) int { return cmp.Or(cmp.Compare(b.P99MS, a.P99MS), cmp.Compare(a.Node, b.Node)) })
	return &lag
}
