package message

import (
	"cmp"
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

func TestAllHandsMessagesThatThousandsLackAreStoredAndTakeLittleQuotaAndMemory(t *testing.T) {
	const enrolledCount, messageCount = 2500, 300
	s := newLargeMissionSwarm(t, enrolledCount, 1)
	var initialBytes int
	for index := range messageCount {
		id := s.sendText(0, "all hands")
		s.waitForState(id, Stored)
		if index == messageCount/3 {
			initialBytes = measureHeapBytes()
		}
	}
	// The sum of the sender, both drones and their virtual disks.
	require.Less(t, (measureHeapBytes()-initialBytes)/(messageCount*2/3), 20_000, "heap bytes per message")
	require.Equal(t, messageCount, s.handhelds[0].GetOpenCount())
	require.Zero(t, s.handhelds[0].outbox.deliveryCount+s.handhelds[0].sender.dispatcher.destinations.Len())
}

func listIndices(start, end int) (indices []int) {
	for index := start; index < end; index++ {
		indices = append(indices, index)
	}
	return indices
}

func TestCustodianRefusesChannelMessagesBeyondItsOpenDeliveries(t *testing.T) {
	const enrolledCount = 2500
	team := listIndices(1, enrolledCount)
	s := newLargeMissionSwarm(t, enrolledCount, 3)
	for number := range maxCustodyDeliveries / (enrolledCount - 1) {
		s.waitForState(s.sendText(number%2, "team", team...), Stored)
	}
	refused := s.sendText(1, "team", team...)
	s.Run(time.Second)
	require.Equal(t, Queued, s.getStatus(refused).State)
	require.Contains(t, s.getStatus(refused).Detail, "open deliveries")
	s.waitForState(s.sendText(0, "direct", 0), Delivered)
	s.waitForState(s.sendText(2, "team", team...), Stored)
	s.waitForState(s.sendMayday(0, team...), Stored)
}

func TestNewSendersAndUrgentMessagesStayWithinTheBoundsOfOpenDeliveries(t *testing.T) {
	const enrolledCount = 2500
	team := buildRequest("team", listIndices(1, enrolledCount)...).Recipients
	for _, load := range []struct {
		isUrgent                                    bool
		senderCount, messageCount, maxDeliveryCount int
	}{
		{false, 150, 150, maxCustodyDeliveries * 5 / 4},
		{true, 8, 180, maxCustodyDeliveries * 3 / 2},
		{true, 230, 230, maxCustodyDeliveries * 2},
	} {
		s := newLargeMissionSwarm(t, enrolledCount, 0)
		for number := range load.messageCount {
			id := ID{mesh.Peer{ID: mesh.HandheldID(0), Incarnation: mesh.Incarnation(number % load.senderCount)}, uint64(1 + number)}
			e := &envelope{id: id, urgent: load.isUrgent, audience: appendRanges(nil, team), isUnicast: true}
			s.drones[0].handleDatagram(id.Sender, e.appendTo(wire.Buffer{kindSubmit}.Duration(0).Duration(0).Bool(false).Size(0)))
		}
		s.waitUntil("the partner has every copy", func() bool {
			return len(s.drones[0].queue.waiting) == 0 && s.drones[1].GetHeldCount() == s.drones[0].GetHeldCount()
		})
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

// A sender's notices about revoked handhelds go to itself, and none of its messages to all hands is addressed to it.
func TestSearchForALogPredecessorPassesUnaddressedMessagesOnlyOnce(t *testing.T) {
	absent, unaddressed := mesh.HandheldID(1), mesh.HandheldID(0)
	var oldest, latest *outgoing
	appendMessage := func() {
		added := &outgoing{}
		added.recipients, added.delivered, added.deliveredThrough = []mesh.NodeID{absent}, wire.NewBitmap(1), wire.NewBitmap(1)
		added.earlierInLog, latest, oldest = latest, added, cmp.Or(oldest, added)
	}
	for range 3 {
		appendMessage()
	}
	require.Nil(t, latest.findLogPredecessor(unaddressed))
	appendMessage()
	require.Same(t, latest.earlierInLog, latest.findLogPredecessor(absent))
	oldest.recipients = []mesh.NodeID{unaddressed} // only a search that reaches it returns it
	require.Nil(t, latest.findLogPredecessor(unaddressed))
	latest.earlierInLog.recipients = []mesh.NodeID{unaddressed}
	require.Same(t, latest.earlierInLog, latest.findLogPredecessor(unaddressed), "a message after the searched ones")
}
