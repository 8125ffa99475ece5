package telemetry

import (
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/protocol/job"
)

const (
	// sampleInterval is the longest time that a handheld with coverage collects outcomes for one datagram.
	sampleInterval = time.Second
	// conditionInterval is the time between two datagrams with a handheld's condition.
	conditionInterval = 10 * time.Second
)

// Sampler passes a handheld's job outcomes and its Condition to the drone with the best link. Only
// the requester knows a job's whole latency, and whether it was refused.
type Sampler struct {
	environment         *mesh.Environment
	network             Network
	unsent              *JobTotals
	sendAt, conditionAt time.Duration
}

// NewSampler returns a Sampler with nothing to send.
func NewSampler(environment *mesh.Environment, network Network) *Sampler {
	return &Sampler{environment: environment, network: network, conditionAt: environment.Clock.Now() + conditionInterval}
}

// RecordJob counts status if it is an outcome of the swarm. It suits job.Requester.Observe.
func (s *Sampler) RecordJob(status job.Status) {
	if !status.State.IsFinal() || status.IsLocal() {
		return
	}
	if s.unsent == nil {
		s.unsent, s.sendAt = &JobTotals{}, s.environment.Clock.Now()+sampleInterval
	}
	switch status.State {
	case job.Succeeded:
		s.unsent.addLatency(status.Timing.Committed)
		if status.Late {
			s.unsent.LateCount++
		}
	case job.Failed:
		s.unsent.FailedCount++
	default:
		s.unsent.RefusedCount++
		if status.Reason == job.ReasonOverloaded || status.Reason == job.ReasonUploadTimeout || status.Reason == job.ReasonStoreFull {
			s.unsent.OverloadedCount++
		}
	}
}

// Tick sends the collected outcomes and the condition when they are due.
func (s *Sampler) Tick() {
	now := s.environment.Clock.Now()
	if s.unsent != nil && now >= s.sendAt {
		s.sendAt = now + sampleInterval
		if s.sendToBestDrone(s.unsent.appendTo(wire.Buffer{kindOutcomes})) {
			s.unsent = nil
		}
	}
	if now >= s.conditionAt {
		s.conditionAt = now + conditionInterval
		if hasSingleLink := s.network.HasSingleDrone(); hasSingleLink || len(s.environment.Faults) > 0 {
			s.sendToBestDrone(appendFaults(wire.Buffer{kindCondition}.Bool(hasSingleLink), listFaults(s.environment.Faults)))
		}
	}
}

func (s *Sampler) sendToBestDrone(datagram []byte) bool {
	best, bestSurvival := mesh.NodeID(0), -1.0
	for _, link := range s.network.GetDroneLinks() {
		if survival := s.network.PredictSurvival(link.Peer.ID, 10*time.Second); survival > bestSurvival {
			best, bestSurvival = link.Peer.ID, survival
		}
	}
	return best != 0 && s.network.Send(best, mesh.ProtocolTelemetry, mesh.ClassDeferred, datagram)
}
