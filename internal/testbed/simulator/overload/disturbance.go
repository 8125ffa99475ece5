package overload

import (
	"slices"

	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
)

const minDisturbanceS, maxDisturbanceS = 2, 20

// disturbance is a fault or a surge from disturbanceStartS on.
type disturbance struct {
	name      string
	durationS int
	// backlogShare bounds the rate at which messages accumulate during it on ideal nodes, as a share of the capacity.
	backlogShare float64
	surge        Load
	maydaysPerS  float64
	event        scenario.Event // without its times; its Kind is empty for a surge
}

// drawDisturbance sets t.disturbance.
func (t *recoveryTrial) drawDisturbance() {
	capacity, load := t.profile.capacity, t.loadShare
	center := scenario.Position{corridorWidthM * t.drawBetween(0.2, 0.8), corridorHeightM / 2}
	excess, droneCount := t.drawBetween(0.2, 2), 1+t.random.IntN(3)
	// A cut stops about half of the messages, and all of those that load the mesh most.
	t.disturbance = drawChoice(t.random,
		disturbance{name: "a surge of messages", backlogShare: excess, surge: Load{MessagesPerS: capacity.MessagesPerS * (1 - load + excess)}},
		disturbance{name: "a surge of jobs", backlogShare: load, surge: Load{JobsPerS: capacity.JobsPerS * 5 * excess}},
		disturbance{name: "a surge of jobs and messages", backlogShare: load + excess, surge: capacity.Scale(1 - load + excess)},
		disturbance{name: "a burst of maydays", maydaysPerS: 5 * excess},
		disturbance{name: "a jam", backlogShare: load, event: scenario.Event{Kind: scenario.EventJam, Center: center, RadiusM: t.drawBetween(1000, 4000), Loss: t.drawBetween(0.3, 0.9)}},
		disturbance{name: "an outage of all links", backlogShare: load, event: scenario.Event{Kind: scenario.EventJam, Center: center, RadiusM: corridorWidthM, Loss: 1}},
		disturbance{name: "an outage of half of the handhelds", backlogShare: 0.75 * load, event: scenario.Event{Kind: scenario.EventHandheldsOffline, Group: "first"}},
		disturbance{name: "a partition", backlogShare: load, event: scenario.Event{Kind: scenario.EventPartition, Line: [2]scenario.Position{{center[0], -1000}, {center[0], corridorHeightM + 1000}}}},
		disturbance{name: "a link storm", backlogShare: load / 2, event: scenario.Event{Kind: scenario.EventLinkStorm, Fraction: t.drawBetween(0.2, 0.6), WindowS: 1}},
		disturbance{name: "a kill", backlogShare: load * float64(droneCount) / 3, event: scenario.Event{Kind: scenario.EventKill, Drone: scenario.Selector{NearestTo: &center, Count: &droneCount}, Label: "killed"}},
		disturbance{name: "a radar", event: scenario.Event{Kind: scenario.EventRadar, Center: center, RadiusM: t.drawBetween(500, 1500)}},
	)
	t.durationS = minDisturbanceS + t.random.IntN(maxDisturbanceS-minDisturbanceS+1)
	if t.event.Kind == scenario.EventRadar {
		// Only three_radio has such channels. They stay barred, so the capacity is that of two_radio afterwards.
		t.profile = corridorProfile{"three_radio", corridorProfiles[1].capacity}
	}
}

// addTo returns a copy of normal with the disturbance.
func (d disturbance) addTo(normal *scenario.Scenario) *scenario.Scenario {
	fromS, toS := scenario.Seconds(disturbanceStartS), scenario.Seconds(disturbanceStartS+d.durationS)
	disturbed := addLoad(normal, d.surge, fromS, toS)
	if d.maydaysPerS > 0 {
		disturbed.Messages.Maydays = append(slices.Clip(normal.Messages.Maydays), scenario.Phase{FromS: fromS, ToS: toS, PerS: d.maydaysPerS})
	}
	d.event.AtS = fromS
	switch d.event.Kind {
	case "":
	case scenario.EventPartition:
		disturbed.Events = []scenario.Event{d.event, {AtS: toS, Kind: scenario.EventHeal}}
	case scenario.EventKill:
		disturbed.Events = []scenario.Event{d.event, {AtS: toS, Kind: scenario.EventRestart, Drone: scenario.Selector{Label: d.event.Label}}}
	default:
		d.event.ForS = toS - fromS
		disturbed.Events = []scenario.Event{d.event}
	}
	return disturbed
}
