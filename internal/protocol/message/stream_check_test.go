package message

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/virtual"
)

// deliverWithout delivers a stored message of handheld 0 to handheld 1 while the holder staleID is isolated.
func (s *swarm) deliverWithout(staleID mesh.NodeID) {
	s.Isolate(mesh.HandheldID(1))
	s.waitForState(s.sendText(0, "first", 1), Stored)
	s.ConnectAll()
	s.Isolate(staleID)
	s.Run(10 * time.Second)
	require.Equal(s.t, []string{"first"}, s.readBodies(1))
}

// repeatOutcomes holds the right inboxes of a new disk. The holder may get the receipt before it reaches the recipient.
var repeatOutcomes = [][]string{{"first (maybe_repeat)", "second"}, {"second", "first (maybe_repeat)"}, {"second"}}

func TestHolderThatMissedTheReceiptFlagsWhatItDeliversAgainToALostDisk(t *testing.T) {
	forEachLostDisk(t, func(t *testing.T, captureDisk func(*testHandheld) *virtual.Disk) {
		for _, staleID := range []mesh.NodeID{mesh.HandheldID(0), mesh.DroneID(0), mesh.DroneID(1)} {
			for _, uptime := range []time.Duration{0, time.Minute} {
				s := newSwarm(t, 1, 2, 2)
				disk := captureDisk(s.handhelds[1])
				s.deliverWithout(staleID)
				s.restartHandheld(1, disk)
				s.Run(uptime)
				s.ConnectAll()
				s.sendText(0, "second", 1)
				s.waitUntilIdle()
				require.Contains(t, repeatOutcomes, s.readBodies(1), "staleID %s, uptime %s", staleID, uptime)
			}
		}
	})
}

func TestLostDiskWithASlowClockFlagsWhatAHolderDeliversAgain(t *testing.T) {
	forEachLostDisk(t, func(t *testing.T, captureDisk func(*testHandheld) *virtual.Disk) {
		for _, staleID := range []mesh.NodeID{mesh.HandheldID(0), mesh.DroneID(0), mesh.DroneID(1)} {
			for _, clockOffset := range []time.Duration{-time.Hour, -30 * time.Second, -15 * time.Second} {
				s := newSwarm(t, 1, 2, 2)
				disk := captureDisk(s.handhelds[1])
				s.deliverWithout(staleID)
				node := restartNode(s.handhelds[1].Node, disk)
				node.Process.SetSkew(clockOffset, 0)
				s.handhelds[1] = s.startHandheld(node)
				s.ConnectAll()
				s.sendText(0, "second", 1)
				s.waitUntilIdle()
				require.Contains(t, repeatOutcomes, s.readBodies(1), "staleID %s, clockOffset %s", staleID, clockOffset)
			}
		}
	})
}

func TestAllHandsTextFromAFastClockCausesNoMarkQueries(t *testing.T) {
	s := newSwarm(t, 1, 2, 10)
	s.handhelds[0].Process.SetSkew(time.Minute, 0)
	s.Run(time.Second)
	s.sendText(0, "to all hands")
	s.waitUntilIdle()
	for index, recipient := range s.handhelds[1:] {
		require.Equal(t, []string{"to all hands"}, s.readBodies(1+index))
		require.Zero(t, recipient.Environment.Counters["message_mark_queries"])
	}
}

func TestReturningRecipientGetsTheMessagesOfALostSenderDiskFirst(t *testing.T) {
	forEachLostDisk(t, func(t *testing.T, captureDisk func(*testHandheld) *virtual.Disk) {
		for seed := range uint64(10) {
			s := newSwarm(t, seed, 4, 2)
			disk := captureDisk(s.handhelds[0])
			s.Isolate(mesh.HandheldID(1))
			var bodies []string
			for number := range 40 {
				if number == 30 {
					s.restartHandheld(0, disk)
				}
				bodies = append(bodies, fmt.Sprint(number))
				s.waitForState(s.sendText(0, bodies[number], 1), Stored)
			}
			s.Run(time.Minute)
			s.ConnectAll()
			s.waitUntilIdle()
			require.Equal(t, bodies, s.readBodies(1), "seed %d", seed)
		}
	})
}

func TestRestartsOfASenderNeitherDelayNorReorderItsStoredMessages(t *testing.T) {
	const runCount = 8
	for seed := range uint64(10) {
		s := newSwarm(t, seed, 4, 2)
		s.handhelds[1].Crash()
		var bodies []string
		for number := range runCount {
			var disk *virtual.Disk
			if number == runCount-1 {
				disk = virtual.NewDisk()
			}
			s.restartHandheld(0, disk)
			bodies = append(bodies, fmt.Sprint(number))
			s.waitForState(s.sendText(0, bodies[number], 1), Stored)
		}
		s.Run(2 * time.Second)
		s.restartHandheld(1, nil)
		s.Run(3 * checkInterval)
		require.Equal(t, bodies, s.readBodies(1), "seed %d", seed)
	}
}

func TestMaydayToARestartedRecipientWaitsForNoMarks(t *testing.T) {
	s := newSwarm(t, 1, 2, 2)
	s.handhelds[1].Crash()
	s.sendText(0, "first", 1)
	s.waitForState(s.sendMayday(0, 1), Stored)
	s.restartHandheld(1, nil)
	s.waitUntilIdle()
	require.Equal(t, []string{"first", "mayday"}, s.readBodies(1))
	require.Zero(t, s.handhelds[1].Environment.Counters["message_mark_queries"])
}

// floodLimitedNetwork refuses floods until refusedUntil, as a router does at its rate limit.
type floodLimitedNetwork struct {
	floodingNetwork
	refusedUntil time.Duration
}

func (n floodLimitedNetwork) FloodDrones(protocol mesh.Protocol, class mesh.Class, payload []byte) bool {
	return n.swarm.Now() >= n.refusedUntil && n.floodingNetwork.FloodDrones(protocol, class, payload)
}

func TestRefusedMarkQueryIsNotTakenForAnUnansweredOne(t *testing.T) {
	s := newSwarm(t, 1, 2, 2)
	s.deliverWithout(mesh.HandheldID(0))
	s.restartHandheld(1, virtual.NewDisk())
	recipient := s.handhelds[1].port
	recipient.network = floodLimitedNetwork{recipient.network.(floodingNetwork), s.Now() + 10*time.Second}
	s.ConnectAll()
	s.waitUntilIdle()
	require.Equal(t, []string{"first (maybe_repeat)"}, s.readBodies(1))
}

func TestRecentMessageOfANewDiskWaitsForTheBacklogOfTheLostOne(t *testing.T) {
	s := newSwarm(t, 1, 2, 2)
	s.Isolate(mesh.HandheldID(1))
	const messageCount = 100
	var last ID
	for range messageCount {
		last = s.sendText(0, strings.Repeat("x", 40_000), 1)
	}
	s.waitForState(last, Stored)
	s.restartHandheld(0, virtual.NewDisk())
	s.Run(time.Minute)
	s.ConnectAll()
	s.waitUntil("the backlog is arriving", func() bool { return len(s.readBodies(1)) > 0 })
	s.sendText(0, "recent", 1)
	s.waitUntilIdle()
	require.Equal(t, messageCount, slices.Index(s.readBodies(1), "recent"))
}

func TestRecentStoredMessageOfANewDiskWaitsForAnOldOne(t *testing.T) {
	for seed := range uint64(20) {
		s := newSwarm(t, seed, 2, 2)
		s.Isolate(mesh.HandheldID(1))
		s.waitForState(s.sendText(0, "first", 1), Stored)
		s.Run(12 * time.Second)
		s.restartHandheld(0, virtual.NewDisk())
		s.waitForState(s.sendText(0, "second", 1), Stored)
		s.Run(4 * time.Second)
		s.handhelds[0].Crash()
		s.ConnectAll()
		s.waitUntilIdle()
		require.Equal(t, []string{"first", "second"}, s.readBodies(1), "seed %d", seed)
	}
}

func TestRestartedSenderSendsALostDiskNoAllHandsMessageAgain(t *testing.T) {
	s := newSwarm(t, 1, 2, 2)
	s.Isolate(mesh.HandheldID(1))
	s.waitForState(s.sendText(0, "to all hands"), Stored)
	s.handhelds[0].Crash()
	s.ConnectAll()
	s.waitUntilIdle()
	s.restartHandheld(1, virtual.NewDisk())
	s.Run(time.Minute)
	s.restartHandheld(0, nil)
	s.waitUntilIdle()
	require.Empty(t, s.readBodies(1))
	require.Equal(t, Delivered, s.listSent(0)[0].State)
}

// The only drone in reach has no receipt. It has seen the run of the lost disk.
func TestMessageThatArrivesAgainIsFlaggedWhileItsMarksAreOutOfReach(t *testing.T) {
	for _, request := range []Request{buildRequest("first", 1), {Content: Content{Body: []byte("first"), Urgent: true}, Recipients: []mesh.NodeID{mesh.HandheldID(1)}}} {
		s := newSwarm(t, 1, 2, 2)
		s.Run(time.Second)
		s.Isolate(mesh.HandheldID(1))
		s.waitForState(s.sendRequest(0, request), Stored)
		s.ConnectAll()
		s.Isolate(mesh.DroneID(1))
		s.Run(10 * time.Second)
		s.Isolate(mesh.HandheldID(1))
		s.restartHandheld(1, virtual.NewDisk())
		s.Isolate(mesh.HandheldID(1))
		s.Run(time.Second)
		s.Connect(mesh.HandheldID(1), mesh.DroneID(1))
		s.Run(time.Minute)
		require.Equal(t, [][]any{{"first", Flag(""), true, true}}, s.describeEntries(), "Urgent=%t", request.Urgent)
	}
}

func TestMessageThatItsAbsentSenderMayHaveDeliveredIsFlagged(t *testing.T) {
	s := newSwarm(t, 1, 2, 2)
	s.Run(time.Second)
	s.handhelds[1].Crash()
	s.waitForState(s.sendText(0, "first", 1), Stored)
	s.handhelds[0].Crash() // the drones cannot tell this from a walk into the recipient's partition
	s.isReachable = func(id mesh.NodeID) bool { return id != mesh.HandheldID(0) }
	s.Run(time.Minute)
	s.restartHandheld(1, virtual.NewDisk())
	s.waitUntilIdle()
	require.Equal(t, [][]any{{"first", Flag(""), true, true}}, s.describeEntries())
}

// The image has the counter of the run that it interrupts, so no witness knows a higher one.
func TestMarkAloneFlagsWhatAnImageOfTheSameRunLacks(t *testing.T) {
	s := newSwarm(t, 1, 2, 2)
	s.Run(2 * time.Second)
	image := s.handhelds[1].Disk.Clone()
	s.deliverWithout(mesh.HandheldID(0))
	s.restartHandheld(1, image)
	s.ConnectAll()
	s.waitUntilIdle()
	require.EqualValues(t, 2, s.handhelds[1].Environment.Run.Counter)
	require.Equal(t, []string{"first (maybe_repeat)"}, s.readBodies(1))
}

// describeEntries returns the body, Flag, MayBeRepeat and PredatesDisk of each entry of handheld 1.
func (s *swarm) describeEntries() (entries [][]any) {
	for _, delivery := range s.handhelds[1].ReadInbox(0, 1<<20) {
		entries = append(entries, []any{string(delivery.Body), delivery.Flag, delivery.MayBeRepeat, delivery.PredatesDisk})
	}
	return entries
}

// The only drone in reach has neither a receipt nor a run of the lost disk. A first start looks the same, so the entry stays in the list.
func TestUnwitnessedDiskLossMarksARepeatInTheList(t *testing.T) {
	for _, isDiskLost := range []bool{true, false} {
		for restartCount := range 2 {
			s := newSwarm(t, 1, 2, 2)
			if isDiskLost {
				s.deliverWithout(mesh.DroneID(1))
			} else {
				s.handhelds[1].Crash()
				s.waitForState(s.sendText(0, "first", 1), Stored)
				s.Isolate(mesh.DroneID(1))
				s.Run(10 * time.Second)
			}
			s.restartHandheld(1, virtual.NewDisk())
			s.Isolate(mesh.HandheldID(1))
			for range restartCount {
				s.Run(time.Second)
				s.restartHandheld(1, nil)
				s.Isolate(mesh.HandheldID(1))
			}
			s.Connect(mesh.HandheldID(1), mesh.DroneID(1))
			s.Run(time.Minute)
			s.ConnectAll()
			s.waitForState(s.sendText(0, "second", 1), Delivered)
			expected := [][]any{{"first", Flag(""), true, restartCount == 0}, {"second", Flag(""), false, false}}
			require.Equal(t, expected, s.describeEntries(), "isDiskLost=%t, restartCount=%d", isDiskLost, restartCount)
		}
	}
}

// A lost drone alone gives no reason to doubt a message. A lost disk gives the label, as in TestRepeatWhoseReceiptWasLostWithTheDiskIsLabelled.
func TestMessageThatNoLostDiskCanHaveHadIsNotFlagged(t *testing.T) {
	for _, isDiskLost := range []bool{false, true} {
		s := newSwarm(t, 1, 3, 2)
		s.Run(time.Second)
		s.handhelds[1].Crash()
		status := s.waitForState(s.sendText(0, "first", 1), Stored)
		disk := virtual.NewDisk()
		if !isDiskLost {
			disk = nil
			s.drones[status.Drones[0].Index()].Crash()
		}
		s.Run(time.Minute)
		s.restartHandheld(1, disk)
		s.waitUntilIdle()
		require.Equal(t, [][]any{{"first", Flag(""), isDiskLost, isDiskLost}}, s.describeEntries(), "isDiskLost=%t", isDiskLost)
	}
}

func TestMessageThatArrivesAgainIsFlaggedIfASlowClockMakesItSeemRecent(t *testing.T) {
	s := newSwarm(t, 1, 2, 2)
	startedAt := s.Now()
	s.deliverWithout(mesh.HandheldID(0))
	node := restartNode(s.handhelds[1].Node, virtual.NewDisk())
	node.Process.SetSkew(startedAt-s.Now()-time.Second, 0)
	s.handhelds[1] = s.startHandheld(node)
	s.ConnectAll()
	s.waitUntilIdle()
	require.Equal(t, []string{"first (maybe_repeat)"}, s.readBodies(1))
}

func TestMessageThatANewDiskHasOvertakenIsLate(t *testing.T) {
	forEachLostDisk(t, func(t *testing.T, captureDisk func(*testHandheld) *virtual.Disk) {
		for restartCount := range 4 {
			s := newSwarm(t, 1, 4, 2)
			s.Run(time.Second)
			disk := captureDisk(s.handhelds[0])
			for range restartCount {
				s.restartHandheld(0, nil)
				s.Run(time.Second)
			}
			s.storeOutOfReach(1)
			s.restartHandheld(0, disk)
			s.sendText(0, "second", 1)
			s.connectThroughOtherDrones()
			s.ConnectAll()
			s.waitUntilIdle()
			s.waitForState(s.sendText(0, "third", 1), Delivered)
			require.Equal(t, []string{"second", "0 (late)", "third"}, s.readBodies(1), "restartCount %d", restartCount)
		}
	})
}

func TestOvertakenMessageIsLateWithoutAWitness(t *testing.T) {
	for _, hasEarlierEntry := range []bool{false, true} {
		s := newSwarm(t, 1, 4, 2)
		s.restartHandheld(0, nil)
		s.Run(time.Second)
		s.restartHandheld(0, nil)
		var expected []string
		if hasEarlierEntry {
			expected = append(expected, "earlier")
			s.waitForState(s.sendText(0, "earlier", 1), Delivered)
		}
		s.storeOutOfReach(1)
		s.restartDrone(2, virtual.NewDisk())
		s.restartDrone(3, virtual.NewDisk())
		s.restartHandheld(0, virtual.NewDisk())
		s.sendText(0, "second", 1)
		s.connectThroughOtherDrones()
		require.EqualValues(t, 1, s.handhelds[0].Environment.Run.Counter)
		if hasEarlierEntry {
			s.restartHandheld(1, nil)
		}
		s.ConnectAll()
		s.waitUntilIdle()
		require.Equal(t, append(expected, "second", "0 (late)"), s.readBodies(1))
	}
}

func TestNewDiskWhoseCounterNoDroneRaisesIsInOrder(t *testing.T) {
	s := newSwarm(t, 1, 2, 2)
	for range 3 {
		s.Run(time.Second)
		s.restartHandheld(0, nil)
	}
	s.waitForState(s.sendText(0, "first", 1), Delivered)
	s.waitUntilIdle()
	for index := range s.drones {
		s.restartDrone(index, virtual.NewDisk())
	}
	s.restartHandheld(0, virtual.NewDisk())
	s.handhelds[1].Crash()
	s.waitForState(s.sendText(0, "second", 1), Stored)
	s.Run(time.Minute)
	s.restartHandheld(1, nil)
	s.waitUntilIdle()
	require.EqualValues(t, 1, s.handhelds[0].Environment.Run.Counter)
	require.Equal(t, []string{"first", "second"}, s.readBodies(1))
}

// rateLimitedNetwork allows one flood of either kind per second.
type rateLimitedNetwork struct {
	floodingNetwork
	nextFloodAt time.Duration
}

func (n *rateLimitedNetwork) takeToken() bool {
	if n.swarm.Now() < n.nextFloodAt {
		return false
	}
	n.nextFloodAt = n.swarm.Now() + time.Second
	return true
}

func (n *rateLimitedNetwork) FloodDrones(protocol mesh.Protocol, class mesh.Class, payload []byte) bool {
	return n.takeToken() && n.floodingNetwork.FloodDrones(protocol, class, payload)
}

func TestAllHandsMessagesLeaveAFloodForTheStreamCheck(t *testing.T) {
	s := newSwarm(t, 1, 2, 3)
	s.Isolate(mesh.HandheldID(0))
	s.Isolate(mesh.HandheldID(2))
	s.handhelds[0].port.network = &rateLimitedNetwork{floodingNetwork: s.handhelds[0].port.network.(floodingNetwork)}
	s.waitForState(s.sendText(1, "old", 0), Stored)
	s.Run(2 * minCheckedAge)
	for range 40 {
		s.sendMayday(0)
		s.Run(10 * time.Millisecond)
	}
	s.Connect(mesh.HandheldID(0), mesh.DroneID(0))
	s.Run(8 * time.Second)
	require.Equal(t, []string{"old"}, s.readBodies(0))
}
