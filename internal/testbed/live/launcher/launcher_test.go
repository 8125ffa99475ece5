package launcher

import (
	"io"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/history"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/report"
	"github.com/vuhara/swarmnet/internal/testbed/live/process"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
)

func TestEveryNodeIsInOneProcessOfItsGroup(t *testing.T) {
	s := parseScenario(t, "extends: peak")
	l := &launcher{}
	var nodes []mesh.NodeID
	for _, assignment := range listProcesses(s) {
		members := assignment.GetNodes()
		require.LessOrEqual(t, len(members), 50)
		require.Same(t, s.GetHandheldGroup(members[0]), s.GetHandheldGroup(members[len(members)-1]))
		require.True(t, members[0].IsHandheld() || len(members) == 1)
		nodes, l.children = append(nodes, members...), append(l.children, &child{Assignment: assignment})
	}
	require.Len(t, slices.Compact(nodes), 2650)
	for _, id := range nodes {
		require.Contains(t, l.findChild(id).GetNodes(), id)
	}
	assert.Nil(t, l.findChild(mesh.DroneID(150)))
	assert.Nil(t, l.findChild(mesh.HandheldID(2500)))
}

func TestHostsGetConsecutiveRangesOfProcesses(t *testing.T) {
	cluster := Cluster{Hosts: make([]string, 3)}
	assert.Equal(t, []int{0, 0, 1, 2, 0, 1, 2}, cluster.assignHosts(4, 7))
	cluster.HandheldHostCount = 1
	assert.Equal(t, []int{0, 0, 1, 1, 2, 2, 2}, cluster.assignHosts(4, 7))
}

func TestInvalidClusterNamesItsFlag(t *testing.T) {
	hosts := []string{"127.0.0.1", "127.0.0.1"}
	for flag, cluster := range map[string]Cluster{
		"--host-index":     {Hosts: hosts, Index: 2},
		"--handheld-hosts": {Hosts: hosts, HandheldHostCount: 2},
		"--secret":         {Hosts: hosts, StartTime: time.Now()},
	} {
		assert.ErrorContains(t, cluster.validate(), flag)
	}
	_, err := listPorts(65_530, 6)
	assert.ErrorContains(t, err, "--base-port")
}

func TestClockOffsetOfOneMachineIsWithinTheRoundTrip(t *testing.T) {
	l := &launcher{}
	ports, err := l.reservePorts(1)
	require.NoError(t, err)
	l.clockAddress = netip.AddrPortFrom(loopback, ports[0])
	require.NoError(t, l.serveClock())
	offset, roundTrip, err := measureClock(t.Context(), l.clockAddress, time.Minute)
	require.NoError(t, err)
	assert.LessOrEqual(t, offset.Abs(), roundTrip)
	for _, closer := range l.closers {
		assert.NoError(t, closer())
	}
}

func TestDrainWaitsForOpenWorkAndRecoveries(t *testing.T) {
	for name, test := range map[string]struct {
		modify   func(*launcher, *child)
		expected bool
	}{
		"idle":                        {func(*launcher, *child) {}, true},
		"open work":                   {func(_ *launcher, c *child) { c.status.OpenCount = 1 }, false},
		"status from the load":        {func(_ *launcher, c *child) { c.status.Time = time.Second }, false},
		"pending recovery":            {func(l *launcher, _ *child) { l.pendingRecoveryCount = 1 }, false},
		"copies":                      {func(_ *launcher, c *child) { c.status.CopyCount = 1 }, true},
		"copies of a killed handheld": {func(l *launcher, c *child) { c.status.CopyCount, l.hasKilledHandhelds = 1, true }, false},
		"one of several hosts":        {func(l *launcher, _ *child) { l.Cluster.Hosts = make([]string, 2) }, false},
	} {
		running := &child{subprocess: subprocess{command: &exec.Cmd{}}, status: process.Status{Time: time.Hour}}
		l := &launcher{Config: Config{Scenario: parseScenario(t, "extends: demo")}, children: []*child{running}}
		test.modify(l, running)
		assert.Equal(t, test.expected, l.isDrained(), name)
	}
}

func TestRestartReplacesTheDiskAsTheEventSays(t *testing.T) {
	for disk, expected := range map[scenario.Disk]string{scenario.DiskSame: "new", scenario.DiskStale: "old", scenario.DiskEmpty: ""} {
		l := &launcher{Config: Config{Progress: io.Discard}, workDirectory: t.TempDir()}
		c := &child{Assignment: process.Assignment{First: mesh.DroneID(0), Count: 1}}
		path := filepath.Join(l.getDataDirectory(c), "segment")
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
		require.NoError(t, os.WriteFile(path, []byte("old"), 0o600))
		l.copyDisk(c, l.getSnapshotDirectory(c, c.stopEventIndex, 20), false)
		require.NoError(t, os.WriteFile(path, []byte("new"), 0o600))
		require.NoError(t, l.replaceDisk(c, scenario.Event{Disk: disk, StaleByS: 20}))
		content, _ := os.ReadFile(path)
		assert.Equal(t, expected, string(content), disk)
	}
}

func TestIncompleteOrSkewedHostsChangeTheRules(t *testing.T) {
	replaced := mesh.DroneID(1)
	hosts := []report.HostRecord{{IsComplete: true}, {Index: 1, ClockError: 2000, ReplacedAt: 5 * history.Second, Drones: []mesh.NodeID{replaced}}}
	config := getCheckerConfig(hosts)
	assert.EqualValues(t, 5000, config.ClockTolerance)
	assert.True(t, config.SafetyOnly)
	assert.Len(t, hosts[1].Errors, 1, "an unfinished run is a violation")
	assert.True(t, config.IsAuditLost(replaced, history.Second))
	assert.False(t, config.IsAuditLost(replaced, 6*history.Second))
	assert.False(t, config.IsAuditLost(mesh.DroneID(0), history.Second))
}
