package link

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

func TestSessionUsesAESOnlyIfBothEndsHaveItsInstructions(t *testing.T) {
	for _, hasFastAES := range [][2]bool{{true, true}, {true, false}, {false, true}, {false, false}} {
		f := newFixture(t, fixtureOptions{droneCount: 2})
		for index, n := range f.nodes {
			n.handshaker.hasFastAES = hasFastAES[index]
		}
		f.runUntil(1000*millisecond, f.isConnected)
		for index, n := range f.nodes {
			require.Equal(t, hasFastAES[0] && hasFastAES[1], n.table.neighbors[d(1-index)].session.usesAES)
			require.True(t, n.sendTo(d(1-index), mesh.ClassMessage, []byte("text")))
		}
		f.runUntil(1000*millisecond, func() bool { return len(f.nodes[0].received) == 1 && len(f.nodes[1].received) == 1 })
	}
}
