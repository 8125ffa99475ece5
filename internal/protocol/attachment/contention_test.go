package attachment

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/testbed/simulator/harness"
)

func TestHeldBatchesNeitherRepeatNorStallDownloads(t *testing.T) {
	const pictureCount, sizeBytes = 100, 4000
	f := newFixture(t, 1, nil)
	f.Hold = 400 * time.Millisecond
	f.Filter = func(datagram harness.Datagram) bool {
		if datagram.Origin.ID != recipient && datagram.Destination != recipient {
			return true
		}
		f.Deliver(datagram, 3*f.Hold)
		return false
	}
	for index := range pictureCount {
		f.sendPicture(index, sizeBytes, PriorityHigh, recipient)
	}
	require.True(t, f.RunUntil(20*time.Second, func() bool { return len(f.received[recipient]) >= pictureCount }))
	require.EqualValues(t, pictureCount, f.nodes[recipient].Environment.Counters["attachment_requests"])
}
