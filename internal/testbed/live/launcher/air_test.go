package launcher

import (
	"io"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/vuhara/swarmnet/internal/compute/executor"
)

const wifiScenario = `
duration_s: 3
area: {width_m: 300, height_m: 300}
drones: [{name: fleet, count: 4, speed_mps: [0, 0]}]
handhelds: [{name: team, count: 2}]
jobs: {allow_late: true, size_kb: [{value: 50}], phases: [{per_s: 3}]}
messages: {phases: [{per_s: 10}]}
radio: {wifi: {profile: europe}}
`

// separateChannels keeps near drones from sharing one access channel.
const separateChannels = "tuning: {wifi: {disable_overhearing: true}}\n"

func newWiFiConfig(t *testing.T, events string) Config {
	executable, err := os.Executable()
	require.NoError(t, err)
	return Config{
		Scenario: parseScenario(t, wifiScenario+events), Executable: executable, OutputDirectory: t.TempDir(),
		ComputeMode: executor.ModePaced, DrainLimit: time.Minute, Progress: io.Discard,
	}
}

func TestUploadsAreOverheardOnRealProcesses(t *testing.T) {
	t.Parallel()
	config := newWiFiConfig(t, "")
	require.NoError(t, Bench(t.Context(), config))
	result, err := Check([]string{config.OutputDirectory})
	require.NoError(t, err)
	assert.Empty(t, result.Violations)
	assert.Equal(t, result.Jobs.Offered, result.Jobs.Succeeded)
	assert.Positive(t, result.Counters["transfer_overheard_chunks"])
}

func TestKilledDroneLeavesTheAir(t *testing.T) {
	t.Parallel()
	config := newWiFiConfig(t, separateChannels+"events: [{at_s: 1, kind: kill, drone: {group: fleet, index: 0}}]")
	require.NoError(t, Bench(t.Context(), config))
	result, err := Check([]string{config.OutputDirectory})
	require.NoError(t, err)
	assert.Empty(t, result.Violations)
	assert.Positive(t, result.Jobs.Succeeded)
	assert.Equal(t, result.Messages.Offered, result.Messages.Delivered)
	require.Len(t, result.Air.Channels, 4)

	hosts, _, err := readHosts([]string{config.OutputDirectory})
	require.NoError(t, err)
	surveys := hosts[0].Air[3].Surveys
	assert.Less(t, surveys[1].SampledAt, 2500*time.Millisecond)
	assert.Equal(t, 3*time.Second, surveys[2].SampledAt)
}

func TestHostsShareOneAir(t *testing.T) {
	t.Parallel()
	checkSharedAir(t, 0)
}

func TestAirHostsDivideTheChannels(t *testing.T) {
	t.Parallel()
	hosts, _, err := readHosts(checkSharedAir(t, 2))
	require.NoError(t, err)
	for index, expected := range [][2]int{{2, 0}, {2, 0}, {0, 2}, {0, 2}} {
		assert.Equal(t, expected, [2]int{len(hosts[index].Air), len(hosts[index].Drones)}, "channels and drones of host %d", index)
	}
}

// checkSharedAir runs the nodes on two hosts, after airHostCount others.
func checkSharedAir(t *testing.T, airHostCount int) (directories []string) {
	reserving := &launcher{}
	ports, err := reserving.reservePorts(portsPerBlock - 1)
	require.NoError(t, err)
	defer func() {
		for _, release := range reserving.closers {
			assert.NoError(t, release())
		}
	}()
	cluster := Cluster{Hosts: slices.Repeat([]string{"127.0.0.1"}, airHostCount+2), AirHostCount: airHostCount, StartTime: time.Now().Add(time.Second), BasePort: ports[0], Secret: "test"}
	var hosts errgroup.Group
	for index := range cluster.Hosts {
		config := newWiFiConfig(t, separateChannels+"events: [{at_s: 0, kind: isolate, drone: {group: fleet, index: 3}, for_s: 60}, {at_s: 0, kind: handhelds_offline, group: team, for_s: 1.5}]")
		config.Cluster, config.DrainLimit = cluster, 5*time.Second
		config.Cluster.Index, directories = index, append(directories, config.OutputDirectory)
		hosts.Go(func() error { return Bench(t.Context(), config) })
	}
	require.NoError(t, hosts.Wait())
	result, err := Check(directories)
	require.NoError(t, err)
	assert.Empty(t, result.Violations)
	assert.Positive(t, result.Jobs.Succeeded)
	require.Len(t, result.Air.Channels, 4)
	assert.Len(t, result.Air.Channels[3].Drones, 4)
	access := result.Air.Channels[:3]
	assert.Positive(t, access[0].RetryDrops+access[1].RetryDrops+access[2].RetryDrops, "no drone answers the offline handhelds")
	return directories
}
