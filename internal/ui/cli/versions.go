package cli

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/mission/fold"
)

const (
	surveyPollInterval = 250 * time.Millisecond
	// maxNamedDeviceCount bounds the devices that one row or one error names.
	maxNamedDeviceCount = 8
)

type versionsOptions struct {
	publishOptions
	shouldListAll, allowsSilent, allowsUnsupported bool
}

func newVersionsCommand() *cobra.Command {
	options := &versionsOptions{}
	command := &cobra.Command{
		Use:   "versions",
		Short: "Show which devices support which version of the mission, or set that version",
		Long: `The mission's version selects the formats of jobs, pictures, positions, incident repairs and telemetry. Maydays and texts cross between all versions.
Versions has a handheld ask every device, 50 a second, and waits for the answers.`,
		Args: cobra.NoArgs,
		RunE: options.listVersions,
	}
	options.addFlags(command)
	command.Flags().BoolVar(&options.shouldListAll, "all", false, "give each device a row of its own")

	setter := &cobra.Command{
		Use:   "set VERSION",
		Short: "Raise or lower the mission's version, if every device supports it",
		Long: `Set asks every device for its versions, signs a bulletin with VERSION and publishes it, with all other bulletins of the mission directory.
A device that does not support VERSION keeps its maydays and texts, takes part in no scan, and shows the fault "outdated".

Exit codes: 0, or 2 invalid VERSION, 3 refused because of devices, 5 no API.`,
		Example: "  swarmnet versions set 2",
		Args:    cobra.ExactArgs(1),
		RunE:    options.setVersion,
	}
	options.missionDirectory = AddMissionFlag(setter)
	options.addFlags(setter)
	setter.Flags().BoolVar(&options.allowsSilent, "allow-silent", false, "continue although devices do not answer, such as those that are switched off")
	setter.Flags().BoolVar(&options.allowsUnsupported, "allow-unsupported", false, "continue although devices do not support VERSION")
	command.AddCommand(setter)
	return command
}

// runSurvey returns the devices of a survey that has ended.
func runSurvey(command *cobra.Command, handheld *client.Handheld) ([]client.DeviceVersions, error) {
	survey, err := handheld.StartVersionSurvey(command.Context())
	if err == nil {
		command.PrintErrf("Asking %s.\n", fold.FormatCount(len(survey.Devices), "device"))
	}
	for err == nil && survey.IsRunning {
		select {
		case <-command.Context().Done():
			return nil, command.Context().Err()
		case <-time.After(surveyPollInterval):
			survey, err = handheld.GetVersionSurvey(command.Context())
		}
	}
	if err == nil && len(survey.Devices) == 0 {
		err = errors.New("the handheld has restarted during the survey: repeat the command")
	}
	return survey.Devices, err
}

func (o *versionsOptions) listVersions(command *cobra.Command, _ []string) error {
	handheld, err := o.connectToHandheld(command.Context())
	if err != nil {
		return err
	}
	devices, err := runSurvey(command, handheld)
	if err != nil {
		return err
	}
	return printResult(&o.commonOptions, command.OutOrStdout(), client.VersionSurvey{Devices: devices}, o.formatSurvey)
}

func formatSupportedVersions(versions client.Versions) string {
	if versions.Oldest == versions.Newest {
		return strconv.Itoa(versions.Newest)
	}
	return fmt.Sprintf("%d to %d", versions.Oldest, versions.Newest)
}

// formatSurvey gives one row to the devices with the same answer.
func (o *versionsOptions) formatSurvey(survey client.VersionSurvey) string {
	var answers [][3]string
	groups := map[[3]string][]client.DeviceVersions{}
	for _, device := range survey.Devices {
		answer := [3]string{"no answer", "-", "-"}
		if device.Versions != nil {
			answer = [3]string{formatSupportedVersions(*device.Versions), strconv.Itoa(device.Versions.Mission), device.Program}
			if mesh.Versions(*device.Versions).IsOutdated() {
				answer[0] += " (OUTDATED)"
			}
		}
		if groups[answer] == nil {
			answers = append(answers, answer)
		}
		groups[answer] = append(groups[answer], device)
	}
	rows := [][]string{{"SUPPORTS", "MISSION", "PROGRAM", "DEVICES"}}
	for _, answer := range answers {
		rowLength := len(groups[answer])
		if o.shouldListAll {
			rowLength = 1
		}
		for devices := range slices.Chunk(groups[answer], rowLength) {
			rows = append(rows, []string{answer[0], answer[1], answer[2], formatDevices(devices)})
		}
	}
	return formatTable(rows)
}

func formatDevices(devices []client.DeviceVersions) string {
	var names []string
	for _, device := range devices[:min(len(devices), maxNamedDeviceCount)] {
		name := device.ID
		if device.Callsign != "" && device.Callsign != device.ID {
			name += " (" + device.Callsign + ")"
		}
		names = append(names, name)
	}
	if len(devices) > len(names) {
		return fmt.Sprintf("%s and %d more", strings.Join(names, ", "), len(devices)-len(names))
	}
	return strings.Join(names, ", ")
}

func (o *versionsOptions) setVersion(command *cobra.Command, arguments []string) error {
	version, err := strconv.Atoi(arguments[0])
	if err != nil || version < mesh.FirstVersion {
		return fmt.Errorf("%w: VERSION is %q, and must be a whole number from %d on, as \"swarmnet versions\" shows it", errUsage, arguments[0], mesh.FirstVersion)
	}
	// The survey then has the directory's new members, and the bulletin outranks every earlier one of the swarm.
	handheld, err := o.connectToHandheld(command.Context())
	if err == nil {
		err = o.publishDirectory(command, handheld, nil)
	}
	if err != nil {
		return err
	}
	devices, err := runSurvey(command, handheld)
	if err != nil {
		return err
	}
	if err := o.checkDevices(command, devices, version); err != nil {
		return err
	}
	if err := identity.UseRegistry(*o.missionDirectory, func(registry *identity.Registry) error { return registry.SetVersion(version) }); err != nil {
		return err
	}
	if err := o.publishDirectory(command, handheld, nil); err != nil {
		return fmt.Errorf("%s now has version %d, but the swarm may lack it; run \"swarmnet publish\": %w", *o.missionDirectory, version, err)
	}
	return printResult(&o.commonOptions, command.OutOrStdout(), map[string]int{"version": version}, func(map[string]int) string {
		return fmt.Sprintf("The mission has version %d. The handheld passes that to the swarm, and \"swarmnet versions\" shows who has it.\n", version)
	})
}

// checkDevices returns an error for the devices that do not or may not support version, or a warning for those that a flag allows.
func (o *versionsOptions) checkDevices(command *cobra.Command, devices []client.DeviceVersions, version int) error {
	var silent, unsupported []client.DeviceVersions
	for _, device := range devices {
		if device.Versions == nil {
			silent = append(silent, device)
		} else if !mesh.Versions(*device.Versions).Supports(version) {
			unsupported = append(unsupported, device)
		}
	}
	if len(silent)+len(unsupported) == len(devices) {
		return fmt.Errorf("%w: no device that has answered supports version %d, so the mission keeps its version", errRefused, version)
	}
	var obstacles []string
	for _, group := range []struct {
		devices         []client.DeviceVersions
		isAllowed       bool
		finding, remedy string
	}{
		{unsupported, o.allowsUnsupported, "no support for", "Upgrade them. With --allow-unsupported they keep maydays and texts, and take part in no scan"},
		{silent, o.allowsSilent, "no answer about", "Switch them on, revoke them, or add --allow-silent"},
	} {
		finding := fmt.Sprintf("%s version %d from %s: %s", group.finding, version, fold.FormatCount(len(group.devices), "device"), escapeText(formatDevices(group.devices)))
		switch {
		case len(group.devices) == 0:
		case group.isAllowed:
			command.PrintErrf("warning: %s.\n", finding)
		default:
			obstacles = append(obstacles, finding+". "+group.remedy)
		}
	}
	if len(obstacles) > 0 {
		return fmt.Errorf("%w: the mission keeps its version:\n  %s", errRefused, strings.Join(obstacles, "\n  "))
	}
	return nil
}

// formatVersionLines returns what status says about the handheld's versions and the input that it has ignored.
func formatVersionLines(status client.Status) (lines []string) {
	if status.Versions.Mission > 0 { // an earlier release reports none
		lines = append(lines, fmt.Sprintf("Mission version %d; this program supports %s", status.Versions.Mission, formatSupportedVersions(status.Versions)))
	}
	var counts []string
	for _, name := range slices.Sorted(maps.Keys(status.Unreadable)) {
		counts = append(counts, fmt.Sprintf("%s %d", name, status.Unreadable[name]))
	}
	if len(counts) > 0 {
		lines = append(lines, "Ignored as unreadable since the start: "+strings.Join(counts, ", "))
	}
	return lines
}
