package routing

import (
	"cmp"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/radio"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/percentile"
	"github.com/vuhara/swarmnet/internal/testbed/model/wifi"
	"github.com/vuhara/swarmnet/internal/testbed/simulator"
)

// The load of MeasureMesh resembles the messages of peak.yaml, with their copies and receipts.
const (
	// Of the datagrams, anywhereShare go to any drone and postShare to or from the one at the command post. The others go
	// to one of the nearestCount nearest drones.
	anywhereShare, postShare, nearestCount = 0.2, 0.08, 3
	urgentShare                            = 0.004
	// A copy is the part of an upload that the nearest drone has not overheard, in full packets. Its receiver and then its
	// sender answer with one urgent datagram each.
	copyChunkCount, copySignalBytes = 32, 40
	meshProbeBytes                  = 200
	meshStepTime, meshDrainTime     = 2 * time.Millisecond, 5 * time.Second
	sampleInterval                  = 250 * time.Millisecond
)

// MeshLoad is the traffic of MeasureMesh.
type MeshLoad struct{ DatagramsPerS, CopiesPerS float64 }

// MeshChannel describes one channel between drones during the load.
type MeshChannel struct {
	Channel int `json:"channel"`
	// Airtime is the mean number of frames on the air at once, and RateMbit the mean rate of the data frames.
	Airtime  float64 `json:"airtime"`
	RateMbit float64 `json:"rate_mbit"`
	// GoodputMbit sums the packets of all hops without their retries.
	GoodputMbit  float64 `json:"goodput_mbit"`
	RetryPercent float64 `json:"retry_percent"`
	FramesPerS   float64 `json:"frames_per_s"`
	// QueueMS is the mean time of a packet in the radio's queue.
	QueueMS float64 `json:"queue_ms"`
}

// MeshResult describes one run of MeasureMesh.
type MeshResult struct {
	ReadyS float64 `json:"ready_s"`
	// The loss and latency figures cover the datagrams whose two ends ran until the end.
	LossPercent float64 `json:"loss_percent"`
	P50MS       float64 `json:"p50_ms"`
	P99MS       float64 `json:"p99_ms"`
	UrgentP99MS float64 `json:"urgent_p99_ms"`
	// A copy counts until the second of its signals has arrived.
	CopyLossPercent float64       `json:"copy_loss_percent"`
	CopyP50MS       float64       `json:"copy_p50_ms"`
	CopyP99MS       float64       `json:"copy_p99_ms"`
	Channels        []MeshChannel `json:"channels"`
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
	hasChunk            [copyChunkCount]bool // of a copy, whose class is mesh.ClassBulk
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

// MeasureMesh boots the swarm of config, and sends load from drone to drone with no retry, while the
// scenario's events occur. It ignores the scenario's load.
func MeasureMesh(config simulator.Config, load MeshLoad) (MeshResult, error) {
	swarm, err := simulator.NewSwarm(config)
	if err != nil {
		return MeshResult{}, err
	}
	w := &meshStudy{study: study{Swarm: swarm, payload: make([]byte, mesh.PacketPayloadBytes)}, surveys: map[mesh.NodeID]mesh.Channel{}, staleTimes: map[[2]mesh.NodeID]time.Duration{}}
	w.random, w.FilterDatagram = rand.New(rand.NewPCG(w.Scenario.Seed, 0)), w.interceptMeshProbe
	if !w.RunUntil(bootTimeout, w.IsReady) {
		return MeshResult{}, errors.New("the swarm was not ready after " + bootTimeout.String())
	}
	result := MeshResult{ReadyS: w.Now().Seconds(), CountersPerS: map[string]float64{}}
	w.ScheduleEvents()
	w.MeasureAir()
	start, duration := w.Now(), w.Scenario.DurationS.Duration()
	bootCounters, controlBytes, credit, copyCredit := w.GetCounters(), w.getDroneControlBytes(), 0.0, 0.0
	for elapsed := time.Duration(0); elapsed < duration; elapsed += meshStepTime {
		if elapsed%sampleInterval == 0 {
			w.sampleDrones()
		}
		for credit += load.DatagramsPerS * meshStepTime.Seconds(); credit >= 1; credit-- {
			w.sendMeshProbe()
		}
		for copyCredit += load.CopiesPerS * meshStepTime.Seconds(); copyCredit >= 1; copyCredit-- {
			w.sendCopy()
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
	for index, statistics := range w.GetAirStatistics() {
		if w.Scenario.GetWiFiProfile()[index].Role != radio.RoleAccess {
			result.Channels = append(result.Channels, describeChannel(&statistics, duration))
		}
	}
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
		w.sendDatagram(p.origin, p.destination, p.class, w.payload[:meshProbeBytes], len(w.sent), 0)
		w.sent = append(w.sent, p)
	}
}

func (w *meshStudy) sendCopy() {
	if len(w.drones) < 2 {
		return
	}
	index := w.random.IntN(len(w.drones))
	p := meshProbe{probe: probe{sendTime: w.Now()}, origin: w.drones[index], class: mesh.ClassBulk}
	for _, p.destination = range w.nearest[index] {
		if !w.IsRunning(p.origin) {
			return
		}
		if link, isLinked := w.GetStack(p.origin).Router.GetLink(p.destination); isLinked && !link.IsSuspect {
			for chunkIndex := range copyChunkCount {
				w.sendDatagram(p.origin, p.destination, p.class, w.payload, len(w.sent), chunkIndex)
			}
			w.sent = append(w.sent, p)
			return
		}
	}
}

// sendDatagram overwrites the start of payload with probeIndex and chunkIndex, and sends it.
func (w *meshStudy) sendDatagram(origin, destination mesh.NodeID, class mesh.Class, payload []byte, probeIndex, chunkIndex int) {
	binary.LittleEndian.PutUint32(payload, uint32(probeIndex))
	payload[4] = byte(chunkIndex)
	w.GetStack(origin).Router.Send(destination, mesh.ProtocolTransfer, class, payload)
	w.GetEnvironment(origin).WakeBy(0)
}

// interceptMeshProbe takes the datagrams of mesh.ProtocolTransfer, which a swarm without jobs does not use.
func (w *meshStudy) interceptMeshProbe(receiver mesh.NodeID, datagram simulator.Datagram) bool {
	if datagram.Protocol != mesh.ProtocolTransfer {
		return true
	}
	probeIndex, chunkIndex := int(binary.LittleEndian.Uint32(datagram.Payload)), int(datagram.Payload[4])
	switch p := &w.sent[probeIndex]; {
	case p.class != mesh.ClassBulk || chunkIndex > copyChunkCount:
		p.latency = cmp.Or(p.latency, max(w.GetNodeTime(receiver)-p.sendTime, 1))
	case chunkIndex == copyChunkCount:
		w.sendDatagram(receiver, p.destination, mesh.ClassUrgent, make([]byte, copySignalBytes), probeIndex, copyChunkCount+1)
	case !p.hasChunk[chunkIndex]:
		if p.hasChunk[chunkIndex] = true; !slices.Contains(p.hasChunk[:], false) {
			w.sendDatagram(receiver, p.origin, mesh.ClassUrgent, make([]byte, copySignalBytes), probeIndex, copyChunkCount)
		}
	}
	return false
}

func describeChannel(statistics *wifi.Statistics, duration time.Duration) MeshChannel {
	var all, data wifi.Usage
	for _, usage := range statistics.Drones {
		if all.Merge(usage); usage.Packets > 0 {
			data.Merge(usage)
		}
	}
	if data.Packets == 0 {
		return MeshChannel{Channel: statistics.Channel}
	}
	megabits, retryShare := float64(data.Bytes)*8/1e6, float64(data.Retries)/float64(data.Packets)
	return MeshChannel{
		Channel: statistics.Channel, Airtime: all.Airtime.Seconds() / duration.Seconds(), RateMbit: megabits / data.Airtime.Seconds(),
		GoodputMbit: megabits * (1 - retryShare) / duration.Seconds(), RetryPercent: 100 * retryShare, FramesPerS: float64(data.Frames) / duration.Seconds(),
		QueueMS: 1000 * data.QueueTime.Seconds() / float64(max(data.FinishedPackets, 1)),
	}
}

func (w *meshStudy) summarizeMeshProbes(result *MeshResult) {
	latencies, lostCount, lostCopyCount, copyCount := map[mesh.Class][]time.Duration{}, 0, 0, 0
	for _, p := range w.sent {
		if p.class == mesh.ClassBulk {
			copyCount++
		}
		switch {
		case p.latency > 0:
			latencies[p.class] = append(latencies[p.class], p.latency)
		case !w.IsRunning(p.origin) || !w.IsRunning(p.destination):
		case p.class == mesh.ClassBulk:
			lostCopyCount++
		default:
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
	result.LossPercent = 100 * float64(lostCount) / float64(max(len(w.sent)-copyCount, 1))
	result.CopyP50MS, result.CopyP99MS = getPercentile(mesh.ClassBulk, 0.5), getPercentile(mesh.ClassBulk, 0.99)
	result.CopyLossPercent = 100 * float64(lostCopyCount) / float64(max(copyCount, 1))
	result.BusyPercent = 100 * float64(w.busyTime) / float64(max(w.surveyedTime, 1))
	var staleSum time.Duration
	for _, staleTime := range w.staleTimes {
		staleSum, result.MaxNoticeS = staleSum+staleTime, max(result.MaxNoticeS, staleTime.Seconds())
	}
	result.MeanNoticeS = staleSum.Seconds() / float64(max(len(w.staleTimes), 1))
	result.MeanDegree = float64(w.linkCount) / float64(w.sampleCount)
	result.UnreachablePPM = 1e6 * float64(w.unreachablePairCount) / float64(w.pairCount)
}
