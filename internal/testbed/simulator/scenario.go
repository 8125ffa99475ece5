package simulator

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/checker"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/history"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/report"
	"github.com/vuhara/swarmnet/internal/testbed/live/emulator"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
)

// computeMode is the report's name for the simulator's job execution.
const computeMode = "simulated"

// RunScenario offers the scenario's load and events, drains, and checks the promises, as the benchmark
// does. If outputDirectory is not empty, it receives the evidence and the report. reportProgress is
// called after every simulated second.
func RunScenario(ctx context.Context, config Config, outputDirectory string, reportProgress func(now time.Duration)) (result *report.Report, err error) {
	if outputDirectory != "" {
		closeEvidence, openErr := config.writeEvidenceTo(outputDirectory)
		if openErr != nil {
			return nil, openErr
		}
		defer func() { err = errors.Join(err, closeEvidence()) }()
	}
	swarm, err := NewSwarm(config)
	if err != nil {
		return nil, err
	}
	result, err = scenarioRun{swarm}.runScenario(ctx, func() { reportProgress(swarm.Now()) })
	if err != nil || outputDirectory == "" {
		return result, err
	}
	return result, result.WriteFiles(outputDirectory)
}

// writeEvidenceTo sets the observers of c to write to files in directory, which must hold no history.
func (c *Config) writeEvidenceTo(directory string) (closeFiles func() error, err error) {
	var writers []*history.Writer
	closeFiles = func() (err error) {
		for _, writer := range writers {
			err = errors.Join(err, writer.Close())
		}
		return err
	}
	for _, name := range []string{history.HistoryDirectory, history.AuditDirectory} {
		if _, err := os.Stat(filepath.Join(directory, name)); err == nil {
			return nil, errors.Join(fmt.Errorf("output directory %s already holds a run", directory), closeFiles())
		}
		writer, err := history.OpenWriter(filepath.Join(directory, name, "simulation.jsonl"))
		if err != nil {
			return nil, errors.Join(err, closeFiles())
		}
		writers = append(writers, writer)
	}
	lineCount := 0
	appendLine := func(writer *history.Writer, value any) {
		writer.Append(value)
		lineCount++
		if lineCount%1000 == 0 {
			_ = writer.Flush() // Close returns the first error.
		}
	}
	c.ObserveEvent = func(event history.Event) { appendLine(writers[0], event) }
	c.ObserveAudit = func(record history.AuditRecord) { appendLine(writers[1], record) }
	return closeFiles, nil
}

// scenarioRun drives a swarm through its scenario and samples it for the report.
type scenarioRun struct{ *Swarm }

func (s scenarioRun) runScenario(ctx context.Context, reportProgress func()) (*report.Report, error) {
	s.StartLoad()
	s.ScheduleEvents()
	if s.ObserveLoadStart != nil {
		s.ObserveLoadStart(s.Swarm)
	}
	var samples []report.Sample
	stopCounting := s.startCountingTraffic()
	for duration := s.Scenario.DurationS.Duration(); s.Now() < duration; reportProgress() {
		s.Run(min(time.Second, duration-s.Now()))
		samples = s.appendSamples(samples)
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
	}
	datagrams, loadCounters := stopCounting()
	if slices.ContainsFunc(s.Scenario.Events, func(event scenario.Event) bool { return event.Kind == scenario.EventPartition }) {
		s.Apply(scenario.Event{Kind: scenario.EventHeal})
	}
	for end := s.Now() + s.Scenario.DrainS.Duration(); s.Now() < end && !s.Settle(time.Second); reportProgress() {
		samples = s.appendSamples(samples)
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
	}
	host := report.HostRecord{HostCount: 1, Cores: min(s.WorkerCount, len(s.shards)), ComputeMode: computeMode, LoadStart: s.loadStart, IsComplete: true, Errors: s.errors, Air: s.GetAirStatistics()}
	for _, current := range s.machines {
		host.CPUSeconds += current.processor.usedTime.Seconds()
	}
	if warning := s.Model.Trace.Warning; warning != "" {
		host.Warnings = append(host.Warnings, warning)
	}
	return report.Build(report.Input{
		Index: s.Index, Model: s.Model, LoadStart: s.loadStart, Samples: s.appendFinalSamples(samples), Datagrams: datagrams, LoadCounters: loadCounters,
		Hosts: []report.HostRecord{host}, Checker: checker.Config{LeasesDisabled: s.tuning.Job.DisableLeases, Paced: s.Scenario, HasRandomOutputs: s.scans.hasRandomOutputs},
	}), nil
}

// startCountingTraffic returns a function that returns the datagrams and the growth of the counters until its call.
func (s scenarioRun) startCountingTraffic() (stopCounting func() (report.DatagramCounts, mesh.Counters)) {
	initialCounters := s.GetCounters()
	for _, current := range s.shards {
		current.datagrams = report.DatagramCounts{}
	}
	return func() (report.DatagramCounts, mesh.Counters) {
		datagrams, counters := report.DatagramCounts{}, s.GetCounters()
		for _, current := range s.shards {
			datagrams.Merge(current.datagrams)
			current.datagrams = nil
		}
		for name, count := range initialCounters {
			counters[name] -= count
		}
		return datagrams, counters
	}
}

func (s scenarioRun) newSample(id mesh.NodeID) report.Sample {
	return report.Sample{Node: id, StartedAt: history.ToMicros(-s.loadStart), Time: history.ToMicros(s.Now())}
}

// appendSamples adds the disk use of each live machine, and the copies of each live drone.
func (s scenarioRun) appendSamples(samples []report.Sample) []report.Sample {
	for _, current := range s.machines {
		if current.process.IsDead() {
			continue
		}
		first := current.nodes[0]
		sample := s.newSample(first.id)
		sample.DiskBytes, sample.StoredBytes = current.disk.GetSizeBytes(), current.log.GetUsedBytes()
		sample.CPUSeconds = current.processor.usedTime.Seconds()
		if first.drone != nil {
			sample.CopyCount = first.drone.GetSnapshot().CopyCount
		}
		samples = append(samples, sample)
	}
	return samples
}

// appendFinalSamples adds each node's traffic. The first one carries the counters of the whole swarm.
func (s scenarioRun) appendFinalSamples(samples []report.Sample) []report.Sample {
	counters := s.GetCounters()
	for _, current := range slices.Concat(s.drones, s.handhelds) {
		sample := s.newSample(current.id)
		sample.Emulator, sample.Counters, counters = &emulator.Statistics{Statistics: current.getTraffic()}, counters, nil
		samples = append(samples, sample)
	}
	return samples
}
