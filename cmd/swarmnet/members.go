package main

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/ui/cli"
)

const publicationHint = `Run "swarmnet publish" to pass this to the running swarm.`

func init() {
	addRegistryCommand(&cobra.Command{Use: "members", Short: "List a mission's devices that are not revoked", Args: cobra.NoArgs}, listMembers)

	var team, deviceListPath string
	enroll := &cobra.Command{
		Use: "enroll {ROLE [CALLSIGN] | --devices FILE}", Short: "Add drones, handhelds or command posts to a mission, also while it runs",
		Example: `  swarmnet enroll handheld "Medic 4" --team medical
  swarmnet enroll --devices rescuers.csv`,
		Args: func(command *cobra.Command, arguments []string) error {
			if deviceListPath != "" {
				return cobra.ExactArgs(0)(command, arguments)
			}
			return cobra.RangeArgs(1, 2)(command, arguments)
		},
	}
	enroll.Flags().StringVar(&team, "team", "", "`NAME` of the device's team")
	enroll.Flags().StringVar(&deviceListPath, "devices", "", "CSV `FILE` with the columns callsign, role and team; members and revoked devices are skipped")
	enroll.MarkFlagsMutuallyExclusive("team", "devices")
	addRegistryCommand(enroll, func(output io.Writer, registry *identity.Registry, arguments []string) error {
		if deviceListPath != "" {
			return enrollDeviceList(output, enroll.ErrOrStderr(), registry, deviceListPath)
		}
		return enrollDevice(output, registry, arguments[0], strings.Join(arguments[1:], ""), team)
	})

	addRegistryCommand(&cobra.Command{Use: "revoke DEVICE", Short: "Lock a lost device out of a mission permanently", Args: cobra.ExactArgs(1)}, revokeDevice)

	addRegistryCommand(&cobra.Command{
		Use: "replace DEVICE", Short: "Revoke a lost device, and enroll another with its callsign, role and team", Args: cobra.ExactArgs(1),
	}, replaceDevice)

	move := &cobra.Command{
		Use: "move DEVICE... --team NAME", Short: "Move devices to another team, also while the mission runs",
		Example: `  swarmnet move "Medic 4" "Medic 5" --team north && swarmnet publish`,
		Args:    cobra.MatchAll(cobra.MinimumNArgs(1), func(command *cobra.Command, _ []string) error { return command.ValidateRequiredFlags() }),
	}
	move.Flags().StringVar(&team, "team", "", "`NAME` of the new team, or \"\" for none")
	cobra.CheckErr(move.MarkFlagRequired("team"))
	addRegistryCommand(move, func(output io.Writer, registry *identity.Registry, names []string) error {
		return moveDevices(output, registry, names, team)
	})
}

// addRegistryCommand registers a command that works on the operator's mission directory.
func addRegistryCommand(command *cobra.Command, run func(io.Writer, *identity.Registry, []string) error) {
	directory := cli.AddMissionFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		var output bytes.Buffer // a slow reader must not keep the directory locked
		err := identity.UseRegistry(*directory, func(registry *identity.Registry) error { return run(&output, registry, arguments) })
		_, writeErr := output.WriteTo(command.OutOrStdout())
		return errors.Join(err, writeErr)
	}
	rootCommand.AddCommand(command)
}

func listMembers(output io.Writer, registry *identity.Registry, _ []string) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	_, _ = fmt.Fprintln(table, "ID\tROLE\tCALLSIGN\tTEAM") // Flush reports write errors
	for member := range registry.All() {
		_, _ = fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", member.ID, member.Role, member.Callsign, member.Team)
	}
	return table.Flush()
}

func enrollDevice(output io.Writer, registry *identity.Registry, roleName, callsign, team string) error {
	role, err := identity.ParseRole(roleName)
	if err != nil {
		return err
	}
	id, _, err := registry.Enroll(role, callsign, team)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(output, "Enrolled %s. Run \"swarmnet export %[1]s\" and install the result; the device presents its certificate itself.\n", id)
	return err
}

func enrollDeviceList(output, log io.Writer, registry *identity.Registry, path string) error {
	devices, err := readDeviceList(path, log)
	if err != nil {
		return err
	}
	newCount, memberCount := 0, 0
	err = registry.EnrollAll(devices, func(device identity.Device, isNew bool) (err error) {
		switch {
		case isNew:
			newCount++
			_, err = fmt.Fprintf(output, "%s\t%s\n", device.ID, device.Callsign)
		case registry.IsRevoked(device.ID):
			_, err = fmt.Fprintf(log, "Skipped %q, which is revoked. \"swarmnet replace %s\" enrolls a new device under its callsign.\n", device.Callsign, device.ID)
		default:
			memberCount++
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	_, err = fmt.Fprintf(output, "Enrolled %d devices; %d were members already. Run \"swarmnet export\" and install the results.\n", newCount, memberCount)
	return err
}

func revokeDevice(output io.Writer, registry *identity.Registry, arguments []string) error {
	id, err := registry.ResolveName(arguments[0])
	if err != nil {
		return err
	}
	// The operator may mean the replacement, which would silently stay a member.
	if _, err := registry.GetMember(id); errors.Is(err, identity.ErrReplaced) {
		return fmt.Errorf("%w, which stays a member unless you revoke it by that ID", err)
	}
	path, err := registry.Revoke(id)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(output, "Revoked %s in %s\n%s\n", id, path, publicationHint)
	return err
}

func replaceDevice(output io.Writer, registry *identity.Registry, arguments []string) error {
	id, err := registry.ResolveName(arguments[0])
	if err != nil {
		return err
	}
	replacement, err := registry.Replace(id)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(output, "%s is revoked, and %q is now %s. Run \"swarmnet export %[3]s\" and install the result on the new device.\n%[4]s\n",
		id, replacement.Callsign, replacement.ID, publicationHint)
	return err
}

// resolveMembers returns the members with names, each once, or an error before any of them is changed.
func resolveMembers(registry *identity.Registry, names []string) (members []identity.Device, err error) {
	for _, name := range names {
		id, err := registry.ResolveName(name)
		if err != nil {
			return nil, err
		}
		member, err := registry.GetMember(id)
		if err != nil {
			return nil, err
		}
		if !slices.Contains(members, member) {
			members = append(members, member)
		}
	}
	return members, nil
}

func moveDevices(output io.Writer, registry *identity.Registry, names []string, team string) error {
	members, err := resolveMembers(registry, names)
	if err != nil {
		return err
	}
	for _, member := range members {
		if err := registry.ChangeTeam(member.ID, team); err != nil {
			return err
		}
	}
	teamSize := 0 // reveals a misspelled team
	for member := range registry.All() {
		if identity.FoldCallsign(member.Team) == identity.FoldCallsign(team) {
			teamSize++
		}
	}
	_, err = fmt.Fprintf(output, "Moved %d to the team %q, which now has %d in all.\n%s\n", len(members), team, teamSize, publicationHint)
	return err
}
