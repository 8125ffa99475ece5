package route_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/testbed/knownissue"
)

func TestKnownIssueLostDirectoryUpdateIsNotRepaired(t *testing.T) {
	knownissue.Expect(t, "nothing repairs a gap in the directory's news on Wi-Fi")
	const side, handheldCount = 4, 24
	for seed := range uint64(10) {
		random := rand.New(rand.NewPCG(seed, 0))
		var handhelds []geo.Point
		for range handheldCount {
			handhelds = append(handhelds, geo.Point{X: random.Float64(), Y: random.Float64()}.Scale(0.9*(side-1)))
		}
		w := newPopulatedWiFiSwarm(t, newSquare(side, 0.9), handhelds)
		areRecordsCurrent := func() bool {
			for index := range handheldCount {
				links := w.getRouter(handheld(index)).GetDroneLinks()
				if len(links) == 0 || slices.ContainsFunc(w.drones, func(id mesh.NodeID) bool { return w.getRouter(id).GetRecordedAnchor(handheld(index)) != links[0].Peer.ID }) {
					return false
				}
			}
			return true
		}
		for step := range 6 {
			require.True(t, w.RunUntil(20*time.Second, func() bool { return w.hasUsableRecords(handheldCount) }))
			require.True(t, w.RunUntil(20*time.Second, areRecordsCurrent), "seed %d, step %d: a record names a former anchor after 20 s", seed, step)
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
	}
}
