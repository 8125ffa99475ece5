package simulator

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/radio"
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
	const events = "events: [{at_s: 1, kind: kill, drone: {random: 1}, label: lost}, {at_s: 2, kind: restart, drone: lost}]\n"
	for _, profile := range hardware.ListProfileNames() {
		result := runOnWiFi(t, profile, 4, 1, events+"tuning: {wifi: {disable_overhearing: true}}") // so that near drones use different channels
		for _, run := range []*report.Report{result, runOnWiFi(t, profile, 4, 1, events)} {
			require.Empty(t, run.Violations, profile)
			assert.Equal(t, run.Jobs.Offered, run.Jobs.Succeeded, profile)
			assert.Equal(t, run.Messages.Offered, run.Messages.Delivered, profile)
		}
		assert.GreaterOrEqual(t, len(result.Air.Channels), 4, "%s: the mesh, and at least three access channels", profile)
		channel := result.Air.Channels[slices.IndexFunc(result.Air.Channels, func(c report.AirChannel) bool { return len(c.Drones) == 4 })] // the mesh
		assert.InDelta(t, float64(channel.Airtime), float64(channel.MeanBusyFraction), float64(channel.Airtime/3), "%s: the drones hear almost every frame", profile)
		var airtime, busyFraction report.Figure // summed, because an access channel may carry only a few frames
		for _, other := range result.Air.Channels {
			if other.Channel != channel.Channel {
				airtime, busyFraction = airtime+other.Airtime, busyFraction+other.MeanBusyFraction
			}
		}
		assert.InDelta(t, float64(airtime), float64(busyFraction), float64(airtime/3), "%s: the other channels", profile)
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

func TestNodesChangeChannelsOverhearAndLeaveAfterARadar(t *testing.T) {
	parsed, err := scenario.Parse(`
area: {width_m: 300, height_m: 300}
drones: [{name: fleet, count: 3, speed_mps: [0, 0]}]
radio: {wifi: {profile: three_radio}}`)
	require.NoError(t, err)
	swarm, err := NewSwarm(Config{Scenario: parsed})
	require.NoError(t, err)
	payload, received := []byte("not of the link layer"), map[mesh.NodeID]radio.Packet{}
	swarm.FilterPacket = func(receiver mesh.NodeID, packet radio.Packet) bool {
		if bytes.Equal(packet.Data, payload) {
			received[receiver] = packet
		}
		return true
	}
	sender, receiver, monitor := swarm.drones[0], swarm.drones[1], swarm.drones[2]
	configureDrones := func(role radio.Role, channel, widthMHz int) {
		for _, current := range swarm.drones {
			require.NoError(t, current.port.ListDevices()[role].Configure(radio.Settings{Channel: channel, WidthMHz: widthMHz, PowerDBm: 20, CoverageClass: 2, IsMonitoring: current == monitor}))
		}
	}
	sendPacket := func(from *node, destination radio.Address) {
		clear(received)
		from.port.Send(destination, payload, radio.Marking{})
		swarm.Run(100 * time.Millisecond)
	}
	requireExchange := func(role radio.Role, broadcast radio.Address) {
		sendPacket(receiver, broadcast)
		require.Contains(t, received, sender.id)
		address := received[sender.id].Source
		sendPacket(sender, address)
		require.Equal(t, role, received[receiver.id].Role)
		require.Zero(t, received[receiver.id].Overheard)
		require.Equal(t, address, received[monitor.id].Overheard)
	}
	configureDrones(radio.RoleThird, 100, 80)
	requireExchange(radio.RoleThird, radio.BroadcastThird)
	configureDrones(radio.RoleAccess, 44, 20)
	swarm.Run(300 * time.Millisecond)
	requireExchange(radio.RoleAccess, radio.BroadcastAccess)

	third := sender.port.ListDevices()[radio.RoleThird]
	require.NotZero(t, third.Survey().ID)
	swarm.Apply(scenario.Event{Kind: scenario.EventRadar, Center: scenario.Position{150, 150}, RadiusM: 1000, ForS: 1})
	swarm.Run(200 * time.Millisecond)
	require.Zero(t, third.Survey().ID, "the node turns the radio off at the notice")
	require.Equal(t, radio.ChannelBarred, third.ListChannels()[0].State)
	sendPacket(receiver, radio.BroadcastThird)
	require.Empty(t, received)
}

func TestLinkFaultsApplyToTheAir(t *testing.T) {
	result := runOnWiFi(t, "two_radio", 4, 1, "drain_s: 2\nevents: [{at_s: 0, kind: handhelds_offline, group: team, for_s: 60}]")
	require.Zero(t, result.Messages.Delivered)
	require.Positive(t, result.Air.Channels[0].RetryDrops)
}

func TestWiFiRunDoesNotDependOnTheWorkerCount(t *testing.T) {
	first, second := runOnWiFi(t, "three_radio", minShardedDroneCount, 1, ""), runOnWiFi(t, "three_radio", minShardedDroneCount, 3, "")
	require.Positive(t, first.Jobs.Succeeded)
	require.Equal(t, fmt.Sprintf("%#v", first.Air.Channels), fmt.Sprintf("%#v", second.Air.Channels)) // an idle channel has a NaN
	require.Equal(t, first.Counters, second.Counters)
}
