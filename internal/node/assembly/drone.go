package assembly

import (
	"time"

	"github.com/vuhara/swarmnet/internal/base/version"
	"github.com/vuhara/swarmnet/internal/compute/executor"
	"github.com/vuhara/swarmnet/internal/protocol/allhands"
	"github.com/vuhara/swarmnet/internal/protocol/attachment"
	"github.com/vuhara/swarmnet/internal/protocol/custody"
	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/protocol/telemetry"
)

// DrainTimeout is how long a departing drone waits for IsDrained. Copies that remain are kept on its disk.
const DrainTimeout = 10 * time.Second

const departurePollInterval = 20 * time.Millisecond

// Drone is a drone. All its methods run on the event loop.
type Drone struct {
	*Stack
	custody     *custody.Manager
	worker      *job.Worker
	AllHands    *allhands.Log
	custodian   *message.Custodian
	attachments *attachment.Custodian
	reporter    *telemetry.Reporter
	isDraining  bool
}

// DroneSnapshot holds a drone's gauges.
type DroneSnapshot struct {
	NeighborCount    int // drones
	CopyCount        int
	UnconfirmedCount int // copies that await another holder's answer or are surplus
	HeldJobCount     int // accepted, unfinished jobs whose holder is this drone
	StoredBytes      int64
}

// NewDrone builds a drone, which recovers its copies from config.Store on the first Tick.
func NewDrone(config Config, runner job.Runner) (*Drone, error) {
	environment := config.Environment
	if err := job.MigrateRecords(config.Store); err != nil {
		return nil, err
	}
	layers, err := NewStack(config)
	if err != nil {
		return nil, err
	}
	n := &Drone{Stack: layers}
	n.custody = custody.NewManager(custody.Config{
		Environment: environment, Network: n.Router, Transfers: n.Transfers, Store: config.Store, Tuning: config.Tuning.Custody,
		Topology: n.Router, Navigator: config.Navigator,
	})
	merge := config.Merge
	if merge == nil {
		merge = executor.Merge
	}
	n.worker = job.NewWorker(job.WorkerConfig{
		Environment: environment, Network: n.Router, Transfers: n.Transfers, Custody: n.custody, Store: config.Store,
		Runner: runner, Merge: merge, Tuning: config.Tuning.Job, IsRevoked: config.Keyring.IsRevoked, Navigator: config.Navigator,
	})
	n.AllHands = allhands.NewLog(allhands.Config{
		Environment: environment, Network: n.Router, Keyring: config.Keyring, Store: config.Store, CapacityBytes: config.Tuning.Message.AllHandsLogBytes,
		Broadcaster: n.Router, FindDistantDrone: n.custody.FindDistantDrone,
	})
	n.custodian = message.NewCustodian(message.CustodianConfig{
		Environment: environment, Network: n.Router, Topology: n.Router, Navigator: config.Navigator, Keyring: config.Keyring,
		Custody: n.custody, Store: config.Store, Log: n.AllHands,
	})
	n.attachments = attachment.NewCustodian(attachment.CustodianConfig{
		Environment: environment, Network: n.Router, Transfers: n.Transfers, Custody: n.custody, IsRevoked: config.Keyring.IsRevoked, Tuning: config.Tuning.Attachment,
	})
	n.Router.ObserveReachable(n.attachments.HandleReachable)
	n.reporter = telemetry.NewReporter(telemetry.ReporterConfig{
		Environment: environment, Network: n.Router, Keyring: config.Keyring, Navigator: config.Navigator, GetLoad: n.getLoad,
		GetHealth: newHealthSource(config, runner.GetCoreCount()),
	})
	return n, nil
}

// newHealthSource takes the battery's charge from the navigator, if that is an autopilot.
func newHealthSource(config Config, coreCount int) func() telemetry.Health {
	programVersion := version.Get()
	return func() telemetry.Health {
		health := telemetry.Health{BatteryPercent: telemetry.UnknownBattery, FreeStoreMiB: int(max(0, config.Store.GetFreeBytes()) >> 20), Version: programVersion}
		health.CoreCount, health.IsFixed = coreCount, config.IsFixed
		if vehicle, ok := config.Navigator.(interface{ GetBatteryPercent() int }); ok {
			health.BatteryPercent = vehicle.GetBatteryPercent()
		}
		return health
	}
}

func (n *Drone) getLoad() telemetry.Load {
	return telemetry.Load{
		Utilization: n.worker.GetUtilization(), HeldJobCount: n.worker.GetHeldJobCount(), IsDraining: n.isDraining,
		HeldMessageCount: n.custodian.GetHeldCount(), AcknowledgedCount: n.custodian.GetAcknowledgedCount() + n.AllHands.GetAcknowledgedCount(),
	}
}

// Tick implements mesh.Node.
func (n *Drone) Tick() {
	if n.environment.Clock.Now() >= n.nextDiskCheckAt {
		n.Router.SetRefusing(n.isDraining || n.store.GetFreeBytes() <= 0)
	}
	n.BeginTick()
	n.custody.Tick()
	n.worker.Tick()
	n.custodian.Tick()
	n.AllHands.Tick()
	n.attachments.Tick()
	n.reporter.Tick()
	n.EndTick()
}

// Drain makes the drone refuse new work and hand its copies over, as before a battery swap.
func (n *Drone) Drain() {
	n.isDraining = true
	n.custody.Drain()
	n.AllHands.Drain()
}

// IsDrained reports whether Drain has finished, so that the drone can leave without reducing any item
// to one copy.
func (n *Drone) IsDrained() bool { return n.custody.IsDrained() && n.AllHands.IsDrained() }

// IsHoldingJobs reports whether the drone is the holder of an accepted, unfinished job.
func (n *Drone) IsHoldingJobs() bool { return n.worker.GetHeldJobCount() > 0 }

// GetSnapshot returns the current gauges.
func (n *Drone) GetSnapshot() DroneSnapshot {
	return DroneSnapshot{
		NeighborCount: len(n.Router.GetDroneLinks()), CopyCount: n.custody.GetCopyCount(),
		UnconfirmedCount: n.custody.GetUnconfirmedCount(), HeldJobCount: n.worker.GetHeldJobCount(),
		StoredBytes: n.custody.GetStoredBytes(),
	}
}

// StartDeparture calls Drain, and then onDone once IsDrained holds or DrainTimeout has passed. after schedules a
// callback on the event loop.
func (d *Drone) StartDeparture(after func(time.Duration, func()), onDone func()) {
	d.Drain()
	deadline := d.environment.Clock.Now() + DrainTimeout
	var pollDrain func()
	pollDrain = func() {
		switch {
		case d.IsDrained():
			onDone()
		case d.environment.Clock.Now() >= deadline:
			d.environment.Logger.Warn("departing before the hand-over finished", "timeout", DrainTimeout, "copies", d.GetSnapshot().CopyCount)
			onDone()
		default:
			after(departurePollInterval, pollDrain)
		}
	}
	after(departurePollInterval, pollDrain)
}
