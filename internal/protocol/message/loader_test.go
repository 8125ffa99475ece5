package message

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

func TestOnlyFerriesInReachCountTowardTheLimit(t *testing.T) {
	const ferryCount = maxCarriers + 2
	for doFerriesLeave, expectedCount := range map[bool]int{true: ferryCount, false: maxCarriers} {
		s := newSwarm(t, 1, 1+ferryCount, 2)
		s.Isolate(mesh.HandheldID(0))
		s.Isolate(mesh.HandheldID(1))
		s.Connect(mesh.HandheldID(0), mesh.DroneID(0))
		s.waitForState(s.sendMayday(0, 1), Stored)
		s.Run(2 * ferryDelay)
		for index := 1; index <= ferryCount; index++ {
			s.isReachable = func(id mesh.NodeID) bool { return !doFerriesLeave || id >= mesh.DroneID(index) }
			s.drones[0].loader.assignFerries([]itinerary{{drone: mesh.DroneID(index)}})
			s.Run(time.Second)
		}
		copyCount := 0
		for _, drone := range s.drones {
			copyCount += len(drone.ferry.copies)
		}
		require.Equal(t, expectedCount, copyCount)
		require.Len(t, s.drones[ferryCount].ferry.copies, 1)
	}
}

func TestFerriesThatLeftBeforeTheirLoadingDelayNoOtherFerry(t *testing.T) {
	const absentCount, departedCount = 60, 2
	s := newSwarm(t, 1, 3+departedCount, 1+absentCount)
	for index := range 1 + absentCount {
		s.Isolate(mesh.HandheldID(index))
	}
	s.Connect(mesh.HandheldID(0), mesh.DroneID(0))
	for index := range absentCount {
		s.waitForState(s.sendText(0, "text", 1+index), Stored)
	}
	s.Run(2 * ferryDelay)
	for index := range departedCount {
		s.Isolate(mesh.DroneID(3 + index))
		s.drones[0].loader.assignFerries([]itinerary{{drone: mesh.DroneID(3 + index)}})
	}
	s.drones[0].loader.assignFerries([]itinerary{{drone: mesh.DroneID(2)}})
	s.Run(5 * time.Second)
	require.Equal(t, absentCount, len(s.drones[2].ferry.copies))
}

func TestReturnedFerryGivesItsReceiptBeforeItIsRecalled(t *testing.T) {
	const ferryCount = maxCarriers + 2
	s := newSwarm(t, 1, 2+ferryCount, 2)
	s.Isolate(mesh.HandheldID(0))
	s.Isolate(mesh.HandheldID(1))
	s.Connect(mesh.HandheldID(0), mesh.DroneID(0))
	id := s.sendMayday(0, 1)
	s.waitForState(id, Stored)
	s.Run(2 * ferryDelay)
	loadFerry := func(index int) { s.drones[0].loader.assignFerries([]itinerary{{drone: mesh.DroneID(2 + index)}}) }
	for index := range ferryCount - 1 {
		s.isReachable = func(id mesh.NodeID) bool { return id < mesh.DroneID(2) || id >= mesh.DroneID(2+index) }
		loadFerry(index)
		s.Run(time.Second)
		s.Isolate(mesh.DroneID(2 + index))
	}
	s.Connect(mesh.DroneID(2), mesh.HandheldID(1))
	s.Run(time.Minute)
	require.Len(t, s.readBodies(1), 1)
	s.Isolate(mesh.HandheldID(1))
	s.isReachable = func(mesh.NodeID) bool { return true }
	for index := range ferryCount {
		s.Connect(mesh.DroneID(0), mesh.DroneID(2+index))
	}
	loadFerry(ferryCount - 1)
	s.waitForState(id, Delivered)
}

func TestUnreachableFerryAndABacklogDelayNoMayday(t *testing.T) {
	const absentCount, backlogCount = 60, 60
	s := newSwarm(t, 1, 4, 1+absentCount)
	for index := range 1 + absentCount {
		s.Isolate(mesh.HandheldID(index))
	}
	s.Connect(mesh.HandheldID(0), mesh.DroneID(0))
	for index := range absentCount {
		s.waitForState(s.sendText(0, "text", 1+index), Stored)
	}
	for range backlogCount {
		s.waitForState(s.sendText(0, strings.Repeat("x", 33_000), 1), Stored)
	}
	maydayID := s.sendMayday(0, 1)
	s.waitForState(maydayID, Stored)
	s.Run(2 * ferryDelay)
	s.Isolate(mesh.DroneID(3))
	s.isReachable = func(id mesh.NodeID) bool { return id != mesh.DroneID(3) }
	s.drones[0].loader.assignFerries([]itinerary{{drone: mesh.DroneID(3)}})
	s.drones[0].loader.assignFerries([]itinerary{{drone: mesh.DroneID(2)}})
	copies := s.drones[2].ferry.copies
	require.True(t, s.RunUntil(5*time.Second, func() bool { return len(copies) > absentCount+backlogCount }), "%d copies", len(copies))
	require.NotNil(t, copies[maydayID])
}

// newSwarmWithAbsentRecipients connects the sender, handheld 0, to drone 0 and isolates absentCount recipients.
func newSwarmWithAbsentRecipients(t *testing.T, absentCount int) *swarm {
	s := newSwarm(t, 1, 4, 2+absentCount)
	for index := range 2 + absentCount {
		s.Isolate(mesh.HandheldID(index))
	}
	s.Connect(mesh.HandheldID(0), mesh.DroneID(0))
	s.Connect(mesh.HandheldID(1+absentCount), mesh.DroneID(0))
	return s
}

func TestFerryGetsAMaydayBeforeABacklog(t *testing.T) {
	const backlogCount = 40
	for _, absentCount := range []int{1, backlogCount} {
		for _, isLoadingInProgress := range []bool{false, true} {
			for _, senderIndex := range []int{0, 1 + absentCount} {
				s := newSwarmWithAbsentRecipients(t, absentCount)
				for index := range backlogCount {
					s.waitForState(s.sendText(0, strings.Repeat("x", 33_000), 1+index%absentCount), Stored)
				}
				loader, copies := s.drones[0].loader, s.drones[2].ferry.copies
				s.Run(2 * ferryDelay)
				if isLoadingInProgress {
					loader.assignFerries([]itinerary{{drone: mesh.DroneID(2)}})
					loader.timers.Cancel(&loader.stepTimer) // until the mayday is stored
				}
				request := buildRequest("mayday", absentCount)
				request.Urgent, request.BuildRepeatBody = true, func(ID) []byte { return []byte("repeat") }
				maydayID := s.sendRequest(senderIndex, request)
				s.waitForState(maydayID, Stored)
				loader.assignFerries([]itinerary{{drone: mesh.DroneID(2)}})
				loader.timers.ScheduleWithin(&loader.stepTimer, 0)
				s.waitUntil("the ferry has the mayday", func() bool { return copies[maydayID] != nil })
				require.Less(t, len(copies), 5, "absentCount %d, isLoadingInProgress %t, senderIndex %d", absentCount, isLoadingInProgress, senderIndex)
				s.waitUntil("the ferry has the backlog", func() bool { return len(copies) > backlogCount })
			}
		}
	}
}

func TestUrgentLoadingsOfASilentFerryDelayNoOtherFerry(t *testing.T) {
	const absentCount = 60
	s := newSwarmWithAbsentRecipients(t, absentCount)
	for index := range absentCount {
		s.waitForState(s.sendMayday(0, 1+index), Stored)
	}
	textID := s.sendText(1+absentCount, strings.Repeat("x", 33_000), 1)
	s.waitForState(textID, Stored)
	lastID := s.sendText(1+absentCount, "text", 1)
	s.waitForState(lastID, Stored)
	s.Run(2 * ferryDelay)
	s.Isolate(mesh.DroneID(3))
	s.drones[0].loader.assignFerries([]itinerary{{drone: mesh.DroneID(3)}})
	s.drones[0].loader.assignFerries([]itinerary{{drone: mesh.DroneID(2)}})
	s.Run(5 * time.Second)
	require.NotNil(t, s.drones[2].ferry.copies[lastID])
}

func TestRepeatedUrgentLoadingsLeaveAnOrdinaryOneATurn(t *testing.T) {
	const absentCount = 60
	s := newSwarmWithAbsentRecipients(t, absentCount)
	for index := range absentCount - 1 {
		s.waitForState(s.sendMayday(0, 1+index), Stored)
	}
	textID := s.sendText(0, "text", absentCount)
	s.waitForState(textID, Stored)
	s.Run(2 * ferryDelay)
	loader := s.drones[0].loader
	for range 400 { // each poll outdates every loading before a round of steps has ended
		for _, target := range loader.destinations.All() {
			target.outdateCarriers()
		}
		loader.assignFerries([]itinerary{{drone: mesh.DroneID(2)}})
		s.Run(20 * time.Millisecond)
	}
	require.NotNil(t, s.drones[2].ferry.copies[textID])
}
