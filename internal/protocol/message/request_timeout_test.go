package message

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/harness"
)

func TestBacklogBehindANarrowRelayLinkClearsAfterAnOutage(t *testing.T) {
	const queueBytes, messageBytes = 512 << 10, 40_000
	for _, bytesPerSecond := range []int{60_000, 125_000, 500_000} {
		s, recipient := newSwarm(t, 1, 2, 2), mesh.HandheldID(1)
		clock := s.handhelds[1].Environment.Clock
		getAirtime := func(sizeBytes int) time.Duration {
			return time.Duration(sizeBytes) * time.Second / time.Duration(bytesPerSecond)
		}
		start, idleAt := clock.Now(), clock.Now()
		s.Filter = func(datagram harness.Datagram) bool {
			now := clock.Now()
			isCut := now-start > 10*time.Second && now-start < 22*time.Second
			if datagram.Destination == recipient && !isCut && idleAt-now < getAirtime(queueBytes) {
				idleAt = max(idleAt, now) + getAirtime(len(datagram.Payload))
				s.Deliver(datagram, idleAt-now)
			}
			return datagram.Destination != recipient
		}
		var last ID
		for clock.Now()-start < 70*time.Second {
			last = s.sendText(0, strings.Repeat("x", messageBytes), 1)
			s.Run(2 * getAirtime(messageBytes)) // half of the link
		}
		s.Run(time.Second)
		counters := s.handhelds[1].Environment.Counters
		t.Logf("%d bytes/s: %d duplicates, %d expired requests", bytesPerSecond, counters["message_duplicates"], counters["message_requests_expired"])
		require.Equal(t, Delivered, s.getStatus(last).State)
		require.Less(t, counters["message_duplicates"], uint64(20))
	}
}
