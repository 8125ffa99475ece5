package message

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/harness"
)

const floodSenderCount = 8

// floodedSwarm has floodSenderCount senders on its first drone, and one recipient whose receipts take 400 ms.
type floodedSwarm struct {
	*swarm
	counts    map[byte]int // of the datagrams of each kind
	sentCount int
}

func newFloodedSwarm(t *testing.T, channelWait time.Duration) *floodedSwarm {
	s := &floodedSwarm{swarm: newContendedSwarm(t, 1, 2, floodSenderCount+1), counts: map[byte]int{}}
	for index := range floodSenderCount {
		s.Disconnect(mesh.HandheldID(index), mesh.DroneID(1))
	}
	s.ChannelWait = channelWait
	s.Filter = func(d harness.Datagram) bool {
		s.counts[getKind(d)]++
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
	s := newFloodedSwarm(t, 2*maxChannelWait)
	s.floodFor(5 * time.Second)
	clear(s.counts)
	s.floodFor(10 * time.Second)
	require.InDelta(t, 10*minFlowWindow/0.4, s.counts[kindDeliver], 30)
	require.LessOrEqual(t, s.counts[kindSubmit], s.counts[kindDeliver]+floodSenderCount*maxBatchCount)
	require.Zero(t, s.counts[kindAnnouncement])

	s.ChannelWait = 0
	endedAt := s.Now()
	s.waitUntilIdle()
	require.Less(t, s.Now()-endedAt, 20*time.Second)
	require.Len(t, s.readBodies(floodSenderCount), s.sentCount)
	require.Zero(t, s.drones[0].flow.usedCount+s.drones[0].flow.waitingBytes)
}

func TestMaydayPassesAClosedFlowWindowWithItsPredecessors(t *testing.T) {
	s := newFloodedSwarm(t, 2*maxChannelWait)
	s.floodFor(5 * time.Second)
	mayday := s.sendMayday(0, floodSenderCount)
	s.Run(time.Second)
	require.Equal(t, Delivered, s.getStatus(mayday).State)
}

func TestWaitingSubmissionsOutliveTheirDrone(t *testing.T) {
	s := newFloodedSwarm(t, 2*maxChannelWait)
	s.floodFor(8 * time.Second)
	require.Positive(t, s.drones[0].flow.waiting.Len())
	s.ChannelWait = 0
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
