package main

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/field/provision"
	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/planner"
	"github.com/vuhara/swarmnet/internal/ui/cli"
)

type initOptions struct {
	directory                                   *string
	origin, deviceListPath, planDirectory       string
	droneCount, handheldCount, commandPostCount uint16
}

func init() {
	command := &cobra.Command{
		Use:   "init --plan DIRECTORY | --origin LATITUDE,LONGITUDE",
		Short: "Create a mission: its authority, its roster and a key for each device",
		Long: `Init creates a mission directory. It needs no network. Keep the directory on the operator's computer:
it holds the authority's key. "swarmnet export" writes the part that one device needs.`,
		Example: `  swarmnet init --plan plan --command-posts 1 --devices rescuers.csv
  swarmnet init --origin -6.16,35.75 --drones 12 --handhelds 40 --command-posts 1
  swarmnet init --origin -6.16,35.75 --drones 12 --devices rescuers.csv`,
		Args: cobra.NoArgs,
	}
	options, flags := &initOptions{directory: cli.AddMissionFlag(command)}, command.Flags()
	flags.StringVar(&options.origin, "origin", "", "`LATITUDE,LONGITUDE` of any point in the mission area, in decimal degrees")
	flags.StringVar(&options.planDirectory, "plan", "", "`DIRECTORY` that \"swarmnet plan\" wrote, which gives the origin, the channels and the default number of drones")
	command.MarkFlagsMutuallyExclusive("origin", "plan")
	flags.StringVar(&options.deviceListPath, "devices", "", "CSV `FILE` with the columns callsign, role and team")
	flags.Uint16Var(&options.droneCount, "drones", 0, "number of drones, besides those of --devices")
	flags.Uint16Var(&options.handheldCount, "handhelds", 0, "number of handhelds, besides those of --devices")
	flags.Uint16Var(&options.commandPostCount, "command-posts", 0, "number of command posts, besides those of --devices")
	command.RunE = func(command *cobra.Command, _ []string) error { return options.runCommand(command) }
	rootCommand.AddCommand(command)
}

func (o *initOptions) runCommand(command *cobra.Command) error {
	var plan planner.Summary
	var err error
	if o.planDirectory != "" {
		if plan, err = planner.ReadSummary(o.planDirectory); err != nil {
			return err
		}
	} else if plan.Origin, err = geo.ParseOrigin(o.origin); err != nil {
		return cli.WrapUsageError(command, fmt.Errorf("--origin: %w", err))
	}
	if entries, err := os.ReadDir(*o.directory); len(entries) > 0 {
		return fmt.Errorf("%s is not empty: select another directory with --mission, or add a device with swarmnet enroll", *o.directory)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	devices, err := o.listDevices(command.ErrOrStderr(), plan)
	if err != nil {
		return err
	}
	mission, err := identity.NewMission(devices)
	if err != nil {
		return err
	}
	mission.Roster.Origin = plan.Origin
	if err := mission.Save(*o.directory); err != nil {
		return err
	}
	if o.planDirectory != "" {
		if err := os.CopyFS(filepath.Join(*o.directory, provision.TemplateDirectory), os.DirFS(filepath.Join(o.planDirectory, provision.TemplateDirectory))); err != nil {
			return err
		}
	}
	if _, err := provision.LoadTemplates(*o.directory); err != nil {
		return err
	}
	if err := identity.SyncDirectory(*o.directory); err != nil {
		return err
	}
	_, err = fmt.Fprintf(command.OutOrStdout(), "Created mission %s with %d devices in %s.\nAdapt the configurations in %s, then run \"swarmnet export\".\n",
		mission.Roster.GetFingerprint(), len(devices), *o.directory, filepath.Join(*o.directory, provision.TemplateDirectory))
	return err
}

func (o *initOptions) listDevices(log io.Writer, plan planner.Summary) (devices []identity.Device, err error) {
	if o.deviceListPath != "" {
		devices, err = readDeviceList(o.deviceListPath, log)
		if err != nil {
			return nil, err
		}
	}
	addedCount, listedCount := int(o.droneCount), 0
	for _, device := range devices {
		if device.Role == identity.RoleDrone {
			listedCount++
		}
	}
	if droneCount := addedCount + listedCount; droneCount == 0 {
		addedCount = plan.AircraftCount
	} else if droneCount < plan.StationCount {
		return nil, fmt.Errorf("the mission would have %d drones, but the plan has %d stations and needs %d aircraft: add drones with --drones", droneCount, plan.StationCount, plan.AircraftCount)
	}
	devices = slices.Concat(devices,
		slices.Repeat([]identity.Device{{Role: identity.RoleDrone}}, addedCount),
		slices.Repeat([]identity.Device{{Role: identity.RoleHandheld}}, int(o.handheldCount)),
		slices.Repeat([]identity.Device{{Role: identity.RoleCommandPost}}, int(o.commandPostCount)))
	if len(devices) == 0 {
		return nil, errors.New("the mission has no devices: set --drones, --handhelds, --command-posts or --devices")
	}
	return devices, identity.AssignIDs(devices)
}

// readDeviceList reads the file of --devices, and names the columns that it ignores on log.
func readDeviceList(path string, log io.Writer) ([]identity.Device, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	list, err := identity.ReadDeviceList(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if len(list.IgnoredColumns) > 0 {
		_, _ = fmt.Fprintf(log, "%s: ignoring the columns %q; only callsign, role and team are read\n", path, list.IgnoredColumns)
	}
	return list.Devices, nil
}
