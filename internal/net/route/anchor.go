package route

import (
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

const (
	// absenceTimeout is the time after a break at which a handheld that nobody hears is declared absent.
	absenceTimeout = 2500 * time.Millisecond
	// adoptionAge is the age from which a drone replaces the anchor of a handheld whose home is unreachable.
	adoptionAge = 3 * time.Second
)

// lostHandheld is a handheld that its anchor must declare absent if nobody else hears it.
type lostHandheld struct {
	id       mesh.NodeID
	deadline time.Duration
}

// isServed reports whether this drone advertises its link to the handheld n and passes floods on to it.
func (n *neighbor) isServed() bool { return n.isPreferred || n.isAnchor }

// locateHandheld enters the neighbor n into the directory. Its anchor is its home. If that is dead, across a
// partition or not yet chosen, one of the drones that hear n stands in.
func (d *droneRole) locateHandheld(n *neighbor, now time.Duration) {
	self, anchor := d.routes.self, n.home
	if !d.routes.isReachable(anchor) {
		known, _ := d.directory.getLocation(n.id)
		if known.getAnchor() != self && d.directory.isUsable(known) && (known.getAge(now) < adoptionAge || d.isListedBy(known.getAnchor(), n.id)) {
			n.isAnchor = false
			return
		}
		anchor = self
	}
	motion := &n.motion
	if !motion.Valid {
		motion = d.neighbors.locator.getMotion(now)
	}
	n.isAnchor = anchor == self
	d.directory.observeLocation(n.id, location{time: toLocationTime(now), cell: newCell(motion.Position), anchor: uint16(anchor), hasPosition: motion.Valid}, 0)
}

func (d *droneRole) isListedBy(drone, handheld mesh.NodeID) (isListed bool) {
	if n := d.neighbors.getNeighbor(drone); n != nil {
		_, isListed = n.findHandheldEdge(handheld)
	}
	return isListed
}

// adoptHandhelds replaces the anchors that have become unreachable, without waiting for the handhelds' beacons.
func (d *droneRole) adoptHandhelds(now time.Duration) {
	for _, up := range d.neighbors.getHandhelds(0) {
		if n := up.Context.(*neighbor); n.isPreferred && !d.isReachable(n.id) {
			d.locateHandheld(n, now)
		}
	}
}

// findReconnectedHandhelds reports the handhelds of the anchors that are reachable again.
func (d *droneRole) findReconnectedHandhelds() {
	routes := d.routes.routes
	isRegained := func(r route) bool { return r.wasLost && r.via != nil }
	if !slices.ContainsFunc(routes, isRegained) {
		return
	}
	for index, known := range d.directory.records {
		if int(known.anchor) < len(routes) && isRegained(routes[known.anchor]) && !known.isAbsent {
			d.directory.reportReturn(mesh.HandheldID(index))
		}
	}
	for id := range routes {
		routes[id].wasLost = routes[id].wasLost && routes[id].via == nil
	}
}

func (d *droneRole) scheduleAbsenceCheck(id mesh.NodeID) {
	d.lostHandhelds = slices.DeleteFunc(d.lostHandhelds, func(lost lostHandheld) bool { return lost.id == id })
	d.lostHandhelds = append(d.lostHandhelds, lostHandheld{id, d.environment.Clock.Now() + absenceTimeout})
}

// detectAbsence marks the lost handhelds that no drone nearby has heard since.
func (d *droneRole) detectAbsence(now time.Duration) {
	for len(d.lostHandhelds) > 0 && d.lostHandhelds[0].deadline <= now {
		id := d.lostHandhelds[0].id
		d.lostHandhelds = d.lostHandhelds[1:]
		last, _ := d.directory.getLocation(id)
		if last.getAnchor() != d.routes.self || d.neighbors.getNeighbor(id) != nil {
			continue
		}
		// Neighbors may go on listing the handheld until their own links to it time out.
		if last.getAge(now) < absenceTimeout || slices.ContainsFunc(d.neighbors.drones, func(n *neighbor) bool { return d.isListedBy(n.id, id) }) {
			d.scheduleAbsenceCheck(id)
			continue
		}
		// The mark is dated just after the last observation here, so that any later one elsewhere overrides it.
		last.time, last.isAbsent = last.time+toLocationTime(absenceTimeout/2), true
		d.directory.observeLocation(id, last, 0)
		d.environment.Counters["route_absences_declared"]++
	}
}
