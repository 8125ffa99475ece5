package main

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/field"
	"github.com/vuhara/swarmnet/internal/field/wifi/wifitest"
	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/planner"
	"github.com/vuhara/swarmnet/internal/ui/cli"
)

func TestPlanLeadsToASimulationAndToExports(t *testing.T) {
	runner := newSwarmnetRunner(t, "")
	writeRequest := func(jobsPerS int) {
		require.NoError(t, os.WriteFile(runner.getPath("request.yaml"), fmt.Appendf(nil, `country: TZ
regulatory_database: %s
area: {center: "-6.16, 35.75", width_m: 2000, height_m: 1500}
fleet: {drones_in_air: 4, flight_minutes: 40}
load: {rescuers: 12, jobs_per_s: %d, messages_per_s: 10}`, wifitest.WriteDatabase(t), jobsPerS), 0o644))
	}
	writeRequest(100)
	command := runner.newCommand("plan", "request.yaml")
	output, _ := command.CombinedOutput()
	require.Regexp(t, "^The load does not fit", string(output))
	require.Equal(t, cli.ExitError, command.ProcessState.ExitCode())

	writeRequest(2)
	require.Regexp(t, "(?s)^The load fits.*4 in the air and 2 spare", runner.runSuccessfully("plan", "request.yaml"))
	require.Contains(t, runner.runSuccessfully("simulate", "plan/scenario.yaml", "--duration=5s"), "100.00% on time")

	output, _ = runner.newCommand("init", "--plan=plan", "--drones=3").CombinedOutput()
	require.Contains(t, string(output), "the plan has 4 stations")
	require.Contains(t, runner.runSuccessfully("init", "--plan=plan", "--handhelds=1"), "7 devices")
	runner.runSuccessfully("export")
	drone, err := field.LoadDroneConfig(runner.getPath("export/d5/drone.yaml"))
	require.NoError(t, err)
	handheld, err := field.LoadHandheldConfig(runner.getPath("export/h0/handheld.yaml"))
	require.NoError(t, err)
	require.Equal(t, [][]int{{1, 6}, {1, 6}, {11}}, [][]int{handheld.Radio.WiFi.Access.Channels, drone.Radio.WiFi.Access.Channels, drone.Radio.WiFi.Mesh.Channels})
	require.Zero(t, drone.Tuning)
	roster, err := identity.LoadRoster(runner.getPath("mission"))
	require.NoError(t, err)
	summary, err := planner.ReadSummary(runner.getPath("plan"))
	require.NoError(t, err)
	require.Equal(t, summary.Origin, roster.Origin)
}
