package route

import (
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
)

// absenceTimeout is how long an anchor must have had neither a link to a handheld nor a newer record to declare it absent.
const absenceTimeout = 3 * time.Second

// maxUnheardCount bounds the handhelds that one beacon names as unheard.
const maxUnheardCount = 8

// appendUnheard names some of d.unheard. Beacons alone keep a link up, so a handheld would not notice that its anchor cannot hear it.
func (d *droneRole) appendUnheard(buffer wire.Buffer) wire.Buffer {
	count, start := min(len(d.unheard), maxUnheardCount), 0
	if len(d.unheard) > count {
		start = d.environment.Random.IntN(len(d.unheard))
	}
	buffer = buffer.Size(count)
	for index := range count {
		buffer = buffer.Node(d.unheard[(start+index)%len(d.unheard)])
	}
	return buffer
}

// locateHandheld enters the neighbor n into the directory. Its anchor is the drone that it prefers most. If that
// is dead, across a partition or not yet chosen, one of the drones that hear n stands in.
func (d *droneRole) locateHandheld(n *neighbor, preferred preferences, now time.Duration) {
	// A handheld that names fewer drones than it may has not ranked its newest links yet, and prefers them all.
	n.isPreferred = slices.Contains(preferred[:], uint16(d.routes.self)) || slices.Contains(preferred[:], 0)
	n.isOneWay = !slices.Contains(preferred[:], uint16(d.routes.self)) && slices.Contains(preferred[:], 0)
	anchor := mesh.NodeID(preferred[0])
	if !d.routes.isReachable(anchor) {
		known := d.directory.getLocation(n.id)
		anchor = d.routes.self
		if known.getAnchor() != anchor && d.directory.isUsable(known) {
			n.isAnchor = false
			return
		}
	}
	motion := &n.motion
	if !motion.Valid {
		motion = d.neighbors.locator.getMotion(now)
	}
	n.isAnchor = anchor == d.routes.self
	previous := d.directory.getLocation(n.id).getAnchor()
	d.directory.observeLocation(n.id, location{time: toLocationTime(now), cell: newCell(motion.Position), anchor: uint16(anchor), epoch: n.epoch, isStandIn: uint16(anchor) != preferred[0], hasPosition: motion.Valid})
	if known := d.directory.getRecord(n.id); known != nil {
		known.preferred = preferred
		// The former anchor forwards only once it knows. On a shared channel the handheld names it; see reportArrival.
		if n.isAnchor && !d.neighbors.isShared && known.getAnchor() != previous && d.routes.isReachable(previous) {
			d.directory.sendRecord(previous, n.id, mesh.ClassControl)
		}
		if n.isAnchor && n.motion.Valid && d.directory.hasMoved(known) {
			d.directory.queueNews(n.id, known, 0)
		}
	}
}

// reviewRecords declares this anchor's lost handhelds absent, and reports the handhelds that are reachable again.
// It also stands in for an anchor that has become unreachable, without waiting for the handheld's next beacon.
func (d *droneRole) reviewRecords(now time.Duration) {
	timeout := toLocationTime(absenceTimeout)
	d.unheard, d.directory.registrar.anchored = d.unheard[:0], d.directory.registrar.anchored[:0]
	for index := range d.directory.records {
		id, known := mesh.HandheldID(index), &d.directory.records[index]
		isUsable := d.directory.isUsable(known.location)
		isUnheard := isUsable && known.getAnchor() == d.routes.self && d.neighbors.getNeighbor(id) == nil
		if isUnheard {
			d.unheard = append(d.unheard, id)
		}
		switch {
		case isUnheard && toLocationTime(now)-known.time >= timeout && now-known.linkDownTime >= absenceTimeout:
			// The mark is dated soon after the last observation here, so that any later one elsewhere overrides it.
			d.directory.observeLocation(id, location{time: known.time + timeout/2, anchor: known.anchor, epoch: known.epoch, isAbsent: true})
			d.environment.Counters["route_absences_declared"]++
		case isUsable && !known.wasUsable:
			for _, observer := range d.reachableObservers {
				observer(id)
			}
		case !isUsable && known.wasUsable && !known.isAbsent:
			if n := d.neighbors.getNeighbor(id); n != nil && n.isPreferred {
				d.locateHandheld(n, known.preferred, now)
			}
		}
		known.wasUsable = isUsable
		if known.getAnchor() == d.routes.self {
			d.directory.publishRecord(id, known)
		} else if known.isNews && d.neighbors.isShared && known.announced.anchor != 0 && !known.announced.isQueued {
			// The news of this change may never come: an anchor list replaces no record, and a change that is undone leaves none.
			d.directory.queueNews(id, known, 0)
		}
	}
}

// findTarget returns the drone toward which the datagram of q travels, the cost from there, and the drones that may deliver it instead.
func (d *droneRole) findTarget(q *query) (target mesh.NodeID, exitCost float64, preferred []uint16) {
	if !q.destination.IsHandheld() {
		return q.destination, 0, nil
	}
	if target, _ = d.directory.findRendezvous(q.destination, q.visitCount); target == 0 {
		target = d.directory.getLocation(q.destination).getAnchor()
	}
	// Each attempt is a detour, so the limit ends the search for a handheld that has vanished.
	known := d.directory.getRecord(q.destination)
	if known != nil && !known.isAbsent && q.detourCount < preferredCount && (target == d.routes.self || d.neighbors.getNeighbor(q.destination) != nil) {
		preferred = known.preferred[:]
	}
	return target, lastHopCost, preferred
}

// AppendAnchored appends the neighboring handhelds whose anchor is this drone, or for whose unreachable anchor it stands in.
func (r *Router) AppendAnchored(handhelds []mesh.Peer) []mesh.Peer {
	for _, up := range r.getHandhelds() {
		if n, isUp := up.Context.(*neighbor); isUp && n.isAnchor {
			handhelds = append(handhelds, up.Peer)
		}
	}
	return r.relayServer.appendAnchored(handhelds)
}
