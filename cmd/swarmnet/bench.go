package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/testbed/live/launcher"
)

func init() {
	command := &cobra.Command{
		Use:   "bench SCENARIO --out DIR",
		Short: "Run a scenario as real processes, check the promises and write a report",
		Long: `Bench starts one process per drone and per 50 handhelds, offers the scenario's load, applies its
events, drains, checks the history and writes DIR/report.json and DIR/report.html. It exits with 1 if
a promise is broken. SCENARIO is a file, or the name of a built-in scenario such as demo or peak.`,
		Example: "  swarmnet bench demo --out runs/demo\n  swarmnet bench scenarios/peak.yaml --out runs/peak --seed 7 --duration 30s",
		Args:    cobra.ExactArgs(1),
	}
	flags := addLauncherFlags(command)
	command.Flags().StringVar(&flags.config.OutputDirectory, "out", "", "output directory; the output of an earlier run in it is replaced")
	command.Flags().DurationVar(&flags.config.DrainLimit, "drain", 0, "longest wait for open jobs and messages after the load (default: the scenario's drain_s)")
	profiledNodes := command.Flags().StringSlice("cpu-profile", nil, "nodes, such as d7,h0, whose processes write a CPU profile to DIR/profiles")
	cobra.CheckErr(command.MarkFlagRequired("out"))
	command.RunE = func(command *cobra.Command, arguments []string) error {
		config, err := flags.getConfig(arguments[0])
		if err != nil {
			return err
		}
		if !command.Flags().Changed("drain") {
			config.DrainLimit = config.Scenario.DrainS.Duration()
		}
		if config.OutputDirectory == "" || config.DrainLimit < 0 {
			return fmt.Errorf("--out %q must name a directory, and --drain %v must not be negative", config.OutputDirectory, config.DrainLimit)
		}
		for _, name := range *profiledNodes {
			id, err := mesh.ParseNodeID(name)
			if err != nil {
				return fmt.Errorf("--cpu-profile: %w", err)
			}
			config.ProfiledNodes = append(config.ProfiledNodes, id)
		}
		if err := launcher.Bench(command.Context(), config); err != nil {
			return err
		}
		if len(config.Cluster.Hosts) > 1 {
			command.PrintErrln("this host has finished; collect the output directories of all hosts and pass them to swarmnet check")
			return nil
		}
		return checkRun(command, []string{config.OutputDirectory})
	}
	rootCommand.AddCommand(command)
}
