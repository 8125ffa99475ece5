// Package simulator runs the production drone and handheld code in one process on virtual time, over
// the radio model and in-memory disks. A run is a pure function of its scenario and seed.
package simulator

import (
	"cmp"
	"math/rand/v2"
	"runtime"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/net/formats"
	"github.com/vuhara/swarmnet/internal/net/radio"
	"github.com/vuhara/swarmnet/internal/node/assembly"
	"github.com/vuhara/swarmnet/internal/store"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/history"
	"github.com/vuhara/swarmnet/internal/testbed/model/channel"
	"github.com/vuhara/swarmnet/internal/testbed/model/gray"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
	"github.com/vuhara/swarmnet/internal/testbed/model/trace"
	"github.com/vuhara/swarmnet/internal/testbed/model/workload"
	"github.com/vuhara/swarmnet/internal/testbed/parallel"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/virtual"
)

const (
	// handheldsPerMachine handhelds of one group share a store, as in the benchmark.
	handheldsPerMachine = 50
	// A swarm with fewer than minShardedDroneCount drones has one shard. In a larger one, each machine of handhelds
	// has a shard of its own, which is about as much work as one of drones.
	minShardedDroneCount = 20
	dronesPerShard       = 3
	// machineSeedStream separates the simulator's randomness from the other uses of the scenario's seed.
	machineSeedStream = 0x51d
)

// Config describes a swarm.
type Config struct {
	Scenario *scenario.Scenario
	// Store holds the limits of every store.
	Store store.Config
	// WorkerCount is the number of goroutines that tick a large swarm. It does not affect the outcome.
	// The default is GOMAXPROCS.
	WorkerCount int
	// ObserveEvent and ObserveAudit, if not nil, receive the evidence in the order in which it is indexed.
	ObserveEvent func(history.Event)
	ObserveAudit func(history.AuditRecord)
	// ObserveLoadStart, if not nil, is called by RunScenario when the load has begun.
	ObserveLoadStart func(*Swarm)
	// WrapNavigator, if not nil, replaces the navigator of each node that starts.
	WrapNavigator func(mesh.NodeID, geo.Navigator) geo.Navigator
	// GetFormats, if not nil, selects the release of each node that starts.
	GetFormats func(mesh.NodeID) *formats.Table
}

// Swarm is a simulated fleet with its handhelds. Its methods are called between ticks.
type Swarm struct {
	Config
	// Index holds the evidence so far.
	Index *history.Index
	// Model holds the trace and the link faults so far.
	Model *channel.Model
	// FilterPacket, if not nil, sees each packet before its receiver, and drops it by returning false.
	// In a swarm of 20 drones or more it is called concurrently.
	FilterPacket func(receiver mesh.NodeID, packet radio.Packet) bool
	// FilterDatagram does the same above the routing layer.
	FilterDatagram func(receiver mesh.NodeID, datagram Datagram) bool

	scheduler         virtual.Scheduler // runs faults between ticks
	tuning            assembly.Tuning
	mission           *identity.Mission
	air, activeAir    []*airChannel // empty without the Wi-Fi model; activeAir is scratch space of advanceAir
	scans             *scans
	workers           *parallel.Pool
	shards            []*shard
	shardIndexes      shardIndexes
	machines          []*machine
	busyMachines      []*machine // scratch space of serveSharedProcessors
	drones, handhelds []*node
	tickCount         int
	loadStart         time.Duration
	isLoadStarted     bool
	isLoadStopped     bool
	// wasInReach is checker.Config.WasInReach.
	wasInReach func(handheld, drone mesh.NodeID, restartedAt history.Micros) bool
	// errors lists what the history cannot show: failed starts and broken invariants.
	errors []string
}

// NewSwarm starts every node of config.Scenario with an empty disk. It offers no load until StartLoad.
func NewSwarm(config Config) (*Swarm, error) {
	s := &Swarm{Config: config, Index: history.NewIndex()}
	s.WorkerCount = cmp.Or(s.WorkerCount, runtime.GOMAXPROCS(0))
	if err := s.Scenario.DecodeTuning(&s.tuning); err != nil {
		return nil, err
	}
	flights, err := trace.Generate(s.Scenario)
	if err != nil {
		return nil, err
	}
	s.Model = channel.NewModel(s.Scenario, flights)
	s.mission, err = identity.GenerateMission(s.Scenario.Seed, workload.ListDevices(s.Scenario, flights.GetPosition))
	if err != nil {
		return nil, err
	}
	s.scans = newChecksumScans(&s.Scenario.Jobs)
	if len(s.Scenario.Jobs.Images) > 0 {
		s.scans, err = newImageScans(s.Scenario)
		if err != nil {
			return nil, err
		}
	}
	s.createMachines()
	s.createAir()
	s.workers = parallel.NewPool(min(s.WorkerCount, len(s.shards)))
	runtime.AddCleanup(s, (*parallel.Pool).Close, s.workers)
	startErrors := make([]error, len(s.shards))
	s.workers.Run(len(s.shards), func(index int) {
		for _, current := range s.shards[index].machines {
			startErrors[index] = cmp.Or(startErrors[index], current.startProcess())
		}
	})
	if err := cmp.Or(startErrors...); err != nil {
		return nil, err
	}
	return s, nil
}

// createMachines divides the nodes among machines and those among shards, whatever the number of workers.
func (s *Swarm) createMachines() {
	isSharded := s.Scenario.GetDroneCount() >= minShardedDroneCount
	plan := workload.NewPlan(s.Scenario, func(id mesh.NodeID, at time.Duration) geo.Point {
		return s.Model.Trace.GetPosition(id, s.loadStart+at)
	})
	for index := range s.Scenario.GetDroneCount() {
		if index == 0 || isSharded && index%dronesPerShard == 0 {
			s.addShard(plan)
		}
		s.drones = append(s.drones, s.addMachine([]mesh.NodeID{mesh.DroneID(index)})...)
	}
	for _, group := range s.Scenario.Handhelds {
		for members := range slices.Chunk(s.Scenario.GetHandheldMembers(group.Name), handheldsPerMachine) {
			if isSharded {
				s.addShard(plan)
			}
			s.handhelds = append(s.handhelds, s.addMachine(members)...)
		}
	}
	for _, current := range s.shards {
		current.createMailboxes(len(s.shards))
	}
}

func (s *Swarm) addShard(plan *workload.Plan) {
	added := &shard{
		swarm: s, index: len(s.shards), model: channel.NewModel(s.Scenario, s.Model.Trace), plan: plan.Fork(),
		inputs: s.scans.newInputs(), counters: mesh.Counters{},
	}
	added.shaper = channel.NewShaper(added.model, added.Now)
	s.shards = append(s.shards, added)
}

func (s *Swarm) addMachine(ids []mesh.NodeID) []*node {
	owner := s.shards[len(s.shards)-1]
	added := &machine{shard: owner, processor: processor{slowdown: 1}, disk: virtual.NewDisk(), random: rand.New(rand.NewPCG(s.Scenario.Seed, machineSeedStream<<32|uint64(ids[0])))}
	if ids[0].IsDrone() {
		added.grayFaults = gray.NewDrone(s.Scenario.Seed, ids[0], owner.Now)
	}
	for _, id := range ids {
		added.nodes = append(added.nodes, &node{id: id, machine: added})
	}
	s.shardIndexes.appendNodes(ids, owner.index)
	s.machines, owner.machines = append(s.machines, added), append(owner.machines, added)
	return added.nodes
}

func (s *Swarm) getNode(id mesh.NodeID) *node {
	if id.IsDrone() {
		return s.drones[id.Index()]
	}
	return s.handhelds[id.Index()]
}

// GetDrone returns the latest incarnation of a drone.
func (s *Swarm) GetDrone(id mesh.NodeID) *assembly.Drone { return s.getNode(id).drone }

// GetHandheld returns the latest incarnation of a handheld.
func (s *Swarm) GetHandheld(id mesh.NodeID) *assembly.Handheld { return s.getNode(id).handheld }

// GetDisk returns the disk of a node.
func (s *Swarm) GetDisk(id mesh.NodeID) *virtual.Disk { return s.getNode(id).machine.disk }

// GetCounters returns the sum of all nodes' counters.
func (s *Swarm) GetCounters() mesh.Counters {
	total := mesh.Counters{}
	for _, current := range s.shards {
		total.Add(current.counters)
	}
	return total
}

// GetTraffic returns the sum of all nodes' radio statistics.
func (s *Swarm) GetTraffic() (total channel.Statistics) {
	for _, current := range slices.Concat(s.drones, s.handhelds) {
		total.Merge(current.getTraffic())
	}
	return total
}

// Now returns the time since the start of load.
func (s *Swarm) Now() time.Duration { return s.getTraceTime() - s.loadStart }

func (s *Swarm) getTraceTime() time.Duration { return s.shards[0].Now() }

// After runs callback between two ticks once delay has passed.
func (s *Swarm) After(delay time.Duration, callback func()) { s.scheduler.After(delay, callback) }

// Run advances time by duration.
func (s *Swarm) Run(duration time.Duration) { s.runAndPoll(duration, 1, nil) }

// RunUntil advances time until condition holds after a tick, and reports whether it did within timeout.
func (s *Swarm) RunUntil(timeout time.Duration, condition func() bool) bool {
	return s.runAndPoll(timeout, 1, condition)
}

// pollUntil is RunUntil for a costly condition, which it evaluates ten times a second.
func (s *Swarm) pollUntil(timeout time.Duration, condition func() bool) bool {
	return s.runAndPoll(timeout, 50, condition)
}

// runAndPoll evaluates condition, unless it is nil, after each tick whose number is a multiple of tickPeriod.
func (s *Swarm) runAndPoll(timeout time.Duration, tickPeriod int, condition func() bool) bool {
	defer s.collectEvidence()
	for end := s.Now() + timeout; ; s.runTick() {
		if condition != nil && s.tickCount%tickPeriod == 0 {
			if s.collectEvidence(); condition() {
				return true
			}
		}
		if s.Now() >= end {
			return false
		}
	}
}

// runTick leaves the tick's evidence in the shards. The next tick indexes it beside its own work, unless
// collectEvidence does so first.
func (s *Swarm) runTick() {
	s.tickCount++
	if len(s.shards) == 1 {
		s.indexEvidence(s.tickCount - 1) // what was recorded since that tick, as at the end of a pause
		s.shards[0].runTick()
		s.collectEvidence()
	} else {
		s.workers.Run(1+len(s.shards), func(index int) {
			if index == 0 {
				s.indexEvidence(s.tickCount - 1)
			} else {
				s.shards[len(s.shards)-index].runTick() // handhelds first, whose longest ticks are longer
			}
		})
	}
	if s.air != nil {
		s.advanceAir()
	}
	s.serveSharedProcessors()
	if s.scheduler.IsDue(s.getTraceTime()) {
		s.collectEvidence()
	}
	s.scheduler.Advance(s.getTraceTime() - s.scheduler.Now())
}

// collectEvidence brings Index up to date.
func (s *Swarm) collectEvidence() { s.indexEvidence(s.tickCount) }

func (s *Swarm) indexEvidence(tick int) {
	for _, current := range s.shards {
		batch := &current.evidence[tick%2]
		if len(batch.events)+len(batch.records)+len(batch.errors) == 0 {
			continue
		}
		for _, event := range batch.events {
			s.recordEvent(event)
		}
		for _, record := range batch.records {
			s.Index.AddAudit(record)
			if s.ObserveAudit != nil {
				s.ObserveAudit(record)
			}
		}
		s.errors = append(s.errors, batch.errors...)
		*batch = evidenceBatch{events: batch.events[:0], records: batch.records[:0]}
	}
}

func (s *Swarm) recordEvent(event history.Event) {
	s.Index.Add(event)
	if s.ObserveEvent != nil {
		s.ObserveEvent(event)
	}
}

// StartLoad waits until every node is ready, for at most scenario.WarmUpLimit, and then starts the
// scenario's jobs and messages. It does not start the scenario's events.
func (s *Swarm) StartLoad() {
	s.pollUntil(scenario.WarmUpLimit, s.IsReady)
	s.loadStart, s.isLoadStarted = s.getTraceTime(), true
	s.MeasureAir()
	s.workers.Run(len(s.shards), func(index int) {
		for _, current := range s.shards[index].machines {
			if current.nodes[0].handheld != nil {
				current.startService()
			}
		}
	})
}

// countOpenWork returns the unfinished jobs and undelivered messages of the live handhelds, and the
// copies on the live drones.
func (s *Swarm) countOpenWork() (openCount, copyCount int) {
	for _, current := range s.handhelds {
		if !current.machine.process.IsDead() {
			openCount += current.driver.GetOpenCount() + current.handheld.Messages.GetCarriedCount()
		}
	}
	for _, current := range s.drones {
		if !current.machine.process.IsDead() {
			copyCount += current.drone.GetSnapshot().CopyCount + current.drone.AllHands.GetEntryCount()
		}
	}
	return openCount, copyCount
}

// Settle advances time until no handheld has open work and no drone has a copy, and reports whether
// that happened within timeout.
func (s *Swarm) Settle(timeout time.Duration) bool {
	s.runTick() // A drone that has just restarted recovers its copies in its first tick.
	return s.pollUntil(timeout, func() bool {
		openCount, copyCount := s.countOpenWork()
		return openCount+copyCount == 0
	})
}

// StopLoad ends the scenario's jobs and messages early.
func (s *Swarm) StopLoad() { s.isLoadStopped = true }
