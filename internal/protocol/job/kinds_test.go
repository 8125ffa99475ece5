package job

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/harness"
)

func TestJobRunsOnlyOnADroneWithExactlyItsKind(t *testing.T) {
	s, request := newTestSwarm(t, 3), newRequest()
	var otherKinds []string
	for index := range 100 {
		otherKinds = append(otherKinds, fmt.Sprintf("damage-v%d", index))
	}
	request.Kind = "damage-next"
	s.drones[mesh.DroneID(0)].runner.kinds, s.drones[mesh.DroneID(1)].runner.kinds = otherKinds, otherKinds[1:]
	s.drones[mesh.DroneID(2)].runner.kinds = []string{request.Kind}
	s.Disconnect(mesh.HandheldID(0), mesh.DroneID(2))
	s.Run(time.Second)
	for range 5 {
		require.Equal(t, mesh.DroneID(2), s.requireSuccess(s.submitJob(request)).Placement.Holder)
	}
	s.drones[mesh.DroneID(2)].Crash()
	refused := s.waitForState(s.submitJob(request), 2*time.Second, State.IsFinal)
	require.Equal(t, []any{Refused, ReasonUnknownKind}, []any{refused.State, refused.Reason})
}

func TestPartWithAnOversizedOutputIsExecutedAsAWholeJob(t *testing.T) {
	for oversizedIndex := range partCount {
		s, oversizedCount := newTestSwarm(t, 2), 0
		s.setTuning(Tuning{Split: SplitAlways})
		for _, drone := range s.drones {
			drone.runner.getOutput = func(e *digestExecution) ([]byte, error) {
				if !e.Part.IsWhole() && e.Part.Index == oversizedIndex {
					oversizedCount++
					return make([]byte, MaxOutputBytes+1), nil
				}
				return e.getOutput()
			}
		}
		s.requireSuccess(s.submitJob(newImageRequest()))
		require.Positive(t, oversizedCount)
	}
}

func TestJobsThatNeverGetASecondCopyDelayNoOtherJob(t *testing.T) {
	s, late := newTestSwarm(t, 2), newRequest()
	s.Disconnect(mesh.HandheldID(0), mesh.DroneID(1))
	late.AllowLate = true
	var ids []string
	for range 3 {
		ids = append(ids, s.submitJob(late).String())
	}
	s.Filter = func(d harness.Datagram) bool {
		return d.Protocol != mesh.ProtocolCustody || !containsAny(d.Payload, ids)
	}
	s.Run(30 * time.Second)
	require.Equal(t, len(ids), s.drones[mesh.DroneID(0)].custody.GetUnconfirmedCount())
	s.requireSuccess(s.submitJob(newRequest()))
}

func containsAny(payload []byte, texts []string) bool {
	return slices.ContainsFunc(texts, func(text string) bool { return bytes.Contains(payload, []byte(text)) })
}
