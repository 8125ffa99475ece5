package simulator

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/testbed/evidence/report"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
	"github.com/vuhara/swarmnet/internal/testbed/model/wifi/hardware"
)

func runOnWiFi(t *testing.T, profile string, droneCount, workerCount int, keys string) *report.Report {
	parsed, err := scenario.Parse(fmt.Sprintf(`
duration_s: 4
area: {width_m: 800, height_m: 800}
drones: [{name: fleet, count: %d}]
handhelds: [{name: team, count: 6}]
jobs: {size_kb: [{value: 100}], phases: [{per_s: 2}]}
messages: {phases: [{per_s: 10}]}
radio: {wifi: {profile: %s}}
%s`, droneCount, profile, keys))
	require.NoError(t, err)
	result, err := RunScenario(t.Context(), Config{Scenario: parsed, WorkerCount: workerCount}, t.TempDir(), func(time.Duration) {})
	require.NoError(t, err)
	return result
}

func TestLightLoadFinishesOnEachWiFiProfile(t *testing.T) {
	for _, profile := range hardware.ListProfileNames() {
		result := runOnWiFi(t, profile, 4, 1, "events: [{at_s: 1, kind: kill, drone: {random: 1}, label: lost}, {at_s: 2, kind: restart, drone: lost}]")
		require.Empty(t, result.Violations, profile)
		assert.Equal(t, result.Jobs.Offered, result.Jobs.Succeeded, profile)
		assert.Equal(t, result.Messages.Offered, result.Messages.Delivered, profile)
		require.Len(t, result.Air.Channels, 2, profile)
		for _, channel := range result.Air.Channels {
			assert.Len(t, channel.Drones, 4, profile)
			assert.InDelta(t, float64(channel.Airtime), float64(channel.MeanBusyFraction), float64(channel.Airtime/3), "%s: the drones hear almost every frame", profile)
		}
		assert.Greater(t, result.Air.FramesPerMessage, report.Figure(4), profile)
	}
}

func TestTrafficAccountsForTheAirAndTheUploads(t *testing.T) {
	result := runOnWiFi(t, "two_radio", 4, 1, "")
	var channelAirtime, kindAirtime, sentBytesPerS, receivedBytesPerS report.Figure
	for _, channel := range result.Air.Channels {
		channelAirtime += channel.Airtime
	}
	for _, rate := range result.Traffic.Frames {
		kindAirtime += rate.Airtime
		if rate.Radio == "handheld" && rate.Kind == "bulk" {
			sentBytesPerS = rate.BytesPerS
		}
	}
	for _, rate := range result.Traffic.Datagrams {
		if rate.Protocol == "transfer" && rate.Path == "h>d" {
			receivedBytesPerS += rate.BytesPerS
		}
	}
	assert.InEpsilon(t, float64(channelAirtime), float64(kindAirtime), 1e-9)
	assert.InEpsilon(t, float64(result.Jobs.Offered)*1000*float64(result.Jobs.MeanUploadKB)/4, float64(receivedBytesPerS), 0.25)
	assert.Greater(t, sentBytesPerS, receivedBytesPerS)
	assert.Less(t, 4*result.Traffic.CountersPerS["link_handshakes"], report.Figure(result.Counters["link_handshakes"]), "the warm-up does not count")

	var summary strings.Builder
	require.NoError(t, result.WriteSummary(&summary))
	assert.Regexp(t, `(?s)\nhandheld +bulk +0\.\d+ .*\ntransfer/\d+ +h>d .*\ncounters/s: .*\nresult +PASS`, summary.String())
}

func TestLinkFaultsApplyToTheAir(t *testing.T) {
	result := runOnWiFi(t, "two_radio", 4, 1, "drain_s: 2\nevents: [{at_s: 0, kind: handhelds_offline, group: team, for_s: 60}]")
	require.Zero(t, result.Messages.Delivered)
	require.Positive(t, result.Air.Channels[0].RetryDrops)
}

func TestWiFiRunDoesNotDependOnTheWorkerCount(t *testing.T) {
	first, second := runOnWiFi(t, "three_radio", minShardedDroneCount, 1, ""), runOnWiFi(t, "three_radio", minShardedDroneCount, 3, "")
	require.Positive(t, first.Jobs.Succeeded)
	require.Equal(t, first.Air.Channels, second.Air.Channels)
	require.Equal(t, first.Counters, second.Counters)
}
