package main

import (
	"fmt"
	"os"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/vuhara/swarmnet/internal/compute/executor"
	"github.com/vuhara/swarmnet/internal/testbed/live/launcher"
)

// launcherFlags are the flags that bench and up share.
type launcherFlags struct {
	*scenarioFlags
	config             launcher.Config
	compute, startTime string
}

func addLauncherFlags(command *cobra.Command) *launcherFlags {
	f, flags := &launcherFlags{scenarioFlags: addScenarioFlags(command)}, command.Flags()
	cluster := &f.config.Cluster
	flags.StringVar(&f.compute, "compute", string(executor.ModePaced), "paced: run the detector and hold the slot for the rest of the job's time; busy: use the CPU throughout; native: take only the time that the scan needs")
	flags.StringVar(&f.config.DataDirectory, "data-dir", "", "directory for the nodes' disks, which are deleted after the run (default: the output directory)")
	flags.StringSliceVar(&cluster.Hosts, "hosts", nil, "names or addresses of all hosts of a multi-host run, in the same order on each")
	flags.IntVar(&cluster.Index, "host-index", 0, "zero-based index of this host in --hosts")
	flags.IntVar(&cluster.AirHostCount, "air-hosts", 0, "run only the channels of radio.wifi on this many hosts at the start of --hosts (default: all channels on the first host, beside its nodes)")
	flags.IntVar(&cluster.HandheldHostCount, "handheld-hosts", 0, "run the handhelds on this many hosts at the end of --hosts, and the drones on the others (default: both on all)")
	flags.StringVar(&f.startTime, "start-time", "", "when all hosts start their processes, in RFC 3339 or Unix seconds")
	flags.StringVar(&cluster.Secret, "secret", "", "text from which all hosts derive the same mission keys")
	flags.Uint16Var(&cluster.BasePort, "base-port", 0, fmt.Sprintf("first UDP port; one more per process follows (default: free ports, or %d with --hosts)", launcher.DefaultBasePort))
	return f
}

// getConfig loads the scenario at path and returns the configuration that the flags describe.
func (f *launcherFlags) getConfig(path string) (config launcher.Config, err error) {
	config = f.config
	config.Progress, config.ComputeMode = f.command.ErrOrStderr(), executor.Mode(f.compute)
	if f.compute == launcher.NativeModeName {
		config.ComputeMode = executor.ModeNative
	} else if config.ComputeMode != executor.ModePaced && config.ComputeMode != executor.ModeBusy {
		return config, fmt.Errorf("--compute %q: expected %s, %s or %s", f.compute, executor.ModePaced, executor.ModeBusy, launcher.NativeModeName)
	}
	if seconds, err := strconv.ParseInt(f.startTime, 10, 64); err == nil {
		config.Cluster.StartTime = time.Unix(seconds, 0)
	} else if startTime, err := time.Parse(time.RFC3339, f.startTime); err == nil || f.startTime == "" {
		config.Cluster.StartTime = startTime
	} else {
		return config, fmt.Errorf("--start-time %q: expected Unix seconds or a time such as 2030-01-31T12:00:00Z", f.startTime)
	}
	config.Scenario, err = f.loadScenario(path)
	if err != nil {
		return config, err
	}
	config.Executable, err = os.Executable()
	return config, err
}
