package routing

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/percentile"
	"github.com/vuhara/swarmnet/internal/testbed/simulator"
)

// The load of MeasureMesh resembles the messages of peak.yaml, with their copies and receipts.
const (
	// Of the datagrams, anywhereShare go to any drone and postShare to or from the one at the command post. The others go
	// to one of the nearestCount nearest drones.
	anywhereShare, postShare, nearestCount = 0.2, 0.08, 3
	urgentShare                            = 0.002
	meshProbeBytes                         = 200
	meshStepTime, meshDrainTime            = 2 * time.Millisecond, 5 * time.Second
	sampleInterval                         = 250 * time.Millisecond
)

// MeshResult describes one run of MeasureMesh.
type MeshResult struct {
	ReadyS float64 `json:"ready_s"`
	// The loss and latency figures cover the datagrams whose two ends ran until the end.
	LossPercent float64 `json:"loss_percent"`
	P50MS       float64 `json:"p50_ms"`
	P99MS       float64 `json:"p99_ms"`
	UrgentP99MS float64 `json:"urgent_p99_ms"`
	// BusyPercent is the mean share of the time in which a drone senses its mesh channel as busy.
	BusyPercent float64 `json:"busy_percent"`
	MeanDegree  float64 `json:"mean_degree"`
	// UnreachablePPM is the share of the pairs of running drones without a route, in millionths.
	UnreachablePPM float64 `json:"unreachable_ppm"`
	// The mean and the longest time for which a drone still has a route to one that has stopped.
	MeanNoticeS      float64            `json:"mean_notice_s"`
	MaxNoticeS       float64            `json:"max_notice_s"`
	ControlBytesPerS float64            `json:"control_bytes_per_s"`
	CountersPerS     map[string]float64 `json:"counters_per_s"`
}

type meshProbe struct {
	probe
	origin, destination mesh.NodeID
	class               mesh.Class
}

type meshStudy struct {
	study
	random  *rand.Rand
	sent    []meshProbe
	drones  []mesh.NodeID   // that are running
	nearest [][]mesh.NodeID // by index in drones
	post    mesh.NodeID

	stopped []mesh.NodeID
	// staleTimes holds, for each pair of a running and a stopped drone, the time for which the first has had a route to the second.
	staleTimes                      map[[2]mesh.NodeID]time.Duration
	surveys                         map[mesh.NodeID]mesh.Channel
	busyTime, surveyedTime          time.Duration
	sampleCount, linkCount          int
	pairCount, unreachablePairCount int
}

// MeasureMesh boots the swarm of config, and sends datagramsPerSecond datagrams from drone to drone with no retry, while the
// scenario's events occur. It ignores the scenario's load.
func MeasureMesh(config simulator.Config, datagramsPerSecond float64) (MeshResult, error) {
	swarm, err := simulator.NewSwarm(config)
	if err != nil {
		return MeshResult{}, err
	}
	w := &meshStudy{study: study{Swarm: swarm, payload: make([]byte, meshProbeBytes)}, surveys: map[mesh.NodeID]mesh.Channel{}, staleTimes: map[[2]mesh.NodeID]time.Duration{}}
	w.random, w.FilterDatagram = rand.New(rand.NewPCG(w.Scenario.Seed, 0)), w.interceptMeshProbe
	if !w.RunUntil(bootTimeout, w.IsReady) {
		return MeshResult{}, errors.New("the swarm was not ready after " + bootTimeout.String())
	}
	result := MeshResult{ReadyS: w.Now().Seconds(), CountersPerS: map[string]float64{}}
	w.ScheduleEvents()
	start, duration := w.Now(), w.Scenario.DurationS.Duration()
	bootCounters, controlBytes, credit := w.GetCounters(), w.getDroneControlBytes(), 0.0
	for elapsed := time.Duration(0); elapsed < duration; elapsed += meshStepTime {
		if elapsed%sampleInterval == 0 {
			w.sampleDrones()
		}
		for credit += datagramsPerSecond * meshStepTime.Seconds(); credit >= 1; credit-- {
			w.sendMeshProbe()
		}
		w.Run(start + elapsed + meshStepTime - w.Now())
	}
	result.ControlBytesPerS = float64(w.getDroneControlBytes()-controlBytes) / duration.Seconds() / float64(w.Scenario.GetDroneCount())
	for name, count := range w.GetCounters() {
		if (strings.HasPrefix(name, "route_") || strings.HasPrefix(name, "link_")) && count > bootCounters[name] {
			result.CountersPerS[name] = float64(count-bootCounters[name]) / duration.Seconds()
		}
	}
	w.Run(meshDrainTime)
	w.summarizeMeshProbes(&result)
	return result, nil
}

// sampleDrones finds the running drones and their nearest ones, and records their links, routes and surveys.
func (w *meshStudy) sampleDrones() {
	positions := make([]geo.Point, w.Scenario.GetDroneCount()+1) // by drone ID
	w.drones, w.stopped, w.nearest = w.drones[:0], w.stopped[:0], w.nearest[:0]
	for index := range w.Scenario.GetDroneCount() {
		if id := mesh.DroneID(index); w.IsRunning(id) {
			w.drones, positions[id] = append(w.drones, id), w.GetPosition(id)
		} else {
			w.stopped = append(w.stopped, id)
		}
	}
	findNearest := func(p geo.Point, count int) (nearest []mesh.NodeID) {
		var distances []float64
		for _, id := range w.drones {
			distance := positions[id].Distance(p)
			if index, _ := slices.BinarySearch(distances, distance); index < count {
				distances, nearest = slices.Insert(distances, index, distance), slices.Insert(nearest, index, id)
			}
		}
		return nearest[:min(count, len(nearest))]
	}
	if len(w.drones) == 0 {
		return
	}
	w.post = findNearest(geo.Point{X: w.Scenario.CommandPost.At[0], Y: w.Scenario.CommandPost.At[1]}, 1)[0]
	for _, id := range w.drones {
		w.nearest = append(w.nearest, findNearest(positions[id], nearestCount+1)[1:])
		router := w.GetStack(id).Router
		links := router.GetDroneLinks()
		w.sampleCount, w.linkCount, w.pairCount = w.sampleCount+1, w.linkCount+len(links), w.pairCount+len(w.drones)
		for _, other := range w.drones {
			if !router.IsReachable(other) {
				w.unreachablePairCount++
			}
		}
		for _, other := range w.stopped {
			if router.IsReachable(other) {
				w.staleTimes[[2]mesh.NodeID{id, other}] += sampleInterval
			}
		}
		if len(links) > 0 {
			survey := router.GetChannel(links[0].Peer.ID)
			if previous, isKnown := w.surveys[id]; isKnown && survey.SampledAt > previous.SampledAt && previous.SampledAt > 0 {
				w.busyTime, w.surveyedTime = w.busyTime+survey.BusyTime-previous.BusyTime, w.surveyedTime+survey.SampledAt-previous.SampledAt
			}
			w.surveys[id] = survey
		}
	}
}

func (w *meshStudy) sendMeshProbe() {
	if len(w.drones) < 2 {
		return
	}
	index := w.random.IntN(len(w.drones))
	p := meshProbe{probe: probe{sendTime: w.Now()}, origin: w.drones[index], class: mesh.ClassMessage}
	switch share := w.random.Float64(); {
	case share < anywhereShare:
		p.destination = w.drones[w.random.IntN(len(w.drones))]
	case share < anywhereShare+postShare/2:
		p.destination = w.post
	case share < anywhereShare+postShare:
		p.origin, p.destination = w.post, p.origin
	default:
		p.destination = w.nearest[index][w.random.IntN(len(w.nearest[index]))]
	}
	if w.random.Float64() < urgentShare {
		p.class = mesh.ClassUrgent
	}
	if p.origin != p.destination && w.IsRunning(p.origin) {
		binary.LittleEndian.PutUint32(w.payload, uint32(len(w.sent)))
		w.sent = append(w.sent, p)
		w.GetStack(p.origin).Router.Send(p.destination, mesh.ProtocolTransfer, p.class, w.payload)
		w.GetEnvironment(p.origin).WakeBy(0)
	}
}

// interceptMeshProbe takes the datagrams of mesh.ProtocolTransfer, which a swarm without jobs does not use.
func (w *meshStudy) interceptMeshProbe(receiver mesh.NodeID, datagram simulator.Datagram) bool {
	if datagram.Protocol != mesh.ProtocolTransfer {
		return true
	}
	if p := &w.sent[binary.LittleEndian.Uint32(datagram.Payload)]; p.latency == 0 {
		p.latency = max(w.GetNodeTime(receiver)-p.sendTime, 1)
	}
	return false
}

func (w *meshStudy) summarizeMeshProbes(result *MeshResult) {
	latencies, lostCount := map[mesh.Class][]time.Duration{}, 0
	for _, p := range w.sent {
		if p.latency > 0 {
			latencies[p.class] = append(latencies[p.class], p.latency)
		} else if w.IsRunning(p.origin) && w.IsRunning(p.destination) {
			lostCount++
		}
	}
	getPercentile := func(class mesh.Class, share float64) float64 {
		if len(latencies[class]) == 0 {
			return 0
		}
		return 1000 * percentile.Get(latencies[class], share).Seconds()
	}
	result.P50MS, result.P99MS, result.UrgentP99MS = getPercentile(mesh.ClassMessage, 0.5), getPercentile(mesh.ClassMessage, 0.99), getPercentile(mesh.ClassUrgent, 0.99)
	result.LossPercent = 100 * float64(lostCount) / float64(max(len(w.sent), 1))
	result.BusyPercent = 100 * float64(w.busyTime) / float64(max(w.surveyedTime, 1))
	var staleSum time.Duration
	for _, staleTime := range w.staleTimes {
		staleSum, result.MaxNoticeS = staleSum+staleTime, max(result.MaxNoticeS, staleTime.Seconds())
	}
	result.MeanNoticeS = staleSum.Seconds() / float64(max(len(w.staleTimes), 1))
	result.MeanDegree = float64(w.linkCount) / float64(w.sampleCount)
	result.UnreachablePPM = 1e6 * float64(w.unreachablePairCount) / float64(w.pairCount)
}
