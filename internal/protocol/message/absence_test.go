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
