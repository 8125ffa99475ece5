package message

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/testbed/knownissue"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/harness"
)

func TestKnownIssuePhoneBacklogDelaysTheOtherPersons(t *testing.T) {
	knownissue.Expect(t, "the rate limit of all-hands messages serves a handheld's persons in the order of arrival")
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

func TestKnownIssueTeamMessagesToAnAbsentMemberFillTheDrones(t *testing.T) {
	knownissue.Expect(t, "a message with several recipients counts for no recipient's quota")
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
}

func TestKnownIssueDeferredPredecessorOfAnAbsentSenderMakesAMessageEarly(t *testing.T) {
	knownissue.Expect(t, "drones answer no inquiry about a predecessor that they hold")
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
	s.Filter = nil
	s.Run(2 * blockedTimeout)
	require.Equal(t, []string{"instruction", "ignore it"}, s.readBodies(1))
}
