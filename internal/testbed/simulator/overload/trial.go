package overload

import (
	"context"
	"fmt"
	"io"
	"math"
	"math/rand/v2"

	"go.yaml.in/yaml/v4"

	"github.com/vuhara/swarmnet/internal/testbed/evidence/report"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
	"github.com/vuhara/swarmnet/internal/testbed/simulator"
)

const (
	seedStream                      = 0x0e71
	overloadStartS scenario.Seconds = 2
	// Each measurement covers about windowJobCount jobs at the estimated capacity, and at least minWindowS.
	windowJobCount, minWindowS = 250, 5
	// probeStep is the ratio between the loads of two successive probes.
	probeStep, maxProbeCount = 1.6, 8
	// The swarm sustains a probe if sustainedOnTimeShare of its jobs are on time. Gaps in coverage cost a few.
	sustainedOnTimeShare = 0.85
	// normalLoadShare is the normal load relative to the highest sustained one.
	normalLoadShare = 0.6

	requiredGoodputShare = 0.85
	allowedMissShare     = 0.01
)

// trial is a random swarm that has its capacity measured and is then offered several times as much.
type trial struct {
	ctx           context.Context
	random        *rand.Rand
	log           io.Writer
	swarm         *scenario.Scenario
	windowS       scenario.Seconds // of each probe, and of the settled parts of the overload and the recovery
	sustainedLoad Load
	bestGoodput   float64 // on-time jobs per second
}

// RunTrial runs the overload trial of seed. It requires every promise but P5, which presumes the
// reference hardware; requiredGoodputShare of the swarm's best goodput during the overload; and, from
// report.SettlingTime after it, no more than allowedMissShare of misses that the overload caused.
// If log is not nil, it receives a scenario file that repeats the run, with the figures in comments.
func RunTrial(ctx context.Context, seed uint64, log io.Writer) simulator.TrialResult {
	t := &trial{ctx: ctx, random: rand.New(rand.NewPCG(seed, seedStream)), log: log}
	result := simulator.TrialResult{Seed: seed}
	if err := t.runLoad(&result); err != nil {
		result.Violations = append(result.Violations, err.Error())
	}
	return result
}

func (t *trial) logComment(format string, arguments ...any) {
	if t.log != nil {
		_, _ = fmt.Fprintf(t.log, "# "+format+"\n", arguments...) // The result does not depend on the log.
	}
}

func drawChoice[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func (t *trial) drawBetween(minimum, maximum float64) float64 {
	return minimum + t.random.Float64()*(maximum-minimum)
}

// drawSwarm sets t.swarm and returns an estimate of its capacity.
func (t *trial) drawSwarm(seed uint64) (estimate Load, err error) {
	random := t.random
	droneCount, sizeKB := 4+random.IntN(6), drawChoice(random, 100.0, 200, 400)
	// The reference fleet has one drone for each square of 980 m, and the handhelds have 1,250 m of range.
	rangeFactor := t.drawBetween(0.8, 1.3)
	sideM := math.Round(rangeFactor * t.drawBetween(300, 700) * math.Sqrt(float64(droneCount)))
	meshMbit, accessMbit, slowdown, cores := 20.0, 50.0, 1.0, 0.0
	messagesPerJob := drawChoice(random, 2.0, 8, 16) * sizeKB / 400
	referenceJobsPerDrone := 3.0
	switch random.IntN(5) {
	case 0: // The scans are the limit.
	case 1:
		accessMbit = drawChoice(random, 6.0, 10, 18)
		referenceJobsPerDrone = accessMbit / 7
	case 2:
		meshMbit = drawChoice(random, 3.0, 5, 8)
		referenceJobsPerDrone = meshMbit / 3
	case 3: // All processes share too few cores.
		coresPerDrone := t.drawBetween(0.05, 0.15)
		cores, referenceJobsPerDrone = math.Round(100*coresPerDrone*float64(droneCount))/100, 15*coresPerDrone
	case 4: // Each process has a slow core of its own.
		slowdown = drawChoice(random, 4.0, 8)
		referenceJobsPerDrone = 8 / slowdown
	}
	t.swarm, err = scenario.Parse(fmt.Sprintf(`
seed: %d
area: {width_m: %g, height_m: %[2]g}
drones: [{name: fleet, count: %d, pattern: %s}]
handhelds:
  - {name: searchers, count: %d, walk_mps: 1.2}
  - {name: crowd, count: %d, placement: {kind: point, at: [%.0f, %.0f], radius_m: 100}}
jobs: {size_kb: [{value: %g}]}
radio:
  drone: {range_m: %.0f, rate_mbit: %g, total_mbit: %g, correlation_time_s: 13}
  handheld: {range_m: %.0f, rate_mbit: %g}
  disclose_limits: %t
host: {cores: %g, slowdown: %g}
`, seed, sideM, droneCount, drawChoice(random, scenario.PatternPatrol, scenario.PatternOrbit),
		4*droneCount, drawChoice(random, 5, 20, 80), sideM*t.drawBetween(0.3, 0.7), sideM*t.drawBetween(0.3, 0.7), sizeKB,
		1700*rangeFactor, meshMbit, 3*meshMbit, 1250*rangeFactor, accessMbit, random.IntN(2) == 0, cores, slowdown))
	return Load{1, messagesPerJob}.Scale(referenceJobsPerDrone * float64(droneCount) * 400 / sizeKB), err
}

func getAllowedMissCount(window report.Window) int {
	return int(math.Ceil(allowedMissShare * float64(window.Offered)))
}

// measureCapacity moves from load in steps of probeStep until it has seen the swarm both keep up and fall behind.
func (t *trial) measureCapacity(load Load) error {
	hasExceeded := false
	for range maxProbeCount {
		window, err := MeasureGoodput(t.ctx, t.swarm, load, t.windowS)
		if err != nil {
			return err
		}
		t.logComment("probe with %.1f jobs/s and %.0f messages/s, %v", load.JobsPerS, load.MessagesPerS, window)
		t.bestGoodput = max(t.bestGoodput, float64(window.OnTimePerS))
		if window.OnTimeFraction >= sustainedOnTimeShare {
			t.sustainedLoad, load = load, load.Scale(probeStep)
		} else {
			hasExceeded, load = true, load.Scale(1/probeStep)
		}
		if hasExceeded && t.sustainedLoad.JobsPerS > 0 {
			return nil
		}
	}
	return fmt.Errorf("capacity: %d probes found no limit; the last load was near %.1f jobs/s", maxProbeCount, load.JobsPerS)
}

func (t *trial) runLoad(result *simulator.TrialResult) error {
	estimate, err := t.drawSwarm(result.Seed)
	if err != nil {
		return err
	}
	t.windowS = scenario.Seconds(max(minWindowS, math.Round(windowJobCount/estimate.JobsPerS)))
	if err := t.measureCapacity(estimate); err != nil {
		return err
	}
	normalLoad := t.sustainedLoad.Scale(normalLoadShare)
	extraLoad := normalLoad.Scale(t.drawBetween(2, 5)*t.bestGoodput/normalLoad.JobsPerS - 1)
	if t.random.IntN(2) == 0 {
		extraLoad.MessagesPerS = 0
	}
	overloadEndS := overloadStartS + report.SettlingTime + t.windowS
	normal := replaceLoad(t.swarm, normalLoad, overloadEndS+report.SettlingTime+t.windowS)
	overloaded := addLoad(normal, extraLoad, overloadStartS, overloadEndS)
	outcome, err := runScenario(t.ctx, overloaded)
	if err != nil {
		return err
	}
	t.logRun(overloaded, outcome)
	result.Counters = outcome.Counters
	result.Counters["trial_simulated_seconds"] = uint64(normal.DurationS)
	result.Counters["trial_jobs_succeeded"], result.Counters["trial_jobs_refused"] = uint64(outcome.Jobs.Succeeded), uint64(outcome.Jobs.Refused)
	result.Counters["trial_jobs_refused_after_upload"] = uint64(outcome.Jobs.RefusedAfterUpload)
	result.Counters["trial_messages_acknowledged"] = uint64(outcome.Messages.Acknowledged)
	result.Violations = t.checkOverload(outcome)
	return t.checkRecovery(*outcome.Phases[2].Settled, addLoad(normal, Load{}, overloadStartS, overloadEndS))
}

func (t *trial) logRun(s *scenario.Scenario, outcome *report.Report) {
	if t.log == nil {
		return
	}
	for _, phase := range outcome.Phases {
		t.logComment("%v", phase)
	}
	text, _ := yaml.Marshal(s) // A scenario always encodes.
	_, _ = t.log.Write(text)
}

func (t *trial) checkOverload(outcome *report.Report) (violations []string) {
	if goodput := outcome.Phases[1].Settled.OnTimePerS; float64(goodput) < requiredGoodputShare*t.bestGoodput {
		violations = append(violations, fmt.Sprintf("goodput: %v jobs/s were on time during the overload; expected %.0f%% of the swarm's best, %.1f",
			goodput, 100*requiredGoodputShare, t.bestGoodput))
	}
	return append(violations, listSafetyViolations(outcome)...)
}

// checkRecovery does not count the misses that also occur without the overload, such as those of a
// handheld that no drone covers. The scenario normal has the same phases, and the same jobs in that window.
func (t *trial) checkRecovery(window report.Window, normal *scenario.Scenario) error {
	if window.Offered-window.OnTime <= getAllowedMissCount(window) {
		return nil
	}
	control, err := runScenario(t.ctx, normal)
	if err != nil {
		return err
	}
	if expected := control.Phases[2].Settled; expected.OnTime-window.OnTime > getAllowedMissCount(window) {
		return fmt.Errorf("recovery: %d of %d jobs were on time from %g s after the overload, and %d without it", window.OnTime, window.Offered, report.SettlingTime, expected.OnTime)
	}
	return nil
}
