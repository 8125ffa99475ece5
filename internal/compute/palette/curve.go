package palette

import (
	"math"
	"slices"
)

const (
	// clusterRadius, in 8-bit levels, exceeds the noise of a JPEG file, so that the clusters form a chain.
	clusterRadius   = 40
	maxClusterCount = 96
	// maxStepLength excludes from the curve the colors that adjoin it only by a jump, such as an overlay's.
	maxStepLength = 3 * clusterRadius
	// A color is common if its cell has one in this many pixels.
	pixelsPerCommonColor = 1000
	// minCellPixelCount is the least number of pixels in the cell at a cluster's center.
	minCellPixelCount = 4
)

// cluster is a group of similar colors, and a node of the spanning tree.
type cluster struct {
	center vector
	// weight grows with the pixels in the central cell. Mixed colors at edges fill a volume, so their cells have few.
	weight int
	// adjacencyCounts holds the number of adjacent pixel pairs with each other cluster.
	adjacencyCounts [maxClusterCount]int
	neighbors       []*cluster
}

// traceCurve returns the heaviest path in the tree of the colors that are most often adjacent, and its common colors.
func traceCurve(cells []uint16, width int, pixelCounts []int) (curve, commonColors []vector) {
	clusters, clusterIndexes := clusterColors(pixelCounts)
	if len(clusters) == 0 {
		return nil, nil
	}
	for index := width; index < len(cells); index++ {
		if index%width == 0 {
			continue
		}
		for _, other := range [2]uint16{cells[index-1], cells[index-width]} {
			first, second := clusterIndexes[cells[index]], clusterIndexes[other]
			clusters[first].adjacencyCounts[second]++
			clusters[second].adjacencyCounts[first]++
		}
	}
	connectSpanningTree(clusters)
	path, _ := findHeaviestPath(clusters[0], nil)
	path, _ = findHeaviestPath(path[0], nil)
	for _, node := range path {
		curve = append(curve, node.center)
		if node.weight*node.weight > len(cells)/pixelsPerCommonColor {
			commonColors = append(commonColors, node.center)
		}
	}
	return curve, commonColors
}

// clusterColors makes each cell, the most frequent first, the center of a new cluster unless one is near.
func clusterColors(pixelCounts []int) (clusters []*cluster, clusterIndexes []uint8) {
	var usedCells []int
	for cell, pixelCount := range pixelCounts {
		if pixelCount > 0 {
			usedCells = append(usedCells, cell)
		}
	}
	slices.SortStableFunc(usedCells, func(a, b int) int { return pixelCounts[b] - pixelCounts[a] })
	clusterIndexes = make([]uint8, cellCount)
	for _, cell := range usedCells {
		color, leastDistance := getCellColor(cell), math.MaxInt
		for index, candidate := range clusters {
			if distance := color.subtract(candidate.center).getLength(); distance < leastDistance {
				leastDistance, clusterIndexes[cell] = distance, uint8(index)
			}
		}
		if leastDistance > clusterRadius && pixelCounts[cell] >= minCellPixelCount && len(clusters) < maxClusterCount {
			clusterIndexes[cell] = uint8(len(clusters))
			clusters = append(clusters, &cluster{center: color, weight: int(math.Sqrt(float64(pixelCounts[cell])))})
		}
	}
	return clusters, clusterIndexes
}

// connectSpanningTree sets the neighbors of each cluster in the maximum spanning tree of adjacencyCounts (Prim's algorithm).
func connectSpanningTree(clusters []*cluster) {
	isConnected := [maxClusterCount]bool{true}
	for range len(clusters) - 1 {
		bestCount, bestFrom, bestTo := -1, 0, 0
		for from, node := range clusters {
			for to, count := range node.adjacencyCounts[:len(clusters)] {
				if isConnected[from] && !isConnected[to] && count > bestCount {
					bestCount, bestFrom, bestTo = count, from, to
				}
			}
		}
		from, to := clusters[bestFrom], clusters[bestTo]
		from.neighbors, to.neighbors, isConnected[bestTo] = append(from.neighbors, to), append(to.neighbors, from), true
	}
}

// findHeaviestPath returns the heaviest path that ends at node and does not pass parent.
func findHeaviestPath(node, parent *cluster) (path []*cluster, weight int) {
	for _, neighbor := range node.neighbors {
		if neighbor == parent || neighbor.center.subtract(node.center).getLength() > maxStepLength {
			continue
		}
		if branch, branchWeight := findHeaviestPath(neighbor, node); branchWeight > weight {
			path, weight = branch, branchWeight
		}
	}
	return append(path, node), weight + node.weight
}
