package autopilot

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/testbed/knownissue"
)

func TestKnownIssueTelemetryThatStaysLateIsTakenAsCurrent(t *testing.T) {
	knownissue.Expect(t, "a delay that lasts beyond maxBacklogDuration looks like a slow clock of the sender")
	var clock senderClock
	for sentAt := time.Second; sentAt < 30*time.Second; sentAt += 100 * time.Millisecond {
		delay := min(max(sentAt-10*time.Second, 0), 3*time.Second)
		require.InDelta(t, sentAt.Seconds(), clock.getSendTime(uint32(sentAt.Milliseconds()), sentAt+delay).Seconds(), 0.5)
	}
}
