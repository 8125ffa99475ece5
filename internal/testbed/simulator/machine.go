package simulator

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/vuhara/swarmnet/internal/base/audit"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/ordered"
	"github.com/vuhara/swarmnet/internal/net/radio"
	"github.com/vuhara/swarmnet/internal/node/assembly"
	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/service"
	"github.com/vuhara/swarmnet/internal/store"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/history"
	"github.com/vuhara/swarmnet/internal/testbed/model/channel"
	"github.com/vuhara/swarmnet/internal/testbed/model/disk"
	"github.com/vuhara/swarmnet/internal/testbed/model/gray"
	"github.com/vuhara/swarmnet/internal/testbed/model/workload"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/virtual"
)

// A sync takes minSyncLatency plus an exponential time, like that of a disk shared by a full fleet.
const (
	minSyncLatency       = 2 * time.Millisecond
	meanExtraSyncLatency = 2 * time.Millisecond
)

// machine is one process with its disk: a drone, or a set of handhelds.
type machine struct {
	shard     *shard
	nodes     []*node
	random    *rand.Rand
	disk      *virtual.Disk
	process   *virtual.Process
	log       *store.Engine
	processor processor
	// staleDisk is the snapshot that a restart with a stale disk uses.
	staleDisk *virtual.Disk
	// grayFaults is nil on a machine of handhelds.
	grayFaults *gray.Drone
	// extraSyncLatency models a slow disk, and stallEnd one that does nothing until then.
	extraSyncLatency, stallEnd time.Duration
	// The clock error outlives a restart.
	wallOffset time.Duration
	driftPPM   float64
}

// node is a drone or a handheld across its incarnations.
type node struct {
	id          mesh.NodeID
	machine     *machine
	drone       *assembly.Drone
	handheld    *assembly.Handheld
	member      service.Member
	driver      *workload.Driver
	environment *mesh.Environment
	// operationAt is when driver is next due. The copy saves cache misses in every tick.
	operationAt time.Duration
	// port is nil while the node is down.
	port channel.Endpoint
	// The traffic of port that chargeTick has counted.
	chargedPackets, chargedBytes uint64
	pastTraffic                  channel.Statistics // of earlier ports
	injected                     []radio.Packet
	handlers                     [mesh.ProtocolCount]mesh.Handler
	recordedEntries              map[inboxEntry]bool
	// durableJobs holds what the ledger has shown as durable on the handheld's current disk.
	durableJobs ordered.Map[string, job.Status]
	staleJobs   map[string]job.Status // durableJobs at the time of machine.staleDisk
}

// startProcess runs a new process on the machine's disk.
func (m *machine) startProcess() (err error) {
	m.process = virtual.NewProcess(&m.shard.Scheduler, m.disk, m.random.Uint64())
	m.process.SetSkew(m.wallOffset, m.driftPPM)
	m.processor.debt, m.processor.load = 0, mesh.ProcessorLoad{}
	m.process.GetSyncLatency = m.drawSyncLatency
	if id := m.nodes[0].id; id.IsDrone() {
		m.process.ScheduleSync = disk.NewDroneScheduler(m.shard.swarm.Scenario, id, m.grayFaults)
	}
	config := m.shard.swarm.Store
	config.Counters = m.shard.counters
	m.log, err = m.process.OpenStore(config)
	if err != nil {
		return err
	}
	for _, current := range m.nodes {
		if err := current.startStack(); err != nil {
			return err
		}
	}
	if m.nodes[0].handheld != nil && m.shard.swarm.isLoadStarted {
		m.startService()
	}
	return nil
}

func (m *machine) drawSyncLatency() time.Duration {
	m.chargeProcessor(syncCost)
	latency := m.extraSyncLatency + max(0, m.stallEnd-m.shard.Now())
	if m.shard.swarm.Scenario.Disk == nil {
		latency += minSyncLatency + time.Duration(m.random.ExpFloat64()*float64(meanExtraSyncLatency))
	}
	return latency
}

// stopProcess ends the process and turns its radios off.
func (m *machine) stopProcess() {
	m.process.Kill()
	for _, current := range m.nodes {
		if current.port != nil {
			current.pastTraffic = current.getTraffic()
			current.port.Close()
			current.port, current.injected = nil, nil
		}
	}
}

func (m *machine) runTick() {
	if !m.process.IsRunning() || m.process.IsBusy {
		return
	}
	hasCallback, loadTime := m.process.HasRunCallback, m.shard.getLoadTime()
	isAwake := hasCallback
	m.process.HasRunCallback = false
	for _, current := range m.nodes {
		if loadTime >= current.operationAt && current.driver != nil && !m.shard.swarm.isLoadStopped {
			current.driver.Tick(loadTime)
			current.operationAt = current.driver.Schedule.GetNextTime()
		}
		// As in host.Loop, a callback ticks only a lone node.
		hasInput := hasCallback && len(m.nodes) == 1 || len(current.injected) > 0 || current.port.HasPackets()
		isAwake = current.environment.TickIfDue(current, hasInput) || isAwake
	}
	if isAwake {
		m.chargeProcessor(wakeCost)
	}
}

// Tick implements mesh.Node.
func (n *node) Tick() {
	if n.drone != nil {
		n.drone.Tick()
	} else {
		n.handheld.Tick()
	}
	n.chargeTick()
}

func (n *node) getTraffic() channel.Statistics {
	traffic := n.pastTraffic
	if n.port != nil {
		traffic.Merge(n.port.GetStatistics())
	}
	return traffic
}

func (n *node) startStack() error {
	owner, process := n.machine.shard, n.machine.process
	swarm := owner.swarm
	keyring, err := swarm.mission.NewKeyring(n.id)
	if err != nil {
		return err
	}
	n.port, n.chargedPackets, n.chargedBytes = owner.newPort(n.id), 0, 0
	config := assembly.Config{
		Environment: process.NewEnvironment(n.id, owner.counters), Keyring: keyring, Radio: faultyRadio{n.port, n}, Limits: swarm.Scenario.GetLimits(),
		Navigator: swarm.Model.Trace.NewNavigator(n.id, owner.Now), Devices: n.port.ListDevices(), Store: n.machine.log, Tuning: swarm.tuning,
	}
	config.Environment.Processor = &n.machine.processor.load
	n.environment = config.Environment
	if swarm.WrapNavigator != nil {
		config.Navigator = swarm.WrapNavigator(n.id, config.Navigator)
	}
	if swarm.GetFormats != nil {
		config.Formats = swarm.GetFormats(n.id)
	}
	if n.id.IsDrone() {
		config.Environment.Audit = func(event audit.Event) {
			batch := owner.getEvidence()
			batch.records = append(batch.records, history.AuditRecord{Event: event, Drone: n.id, Time: history.ToMicros(owner.getLoadTime())})
		}
		config.Merge = swarm.scans.merge
		n.drone, err = assembly.NewDrone(config, newRunner(n.machine, swarm.Scenario.GetPace(n.id)))
		if err == nil {
			n.interceptDatagrams(n.drone.Router)
		}
		return err
	}
	config.Store = store.WithPrefix(n.machine.log, n.id.String()+"/")
	if timing := swarm.Scenario.Disk; timing != nil {
		config.Store = disk.WrapStore(config.Store, disk.NewModel(*timing, swarm.Scenario.Seed, n.id), disk.Timeline{GetNow: process.GetTrueTime, After: process.After})
	}
	n.handheld, err = assembly.NewHandheld(config)
	if err != nil {
		return err
	}
	n.interceptDatagrams(n.handheld.Router)
	n.member = service.NewMember(config, n.handheld)
	return nil
}

// startDriver connects the load generator to the handheld's current incarnation.
func (n *node) startDriver(handheld *service.Handheld) {
	owner := n.machine.shard
	if n.driver == nil {
		n.recordedEntries = map[inboxEntry]bool{}
		n.driver = workload.NewDriver(workload.DriverConfig{
			Handheld: n.id, Plan: owner.plan, Inputs: owner.inputs, Imaging: owner.swarm.scans.imaging, Now: owner.getLoadTime,
			Record: n.recordEvent,
		})
	}
	n.operationAt = 0
	jobs, messages := n.handheld.Jobs, n.handheld.Messages
	jobs.Observe(n.observeJob)
	n.rewindInboxCursor()
	n.driver.Start(workload.NewClient(handheld), n.machine.newRuntime(), workload.Ledger{GetJob: jobs.Find, GetMessage: messages.ReadStatus, ReadInbox: messages.ReadInbox}, owner.getLoadTime())
	n.checkRecoveredLedger()
}

// inboxEntry identifies a delivery. A stale disk with a clock that was set back reuses cursors.
type inboxEntry struct {
	cursor    uint64
	messageID string
}

// rewindInboxCursor makes the driver continue after the last entry of this inbox that it has recorded.
// Its own cursor may come from another disk.
func (n *node) rewindInboxCursor() {
	var cursor uint64
	for _, delivery := range n.handheld.Messages.ReadInbox(0, math.MaxInt) {
		if n.recordedEntries[inboxEntry{delivery.Cursor, delivery.ID.String()}] {
			cursor = delivery.Cursor
		}
	}
	n.driver.Restore(history.Event{Kind: history.MessageDelivered, Cursor: cursor})
}

func (n *node) recordEvent(event history.Event) {
	batch := n.machine.shard.getEvidence()
	if event.Kind == history.MessageDelivered {
		n.recordedEntries[inboxEntry{event.Cursor, event.Message}] = true
	}
	batch.events = append(batch.events, event)
}
