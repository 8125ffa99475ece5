package message

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/testbed/knownissue"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/harness"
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

func TestKnownIssueAllHandsMaydayMissesAFerry(t *testing.T) {
	knownissue.Expect(t, "each recipient needs a step of its own, and one that was heard has no precedence over those that never were")
	for _, absentCount := range []int{10, 2000} {
		s, _ := newNarrowSwarm(t, 3, absentCount)
		ferry, recipient := mesh.DroneID(2), mesh.HandheldID(1)
		s.Isolate(ferry)
		s.waitForState(s.sendText(0, "evacuate"), Stored)
		s.Run(2 * floodRepairDelay) // until drone 0 has the receipt
		require.Len(t, s.readBodies(1), 1)
		s.Isolate(recipient)
		for range 3 {
			s.waitForState(s.sendText(0, "update"), Stored)
		}
		s.waitForState(s.sendRequest(0, buildRepeatedMayday()), Stored)
		s.Run(5 * ferryDelay)
		s.Connect(mesh.DroneID(0), ferry)
		s.drones[0].loader.assignFerries([]itinerary{{drone: ferry}})
		s.Run(5 * time.Second)
		s.Isolate(ferry)
		s.Connect(ferry, recipient)
		s.Run(time.Minute)
		s.drones[2].dispatcher.handleReachable(recipient)
		s.Run(10 * time.Second)
		require.Contains(t, s.readBodies(1), "mayday", "absentCount %d", absentCount)
	}
}

// requireTimelyStorage sends request to all hands twice, the second time after the first one's unicasts to the absent handhelds.
func requireTimelyStorage(t *testing.T, request Request) {
	for _, absentCount := range []int{10, 2000} {
		s, link := newNarrowSwarm(t, 2, absentCount)
		s.handhelds[0].sender.network = rendezvousNetwork{s.handhelds[0].sender.network, link}
		s.waitForState(s.sendRequest(0, request), Stored)
		s.Run(floodRepairDelay + time.Duration(absentCount)*spreadPerRecipient)
		id := s.sendRequest(0, request)
		require.True(t, s.RunUntil(2*time.Second, func() bool { return s.getStatus(id).State == Stored }), "absentCount %d", absentCount)
	}
}

func TestKnownIssueAbsentHandheldsDelayStorageOfAText(t *testing.T) {
	knownissue.Expect(t, "the unicasts of an all-hands text to absent handhelds precede the next custody offer on a narrow link")
	requireTimelyStorage(t, buildRequest(strings.Repeat("x", 2000)))
}

func TestKnownIssueAbsentHandheldsDelayStorageOfAMayday(t *testing.T) {
	knownissue.Expect(t, "the unicasts of an all-hands mayday to absent handhelds precede the next urgent custody offer on a narrow link")
	request := buildRequest(strings.Repeat("x", 200))
	request.Urgent = true
	requireTimelyStorage(t, request)
}
