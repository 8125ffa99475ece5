package assembly

import (
	"github.com/vuhara/swarmnet/internal/net/radio"
	"github.com/vuhara/swarmnet/internal/net/route"
)

// The windows double at a surge of minSurgeShare, which exceeds the fluctuation of a steady load, and again with each surgeShareStep.
const minSurgeShare, surgeShareStep, maxSurgeDoublingCount = 0.06, 0.03, 3

// dampSurge widens the windows of a wide channel while the mesh is busier than usual, as after many links have broken at once.
// The additional frames would destroy each other, and rate control would then keep its links at 20 MHz for half a minute. Fewer than
// crowdedCount drones mostly sense each other, and need no damping. See journal/surges.md.
func dampSurge(windows *[radio.CategoryCount]radio.ContentionWindow, surroundings route.MeshSurroundings) {
	if excess := surroundings.SurgeShare - minSurgeShare; excess >= 0 && surroundings.HeardCount >= crowdedCount {
		doubleWindows(windows, min(1+int(excess/surgeShareStep), maxSurgeDoublingCount))
	}
}
