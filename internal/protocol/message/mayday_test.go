package message

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/harness"
)

// newSmallCapacitySwarm has the default ratio of outbox to custody capacity, at a 64th of the size. Handheld 1 is absent.
func newSmallCapacitySwarm(t *testing.T, handheldCount int) *swarm {
	s := newSwarm(t, 1, 2, handheldCount, func(s *swarm) { s.tuning.MaxOutboxBytes, s.custodyTuning.CapacityBytes = 1<<20, 3<<19 })
	s.Isolate(mesh.HandheldID(1))
	return s
}

func TestMaydayIsStoredBehindAFullOutboxAndOutlivesItsSender(t *testing.T) {
	s := newSmallCapacitySwarm(t, 3)
	body := strings.Repeat("x", 5000)
	teamCount, directCount := s.fillOutbox(0, buildRequest(body, 1, 2)), s.fillOutbox(0, buildRequest(body, 1))
	s.Run(10 * time.Second)
	require.Len(t, s.readBodies(2), teamCount, "the present team mate does not wait for the absent one")
	require.Equal(t, Queued, s.listSent(0)[0].State, "the backlog exceeds its custody quota")

	mayday := s.sendMayday(0, 1, 2)
	require.True(t, s.RunUntil(30*time.Millisecond, func() bool { return len(s.readBodies(2)) > teamCount }))
	require.True(t, s.RunUntil(time.Second, func() bool { return s.getStatus(mayday).State == Stored }))
	s.handhelds[0].Crash()
	s.ConnectAll()
	s.waitUntilIdle()
	require.Equal(t, []string{"mayday"}, s.readBodies(1)[teamCount+directCount:])
}

func TestHeavySendersWithAbsentRecipientsDelayNobodyElse(t *testing.T) {
	const heavyCount = 6
	s := newSmallCapacitySwarm(t, 4+heavyCount)
	for index := range heavyCount {
		s.fillOutbox(4+index, buildRequest(strings.Repeat("x", 12_000), 1, 3))
		s.fillOutbox(4+index, buildRequest(strings.Repeat("x", 12_000), 1))
	}
	s.Run(10 * time.Second)
	ids := []ID{s.sendMayday(0, 1, 2), s.sendText(2, "team", 0, 1), s.sendText(4, "present recipient", 2)}
	s.Run(100 * time.Millisecond)
	for _, id := range ids {
		require.Contains(t, s.handhelds[id.Sender.ID.Index()].states[id], Stored)
	}
	require.ElementsMatch(t, []string{"mayday", "present recipient"}, s.readBodies(2))
}

func TestDirectBacklogOfAnAbsentTeamMateDoesNotStopTheTeam(t *testing.T) {
	s := newSmallCapacitySwarm(t, 3)
	s.fillOutbox(0, buildRequest(strings.Repeat("x", 5000), 1))
	s.Run(5 * time.Second)
	s.sendText(0, "team", 1, 2)
	s.Run(50 * time.Millisecond)
	require.Equal(t, []string{"team"}, s.readBodies(2))
}

func TestMaydayUsesTheReserveOfFullDisks(t *testing.T) {
	s := newSwarm(t, 1, 2, 2, func(s *swarm) { s.CapacityBytes = 1 << 20 })
	for index := range 2 {
		fillStore(s, s.handhelds[index].Store)
		fillStore(s, s.drones[index].Store)
	}
	request := buildRequest(strings.Repeat("mayday", 500), 1)
	request.Urgent = true
	id := s.sendRequest(0, request)
	s.Run(100 * time.Millisecond)
	require.Equal(t, []State{Queued, Stored, Delivered}, s.handhelds[0].states[id])
}

func TestMessageReachesItsOwnSenderWithoutCoverage(t *testing.T) {
	s := newSwarm(t, 1, 2, 2)
	s.Isolate(mesh.HandheldID(0))
	large := strings.Repeat("x", MaxBodyBytes)
	s.sendText(0, large, 0, 1)
	s.sendMayday(0, 0, 1)
	s.Run(50 * time.Millisecond)
	require.Equal(t, []string{large, "mayday"}, s.readBodies(0))
}

func TestRevokedHandheldSaysSoAndClaimsNoDelivery(t *testing.T) {
	s := newSwarm(t, 1, 2, 3)
	s.Isolate(mesh.HandheldID(1))
	stored := s.sendText(0, "stored", 1)
	s.waitForState(stored, Stored)
	s.Isolate(mesh.HandheldID(0))
	queued := s.sendMayday(0, 1)
	s.waitForState(queued, Queued)
	s.applyRevocation(0, s.handhelds[0].port)
	require.Equal(t, ErrRevoked.Error(), s.waitForState(queued, Rejected).Detail)
	require.Equal(t, Stored, s.getStatus(stored).State)
	require.Contains(t, s.handhelds[0].Environment.Faults, "revoked")
	_, err := s.handhelds[0].Send(buildRequest("later", 2))
	require.ErrorIs(t, err, ErrRevoked)
	s.Run(2 * time.Second)
	s.restartHandheld(0, nil)
	require.Equal(t, ErrRevoked.Error(), s.getStatus(queued).Detail)
}

func TestMessageThatOnlyItsSenderGetsIsRejected(t *testing.T) {
	s := newSwarm(t, 1, 2, 2)
	s.Isolate(mesh.HandheldID(1))
	id := s.sendMayday(0, 0, 1)
	s.waitForState(id, Stored)
	s.applyRevocation(1, s.handhelds[0].port)
	s.waitForState(id, Rejected)
	_, err := s.handhelds[0].Send(buildRequest("later", 1))
	require.ErrorIs(t, err, ErrRecipientRevoked)
}

func TestMessageLeavesOutAMemberThatWasJustRevoked(t *testing.T) {
	s := newSwarm(t, 1, 2, 3)
	s.applyRevocation(1, s.handhelds[0].port)
	require.Equal(t, 1, s.waitForState(s.sendMayday(0, 1, 2), Delivered).RecipientCount)
}

// requireMaydayBehindBacklog requires the delivery of a mayday and its predecessorCount stored predecessors within
// timeout. No ordinary datagram reaches or leaves the recipient, and no custodian receives the mayday.
func requireMaydayBehindBacklog(t *testing.T, predecessorCount int, timeout time.Duration, filter func(harness.Datagram) bool) {
	s, recipient := newSwarm(t, 1, 2, 2), mesh.HandheldID(1)
	s.Filter = func(d harness.Datagram) bool {
		if d.Class == mesh.ClassUrgent {
			return getKind(d) != kindSubmit && filter(d)
		}
		return d.Destination != recipient && d.Origin.ID != recipient
	}
	bodies, last := s.sendNumbered(0, 1, predecessorCount)
	s.waitForState(last, Stored)
	s.sendMayday(0, 1)
	s.Run(timeout)
	require.Equal(t, append(bodies, "mayday"), s.readBodies(1))
}

func TestMaydayEscalatesStoredPredecessorsWhoseCustodianDoesNotKnowOfIt(t *testing.T) {
	requireMaydayBehindBacklog(t, 50, 200*time.Millisecond, func(harness.Datagram) bool { return true })
}

func TestLostPredecessorsOfAMaydayCostOneTimeoutTogether(t *testing.T) {
	wasSent := map[ID]bool{}
	requireMaydayBehindBacklog(t, 20, 300*time.Millisecond, func(d harness.Datagram) bool {
		id := getEnvelopeID(d)
		isDelivered := id == ID{} || wasSent[id]
		wasSent[id] = true
		return isDelivered
	})
}

func TestMaydayRepeatsTheOrdinaryRequestForItsPredecessor(t *testing.T) {
	s := newSwarm(t, 1, 2, 2)
	s.Filter = func(d harness.Datagram) bool { return getKind(d) != kindDeliver || d.Class == mesh.ClassUrgent }
	body := strings.Repeat("x", 2*maxPushBytes)
	s.waitForState(s.sendText(0, body, 1), Stored)
	s.sendMayday(0, 1)
	s.Run(70 * time.Millisecond)
	require.Len(t, s.readBodies(1), 2)
}

// startBacklog sends team messages until the absent handheld 1 has a backlog, and returns their bodies.
func startBacklog(s *swarm) (bodies []string) {
	for number := range 120 {
		bodies = append(bodies, fmt.Sprintf("%05000d", number))
		s.sendText(0, bodies[number], 1, 2)
		s.Run(50 * time.Millisecond)
	}
	return bodies
}

func buildRepeatedMayday(recipientIndices ...int) Request {
	request := buildRequest("mayday", recipientIndices...)
	request.Urgent, request.IdempotencyKey = true, "key"
	request.BuildRepeatBody = func(original ID) []byte { return []byte("repeat of " + original.String()) }
	return request
}

func findRepeatedID(body []byte) (ID, bool) {
	id, err := ParseID(strings.TrimPrefix(string(body), "repeat of "))
	return id, err == nil
}

func TestRepeatOfAMaydayBehindABacklogOutlivesItsSender(t *testing.T) {
	for _, recipientIndices := range [][]int{{1, 2}, nil} {
		s := newSmallCapacitySwarm(t, 3)
		bodies := startBacklog(s)
		id := s.sendRequest(0, buildRepeatedMayday(recipientIndices...))
		require.True(t, s.RunUntil(100*time.Millisecond, func() bool { return s.getStatus(id).RepeatState == Stored }))
		require.Equal(t, Queued, s.getStatus(id).State)
		s.Run(time.Second)
		require.Equal(t, append(bodies, "mayday"), s.readBodies(2))

		s.handhelds[0].Crash()
		s.drones[0].Crash()
		s.ConnectAll()
		s.waitUntil("the repeat is delivered", func() bool { return slices.Contains(s.readBodies(1), "repeat of "+id.String()) })
		s.restartHandheld(0, nil)
		s.waitForState(id, Delivered)
		require.Equal(t, append(bodies, "mayday"), slices.DeleteFunc(s.readBodies(1), func(body string) bool { return body == "repeat of "+id.String() }))
	}
}

func TestRetryAfterACrashAtAnyStepGivesOneMaydayAndOneRepeat(t *testing.T) {
	for step := range 12 {
		s := newSmallCapacitySwarm(t, 3)
		bodies := startBacklog(s)
		s.sendRequest(0, buildRepeatedMayday(1, 2))
		s.Run(time.Duration(step) * mesh.TickInterval)
		s.restartHandheld(0, nil)
		id := s.sendRequest(0, buildRepeatedMayday(1, 2))
		s.ConnectAll()
		s.waitUntilIdle()
		require.ElementsMatch(t, append(bodies, "mayday", "repeat of "+id.String()), s.readBodies(1), "step %d", step)
	}
}

func TestTeamMessageIsNotRefusedForAPresentMemberThatLagsBehindAnAbsentOne(t *testing.T) {
	s := newSmallCapacitySwarm(t, 3)
	bodies := startBacklog(s)
	s.Delay = 2 * time.Second
	for number := range 200 {
		bodies = append(bodies, fmt.Sprintf("burst %05000d", number))
		s.sendText(0, bodies[len(bodies)-1], 1, 2)
		s.Run(10 * time.Millisecond)
	}
	s.Delay = time.Millisecond
	s.waitUntil("the present member has all", func() bool { return s.handhelds[2].Environment.Counters["message_delivered"] == uint64(len(bodies)) })
	require.Equal(t, bodies, s.readBodies(2))
}

func TestMaydayIsRepeatedBehindFewerBytesOnANarrowLink(t *testing.T) {
	for bytesPerSecond, expected := range map[float64]State{2.5e6: "", 125e3: Stored} {
		s := newSmallCapacitySwarm(t, 2)
		path := s.handhelds[0].port.getPath()
		path.BytesPerSecond, path.expiresAt = bytesPerSecond, mesh.Never
		s.sendText(0, strings.Repeat("x", MaxBodyBytes), 1)
		id := s.sendRequest(0, buildRepeatedMayday(1))
		s.Run(100 * time.Millisecond)
		require.Equal(t, expected, s.getStatus(id).RepeatState)
	}
}
