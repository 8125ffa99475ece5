package route

import (
	"slices"
	"time"
)

// settlingTime is how long the route table must not have grown to be complete.
const settlingTime = time.Second

// growthMeter records when a count last grew by more than 1%.
type growthMeter struct {
	time  time.Duration
	count int
}

// isBehind reports whether a table of count entries lacks over 1% of one of otherCount.
func isBehind(count, otherCount int) bool { return count*100 < otherCount*99 }

func (m *growthMeter) addSample(count int, now time.Duration) {
	if isBehind(m.count, count) {
		*m = growthMeter{now, count}
	}
}

// hasAllRoutes also implies that the drone has sent its registrations, because settlingTime exceeds ringSettlingTime.
func (d *droneRole) hasAllRoutes(now time.Duration) bool {
	isAhead := func(n *neighbor) bool { return isBehind(d.routeGrowth.count, n.reachableCount) }
	return now-d.routeGrowth.time >= settlingTime && !slices.ContainsFunc(d.neighbors.drones, isAhead)
}
