package main

import (
	"fmt"
	"io"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/vuhara/swarmnet/internal/field/provision"
	"github.com/vuhara/swarmnet/internal/identity"
)

func init() {
	command := &cobra.Command{
		Use: "export [DEVICE...] --out DIRECTORY", Short: "Write each device's key, configuration and IP address, without any other secret",
		Long: `Export writes DIRECTORY/ID for each DEVICE, given by ID or callsign. With no DEVICE it exports all members.
The configurations come from the subdirectory templates of the mission directory. "swarmnet-install" installs an export on its device.`,
		PreRun: restoreDefaultSignals,
	}
	outputDirectory := command.Flags().String("out", "export", "parent `DIRECTORY` of the devices' directories")
	addRegistryCommand(command, func(output io.Writer, registry *identity.Registry, names []string) error {
		return exportDevices(output, command.ErrOrStderr(), registry, names, *outputDirectory)
	})
}

func exportDevices(output, log io.Writer, registry *identity.Registry, names []string, outputDirectory string) error {
	devices, err := resolveMembers(registry, names)
	if err != nil {
		return err
	}
	if len(names) == 0 {
		for member := range registry.All() {
			if registry.HasKey(member.ID) {
				devices = append(devices, member.Device)
			} else {
				_, _ = fmt.Fprintf(log, "Skipped %s (%s), whose key is only in the copy of the mission directory that enrolled it.\n", member.Callsign, member.ID)
			}
		}
	}
	if err := provision.ExportDevices(registry, devices, outputDirectory); err != nil {
		return err
	}
	for _, device := range devices {
		if _, err := fmt.Fprintln(output, filepath.Join(outputDirectory, device.ID.String())); err != nil {
			return err
		}
	}
	return nil
}
