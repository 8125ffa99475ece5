package job

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/harness"
)

// lossyMonitor predicts that a partner overhears each upload, and delivers nothing to it.
type lossyMonitor struct{ network mesh.Network }

func (m lossyMonitor) SendOverhearable(destination mesh.NodeID, protocol mesh.Protocol, payload []byte) bool {
	return m.network.Send(destination, protocol, mesh.ClassBulk, payload)
}

func (lossyMonitor) HandleOverheard(mesh.Protocol, func([]byte)) {}
func (lossyMonitor) LimitRates(uint8)                            {}

func (lossyMonitor) PredictOverhearing(_, _ mesh.NodeID, _ float64) mesh.Overhearing {
	return mesh.Overhearing{Share: 0.9, RateCount: 1}
}

func TestUnfinishedUploadIsAdmittedOnlyOnTheProgressOfBothCopies(t *testing.T) {
	for _, c := range []struct {
		sizeBytes int
		meshShare float64 // of the input, which reaches the partner
		expected  State
	}{{400_000, 0.1, Refused}, {1_300_000, 0.1, Refused}, {1_300_000, 10, Succeeded}} {
		s, request := newSharedSwarm(t, 2), newRequest()
		s.requester.transfers.SetMonitor(lossyMonitor{s.handheld.Network})
		for _, drone := range s.drones {
			drone.worker.transfers.SetMonitor(lossyMonitor{drone.Network})
		}
		request.Input, request.Deadline = make([]byte, c.sizeBytes), 10*time.Second
		startedAt, passedBytes := s.Now(), map[mesh.NodeID]int{}
		s.Filter = func(d harness.Datagram) bool {
			if !d.Destination.IsDrone() || len(d.Payload) < 600 {
				return true
			}
			passedBytes[d.Destination] += len(d.Payload)
			if d.Destination == nearestDrone {
				return float64(passedBytes[d.Destination]) <= c.meshShare*float64(c.sizeBytes)
			}
			return passedBytes[d.Destination] <= c.sizeBytes*9/10 || s.Now()-startedAt > 2500*time.Millisecond
		}
		id := s.submitJob(request)
		s.Run(2 * time.Second)
		assert.Equal(t, c.expected == Refused, s.getStatus(id).State.IsFinal(), "%+v", c)
		assert.Equal(t, c.expected, s.waitForState(id, time.Minute, State.IsFinal).State, "%+v", c)
	}
}
