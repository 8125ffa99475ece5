package message

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/harness"
)

const advertisedDroneCount = 150

// advertisingNetwork replaces the status of a handheld's drones.
type advertisingNetwork struct {
	Network
	flags *byte
}

func (n advertisingNetwork) GetLink(id mesh.NodeID) (mesh.Link, bool) {
	link, isLinked := n.Network.GetLink(id)
	link.Status, link.ReachableDroneCount = []byte{*n.flags}, advertisedDroneCount
	return link, isLinked
}

func (n advertisingNetwork) GetDroneLinks() []mesh.Link {
	links := slices.Clone(n.Network.GetDroneLinks())
	for index := range links {
		links[index].Status, links[index].ReachableDroneCount = []byte{*n.flags}, advertisedDroneCount
	}
	return links
}

func TestSenderOfACongestedDroneDefersItsOwnOrdinaryDeliveries(t *testing.T) {
	deferral := mesh.GetDeferral(advertisedDroneCount)
	for _, isLasting := range []bool{false, true} {
		s, flags, bypassCount := newContendedSwarm(t, 1, 2, 3), byte(mesh.StatusIsCongested), 0
		sender := s.handhelds[0].sender
		sender.network = advertisingNetwork{sender.network, &flags}
		s.Filter = func(d harness.Datagram) bool {
			if d.Origin.ID == sender.Self.ID && d.Destination == mesh.HandheldID(1) {
				bypassCount++
			}
			return getKind(d) != kindSubmit
		}
		bodies, _ := s.sendNumbered(0, 1, 20)
		s.sendMayday(0, 2)
		s.Run(time.Second)
		require.Equal(t, []string{"mayday"}, s.readBodies(2))
		s.Run(deferral - time.Second)
		require.Zero(t, bypassCount)

		timeout := deferral / 2
		if !isLasting {
			flags, timeout = 0, 2*deferralCheckInterval
		}
		require.True(t, s.RunUntil(timeout, func() bool { return len(s.readBodies(1)) > 0 }), "isLasting %t", isLasting)
		flags = 0
		s.waitUntilIdle()
		require.Equal(t, bodies, s.readBodies(1))
	}
}

func TestDroneDefersOnlyWhileItsPathsAreCongested(t *testing.T) {
	s := newFloodedSwarm(t, 2)
	s.floodFor(3 * time.Second)
	require.Positive(t, s.drones[0].Environment.Deferral)
	s.pathLoad = 0
	s.waitUntilIdle()
	s.Run(congestionMemory + time.Second)
	require.Zero(t, s.drones[0].Environment.Deferral)
}

func TestRetryOfAPushStartsNoStreamCheck(t *testing.T) {
	s := newContendedSwarm(t, 1, 2, 2)
	s.Isolate(mesh.HandheldID(0))
	id := s.sendText(0, "old", 1)
	s.Run(2 * minCheckedAge)
	announcementCount := 0
	s.Filter = func(d harness.Datagram) bool {
		if getKind(d) == kindAnnouncement {
			announcementCount++
		}
		return getKind(d) != kindDeliver || announcementCount > 0
	}
	s.ConnectAll()
	s.waitForState(id, Delivered)
	require.Positive(t, announcementCount)
	require.Zero(t, s.handhelds[1].Environment.Counters["message_mark_queries"])
}

func TestOldBacklogYieldsOnlyOnANarrowMeshWithWaitingJobs(t *testing.T) {
	for _, isNarrow := range []bool{false, true} {
		for _, pressure := range []float64{0, 1} {
			w := newFlowWindow(0)
			w.isShared, w.isNarrow = true, isNarrow
			for range 50 {
				w.recordJobPressure(pressure, time.Minute)
				w.recordPathLoad(0, 0.7, pathFar)
			}
			require.Equal(t, isNarrow && pressure > 0, w.getPathLoad() > 1)
		}
	}
}
