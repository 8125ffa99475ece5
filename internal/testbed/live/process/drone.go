package process

import (
	"path/filepath"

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
	node, runner, err := p.nodeSet.AddDrone(config, p.ComputeMode)
	if err != nil {
		return nil, err
	}
	return &droneRole{p, node, runner}, nil
}

func (d *droneRole) getState() State {
	snapshot := d.node.GetSnapshot()
	return State{IsReady: d.node.Router.IsReady(), IsHoldingJobs: snapshot.HeldJobCount > 0, CopyCount: snapshot.CopyCount}
}

func (d *droneRole) startDeparture() {
	d.node.StartDeparture(d.process.loop.After, func() { d.process.stop(nil) })
}

func (*droneRole) startLoad()     {}
func (*droneRole) addSurge(Surge) {}
