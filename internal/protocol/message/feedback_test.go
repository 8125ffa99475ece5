package message

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/harness"
)

// delayRecipients delays the ordinary datagrams from and to all handhelds but the first by 0.3 to 1.5 s, which no link shows.
// It returns the number of datagrams of each kind.
func delayRecipients(s *swarm) (counts map[byte]int) {
	counts = map[byte]int{}
	s.Filter = func(d harness.Datagram) bool {
		counts[getKind(d)]++
		farEnd := max(d.Origin.ID, d.Destination)
		if farEnd <= mesh.HandheldID(0) || d.Class == mesh.ClassUrgent {
			return true
		}
		s.Deliver(d, time.Duration(farEnd.Index())*300*time.Millisecond)
		return false
	}
	return counts
}

func sendToFiveRecipients(s *swarm, messageCount int) {
	for index := range messageCount {
		s.sendText(0, "text", 1+index%5)
		s.Run(50 * time.Millisecond)
	}
}

func TestSlowPathsCauseNoRetriesOnceMeasured(t *testing.T) {
	s := newSwarm(t, 1, 2, 6)
	counts := delayRecipients(s)
	sendToFiveRecipients(s, 300)
	clear(counts)
	sendToFiveRecipients(s, 200)
	s.waitUntilIdle()
	require.Equal(t, 200, counts[kindDeliver])
	require.Zero(t, counts[kindAnnouncement]+counts[kindMarkQuery]+counts[kindItineraryQuery])
}

func TestSlowPathsDelayNoUrgentRetryAndNoLaterOne(t *testing.T) {
	s := newSwarm(t, 1, 2, 6)
	delayRecipients(s)
	sendToFiveRecipients(s, 300)
	s.waitUntilIdle()
	measureRetry := func(sendMessage func() ID) time.Duration {
		startedAt := s.Now()
		s.Filter = func(d harness.Datagram) bool {
			return getKind(d) != kindDeliver || s.Now() > startedAt+50*time.Millisecond
		}
		s.waitForState(sendMessage(), Delivered)
		return s.Now() - startedAt
	}
	require.Less(t, measureRetry(func() ID { return s.sendMayday(0, 1) }), 300*time.Millisecond)
	s.Run(feedbackLifetime + time.Second)
	require.Less(t, measureRetry(func() ID { return s.sendText(0, "text", 1) }), 400*time.Millisecond)
}

func TestUrgentMessageIsNotRepeatedWithinTheDelayOfAContendedMesh(t *testing.T) {
	s, counts := newSwarm(t, 1, 2, 2), map[byte]int{}
	s.Hold = 300 * time.Millisecond
	s.Filter = func(d harness.Datagram) bool {
		counts[getKind(d)]++
		if max(d.Origin.ID, d.Destination) == mesh.HandheldID(1) {
			s.Deliver(d, s.Hold/2)
			return false
		}
		return true
	}
	s.Run(time.Second)
	s.waitForState(s.sendMayday(0, 1), Delivered)
	require.Equal(t, 2, counts[kindDeliver]+counts[kindAnnouncement], "one from the sender and one from its drone")
}
