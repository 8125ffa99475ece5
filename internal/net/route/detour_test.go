package route_test

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/mesh"
)

// The drones of a ring have no short detour: a datagram must go back past drones that know nothing of the blockage.
func TestDatagramTakesALongDetourWithoutALoop(t *testing.T) {
	const droneCount, datagramCount = 20, 10
	var ring []geo.Point
	for index := range droneCount {
		sine, cosine := math.Sincos(2 * math.Pi * float64(index) / droneCount)
		ring = append(ring, geo.Point{X: 1 + cosine, Y: 1 + sine}.Scale(3.5))
	}
	w := newWiFiSwarm(t, ring)
	w.Run(5 * time.Second)
	origin, destination := w.drones[0], w.drones[6]
	for _, near := range w.drones[:4] {
		for _, far := range w.drones[4:8] {
			w.blocked[newDronePair(near, far)] = true
		}
	}
	before := w.GetCounters()
	for index := range datagramCount {
		require.True(t, w.getRouter(origin).Send(destination, testProtocol, mesh.ClassUrgent, fmt.Append(nil, index)))
		w.Run(100 * time.Millisecond)
	}
	require.GreaterOrEqual(t, len(w.received[destination]), datagramCount)
	require.Less(t, w.GetCounters()["route_forwarded"]-before["route_forwarded"], uint64(datagramCount*3*droneCount/2))
}
