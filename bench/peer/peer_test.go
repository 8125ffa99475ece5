package peer

import (
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
	"github.com/vuhara/swarmnet/internal/testbed/model/trace"
	"github.com/vuhara/swarmnet/internal/testbed/model/workload"
)

// TestMain lets Launch start the test binary as a node process.
func TestMain(m *testing.M) {
	if len(os.Args) != 4 || os.Args[1] != "node" {
		os.Exit(m.Run())
	}
	index, err := strconv.Atoi(os.Args[3])
	if err == nil {
		err = RunProcess(os.Args[2], index)
	}
	if err != nil {
		panic(err)
	}
}

func TestSummaryCountsMissingOperationsAsInfinitelyLate(t *testing.T) {
	sender, recipient := processRecord{Completions: map[uint64]time.Duration{}}, processRecord{Completions: map[uint64]time.Duration{1000: 5 * time.Second}}
	for seed := range uint64(100) {
		sender.Offers = append(sender.Offers, workload.Operation{IsJob: true, Seed: seed, At: time.Second})
		if seed < 98 {
			sender.Completions[seed] = time.Second + time.Duration(seed+1)*100*time.Millisecond
		}
	}
	sender.Offers = append(sender.Offers, workload.Operation{Seed: 1000, At: 4 * time.Second})
	summary := summarizeRecords([]processRecord{sender, recipient}, 3*time.Second)
	require.Equal(t, Latencies{100, 98, 0.3, 5000, 9000, summary.Jobs.P99MS}, summary.Jobs)
	require.True(t, math.IsInf(float64(summary.Jobs.P99MS), 1))
	require.Equal(t, Latencies{1, 1, 1, 1000, 1000, 1000}, summary.Messages)
}

func TestLoadStartsAtTheTraceTimeOfBench(t *testing.T) {
	for droneCount, expected := range map[int]time.Duration{25: 3 * time.Second, 50: 10 * time.Second} {
		s, err := scenario.Parse(fmt.Sprintf("area: {width_m: 100, height_m: 100}\ndrones: [{name: fleet, count: %d}]\nradio: {drone: {correlation_time_s: 1}}", droneCount))
		require.NoError(t, err)
		flights, err := trace.Generate(s)
		require.NoError(t, err)
		p := &process{scenario: s, trace: flights, runConfig: runConfig{Settings: Settings{Setup: time.Minute}, LoadStart: time.Now()}}
		traceTime, loadTime := p.getTraceTime(), p.getLoadTime()
		require.Greater(t, traceTime, p.Setup, "the trace time is positive throughout the setup")
		require.InDelta(t, expected, traceTime%(2*flights.GetLength()), float64(loadTime))
	}
}

func TestLaunchRefusesLoadThatThePeersLack(t *testing.T) {
	for _, override := range []string{"jobs.allow_late=true", "messages.all_hands_per_s=1", "events=[{at_s: 1, kind: heal}]"} {
		s, err := scenario.LoadWithOverrides("demo", []string{override})
		require.NoError(t, err)
		_, err = Launch(t.Context(), s, Settings{Jobs: JobsTCP, Delivery: DeliveryConsumer}, "", t.TempDir())
		require.ErrorContains(t, err, "the peers need a scenario", override)
	}
}

func skipWithoutPeers(t *testing.T) {
	_, babelErr := exec.LookPath("babeld")
	_, kernelErr := os.Stat("/proc/sys/net/ipv4/tcp_rto_max_ms")
	if os.Geteuid() != 0 || babelErr != nil || kernelErr != nil {
		t.Skip("the peers need root, babeld and Linux 6.15 or later")
	}
}

func requireAllCompleted(t *testing.T, s *scenario.Scenario, natsServer string, arguments ...string) *Summary {
	var settings Settings
	flags := pflag.NewFlagSet("", pflag.ContinueOnError)
	settings.AddFlags(flags)
	require.NoError(t, flags.Parse(arguments))
	summary, err := Launch(t.Context(), s, settings, natsServer, filepath.Join(t.TempDir(), "run"))
	require.NoError(t, err)
	require.Positive(t, summary.Jobs.Offered)
	for _, latencies := range []Latencies{summary.Jobs, summary.Messages} {
		require.Equal(t, latencies.Offered, latencies.Completed, "%s", summary)
	}
	return summary
}

func TestPeersCarryJobsOnWiFi(t *testing.T) {
	skipWithoutPeers(t)
	s, err := scenario.Parse(`
duration_s: 3
area: {width_m: 2400, height_m: 100}
drones: [{name: fleet, count: 3, speed_mps: [0, 0]}]
handhelds: [{name: team, count: 6}]
jobs: {deadline_s: 8, size_kb: [{value: 50}], phases: [{per_s: 3}]}
radio: {wifi: {profile: three_radio}}`)
	require.NoError(t, err)
	requireAllCompleted(t, s, "", "--setup", "4s", "--drain", "8s")
}

// The three drones form a line, so the NATS cluster needs Babel's two-hop route.
func TestPeersCarryJobsAndMessages(t *testing.T) {
	skipWithoutPeers(t)
	natsServer := filepath.Join(t.TempDir(), "nats-server")
	output, err := exec.Command("go", "build", "-o", natsServer, "github.com/nats-io/nats-server/v2").CombinedOutput()
	require.NoError(t, err, "%s", output)
	s, err := scenario.Parse(`
duration_s: 3
area: {width_m: 3300, height_m: 100}
drones: [{name: fleet, count: 3, speed_mps: [0, 0]}]
handhelds: [{name: team, count: 6}]
jobs: {deadline_s: 8, size_kb: [{value: 50}], phases: [{per_s: 3}]}
messages: {phases: [{per_s: 10}]}
radio: {drone: {shadowing_sigma_db: 0, correlation_time_s: 1}, handheld: {shadowing_sigma_db: 0}}`)
	require.NoError(t, err)
	for _, jobs := range []string{JobsTCP, JobsJetStream} {
		t.Run(jobs, func(t *testing.T) {
			t.Parallel()
			require.Positive(t, requireAllCompleted(t, s, natsServer, "--jobs", jobs, "--setup", "15s", "--drain", "8s").Messages.Offered)
		})
	}
}
