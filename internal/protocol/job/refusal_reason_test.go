package job

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/harness"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/virtual"
)

// The obstacle changes while the job is pending. The disk may stall at any time, and any of its images may come back.
func TestRefusalNeverShowsASecondCause(t *testing.T) {
	obstacles := []func(*testSwarm){
		func(s *testSwarm) { s.Isolate(mesh.HandheldID(0)) },
		func(s *testSwarm) { s.Isolate(mesh.DroneID(1)) },
		func(s *testSwarm) {
			s.Filter = func(d harness.Datagram) bool { return !d.Origin.ID.IsDrone() || !d.Destination.IsDrone() }
		},
	}
	shownReasons, keptCount := map[Reason]bool{}, 0
	for seed := range uint64(60) {
		random, s, request := rand.New(rand.NewPCG(seed, 0)), newTestSwarm(t, 2), newRequest()
		request.Ticket = &Ticket{}
		obstacles[random.IntN(len(obstacles))](s)
		id, stallIndex := s.submitJob(request), random.IntN(8)
		var images []*virtual.Disk
		for index := range 4 {
			s.Run((RefusalTimeout + SyncAllowance) / 4)
			images = append(images, s.handheld.Disk.Clone())
			if index == stallIndex {
				s.handheld.Process.GetSyncLatency = func() time.Duration { return time.Minute }
			}
			s.Filter = nil
			s.ConnectAll()
			obstacles[random.IntN(len(obstacles))](s)
		}
		shown, isRefused := request.Ticket.Refuse(s.getStatus(id))
		if !isRefused {
			continue
		}
		if random.IntN(2) == 0 {
			s.rollBack(images[random.IntN(len(images))])
		} else {
			s.startHandheld(s.handheld.Restart())
		}
		s.Filter = nil
		s.ConnectAll()
		recorded := s.waitForState(id, 3*time.Second, State.IsFinal)
		require.Equal(t, Refused, recorded.State, "seed %d", seed)
		require.Contains(t, []Reason{shown.Reason, ReasonRestarted}, recorded.Reason, "seed %d", seed)
		shownReasons[shown.Reason] = true
		if recorded.Reason == shown.Reason {
			keptCount++
		}
	}
	require.GreaterOrEqual(t, len(shownReasons), 3)
	require.Positive(t, keptCount)
}
