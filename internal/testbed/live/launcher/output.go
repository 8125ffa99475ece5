package launcher

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/vuhara/swarmnet/internal/testbed/evidence/history"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/report"
)

// The layout of an output directory, beside history, audit and the report.
const (
	logDirectory     = "logs"
	profileDirectory = "profiles"
	runDirectory     = "run" // its presence marks an output directory

	// In runDirectory:
	scenarioFileName   = "scenario.yaml"
	traceDirectoryName = "traces"
	hostDirectory      = "hosts"
	sampleDirectory    = "samples"
	linkFaultDirectory = "link-faults"
)

var outputEntries = []string{history.HistoryDirectory, history.AuditDirectory, logDirectory, profileDirectory, "report.json", "report.html", runDirectory}

func (l *launcher) getHostFile(directory, extension string) string {
	return filepath.Join(l.OutputDirectory, runDirectory, directory, fmt.Sprintf("host-%04d.%s", l.Cluster.Index, extension))
}

// openOutput creates the output and work directories. It replaces the output of an earlier run, and
// continues that of the run which this host rejoins.
func (l *launcher) openOutput() error {
	l.workDirectory = filepath.Join(cmp.Or(l.DataDirectory, l.OutputDirectory), fmt.Sprintf("swarmnet-work-%d", l.Cluster.Index))
	if l.DataDirectory != "" && !l.Cluster.isMultiHost() {
		l.workDirectory += fmt.Sprintf("-%d", os.Getpid()) // several runs may share DataDirectory
	}
	earlier, err := readHostRecord(l.getHostFile(hostDirectory, "json"))
	if l.isRejoining && err == nil && earlier.StartTime.Equal(l.Cluster.StartTime) {
		l.record = earlier
	} else if err := errors.Join(clearOutput(l.OutputDirectory), os.RemoveAll(l.workDirectory)); err != nil {
		return err
	}
	for _, directory := range []string{logDirectory, filepath.Join(runDirectory, hostDirectory)} {
		if err := os.MkdirAll(filepath.Join(l.OutputDirectory, directory), 0o755); err != nil {
			return err
		}
	}
	l.closers = append(l.closers, func() error { return os.RemoveAll(l.workDirectory) }, l.saveRecord)
	for path, target := range map[string]**history.Writer{
		filepath.Join(l.OutputDirectory, history.HistoryDirectory, fmt.Sprintf("faults-%04d.jsonl", l.Cluster.Index)): &l.faultLog,
		l.getHostFile(linkFaultDirectory, "jsonl"): &l.linkFaultLog,
		l.getHostFile(sampleDirectory, "jsonl"):    &l.sampleLog,
	} {
		*target, err = history.OpenWriter(path)
		if err != nil {
			return err
		}
		l.closers = append(l.closers, (*target).Close)
	}
	return nil
}

// clearOutput deletes the output of an earlier run. It refuses to delete files that no run wrote.
func clearOutput(directory string) error {
	_, err := os.Stat(filepath.Join(directory, runDirectory, hostDirectory))
	isEarlierOutput := err == nil
	for _, name := range outputEntries {
		path := filepath.Join(directory, name)
		if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return err
		}
		if !isEarlierOutput {
			return fmt.Errorf("%s exists and is not the output of an earlier run; choose another output directory", path)
		}
		if err := os.RemoveAll(path); err != nil {
			return err
		}
	}
	return nil
}

// appendRecord writes value through to the kernel. A write error surfaces when the log is closed.
func appendRecord(log *history.Writer, value any) {
	log.Append(value)
	_ = log.Flush()
}

func (l *launcher) saveRecord() error {
	content, err := json.MarshalIndent(l.record, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(l.getHostFile(hostDirectory, "json"), content, 0o644)
}

func readHostRecord(path string) (record report.HostRecord, err error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return record, err
	}
	if err := json.Unmarshal(content, &record); err != nil {
		return record, fmt.Errorf("%s: %w", path, err)
	}
	return record, nil
}
