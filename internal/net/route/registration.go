package route

import (
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
)

// An anchor registers a record when it changes and when its rendezvous drones do. Registrations are not acknowledged:
// each goes to two drones, and a refresh at a constant cost repairs what both have lost.
const (
	// maxRegistrationCount bounds the datagrams of one review.
	maxRegistrationCount = 24
	// Registrations wait until the ring has been unchanged for ringSettlingTime, and at most for maxRegistrationDelay.
	ringSettlingTime, maxRegistrationDelay = 2 * reviewInterval, 2 * time.Second
	// The refresh spends one hop of one datagram per refreshHopInterval, and passes a record at most once per minRefreshPeriod.
	refreshHopInterval, minRefreshPeriod = 500 * time.Millisecond, 20 * time.Second
)

// registration is the state of a record at its anchor.
type registration struct {
	replicas replicas // to which it was sent in its present state
	// isDeferred is set after a handover, until the next refresh. The former anchor forwards, so the record of
	// a rendezvous drone in the vicinity is left to the news.
	isDeferred bool
}

// registrar is the state of an anchor's registrations.
type registrar struct {
	anchored []mesh.NodeID // the handhelds whose record names this drone, as of the latest review
	// retracted holds the handhelds that this drone has declared absent and that have another anchor. If this drone was
	// cut off, its absence may have replaced that anchor's older registration.
	retracted        []mesh.NodeID
	hasLostNearDrone bool          // which may be a former anchor
	sendTime         time.Duration // of the latest review that did not wait for the ring
	refreshed        mesh.NodeID
	nextRefreshTime  time.Duration
	hasRequestedCopy bool
}

// resetRegistration is called when known, which names this drone, has replaced the different location previous.
func (d *directory) resetRegistration(known *record, previous location) {
	isHandover := !known.isAbsent && d.isUsable(previous) && d.ring.isAmongNearest(previous.getAnchor(), handoverRangeCount)
	known.registration = registration{isDeferred: isHandover}
}

// publishRecord is called in each review for each record that names this drone, in ascending ID order.
func (d *directory) publishRecord(id mesh.NodeID, known *record) {
	d.registrar.anchored = append(d.registrar.anchored, id)
	if known.isNews && !known.announced.isQueued {
		d.queueNews(id, known, 0)
	}
}

func (d *directory) sendRegistrations(now time.Duration) {
	r := &d.registrar
	if now-d.ring.changeTime < ringSettlingTime && now-r.sendTime < maxRegistrationDelay {
		return
	}
	r.sendTime = now
	d.selectRefresh(now)
	var all batches
	for _, id := range r.anchored {
		state, current := &d.getRecord(id).registration, d.ring.getReplicas(id)
		isRelocated := state.replicas != replicas{} && state.replicas != current
		if state.isDeferred && (r.hasLostNearDrone || isRelocated) {
			*state = registration{}
		}
		if state.replicas == current || len(all) >= maxRegistrationCount {
			continue
		}
		for _, replica := range current {
			drone := mesh.NodeID(replica)
			if !slices.Contains(state.replicas[:], replica) && (!state.isDeferred || !d.ring.isInVicinity(drone)) {
				d.addRegistration(&all, drone, id, now)
			}
		}
		state.replicas = current
	}
	for _, id := range r.retracted {
		for _, replica := range d.ring.getReplicas(id) {
			d.addRegistration(&all, mesh.NodeID(replica), id, now)
		}
	}
	r.hasLostNearDrone, r.retracted = false, nil
	d.sendBatches(all, "route_registrations")
}

func (d *directory) addRegistration(all *batches, drone, id mesh.NodeID, now time.Duration) {
	if drone != d.routes.self {
		payload := all.getPayload(drone, kindRegistration)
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
