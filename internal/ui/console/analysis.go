package console

import (
	"cmp"
	"slices"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/mission/roster"
	"github.com/vuhara/swarmnet/internal/protocol/telemetry"
)

const (
	// A drone is overloaded above busyUtilization, or when at least overloadedFraction of its handhelds'
	// jobs, and at least minOverloadedPerSecond of them, are refused for lack of capacity.
	busyUtilization        = 0.9
	overloadedFraction     = 0.05
	minOverloadedPerSecond = 0.3
	// reachQuantile selects the coverage radius among the drones' distances to their farthest handheld.
	// It is low because favorable fading lengthens most drones' longest link.
	reachQuantile = 0.25
	minReachM     = 300
)

type droneState string

const (
	droneReporting  droneState = "reporting"
	droneOverloaded droneState = "overloaded"
	droneDraining   droneState = "draining"
	droneLanded     droneState = "landed"  // silent after it reported that it was draining
	droneSilent     droneState = "silent"  // lost or cut off by itself
	droneCutOff     droneState = "cut_off" // fell silent together with its neighbors
)

// coverage is what the command post knows of a handheld's access to the swarm.
type coverage int

const (
	coverageGood   coverage = iota
	coverageSingle          // the handheld has only one drone in range
	coverageNone            // no drone reports it any more
	coverageCutOff          // its last drone is cut off, so it may still be served there
)

// analysis derives the state of each drone and handheld from a picture.
type analysis struct {
	telemetry.Picture
	roster     *roster.Roster
	reachM     float64
	states     []droneState // by index into Drones
	coverages  []coverage   // by index into Handhelds
	partitions [][]int      // groups of cut-off drones
}

func analyzePicture(picture telemetry.Picture, roster *roster.Roster) *analysis {
	a := &analysis{Picture: picture, roster: roster, reachM: minReachM}
	var reaches []float64
	for _, drone := range picture.Drones {
		a.states = append(a.states, a.classifyDrone(drone))
		if drone.ReachM > 0 {
			reaches = append(reaches, drone.ReachM)
		}
	}
	slices.Sort(reaches)
	if len(reaches) > 0 {
		a.reachM = max(minReachM, reaches[int(reachQuantile*float64(len(reaches)))])
	}
	a.findPartitions()
	for _, handheld := range picture.Handhelds {
		a.coverages = append(a.coverages, a.classifyHandheld(handheld))
	}
	return a
}

func (a *analysis) isCollecting() bool { return a.SubscribedFor < a.SilenceLimit }

func (a *analysis) isFresh(index int) bool { return a.Drones[index].Age < a.SilenceLimit }

func (a *analysis) findDrone(id mesh.NodeID) (index int, found bool) {
	return slices.BinarySearchFunc(a.Drones, id, func(drone telemetry.DroneState, id mesh.NodeID) int { return cmp.Compare(drone.ID, id) })
}

func (a *analysis) classifyDrone(drone telemetry.DroneState) droneState {
	switch isSilent := drone.Age >= a.SilenceLimit; {
	case isSilent && drone.Load.IsDraining:
		return droneLanded
	case isSilent:
		return droneSilent
	case drone.Load.IsDraining:
		return droneDraining
	case drone.Load.Utilization >= busyUtilization ||
		drone.OverloadedPerSecond >= max(minOverloadedPerSecond, overloadedFraction*drone.JobsPerSecond):
		return droneOverloaded
	}
	return droneReporting
}

// findPartitions groups the drones that were linked and fell silent at about the same time. From the
// command post a partition cannot be told from a simultaneous loss, but it is the likelier cause.
func (a *analysis) findPartitions() {
	for start := range a.Drones {
		if a.states[start] != droneSilent {
			continue
		}
		group := []int{start}
		for next := 0; next < len(group); next++ {
			member := a.Drones[group[next]]
			for _, link := range member.Links {
				index, found := a.findDrone(link.Neighbor)
				if found && index != start && a.states[index] == droneSilent && (a.Drones[index].Age-member.Age).Abs() < a.SilenceLimit {
					a.states[start], a.states[index] = droneCutOff, droneCutOff
					group = append(group, index)
				}
			}
		}
		if len(group) > 1 {
			a.partitions = append(a.partitions, group)
		}
	}
}

func (a *analysis) classifyHandheld(handheld telemetry.HandheldState) coverage {
	serving, _ := a.findDrone(handheld.Drone) // the drone whose report named the handheld is in the picture
	switch {
	case a.states[serving] == droneCutOff:
		return coverageCutOff
	case handheld.Age >= a.SilenceLimit:
		return coverageNone
	case handheld.HasSingleLink:
		return coverageSingle
	}
	return coverageGood
}

// listLinks returns each link between reporting drones once, as its more recent reporter sees it.
func (a *analysis) listLinks() [][3]int {
	links := [][3]int{}
	for index, drone := range a.Drones {
		for _, link := range drone.Links {
			other, found := a.findDrone(link.Neighbor)
			if found && a.isFresh(other) && cmp.Or(cmp.Compare(drone.Age, a.Drones[other].Age), cmp.Compare(index, other)) < 0 {
				links = append(links, [3]int{index, other, int(link.Lifetime.Seconds())})
			}
		}
	}
	return links
}
