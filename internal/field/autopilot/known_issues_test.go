package autopilot

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/testbed/knownissue"
)

func TestKnownIssueDroneThatStartsDisarmedTakesWork(t *testing.T) {
	knownissue.Expect(t, "a hand-over on the ground needs an earlier arming in the same run")
	f := newFixture(testOrigin)
	f.receiveMessages(makeCopterHeartbeat(5))
	require.NotEmpty(t, f.GetHandOverReason(), "the disarmed drone does not hand over")
}
