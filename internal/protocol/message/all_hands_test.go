package message

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/protocol/allhands"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/harness"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/virtual"
)

// narrowLink models the queues of a 500 kbit/s link from drone 0 to the other drones. A datagram waits for
// the earlier ones of its class and for the urgent ones.
type narrowLink struct {
	swarm  *swarm
	queues [mesh.ClassCount]leakyBucket
}

// enqueuePayload returns the time until payload has been transmitted.
func (l *narrowLink) enqueuePayload(class mesh.Class, payload []byte) time.Duration {
	const headerBytes, bytesPerSecond = 40, 62_500
	now, airtime := l.swarm.Now(), time.Duration(len(payload)+headerBytes)*time.Second/bytesPerSecond
	if class == mesh.ClassUrgent {
		l.queues[mesh.ClassMessage].addWork(now, airtime)
	}
	return l.queues[class].addWork(now, airtime)
}

// rendezvousNetwork charges link for the datagrams to half of the handhelds that never started. The router sends
// those to a rendezvous drone, whereas the fake network drops them at their origin.
type rendezvousNetwork struct {
	Network
	link *narrowLink
}

func (n rendezvousNetwork) Send(destination mesh.NodeID, protocol mesh.Protocol, class mesh.Class, payload []byte) bool {
	if index := destination.Index(); destination.IsHandheld() && index >= len(n.link.swarm.handhelds) && index%2 == 0 {
		n.link.enqueuePayload(class, payload)
	}
	return n.Network.Send(destination, protocol, class, payload)
}

// newNarrowSwarm starts handhelds 0 and 1, and enrolls absentCount more. Handheld 0 reaches only drone 0, which is behind a narrowLink.
func newNarrowSwarm(t *testing.T, droneCount, absentCount int) (*swarm, *narrowLink) {
	s := newSwarm(t, 1, droneCount, 2, func(s *swarm) {
		var err error
		s.mission, err = identity.GenerateMission(1, identity.ListDevices(droneCount, 2+absentCount))
		require.NoError(t, err)
	})
	s.Isolate(mesh.HandheldID(0))
	s.Connect(mesh.HandheldID(0), mesh.DroneID(0))
	link := &narrowLink{swarm: s}
	s.Filter = func(datagram harness.Datagram) bool {
		if datagram.Origin.ID != mesh.DroneID(0) || !datagram.Destination.IsDrone() {
			return true
		}
		s.Deliver(datagram, s.Delay+link.enqueuePayload(datagram.Class, datagram.Payload))
		return false
	}
	return s, link
}

func TestAllHandsMaydayCatchesAFerry(t *testing.T) {
	for _, absentCount := range []int{10, 2000} {
		s, _ := newNarrowSwarm(t, 3, absentCount)
		ferry, recipient := mesh.DroneID(2), mesh.HandheldID(1)
		s.Isolate(ferry)
		s.waitForState(s.sendText(0, "evacuate"), Stored)
		s.Run(4 * time.Second) // until drone 0 has the receipt
		require.Len(t, s.readBodies(1), 1)
		s.Isolate(recipient)
		for range 3 {
			s.waitForState(s.sendText(0, "update"), Stored)
		}
		s.waitForState(s.sendRequest(0, buildRepeatedMayday()), Stored)
		s.Run(15 * time.Second)
		s.Connect(mesh.DroneID(0), ferry)
		s.Run(5 * time.Second)
		s.Isolate(ferry)
		s.Connect(ferry, recipient)
		s.Run(time.Minute)
		s.Run(10 * time.Second)
		require.Contains(t, s.readBodies(1), "mayday", "absentCount %d", absentCount)
	}
}

// requireTimelyStorage sends request to all hands twice.
func requireTimelyStorage(t *testing.T, request Request) {
	for _, absentCount := range []int{10, 2000} {
		s, link := newNarrowSwarm(t, 2, absentCount)
		s.handhelds[0].sender.network = rendezvousNetwork{s.handhelds[0].sender.network, link}
		s.waitForState(s.sendRequest(0, request), Stored)
		s.Run(2*time.Second + time.Duration(absentCount)*time.Millisecond)
		id := s.sendRequest(0, request)
		require.True(t, s.RunUntil(2*time.Second, func() bool { return s.getStatus(id).State == Stored }), "absentCount %d", absentCount)
	}
}

func TestAbsentHandheldsDoNotDelayStorageOfAText(t *testing.T) {
	requireTimelyStorage(t, buildRequest(strings.Repeat("x", 2000)))
}

func TestAbsentHandheldsDoNotDelayStorageOfAMayday(t *testing.T) {
	request := buildRequest(strings.Repeat("x", 200))
	request.Urgent = true
	requireTimelyStorage(t, request)
}

func TestUrgentAllHandsMessageGoesToThePostWithoutTheLog(t *testing.T) {
	s := newSwarm(t, 1, 2, 3, func(s *swarm) {
		devices := identity.ListDevices(2, 3)
		for index := range devices[2:] {
			devices[2+index].Role = []identity.Role{identity.RoleHandheld, identity.RoleHandheld, identity.RoleCommandPost}[index]
		}
		var err error
		s.mission, err = identity.GenerateMission(1, devices)
		require.NoError(t, err)
	})
	s.Filter = func(datagram harness.Datagram) bool {
		return datagram.Protocol != mesh.ProtocolAllHands && datagram.Class <= mesh.ClassUrgent
	}
	s.sendText(0, "direct", 2)
	id := s.sendMayday(0)
	s.Run(500 * time.Millisecond)
	require.Equal(t, []string{"direct", "mayday"}, s.readBodies(2))
	require.Equal(t, []mesh.NodeID{mesh.HandheldID(1)}, s.getStatus(id).Undelivered)
	s.Filter = nil
	s.waitUntilIdle()
	require.Equal(t, [][]string{{"mayday"}, {"direct", "mayday"}}, [][]string{s.readBodies(1), s.readBodies(2)})
}

func TestDirectMessageWaitsForTheAllHandsMessageBeforeIt(t *testing.T) {
	s := newSwarm(t, 1, 2, 3)
	s.Filter = func(datagram harness.Datagram) bool { return datagram.Protocol != mesh.ProtocolAllHands }
	s.sendText(0, "all hands")
	direct := s.sendText(0, "direct", 1)
	s.Run(5 * time.Second)
	require.Equal(t, Queued, s.getStatus(direct).State, "its predecessor is on no drone")

	s.Filter = func(datagram harness.Datagram) bool {
		return datagram.Protocol != mesh.ProtocolAllHands || datagram.Destination != mesh.HandheldID(1)
	}
	s.waitForState(direct, Stored)
	s.handhelds[0].Crash()
	s.Run(5 * time.Second)
	require.Empty(t, s.readBodies(1))
	s.Filter = nil
	s.waitUntilIdle()
	require.Equal(t, []string{"all hands", "direct"}, s.readBodies(1))
}

func TestAllHandsMessageIsNotStoredBeforeTheDirectMessageBeforeIt(t *testing.T) {
	s := newSwarm(t, 1, 2, 3)
	s.Isolate(mesh.HandheldID(1))
	s.Filter = func(datagram harness.Datagram) bool { return getKind(datagram) != kindSubmit }
	s.sendText(0, "direct", 1)
	id := s.sendText(0, "all hands")
	s.Run(10 * time.Second)
	require.Equal(t, Queued, s.getStatus(id).State)
	require.Equal(t, []string{"all hands"}, s.readBodies(2))
	s.Filter = nil
	s.waitForState(id, Stored)
}

func TestNewDiskDoesNotWaitForAnAllHandsMessageThatTheOldOneHad(t *testing.T) {
	s := newSwarm(t, 1, 2, 3)
	s.Isolate(mesh.HandheldID(2)) // which keeps the first message open, so that the second names it
	s.sendText(0, "first")
	s.Run(5 * time.Second)
	s.restartHandheld(1, virtual.NewDisk())
	s.Run(time.Second)
	s.sendText(0, "second")
	s.Run(time.Second)
	require.Equal(t, []string{"second"}, s.readBodies(1))
}

func TestTamperedLogEntryIsNotDelivered(t *testing.T) {
	s := newSwarm(t, 1, 2, 3)
	s.Isolate(mesh.HandheldID(1))
	entry, _, _ := s.handhelds[0].sender.BuildEntry(allhands.ID(s.waitForState(s.sendText(0, "original"), Stored).ID))
	for index := range entry.Data {
		tampered := bytes.Clone(entry.Data)
		tampered[index] ^= 2
		s.handhelds[1].receiver.HandleDelivery(mesh.DroneID(0), allhands.Delivery{Data: tampered})
	}
	s.Run(time.Second)
	require.Empty(t, s.readBodies(1))
	s.handhelds[1].receiver.HandleDelivery(mesh.DroneID(0), allhands.Delivery{Data: entry.Data})
	s.Run(time.Second)
	require.Equal(t, []string{"original"}, s.readBodies(1))
}

// The limit is that of the unicast which repaired a missed flood in f8f3d34d.
func TestHandheldThatMissedAnAllHandsMessageGetsItAgainPromptly(t *testing.T) {
	for seed := range uint64(10) {
		s, isDropped := newSwarm(t, seed, 2, 3), false
		s.Filter = func(datagram harness.Datagram) bool {
			isFirst := !isDropped && datagram.Protocol == mesh.ProtocolAllHands && datagram.Destination == mesh.HandheldID(2)
			isDropped = isDropped || isFirst
			return !isFirst
		}
		id := s.sendText(0, "all hands")
		s.Run(2100 * time.Millisecond)
		require.Equal(t, Delivered, s.getStatus(id).State, "seed %d", seed)
		deliveryCount := s.drones[0].Environment.Counters["all_hands_deliveries"] + s.drones[1].Environment.Counters["all_hands_deliveries"]
		require.EqualValues(t, 3, deliveryCount, "seed %d: two pushes and one repetition", seed)
	}
}

// The drones never deliver the mayday here, as if its wave were deferred.
func TestSenderInABurstDeliversTheMaydayForWhichALaterMessageWaits(t *testing.T) {
	for isInBurst, expected := range map[bool][]string{true: {"mayday", "later"}, false: nil} {
		s := newSwarm(t, 1, 2, 3)
		s.IsInBroadcastBurst = isInBurst
		s.Filter = func(datagram harness.Datagram) bool {
			return datagram.Protocol != mesh.ProtocolAllHands || datagram.Origin.ID.IsHandheld() || datagram.Destination.IsDrone() || datagram.Destination == mesh.HandheldID(0)
		}
		s.sendMayday(0)
		s.Run(300 * time.Millisecond)
		s.sendText(0, "later", 1)
		s.Run(300 * time.Millisecond)
		require.Equal(t, expected, s.readBodies(1), isInBurst)
		require.Empty(t, s.readBodies(2), isInBurst)
	}
}

func TestMaydayEscalatesItsPredecessorsToRescuersOnlyOutsideABurst(t *testing.T) {
	for _, isInBurst := range []bool{false, true} {
		s := newContendedSwarm(t, 1, 2, 2)
		s.IsInBroadcastBurst = isInBurst
		s.Filter = func(datagram harness.Datagram) bool {
			return datagram.Destination != mesh.HandheldID(1) || datagram.Origin.ID.IsHandheld() && datagram.Class == mesh.ClassUrgent
		}
		s.sendText(0, "earlier", 1)
		s.Run(50 * time.Millisecond)
		s.sendRequest(0, buildRepeatedMayday())
		s.Run(100 * time.Millisecond)
		require.Equal(t, !isInBurst, len(s.readBodies(1)) > 0, isInBurst)
		s.Filter = nil
		s.waitUntilIdle()
		require.Equal(t, []string{"earlier", "mayday"}, s.readBodies(1), isInBurst)
	}
}

func TestUrgentMessageOnASharedChannelDoesNotWaitForTheLostSubmissionOfItsPredecessor(t *testing.T) {
	s := newContendedSwarm(t, 1, 2, 2)
	s.Filter = func(datagram harness.Datagram) bool { return datagram.Class == mesh.ClassUrgent }
	s.sendText(0, "earlier", 1)
	s.Run(time.Second)
	s.sendRequest(0, Request{Content: Content{Body: []byte("urgent"), Urgent: true}, Recipients: []mesh.NodeID{mesh.HandheldID(1)}})
	s.Run(100 * time.Millisecond)
	require.Equal(t, []string{"earlier", "urgent"}, s.readBodies(1))
}

func TestMaydayInABurstLeavesItsBacklogOrdinaryAndIsRepeatedByItsRecipient(t *testing.T) {
	s, urgentCount := newContendedSwarm(t, 1, 2, 2), 0
	s.IsInBroadcastBurst = true
	s.Filter = func(datagram harness.Datagram) bool {
		if datagram.Origin.ID != mesh.HandheldID(0) || datagram.Protocol != mesh.ProtocolMessage {
			return true
		}
		if datagram.Class == mesh.ClassUrgent {
			urgentCount++
		}
		return false
	}
	bodies, _ := s.sendNumbered(0, 1, 2*initialSenderCredit)
	s.Run(time.Second)
	urgentCount = 0
	mayday := buildRequest("mayday")
	mayday.Urgent, mayday.BuildRepeatBody = true, func(ID) []byte { return []byte("repeat") }
	s.sendRequest(0, mayday)
	s.Run(localRepeatDelay + 2*time.Second)
	require.Zero(t, urgentCount)
	require.EqualValues(t, 1, s.handhelds[1].Environment.Counters["message_local_repeats"])
	s.Filter, s.IsInBroadcastBurst = nil, false
	s.waitUntilIdle()
	require.Subset(t, s.readBodies(1), append(bodies, "mayday"))
}
