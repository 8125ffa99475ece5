package route

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
)

// An anchor announces each change to a few neighbors, and each drone that has the anchor in its vicinity passes it on once.
// On a shared channel, a new flood link repeats the recent changes. A datagram from a drone that has still missed one meets a drone
// that has it, or a rendezvous drone.
const (
	// newsFanout is the number of random neighbors that get each change, unless link lists show which ones suffice.
	newsFanout = 3
	// newsInterval is the time for which less than a packet of news waits for those, unless it changes who is reachable.
	newsInterval = time.Second
	// maxStartDelay bounds the time for which a new drone holds its news back until its routes are complete.
	maxStartDelay = 10 * time.Second
	// maxPositionError is how far a handheld moves before its anchor announces the position.
	maxPositionError = 500
)

// announcement is the state in which a drone last passed a record on.
type announcement struct {
	cell     cell
	time     int32 // in locationTimeUnit
	anchor   uint16
	isAbsent bool
	isChange bool // it was not the record's first
	isQueued bool
	source   uint16 // while it is queued: the neighbor that has it already, or 0
}

// news is the state of a drone's announcements.
type news struct {
	random              *rand.Rand    // its own, so that the amount of news does not alter the draws of other layers
	queue               []mesh.NodeID // each handheld at most once
	changesReachability bool          // of a handheld in queue
	sendTime            time.Duration
	// startTime is when the first news may leave on a shared channel, where it would delay the routes and be copied across each new link.
	startTime time.Duration
}

// isNewsDatagram reports whether the datagram of a link has news. A relay's own links carry the same news, so it takes no detour.
func isNewsDatagram(data []byte) bool {
	return len(data) > 1 && mesh.Protocol(data[0]) == protocolDirectory && (data[1] == kindNews || data[1] == kindAnchorLists)
}

// hasMoved is false on a shared channel, where the link lists give the positions of the anchors instead.
func (d *directory) hasMoved(r *record) bool {
	return !d.neighbors.isShared && r.hasPosition && r.cell.getPoint().Distance(r.announced.cell.getPoint()) > maxPositionError
}

// changesReachability reports whether the news of known is more than a handover, after which the former anchor forwards.
func (d *directory) changesReachability(known *record) bool {
	return known.isAbsent || !d.isUsable(location{anchor: known.announced.anchor, isAbsent: known.announced.isAbsent})
}

func (d *directory) queueNews(id mesh.NodeID, known *record, source mesh.NodeID) {
	known.announced.source = uint16(source)
	d.news.changesReachability = d.news.changesReachability || d.changesReachability(known)
	if !known.announced.isQueued {
		d.news.queue, known.announced.isQueued = append(d.news.queue, id), true
	}
}

// handleNews is called after observed, the news of id, has been merged. Outdated news is answered with the newer record.
func (d *directory) handleNews(id, source mesh.NodeID, observed location, received detail, isOutdated bool) {
	known := d.getRecord(id)
	if known == nil {
		return
	}
	if o := d.outboxes.Get(source); o != nil && observed.anchor == known.anchor && observed.isAbsent == known.isAbsent && o.news.Get(id) <= received {
		o.news.Delete(id)
	}
	switch {
	case isOutdated:
		d.queueNews(id, known, 0)
	case known.isNews || d.hasMoved(known):
		d.queueNews(id, known, source)
	}
}

func (d *directory) isStarting(now time.Duration) bool {
	return d.neighbors.isShared && now < d.news.startTime
}

// distributeNews moves the queue to the outboxes.
func (d *directory) distributeNews(now time.Duration) {
	switch {
	case len(d.news.queue) == 0 || len(d.neighbors.drones) == 0 || d.isStarting(now):
	case d.neighbors.isShared:
		d.addNews(slices.DeleteFunc(slices.Collect(d.routes.listAdvertisers), func(n *neighbor) bool { return !n.isFloodLink }), len(d.news.queue), now)
	default:
		d.distributeNewsAtRandom(now)
	}
}

// distributeNewsAtRandom gives each group of newsFanout neighbors as much of the queue as its budget allows.
func (d *directory) distributeNewsAtRandom(now time.Duration) {
	const typicalRecordBytes = 12
	n := &d.news
	if len(n.queue)*typicalRecordBytes < mesh.PacketPayloadBytes && now-n.sendTime < newsInterval && !n.changesReachability {
		return
	}
	limit := d.getBudgetBytes(min(now-n.sendTime, newsInterval))
	targets := slices.DeleteFunc(slices.Clone(d.neighbors.drones), func(n *neighbor) bool {
		o := d.outboxes.Get(n.id)
		return n.link.GetBacklog(mesh.ClassControl) > limit || o != nil && o.news.Len()*typicalRecordBytes > limit
	})
	n.random.Shuffle(len(targets), func(i, j int) { targets[i], targets[j] = targets[j], targets[i] })
	n.sendTime, n.changesReachability = now, false
	for len(targets) > 0 && len(n.queue) > 0 {
		count := newsFanout
		if len(targets) <= newsFanout+1 { // one of them is usually the source
			count = len(targets)
		}
		d.addNews(targets[:count], limit/typicalRecordBytes, now)
		if targets = targets[count:]; len(targets) < newsFanout {
			break
		}
	}
}

// addNews moves up to maxCount entries of the queue to the outboxes of targets, except those that came from there.
func (d *directory) addNews(targets []*neighbor, maxCount int, now time.Duration) {
	for n := &d.news; len(n.queue) > 0 && maxCount > 0; n.queue = n.queue[1:] {
		id, known := n.queue[0], d.getRecord(n.queue[0])
		previous, isUrgent := known.announced, d.changesReachability(known)
		due := detailPosition
		if d.neighbors.isShared && previous.anchor == 0 {
			due = detailAnchor
		} else if d.neighbors.isShared {
			due = detailRecord
		}
		known.isNews, known.announced = false, announcement{cell: known.cell, time: toLocationTime(now), anchor: known.anchor, isAbsent: known.isAbsent, isChange: previous.anchor != 0}
		if !d.ring.isInVicinity(known.getAnchor()) {
			continue
		}
		maxCount--
		for _, target := range targets {
			if target.id != mesh.NodeID(previous.source) {
				d.scheduleOutbox(target.id, isUrgent || !d.neighbors.isShared, now).addNews(id, due)
			}
		}
	}
}

// requestVicinity asks a new neighbor that was unreachable for its records, since each side has missed the other's news.
func (d *directory) requestVicinity(drone mesh.NodeID) {
	d.sendDatagram(drone, mesh.ClassControl, wire.Buffer{kindCopyRequest}.Bool(false))
}

// handleCopyRequest fills the outbox of origin. A copy of the vicinity is news, so what it changes spreads on.
func (d *directory) handleCopyRequest(reader *wire.Reader, origin mesh.NodeID, now time.Duration) {
	isReplica, due := reader.Bool(), detailPosition
	if reader.Err() != nil {
		return
	}
	if d.neighbors.isShared {
		due = detailAnchor
	}
	for index := range d.records {
		id, known := mesh.HandheldID(index), &d.records[index]
		switch current := d.ring.getReplicas(id); {
		case known.anchor == 0:
		case isReplica && slices.Contains(current[:], uint16(origin)):
			d.startRegistration(registrationKey{id, origin}, true, now)
		case !isReplica && known.announced.anchor != 0 && d.ring.isInVicinity(known.getAnchor()): // the others will be announced
			d.scheduleOutbox(origin, true, now).addNews(id, due)
		}
	}
}

// repeatNews gives drone, to which a flood link has begun, the changes of the last recentListAge. The link that it replaces may have
// lost them. They travel in anchor lists, so a drone that has missed one answers with its record, and then gets the news.
func (d *directory) repeatNews(drone mesh.NodeID, now time.Duration) {
	start := toLocationTime(now - recentListAge)
	for index := range d.records {
		if known := &d.records[index]; known.announced.isChange && known.announced.time >= start && d.ring.isInVicinity(known.getAnchor()) {
			d.environment.Counters["route_news_repeated"]++
			d.scheduleOutbox(drone, false, now).addNews(mesh.HandheldID(index), detailAnchor)
		}
	}
}
