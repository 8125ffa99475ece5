package message

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/testbed/simulator/harness"
)

func TestStoredMessageHasNoPredecessorThatShowsAsQueuedAndUndelivered(t *testing.T) {
	s := newSwarm(t, 1, 3, 2)
	s.Filter = func(datagram harness.Datagram) bool { return getKind(datagram) != kindSubmit }
	request := buildRequest("first", 1)
	request.Urgent = true // the sender delivers it without custody
	first := s.sendRequest(0, request)
	s.Run(100 * time.Millisecond)
	require.Equal(t, []string{"first"}, s.readBodies(1))

	s.Filter = nil
	s.waitForState(s.sendText(0, "second", 1), Stored)
	require.Empty(t, s.getStatus(first).Undelivered)

	s.restartHandheld(0, nil)
	require.Empty(t, s.getStatus(first).Undelivered)
	s.waitForState(first, Delivered)
	s.waitUntilIdle()
	require.Equal(t, []string{"first", "second"}, s.readBodies(1))
}
