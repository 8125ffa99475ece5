package process

import (
	"path/filepath"
	"time"

	"github.com/vuhara/swarmnet/internal/base/audit"
	"github.com/vuhara/swarmnet/internal/compute/executor"
	"github.com/vuhara/swarmnet/internal/node/assembly"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/history"
)

type droneRole struct {
	process *process
	node    *assembly.Drone
	runner  *executor.Runner
}

func newDroneRole(p *process) (role, error) {
	id := p.Self.First
	config, err := p.newStackConfig(id, p.store)
	if err != nil {
		return nil, err
	}
	if p.OutputDirectory != "" {
		if err := p.openEvidence(filepath.Join(p.OutputDirectory, history.AuditDirectory, id.String()+".jsonl")); err != nil {
			return nil, err
		}
		config.Environment.Audit = func(event audit.Event) {
			p.evidence.Append(history.AuditRecord{Event: event, Drone: id, Time: history.ToMicros(p.getLoadTime())})
		}
	}
	runner, err := executor.NewRunner(executor.RunnerConfig{Post: p.loop.Post, After: p.loop.After, Mode: p.ComputeMode, Pace: p.scenario.GetPace(id)})
	if err != nil {
		return nil, err
	}
	p.closers = append(p.closers, func() error {
		runner.Close()
		return nil
	})
	node, err := assembly.NewDrone(config, runner)
	if err != nil {
		return nil, err
	}
	p.loop.AddOnDemand(node, config.Environment, p.emulator.GetPacketCheck(id))
	return &droneRole{p, node, runner}, nil
}

func (d *droneRole) getState() State {
	snapshot := d.node.GetSnapshot()
	return State{IsReady: d.node.Router.IsReady(), IsHoldingJobs: snapshot.HeldJobCount > 0, CopyCount: snapshot.CopyCount}
}

func (d *droneRole) startDeparture() {
	d.node.Drain()
	d.process.loop.Every(20*time.Millisecond, func() {
		if d.node.IsDrained() {
			d.process.stop(nil)
		}
	})
	d.process.loop.After(assembly.DrainTimeout, func() {
		d.process.logger.Warn("departing before the hand-over finished", "timeout", assembly.DrainTimeout, "copies", d.getState().CopyCount)
		d.process.stop(nil)
	})
}

func (*droneRole) startLoad()     {}
func (*droneRole) addSurge(Surge) {}
