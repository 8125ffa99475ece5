package store_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/store"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/harness"
)

func TestRunRisesAtEachStartAndPastTheRunThatAPeerShows(t *testing.T) {
	world := harness.NewWorld(1)
	node := world.AddNode(mesh.HandheldID(0))
	restartNode := func() mesh.Run {
		world.Run(2 * time.Second)
		node.Crash()
		node = node.Restart()
		store.StartRun(node.Environment, node.Store)
		return node.Environment.Run
	}
	first, second := restartNode(), restartNode()
	require.Equal(t, []uint64{1, 2}, []uint64{first.Counter, second.Counter})
	require.NotEqual(t, first.Nonce, second.Nonce)

	for _, shown := range []mesh.Run{first, second, {Counter: mesh.MaxRunCounter + 1}} {
		require.False(t, node.Environment.RaiseRun(shown), "shown=%v", shown)
	}
	for _, shown := range []mesh.Run{{Counter: 2, Nonce: second.Nonce - 1}, {Counter: 40, Nonce: second.Nonce + 1}} {
		require.True(t, node.Environment.RaiseRun(shown))
		require.Positive(t, node.Environment.Run.Compare(shown))
	}
	require.Equal(t, uint64(42), restartNode().Counter)
}
