// Command capacity-bound prints the highest job rate that any placement can sustain in a scenario.
//
// The bound is the maximum flow from the handhelds' offered jobs, over the links that are up, to the drones'
// processors. It charges one upload per job, and neither second copies nor messages, headers or loss.
//
// With the Wi-Fi model, it prints the roofline of the air instead: the job rates of the best central schedules that it
// finds, with second copies and messages. docs/wifi.md describes them.
package main

import (
	"cmp"
	"flag"
	"fmt"
	"log"
	"math"
	"slices"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/compute/workmodel"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
	"github.com/vuhara/swarmnet/internal/testbed/model/trace"
)

// stage identifies one of the vertices of a node in the flow network.
type stage int64

const (
	stageAccessInput stage = iota // before a drone's access radio, or a handheld
	stageUploaded                 // after the access radio
	stageProcessor
)

func main() {
	seed := flag.Uint64("seed", 1, "seed of the scenario")
	atS := flag.Float64("at", 0, "time of the load, in seconds")
	lostGroup := flag.String("without", "", "name of a drone group that has been lost")
	uploadKB := flag.Float64("upload-kb", 0, "with radio.wifi, the mean size of an upload; the default is that of jobs.size_kb")
	flag.Parse()
	s, err := scenario.LoadWithOverrides(flag.Arg(0), []string{fmt.Sprint("seed=", *seed)})
	if err != nil {
		log.Fatal(err)
	}
	links, err := trace.Generate(s)
	if err != nil {
		log.Fatal(err)
	}
	if at := scenario.Seconds(*atS).Duration(); s.HasWiFi() {
		if *lostGroup != "" || s.GetDroneCount() < 2 || s.Jobs.Phases.GetRate(at) == 0 || *uploadKB < 0 || *uploadKB == 0 && len(s.Jobs.Images) > 0 {
			log.Fatal("radio.wifi needs two drones, jobs at the time -at, no -without, and a positive -upload-kb for jobs.images")
		}
		for _, option := range computeRooflines(newLayout(s, links, at), cmp.Or(1000**uploadKB, s.Jobs.GetMeanBytes())) {
			fmt.Println(option)
		}
		return
	}
	for _, isMultiHop := range []bool{false, true} {
		bound := computeBound(s, links, scenario.Seconds(*atS), s.GetDroneMembers(*lostGroup), isMultiHop)
		fmt.Printf("multi_hop=%v jobs_per_s=%.0f\n", isMultiHop, bound)
	}
}

// computeBound returns jobs per second. Without isMultiHop, a job runs on the drone that receives it or on a neighbor.
func computeBound(s *scenario.Scenario, links *trace.Trace, atS scenario.Seconds, lostDrones []mesh.NodeID, isMultiHop bool) float64 {
	offeredRate, meanBytes, totalWeight := s.Jobs.Phases.GetRate(atS.Duration()), s.Jobs.GetMeanBytes(), 0.0
	for _, group := range s.Handhelds {
		totalWeight += group.JobWeight * float64(group.Count)
	}
	jobsPerMbit := 1e6 / 8 / meanBytes
	const unitsPerJob = 1 << 16 // Whole capacities keep the arithmetic of the flow exact.
	var flows flowNetwork
	source, sink := flows.addVertex(), flows.addVertex()
	vertices := map[[2]int64]int{}
	getVertex := func(id mesh.NodeID, at stage) int {
		key := [2]int64{int64(id), int64(at)}
		if _, isKnown := vertices[key]; !isKnown {
			vertices[key] = flows.addVertex()
		}
		return vertices[key]
	}
	addEdge := func(from, to int, jobRate float64) { flows.addEdge(from, to, int(math.Round(jobRate*unitsPerJob))) }
	listDrones := func(id mesh.NodeID) []mesh.NodeID {
		return slices.DeleteFunc(links.AppendNeighbors(nil, id, s.GetMinWarmUp()+atS.Duration()), func(neighbor mesh.NodeID) bool {
			return !neighbor.IsDrone() || slices.Contains(lostDrones, neighbor)
		})
	}
	for index := range s.GetHandheldCount() {
		id := mesh.HandheldID(index)
		addEdge(source, getVertex(id, stageAccessInput), min(offeredRate*s.GetHandheldGroup(id).JobWeight/totalWeight, s.Radio.Handheld.DeviceMbit*jobsPerMbit))
		for _, drone := range listDrones(id) {
			addEdge(getVertex(id, stageAccessInput), getVertex(drone, stageAccessInput), offeredRate)
		}
	}
	for index := range s.GetDroneCount() {
		id := mesh.DroneID(index)
		addEdge(getVertex(id, stageAccessInput), getVertex(id, stageUploaded), s.Radio.Handheld.RateMbit*jobsPerMbit)
		addEdge(getVertex(id, stageUploaded), getVertex(id, stageProcessor), offeredRate)
		addEdge(getVertex(id, stageProcessor), sink, 1/workmodel.GetNominalDuration(int(meanBytes), s.GetDroneGroup(id).ComputeFactor).Seconds())
		for _, neighbor := range listDrones(id) {
			arrival := stageProcessor
			if isMultiHop {
				arrival = stageUploaded
			}
			addEdge(getVertex(id, stageUploaded), getVertex(neighbor, arrival), s.Radio.Drone.RateMbit*jobsPerMbit)
		}
	}
	return float64(flows.computeMaxFlow(source, sink)) / unitsPerJob
}
