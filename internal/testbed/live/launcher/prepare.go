package launcher

import (
	"bytes"
	"cmp"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/node/assembly"
	"github.com/vuhara/swarmnet/internal/testbed/model/trace"
	"github.com/vuhara/swarmnet/internal/testbed/model/workload"
)

// prepareRun creates everything that the processes read, and fixes the start time.
func (l *launcher) prepareRun(ctx context.Context) (err error) {
	if err := errors.Join(l.Scenario.DecodeTuning(&assembly.Tuning{}), l.Cluster.validate()); err != nil {
		return err
	}
	l.notifications, l.eventState = make(chan notification, 4096), newEventState(l.Scenario)
	l.record.Index, l.record.HostCount, l.record.StartTime = l.Cluster.Index, max(1, len(l.Cluster.Hosts)), l.Cluster.StartTime
	l.record.Cores, l.record.ComputeMode = runtime.NumCPU(), cmp.Or(string(l.ComputeMode), NativeModeName)
	l.isRejoining = l.Cluster.isMultiHost() && time.Since(l.Cluster.StartTime) > l.getMinWarmUp()
	if l.Cluster.isMultiHost() && l.spec.Interactive == nil && time.Since(l.Cluster.StartTime) > l.getMinWarmUp()+l.Scenario.DurationS.Duration()+l.DrainLimit {
		return fmt.Errorf("--start-time %s is in the past, and that run has ended", l.Cluster.StartTime.Format(time.RFC3339))
	}
	if err := l.placeProcesses(ctx); err != nil {
		return err
	}
	if err := l.openOutput(); err != nil {
		return err
	}
	if err := l.writeInputs(ctx); err != nil {
		return err
	}
	now := time.Now()
	if l.Cluster.isMultiHost() {
		l.synchronizeClock(ctx)
	} else {
		l.record.StartTime = now
	}
	l.spec.StartTime, l.spec.ComputeMode = l.record.StartTime.Add(-l.record.ClockOffset.Duration()).Round(0), l.ComputeMode
	l.origin = now.Add(l.spec.StartTime.Sub(now))
	if wait := -l.getTraceTime(); wait > 0 {
		l.printf("waiting %.0f s for the start time", wait.Seconds())
	}
	return nil
}

// writeInputs writes the scenario, the traces, the mission keys and the reference results. It writes
// them again when the host rejoins, because a power loss may have damaged them.
func (l *launcher) writeInputs(ctx context.Context) (err error) {
	inputDirectory := filepath.Join(l.workDirectory, "inputs")
	if err := errors.Join(os.RemoveAll(inputDirectory), os.MkdirAll(inputDirectory, 0o700)); err != nil {
		return err
	}
	l.spec.ScenarioFile = filepath.Join(l.OutputDirectory, runDirectory, scenarioFileName)
	l.spec.MissionDirectory, l.spec.TraceDirectory = filepath.Join(inputDirectory, "mission"), filepath.Join(inputDirectory, traceDirectoryName)
	if l.Cluster.Index == 0 {
		l.spec.TraceDirectory = filepath.Join(l.OutputDirectory, runDirectory, traceDirectoryName)
	}
	l.printf("generating traces for %d drones and %d handhelds", l.Scenario.GetDroneCount(), l.Scenario.GetHandheldCount())
	l.trace, err = trace.Generate(l.Scenario)
	if err != nil {
		return err
	}
	if l.trace.Warning != "" && l.Cluster.Index == 0 {
		l.addWarning("%s", l.trace.Warning)
	}
	mission, err := l.Cluster.createMission(workload.ListDevices(l.Scenario, l.trace.GetPosition))
	if err != nil {
		return err
	}
	if err := errors.Join(l.Scenario.Save(l.spec.ScenarioFile), l.trace.Save(l.spec.TraceDirectory), mission.Save(l.spec.MissionDirectory)); err != nil {
		return err
	}
	if len(l.Scenario.Jobs.Images) == 0 || !slices.ContainsFunc(l.children, func(c *child) bool { return c.First.IsHandheld() }) {
		return nil
	}
	l.printf("scanning jobs.images for the reference results")
	images, err := workload.ScanImages(ctx, l.Scenario)
	if err != nil {
		return err
	}
	var encoded bytes.Buffer
	l.spec.ImagesFile = filepath.Join(inputDirectory, "images.gob")
	return errors.Join(gob.NewEncoder(&encoded).Encode(images), os.WriteFile(l.spec.ImagesFile, encoded.Bytes(), 0o600))
}
