package custody

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/testbed/simulator/harness"
)

// newContendedPair returns a swarm whose hops take 400 ms by the links' reports, and the two holders of its item.
func newContendedPair(t *testing.T) (*testSwarm, []*testDrone) {
	s := newTestSwarm(t, 4, Tuning{})
	s.Hold, s.ChannelWait = 250*time.Millisecond, 150*time.Millisecond
	return s, s.addItem()
}

func TestWorkingLinkOfAContendedMeshNeedsNoPings(t *testing.T) {
	s, pair := newContendedPair(t)
	s.Run(20 * time.Second)
	require.Zero(t, pair[0].Environment.Counters["custody_pings"]+pair[1].Environment.Counters["custody_pings"])
}

func TestBlockedLinkOfAContendedMeshCausesNoRepair(t *testing.T) {
	s, pair := newContendedPair(t)
	s.Disconnect(pair[0].Environment.Self.ID, pair[1].Environment.Self.ID)
	s.Filter = func(d harness.Datagram) bool {
		s.Deliver(d, 900*time.Millisecond)
		return false
	}
	s.Run(10 * time.Second)
	require.Zero(t, pair[0].Environment.Counters["custody_repairs"]+pair[1].Environment.Counters["custody_repairs"])
}

func TestCrashOnAContendedMeshIsRepairedInTime(t *testing.T) {
	for index := range 2 {
		s, pair := newContendedPair(t)
		pair[index].Crash()
		s.waitForPair(repairTimeout)
	}
}
