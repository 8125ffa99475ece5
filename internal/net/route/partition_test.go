package route_test

import (
	"testing"
	"time"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/radio"
)

func TestHandheldBetweenPartitionsReachesBoth(t *testing.T) {
	const westCount = 3
	for _, eastCount := range []int{westCount, 3 * westCount} {
		drones := newLine(westCount + 1 + eastCount)
		between := drones[westCount]
		drones = append(drones[:westCount], drones[westCount+1:]...)
		w := newTestSwarm(t, drones, []geo.Point{between, drones[0], drones[len(drones)-1]})
		for _, other := range w.ListNodes() {
			if other != handheld(0) {
				w.requireDelivery(handheld(0), other, "outward")
				w.requireDelivery(other, handheld(0), "inward")
			}
		}
	}
}

func TestHandheldLeavesAnAnchorThatCannotHearIt(t *testing.T) {
	// The first and the last drone hear handheld 0, and are linked only through the one between them.
	drones := []geo.Point{{}, {X: 0.9, Y: 1.3}, {X: 1.8}}
	w := newTestSwarm(t, drones, []geo.Point{{X: 0.7}, {X: 0.9, Y: 2}})
	anchor := drone(0)
	if !w.getRouter(anchor).IsAnchorOf(handheld(0)) {
		anchor = drone(2)
	}
	w.FilterPacket = func(receiver mesh.NodeID, packet radio.Packet) bool {
		return receiver != anchor || mesh.NodeID(packet.Source) != handheld(0)
	}
	w.Run(4 * time.Second)
	for range 10 {
		w.requireDelivery(handheld(1), handheld(0), "through the other drone")
		w.Run(time.Second)
	}
}
