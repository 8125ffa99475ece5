package message

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/protocol/custody"
	"github.com/vuhara/swarmnet/internal/store"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/harness"
)

// exceedPartnerQuota fills the quota of handheld 0 for the absent handheld 1 on drones 1 and 2. It then links handheld 0
// only to the empty drone 0, which takes further messages that no partner takes. Handheld 2 is absent too.
func exceedPartnerQuota(t *testing.T, messageCount int) *swarm {
	s := newSwarm(t, 1, 3, 3, func(s *swarm) { s.custodyTuning.CapacityBytes = 3 << 19 })
	for _, id := range []mesh.NodeID{mesh.DroneID(0), mesh.HandheldID(1), mesh.HandheldID(2)} {
		s.Isolate(id)
	}
	for range messageCount {
		s.sendText(0, strings.Repeat("x", 5000), 1)
	}
	s.Run(5 * time.Second)
	s.Isolate(mesh.HandheldID(0))
	for _, id := range []mesh.NodeID{mesh.DroneID(1), mesh.DroneID(2), mesh.HandheldID(0)} {
		s.Connect(mesh.DroneID(0), id)
	}
	s.Run(30 * time.Second)
	require.NotZero(t, s.drones[0].copies.GetUnconfirmedCount())
	return s
}

func TestMaydayEscalatesPredecessorsThatThePartnerRefuses(t *testing.T) {
	s := exceedPartnerQuota(t, 50)
	mayday := s.sendMayday(0, 1, 2)
	s.Run(2 * time.Second)
	require.Equal(t, Stored, s.getStatus(mayday).State)
}

func TestMaydayIsRepeatedIfNoPartnerHasCapacityForItsPredecessors(t *testing.T) {
	for step := range 5 {
		s := exceedPartnerQuota(t, 400)
		s.sendMayday(0, 1)
		s.Run(time.Duration(30+step) * time.Second)
		mayday := s.sendRequest(0, buildRepeatedMayday(1, 2))
		s.Run(3500 * time.Millisecond)
		s.handhelds[0].Crash()
		s.Connect(mesh.HandheldID(2), mesh.DroneID(1))
		s.Run(20 * time.Second)
		require.Equal(t, []string{"repeat of " + mayday.String()}, s.readBodies(2), "step %d", step)
	}
}

func TestRestartsOfItsSenderNeitherCancelNorDuplicateTheRepeatsOfAMayday(t *testing.T) {
	const post = 3
	s := newSmallCapacitySwarm(t, 44)
	s.fillDrones()
	s.Isolate(mesh.HandheldID(post))
	for range 60 {
		s.sendText(0, strings.Repeat("x", 5000), 1)
	}
	mayday := s.sendRequest(0, buildRepeatedMayday(1, post))
	s.waitForState(mayday, Queued)
	for range 2 {
		s.restartHandheld(0, nil)
		s.Run(5 * time.Second)
		require.Equal(t, Queued, s.getStatus(mayday).State)
	}
	s.handhelds[0].Crash()
	s.ConnectAll()
	s.waitUntilIdle()
	for _, index := range []int{1, post} {
		require.Equal(t, 1, strings.Count(fmt.Sprint(s.readBodies(index)), "repeat of "+mayday.String()), "handheld %d", index)
	}
}

func TestEarlierRefusalDoesNotCancelTheRepeatOfAnUnansweredMayday(t *testing.T) {
	s := newSwarm(t, 1, 2, 2)
	s.Isolate(mesh.HandheldID(1))
	s.Isolate(mesh.DroneID(1))
	mayday := s.sendRequest(0, buildRepeatedMayday(1))
	s.Run(time.Second)
	require.Contains(t, s.getStatus(mayday).Detail, custody.ErrNoPartner.Error())
	s.Filter = func(d harness.Datagram) bool { // no partner confirms the original
		return d.Protocol != mesh.ProtocolCustody || !strings.Contains(string(d.Payload), mayday.String())
	}
	s.Connect(mesh.DroneID(0), mesh.DroneID(1))
	s.Run(30 * time.Second)
	require.Equal(t, Stored, s.getStatus(mayday).RepeatState)
}

func TestNoMaydayWaitsBehindARepeatWithoutContent(t *testing.T) {
	for _, isOriginalLost := range []bool{true, false} {
		s := newSwarm(t, 1, 4, 2)
		s.storeOutOfReach(0)
		s.Connect(mesh.HandheldID(0), mesh.DroneID(0))
		for range 7 {
			s.sendText(0, strings.Repeat("x", 40_000), 1)
		}
		storeMayday := func() ID {
			request := buildRepeatedMayday(1)
			request.IdempotencyKey = ""
			id := s.waitForState(s.sendRequest(0, request), Stored).ID
			s.Run(500 * time.Millisecond)
			return id
		}
		lost, earlier := storeMayday(), storeMayday()
		s.Isolate(mesh.HandheldID(0))
		s.handhelds[0].Store.Write(nil, store.Operation{Key: formatKey(sentPrefix, lost.Sequence+1), Delete: true})
		if isOriginalLost {
			s.handhelds[0].Store.Write(nil, store.Operation{Key: formatKey(sentPrefix, lost.Sequence), Delete: true})
		}
		s.restartWithoutRecords()
		s.connectThroughOtherDrones()
		readRepeats := func() []string {
			return slices.DeleteFunc(s.readBodies(1), func(body string) bool { return !strings.HasPrefix(body, "repeat") })
		}
		other, maydayCount := lost, 2
		if isOriginalLost {
			other, maydayCount = storeMayday(), 3
		}
		expected := []string{"repeat of " + earlier.String(), "repeat of " + other.String()}
		require.ElementsMatch(t, expected, readRepeats(), "isOriginalLost %t", isOriginalLost)

		s.restartHandheld(0, nil)
		s.Run(30 * time.Second)
		require.ElementsMatch(t, expected, readRepeats(), "a restart adds no repeat")
		s.connectSenderFirst()
		require.Contains(t, readRepeats(), "repeat of "+lost.String())
		require.Equal(t, maydayCount, strings.Count(fmt.Sprint(s.readBodies(1)), "mayday"))
	}
}
