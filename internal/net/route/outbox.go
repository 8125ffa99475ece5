package route

import (
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/ordered"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/net/link"
)

// News and registrations travel hop by hop, so the records of all anchors share a datagram and need no envelope. An outbox
// holds only IDs: a record is encoded when it leaves, so a slow link gets the latest state once instead of a queue of outdated ones.
const (
	// recordBudgetShare is the part of a link's control budget that an outbox or a copy may take.
	recordBudgetShare = 0.4
	// maxRecordDelay is how long a record that is not urgent waits for a frame that leaves anyway. On a shared channel an update
	// leaves within that time.
	maxRecordDelay = refreshInterval + reviewInterval
	// One datagram has anchor lists of up to maxListedCount handhelds, each of which takes about listedRecordBytes.
	maxListedCount, listedRecordBytes = 2048, 2
)

// detail is how much of a record its news has.
type detail uint8

const (
	detailAnchor detail = iota // in an anchor list
	detailRecord               // all but the position, unless the handheld is absent
	detailPosition
)

// outbox holds the records that are due at one neighboring drone.
type outbox struct {
	news          ordered.Map[mesh.NodeID, detail]
	registrations ordered.Map[registrationKey, registrationProgress]
	dueTime       time.Duration // mesh.Never if it is empty
	sendTime      time.Duration
}

func (o *outbox) countRecords() int { return o.news.Len() + o.registrations.Len() }

func (o *outbox) addNews(id mesh.NodeID, due detail) { o.news.Set(id, max(due, o.news.Get(id))) }

// scheduleOutbox returns the outbox of drone, to which the caller adds a record.
func (d *directory) scheduleOutbox(drone mesh.NodeID, isUrgent bool, now time.Duration) *outbox {
	o := d.outboxes.Get(drone)
	if o == nil {
		o = &outbox{dueTime: mesh.Never, sendTime: now - maxRecordDelay}
		d.outboxes.Set(drone, o)
	}
	if o.dueTime = min(o.dueTime, now+maxRecordDelay); isUrgent {
		o.dueTime = now
	}
	d.serveTime = min(d.serveTime, now)
	return o
}

// getBudgetBytes returns the bytes of records that one neighbor may get in interval.
func (d *directory) getBudgetBytes(interval time.Duration) int {
	const minBytes = 100
	return max(minBytes, int(d.neighbors.layer.GetControlBytesPerSecond(link.InterfaceMesh)*recordBudgetShare*interval.Seconds()))
}

// serveOutboxes runs in each tick, after the updates, whose frames the records share.
func (d *directory) serveOutboxes(now time.Duration) {
	if now < d.serveTime {
		return
	}
	d.serveTime = mesh.Never
	for drone, o := range d.outboxes.All() {
		age := now - o.sendTime
		if o.countRecords() == 0 {
			if o.dueTime = mesh.Never; age >= maxRecordDelay {
				d.outboxes.Delete(drone)
			} else {
				d.serveTime = min(d.serveTime, o.sendTime+maxRecordDelay)
			}
			continue
		}
		if d.serveTime = min(d.serveTime, o.dueTime); d.neighbors.isShared { // any tick may have a frame to share
			d.serveTime = now
		}
		switch n := d.neighbors.getNeighbor(drone); {
		case n != nil && n.isSelected:
			if d.isOutboxDue(o, n, now) {
				d.sendOutbox(n, o, d.getBudgetBytes(min(age, maxRecordDelay)), now)
			}
		case d.routes.getHeld(drone) == nil: // otherwise it waits for the end of the blockage
			d.rerouteOutbox(drone, o, now)
		}
	}
}

func (d *directory) isOutboxDue(o *outbox, n *neighbor, now time.Duration) bool {
	isDue, backlogBytes := now >= o.dueTime, n.link.GetBacklog(mesh.ClassControl)
	if d.neighbors.isShared {
		hasFrame := backlogBytes > 0 || n.link.GetBacklog(mesh.ClassMessage) > 0
		isDue = (isDue || hasFrame) && now-o.sendTime >= changeInterval && !n.link.HasUnacknowledged(mesh.ClassControl, now-2*maxUpdateDelay)
	}
	return isDue && backlogBytes <= d.getBudgetBytes(newsInterval)
}

// rerouteOutbox gives the records for drone, to which this one has no link any more, to the next hops of their routes.
// A drone whose route is not yet recomputed, or not yet known, keeps them for one reviewInterval.
func (d *directory) rerouteOutbox(drone mesh.NodeID, o *outbox, now time.Duration) {
	if now < o.dueTime+reviewInterval {
		return
	}
	d.outboxes.Delete(drone)
	for key, progress := range o.registrations.All() {
		d.forwardRegistration(key, progress, now)
	}
	if !d.routes.isReachable(drone) {
		return
	}
	for id, due := range o.news.All() {
		d.scheduleOutbox(d.routes.routes[drone].via.id, false, now).addNews(id, due)
	}
}

// sendOutbox sends n about limit bytes of o. Registrations go first, because delivery depends on them.
func (d *directory) sendOutbox(n *neighbor, o *outbox, limit int, now time.Duration) {
	var all batches
	var listed []mesh.NodeID
	drone := n.id
	for key, progress := range o.registrations.All() {
		if limit <= 0 {
			break
		}
		o.registrations.Delete(key)
		payload := all.getPayload(drone, kindRegistrations)
		start := len(*payload)
		*payload = d.appendRecord(progress.appendTo(payload.Node(key.rendezvous)), key.handheld, now)
		limit -= len(*payload) - start
	}
	for id, due := range o.news.All() {
		if limit <= 0 || len(listed) == maxListedCount {
			break
		}
		o.news.Delete(id)
		announced := d.getLocation(id)
		if due == detailAnchor && !announced.isAbsent {
			listed, limit = append(listed, id), limit-listedRecordBytes
			continue
		}
		payload := all.getPayload(drone, kindNews)
		announced.hasPosition = announced.hasPosition && (due == detailPosition || announced.isAbsent)
		start := len(*payload)
		*payload = appendLocation(payload.Size(id.Index()), announced, now)
		limit -= len(*payload) - start
	}
	if o.sendTime, o.dueTime = now, now+reviewInterval; o.countRecords() == 0 {
		o.dueTime = mesh.Never
	}
	if len(listed) > 0 {
		all = append(all, batch{drone, d.appendAnchorLists(wire.Buffer{kindAnchorLists}, listed)})
	}
	for _, current := range all { // never by a relay, whose links carry the same news
		d.environment.Counters["route_record_datagrams"]++
		d.environment.Counters["route_directory_bytes"] += uint64(len(current.payload))
		d.forwarder.enqueueDatagram(n, mesh.ClassControl, []byte{byte(protocolDirectory)}, current.payload, false)
	}
}
