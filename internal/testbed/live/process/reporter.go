package process

import (
	"encoding/json"
	"io"
	"maps"
	"time"

	"github.com/vuhara/swarmnet/internal/testbed/evidence/history"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/report"
)

const (
	statusInterval = 500 * time.Millisecond
	// stateInterval is how often the state is compared with the reported one.
	stateInterval = 3 * time.Millisecond
	// Every second status has a sample, and every tenth has the large totals too.
	statusesPerSample, statusesPerTotals = 2, 10
	statusQueueLength                    = 1024
)

// reporter sends statuses to the launcher without ever blocking the event loop.
type reporter struct {
	statuses                    chan Status
	reported                    State
	progress                    Progress
	takAddresses                []string
	apiURL                      string
	nextStateAt, nextPeriodicAt time.Duration
	periodicCount               int
}

func (p *process) startReporter(output io.Writer) {
	p.statuses = make(chan Status, statusQueueLength)
	finish, finished := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(finished)
		encoder := json.NewEncoder(output)
		for {
			select {
			case status := <-p.statuses:
				p.stopOnError(encoder.Encode(status))
			case <-finish:
				if len(p.statuses) == 0 {
					return
				}
			}
		}
	}()
	p.closers = append(p.closers, func() error {
		close(finish)
		<-finished
		return nil
	})
}

// reportStatus runs at the end of every tick.
func (p *process) reportStatus() {
	now := p.getTraceTime()
	if now >= p.nextPeriodicAt {
		p.nextPeriodicAt = now + statusInterval
		p.sendStatus(false)
	} else if drone, isDrone := p.role.(*droneRole); isDrone && now >= p.nextStateAt {
		p.nextStateAt = now + stateInterval
		if drone.node.IsHoldingJobs() != p.reported.IsHoldingJobs {
			p.enqueueStatus(Status{State: drone.getState()})
		}
	}
}

func (p *process) sendStatus(isFinal bool) {
	status := Status{State: p.role.getState(), APIURL: p.apiURL, TAKAddresses: p.takAddresses}
	p.periodicCount++
	if p.loadStart != nil && (isFinal || p.periodicCount%statusesPerSample == 0) {
		status.Sample = &report.Sample{
			Node: p.Self.First, StartedAt: history.ToMicros(p.startedAt - *p.loadStart), Time: history.ToMicros(p.getLoadTime()),
			CopyCount: status.CopyCount, DiskBytes: p.store.GetFileBytes(), StoredBytes: p.store.GetUsedBytes(),
		}
		p.stopOnError(measureUsage(status.Sample))
		if drone, isDrone := p.role.(*droneRole); isDrone {
			for _, processID := range drone.runner.ListScanProcessIDs() {
				addChildUsage(status.Sample, processID)
			}
		}
		if isFinal || p.periodicCount%statusesPerTotals == 0 {
			status.Sample.Counters, status.Sample.Emulator = maps.Clone(p.counters), new(p.nodeSet.Emulator.GetStatistics())
		}
	}
	p.enqueueStatus(status)
}

// enqueueStatus drops status if the launcher has stopped reading; a later one supersedes it.
func (p *process) enqueueStatus(status Status) {
	status.Time, status.Progress = p.getTraceTime(), p.progress
	select {
	case p.statuses <- status:
		p.reported, p.progress = status.State, Progress{}
	default:
	}
}
