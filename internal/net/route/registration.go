package route

import (
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/net/link"
)

// An anchor registers a record when it changes and when its rendezvous drones do, until the first of them has answered with
// the same record. A refresh at a constant cost repairs the second one, and what both lose afterwards.
const (
	// maxRegistrationCount bounds the datagrams of one review.
	maxRegistrationCount = 24
	// On a shared channel each hop of a registration costs hopBytes of one link's control budget, which falls as the channel fills.
	// Routes change on an overloaded channel, and the registrations for that would otherwise sustain the overload.
	hopBytes = 400
	// Registrations wait until the ring has been unchanged for ringSettlingTime, and at most for maxRegistrationDelay.
	ringSettlingTime, maxRegistrationDelay = 2 * reviewInterval, 2 * time.Second
	// An unanswered registration is repeated after minRegistrationTimeout, which doubles three times.
	minRegistrationTimeout = 4 * time.Second
	// The refresh spends one hop of one registration per refreshHopInterval, and passes a record at most once per minRefreshPeriod.
	refreshHopInterval, minRefreshPeriod = time.Second, 20 * time.Second
)

// registration is the state of a record at its anchor. The zero value is unregistered.
type registration struct {
	replicas   replicas // to which it was sent in its present state
	isAnswered bool     // by the first of replicas
	sendCount  uint8
	retryTime  int32 // in locationTimeUnit
}

// registrar is the state of an anchor's registrations.
type registrar struct {
	anchored []mesh.NodeID // the handhelds whose record names this drone, as of the latest review
	// retracted holds the handhelds that this drone has declared absent and that have another anchor. If this drone was
	// cut off, its absence may have replaced that anchor's older registration.
	retracted        []mesh.NodeID
	sendTime         time.Duration // of the latest review that did not wait for the ring
	hopCredit        float64
	cursor           int // in anchored
	refreshed        mesh.NodeID
	nextRefreshTime  time.Duration
	hasRequestedCopy bool
}

// publishRecord is called in each review for each record that names this drone, in ascending ID order.
func (d *directory) publishRecord(id mesh.NodeID, known *record) {
	d.registrar.anchored = append(d.registrar.anchored, id)
	if known.isNews && !known.announced.isQueued {
		d.queueNews(id, known, 0)
	}
}

// confirmRegistration takes the record that the drone origin has sent to the anchor of r.
func (r *record) confirmRegistration(origin mesh.NodeID, observed location) {
	if uint16(origin) == r.registration.replicas[0] && observed.anchor == r.anchor && observed.isAbsent == r.isAbsent {
		r.registration.isAnswered = true
	}
}

func (d *directory) sendRegistrations(now time.Duration) {
	r := &d.registrar
	if now-d.ring.changeTime < ringSettlingTime && now-r.sendTime < maxRegistrationDelay {
		return
	}
	hopsPerSecond := d.neighbors.layer.GetControlBytesPerSecond(link.InterfaceMesh) / hopBytes
	r.sendTime, r.hopCredit = now, min(r.hopCredit+hopsPerSecond*(now-r.sendTime).Seconds(), hopsPerSecond)
	d.selectRefresh(now)
	var all batches
	for range r.anchored { // in turn, so that a small budget excludes no record
		if len(all) >= maxRegistrationCount || d.neighbors.isShared && r.hopCredit <= 0 {
			break
		}
		r.cursor = (r.cursor + 1) % len(r.anchored)
		count := len(all)
		d.advanceRegistration(&all, r.anchored[r.cursor], now)
		for _, added := range all[count:] {
			r.hopCredit -= d.ring.estimateHopCount(added.drone)
		}
	}
	for _, id := range r.retracted {
		for _, replica := range d.ring.getReplicas(id) {
			d.addRecord(&all, mesh.NodeID(replica), kindRecords, id, now)
		}
	}
	r.retracted = nil
	d.sendBatches(all, "route_registrations")
}

// advanceRegistration adds the datagrams that are due for the record of id.
func (d *directory) advanceRegistration(all *batches, id mesh.NodeID, now time.Duration) {
	state, current := &d.getRecord(id).registration, d.ring.getReplicas(id)
	previous, isOverdue := state.replicas, !state.isAnswered && toLocationTime(now) >= state.retryTime
	if current[0] != previous[0] {
		*state = registration{isAnswered: mesh.NodeID(current[0]) == d.routes.self}
	}
	if current[0] != previous[0] || isOverdue {
		const maxDoublingCount = 3
		d.addRecord(all, mesh.NodeID(current[0]), kindRegistration, id, now)
		state.retryTime = toLocationTime(now + minRegistrationTimeout<<state.sendCount)
		state.sendCount = min(state.sendCount+1, maxDoublingCount)
	}
	if isOverdue || !slices.Contains(previous[:], current[1]) {
		d.addRecord(all, mesh.NodeID(current[1]), kindRecords, id, now)
	}
	state.replicas = current
}

// addRecord adds the record of id to the datagram of kind for drone, unless that is this drone.
func (d *directory) addRecord(all *batches, drone mesh.NodeID, kind byte, id mesh.NodeID, now time.Duration) {
	if drone != d.routes.self {
		payload := all.getPayload(drone, kind)
		*payload = d.appendRecord(*payload, id, now)
	}
}

// selectRefresh marks the next record as unregistered, if that is due.
func (d *directory) selectRefresh(now time.Duration) {
	r := &d.registrar
	if now < r.nextRefreshTime || len(r.anchored) == 0 {
		return
	}
	index, _ := slices.BinarySearch(r.anchored, r.refreshed+1)
	r.refreshed = r.anchored[index%len(r.anchored)]
	d.getRecord(r.refreshed).registration = registration{}
	hopCount := 0.0
	for _, replica := range d.ring.getReplicas(r.refreshed) {
		hopCount += d.ring.estimateHopCount(mesh.NodeID(replica))
	}
	r.nextRefreshTime = now + max(time.Duration(hopCount*float64(refreshHopInterval)), minRefreshPeriod/time.Duration(len(r.anchored)))
}

// requestReplicas asks the two drones that share this drone's records as a rendezvous drone for them, once in each run.
// A restart may be over before any route is withdrawn, so the anchors do not notice it.
func (d *directory) requestReplicas() {
	if d.registrar.hasRequestedCopy || len(d.ring.drones) == 1 {
		return
	}
	d.registrar.hasRequestedCopy = true
	for _, offset := range []int{-1, 1} {
		d.sendDatagram(d.ring.getDrone(d.routes.self, offset), mesh.ClassControl, wire.Buffer{kindCopyRequest}.Bool(true))
	}
}
