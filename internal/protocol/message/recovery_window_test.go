package message

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/harness"
)

func TestWindowWithABacklogReturnsToItsIdleSizeAfterACongestion(t *testing.T) {
	const roundTrip = 4 * time.Second
	w := &backloggedWindow{flowWindow: newFlowWindow(0)}
	w.isNarrow, w.costSeconds[resourcePaths] = true, 20
	w.measureRate(time.Minute, roundTrip, func() { w.recordPathLoad(w.now, 2, pathFar) })
	require.Less(t, w.getLimit(w.now), 2.0)
	w.measureRate(3*congestionMemory, roundTrip, func() { w.recordPathLoad(w.now, 0.8, pathFar) })
	require.GreaterOrEqual(t, w.getLimit(w.now), w.getIdleLimit())
}

func TestAnnouncedMessageIsNotOverdueAfterOneRoundTrip(t *testing.T) {
	s := newContendedSwarm(t, 1, 2, 2)
	s.Disconnect(mesh.HandheldID(0), mesh.DroneID(1))
	s.Run(time.Second)
	replyDelay := s.drones[0].getCopyDelay() * 3 / 4
	s.Filter = func(d harness.Datagram) bool {
		if getKind(d) != kindReply {
			return true
		}
		s.Deliver(d, replyDelay)
		return false
	}
	s.waitForState(s.sendText(0, strings.Repeat("x", 2*maxPushBytes), 1), Delivered)
	require.Zero(t, s.drones[0].Counters["message_flow_timeouts"])
}
