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
