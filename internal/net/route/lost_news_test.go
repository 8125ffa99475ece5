package route_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/mesh"
)

// measureLongestOutdatedTime runs for 20 s. It returns how long one drone's record differed from one unchanged anchor of a handheld.
func (w *wifiSwarm) measureLongestOutdatedTime(handheldCount int) (longest time.Duration) {
	const interval = 100 * time.Millisecond
	type record struct{ drone, handheld, anchor mesh.NodeID }
	var previous map[record]time.Duration
	for range 200 {
		w.Run(interval)
		current := map[record]time.Duration{}
		for index := range handheldCount {
			links := w.getRouter(handheld(index)).GetDroneLinks()
			for _, id := range w.drones {
				if len(links) > 0 && w.getRouter(id).GetRecordedAnchor(handheld(index)) != links[0].Peer.ID {
					key := record{id, handheld(index), links[0].Peer.ID}
					current[key] = previous[key] + interval
					longest = max(longest, current[key])
				}
			}
		}
		previous = current
	}
	return longest
}

func TestLostDirectoryUpdateIsRepaired(t *testing.T) {
	const side, handheldCount = 4, 24
	for _, seed := range []uint64{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 28} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			var handhelds []geo.Point
			for range handheldCount {
				handhelds = append(handhelds, geo.Point{X: random.Float64(), Y: random.Float64()}.Scale(0.9*(side-1)))
			}
			w := newPopulatedWiFiSwarm(t, newSquare(side, 0.9), handhelds)
			for step := range 6 {
				require.True(t, w.RunUntil(20*time.Second, func() bool { return w.hasTrueRecords(handheldCount) }))
				require.Less(t, w.measureLongestOutdatedTime(handheldCount), 10*time.Second, "step %d: a record names a former anchor", step)
				anchor := w.getRouter(w.drones[0]).GetRecordedAnchor(handheld(random.IntN(handheldCount)))
				sides := map[mesh.NodeID]bool{}
				for _, id := range w.drones {
					sides[id] = random.IntN(2) == 0
				}
				w.setPartition(sides)
				w.Kill(anchor)
				w.Run(time.Duration(random.IntN(10_000)) * time.Millisecond)
				w.setPartition(nil)
				w.restartNodes(anchor)
			}
		})
	}
}
