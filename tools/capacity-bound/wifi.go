package main

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"runtime"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/radio"
	"github.com/vuhara/swarmnet/internal/testbed/model/channel"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
	"github.com/vuhara/swarmnet/internal/testbed/model/trace"
	"github.com/vuhara/swarmnet/internal/testbed/model/wifi"
	"github.com/vuhara/swarmnet/internal/testbed/model/wifi/hardware"
	"github.com/vuhara/swarmnet/internal/testbed/model/workload"
	"github.com/vuhara/swarmnet/internal/testbed/parallel"
)

const (
	// bulkFrameBits is the length of an aggregated frame, and bulkOverhead the bits on the air for each bit of payload in it.
	bulkFrameBits = 1e5
	bulkOverhead  = float64(radio.MTU+hardware.HeaderBytes) / mesh.PacketPayloadBytes
	// The least that swarmnet could add to a message, and the least length of a receipt.
	messageHeaderBytes, receiptBytes = 50, 30
	// abandonedFraction of the handhelds, those with the weakest links, may miss their deadline, and so send nothing.
	abandonedFraction = 0.01
	// A mesh hop costs 1 + (distance / preferredHopM)².
	preferredHopM = 1000
)

// overhearingMarginsDB lists the options for the second copy: the second best drone overhears an upload if its signal
// is at most that much weaker, and otherwise the best one forwards it.
var overhearingMarginsDB = []float64{math.Inf(-1), 3, 6, math.Inf(1)}

// roofline is the job rate that each kind of channel carries under one option of overhearingMarginsDB.
type roofline struct{ overhearingMarginDB, accessJobsPerS, meshJobsPerS float64 }

func (r roofline) getJobsPerS() float64 { return min(r.accessJobsPerS, r.meshJobsPerS) }

func (r roofline) String() string {
	return fmt.Sprintf("overhearing_margin_db=%v access_jobs_per_s=%.0f mesh_jobs_per_s=%.0f jobs_per_s=%.0f", r.overhearingMarginDB, r.accessJobsPerS, r.meshJobsPerS, r.getJobsPerS())
}

// layout is a scenario's nodes at one time, by the indexes of wifi.Environment.
type layout struct {
	*wifi.Environment
	scenario *scenario.Scenario
	trace    *trace.Trace
	at       time.Duration // of the load
	ids      []mesh.NodeID
	gains    [][]float32
	// bestDrones holds the other drones of each node, from the strongest.
	bestDrones [][]int
}

func newLayout(s *scenario.Scenario, links *trace.Trace, at time.Duration) *layout {
	l := &layout{Environment: wifi.NewEnvironment(channel.NewModel(s, links)), scenario: s, trace: links, at: at}
	l.SetTime(s.GetMinWarmUp() + at)
	l.ids = l.ListNodes()
	l.gains, l.bestDrones = make([][]float32, len(l.ids)), make([][]int, len(l.ids))
	parallel.Run(len(l.ids), runtime.GOMAXPROCS(0), func(a int) {
		for b := range l.ids {
			l.gains[a] = append(l.gains[a], float32(l.GetGain(a, b)))
			if b < links.DroneCount && b != a {
				l.bestDrones[a] = append(l.bestDrones[a], b)
			}
		}
		l.gains[a][a] = 1 // a radio decodes nothing while it sends
		slices.SortFunc(l.bestDrones[a], func(x, y int) int { return cmp.Compare(l.gains[a][y], l.gains[a][x]) })
	})
	return l
}

// meshDemand holds bits per second by sending and receiving drone.
type meshDemand map[[2]int]float64

func (d meshDemand) listFlows() (flows []airFlow) {
	for _, pair := range slices.SortedFunc(maps.Keys(d), func(a, b [2]int) int { return slices.Compare(a[:], b[:]) }) {
		flows = append(flows, airFlow{pair[0], []int{pair[1]}, d[pair] * bulkOverhead, bulkFrameBits})
	}
	return flows
}

// listUploads returns the access flows of the jobs, and adds the copies that are forwarded to demand.
func (l *layout) listUploads(uploadBytes, marginDB float64, demand meshDemand) (flows []airFlow) {
	var handhelds []int
	totalWeight := 0.0
	for index := l.trace.DroneCount; index < len(l.ids); index++ {
		if weight := l.scenario.GetHandheldGroup(l.ids[index]).JobWeight; weight > 0 {
			handhelds, totalWeight = append(handhelds, index), totalWeight+weight
		}
	}
	getGain := func(handheld, rank int) float64 { return float64(l.gains[handheld][l.bestDrones[handheld][rank]]) }
	slices.SortFunc(handhelds, func(a, b int) int { return cmp.Compare(getGain(a, 0), getGain(b, 0)) })
	profile := l.scenario.GetWiFiProfile()
	model := l.newAirModel(&profile[profile.FindRole(radio.RoleAccess)])
	for _, index := range handhelds[int(abandonedFraction*float64(len(handhelds))):] {
		bitsPerS := 8 * uploadBytes * l.scenario.Jobs.Phases.GetRate(l.at) * l.scenario.GetHandheldGroup(l.ids[index]).JobWeight / totalWeight
		receivers := l.bestDrones[index][:2]
		// An overheard upload needs a rate above the slowest, so that it leaves room for interference.
		if hardware.ToDecibels(getGain(index, 0)/getGain(index, 1)) > marginDB || model.powers[index]*getGain(index, 1) < hardware.Rates[1].MinSINR {
			receivers = receivers[:1]
			demand[[2]int{receivers[0], l.bestDrones[receivers[0]][0]}] += bitsPerS
		}
		flows = append(flows, airFlow{index, receivers, bitsPerS * bulkOverhead, bulkFrameBits})
	}
	return flows
}

// findNextHops returns the first drone of the cheapest route, by source and destination.
func (l *layout) findNextHops() [][]int {
	count := l.trace.DroneCount
	costs, next := make([][]float64, count), make([][]int, count)
	for a := range count {
		for b := range count {
			costs[a], next[a] = append(costs[a], 1+math.Pow(l.GetDistanceM(a, b)/preferredHopM, 2)), append(next[a], b)
		}
	}
	for via := range count {
		for a := range count {
			for b := range count {
				if cost := costs[a][via] + costs[via][b]; cost < costs[a][b] {
					costs[a][b], next[a][b] = cost, next[a][via]
				}
			}
		}
	}
	return next
}

// listMessageFlows returns the access flows and the mesh demand of the scenario's messages. A message and its receipt
// are each one frame up and one down, and are batched between drones. The first relay keeps the second copy.
func (l *layout) listMessageFlows() (flows []airFlow, demand meshDemand) {
	plan := workload.NewPlan(l.scenario, func(id mesh.NodeID, at time.Duration) geo.Point {
		return l.trace.GetPosition(id, l.scenario.GetMinWarmUp()+at)
	})
	type message struct{ sender, recipient, sizeBytes int }
	var messages []message
	for sender := l.trace.DroneCount; sender < len(l.ids); sender++ {
		for schedule := plan.NewSchedule(l.ids[sender], 0); schedule.GetNextTime() != workload.Never; {
			if operation := schedule.Next(); operation.Recipient != 0 {
				messages = append(messages, message{sender, l.GetIndex(operation.Recipient), operation.SizeBytes + messageHeaderBytes})
			}
		}
	}
	demand, next, perS := meshDemand{}, l.findNextHops(), l.scenario.Messages.Phases.GetRate(l.at)/float64(len(messages))
	frames, upBytes, downBytes := make([]float64, len(l.ids)), make([]float64, len(l.ids)), make([]float64, len(l.ids))
	for _, m := range messages {
		frames[m.sender], upBytes[m.sender], downBytes[m.sender] = frames[m.sender]+1, upBytes[m.sender]+float64(m.sizeBytes), downBytes[m.sender]+receiptBytes
		frames[m.recipient], upBytes[m.recipient], downBytes[m.recipient] = frames[m.recipient]+1, upBytes[m.recipient]+receiptBytes, downBytes[m.recipient]+float64(m.sizeBytes)
		from, to := l.bestDrones[m.sender][0], l.bestDrones[m.recipient][0]
		if from == to {
			to = l.bestDrones[from][0]
		}
		for ; from != to; from = next[from][to] {
			demand[[2]int{from, next[from][to]}] += 8 * float64(m.sizeBytes) * perS
			demand[[2]int{next[from][to], from}] += 8 * receiptBytes * perS
		}
	}
	for index, count := range frames {
		if count > 0 && perS > 0 {
			drone, upBits, downBits := l.bestDrones[index][0], 8*(hardware.HeaderBytes+upBytes[index]/count), 8*(hardware.HeaderBytes+downBytes[index]/count)
			flows = append(flows, airFlow{index, []int{drone}, upBits * count * perS, upBits}, airFlow{drone, []int{index}, downBits * count * perS, downBits})
		}
	}
	maps.DeleteFunc(demand, func(_ [2]int, bitsPerS float64) bool { return bitsPerS == 0 })
	return flows, demand
}

// newAirModel returns c at its full width.
func (l *layout) newAirModel(c *hardware.Channel) *airModel {
	first := slices.IndexFunc(hardware.Rates[:], func(r hardware.Rate) bool { return r.WidthMHz == c.GetWidthMHz() })
	model := &airModel{gains: l.gains, rates: hardware.Rates[first : first+hardware.MCSCount]}
	for _, id := range l.ids {
		model.powers = append(model.powers, hardware.ToRatio(c.GetMaxPowerDBm(id)-c.Band.LossAt1MDB-c.Band.NoiseDBm)/float64(len(c.Numbers)))
	}
	return model
}

// computeShare returns the multiple of flows that the access channels, or else the other channels, carry together.
func (l *layout) computeShare(flows []airFlow, isAccess bool) (share float64) {
	if len(flows) == 0 {
		return math.Inf(1)
	}
	type hardwareKey struct {
		band     *hardware.Band
		powerDBm float64
	}
	shares := map[hardwareKey]float64{}
	for _, c := range l.scenario.GetWiFiProfile() {
		if key := (hardwareKey{c.Band, c.GetMaxPowerDBm(l.ids[0])}); (c.Role == radio.RoleAccess) == isAccess {
			if _, exists := shares[key]; !exists {
				shares[key] = l.newAirModel(&c).computeServedShare(flows)
			}
			share += shares[key]
		}
	}
	return share
}

// computeRooflines returns the job rates, with the scenario's ratio of messages to jobs, of the best schedules that
// it finds for a central scheduler. That knows every gain and demand, and needs no back-off, beacon or retry.
func computeRooflines(l *layout, uploadBytes float64) []roofline {
	messageFlows, messageDemand := l.listMessageFlows()
	// The sets of flows take turns on a channel. They are the messages, and then the jobs under each margin.
	accessFlows, meshFlows := [][]airFlow{messageFlows}, [][]airFlow{messageDemand.listFlows()}
	for _, marginDB := range overhearingMarginsDB {
		copies := meshDemand{}
		accessFlows = append(accessFlows, l.listUploads(uploadBytes, marginDB, copies))
		meshFlows = append(meshFlows, copies.listFlows())
	}
	sets := slices.Concat(accessFlows, meshFlows)
	loads := make([]float64, len(sets))
	parallel.Run(len(sets), runtime.GOMAXPROCS(0), func(index int) { loads[index] = 1 / l.computeShare(sets[index], index < len(accessFlows)) })
	accessLoads, meshLoads, jobsPerS := loads[:len(accessFlows)], loads[len(accessFlows):], l.scenario.Jobs.Phases.GetRate(l.at)
	var rooflines []roofline
	for index, marginDB := range overhearingMarginsDB {
		rooflines = append(rooflines, roofline{marginDB, jobsPerS / (accessLoads[0] + accessLoads[1+index]), jobsPerS / (meshLoads[0] + meshLoads[1+index])})
	}
	return rooflines
}
