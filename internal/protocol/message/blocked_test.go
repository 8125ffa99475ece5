package message

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/harness"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/virtual"
)

func TestMessageIsEarlyOnlyOnceTheSenderOfItsQueuedPredecessorIsGone(t *testing.T) {
	for _, isSenderLost := range []bool{false, true} {
		s := newSwarm(t, 1, 2, 2)
		s.Filter = func(datagram harness.Datagram) bool { // the flow control passes no direct message
			kind := getKind(datagram)
			return kind != kindSubmit && kind != kindDeliver && kind != kindAnnouncement
		}
		s.sendText(0, "instruction", 1)
		s.sendText(0, "ignore it")
		s.Run(4 * blockedTimeout)
		require.Empty(t, s.readBodies(1))
		expected := []string{"instruction", "ignore it"}
		if s.Filter = nil; isSenderLost {
			s.handhelds[0].Crash()
			expected = []string{"ignore it (early)"}
		}
		s.Run(blockedTimeout + 2*time.Second)
		require.Equal(t, expected, s.readBodies(1))
	}
}

func TestPredecessorWithoutItsGroupKeyHidesLaterMessagesOnlyForTheTimeout(t *testing.T) {
	const handheldCount, revokedIndex = maxSealedSlots + 3, maxSealedSlots + 2
	var largeTeam []int
	for index := 1; index < revokedIndex; index++ {
		largeTeam = append(largeTeam, index)
	}
	for name, recipientIndexes := range map[string][]int{"all hands": nil, "large team": largeTeam} {
		s := newSwarm(t, 1, 2, handheldCount)
		for index := 2; index < handheldCount; index++ {
			s.handhelds[index].Crash()
		}
		sender, recipient := s.handhelds[0].sender.port, s.handhelds[1].sender.port
		s.applyRevocation(revokedIndex, sender, recipient)
		applyKeys := func(node *port, members ...identity.Certificate) {
			tables, err := s.mission.Authority.RotateGroupKey(1, members)
			require.NoError(t, err)
			for _, table := range tables {
				_, err = node.keyring.ApplyBulletin(table)
				require.NoError(t, err)
			}
		}
		members := slices.Collect(sender.keyring.All())
		applyKeys(sender, members...)
		applyKeys(recipient, slices.DeleteFunc(slices.Clone(members), func(member identity.Certificate) bool { return member.ID == recipient.Self.ID })...)
		require.True(t, recipient.keyring.IsGroupKeyOutdated())
		s.sendText(0, "first notice", recipientIndexes...)
		s.sendText(0, "second notice", recipientIndexes...)
		s.sendText(0, "order", 1)
		s.Run(blockedTimeout + 15*time.Second)
		require.Equal(t, []string{"order (early)"}, s.readBodies(1), name)
		applyKeys(recipient, members...)
		s.Run(blockedTimeout)
		require.Subset(t, s.readBodies(1), []string{"first notice", "second notice"}, name)
	}
}

// The senders are gone, and the recipient's event loop lags, so the catch-up takes longer than blockedTimeout.
func TestSlowCatchUpWithTheLogIsInOrderAndNeedsEachEntryOnce(t *testing.T) {
	const entryCount, lag = 3000, 10 * time.Millisecond
	for seed := range uint64(2) {
		s, random := newSwarm(t, seed, 2, 3), rand.New(rand.NewPCG(seed, 628))
		s.Isolate(mesh.HandheldID(2))
		var expected []string
		for index := range entryCount {
			request := buildRequest(fmt.Sprint("notice ", index))
			request.Urgent, expected = seed == 1, append(expected, string(request.Body))
			s.sendRequest(index/(entryCount-10), request)
			s.Run(time.Duration(1+random.IntN(2)) * time.Millisecond)
		}
		s.waitForState(s.sendText(1, "direct", 2), Stored)
		s.Run(minCatchUpAge)
		s.handhelds[0].Crash()
		s.handhelds[1].Crash()
		recipient := s.handhelds[2]
		recipient.Environment.Processor = &mesh.ProcessorLoad{}
		for range 1000 {
			recipient.Environment.Processor.RecordTick(lag, time.Second)
		}
		countDeliveries := func() (count uint64) {
			for _, drone := range s.drones {
				count += drone.Environment.Counters["all_hands_deliveries"]
			}
			return count
		}
		earlierCount, startedAt := countDeliveries(), s.Now()
		s.Connect(mesh.HandheldID(2), mesh.DroneID(0))
		s.waitUntil("the recipient has caught up", func() bool { return recipient.Environment.Counters["message_delivered"] > entryCount })
		require.Greater(t, s.Now()-startedAt, blockedTimeout)
		require.Equal(t, append(expected, "direct"), s.readBodies(2))
		require.Less(t, countDeliveries()-earlierCount, uint64(entryCount*11/10))
	}
}

func TestDeferredPredecessorOfAnAbsentSenderMakesNoMessageEarly(t *testing.T) {
	for _, isPartitioned := range []bool{false, true} {
		s := newSwarm(t, 1, 2, 2)
		s.Filter = func(datagram harness.Datagram) bool { // the congested mesh defers every direct delivery
			kind := getKind(datagram)
			return kind != kindDeliver && kind != kindAnnouncement
		}
		s.waitForState(s.sendText(0, "instruction", 1), Stored)
		s.sendText(0, "ignore it")
		s.Run(time.Second)
		s.Isolate(mesh.HandheldID(0))
		s.Run(2 * blockedTimeout)
		require.Empty(t, s.readBodies(1))
		expected := []string{"instruction", "ignore it"}
		if s.Filter = nil; isPartitioned { // only the log still reaches the recipient
			s.Filter = func(datagram harness.Datagram) bool { return getKind(datagram) == 0 }
			expected = []string{"ignore it (early)"}
		}
		s.Run(blockedTimeout + 2*time.Second)
		require.Equal(t, expected, s.readBodies(1))
	}
}

// The log of the recipient's drone lacks the first entry, and its beacons report a congestion.
func TestCongestionExtendsTheWaitForAnEntryOfTheLogByTheDeferral(t *testing.T) {
	const deferral = 40 * time.Second
	s := newSwarm(t, 1, 2, 2)
	s.Isolate(mesh.HandheldID(0))
	first, second := s.sendText(0, "instruction"), s.sendText(0, "ignore it")
	s.waitForState(second, Queued)
	sender, recipient := s.handhelds[0].sender, s.handhelds[1]
	sealed, tickEndpoint := sender.getEnvelope(sender.findOpen(second)), recipient.OnTick
	require.Equal(t, first, sealed.predecessor)
	recipient.OnTick = func() {
		recipient.Environment.Deferral = deferral
		require.NoError(t, recipient.receiver.takeEnvelope(replyTarget{mesh.DroneID(0), true}, sealed, offer{}, false))
		tickEndpoint()
	}
	s.Run(deferral + blockedTimeout - 2*time.Second)
	require.Empty(t, s.readBodies(1))
	s.Run(4 * time.Second)
	require.Equal(t, []string{"ignore it (early)"}, s.readBodies(1))
	require.Zero(t, recipient.Environment.Counters["message_drone_inquiries"])
}

// The direct messages of the sender's lost disk were never stored. Each leaves a gap before two messages to all hands.
func TestWaitsForTheGapsOfOneSenderDoNotAddUp(t *testing.T) {
	s := newSwarm(t, 1, 2, 2)
	s.waitForRun(1)
	s.handhelds[1].Crash()
	s.Filter = func(datagram harness.Datagram) bool { return getKind(datagram) != kindSubmit }
	var expected []string
	for index := range 4 {
		s.sendText(0, "lost", 1)
		s.Run(time.Second)
		for _, body := range []string{fmt.Sprint("first of ", index), fmt.Sprint("second of ", index)} {
			expected = append(expected, body)
			s.sendText(0, body)
			s.Run(time.Second)
		}
	}
	s.restartHandheld(0, virtual.NewDisk())
	s.restartHandheld(1, virtual.NewDisk())
	s.Run(blockedTimeout + catchUpTimeout + 5*time.Second)
	require.Subset(t, s.readBodies(1), expected)
}

// The later entries would fill the recipient's reorder buffer, and their wait would begin long before the earlier ones are offered.
func TestCatchUpWithTheLogIsInOrderAfterTheSendersClockIsSetBack(t *testing.T) {
	const earlierCount, laterCount = 20, 2500
	for _, isRestarted := range []bool{false, true} {
		s := newSwarm(t, 1, 2, 2)
		s.Isolate(mesh.HandheldID(1))
		var expected []string
		var last ID
		for index := range earlierCount + laterCount {
			if index == earlierCount {
				if s.waitForState(last, Stored); isRestarted {
					s.restartHandheld(0, nil)
					s.Isolate(mesh.HandheldID(1))
				}
				s.handhelds[0].Process.SetSkew(-time.Hour, 0)
			}
			expected = append(expected, fmt.Sprint("notice ", index))
			last = s.sendText(0, expected[index])
			s.Run(time.Millisecond)
		}
		s.waitForState(last, Stored)
		s.handhelds[0].Crash()
		s.Connect(mesh.HandheldID(1), mesh.DroneID(0))
		s.Run(blockedTimeout / 2)
		require.True(t, slices.Equal(expected, s.readBodies(1)), "isRestarted=%t: the inbox has %d entries", isRestarted, len(s.readBodies(1)))
	}
}
