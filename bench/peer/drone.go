package peer

import (
	"fmt"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/vuhara/swarmnet/bench/tunnel"
	"github.com/vuhara/swarmnet/internal/compute/executor"
	"github.com/vuhara/swarmnet/internal/compute/workmodel"
	"github.com/vuhara/swarmnet/internal/testbed/model/workload"
)

// babelConfiguration announces only the drone's own address.
const babelConfiguration = `pid-file ""
state-file %q
smoothing-half-life %d
interface %s type wireless hello-interval %g update-interval %g
redistribute local ip 10.0.0.0/8 allow
redistribute local deny
`

func (p *process) startDrone() error {
	id := p.nodes[0]
	radios, err := tunnel.NewDrone(id, p.trace.DroneCount, p.getRadio(id), p.getTraceTime)
	if err != nil {
		return err
	}
	p.loop.BeforeTick(radios.Tick)
	if err := p.startDaemon("babeld", fmt.Sprintf(babelConfiguration, filepath.Join(p.directory, "babeld.state"),
		p.SmoothingHalfLifeS, tunnel.MeshDevice, p.HelloInterval.Seconds(), p.UpdateInterval.Seconds()), "babeld", "-c"); err != nil {
		return err
	}
	if err := p.startMessageServer(); err != nil {
		return err
	}
	w := &worker{process: p, slot: make(chan struct{}, 1)}
	if p.Jobs == JobsJetStream {
		return p.startWorkQueue(w)
	}
	return p.startJobServer(w, radios.RankNeighbors)
}

// worker runs one job at a time, in arrival order, as swarmnet's paced compute mode does.
type worker struct {
	process *process
	slot    chan struct{}
	backlog atomic.Int32 // jobs that are queued or running
}

// runJob returns the result, or nil if the job cannot finish by deadline, a load time.
func (w *worker) runJob(image []byte, deadline time.Duration) []byte {
	w.backlog.Add(1)
	defer w.backlog.Add(-1)
	w.slot <- struct{}{}
	defer func() { <-w.slot }()
	p := w.process
	end := p.getLoadTime() + workmodel.GetNominalDuration(len(image), p.scenario.GetDroneGroup(p.nodes[0]).ComputeFactor)
	if end > deadline {
		p.recorder.addCount("jobs_expired")
		return nil
	}
	output, err := executor.Execute(p.ctx, workload.SyntheticInputs{Kind: p.scenario.Jobs.Kind}.GetKind(), image)
	p.failOnError(err)
	time.Sleep(end - p.getLoadTime())
	p.recorder.addCount("jobs_executed")
	return output
}
