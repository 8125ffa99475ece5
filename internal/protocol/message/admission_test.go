package message

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/harness"
)

const floodSenderCount, congestedLoad = 8, 2.0

// floodedSwarm has floodSenderCount senders on its first drone, and one recipient whose receipts take 400 ms.
type floodedSwarm struct {
	*swarm
	counts    map[byte]int // of the datagrams of each kind
	sentCount int
	pathLoad  float64 // that the network enters into each delivery
}

func newFloodedSwarm(t *testing.T, pathLoad float64) *floodedSwarm {
	s := &floodedSwarm{swarm: newContendedSwarm(t, 1, 2, floodSenderCount+1), counts: map[byte]int{}, pathLoad: pathLoad}
	for index := range floodSenderCount {
		s.Disconnect(mesh.HandheldID(index), mesh.DroneID(1))
	}
	s.Filter = func(d harness.Datagram) bool {
		s.counts[getKind(d)]++
		if getKind(d) == kindDeliver {
			d.Payload[len(d.Payload)-1] = mesh.EncodePathLoad(s.pathLoad)
		}
		if getKind(d) != kindReply || d.Class == mesh.ClassUrgent {
			return true
		}
		s.Deliver(d, 400*time.Millisecond)
		return false
	}
	return s
}

// floodFor sends 80 messages a second.
func (s *floodedSwarm) floodFor(duration time.Duration) {
	for end := s.Now() + duration; s.Now() < end; s.Run(100 * time.Millisecond) {
		for index := range floodSenderCount {
			s.sendText(index, fmt.Sprint(s.sentCount), floodSenderCount)
			s.sentCount++
		}
	}
}

func TestUncongestedChannelDelaysNoSubmission(t *testing.T) {
	s := newFloodedSwarm(t, 0)
	s.floodFor(10 * time.Second)
	s.Run(100 * time.Millisecond)
	require.Len(t, s.readBodies(floodSenderCount), s.sentCount)
	require.Zero(t, s.counts[kindWait])
}

func TestCongestedChannelKeepsTheBacklogAtTheSenders(t *testing.T) {
	s := newFloodedSwarm(t, congestedLoad)
	s.floodFor(5 * time.Second)
	clear(s.counts)
	s.floodFor(10 * time.Second)
	require.InDelta(t, 10*guaranteedPerSecond, s.counts[kindDeliver], 30)
	require.LessOrEqual(t, s.counts[kindSubmit], s.counts[kindDeliver]+floodSenderCount*6)
	require.Zero(t, s.counts[kindAnnouncement])

	s.pathLoad = 0
	endedAt := s.Now()
	s.waitUntilIdle()
	require.Less(t, s.Now()-endedAt, 20*time.Second)
	require.Len(t, s.readBodies(floodSenderCount), s.sentCount)
	require.Zero(t, s.drones[0].flow.usedCount+s.drones[0].queue.waitingBytes)
}

func TestMaydayPassesAClosedFlowWindowWithItsPredecessors(t *testing.T) {
	s := newFloodedSwarm(t, congestedLoad)
	s.floodFor(5 * time.Second)
	mayday := s.sendMayday(0, floodSenderCount)
	s.Run(time.Second)
	require.Equal(t, Delivered, s.getStatus(mayday).State)
}

func TestWaitingSubmissionsOutliveTheirDrone(t *testing.T) {
	s := newFloodedSwarm(t, congestedLoad)
	s.floodFor(8 * time.Second)
	require.Positive(t, len(s.drones[0].queue.waiting))
	s.pathLoad = 0
	s.restartDrone(0, nil)
	s.waitUntilIdle()
	require.Len(t, s.readBodies(floodSenderCount), s.sentCount)
}

func TestAbsentRecipientDoesNotCloseTheFlowWindow(t *testing.T) {
	s := newContendedSwarm(t, 1, 2, 3)
	s.isReachable = func(id mesh.NodeID) bool { return id != mesh.HandheldID(2) }
	s.Isolate(mesh.HandheldID(2))
	_, last := s.sendNumbered(0, 2, 200)
	s.Run(5 * time.Second)
	require.Equal(t, Stored, s.getStatus(last).State)
	s.sendText(0, "present", 1)
	s.Run(100 * time.Millisecond)
	require.Equal(t, []string{"present"}, s.readBodies(1))
}

// A handheld's messages wait at its drone when that leaves. They must not wait for it, nor keep the later ones from the next drone.
func TestBacklogMovesToTheNextDroneWhenItsDroneLeaves(t *testing.T) {
	s := newFloodedSwarm(t, congestedLoad)
	s.floodFor(20 * time.Second)
	require.NotEmpty(t, s.drones[0].queue.waiting)
	s.Isolate(mesh.DroneID(0))
	s.pathLoad = 0
	for index := range floodSenderCount {
		s.Connect(mesh.HandheldID(index), mesh.DroneID(1))
	}
	s.Run(slowCopyDelay + 8*time.Second)
	require.Len(t, s.readBodies(floodSenderCount), s.sentCount)
}

func TestWaitForASlowCopyEndsWithTheLink(t *testing.T) {
	s := newContendedSwarm(t, 1, 4, 2)
	s.Isolate(mesh.HandheldID(0))
	s.Isolate(mesh.HandheldID(1))
	id := s.sendText(0, "backlog", 1)
	s.Run(40 * time.Second)
	s.Filter = func(d harness.Datagram) bool { return d.Protocol != mesh.ProtocolCustody }
	s.Connect(mesh.HandheldID(0), mesh.DroneID(0))
	s.waitUntil("the drone reports the wait", func() bool { return s.handhelds[0].sender.findOpen(id).isWaitReported })
	later := s.sendText(0, "later", 1)
	s.Isolate(mesh.DroneID(0))
	s.Filter = nil
	s.Connect(mesh.HandheldID(0), mesh.DroneID(1))
	s.Run(maxCopyDelay)
	require.Equal(t, Stored, s.getStatus(later).State)
}

func TestWaitingSenderDoesNotDeliverDirectlyWhenItsSubmissionsTimeOut(t *testing.T) {
	s := newSwarm(t, 1, 1, 2)
	s.Filter = func(datagram harness.Datagram) bool { return getKind(datagram) != kindSubmit }
	sender := s.handhelds[0].sender
	sender.uplink.waitedAt = sender.Clock.Now()
	bodies, _ := s.sendNumbered(0, 1, 20)
	s.waitUntil("a submission times out", func() bool { return sender.Counters["message_submission_timeouts"] > 0 })
	s.Run(100 * time.Millisecond)
	require.Empty(t, s.readBodies(1))
	s.waitUntilIdle()
	require.Equal(t, bodies, s.readBodies(1))
}

func TestEmptyRetryBudgetDefersOrdinaryDeliveriesButNoMayday(t *testing.T) {
	s := newSwarm(t, 1, 2, 3)
	s.Filter = func(datagram harness.Datagram) bool { return getKind(datagram) != kindDeliver }
	s.sendMayday(0, 2)
	s.waitForState(s.sendText(0, "ordinary", 1), Stored)
	s.Filter = nil
	s.RunUntil(600*time.Millisecond, func() bool {
		for _, drone := range s.drones {
			for drone.TryRetry(mesh.ClassUrgent) {
				continue
			}
		}
		return false
	})
	require.Empty(t, s.readBodies(1))
	require.Equal(t, []string{"mayday"}, s.readBodies(2))
	s.waitUntilIdle()
	require.Equal(t, []string{"ordinary"}, s.readBodies(1))
}

func TestLightSenderPassesTheBacklogsOfTheOthers(t *testing.T) {
	s := newFloodedSwarm(t, congestedLoad)
	for index := 1; index < floodSenderCount; index++ {
		s.sendNumbered(index, floodSenderCount, 500)
	}
	s.Run(10 * time.Second)
	s.sendText(0, "light", floodSenderCount)
	s.Run(500 * time.Millisecond)
	require.Contains(t, s.readBodies(floodSenderCount), "light")
	require.Less(t, len(s.readBodies(floodSenderCount)), 1000)
}

func TestCongestedMeshGetsNoCopiesAndFewRetriesOfLateMessages(t *testing.T) {
	s := newFloodedSwarm(t, congestedLoad)
	s.floodFor(5 * time.Second)
	clear(s.counts)
	s.Filter = func(d harness.Datagram) bool {
		require.NotEqual(t, mesh.ProtocolCustody, d.Protocol)
		s.counts[getKind(d)]++
		return getKind(d) != kindDeliver && getKind(d) != kindAnnouncement
	}
	s.floodFor(congestionMemory - time.Second)
	require.LessOrEqual(t, s.counts[kindAnnouncement], retryBurstCount+2)
	s.Filter = nil
	s.waitUntilIdle()
	require.Len(t, s.readBodies(floodSenderCount), s.sentCount)
}

// Each sender has a drone of its own, and the first recipient's link carries 500 deliveries a second.
func TestBusyRecipientLimitsAllItsDronesAndNoOtherRecipient(t *testing.T) {
	const droneCount, interval = 12, 2 * time.Millisecond
	s, busy := newSwarm(t, 1, droneCount, droneCount+2), mesh.HandheldID(droneCount)
	for index := range droneCount {
		for droneIndex := range droneCount {
			if droneIndex != index {
				s.Disconnect(mesh.HandheldID(index), mesh.DroneID(droneIndex))
			}
		}
	}
	s.waitForRun(0)
	var freeAt, longestWait time.Duration
	s.Filter = func(d harness.Datagram) bool {
		if getKind(d) != kindDeliver || d.Destination != busy {
			return true
		}
		freeAt = max(freeAt, s.Now()) + interval
		longestWait = max(longestWait, freeAt-s.Now())
		d.Payload[len(d.Payload)-1] = mesh.EncodePathLoad(mesh.GetWaitLoad(freeAt-s.Now(), 0))
		s.Deliver(d, freeAt-s.Now())
		return false
	}
	for range 500 {
		for index := range droneCount {
			s.sendText(index, "text", droneCount)
		}
		s.Run(6 * interval) // twice the capacity
	}
	longestWait = 0
	startCount := len(s.readBodies(droneCount))
	s.Run(4 * time.Second)
	require.Less(t, longestWait, 150*time.Millisecond)
	require.Greater(t, len(s.readBodies(droneCount))-startCount, 1800)
	s.sendText(0, "other", droneCount+1)
	s.Run(500 * time.Millisecond)
	require.Equal(t, []string{"other"}, s.readBodies(droneCount+1))
}
