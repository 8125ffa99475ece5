package message

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/harness"
)

// surveyedNetwork reports a shared channel for each link.
type surveyedNetwork struct{ Network }

func (surveyedNetwork) GetChannel(mesh.NodeID) mesh.Channel { return mesh.Channel{ID: 1} }

// reconnectedNetwork reports that each link came up at upTime.
type reconnectedNetwork struct {
	Network
	upTime time.Duration
}

func (n reconnectedNetwork) GetLink(id mesh.NodeID) (mesh.Link, bool) {
	link, isLinked := n.Network.GetLink(id)
	link.UpTime = n.upTime
	return link, isLinked
}

// newSharedSwarm returns two drones on a shared channel, and handheldCount handhelds of which the first has only the first drone.
func newSharedSwarm(t *testing.T, handheldCount int) *swarm {
	s := newContendedSwarm(t, 1, 2, handheldCount)
	s.Disconnect(mesh.HandheldID(0), mesh.DroneID(1))
	s.drones[0].network, s.handhelds[0].sender.network = surveyedNetwork{s.drones[0].network}, surveyedNetwork{s.handhelds[0].sender.network}
	return s
}

func TestNearMessagesPassTheBacklogOfFarOnes(t *testing.T) {
	const farCount = 80
	s := newSharedSwarm(t, 3+farCount)
	s.Disconnect(mesh.HandheldID(2+farCount), mesh.DroneID(1))
	for index := 1; index < 2+farCount; index++ {
		s.Disconnect(mesh.HandheldID(index), mesh.DroneID(0))
	}
	s.nearHandhelds = []mesh.NodeID{mesh.HandheldID(1)}
	s.waitForState(s.sendText(0, "first", 1), Delivered)
	s.Filter = func(d harness.Datagram) bool { // a long queue toward the far recipients
		if getKind(d) == kindDeliver && d.Destination != mesh.HandheldID(1) {
			s.Deliver(d, 2*time.Second)
			return false
		}
		return true
	}
	for index := range 5 * farCount {
		s.sendText(0, fmt.Sprint(index), 2+index%farCount)
		s.sendText(2+farCount, fmt.Sprint(index), 2+index%farCount) // two senders fill the window
	}
	s.Run(time.Second)
	bodies, _ := s.sendNumbered(0, 1, 10)
	s.Run(900 * time.Millisecond)
	require.Equal(t, append([]string{"first"}, bodies...), s.readBodies(1))
	s.waitUntilIdle()
	require.Zero(t, s.drones[0].queue.slots[slotNear].usedCount+len(s.handhelds[0].sender.uplink.near.flights))
}

func TestCongestedProcessorOrRadioLeavesNoNearSlot(t *testing.T) {
	for _, congested := range []resource{resourceProcessor, resourceRadio} {
		w := newFlowWindow(0)
		require.Positive(t, w.getNearLimit(0))
		w.congestedAt[congested] = 0
		require.Zero(t, w.getNearLimit(0))
	}
}

func TestBacklogReturnsToTheWindowOnceItsDroneTakesMessagesAgain(t *testing.T) {
	s := newSharedSwarm(t, 2)
	sender := s.handhelds[0].sender
	s.Isolate(mesh.HandheldID(0))
	bodies, _ := s.sendNumbered(0, 1, 600)
	s.Run(10 * time.Second)
	s.Filter = func(d harness.Datagram) bool {
		if getKind(d) == kindDeliver {
			d.Payload[len(d.Payload)-1] = mesh.EncodePathLoad(2 * congestedLoad)
			s.Deliver(d, time.Second/2)
		}
		return getKind(d) != kindDeliver
	}
	s.Disconnect(mesh.HandheldID(1), mesh.DroneID(0))
	s.Disconnect(mesh.DroneID(0), mesh.DroneID(1))
	s.isReachable = func(mesh.NodeID) bool { return false }
	s.Connect(mesh.HandheldID(0), mesh.DroneID(0))
	sender.network = reconnectedNetwork{sender.network, sender.Clock.Now()}
	s.waitUntil("the drone refuses for lack of a partner", func() bool { return sender.uplink.hasBypassedCustody })
	s.Run(time.Second)
	s.isReachable = nil
	s.Connect(mesh.DroneID(0), mesh.DroneID(1))
	s.waitUntilIdle()
	require.Equal(t, bodies, s.readBodies(1))
	require.Zero(t, sender.Counters["message_transmissions"]+sender.Counters["message_announcements"])
}
