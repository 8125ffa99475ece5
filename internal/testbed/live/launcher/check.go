package launcher

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/node/assembly"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/checker"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/history"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/report"
	"github.com/vuhara/swarmnet/internal/testbed/model/channel"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
	"github.com/vuhara/swarmnet/internal/testbed/model/trace"
	"github.com/vuhara/swarmnet/internal/testbed/model/workload"
)

// sameHostClockTolerance covers the error with which two processes convert the start time to their
// monotonic clocks.
const sameHostClockTolerance = history.Second / 1000

// NativeModeName is the name of executor.ModeNative in flags and reports.
const NativeModeName = "native"

// Check merges the output directories of a run's hosts, checks the promises and computes the report.
// The files of several hosts may also have been copied into one directory.
func Check(directories []string) (*report.Report, error) {
	hosts, firstHostDirectory, err := readHosts(directories)
	if err != nil {
		return nil, err
	}
	input := report.Input{Index: history.NewIndex(), Hosts: hosts, LoadStart: hosts[0].LoadStart}
	input.Model, err = readModel(filepath.Join(firstHostDirectory, runDirectory))
	if err != nil {
		return nil, err
	}
	var runTuning assembly.Tuning
	if err := input.Model.Scenario.DecodeTuning(&runTuning); err != nil {
		return nil, err
	}
	// The history comes first, so that the index can file each audit record as it is read.
	if err := errors.Join(
		history.ReadDirectories(directories, history.HistoryDirectory, input.Index.Add),
		history.ReadDirectories(directories, history.AuditDirectory, input.Index.AddAudit),
		history.ReadDirectories(directories, filepath.Join(runDirectory, linkFaultDirectory), input.Model.Inject),
		history.ReadDirectories(directories, filepath.Join(runDirectory, sampleDirectory), func(sample report.Sample) { input.Samples = append(input.Samples, sample) }),
	); err != nil {
		return nil, err
	}
	input.Checker = getCheckerConfig(hosts)
	input.Checker.LeasesDisabled = runTuning.Job.DisableLeases
	if slices.ContainsFunc(hosts, func(host report.HostRecord) bool { return host.ComputeMode != NativeModeName }) {
		input.Checker.Paced = input.Model.Scenario
	}
	// The number of operations does not depend on positions.
	input.Checker.ScheduledCounts = workload.NewPlan(input.Model.Scenario, nil).CountOperations()
	return report.Build(input), nil
}

func getCheckerConfig(hosts []report.HostRecord) checker.Config {
	config := checker.Config{ClockTolerance: sameHostClockTolerance}
	auditLostUntil := map[mesh.NodeID]history.Micros{}
	for index := range hosts {
		host := &hosts[index]
		config.ClockTolerance = max(config.ClockTolerance, sameHostClockTolerance+2*host.ClockError)
		if !host.IsComplete {
			config.SafetyOnly = true
			host.Errors = append(host.Errors, fmt.Sprintf("host %d did not finish the run, so only safety was checked", host.Index))
		}
		for _, drone := range host.Drones {
			auditLostUntil[drone] = host.ReplacedAt
		}
	}
	config.IsAuditLost = func(drone mesh.NodeID, at history.Micros) bool { return auditLostUntil[drone] > max(0, at) }
	return config
}

// readHosts returns the records of all hosts of one run in index order, and the directory of the first.
func readHosts(directories []string) (hosts []report.HostRecord, firstHostDirectory string, err error) {
	for _, directory := range directories {
		recordDirectory := filepath.Join(directory, runDirectory, hostDirectory)
		names, _ := fs.Glob(os.DirFS(recordDirectory), "host-*.json")
		if len(names) == 0 {
			return nil, "", fmt.Errorf("%s is not the output directory of swarmnet bench: it has no %s", directory, filepath.Join(runDirectory, hostDirectory, "host-*.json"))
		}
		for _, name := range names {
			host, err := readHostRecord(filepath.Join(recordDirectory, name))
			if err != nil {
				return nil, "", err
			}
			hosts = append(hosts, host)
			if host.Index == 0 {
				firstHostDirectory = directory
			}
		}
	}
	slices.SortFunc(hosts, func(a, b report.HostRecord) int { return a.Index - b.Index })
	for index := range max(len(hosts), hosts[0].HostCount) {
		switch {
		case index < len(hosts) && !hosts[index].StartTime.Equal(hosts[0].StartTime):
			return nil, "", fmt.Errorf("the directories hold different runs, which started at %v and at %v", hosts[0].StartTime, hosts[index].StartTime)
		case index >= len(hosts) || hosts[index].Index > index:
			return nil, "", fmt.Errorf("the output of host %d of %d is missing", index, hosts[0].HostCount)
		case hosts[index].Index < index:
			return nil, "", fmt.Errorf("the output of host %d is given twice", hosts[index].Index)
		}
	}
	return hosts, firstHostDirectory, nil
}

func readModel(directory string) (*channel.Model, error) {
	s, err := scenario.Load(filepath.Join(directory, scenarioFileName))
	if err != nil {
		return nil, err
	}
	flightTrace, err := trace.Open(filepath.Join(directory, traceDirectoryName), nil)
	if err != nil {
		return nil, err
	}
	return channel.NewModel(s, flightTrace), nil
}
