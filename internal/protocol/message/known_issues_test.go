package message

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/testbed/knownissue"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/harness"
)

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
