package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/compute/executor"
	"github.com/vuhara/swarmnet/internal/mission/tiles"
	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/testbed/live/launcher"
	"github.com/vuhara/swarmnet/internal/testbed/live/process"
	"github.com/vuhara/swarmnet/internal/testbed/model/synthetic"
	"github.com/vuhara/swarmnet/internal/ui/cli"
	"github.com/vuhara/swarmnet/internal/ui/tak"
)

func init() {
	command := &cobra.Command{
		Use:   "up [SCENARIO]",
		Short: "Start a swarm on emulated radios and serve its handhelds' API until Ctrl-C",
		Long: `Up starts one process per drone and per 50 handhelds, scans a sample image, and prints the address of
the API and commands to try. SCENARIO is a file or the name of a built-in scenario; the default, demo,
fits a 2-core laptop. The swarm's keys and disks are temporary and are deleted when it stops.`,
		Args: cobra.MaximumNArgs(1),
	}
	flags := addLauncherFlags(command)
	var options process.Interactive
	command.Flags().BoolVar(&options.HasLoad, "load", false, "also offer the scenario's jobs and messages, without end")
	command.Flags().BoolVar(&options.HasTAK, "tak", false, "serve a TAK gateway on loopback for each of the first two handhelds")
	command.Flags().IntVar(&options.ScanCoreCount, "scan-cores", executor.CountSpareCores(), "number of cores on which the handhelds scan images themselves")
	mapPaths := command.Flags().StringArray("map", nil, "MBTiles `FILE` that the pages show as their map; may be repeated")
	takProtocol := tak.ProtocolTLS
	command.Flags().Func("tak-protocol", "`protocol` of the TAK gateways: tls (the default), or tcp without authentication", func(name string) error {
		return takProtocol.UnmarshalText([]byte(name))
	})
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if options.ScanCoreCount < 0 || options.ScanCoreCount > job.MaxCoreCount {
			return cli.WrapUsageError(command, fmt.Errorf("--scan-cores is %d, expected 0 to %d", options.ScanCoreCount, job.MaxCoreCount))
		}
		config, err := flags.getConfig(append(arguments, "demo")[0])
		if err != nil {
			return err
		}
		config.OutputDirectory, err = os.MkdirTemp("", "swarmnet-up-")
		if err != nil {
			return err
		}
		options.MapDirectory = filepath.Join(config.OutputDirectory, tiles.DirectoryName)
		if err := addMaps(command, options.MapDirectory, config.Scenario.Origin, *mapPaths); err != nil {
			return errors.Join(err, os.RemoveAll(config.OutputDirectory))
		}
		if takProtocol == tak.ProtocolTLS {
			options.TAKDirectory = config.OutputDirectory
		}
		err = launcher.Up(command.Context(), config, options, func(ctx context.Context, endpoints []launcher.Endpoint) error {
			return serveUser(ctx, command, endpoints, config.OutputDirectory, takProtocol)
		})
		if err != nil && command.Context().Err() == nil {
			return fmt.Errorf("%w; the logs are in %s", err, config.OutputDirectory)
		}
		return os.RemoveAll(config.OutputDirectory)
	}
	rootCommand.AddCommand(command)
}

// serveUser publishes the endpoints to the client commands until ctx ends.
func serveUser(ctx context.Context, command *cobra.Command, endpoints []launcher.Endpoint, directory string, takProtocol tak.Protocol) error {
	printf := func(format string, arguments ...any) { _, _ = fmt.Fprintf(command.OutOrStdout(), format, arguments...) }
	if len(endpoints) == 0 {
		printf("The drones of this host are up. Press Ctrl-C to stop them.\n")
		return nil
	}
	var profile client.Profile
	for _, endpoint := range endpoints {
		profile.Endpoints = append(profile.Endpoints, client.Endpoint{URL: endpoint.URL, Token: endpoint.Token})
	}
	removeProfile, err := client.SaveProfile(profile)
	if err != nil {
		return err
	}
	defer removeProfile()

	const sampleBytes = 400_000
	sample, samplePath := synthetic.Generate(1, sampleBytes), filepath.Join(directory, "sample.tif")
	if err := os.WriteFile(samplePath, sample, 0o644); err != nil {
		return err
	}
	first, last := endpoints[0], endpoints[len(endpoints)-1]
	scanned, err := client.New(profile.Endpoints[0]).GetHandheld(client.DefaultHandheld).RunJob(ctx, client.JobRequest{Input: sample, Kind: executor.KindHotspot, Name: filepath.Base(samplePath)})
	if err != nil {
		return fmt.Errorf("scan the sample image: %w", err)
	}
	printf("\nThe swarm is up. Handheld %s submitted a sample thermal image:\n  %s\n", first.Handhelds[0], scanned.Explanation)
	scan, _ := scanned.GetScan()
	for _, box := range scan.Detections {
		printf("  survivor at x %.0f to %.0f, y %.0f to %.0f, confidence %.2f\n", box.XMin, box.XMax, box.YMin, box.YMax, box.Confidence)
	}

	printf("\nAPI           %s (token %s)\nRescuer page  %s/#token=%[2]s\n", first.URL, first.Token, first.URL)
	if index := slices.IndexFunc(endpoints, func(endpoint launcher.Endpoint) bool { return endpoint.HasCommandPost }); index >= 0 {
		printf("Command post  %s/console/#token=%s\n", endpoints[index].URL, first.Token)
	}
	for _, endpoint := range endpoints {
		for index, address := range endpoint.TAKAddresses {
			printf("TAK gateway   %s (%s, as %s)\n", address, strings.ToUpper(string(takProtocol)), endpoint.Handhelds[index])
			if takProtocol == tak.ProtocolTLS {
				printf("  import      %s\n", tak.GetDataPackagePattern(directory, endpoint.Handhelds[index]))
			}
		}
	}
	recipient := last.Handhelds[len(last.Handhelds)-1]
	printf(`
Try, in another terminal:
  %[1]s status
  %[1]s submit --kind %[2]s %[3]s
  %[1]s send %[4]s "Two survivors at the school"
  %[1]s inbox --as %[4]s

Press Ctrl-C to stop the swarm.
`, os.Args[0], executor.KindHotspot, samplePath, recipient)
	<-ctx.Done()
	return nil
}
