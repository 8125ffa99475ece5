package main

import (
	"context"
	"os"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/vuhara/swarmnet/internal/field"
	"github.com/vuhara/swarmnet/internal/node/host"
	"github.com/vuhara/swarmnet/internal/ui/monitor"
)

func init() {
	addFieldCommand(&cobra.Command{
		Use: "drone --config FILE", Short: "Run a drone on real network interfaces",
		Long: "Drone runs until SIGTERM or Ctrl-C, and then hands its stored copies over to other drones, for 10 s at most.\n" +
			"It exits with 1 if copies remain. Keep its data directory in that case.",
	}, "/etc/swarmnet/drone.yaml", func(ctx context.Context, path string) error {
		config, err := field.LoadDroneConfig(path)
		if err != nil {
			return err
		}
		host.TuneRuntime(1) // scans run in a child process
		return field.RunDrone(ctx, config, monitor.NewLogger(os.Stderr, config.LogLevel))
	})
	addFieldCommand(&cobra.Command{
		Use: "handhelds --config FILE", Aliases: []string{"handheld"}, Short: "Run a handheld or a command post on real network interfaces",
	}, "/etc/swarmnet/handheld.yaml", func(ctx context.Context, path string) error {
		config, err := field.LoadHandheldConfig(path)
		if err != nil {
			return err
		}
		host.TuneRuntime(max(2, runtime.GOMAXPROCS(0))) // for HTTP clients and the preparation of images
		return field.RunHandheld(ctx, config, monitor.NewLogger(os.Stderr, config.LogLevel))
	})
}

func addFieldCommand(command *cobra.Command, defaultPath string, run func(ctx context.Context, configPath string) error) {
	path := command.Flags().String("config", defaultPath, "YAML configuration `FILE`")
	command.Args = cobra.NoArgs
	command.RunE = func(command *cobra.Command, _ []string) error {
		return run(command.Context(), *path)
	}
	rootCommand.AddCommand(command)
}
