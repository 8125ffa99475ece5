package message

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

func TestAllHandsBacklogOfAPhoneDelaysNoOtherPerson(t *testing.T) {
	s := newLargeMissionSwarm(t, 2500, 2)
	for range 600 {
		s.sendRequest(0, buildPhoneRequest("Anna", strings.Repeat("x", 200)))
	}
	s.Run(time.Second)
	s.sendText(0, "owner")
	s.Run(5 * time.Second)
	bodies := s.readBodies(1)
	require.NotEmpty(t, bodies)
	require.True(t, slices.Contains(bodies, "owner"), "the owner's text waits for the phone's backlog, of which %d have arrived", len(bodies))
}

func TestTeamMessagesToAnAbsentMemberLeaveSpaceForOthers(t *testing.T) {
	const senderCount, present = 24, 2
	s := newSmallCapacitySwarm(t, 3+senderCount)
	for index := range senderCount {
		s.fillOutbox(3+index, buildRequest(strings.Repeat("x", 20_000), 1, present))
		s.Run(2 * time.Second)
	}
	s.Isolate(mesh.HandheldID(0))
	id := s.sendText(present, strings.Repeat("x", 20_000), 0)
	s.Run(5 * time.Second)
	require.Equal(t, Stored, s.getStatus(id).State, "the drones have no space for another recipient's message")
	id = s.sendText(present, strings.Repeat("x", 20_000), 0, 3)
	s.Run(5 * time.Second)
	require.Equal(t, Stored, s.getStatus(id).State, "the drones have no space for another team's message")

	s.ConnectAll()
	s.waitUntilIdle()
	s.Isolate(mesh.HandheldID(1))
	s.waitForState(s.sendText(present, strings.Repeat("x", 20_000), 1, 0), Stored) // the receipts have freed the quota
}

// A lone drone refuses every message, and the first one stays queued for its absent recipient.
func TestMessagesBehindARefusedOneReachAPresentRecipientTogether(t *testing.T) {
	const textCount = 200
	s := newSwarm(t, 1, 1, 3)
	s.handhelds[2].Crash()
	s.sendText(0, "first", 1, 2)
	s.Run(15 * time.Second)
	for range textCount {
		s.sendText(0, "later", 1, 2)
	}
	s.Run(time.Second)
	require.Len(t, s.readBodies(1), 1+textCount)
}
