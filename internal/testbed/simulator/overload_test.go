package simulator

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/history"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
)

// overloadScenario has the density and the per-drone load of peak.yaml.
const overloadScenario = `
extends: peak.yaml
duration_s: 60
area: {width_m: 6000, height_m: 3000}
command_post: {at: [1500, 1500]}
drones: [{name: fleet, count: 18, pattern: patrol, speed_mps: [12, 22]}]
handhelds: [{name: searchers, count: 150, placement: {kind: uniform}, walk_mps: 1.2}]
jobs: {phases: [{from_s: 0, per_s: 36}]}
messages: {recipients: {team: 0.5, nearby: 0.2, anywhere: 0.3, command_post: 0}, phases: [{from_s: 0, per_s: 600}]}
`

// sharedHost runs all machines on one processor that handles workPerTick packets and relayed datagrams
// per tick. Extra traffic therefore delays ticks, which is the feedback that can sustain an overload.
type sharedHost struct {
	*Swarm
	workPerTick, credit, pastWork float64
	stalledUntil                  []time.Duration // by machine
	nextMachine                   int
}

func (h *sharedHost) getWork() (work float64) {
	for _, current := range h.machines {
		for _, member := range current.nodes {
			traffic := member.port.GetStatistics()
			work += float64(traffic.SentPackets + traffic.DeliveredPackets)
		}
	}
	for _, current := range h.shards {
		work += float64(current.counters["route_forwarded"] + current.counters["route_rerouted"])
	}
	return work
}

// run ticks the machines in turn for duration. The host runs fewer of them per tick as its CPU deficit grows.
func (h *sharedHost) run(duration time.Duration, getStall func() time.Duration) {
	for end := h.Now() + duration; h.Now() < end; h.runTick() {
		work := h.getWork()
		h.credit, h.pastWork = min(h.credit+h.workPerTick-(work-h.pastWork), 5*h.workPerTick), work
		runCount := len(h.machines)
		if h.credit < 0 {
			runCount = int(float64(runCount) * math.Exp(h.credit/h.workPerTick/5))
		}
		for offset := range h.machines {
			index := (h.nextMachine + offset) % len(h.machines)
			isRunning := offset < runCount && h.Now() >= h.stalledUntil[index]
			h.machines[index].process.SetPaused(!isRunning)
			if isRunning {
				h.stalledUntil[index] = h.Now() + getStall()
			}
		}
		h.nextMachine += runCount
	}
}

func TestSwarmRecoversUnderLoadAfterItsHostStalls(t *testing.T) {
	const stallPeriod, recoveryLimit, observation = 20 * time.Second, 10 * time.Second, 5 * time.Second
	const capacityFactor = 1.5 // the host's capacity relative to the normal load
	parsed, err := scenario.Parse(overloadScenario)
	require.NoError(t, err)
	swarm, err := NewSwarm(Config{Scenario: parsed})
	require.NoError(t, err)
	swarm.StartLoad()
	host := &sharedHost{Swarm: swarm, stalledUntil: make([]time.Duration, len(swarm.machines))}
	bootWork := host.getWork()
	swarm.Run(2 * time.Second)
	host.pastWork = host.getWork()
	host.workPerTick = capacityFactor * (host.pastWork - bootWork) / float64(2*time.Second/mesh.TickInterval)

	random := rand.New(rand.NewPCG(parsed.Seed, 0))
	host.run(stallPeriod, func() time.Duration {
		return 200*time.Millisecond + time.Duration(random.Int64N(int64(1100*time.Millisecond)))
	})
	recoveredAt := swarm.Now() + recoveryLimit
	host.run(recoveryLimit+observation, func() time.Duration { return 0 })
	swarm.StopLoad()
	host.run(3*time.Second, func() time.Duration { return 0 })

	var jobCount, onTimeCount, messageCount, promptCount float64
	for _, record := range swarm.Index.Jobs {
		if record.Submitted.Time >= history.ToMicros(recoveredAt) {
			jobCount++
			if record.GetOutcome() != nil && record.GetOutcome().Status == job.Succeeded {
				onTimeCount++
			}
		}
	}
	for _, record := range swarm.Index.Messages {
		if record.SubmittedAt >= history.ToMicros(recoveredAt) {
			messageCount++
			if record.GetLatency() <= history.ToMicros(2*time.Second) {
				promptCount++
			}
		}
	}
	require.Greater(t, onTimeCount/jobCount, 0.97)
	require.Greater(t, promptCount/messageCount, 0.97)
	for _, current := range swarm.machines {
		current.process.SetPaused(false)
	}
	require.Empty(t, swarm.CheckCompletion())
}
