package main

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/vuhara/swarmnet/internal/planner"
)

func init() {
	command := &cobra.Command{
		Use: "plan FILE", Short: "Plan the stations, channels and flights for an area, and say whether the load fits",
		Long: `Plan reads a YAML file like the example, and writes the stations, the legal channels, a flight plan for each station,
a scenario for "swarmnet simulate" and a page with a map. "swarmnet init --plan" creates the mission from them.
It replaces an earlier plan in the directory. If the load does not fit, it writes the plan and exits with status 1.`,
		Example: `  country: US
  area: {center: "39.74, -105.51", width_m: 5000, height_m: 4000}   # or {file: search-area.kml}
  radios: {per_drone: 2}
  fleet: {drones_in_air: 20, flight_minutes: 40}                    # without drones_in_air: the fewest that suffice
  load: {rescuers: 300, jobs_per_s: 20, messages_per_s: 200}
  crowds: [{name: School, at: "39.745, -105.50", rescuers: 80}]     # optional`,
		Args: cobra.ExactArgs(1), PreRun: restoreDefaultSignals,
	}
	outputDirectory := command.Flags().String("out", "plan", "`DIRECTORY` for the plan's files")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return writePlan(command.OutOrStdout(), arguments[0], *outputDirectory)
	}
	rootCommand.AddCommand(command)
}

func writePlan(output io.Writer, requestPath, directory string) error {
	request, err := planner.ReadRequest(requestPath)
	if err != nil {
		return err
	}
	plan, err := planner.Create(request)
	if err != nil {
		return err
	}
	if err := plan.Write(directory); err != nil {
		return err
	}
	lines := append(append([]string{plan.GetVerdict().String()}, plan.ListProblems()...), "")
	for _, fact := range plan.ListFacts() {
		lines = append(lines, fmt.Sprintf("%-16s %s", fact.Subject, fact.Text))
	}
	lines = append(append(append(lines, ""), plan.ListCautions()...), "",
		fmt.Sprintf(`The map is in %s. Run "swarmnet simulate %s" to check the load, and "swarmnet init --plan %s" to create the mission.`,
			filepath.Join(directory, planner.PageFile), filepath.Join(directory, planner.ScenarioFile), directory))
	if _, err := fmt.Fprintln(output, strings.Join(lines, "\n")); err != nil || plan.GetVerdict() != planner.DoesNotFit {
		return err
	}
	return errors.New("the load does not fit")
}
