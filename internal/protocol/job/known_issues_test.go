package job

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/testbed/knownissue"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/harness"
)

func TestKnownIssueLateTombstoneGivesASecondOutcome(t *testing.T) {
	knownissue.Expect(t, "a handheld on an earlier image of its disk waits only 1.5 s for the tombstone of a job that it never placed")
	s, request := newTestSwarm(t, 2), newRequest()
	request.AllowLate = true
	s.Isolate(mesh.HandheldID(0))
	id := s.submitJob(request)
	s.Run(time.Second)
	staleDisk := s.handheld.Disk.Clone()
	s.ConnectAll()
	s.requireSuccess(id)
	s.requireEmptyStores()
	s.connectThroughRelays()
	s.Disconnect(mesh.DroneID(2), mesh.DroneID(1))
	s.rollBack(staleDisk)
	s.Run(8 * time.Second)
	s.Connect(mesh.DroneID(2), mesh.DroneID(1))
	require.Zero(t, s.requireSuccess(id).Timing.ResultReceived, "the outcome comes from a second execution")
}

func TestKnownIssueLongUploadIsAdmittedDespiteASlowSecondCopy(t *testing.T) {
	knownissue.Expect(t, "the rate between a job's drones counts only once its upload is complete")
	s, request := newTestSwarm(t, 2), newRequest()
	s.Disconnect(mesh.HandheldID(0), mesh.DroneID(1))
	request.Input, request.Deadline = make([]byte, 400_000), 10*time.Second
	startedAt, passedBytes := s.Now(), map[mesh.NodeID]int{}
	s.Filter = func(d harness.Datagram) bool {
		if !d.Destination.IsDrone() || len(d.Payload) < 600 {
			return true
		}
		passedBytes[d.Destination] += len(d.Payload)
		if d.Destination == mesh.DroneID(1) {
			return passedBytes[d.Destination] <= len(request.Input)/10
		}
		return passedBytes[d.Destination] <= len(request.Input)*9/10 || s.Now()-startedAt > 2500*time.Millisecond
	}
	id := s.submitJob(request)
	s.Run(2 * time.Second)
	require.Equal(t, Refused, s.getStatus(id).State, "state after 2 s, with a tenth of the second copy")
}
