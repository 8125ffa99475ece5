package message

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

func TestEscalatedBacklogsOfAnAbsentRecipientLeaveCapacityForOthers(t *testing.T) {
	const heavyCount, light = 5, 2
	s := newSmallCapacitySwarm(t, 3+heavyCount)
	for index := range heavyCount {
		s.fillOutbox(3+index, buildRequest(strings.Repeat("x", 2000), 1))
		s.Run(time.Second)
		mayday := s.sendRequest(3+index, buildRepeatedMayday(1))
		s.Run(3 * time.Second)
		require.Equal(t, Stored, s.getStatus(mayday).RepeatState)
	}
	s.Isolate(mesh.HandheldID(0))
	ids := []ID{s.sendText(light, strings.Repeat("x", 20_000), 0), s.sendMayday(light, 1)}
	s.Run(time.Second)
	for _, id := range ids {
		require.Equal(t, Stored, s.getStatus(id).State)
	}
}

func TestEscalatedAllHandsMessagesLeaveOpenDeliveriesForOthers(t *testing.T) {
	const enrolledCount, heavyCount = 2500, 3
	s := newLargeMissionSwarm(t, enrolledCount, heavyCount+1)
	for index := range heavyCount {
		for range maxCustodyDeliveries/enrolledCount - 1 {
			s.sendText(index, "all hands")
		}
		s.sendMayday(index)
		s.Run(time.Second)
	}
	mayday := s.sendMayday(heavyCount)
	s.Run(500 * time.Millisecond)
	require.Equal(t, Stored, s.getStatus(mayday).State)
}

func TestTeamMessageBehindAStoredOneDoesNotWaitForAnAbsentMember(t *testing.T) {
	s := newSmallCapacitySwarm(t, 3)
	for number := range 60 {
		s.sendText(0, fmt.Sprintf("%05000d", number), 1, 2)
	}
	s.Run(10 * time.Second)
	require.Equal(t, Queued, s.listSent(0)[0].State, "the messages exceed their custody quota")
	s.Isolate(mesh.HandheldID(2))
	s.waitForState(s.sendText(0, "direct", 2), Stored)
	s.sendText(0, "team", 1, 2)
	s.sendText(0, "later", 2)
	s.Run(time.Second)
	s.Connect(mesh.HandheldID(2), mesh.DroneID(0))
	s.Run(5 * time.Second)
	require.Equal(t, []string{"direct", "team", "later"}, s.readBodies(2)[60:])
}

// fillDrones lets handhelds 4 to 23 send ordinary messages to all higher ones, which are absent, up to the drones' quotas.
func (s *swarm) fillDrones() {
	for absentIndex := 24; absentIndex < len(s.handhelds); absentIndex++ {
		s.Isolate(mesh.HandheldID(absentIndex))
		for number := range 20 {
			s.sendText(4+number, strings.Repeat("x", 5000), absentIndex)
		}
	}
	s.Run(5 * time.Second)
	require.Greater(s.t, s.drones[0].copies.GetStoredBytes(), s.custodyTuning.CapacityBytes*11/16)
}

func TestMaydayBehindStoredMessagesGetsTheReserveOfFullDrones(t *testing.T) {
	s := newSmallCapacitySwarm(t, 44)
	for range 60 {
		s.waitForState(s.sendText(0, "team", 1, 2), Stored)
	}
	s.fillDrones()
	mayday := s.sendMayday(0, 1, 2)
	s.Run(500 * time.Millisecond)
	require.Equal(t, Stored, s.getStatus(mayday).State)
}

func TestMaydayWhosePredecessorsTheDronesRefuseIsRepeatedForEveryRecipientThatLacksIt(t *testing.T) {
	const present, post = 2, 3
	s := newSmallCapacitySwarm(t, 44)
	s.fillDrones()
	s.Isolate(mesh.HandheldID(post))
	for range 200 {
		s.sendText(0, "team", 1, present)
	}
	s.Run(5 * time.Second)
	mayday := s.sendRequest(0, buildRepeatedMayday(1, present, post))
	s.Run(3 * time.Second)
	require.Equal(t, []State{Queued, Stored}, []State{s.getStatus(mayday).State, s.getStatus(mayday).RepeatState})
	s.Run(10 * time.Second)
	s.handhelds[0].Crash()
	s.ConnectAll()
	s.waitUntilIdle()
	for index, expectedCount := range map[int]int{1: 1, present: 0, post: 1} {
		require.Equal(t, expectedCount, strings.Count(fmt.Sprint(s.readBodies(index)), "repeat of "+mayday.String()))
	}
}

func TestUrgentMessagesToAnAbsentRecipientLeaveTheOutboxToOthers(t *testing.T) {
	s := newSmallCapacitySwarm(t, 3)
	var bodies []string
	for number := range 300 {
		bodies = append(bodies, fmt.Sprintf("%05000d", number))
		request := buildRequest(bodies[number], 1)
		request.Urgent, request.SenderPhone = true, "Ana"
		s.waitForState(s.sendRequest(0, request), Queued)
	}
	s.waitForState(s.sendText(0, "we need water", 2), Delivered)
	s.ConnectAll()
	s.waitUntilIdle()
	require.Equal(t, bodies, s.readBodies(1))
}

func TestAllHandsMessagesForAbsentHandheldsDoNotLimitOtherMessages(t *testing.T) {
	const enrolledCount = 2500
	s := newLargeMissionSwarm(t, enrolledCount, 3)
	for range maxOpenDeliveries/enrolledCount + 1 {
		s.sendMayday(0)
	}
	for range 100 {
		s.sendText(0, "direct", 1)
		s.sendText(0, "team", 1, 2)
	}
}

func TestMaydaysForAbsentHandheldsAreNeverRefusedAndTakeBoundedMemory(t *testing.T) {
	const enrolledCount, maydayCount = 2500, 2*maxOpenDeliveries/2500 + 20
	s := newLargeMissionSwarm(t, enrolledCount, 2)
	request := buildRepeatedMayday()
	request.IdempotencyKey, request.SenderPhone = "", "Ana"
	for range maydayCount {
		s.sendRequest(0, request)
	}
	require.LessOrEqual(t, s.handhelds[0].outbox.deliveryCount, 2*maxOpenDeliveries)
	s.waitUntil("the maydays arrive", func() bool { return strings.Count(fmt.Sprint(s.readBodies(1)), "mayday") == maydayCount })
	s.waitForState(s.sendMayday(0), Stored)
}

func TestTeamMessagesForAbsentMembersLeaveOpenDeliveriesForAllHands(t *testing.T) {
	const heavyCount = 4
	s := newLargeMissionSwarm(t, 2*maxSealedSlots, heavyCount+1)
	var team []int
	for index := range maxSealedSlots {
		team = append(team, maxSealedSlots+index)
	}
	var lastIDs [heavyCount]ID
	for number := range maxCustodyDeliveries / maxSealedSlots {
		lastIDs[number%heavyCount] = s.sendText(number%heavyCount, "team", team...)
	}
	for _, id := range lastIDs {
		s.waitForState(id, Stored)
	}
	id := s.sendText(heavyCount, "all hands")
	s.Run(time.Second)
	require.Equal(t, Stored, s.getStatus(id).State)
}

func TestAbsentHandheldsDoNotTakeTheProbesOfOneThatReturns(t *testing.T) {
	for _, isSenderLost := range []bool{false, true} {
		s := newLargeMissionSwarm(t, 2500, 4)
		s.isReachable = func(id mesh.NodeID) bool { _, isLinked := s.drones[0].Network.GetLink(id); return isLinked }
		if !isSenderLost {
			s.drones[1].Crash() // so that only the sender has the message
		}
		for index := 1; index < len(s.handhelds); index++ {
			s.Isolate(mesh.HandheldID(index))
		}
		s.sendMayday(0)
		s.Run(30 * time.Second)
		if isSenderLost {
			s.handhelds[0].Crash()
		}
		s.ConnectAll()
		s.Run(4 * time.Second)
		for index := 1; index < len(s.handhelds); index++ {
			require.Equal(t, []string{"mayday"}, s.readBodies(index), "isSenderLost %t", isSenderLost)
		}
	}
}

func TestAllHandsMessagesForAbsentHandheldsLeaveAFerryCapacityForOthers(t *testing.T) {
	const enrolledCount = 300
	for _, isUrgent := range []bool{false, true} {
		s := newLargeMissionSwarm(t, enrolledCount, 2)
		f, custodian := s.drones[0].ferry, mesh.DroneID(1)
		loadMessage := func(senderIndex int, sequence uint64, isUrgent bool) (loadedCount int) {
			var recipients []mesh.NodeID
			for index := 2; index < enrolledCount; index++ {
				recipients = append(recipients, mesh.HandheldID(index))
			}
			e := &envelope{id: ID{s.handhelds[senderIndex].port.Self, sequence}, urgent: isUrgent, audience: appendRanges(nil, recipients)}
			carried := &ferriedCopy{envelope: e, ferry: f, sizeBytes: summaryBytes}
			for _, recipient := range recipients {
				if carried.taskCount == 0 {
					f.addRecipient(carried, custodian, recipient, isUrgent)
				} else {
					f.handleAnnouncement(custodian, []summary{{recipient: recipient, id: e.id, sizeBytes: summaryBytes, isUrgent: isUrgent}})
				}
			}
			return carried.taskCount
		}
		s.Isolate(custodian)
		for sequence := uint64(1); loadMessage(0, sequence, isUrgent) == enrolledCount-2; sequence++ {
		}
		require.Equal(t, enrolledCount-2, loadMessage(1, 1, isUrgent))
		require.Equal(t, enrolledCount-2, loadMessage(1, 2, !isUrgent))
	}
}

func TestAbsentTeamDoesNotTakeTheProbesOfARecipientThatOnlyTheSenderReaches(t *testing.T) {
	const presentCount, handheldCount = 4, 65
	s, isolated := newSwarm(t, 1, 3, handheldCount), mesh.DroneID(2)
	s.isReachable = func(id mesh.NodeID) bool { _, isLinked := s.drones[2].Network.GetLink(id); return isLinked }
	s.Isolate(isolated)
	var indices []int
	for index := 1; index < handheldCount; index++ {
		s.Isolate(mesh.HandheldID(index))
		indices = append(indices, index)
	}
	s.sendText(0, "team", indices[presentCount:]...)
	for _, index := range indices[:presentCount] {
		s.waitForState(s.sendText(0, "direct", index), Stored)
	}
	s.Run(20 * time.Second)
	for index := range presentCount + 1 {
		s.Connect(mesh.HandheldID(index), isolated)
	}
	s.Run(4 * directoryQueryInterval)
	for _, index := range indices[:presentCount] {
		require.Equal(t, []string{"direct"}, s.readBodies(index), "handheld %d", index)
	}
}
