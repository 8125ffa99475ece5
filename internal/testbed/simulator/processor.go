package simulator

import (
	"cmp"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

// The processor time of a machine's work, with its emulator and load generator. The figures are a
// least-squares fit to real processes, whose 51.6 µs per wake-up is divided here between wakeCost and
// nodeTickCost. journal/simulator-processor.md gives the method.
const (
	wakeCost     = 50 * time.Microsecond
	nodeTickCost = 1500 * time.Nanosecond
	packetCost   = 13 * time.Microsecond // sent or received
	byteCost     = 4 * time.Nanosecond
	syncCost     = 1080 * time.Microsecond
)

// processor is the account of a machine's processor time. A machine does its work at once and then owes
// the time for it. It runs no tick and no callback until its host has served that debt.
type processor struct {
	load mesh.ProcessorLoad
	// slowdown multiplies every cost, in addition to the scenario's host.slowdown.
	slowdown float64
	debt     time.Duration
	// dueTime is when the work that is being served could have begun; endTime is when the previous work ended.
	dueTime, endTime time.Duration
	usedTime         time.Duration
}

func (p *processor) isBusy() bool { return p.debt > 0 }

// setSlowdown changes the speed of the processor, also for the work that it has not finished.
func (p *processor) setSlowdown(slowdown float64) {
	if p.isBusy() {
		p.debt = max(1, time.Duration(float64(p.debt)*slowdown/p.slowdown))
	}
	p.slowdown = slowdown
}

// chargeProcessor adds work that the machine has just done.
func (m *machine) chargeProcessor(cost time.Duration) {
	p := &m.processor
	if !p.isBusy() {
		p.dueTime = m.shard.Now()
	}
	cost = time.Duration(float64(cost) * p.slowdown * m.shard.swarm.Scenario.Host.Slowdown)
	p.debt, p.usedTime = p.debt+cost, p.usedTime+cost
}

// chargeTick charges the tick that the node has just run, with its packets.
func (n *node) chargeTick() {
	packetCount, byteCount := n.port.GetTrafficTotals()
	n.machine.chargeProcessor(nodeTickCost + time.Duration(packetCount-n.chargedPackets)*packetCost +
		time.Duration(byteCount-n.chargedBytes)*byteCost)
	n.chargedPackets, n.chargedBytes = packetCount, byteCount
}

// serveOwnProcessors runs the shard's machines for one tick interval, if each has a core of its own.
func (s *shard) serveOwnProcessors() {
	for _, current := range s.machines {
		if s.swarm.Scenario.Host.Cores == 0 && current.processor.isBusy() {
			current.serveProcessor(mesh.TickInterval)
		}
	}
}

// serveSharedProcessors gives each host's cores, for one tick interval, to its machines in equal shares.
func (s *Swarm) serveSharedProcessors() {
	host := s.Scenario.Host
	for hostIndex := 0; host.Cores > 0 && hostIndex < host.Machines; hostIndex++ {
		busy := s.busyMachines[:0]
		for index := hostIndex; index < len(s.machines); index += host.Machines {
			if s.machines[index].processor.isBusy() {
				busy = append(busy, s.machines[index])
			}
		}
		s.busyMachines = busy
		capacity := time.Duration(len(busy)) * mesh.TickInterval
		if host.Cores < float64(len(busy)) {
			capacity = time.Duration(host.Cores * float64(mesh.TickInterval))
			slices.SortStableFunc(busy, func(a, b *machine) int { return cmp.Compare(a.processor.debt, b.processor.debt) })
		}
		for index, current := range busy {
			capacity -= current.serveProcessor(capacity / time.Duration(len(busy)-index))
		}
	}
}

// serveProcessor pays up to share of the machine's debt. A machine has one event loop, and so uses one core at most.
func (m *machine) serveProcessor(share time.Duration) (served time.Duration) {
	p, now := &m.processor, m.shard.Now()
	served = min(p.debt, mesh.TickInterval, share)
	p.debt -= served
	if !p.isBusy() {
		p.load.RecordTick(now+served-p.dueTime, now+served-p.endTime)
		p.endTime = now + served
	}
	m.process.IsBusy = p.isBusy()
	return served
}
