package process

import (
	"bytes"
	"encoding/gob"
	"math"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/node/assembly"
	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/service"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/history"
	"github.com/vuhara/swarmnet/internal/testbed/model/trace"
	"github.com/vuhara/swarmnet/internal/testbed/model/workload"
)

// handheldRole holds one node and one driver for each handheld of the process, in ID order.
type handheldRole struct {
	process *process
	nodes   []*assembly.Handheld
	drivers []*workload.Driver
	service *service.Service
	// nextOperationAt is the load time before which no driver has anything to offer.
	nextOperationAt time.Duration
}

func newHandheldRole(p *process) (role, error) {
	h := &handheldRole{process: p, nextOperationAt: math.MinInt64}
	for _, id := range p.Self.GetNodes() {
		nodeConfig, err := p.newStackConfig(id, p.newHandheldStore(id))
		if err != nil {
			return nil, err
		}
		node, err := p.nodeSet.AddHandheld(nodeConfig)
		if err != nil {
			return nil, err
		}
		h.nodes = append(h.nodes, node)
	}
	if err := h.createDrivers(); err != nil {
		return nil, err
	}
	config := p.nodeSet.ServiceConfig
	if p.Interactive != nil {
		for index, node := range h.nodes {
			config.Members[index].Presence = node.Presence
		}
		config.LocalScanners = service.NewScannerPool(p.Interactive.ScanCoreCount, nil) // its processes end with this one
		h.service = service.New(config)
		return h, h.serveAPI()
	}
	observer := workload.NewObserver(h.getDriver)
	config.Observer, config.Imaging = observer, h.drivers[0].Imaging
	config.Observer.OnReport = func(id mesh.NodeID, sent service.SentReport) {
		observer.OnReport(id, sent)
		p.flushEvidence() // a retry runs from a timer
	}
	h.service = service.New(config)
	return h, h.resumeHistory()
}

func (h *handheldRole) getDriver(id mesh.NodeID) *workload.Driver {
	return h.drivers[id-h.process.Self.First]
}

func (h *handheldRole) createDrivers() error {
	p := h.process
	positions, err := trace.OpenPositions(p.TraceDirectory)
	if err != nil {
		return err
	}
	inputs, err := p.loadInputs()
	if err != nil {
		return err
	}
	plan := workload.NewPlan(p.scenario, func(id mesh.NodeID, at time.Duration) geo.Point { return positions.GetPosition(id, *p.loadStart+at) })
	var record func(history.Event)
	switch {
	case p.Interactive == nil:
		record = h.recordEvent
	case p.Interactive.HasLoad:
		plan.End = workload.Never
	default:
		plan.End = 0
	}
	for _, id := range p.Self.GetNodes() {
		h.drivers = append(h.drivers, workload.NewDriver(workload.DriverConfig{Handheld: id, Plan: plan, Inputs: inputs, Imaging: workload.NewImaging(inputs), Now: p.getLoadTime, Record: record}))
	}
	return nil
}

func (p *process) loadInputs() (workload.Inputs, error) {
	if p.ImagesFile == "" {
		return workload.NewSyntheticInputs(p.scenario.Jobs), nil
	}
	content, err := os.ReadFile(p.ImagesFile)
	if err != nil {
		return nil, err
	}
	var inputs workload.ImageInputs
	return &inputs, gob.NewDecoder(bytes.NewReader(content)).Decode(&inputs)
}

// resumeHistory opens the history file and replays what earlier incarnations of the process wrote to it.
func (h *handheldRole) resumeHistory() error {
	p := h.process
	path := filepath.Join(p.OutputDirectory, history.HistoryDirectory, p.Self.GetName()+".jsonl")
	if err := p.openEvidence(path); err != nil {
		return err
	}
	return history.ReadFile(path, func(event history.Event) { h.getDriver(event.Handheld).Restore(event) })
}

func (h *handheldRole) recordEvent(event history.Event) {
	h.process.evidence.Append(event)
	if event.Kind == history.JobSubmitted {
		h.process.flushEvidence() // before the ledger's write can start
	}
	switch progress := &h.process.progress; {
	case event.Kind == history.JobSubmitted:
		progress.JobsOffered++
	case event.Status == job.Succeeded:
		progress.JobsSucceeded++
	case event.Status == job.Refused:
		progress.JobsRefused++
	case event.Status == job.Failed:
		progress.JobsFailed++
	case event.Kind == history.MessageSubmitted, event.Kind == history.MessageRejected && event.Message == "":
		progress.MessagesOffered++
	case event.Kind == history.MessageDelivered:
		progress.MessagesDelivered++
	}
}

func (h *handheldRole) startLoad() {
	// A process that was running at the start of load offers all of it, however late it learns that time.
	from := time.Duration(0)
	if h.process.startedAt > *h.process.loadStart {
		from = h.process.getLoadTime()
	}
	for index, driver := range h.drivers {
		node := h.nodes[index]
		runtime := workload.Runtime{API: service.User{Handheld: h.service.GetHandhelds()[index]}, Post: h.process.loop.Post}
		driver.Start(workload.NewClient(h.service.GetHandhelds()[index]), runtime, workload.Ledger{GetJob: node.Jobs.Find, GetMessage: node.Messages.ReadStatus, ReadInbox: node.Messages.ReadInbox}, from)
	}
	h.process.loop.BeforeTick(func() {
		now := h.process.getLoadTime()
		if now >= h.nextOperationAt {
			h.nextOperationAt = now + mesh.IdleTickInterval
			for _, driver := range h.drivers {
				driver.Tick(now)
				h.nextOperationAt = min(h.nextOperationAt, driver.Schedule.GetNextTime())
			}
		}
		h.process.loop.WakeWithin(h.nextOperationAt - now)
	})
	// The store starts its writes from timers. A request must be on record before it can survive a SIGKILL on
	// the handheld's disk.
	h.process.loop.BeforeTimers(h.process.flushEvidence)
}

func (h *handheldRole) addSurge(surge Surge) {
	now := h.process.getLoadTime()
	h.nextOperationAt = now
	for _, driver := range h.drivers {
		if slices.Contains(surge.Handhelds, driver.Handheld) {
			driver.Schedule.AddJobPhase(surge.PerS, now, now+surge.Duration)
		}
	}
}

func (h *handheldRole) getState() State {
	state := State{IsReady: true}
	for index, node := range h.nodes {
		state.IsReady = state.IsReady && node.Router.IsReady()
		state.OpenCount += max(h.drivers[index].GetOpenCount(), h.service.GetHandhelds()[index].GetOpenCount())
	}
	return state
}

func (h *handheldRole) startDeparture() { h.process.stop(nil) }
