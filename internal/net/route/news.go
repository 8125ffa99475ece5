package route

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/ordered"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/net/link"
)

// An anchor announces each change to a few neighbors, and each drone that has the anchor in its vicinity passes it on once.
// Nothing repairs a gap: a datagram from a drone that has missed the news meets one that has it, or a rendezvous drone.
const (
	// newsFanout is the number of neighbors that get each change.
	newsFanout = 3
	// newsInterval is the time for which less than a packet of news waits, unless it changes who is reachable and the channel is not shared.
	newsInterval = time.Second
	// newsBudgetShare is the part of a link's control budget that news or a copy may take.
	newsBudgetShare = 0.4
	// maxPositionError is how far a handheld moves before its anchor announces the position.
	maxPositionError = 500
)

// announcement is the state in which a drone last passed a record on.
type announcement struct {
	cell     cell
	anchor   uint16
	isAbsent bool
	isQueued bool
	source   uint16 // while it is queued: the neighbor that has it already, or 0
}

// news is the state of a drone's announcements.
type news struct {
	random              *rand.Rand    // its own, so that the amount of news does not alter the draws of other layers
	queue               []mesh.NodeID // each handheld at most once
	changesReachability bool          // of a handheld in queue
	sendTime            time.Duration
	copies              ordered.Map[copyRequest, int] // the index of the next record
}

// copyRequest is a drone that lacks records, after a start or a partition.
type copyRequest struct {
	drone     mesh.NodeID
	isReplica bool // it gets its records as a rendezvous drone, and not those of this drone's vicinity
}

func (r *record) hasMoved() bool {
	return r.hasPosition && r.cell.getPoint().Distance(r.announced.cell.getPoint()) > maxPositionError
}

func (d *directory) queueNews(id mesh.NodeID, known *record, source mesh.NodeID) {
	known.announced.source = uint16(source)
	previous := location{anchor: known.announced.anchor, isAbsent: known.announced.isAbsent}
	d.news.changesReachability = d.news.changesReachability || known.isAbsent || !d.isUsable(previous)
	if !known.announced.isQueued {
		d.news.queue, known.announced.isQueued = append(d.news.queue, id), true
	}
}

// handleNews is called after the news of id has been merged. Outdated news is answered with the newer record.
func (d *directory) handleNews(id, source mesh.NodeID, isOutdated bool) {
	switch known := d.getRecord(id); {
	case known == nil:
	case isOutdated:
		d.queueNews(id, known, 0)
	case known.isNews || known.hasMoved():
		d.queueNews(id, known, source)
	}
}

// getBudgetBytes returns the bytes of records that one neighbor may get in interval.
func (d *directory) getBudgetBytes(interval time.Duration) int {
	const minBytes = 100
	return max(minBytes, int(d.neighbors.layer.GetControlBytesPerSecond(link.InterfaceMesh)*newsBudgetShare*interval.Seconds()))
}

func (d *directory) sendNews(now time.Duration) {
	const typicalRecordBytes = 12
	n, drones := &d.news, d.neighbors.drones
	if len(n.queue) == 0 || len(drones) == 0 {
		return
	}
	if len(n.queue)*typicalRecordBytes < mesh.PacketPayloadBytes && now-n.sendTime < newsInterval && (!n.changesReachability || d.neighbors.isShared) {
		return
	}
	limit := d.getBudgetBytes(min(now-n.sendTime, newsInterval))
	targets := slices.DeleteFunc(slices.Clone(drones), func(n *neighbor) bool { return n.link.GetBacklog(mesh.ClassControl) > limit })
	n.random.Shuffle(len(targets), func(i, j int) { targets[i], targets[j] = targets[j], targets[i] })
	n.sendTime, n.changesReachability = now, false
	for len(targets) > 0 && len(n.queue) > 0 {
		count := newsFanout
		if len(targets) <= newsFanout+1 { // one of them is usually the source
			count = len(targets)
		}
		d.sendNewsTo(targets[:count], limit, now)
		if targets = targets[count:]; len(targets) < newsFanout {
			break
		}
	}
}

// sendNewsTo sends each of targets the first entries of the queue, up to about limit bytes, except those that came from it.
func (d *directory) sendNewsTo(targets []*neighbor, limit int, now time.Duration) {
	var all batches
	var encoded wire.Buffer
	for n := &d.news; len(n.queue) > 0 && len(encoded) < limit; n.queue = n.queue[1:] {
		known, start := d.getRecord(n.queue[0]), len(encoded)
		source := mesh.NodeID(known.announced.source)
		known.isNews, known.announced = false, announcement{cell: known.cell, anchor: known.anchor, isAbsent: known.isAbsent}
		if !d.ring.isInVicinity(known.getAnchor()) {
			continue
		}
		encoded = d.appendRecord(encoded, n.queue[0], now)
		for _, target := range targets {
			if target.id != source {
				payload := all.getPayload(target.id, kindNews)
				*payload = append(*payload, encoded[start:]...)
			}
		}
	}
	d.sendBatches(all, "route_news")
}

// requestVicinity asks a new neighbor that was unreachable for its records, since each side has missed the other's news.
func (d *directory) requestVicinity(drone mesh.NodeID) {
	d.sendDatagram(drone, mesh.ClassControl, wire.Buffer{kindCopyRequest}.Bool(false))
}

func (d *directory) handleCopyRequest(reader *wire.Reader, origin mesh.NodeID) {
	if request := (copyRequest{origin, reader.Bool()}); reader.Err() == nil {
		d.news.copies.Set(request, 0)
	}
}

// sendCopies sends the next part of each copy. A copy of the vicinity is news, so what it changes spreads on.
func (d *directory) sendCopies(now time.Duration) {
	limit := d.getBudgetBytes(reviewInterval)
	for request, index := range d.news.copies.All() {
		if d.forwarder.GetBacklog(request.drone, mesh.ClassControl) > limit {
			continue
		}
		payload := wire.Buffer{kindNews}
		if request.isReplica {
			payload[0] = kindRecords
		}
		for ; index < len(d.records) && len(payload) < min(limit, mesh.MaxPayloadBytes/2); index++ {
			if id := mesh.HandheldID(index); d.records[index].anchor != 0 && d.isInCopy(request, id) {
				payload = d.appendRecord(payload, id, now)
			}
		}
		d.news.copies.Set(request, index)
		if len(payload) > 1 && !d.sendDatagram(request.drone, mesh.ClassControl, payload) || index == len(d.records) {
			d.news.copies.Delete(request)
		}
	}
}

func (d *directory) isInCopy(request copyRequest, id mesh.NodeID) bool {
	if request.isReplica {
		current := d.ring.getReplicas(id)
		return slices.Contains(current[:], uint16(request.drone))
	}
	return d.ring.isInVicinity(d.getLocation(id).getAnchor())
}
