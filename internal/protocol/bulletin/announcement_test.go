package bulletin_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/testbed/simulator"
)

const kindSync, kindBulletins = 1, 2

func (f *fixture) waitForBulletins(t *testing.T, timeout time.Duration, count int) {
	t.Helper()
	require.True(t, f.RunUntil(timeout, func() bool {
		return !slices.ContainsFunc(f.ids, func(id mesh.NodeID) bool { return len(f.getStack(id).Keyring.GetBulletins()) < count })
	}))
}

func TestNewBulletinsSpreadWithoutAComparison(t *testing.T) {
	f := newFixture(t)
	f.FilterDatagram = func(_ mesh.NodeID, datagram simulator.Datagram) bool {
		return datagram.Protocol != mesh.ProtocolBulletin || datagram.Payload[0] != kindSync
	}
	for revision := 1; revision < 6; revision += 2 { // two bulletins cross on their way
		f.publishBulletin(t, h(0), f.authority.ChangeTeam(h(0), revision, "west"))
		f.publishBulletin(t, h(1), f.authority.ChangeTeam(h(0), revision+1, "east"))
		f.waitForBulletins(t, 150*time.Millisecond, revision+1)
	}
}

func TestComparisonRepairsLostAnnouncementsAndThenEnds(t *testing.T) {
	f := newFixture(t)
	isLost, datagramCount := true, 0
	f.FilterDatagram = func(receiver mesh.NodeID, datagram simulator.Datagram) bool {
		if datagram.Protocol != mesh.ProtocolBulletin {
			return true
		}
		datagramCount++
		return !isLost || datagram.Payload[0] != kindBulletins || receiver != h(2) && receiver != d(10) && receiver != d(11) && receiver != d(0)
	}
	f.publishBulletin(t, h(1), f.authority.ChangeTeam(h(0), 1, "west"))
	f.Run(400 * time.Millisecond)
	require.Empty(t, f.getStack(d(0)).Keyring.GetBulletins())
	isLost = false
	f.Run(5 * time.Second)
	for index := range 20 {
		require.Len(t, f.getStack(d(index)).Keyring.GetBulletins(), 1)
	}
	f.waitForBulletins(t, 30*time.Second, 1)
	f.Run(35 * time.Second)
	datagramCount = 0
	f.Run(35 * time.Second)
	require.Zero(t, datagramCount)
}
