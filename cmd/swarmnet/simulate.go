package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/pprof"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/testbed/simulator"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/heap"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/overload"
)

// interruptTimeout is how long an interrupted simulation may take to write what it has.
const interruptTimeout = time.Second

// simulateOptions are the flags of the simulate command.
type simulateOptions struct {
	*scenarioFlags
	outputDirectory, profilePath               string
	seedCount                                  uint64
	workerCount                                int
	printsLog, printsCounters                  bool
	isOverload, isRecovery, hasWiFi, isUpgrade bool
}

func init() {
	command := &cobra.Command{
		Use:   "simulate [SCENARIO]",
		Short: "Run the swarm's code on virtual time: a scenario, or random fault trials",
		Long: `Simulate runs the production drone and handheld code in one process on virtual time. A run is
exactly repeatable from its seed.

With SCENARIO it offers that scenario's load and events and prints the report of bench.
Without it, it runs random fault trials on small swarms, one for each seed.
With --overload each trial measures a swarm's capacity, exceeds it, and checks goodput and recovery.
With --recovery each trial disturbs a loaded swarm on Wi-Fi, and checks that its latency returns.

It exits with status 1 if a promise is broken.`,
		Example: `  swarmnet simulate scenarios/crash.yaml --duration 30s
  swarmnet simulate --seeds 1000
  swarmnet simulate --seed 417 --log
  swarmnet simulate --wifi --seeds 100
  swarmnet simulate --overload --seeds 20`,
		Args: cobra.MaximumNArgs(1),
	}
	options, flags := &simulateOptions{scenarioFlags: addScenarioFlags(command)}, command.Flags()
	flags.Lookup("seed").Usage = "seed of the scenario (default: its own), or of the first trial"
	flags.StringVar(&options.outputDirectory, "out", "", "directory for a scenario's report.json, report.html, history and audit log")
	flags.Uint64Var(&options.seedCount, "seeds", 0, "number of trials (default 100, or 1 with --seed)")
	flags.IntVar(&options.workerCount, "workers", min(4, runtime.GOMAXPROCS(0)), "number of cores to use; it does not affect the outcome")
	flags.BoolVar(&options.isOverload, "overload", false, "run overload trials instead of fault trials")
	flags.BoolVar(&options.hasWiFi, "wifi", false, "run the fault trials on the Wi-Fi model")
	flags.BoolVar(&options.isUpgrade, "upgrade", false, "run the fault trials during a rolling upgrade to a release with other formats")
	flags.BoolVar(&options.isRecovery, "recovery", false, "run recovery trials instead of fault trials")
	command.MarkFlagsMutuallyExclusive("overload", "recovery", "wifi")
	command.MarkFlagsMutuallyExclusive("overload", "recovery", "upgrade")
	flags.BoolVar(&options.printsLog, "log", false, "print every fault, client event and audit record of one fault trial, or the scenario of one overload or recovery trial")
	flags.BoolVar(&options.printsCounters, "counters", false, "print the sum of the nodes' counters")
	flags.StringVar(&options.profilePath, "cpu-profile", "", "file for a pprof CPU profile")
	command.RunE = func(_ *cobra.Command, arguments []string) error { return options.runCommand(arguments) }
	rootCommand.AddCommand(command)
}

func (o *simulateOptions) runCommand(arguments []string) (err error) {
	if err := o.validate(len(arguments) == 1); err != nil {
		return err
	}
	runtime.GOMAXPROCS(o.workerCount)
	// Generating a large swarm, or one simulated second of it, can take minutes between two checks of the context.
	defer context.AfterFunc(o.command.Context(), func() {
		time.Sleep(interruptTimeout)
		o.command.PrintErrln("swarmnet: simulation interrupted")
		os.Exit(1)
	})()
	if o.profilePath != "" {
		file, createErr := os.Create(o.profilePath)
		if createErr != nil {
			return createErr
		}
		if err := pprof.StartCPUProfile(file); err != nil {
			return errors.Join(err, file.Close())
		}
		defer func() {
			pprof.StopCPUProfile()
			err = errors.Join(err, file.Close())
		}()
	}
	if len(arguments) == 1 {
		return o.runScenario(arguments[0])
	}
	return o.runTrials()
}

func (o *simulateOptions) validate(hasScenario bool) error {
	excluded, cause := []string{"out", "duration", "job-rate", "message-rate", "set"}, "needs a SCENARIO argument"
	if hasScenario {
		excluded, cause = []string{"seeds", "log", "overload", "recovery", "wifi", "upgrade"}, "applies to random trials, which take no SCENARIO argument"
	}
	for _, name := range excluded {
		if o.command.Flags().Changed(name) {
			return fmt.Errorf("--%s %s", name, cause)
		}
	}
	switch {
	case o.workerCount < 1:
		return fmt.Errorf("--workers is %d: expected at least 1", o.workerCount)
	case o.seedCount == 0 && o.command.Flags().Changed("seeds"):
		return errors.New("--seeds is 0: expected at least 1")
	case o.printsLog && o.seedCount > 1:
		return fmt.Errorf("--log shows one trial, but --seeds is %d", o.seedCount)
	}
	return nil
}

func (o *simulateOptions) runScenario(path string) error {
	loaded, err := o.loadScenario(path)
	if err != nil {
		return err
	}
	const heapBytesPerDrone, maxHugePageBytes = 16 << 20, min(16<<30, math.MaxInt/4)
	heap.UseHugePages(min(loaded.GetDroneCount(), maxHugePageBytes/heapBytesPerDrone) * heapBytesPerDrone)
	start, reportedAt := time.Now(), time.Now()
	result, err := simulator.RunScenario(o.command.Context(), simulator.Config{Scenario: loaded, WorkerCount: o.workerCount}, o.outputDirectory, func(now time.Duration) {
		heap.LimitGarbage()
		if time.Since(reportedAt) > 10*time.Second {
			reportedAt = time.Now()
			o.command.PrintErrf("simulated %v in %v\n", now.Round(time.Second), time.Since(start).Round(time.Second))
		}
	})
	if err != nil {
		return err
	}
	if err := errors.Join(result.WriteSummary(o.command.OutOrStdout()), o.writeCounters(result.Counters)); err != nil {
		return err
	}
	if len(result.Violations) > 0 {
		return fmt.Errorf("%d violations", result.ViolationCount)
	}
	return nil
}

func (o *simulateOptions) runTrials() error {
	output, start := bufio.NewWriter(o.command.OutOrStdout()), time.Now()
	var runCount, failureCount int
	counters := mesh.Counters{}
	runTrial, replayFlags := simulator.RunTrial, []string(nil)
	debug.SetGCPercent(800) // The live heap of a fault trial is tiny.
	if o.hasWiFi {
		runTrial, replayFlags = simulator.RunWiFiTrial, []string{"--wifi"}
	}
	if o.isUpgrade {
		replayFlags = append(replayFlags, "--upgrade")
		runTrial = func(seed uint64, log io.Writer) simulator.TrialResult {
			return simulator.RunUpgradeTrial(seed, log, o.hasWiFi)
		}
	}
	if o.isOverload || o.isRecovery {
		debug.SetGCPercent(200)
		runLoadTrial := overload.RunTrial
		if replayFlags = []string{"--overload"}; o.isRecovery {
			runLoadTrial, replayFlags = overload.RunRecoveryTrial, []string{"--recovery"}
		}
		runTrial = func(seed uint64, log io.Writer) simulator.TrialResult {
			return runLoadTrial(o.command.Context(), seed, log)
		}
	}
	observe := func(result simulator.TrialResult) {
		counters.Add(result.Counters)
		runCount++
		if len(result.Violations) > 0 {
			failureCount++
			_, _ = fmt.Fprintln(output, result.FormatFailure(replayFlags...)) // The last Flush returns any write error.
			_ = output.Flush()
		}
		if runCount%5000 == 0 {
			o.command.PrintErrf("%d seeds, %d failed, in %v\n", runCount, failureCount, time.Since(start).Round(time.Second))
		}
	}
	switch ctx := o.command.Context(); {
	case o.printsLog && (o.isOverload || o.isRecovery): // The output is a scenario file.
		result := runTrial(o.seed, output)
		if err := output.Flush(); err != nil || len(result.Violations) == 0 {
			return err
		}
		return errors.New(result.FormatFailure(replayFlags...))
	case o.printsLog:
		observe(runTrial(o.seed, output))
	case o.seedCount == 0 && !o.command.Flags().Changed("seed"):
		simulator.RunTrials(ctx, 0, 100, o.workerCount, runTrial, observe)
	default:
		simulator.RunTrials(ctx, o.seed, max(o.seedCount, 1), o.workerCount, runTrial, observe)
	}
	_, _ = fmt.Fprintf(output, "%d seeds, %d failed: %d simulated seconds, %d jobs succeeded, %d messages acknowledged, in %v\n", runCount, failureCount,
		counters["trial_simulated_seconds"], counters["trial_jobs_succeeded"], counters["trial_messages_acknowledged"], time.Since(start).Round(time.Millisecond))
	if err := errors.Join(output.Flush(), o.writeCounters(counters), o.command.Context().Err()); err != nil || failureCount == 0 {
		return err
	}
	return fmt.Errorf("%d of %d seeds broke a promise", failureCount, runCount)
}

func (o *simulateOptions) writeCounters(counters mesh.Counters) error {
	if !o.printsCounters {
		return nil
	}
	for _, name := range slices.Sorted(maps.Keys(counters)) {
		if _, err := fmt.Fprintf(o.command.OutOrStdout(), "%-40s %d\n", name, counters[name]); err != nil {
			return err
		}
	}
	return nil
}
