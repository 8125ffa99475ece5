package simulator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/history"
	"github.com/vuhara/swarmnet/internal/testbed/knownissue"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
)

const shuttleScenario = "../../../scenarios/variants/shuttle.yaml"

var shuttle = mesh.DroneID(0)

// planlessNavigator is the navigator of a drone that is flown by hand.
type planlessNavigator struct{ geo.Navigator }

func (planlessNavigator) AppendPlan(waypoints []geo.Waypoint, _ time.Duration) []geo.Waypoint {
	return waypoints
}

func TestShuttleCarriesMessagesAndReceiptsAcrossAPermanentPartition(t *testing.T) {
	for name, adapt := range map[string]func(*Config){
		"by flight plan": func(*Config) {},
		"by motion": func(config *Config) {
			config.WrapNavigator = func(_ mesh.NodeID, navigator geo.Navigator) geo.Navigator { return planlessNavigator{navigator} }
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			parsed, err := scenario.Load(shuttleScenario)
			require.NoError(t, err)
			config := Config{Scenario: parsed, WorkerCount: 1}
			adapt(&config)
			f := startFixture(t, config)
			f.SendMessage(sender, message.Request{Content: message.Content{Channel: message.AllHands}})
			f.SendMessage(sender, message.Request{Content: message.Content{Channel: "team"}, Recipients: []mesh.NodeID{recipient, mesh.HandheldID(7), mesh.HandheldID(8)}})
			f.requireFerryService()
		})
	}
}

// requireTimelyCrossings runs a scenario whose first drone shuttles along the X axis. Every acknowledged
// message must arrive within one crossing of the next departure from its sender's side, and its sender
// must know that one crossing later.
func (f *fixture) requireTimelyCrossings() (crossedCount, copyCount int) {
	group := f.Scenario.Drones[0]
	westX, eastX := group.Region[0], group.Region[2]
	crossing := time.Duration((eastX - westX) / group.SpeedMPS[0] * float64(time.Second))
	isEast := func(id mesh.NodeID) bool { return f.GetPosition(id).X > (westX+eastX)/2 }
	departures, knownAt := map[bool][]time.Duration{}, map[string]time.Duration{}
	for _, current := range f.handhelds {
		current.handheld.Messages.Observe(func(status message.Status) { knownAt[status.ID.String()] = f.Now() })
	}
	for wasEastbound, previousX := false, f.GetPosition(shuttle).X; f.Now() < f.Scenario.DurationS.Duration(); {
		f.Run(time.Second)
		x := f.GetPosition(shuttle).X
		if isEastbound := x > previousX; isEastbound != wasEastbound && isEastbound != isEast(shuttle) && min(x-westX, eastX-x) < 100 {
			departures[!isEastbound] = append(departures[!isEastbound], f.Now())
		}
		wasEastbound, previousX = x > previousX, x
	}
	f.finish()
	crossedCount, leastMargin := 0, crossing
	for _, record := range f.Index.Messages {
		if !slices.ContainsFunc(record.Recipients, func(id mesh.NodeID) bool { return isEast(id) != isEast(record.Sender) }) {
			continue
		}
		require.NotEqual(f.t, history.Never, record.AcknowledgedAt, record.ID)
		own := departures[isEast(record.Sender)]
		index, _ := slices.BinarySearch(own, record.AcknowledgedAt.Duration())
		margin := own[index] + crossing - (record.SubmittedAt + record.GetLatency()).Duration()
		require.Positive(f.t, margin, "%s, acknowledged at %v; departures %v", record.ID, record.AcknowledgedAt.Duration(), own)
		require.Less(f.t, knownAt[record.ID], own[index]+2*crossing, "the receipt of %s", record.ID)
		crossedCount, leastMargin = crossedCount+1, min(leastMargin, margin)
	}
	copyCount = int(f.GetCounters()["message_ferried"])
	f.t.Logf("%d messages crossed with %d extra copies, at least %v early", crossedCount, copyCount, leastMargin)
	require.Greater(f.t, crossedCount, 100)
	return crossedCount, copyCount
}

func (f *fixture) requireFerryService() {
	crossedCount, copyCount := f.requireTimelyCrossings()
	require.LessOrEqual(f.t, copyCount, 2*crossedCount)
}

// The shuttle never leaves radio range of either side, so only the directory shows that it is needed.
func TestDroneCarriesMessagesAroundAnObstacle(t *testing.T) {
	t.Parallel()
	parsed, err := scenario.Parse(`
seed: 5
duration_s: 400
area: {width_m: 4000, height_m: 1000}
command_post: {at: [0, 0]}
drones:
  - {name: shuttle, count: 1, pattern: survey, speed_mps: [10, 10], region: [1550, 500, 2450, 500]}
  - {name: west, count: 2, speed_mps: [0, 0], region: [500, 0, 1500, 1000]}
  - {name: east, count: 2, speed_mps: [0, 0], region: [2500, 0, 3500, 1000]}
handhelds:
  - {name: west_camp, count: 2, placement: {kind: point, at: [600, 500], radius_m: 50}, walk_mps: 0}
  - {name: east_camp, count: 2, placement: {kind: point, at: [3400, 500], radius_m: 50}, walk_mps: 0}
messages:
  recipients: {team: 0, nearby: 0, anywhere: 1, command_post: 0}
  phases: [{from_s: 1, to_s: 60, per_s: 4}]
radio: {drone: {range_m: 2500, shadowing_sigma_db: 0, correlation_time_s: 13}, handheld: {range_m: 900, shadowing_sigma_db: 0}}
events: [{at_s: 0, kind: partition, line: [[2000, 0], [2000, 1000]]}]
`)
	require.NoError(t, err)
	f := startFixture(t, Config{Scenario: parsed})
	f.ScheduleEvents()
	f.requireFerryService()
}

// Each shuttle flies half of the way, and they meet in the middle. No radio path ever joins the camps.
func TestKnownIssueTwoShuttlesPassNoMessageOn(t *testing.T) {
	knownissue.Expect(t, "a ferry passes nothing to another ferry")
	parsed, err := scenario.Parse(`
seed: 5
duration_s: 1200
area: {width_m: 9000, height_m: 1000}
command_post: {at: [0, 0]}
drones:
  - {name: west_shuttle, count: 1, pattern: survey, speed_mps: [29, 29], region: [1500, 500, 4400, 500]}
  - {name: east_shuttle, count: 1, pattern: survey, speed_mps: [21, 21], region: [4600, 500, 7500, 500]}
  - {name: west, count: 3, speed_mps: [0, 0], region: [700, 400, 1100, 600]}
  - {name: east, count: 2, speed_mps: [0, 0], region: [7900, 400, 8300, 600]}
handhelds:
  - {name: west_camp, count: 1, placement: {kind: point, at: [600, 500], radius_m: 50}, walk_mps: 0}
  - {name: east_camp, count: 1, placement: {kind: point, at: [8400, 500], radius_m: 50}, walk_mps: 0}
radio: {drone: {range_m: 1200, shadowing_sigma_db: 0}, handheld: {range_m: 700, shadowing_sigma_db: 0}}
`)
	require.NoError(t, err)
	f := startFixture(t, Config{Scenario: parsed})
	f.waitUntil(5*time.Minute, "departure", func() bool { return f.GetPosition(shuttle).X > 3000 }) // so the shuttle is no custodian
	sent := f.storeMessages(1)[0]
	f.waitUntil(5*time.Minute, "loaded ferry", func() bool { return f.GetCounters()["message_ferried"] > 0 })
	f.waitUntil(20*time.Minute, "meeting", func() bool { return f.GetPosition(mesh.DroneID(1)).X-f.GetPosition(shuttle).X < 800 })
	f.RunUntil(10*time.Minute, func() bool { return len(sent.Deliveries) > 0 })
	require.Empty(t, f.CheckSafety())
	f.requireDeliveredOnce(sent)
}

func TestMessagesCrossAPartitionWithoutGPS(t *testing.T) {
	t.Parallel()
	parsed, err := scenario.Load(shuttleScenario)
	require.NoError(t, err)
	startFixture(t, Config{Scenario: parsed, WrapNavigator: RemoveFix}).requireFerryService()
}

// With these seeds, the signal levels predict a departure of the shuttle too late.
func TestMessageCatchesAReturnedFerryWithoutGPS(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{34, 36, 41, 42} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			parsed, err := scenario.Load(shuttleScenario)
			require.NoError(t, err)
			parsed.Seed = seed
			startFixture(t, Config{Scenario: parsed, WrapNavigator: RemoveFix}).requireTimelyCrossings()
		})
	}
}
