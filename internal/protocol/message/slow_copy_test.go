package message

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/harness"
)

// A sender that is told of a long wait submits nothing else meanwhile, even if the drone's next report is lost.
func TestTimeWithoutCoverageDoesNotLengthenTheWaitForASlowCopy(t *testing.T) {
	s := newContendedSwarm(t, 1, 2, 2)
	s.Isolate(mesh.HandheldID(0))
	s.Isolate(mesh.HandheldID(1))
	id := s.sendText(0, "backlog", 1)
	s.Run(40 * time.Second)
	s.Filter = func(d harness.Datagram) bool { return d.Protocol != mesh.ProtocolCustody }
	s.Connect(mesh.HandheldID(0), mesh.DroneID(0))
	var longestWait time.Duration
	for range 200 {
		s.Run(100 * time.Millisecond)
		longestWait = max(longestWait, s.handhelds[0].sender.findOpen(id).reportedWait)
	}
	require.Positive(t, longestWait)
	require.LessOrEqual(t, longestWait, maxFeedbackTimeout)
}
