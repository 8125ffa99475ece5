package main

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMaxFlowUndoesAGreedyChoice(t *testing.T) {
	var network flowNetwork
	for range 6 {
		network.addVertex()
	}
	for _, edge := range [][2]int{{0, 1}, {0, 2}, {1, 3}, {1, 4}, {2, 3}, {3, 5}, {4, 5}} {
		network.addEdge(edge[0], edge[1], 3)
	}
	require.Equal(t, 6, network.computeMaxFlow(0, 5))
}
