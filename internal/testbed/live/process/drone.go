package process

import (
	"path/filepath"

	"github.com/vuhara/swarmnet/internal/base/audit"
	"github.com/vuhara/swarmnet/internal/compute/executor"
	"github.com/vuhara/swarmnet/internal/net/radio"
	"github.com/vuhara/swarmnet/internal/node/assembly"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/history"
	"github.com/vuhara/swarmnet/internal/testbed/model/gray"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
)

type droneRole struct {
	process *process
	node    *assembly.Drone
	runner  *executor.Runner
}

// surveyingRadio is all that an emulated radio offers.
type surveyingRadio interface {
	radio.Radio
	radio.Surveyor
}

// grayRadio loses the packets that the drone's gray faults select.
type grayRadio struct {
	surveyingRadio
	faults *gray.Drone
}

func (r grayRadio) Poll(receive func(radio.Packet)) {
	r.surveyingRadio.Poll(r.faults.FilterPackets(receive))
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
			p.evidence.AppendAudit(history.AuditRecord{Event: event, Drone: id, Time: history.ToMicros(p.getLoadTime())})
		}
	}
	if p.scenario.HasGrayFault(scenario.GrayLargePacketLoss) {
		config.Radio = grayRadio{config.Radio.(surveyingRadio), p.grayFaults}
	}
	node, runner, err := p.nodeSet.AddDrone(config, executor.RunnerConfig{Mode: p.ComputeMode, DrawDefect: p.grayFaults.DrawDefect})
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
