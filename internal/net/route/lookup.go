package route

import (
	"cmp"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/ordered"
	"github.com/vuhara/swarmnet/internal/base/wire"
)

// A drone that needs a handheld of which it has no usable record asks the rendezvous drones. If they have none either, it
// becomes a watcher there, and is told once when they get one. Datagrams never wait for a lookup.
const (
	// The first lookup waits minLookupInterval, in which a reply of the handheld usually brings its record.
	minLookupInterval, maxLookupInterval = 500 * time.Millisecond, 30 * time.Second
	// sharedReplyTime exceeds most round trips to a handheld on a shared channel.
	sharedReplyTime = 4 * time.Second
	// lookupLifetime is how long lookups continue after the last need. It exceeds the retry intervals of the upper layers.
	lookupLifetime = 2 * time.Minute
	// A drone sends maxLookupCount datagrams in one review.
	maxLookupCount = 16
	// A check is a lookup that will probably bring nothing new, because both drones have answered, because news covers the
	// anchor, or because no datagram for an unknown handheld has failed.
	// A drone sends one per checkInterval after a burst of checkBurst, so neither a partition nor late replies multiply them.
	checkInterval, checkBurst = 2 * time.Second, 8
	// A drone tells one origin per noticeInterval of an unreachable handheld, after a burst of noticeBurst.
	noticeInterval, noticeBurst = 100 * time.Millisecond, 20
	// maxWatchedCount bounds a drone's lookups, and the handhelds that are watched at it. maxWatcherCount bounds the watchers of one.
	maxWatchedCount, maxWatcherCount = 4096, 256
)

// lookup is a handheld that this drone needs and cannot reach.
type lookup struct {
	replicas           replicas // that were asked
	hasFailed          bool     // a datagram has found no usable record
	hasAnswered        [replicaCount]bool
	needTime, sendTime time.Duration
	interval           time.Duration
}

// isConfirmed reports whether both rendezvous drones have answered, and will report the handheld's return. l may be nil.
func (l *lookup) isConfirmed() bool { return l != nil && !slices.Contains(l.hasAnswered[:], false) }

// lookups holds both sides of the lookups.
type lookups struct {
	open                        ordered.Map[mesh.NodeID, *lookup]
	watchers                    ordered.Map[mesh.NodeID, []mesh.NodeID] // drones, by handheld
	checkLimiter, noticeLimiter *rate.Limiter
	prefersFailed               bool // in the latest selectCheck
}

// locate returns the location of id, and starts or prolongs a lookup unless that is usable. mayBeReachable is false only on
// evidence: the record, or the answers that there is none.
func (d *directory) locate(id mesh.NodeID) (known location, mayBeReachable bool) {
	known = d.getLocation(id)
	if isUsable := d.isUsable(known); isUsable || !d.canHaveRecord(id) {
		return known, isUsable
	}
	now, open := d.environment.Clock.Now(), &d.lookups.open
	current := open.Get(id)
	if current == nil {
		current = &lookup{sendTime: now, interval: minLookupInterval}
		open.Set(id, current)
		open.Trim(maxWatchedCount, nil)
	}
	current.needTime = now
	return known, known.anchor == 0 && !current.isConfirmed()
}

// recordFailure starts a lookup for a handheld that a datagram has not reached.
func (d *directory) recordFailure(id mesh.NodeID) {
	d.locate(id)
	if current := d.lookups.open.Get(id); current != nil {
		current.hasFailed = true
	}
}

func (d *directory) sendLookups(now time.Duration) {
	var all batches
	var checks []mesh.NodeID
	open := &d.lookups.open
	for id, current := range open.All() {
		known, isRelocated := d.getLocation(id), current.replicas != (replicas{}) && current.replicas != d.ring.getReplicas(id)
		switch {
		case d.isUsable(known) || now-current.needTime > lookupLifetime:
			open.Delete(id)
		case now-current.sendTime < minLookupInterval || !isRelocated && now-current.sendTime < current.interval:
		case known.anchor == 0 && !current.hasFailed && current.needTime-current.sendTime < d.getReplyTime():
			if now-current.needTime > maxLookupInterval && current.replicas == (replicas{}) {
				open.Delete(id)
			}
		case current.isConfirmed() && !isRelocated || known.anchor == 0 && !current.hasFailed || known.anchor != 0 && d.ring.isInVicinity(known.getAnchor()):
			checks = append(checks, id)
		case len(all) < maxLookupCount:
			d.addLookup(&all, id, now)
		}
	}
	for len(checks) > 0 && takeToken(d.lookups.checkLimiter, now) {
		id := d.lookups.selectCheck(checks)
		d.addLookup(&all, id, now)
		checks = slices.DeleteFunc(checks, func(other mesh.NodeID) bool { return other == id })
	}
	d.sendBatches(all, "route_lookups")
}

// selectCheck returns the longest waiting of checks. It prefers first lookups and those of failed datagrams in turn, so that neither starves.
func (l *lookups) selectCheck(checks []mesh.NodeID) mesh.NodeID {
	l.prefersFailed = !l.prefersFailed
	getRank := func(current *lookup) int {
		if l.prefersFailed && current.hasFailed || !l.prefersFailed && current.interval == minLookupInterval {
			return 0
		}
		return 1
	}
	return slices.MinFunc(checks, func(a, b mesh.NodeID) int {
		x, y := l.open.Get(a), l.open.Get(b)
		return cmp.Or(cmp.Compare(getRank(x), getRank(y)), cmp.Compare(x.sendTime, y.sendTime))
	})
}

// getReplyTime returns for how long a handheld that is only unknown must be needed before a lookup. A need usually ends with its reply,
// which a congestion delays. Its lookups and their answers would then take as many hops as the messages.
func (d *directory) getReplyTime() time.Duration {
	if d.neighbors.isShared {
		return sharedReplyTime + d.environment.Deferral
	}
	return 0
}

func (d *directory) addLookup(all *batches, id mesh.NodeID, now time.Duration) {
	current, asked := d.lookups.open.Get(id), d.ring.getReplicas(id)
	if asked != current.replicas {
		current.replicas, current.hasAnswered, current.interval = asked, [replicaCount]bool{}, minLookupInterval
	}
	current.sendTime, current.interval = now, min(4*current.interval, maxLookupInterval)
	for index, replica := range asked {
		if drone := mesh.NodeID(replica); drone == d.routes.self {
			current.hasAnswered[index] = true
		} else {
			payload := all.getPayload(drone, kindLookup)
			*payload = payload.Size(id.Index())
		}
	}
}

func (d *directory) recordAnswer(id, origin mesh.NodeID) {
	if current := d.lookups.open.Get(id); current != nil {
		if index := slices.Index(current.replicas[:], uint16(origin)); index >= 0 {
			current.hasAnswered[index] = true
		}
	}
}

func (d *directory) handleLookup(reader *wire.Reader, origin mesh.NodeID, now time.Duration) {
	var answers batches
	watchers := &d.lookups.watchers
	for reader.More() {
		id := mesh.HandheldID(reader.Count(maxHandheldCount))
		if reader.Err() != nil || !d.canHaveRecord(id) {
			continue
		}
		d.addRecord(&answers, origin, kindRecords, id, now)
		if drones := watchers.Get(id); !d.isUsable(d.getLocation(id)) && !slices.Contains(drones, origin) {
			watchers.Set(id, append(drones[max(0, len(drones)+1-maxWatcherCount):], origin))
			watchers.Trim(maxWatchedCount, nil)
		}
	}
	d.sendBatches(answers, "route_answers")
}

func (d *directory) notifyWatchers(now time.Duration) {
	var all batches
	for id, drones := range d.lookups.watchers.All() {
		if len(all) >= maxWatcherCount || !d.isUsable(d.getLocation(id)) {
			continue
		}
		d.lookups.watchers.Delete(id)
		for _, drone := range drones {
			d.addRecord(&all, drone, kindRecords, id, now)
		}
	}
	d.sendBatches(all, "route_return_notices")
}

// exchangeLocations leaves the newer location of each end in both e and the directory, and advances e's visits to the rendezvous drones.
func (d *directory) exchangeLocations(e *envelope) {
	d.observeLocation(e.origin.ID, e.originLocation)
	d.observeLocation(e.destination, e.destinationLocation)
	previous, previousCount := e.destinationLocation, e.visitCount
	e.originLocation, e.destinationLocation = d.getLocation(e.origin.ID), d.getLocation(e.destination)
	if e.destination.IsHandheld() && !d.isUsable(e.destinationLocation) {
		var rendezvous mesh.NodeID
		if rendezvous, e.visitCount = d.findRendezvous(e.destination, e.visitCount); rendezvous != 0 {
			d.environment.Counters["route_rendezvous_hops"]++
		}
		switch isExhausted := e.visitCount == replicaCount && previousCount < replicaCount; {
		case len(e.trace) == 0 && (e.destinationLocation.anchor != 0 || e.visitCount == replicaCount):
			d.recordFailure(e.destination)
		case isExhausted || d.isUsable(previous):
			d.reportUnreachable(e)
		}
	}
	if e.destinationLocation.anchor != previous.anchor || e.visitCount != previousCount {
		e.trace = e.trace[:0] // the way back may now be the best
	}
}

// reportUnreachable tells the first drone of e's path, whose record is missing or outdated, that the destination needs a lookup.
func (d *directory) reportUnreachable(e *envelope) {
	drone := e.getFirstDrone()
	if drone == d.routes.self {
		d.recordFailure(e.destination)
	} else if drone != 0 && takeToken(d.lookups.noticeLimiter, d.environment.Clock.Now()) {
		d.environment.Counters["route_unreachable_notices"]++
		d.sendDatagram(drone, mesh.ClassControl, d.appendRecord(wire.Buffer{kindUnreachable}, e.destination, d.environment.Clock.Now()))
	}
}

// findRendezvous returns the rendezvous drone to which a datagram for id goes after it has visited visitCount of them, and
// that count with this drone. It returns 0 if the datagram needs none, or if none can know better.
func (d *directory) findRendezvous(id mesh.NodeID, visitCount int) (mesh.NodeID, int) {
	anchor := d.getLocation(id).getAnchor()
	if anchor != 0 && (d.routes.isReachable(anchor) || d.ring.isInVicinity(anchor) || id.IsCamera()) {
		return 0, visitCount
	}
	if d.lookups.open.Get(id).isConfirmed() {
		return 0, replicaCount
	}
	for ; visitCount < replicaCount; visitCount++ {
		if drone := d.ring.getDrone(id, visitCount); drone != d.routes.self && d.routes.isReachable(drone) {
			return drone, visitCount
		}
	}
	return 0, visitCount
}
