package simulator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/history"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
)

// The end of a pause runs a node's callbacks between two ticks.
func TestEventBetweenTicksIsIndexedBeforeThoseOfTheNextTick(t *testing.T) {
	parsed, err := scenario.Parse(Ladder{ColumnCount: 2, SpacingM: 600, ComputeFactor: 1, HandheldCells: []int{0, 0}}.FormatScenario() + "duration_s: 10\n")
	require.NoError(t, err)
	f := startFixture(t, Config{Scenario: parsed, WorkerCount: 1})
	require.Len(t, f.shards, 1)
	recordSubmission := func(id string) {
		f.getNode(sender).recordEvent(history.Event{Kind: history.MessageSubmitted, Handheld: sender, Message: id, Recipients: []mesh.NodeID{recipient}})
	}
	recordSubmission("first")
	f.getNode(sender).machine.process.After(0, func() { recordSubmission("second") })
	f.Run(2 * mesh.TickInterval)
	require.Less(t, f.Index.FindMessage("first").SendOrder, f.Index.FindMessage("second").SendOrder)
}
