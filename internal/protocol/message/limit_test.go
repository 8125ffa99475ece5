package message

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/harness"
)

func measureHeapBytes() int {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc)
}

// newLargeMissionSwarm runs two drones and runningCount handhelds of a mission with enrolledCount handhelds.
func newLargeMissionSwarm(t *testing.T, enrolledCount, runningCount int) *swarm {
	return newSwarm(t, 1, 2, runningCount, func(s *swarm) {
		mission, err := identity.GenerateMission(1, identity.ListDevices(2, enrolledCount))
		require.NoError(t, err)
		s.mission = mission
	})
}

func TestAllHandsMessagesThatOneHandheldLacksTakeLittleQuotaAndMemory(t *testing.T) {
	const enrolledCount, messageCount = 2500, 90
	s := newLargeMissionSwarm(t, enrolledCount, 1)
	delivered := wire.NewBitmap(enrolledCount - 1)
	for index := 1; index < enrolledCount-1; index++ {
		delivered.Add(index)
	}
	var initialBytes int
	for index := range messageCount {
		id := s.sendText(0, "all hands")
		s.waitForState(id, Stored)
		s.handhelds[0].sender.handleProgress(mesh.DroneID(0), report{id: id, delivered: delivered})
		for _, drone := range s.drones {
			drone.handleProgress(id.Sender.ID, report{id: id, delivered: delivered})
		}
		if index == messageCount/3 {
			initialBytes = measureHeapBytes()
		}
	}
	// The sum of the sender, both custodians and their virtual disks.
	require.Less(t, (measureHeapBytes()-initialBytes)/(messageCount*2/3), 20_000, "heap bytes per message")
	require.Equal(t, messageCount, s.handhelds[0].GetOpenCount())
	require.Equal(t, messageCount, s.handhelds[0].outbox.deliveryCount)
}

func TestCustodianRefusesChannelMessagesBeyondItsOpenDeliveries(t *testing.T) {
	const enrolledCount = 2500
	s := newLargeMissionSwarm(t, enrolledCount, 3)
	for number := range maxCustodyDeliveries / (enrolledCount - 1) {
		s.waitForState(s.sendText(number%2, "all hands"), Stored)
	}
	refused := s.sendText(1, "all hands")
	s.Run(time.Second)
	require.Equal(t, Queued, s.getStatus(refused).State)
	require.Contains(t, s.getStatus(refused).Detail, "open deliveries")
	s.waitForState(s.sendText(0, "direct", 0), Delivered)
	s.waitForState(s.sendText(2, "all hands"), Stored)
	s.waitForState(s.sendMayday(0), Stored)
}

func TestNewSendersAndUrgentMessagesStayWithinTheBoundsOfOpenDeliveries(t *testing.T) {
	const enrolledCount = 2500
	for _, load := range []struct {
		isUrgent                                    bool
		senderCount, messageCount, maxDeliveryCount int
	}{
		{false, 150, 150, maxCustodyDeliveries * 5 / 4},
		{true, 8, 180, maxCustodyDeliveries * 3 / 2},
		{true, 230, 230, maxCustodyDeliveries * 2},
	} {
		s := newLargeMissionSwarm(t, enrolledCount, 4)
		for number := range load.messageCount {
			request := buildRequest("all hands")
			request.Urgent, request.SenderPhone = load.isUrgent, fmt.Sprint("phone ", number%load.senderCount)
			s.sendRequest(number%len(s.handhelds), request)
			s.Run(20 * time.Millisecond)
		}
		for _, drone := range s.drones {
			require.LessOrEqual(t, drone.deliveryCount, load.maxDeliveryCount, "load %+v", load)
			require.Greater(t, drone.deliveryCount, load.maxDeliveryCount-enrolledCount, "load %+v", load)
		}
	}
}

func TestTeamWithAnAbsentMemberCannotFillTheOutbox(t *testing.T) {
	s := newSwarm(t, 1, 2, 3, func(s *swarm) { s.tuning.MaxOutboxMessages = 20 })
	s.Isolate(mesh.HandheldID(1))
	for range 9 {
		s.sendText(0, "team", 1, 2)
	}
	_, err := s.handhelds[0].Send(buildRequest("one too many", 1, 2))
	require.ErrorIs(t, err, ErrOutboxFull)
	s.waitForState(s.sendText(0, "direct", 2), Delivered)
	s.ConnectAll()
	s.waitUntilIdle()
	s.waitForState(s.sendText(0, "accepted again", 1, 2), Delivered)
}

func TestFullReorderBufferKeepsTheEarliestMessagesAndAdmitsOtherSenders(t *testing.T) {
	var buffer reorderBuffer
	record := func(senderIndex, sequence int) *arrival {
		id := ID{mesh.Peer{ID: mesh.HandheldID(senderIndex), Incarnation: 1}, uint64(sequence)}
		return buffer.recordArrival(summary{id: id}, replyTarget{}, 0)
	}
	for senderIndex := range maxArrivals / maxArrivalsPerSender {
		for index := range maxArrivalsPerSender + 10 {
			record(senderIndex, 3+index)
		}
	}
	require.NotNil(t, record(0, 2))
	require.Equal(t, maxArrivals, buffer.arrivalCount)
	require.EqualValues(t, maxArrivalsPerSender+1, buffer.bySender.Get(mesh.Peer{ID: mesh.HandheldID(0), Incarnation: 1})[maxArrivalsPerSender-1].id.Sequence)
	require.NotNil(t, record(100, 1))
}

func TestMessageThatDoesNotFitTheReorderBufferIsRequestedInItsTurn(t *testing.T) {
	s := newSwarm(t, 1, 2, 2)
	r := s.handhelds[1].receiver
	r.arrivals.bufferedBytes = maxBufferedBytes
	first := s.sendText(0, "first", 1)
	s.Filter = func(d harness.Datagram) bool { return getEnvelopeID(d) != first }
	s.sendText(0, "second", 1)
	s.waitUntil("the second message is dropped", func() bool { return r.Counters["message_reorder_overflows"] > 0 })
	s.Filter = nil
	s.waitUntilIdle()
	require.Equal(t, []string{"first", "second"}, s.readBodies(1))
}
