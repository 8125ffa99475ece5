package job

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/testbed/knownissue"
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
