package overload

import (
	"context"
	"fmt"
	"io"
	"math"
	"math/rand/v2"

	"github.com/vuhara/swarmnet/internal/testbed/evidence/checker"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/report"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
	"github.com/vuhara/swarmnet/internal/testbed/simulator"
)

const (
	recoverySeedStream = 0x0671
	// The load of a recovery trial is between these shares of its profile's capacity. A third of the trials have the highest.
	minLoadShare, maxLoadShare = 0.3, 0.8
	disturbanceStartS          = 10
	recoveryLimitS             = 30
	// maxDrainS bounds the least possible recovery time of a trial, and so its cost.
	maxDrainS = 80
	// corridorWidthM and corridorHeightM take two rows of seven drones. The longest paths have about seven hops.
	corridorWidthM, corridorHeightM = 9800, 2400
)

// corridorScenario has large messages, which congest a mesh at a small cost in processor time.
const corridorScenario = `
seed: %d
drain_s: 300
area: {width_m: %d, height_m: %d}
command_post: {at: [2000, 1200]}
drones: [{name: fleet, count: 14, pattern: orbit, speed_mps: [12, 22]}]
handhelds: [{name: first, count: 28, walk_mps: 1.2}, {name: second, count: 28, walk_mps: 1.2}]
jobs: {size_kb: [{value: 100}]}
messages:
  size_bytes: [{value: 300, share: 0.4}, {value: 7000, share: 0.58}, {value: 12000, share: 0.02}]
  recipients: {team: 0, nearby: 0.2, anywhere: 0.8, command_post: 0}
  zipf_exponent: 0
radio: {wifi: {profile: %s}, drone: {blockages_per_minute: 1.5}}
`

// corridorProfile has the load that corridorScenario carries undisturbed; see journal/recovery-search.md.
type corridorProfile struct {
	name     string
	capacity Load
}

var corridorProfiles = []corridorProfile{{"europe", Load{2.5, 100}}, {"two_radio", Load{11, 440}}, {"three_radio", Load{17, 680}}}

// recoveryTrial is a swarm below its capacity, with one disturbance.
type recoveryTrial struct {
	trial
	profile   corridorProfile
	loadShare float64
	disturbance
}

// RunRecoveryTrial runs the recovery trial of seed. It requires every promise but P5, and that latency and jobs are as without the
// disturbance from recoveryLimitS after the time at which the spare capacity could have carried its backlog. Two counters show
// how many trials could recover within recoveryLimitS of the disturbance itself, and how many did.
// If log is not nil, it receives a scenario file that repeats the run, with the figures in comments.
func RunRecoveryTrial(ctx context.Context, seed uint64, log io.Writer) simulator.TrialResult {
	t := &recoveryTrial{trial: trial{ctx: ctx, random: rand.New(rand.NewPCG(seed, recoverySeedStream)), log: log}}
	result := simulator.TrialResult{Seed: seed}
	if err := t.runDisturbance(&result); err != nil {
		result.Violations = append(result.Violations, fmt.Sprintf("%s: %v", t.describeTrial(), err))
	}
	return result
}

func (t *recoveryTrial) describeTrial() string {
	return fmt.Sprintf("%s for %d s on %s at %.0f%% of the capacity", t.name, t.durationS, t.profile.name, 100*t.loadShare)
}

// getDrainS returns the least time in which the spare capacity carries the backlog of the disturbance.
func (t *recoveryTrial) getDrainS() int {
	return int(math.Ceil(t.backlogShare * float64(t.durationS) / (1 - t.loadShare)))
}

// drawScenarios returns the scenario of the trial without and with its disturbance, and the time from which it must have recovered.
func (t *recoveryTrial) drawScenarios(seed uint64) (normal, disturbed *scenario.Scenario, limitS int, err error) {
	const extraRange = (maxLoadShare - minLoadShare) / 2
	t.profile, t.loadShare = drawChoice(t.random, corridorProfiles...), min(t.drawBetween(minLoadShare, maxLoadShare+extraRange), maxLoadShare)
	for t.drawDisturbance(); t.getDrainS() > maxDrainS; {
		t.durationS--
	}
	if t.swarm, err = scenario.Parse(fmt.Sprintf(corridorScenario, seed, corridorWidthM, corridorHeightM, t.profile.name)); err != nil {
		return nil, nil, 0, err
	}
	limitS = disturbanceStartS + t.durationS + recoveryLimitS + t.getDrainS()
	normal = replaceLoad(t.swarm, t.profile.capacity.Scale(t.loadShare), scenario.Seconds(limitS+latencyWindowS))
	disturbed = t.addTo(normal)
	return normal, disturbed, limitS, nil
}

func (t *recoveryTrial) runDisturbance(result *simulator.TrialResult) error {
	normal, disturbed, limitS, err := t.drawScenarios(result.Seed)
	if err != nil {
		return err
	}
	outcome, err := runScenario(t.ctx, disturbed)
	if err != nil {
		return err
	}
	defer t.logRun(disturbed, outcome)
	result.Counters = outcome.Counters
	result.Counters["trial_simulated_seconds"] = uint64(normal.DurationS)
	result.Counters["trial_jobs_succeeded"], result.Counters["trial_messages_acknowledged"] = uint64(outcome.Jobs.Succeeded), uint64(outcome.Messages.Acknowledged)
	result.Violations = listSafetyViolations(outcome)

	endS, series := disturbanceStartS+t.durationS, newServiceSeries(outcome)
	before := series.measureWindow(disturbanceStartS - latencyWindowS - 2) // later messages may still be on their way
	getExpected := func(int) serviceLevel { return before }
	if series.measureWindow(limitS).exceeds(before) { // the drones have moved meanwhile
		control, err := runScenario(t.ctx, normal)
		if err != nil {
			return err
		}
		getExpected = func(fromS int) serviceLevel {
			return before.combineWorst(newServiceSeries(control).measureWindow(fromS))
		}
	}
	recoveredS := endS
	for recoveredS <= limitS && series.measureWindow(recoveredS).exceeds(getExpected(recoveredS)) {
		recoveredS++
	}
	t.logComment("%s; its backlog takes at least %d s; recovered after %d s; before it %v", t.describeTrial(), t.getDrainS(), recoveredS-endS, before)
	if t.getDrainS() <= recoveryLimitS {
		result.Counters["trial_recoverable_within_30_s"]++
	}
	if level, expected := series.measureWindow(limitS), getExpected(limitS); level.exceeds(expected) {
		return fmt.Errorf("%d s later it has %v; expected %v", limitS-endS, level, expected)
	}
	if recoveredS-endS <= recoveryLimitS {
		result.Counters["trial_recovered_within_30_s"]++
	}
	return nil
}

// listSafetyViolations omits P5, which presumes the reference hardware and load.
func listSafetyViolations(outcome *report.Report) (violations []string) {
	for _, violation := range outcome.Violations {
		if violation.Promise != checker.P5 {
			violations = append(violations, violation.Promise+": "+violation.Detail)
		}
	}
	return violations
}
