package main

import "math"

// flowNetwork is a directed graph whose vertices are consecutive integers. Edge i^1 is the reverse of edge i.
type flowNetwork struct {
	edges         []flowEdge
	edgesByVertex [][]int
}

type flowEdge struct{ to, residual int }

func (n *flowNetwork) addVertex() int {
	n.edgesByVertex = append(n.edgesByVertex, nil)
	return len(n.edgesByVertex) - 1
}

func (n *flowNetwork) addEdge(from, to, capacity int) {
	n.edgesByVertex[from] = append(n.edgesByVertex[from], len(n.edges))
	n.edgesByVertex[to] = append(n.edgesByVertex[to], len(n.edges)+1)
	n.edges = append(n.edges, flowEdge{to, capacity}, flowEdge{from, 0})
}

// computeMaxFlow runs Dinic's algorithm. Gonum's implementation did not finish on these graphs.
func (n *flowNetwork) computeMaxFlow(source, sink int) (total int) {
	for {
		levels := n.computeLevels(source)
		if levels[sink] == 0 {
			return total
		}
		total += n.pushFlow(levels, source, sink, math.MaxInt)
	}
}

// computeLevels returns one more than each vertex's distance from source, or zero if it is unreachable.
func (n *flowNetwork) computeLevels(source int) []int {
	levels := make([]int, len(n.edgesByVertex))
	levels[source] = 1
	for queue := []int{source}; len(queue) > 0; queue = queue[1:] {
		for _, index := range n.edgesByVertex[queue[0]] {
			if edge := n.edges[index]; edge.residual > 0 && levels[edge.to] == 0 {
				levels[edge.to], queue = levels[queue[0]]+1, append(queue, edge.to)
			}
		}
	}
	return levels
}

// pushFlow sends up to limit from vertex to sink along ascending levels. It clears the level of a blocked vertex.
func (n *flowNetwork) pushFlow(levels []int, vertex, sink, limit int) (total int) {
	if vertex == sink {
		return limit
	}
	for _, index := range n.edgesByVertex[vertex] {
		edge := &n.edges[index]
		if edge.residual == 0 || levels[edge.to] != levels[vertex]+1 {
			continue
		}
		pushed := n.pushFlow(levels, edge.to, sink, min(limit-total, edge.residual))
		edge.residual -= pushed
		n.edges[index^1].residual += pushed
		total += pushed
		if total == limit {
			return total
		}
	}
	levels[vertex] = 0
	return total
}
