package trace

import (
	"math"
	"runtime"
	"slices"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/testbed/parallel"
)

// maxShadowingSigmas bounds the search: a link that needs more shadowing than this does not come up.
// The probability of exceeding it is 3e-5.
const maxShadowingSigmas = 4

// disc encloses a node's positions during one block of steps.
type disc struct {
	centre  geo.Point
	radiusM float64
}

// linkBuilder computes the up intervals of all links in time proportional to the number of nearby pairs.
type linkBuilder struct {
	trace *Trace
	discs [][]disc // by node index and block
}

func newLinkBuilder(t *Trace) *linkBuilder {
	builder := &linkBuilder{trace: t, discs: make([][]disc, len(t.nodes))}
	parallel.Run(len(t.nodes), runtime.GOMAXPROCS(0), func(index int) {
		track := &t.nodes[index].track
		for start := 0; start < t.StepCount; start += blockSteps {
			startS, endS := float64(start)*StepDuration.Seconds(), float64(start+blockSteps)*StepDuration.Seconds()
			bound := disc{centre: track.getPosition((startS + endS) / 2)}
			last := min(int(math.Ceil(endS*track.samplesPerS)), len(track.samples)-1)
			for _, sample := range track.samples[int(startS*track.samplesPerS) : last+1] {
				bound.radiusM = max(bound.radiusM, sample.getPoint().Distance(bound.centre))
			}
			builder.discs[index] = append(builder.discs[index], bound)
		}
	})
	return builder
}

// visitCells calls visit for each grid cell within marginM of the bounding box of a node's track.
func (b *linkBuilder) visitCells(index int, cellSizeM, marginM float64, visit func(cell [2]int)) {
	low, high := b.discs[index][0].centre, b.discs[index][0].centre
	for _, bound := range b.discs[index] {
		extent := bound.radiusM + marginM
		low = geo.Point{X: min(low.X, bound.centre.X-extent), Y: min(low.Y, bound.centre.Y-extent)}
		high = geo.Point{X: max(high.X, bound.centre.X+extent), Y: max(high.Y, bound.centre.Y+extent)}
	}
	// Clamping keeps the cell count bounded for a recorded flight with a distant outlier.
	getCell := func(coordinateM float64) int { return int(min(max(coordinateM/cellSizeM, 0), 255)) }
	for x := getCell(low.X); x <= getCell(high.X); x++ {
		for y := getCell(low.Y); y <= getCell(high.Y); y++ {
			visit([2]int{x, y})
		}
	}
}

// nodeRange holds the node indexes from first to before end.
type nodeRange struct{ first, end int }

// getCutoff returns the distance beyond which a link neither comes up nor can be raised by a storm.
func (f *fading) getCutoff() float64 {
	return max(f.getDistance(HysteresisDB-maxShadowingSigmas*f.ShadowingSigmaDB), NearbyRangeFactor*f.RangeM)
}

// buildLinks returns, for each of nodes, its links to those of peers that have a lower index.
func (b *linkBuilder) buildLinks(nodes, peers nodeRange, getFading func(a, b mesh.NodeID) *fading) [][]Link {
	fadings, cutoffM := make([]*fading, nodes.end-nodes.first), 0.0
	for offset := range fadings {
		fadings[offset] = getFading(b.trace.getNodeID(nodes.first+offset), b.trace.getNodeID(peers.first))
		cutoffM = max(cutoffM, fadings[offset].getCutoff())
	}
	cellSizeM := max(cutoffM/2, 1000)
	grid := map[[2]int][]int{}
	for peer := peers.first; peer < peers.end; peer++ {
		b.visitCells(peer, cellSizeM, cutoffM, func(cell [2]int) { grid[cell] = append(grid[cell], peer) })
	}
	links := make([][]Link, len(fadings))
	parallel.Run(len(fadings), runtime.GOMAXPROCS(0), func(offset int) {
		index := nodes.first + offset
		var candidates []int
		b.visitCells(index, cellSizeM, 0, func(cell [2]int) { candidates = append(candidates, grid[cell]...) })
		slices.Sort(candidates)
		for _, peer := range slices.Compact(candidates) {
			if peer >= index {
				break
			}
			if transitions, isNearby := b.computeTransitions(index, peer, fadings[offset], cutoffM); len(transitions) > 0 || isNearby && index < b.trace.DroneCount {
				links[offset] = append(links[offset], Link{b.trace.getNodeID(peer), transitions})
			}
		}
	})
	return links
}

// computeTransitions applies the hysteresis to the margins of a pair. It evaluates the distance only
// in the steps where the bounds of the block leave the state open.
func (b *linkBuilder) computeTransitions(first, second int, f *fading, cutoffM float64) (transitions []uint16, isNearby bool) {
	t := b.trace
	key := getShadowingKey(t.Seed, t.getNodeID(first), t.getNodeID(second))
	var shadowing [blockSteps + 1]float64
	isUp := false
	for block, bound := range b.discs[first] {
		other := b.discs[second][block]
		distanceM, slackM := bound.centre.Distance(other.centre), bound.radiusM+other.radiusM
		if !isUp && distanceM-slackM > cutoffM {
			continue
		}
		isNearby = isNearby || distanceM-slackM <= NearbyRangeFactor*f.RangeM
		lowDB, highDB, start := f.getPathMargin(distanceM+slackM), f.getPathMargin(distanceM-slackM), block*blockSteps
		f.sampleBlock(key, start, &shadowing)
		for step := start; step < min(start+blockSteps, t.StepCount); step++ {
			thresholdDB := float64(HysteresisDB)
			if step == 0 || f.HasNoHysteresis {
				thresholdDB = 0
			} else if isUp {
				thresholdDB = -HysteresisDB
			}
			thresholdDB -= shadowing[step-start]
			isAbove := lowDB > thresholdDB ||
				highDB > thresholdDB && f.getPathMargin(getStepDistance(&t.nodes[first].track, &t.nodes[second].track, step)) > thresholdDB
			if isAbove != isUp {
				transitions, isUp = append(transitions, uint16(step)), isAbove
			}
		}
	}
	return transitions, isNearby
}

// storeLinks adds the result of buildLinks to both ends. Calls in ascending order keep the lists sorted.
func (b *linkBuilder) storeLinks(nodes nodeRange, links [][]Link) {
	for offset, nodeLinks := range links {
		own := b.trace.nodes[nodes.first+offset]
		own.links = append(own.links, nodeLinks...)
		for _, link := range nodeLinks {
			peer := b.trace.getNode(link.Peer)
			peer.links = append(peer.links, Link{b.trace.getNodeID(nodes.first + offset), link.transitions})
		}
	}
}
