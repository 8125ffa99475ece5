package main

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/audit"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/history"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/report"
)

// runMainVariable makes the test binary act as swarmnet, as do the processes that it then launches.
const runMainVariable = "SWARMNET_TEST_RUN_MAIN"

func TestMain(m *testing.M) {
	if os.Getenv(runMainVariable) != "" {
		main()
		return
	}
	os.Exit(m.Run())
}

// smallSwarm has four drones that all hear each other and every handheld, and deadlines that a slow
// test machine can meet.
const smallSwarm = `
duration_s: 6
area: {width_m: 600, height_m: 600}
drones: [{name: fleet, count: 4, speed_mps: [0, 0]}]
handhelds: [{name: teams, count: 4}, {name: cameras, count: 2}]
jobs: {deadline_s: 10, size_kb: [{value: 100}], phases: [{from_s: 0, per_s: 3}]}
messages: {phases: [{from_s: 0, per_s: 30}]}
radio: {drone: {correlation_time_s: 13}}
`

// swarmnetRunner runs commands with a private temporary directory and client profile.
type swarmnetRunner struct {
	*testing.T
	directory  string
	executable string // the test binary by default
}

func newSwarmnetRunner(t *testing.T, scenarioSuffix string) swarmnetRunner {
	t.Parallel()
	executable, err := os.Executable()
	require.NoError(t, err)
	runner := swarmnetRunner{t, t.TempDir(), executable}
	require.NoError(t, os.WriteFile(runner.getPath("scenario.yaml"), []byte(smallSwarm+scenarioSuffix), 0o644))
	return runner
}

func (r swarmnetRunner) getPath(elements ...string) string {
	return filepath.Join(r.directory, filepath.Join(elements...))
}

func (r swarmnetRunner) newCommand(arguments ...string) *exec.Cmd {
	command := exec.CommandContext(r.Context(), r.executable, arguments...)
	command.Dir = r.directory
	command.Env = append(os.Environ(), runMainVariable+"=1", "TMPDIR="+r.directory, client.ProfileVariable+"="+r.getPath("profile.json"))
	return command
}

func (r swarmnetRunner) runSuccessfully(arguments ...string) string {
	output, err := r.newCommand(arguments...).CombinedOutput()
	require.NoError(r, err, "%s", output)
	return string(output)
}

func (r swarmnetRunner) expectFailure(expectedText string, arguments ...string) {
	output, err := r.newCommand(arguments...).CombinedOutput()
	assert.Error(r, err)
	assert.Contains(r, string(output), expectedText)
}

func (r swarmnetRunner) readReport(directory string) (result report.Report) {
	content, err := os.ReadFile(r.getPath(directory, "report.json"))
	require.NoError(r, err)
	require.NoError(r, json.Unmarshal(content, &result))
	return result
}

// startUntilOutput starts a command and returns once it has printed expectedText.
func (r swarmnetRunner) startUntilOutput(expectedText string, arguments ...string) (*exec.Cmd, string) {
	command := r.newCommand(arguments...)
	pipe, err := command.StdoutPipe()
	require.NoError(r, err)
	command.Stderr = command.Stdout
	require.NoError(r, command.Start())
	output := ""
	for lines := bufio.NewScanner(pipe); !strings.Contains(output, expectedText); output += lines.Text() + "\n" {
		require.True(r, lines.Scan(), "the command ended early:\n%s", output)
	}
	go func() { _, _ = io.Copy(io.Discard, pipe) }()
	return command, output
}

// listTestbedProcesses returns the IDs of the drone and handheld processes that run in the test's directory.
func (r swarmnetRunner) listTestbedProcesses() (ids []string) {
	paths, _ := filepath.Glob("/proc/[0-9]*")
	if len(paths) == 0 {
		r.Skip("this test lists processes through /proc")
	}
	for _, path := range paths {
		directory, _ := os.Readlink(filepath.Join(path, "cwd"))
		if commandLine, _ := os.ReadFile(filepath.Join(path, "cmdline")); directory == r.directory && strings.Contains(string(commandLine), "testbed-process") {
			ids = append(ids, filepath.Base(path))
		}
	}
	return ids
}

func TestJobSurvivesTheKillOfItsLeaseHolder(t *testing.T) {
	// The jobs arrive by 2.1 s, so each is accepted or refused before the kill at 4.5 s. A scan takes 6 s on two
	// drones, so none has ended. The holder's state therefore does not change while the launcher selects and kills it.
	runner := newSwarmnetRunner(t, "events: [{at_s: 4.5, kind: kill, drone: {holding_jobs: 1}}]")
	runner.runSuccessfully("bench", "scenario.yaml", "--out", "out",
		"--set", "jobs={deadline_s: 60, work_ms: 12000, size_kb: [{value: 100}], phases: [{from_s: 0, to_s: 2.1, per_s: 3}]}")
	result := runner.readReport("out")
	assert.Equal(t, map[string]int{"kill": 1}, result.Faults)
	assert.Positive(t, result.Jobs.Affected)
	assert.Equal(t, result.Jobs.Affected, result.Jobs.AffectedSucceeded)
	const killTime, takeoverTimeout = 4500 * time.Millisecond, 9 * time.Second // the jobs' deadline would hide a slow takeover
	hasTimelyTakeover := false
	require.NoError(t, history.ReadDirectories([]string{runner.getPath("out")}, history.AuditDirectory, func(record history.AuditRecord) {
		delay := record.Time - history.ToMicros(killTime)
		hasTimelyTakeover = hasTimelyTakeover || record.Kind == audit.Takeover && delay >= 0 && delay < history.ToMicros(takeoverTimeout)
	}))
	assert.True(t, hasTimelyTakeover, "no standby took over within %v of the kill", takeoverTimeout)
	assert.Equal(t, result.Messages.Offered, result.Messages.Delivered)
	assert.NoDirExists(t, runner.getPath("out", "swarmnet-work-0"))

	runner.runSuccessfully("check", "out")
	path := runner.getPath("out", history.HistoryDirectory, "h0-h3.jsonl")
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, []byte(strings.Replace(string(content), `"correct":true`, `"correct":false`, 1)), 0o644))
	runner.expectFailure("does not match its image", "check", "out")
}

func TestEveryEventKindIsApplied(t *testing.T) {
	runner := newSwarmnetRunner(t, `
events:
  - {at_s: 0.2, kind: clock_skew, drone: {group: fleet, fraction: 0.5}, offset_s: -600, drift_ppm: 200}
  - {at_s: 0.4, kind: pause, drone: {random: 1}, for_s: 0.3}
  - {at_s: 0.8, kind: isolate, drone: {nearest_to: [0, 0]}, links: mesh, for_s: 0.3}
  - {at_s: 1.2, kind: kill, drone: {random: 1}, label: crashed}
  - {at_s: 1.4, kind: restart, drone: crashed, disk: stale, stale_by_s: 1}
  - {at_s: 1.8, kind: kill_handhelds, group: cameras, for_s: 0.5, disk: same}
  - {at_s: 2.5, kind: link_storm, fraction: 0.3, window_s: 0.2, for_s: 0.3}
  - {at_s: 3.0, kind: jam, center: [300, 300], radius_m: 900, loss: 0.3, for_s: 0.3}
  - {at_s: 3.4, kind: handhelds_offline, group: teams, for_s: 0.3}
  - {at_s: 3.8, kind: partition, line: [[300, 0], [300, 600]]}
  - {at_s: 4.2, kind: heal}
  - {at_s: 4.5, kind: drain, drone: {group: fleet, index: 2}, label: landed}
  - {at_s: 5.9, kind: restart, drone: landed, disk: empty}`)
	runner.runSuccessfully("bench", "scenario.yaml", "--out", "out")
	result := runner.readReport("out")
	assert.Equal(t, map[string]int{
		"clock_skew": 1, "pause": 1, "isolate": 1, "kill": 1, "restart": 2, "kill_handhelds": 1, "restart_handhelds": 1,
		"link_storm": 1, "jam": 1, "handhelds_offline": 1, "partition": 1, "heal": 1, "drain": 1,
	}, result.Faults)
	assert.Positive(t, result.Jobs.Succeeded)
	assert.Positive(t, result.Links.Traffic.LinkDownDrops, "only an event takes a link of this swarm down")
}

func TestHostsShareARunAndOneRejoinsAfterACrash(t *testing.T) {
	runner := newSwarmnetRunner(t, "events: [{at_s: 0.5, kind: link_storm, fraction: 0.2, for_s: 0.3}, {at_s: 5, kind: pause, drone: {random: 1}, for_s: 0.2}]")
	// The port of a bound socket is an offset that no concurrent run of this test has.
	reservation, err := net.ListenPacket("udp", "127.0.0.1:0")
	require.NoError(t, err)
	defer func() { _ = reservation.Close() }()
	basePort, startTime := 4096+reservation.LocalAddr().(*net.UDPAddr).Port%1000*8, time.Now().Add(2*time.Second)
	getArguments := func(index int) []string {
		return strings.Fields(fmt.Sprintf("bench scenario.yaml --drain 6s --hosts %s --handheld-hosts 1 --secret test --start-time %d --base-port %d --host-index %d --out out%[4]d",
			strings.Repeat(",127.0.0.1", 5)[1:], startTime.Unix(), basePort, index))
	}
	var hosts []*exec.Cmd
	for _, index := range []int{0, 2, 3, 4} {
		host, _ := runner.startUntilOutput("generating", getArguments(index)...)
		hosts = append(hosts, host)
	}
	crashed, _ := runner.startUntilOutput("load ", getArguments(1)...)
	require.NoError(t, crashed.Process.Kill())
	require.Error(t, crashed.Wait())
	runner.runSuccessfully(getArguments(1)...)
	for _, host := range hosts {
		require.NoError(t, host.Wait())
	}

	runner.expectFailure("host 3 of 5 is missing", "check", "out0", "out1", "out2", "out4")
	runner.runSuccessfully("check", "out4", "out3", "out2", "out1", "out0")
	result := runner.readReport("out4")
	assert.Equal(t, map[string]int{"link_storm": 1, "pause": 1, "kill": 1, "restart": 1}, result.Faults)
	assert.Equal(t, 1, result.Host.Machines, "all five launchers have one address")
	assert.Positive(t, result.Jobs.Succeeded)
	assert.Positive(t, result.Host.MaxClockErrorMS)
}

func TestUpServesClientsAndCleansUpAfterAnInterrupt(t *testing.T) {
	runner := newSwarmnetRunner(t, "")
	up, output := runner.startUntilOutput("Press Ctrl-C", "up", "scenario.yaml")
	assert.Contains(t, output, "survivor at")
	runner.runSuccessfully("send", "--until", "delivered", "h5", "Meet at the school")
	assert.Contains(t, runner.runSuccessfully("inbox", "--as", "h5"), "Meet at the school")
	assert.Len(t, runner.listTestbedProcesses(), 6)

	require.NoError(t, up.Process.Signal(syscall.SIGINT))
	require.NoError(t, up.Wait())
	assert.Empty(t, runner.listTestbedProcesses())
	entries, err := os.ReadDir(runner.directory)
	require.NoError(t, err)
	assert.Empty(t, slices.DeleteFunc(entries, func(entry os.DirEntry) bool { return entry.Name() == "scenario.yaml" }))
}

func TestNoProcessOutlivesAKilledLauncher(t *testing.T) {
	runner := newSwarmnetRunner(t, "events: [{at_s: 0, kind: pause, drone: {random: 1}, for_s: 60}]")
	bench, _ := runner.startUntilOutput("load ", "bench", "scenario.yaml", "--out", "out")
	assert.Len(t, runner.listTestbedProcesses(), 6)
	require.NoError(t, bench.Process.Kill())
	require.Error(t, bench.Wait())
	assert.Eventually(t, func() bool { return len(runner.listTestbedProcesses()) == 0 }, 20*time.Second, 50*time.Millisecond)
	runner.expectFailure("did not finish the run", "check", "out")
}

func TestBenchKeepsFilesThatItDidNotWrite(t *testing.T) {
	runner := newSwarmnetRunner(t, "")
	require.NoError(t, os.WriteFile(runner.getPath("report.html"), nil, 0o644))
	runner.expectFailure("is not the output of an earlier run", "bench", "scenario.yaml", "--out", ".")
	assert.FileExists(t, runner.getPath("report.html"))
}
