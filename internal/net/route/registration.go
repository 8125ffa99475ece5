package route

import (
	"math"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
)

// An anchor registers a record when it changes and when its rendezvous drones do, and repeats that at growing intervals. A
// registration passes through the outboxes on its route, and each drone there keeps the record. It needs no answer, because
// a repetition costs as little.
const (
	// Registrations wait until the ring has been unchanged for ringSettlingTime, and at most for maxRegistrationDelay.
	ringSettlingTime, maxRegistrationDelay = 2 * reviewInterval, 2 * time.Second
	// An urgent registration is repeated after minRepeatInterval, which grows by repeatGrowth up to the refresh period.
	minRepeatInterval, repeatGrowth = 4 * time.Second, 4
	// On a shared channel, the first repetition waits for repeatIntervalPerDrone for each drone if that is longer. After the start of a
	// large swarm, all registrations would otherwise be repeated while they are still on their way.
	repeatIntervalPerDrone = 100 * time.Millisecond
	// The refresh period is refreshHopInterval for each hop of each record of the anchor, so that it costs a drone the same in
	// swarms of different sizes. maxRefreshPeriod bounds the time for which lost registrations leave a handheld unreachable.
	refreshHopInterval, minRefreshPeriod, maxRefreshPeriod = 250 * time.Millisecond, 20 * time.Second, time.Minute
	// A registration may take spareHopCount more hops than its route costs, which ends it in a loop.
	spareHopCount, maxHopCount = 8, maxDistance/hopDistance + spareHopCount
)

// registration is the state of a record at its anchor. The zero value is unregistered.
type registration struct {
	replicas   replicas // to which it was sent in its present state
	isHandover bool     // the previous record, which the rendezvous drones may lack, still leads to the handheld
	interval   int32    // in locationTimeUnit, as is repeatTime
	repeatTime int32
}

type registrationKey struct{ handheld, rendezvous mesh.NodeID }

// registrationProgress is what a registration carries from hop to hop.
type registrationProgress struct {
	remainingHopCount int
	isUrgent          bool
}

func (p registrationProgress) appendTo(buffer wire.Buffer) wire.Buffer {
	if p.isUrgent {
		return buffer.Size(2*p.remainingHopCount + 1)
	}
	return buffer.Size(2 * p.remainingHopCount)
}

func readRegistrationProgress(reader *wire.Reader) registrationProgress {
	field := reader.Count(2*maxHopCount + 1)
	return registrationProgress{field / 2, field%2 != 0}
}

// registrar is the state of an anchor's registrations.
type registrar struct {
	anchored []mesh.NodeID // the handhelds whose record names this drone, as of the latest review
	// retracted holds the handhelds that this drone has declared absent and that have another anchor. If this drone was
	// cut off, its absence may have replaced that anchor's older registration.
	retracted        []mesh.NodeID
	sendTime         time.Duration // of the latest review that did not wait for the ring
	hasRequestedCopy bool
}

// publishRecord is called in each review for each record that names this drone.
func (d *directory) publishRecord(id mesh.NodeID, known *record) {
	d.registrar.anchored = append(d.registrar.anchored, id)
	if known.isNews && !known.announced.isQueued {
		d.queueNews(id, known, 0)
	}
}

func (d *directory) startRegistrations(now time.Duration) {
	r := &d.registrar
	if now-d.ring.changeTime < ringSettlingTime && now-r.sendTime < maxRegistrationDelay || d.isStarting(now) {
		return
	}
	meanHopCount := math.Sqrt(float64(len(d.ring.drones))) // to both rendezvous drones, in a swarm that covers an area
	period := min(max(minRefreshPeriod, time.Duration(float64(len(r.anchored))*meanHopCount)*refreshHopInterval), maxRefreshPeriod)
	for _, id := range r.anchored {
		d.advanceRegistration(id, toLocationTime(period), now)
	}
	for _, id := range r.retracted {
		for _, replica := range d.ring.getReplicas(id) {
			d.startRegistration(registrationKey{id, mesh.NodeID(replica)}, true, now)
		}
	}
	r.sendTime, r.retracted = now, nil
}

// advanceRegistration starts the registrations that are due for the record of id. period is in locationTimeUnit.
func (d *directory) advanceRegistration(id mesh.NodeID, period int32, now time.Duration) {
	state, current := &d.getRecord(id).registration, d.ring.getReplicas(id)
	previous, isUrgent := state.replicas, false
	switch {
	case current != previous && d.neighbors.isShared && state.isHandover && len(d.ring.drones) <= d.ring.vicinityCount:
		state.interval = period // the news reaches the rendezvous drones too
	case current != previous && d.neighbors.isShared:
		state.interval, isUrgent = min(toLocationTime(max(minRepeatInterval, time.Duration(len(d.ring.drones))*repeatIntervalPerDrone)), period), !state.isHandover
	case current != previous:
		state.interval, isUrgent = toLocationTime(minRepeatInterval), true
	case toLocationTime(now) >= state.repeatTime:
		// The first repetition replaces a lost urgent registration. A link without frames of its own would delay it for long.
		isUrgent = state.interval == toLocationTime(minRepeatInterval) && !d.neighbors.isShared
		state.interval, previous = min(state.interval*repeatGrowth, period), replicas{}
	default:
		return
	}
	state.replicas, state.isHandover, state.repeatTime = current, false, toLocationTime(now)+state.interval
	for _, replica := range current {
		if !slices.Contains(previous[:], replica) {
			d.startRegistration(registrationKey{id, mesh.NodeID(replica)}, isUrgent, now)
		}
	}
}

func (d *directory) startRegistration(key registrationKey, isUrgent bool, now time.Duration) {
	d.environment.Counters["route_registrations"]++
	d.forwardRegistration(key, registrationProgress{d.routes.getDistance(key.rendezvous)/hopDistance + spareHopCount, isUrgent}, now)
}

// forwardRegistration adds key to the outbox of its next hop, if it has one.
func (d *directory) forwardRegistration(key registrationKey, progress registrationProgress, now time.Duration) {
	if key.rendezvous == d.routes.self || progress.remainingHopCount == 0 || !d.routes.isReachable(key.rendezvous) {
		return
	}
	o := d.scheduleOutbox(d.routes.routes[key.rendezvous].via.id, progress.isUrgent, now)
	o.registrations.Set(key, registrationProgress{progress.remainingHopCount - 1, progress.isUrgent || o.registrations.Get(key).isUrgent})
}

// readRegistrations merges and forwards the registrations that fill the rest of reader. An anchor learns if its absence is outdated.
func (d *directory) readRegistrations(reader *wire.Reader, now time.Duration) {
	var corrections batches
	for reader.More() {
		rendezvous, progress := mesh.NodeID(reader.Count(int(mesh.MaxDroneID))), readRegistrationProgress(reader)
		id, observed := mesh.HandheldID(reader.Count(maxHandheldCount)), readLocation(reader, now)
		if reader.Err() != nil {
			break
		}
		if d.observeLocation(id, observed) && observed.isAbsent {
			d.addRecord(&corrections, observed.getAnchor(), kindRecords, id, now)
		}
		if d.getRecord(id) != nil {
			d.forwardRegistration(registrationKey{id, rendezvous}, progress, now)
		}
	}
	d.sendBatches(corrections, "route_answers")
}

// addRecord adds the record of id to the datagram of kind for drone, unless that is this drone.
func (d *directory) addRecord(all *batches, drone mesh.NodeID, kind byte, id mesh.NodeID, now time.Duration) {
	if drone != d.routes.self {
		payload := all.getPayload(drone, kind)
		*payload = d.appendRecord(*payload, id, now)
	}
}

// completeStart is called while the routes are complete. It releases the news, and asks the two drones that share this drone's records
// as a rendezvous drone for them, once in each run. A restart may be over before any route is withdrawn, so the anchors do not notice it.
func (d *directory) completeStart(now time.Duration) {
	if d.registrar.hasRequestedCopy || len(d.ring.drones) == 1 {
		return
	}
	d.registrar.hasRequestedCopy, d.news.startTime = true, now
	for _, offset := range []int{-1, 1} {
		d.sendDatagram(d.ring.getDrone(d.routes.self, offset), mesh.ClassControl, wire.Buffer{kindCopyRequest}.Bool(true))
	}
}
