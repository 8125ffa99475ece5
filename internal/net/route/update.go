package route

import (
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
)

// On a shared channel a broadcast byte takes 30 times the airtime of a unicast byte. Routes therefore travel in updates:
// reliable datagrams on the selected links, which share the frames of other traffic. An update is kindUpdate, flags and,
// unless it ends the selection, the same tables as a beacon has on other links.
const (
	flagWanted       = 1 << iota // the sender wants the link
	flagWholeTable               // the update has all routes
	flagTableRequest             // the sender lacks the receiver's whole table
)

const (
	// refreshInterval is the period of a drone's updates without a change. They advance its sequence number, and test idle links.
	refreshInterval = 2 * time.Second
	// changeInterval is the least time between two updates on one link. A wave of changes through the whole swarm must fit on the channel.
	changeInterval = 300 * time.Millisecond
	// maxUpdateDelay is how long an update may be unacknowledged before the next one waits for it.
	maxUpdateDelay = 700 * time.Millisecond
	// A refresh has refreshRouteCount routes in rotation, whatever the size of the swarm, and those within nearDistance,
	// on which the selection of links depends.
	refreshRouteCount, nearDistance = 160, 6 * hopDistance
)

// linkSelection is the state of the exchange of updates with one neighboring drone.
type linkSelection struct {
	isSelected        bool
	isRequested       bool // by the neighbor
	hasTable          bool // its whole table has arrived since the link was last selected or resumed
	hasSignalDistance bool // linkDistance follows from the signal

	// The content of the next update to it, which is sent no earlier than updateTime.
	isUpdateDue, isTableDue bool
	isRouteDue              []bool // by drone ID
	updateTime              time.Duration
}

// selectLinks applies the wishes of both ends to each link.
func (d *droneRole) selectLinks(now time.Duration) {
	for _, n := range d.neighbors.linkedDrones {
		d.selectLink(n, now)
	}
}

func (d *droneRole) selectLink(n *neighbor, now time.Duration) {
	switch isSelected := n.isRequested || d.topology.isWanted(n); {
	case isSelected && !n.isSelected:
		n.linkSelection = linkSelection{isRequested: n.isRequested, isUpdateDue: true, isTableDue: true, updateTime: now}
		d.neighbors.setSelected(n, true)
		d.topology.updateLinkDistance(n, now)
		d.environment.Counters["route_links_selected"]++
	case !isSelected && n.isSelected:
		d.neighbors.setSelected(n, false)
		n.metrics = nil
		d.routes.recomputeRoutesVia(n)
		d.sendRelease(n)
	}
}

// sendRelease sends the update that ends the selection of the link to n.
func (d *droneRole) sendRelease(n *neighbor) {
	d.neighbors.layer.Send(n.link, mesh.ClassControl, []byte{kindUpdate, 0}, nil)
}

// sendUpdates sends the updates that are due. An update waits for a delayed one, and has the routes
// as they are when it is sent, so a slow channel gets fewer updates instead of a queue of outdated ones.
func (d *droneRole) sendUpdates(now time.Duration) {
	if now >= d.refreshTime {
		// The jitter desynchronizes the drones.
		d.refreshTime = now + time.Duration(float64(refreshInterval)*(0.75+d.environment.Random.Float64()/2))
		for _, n := range d.neighbors.drones {
			d.topology.updateLinkDistance(n, now)
			n.isUpdateDue = true
		}
		d.routes.queueRefresh()
	}
	d.routes.queueChanges()
	for _, n := range d.neighbors.drones {
		if n.isUpdateDue && now >= n.updateTime && n.link.GetBacklog(mesh.ClassControl) == 0 && !n.link.HasUnacknowledged(mesh.ClassControl, now-maxUpdateDelay) {
			d.sendUpdate(n, now)
		}
	}
}

func (d *droneRole) sendUpdate(n *neighbor, now time.Duration) {
	var flags byte
	if d.topology.isWanted(n) {
		flags |= flagWanted
	}
	if n.isTableDue {
		flags |= flagWholeTable
	}
	if !n.hasTable {
		flags |= flagTableRequest
	}
	w := routeWriter{buffer: d.updateBuffer[:0].Byte(kindUpdate).Byte(flags).Byte(d.routes.sequence)}
	for id := range d.routes.routes {
		if r := &d.routes.routes[id]; r.isKnown && (n.isTableDue || id < len(n.isRouteDue) && n.isRouteDue[id]) {
			w.appendRoute(mesh.NodeID(id), r)
		}
	}
	d.updateBuffer, n.updateTime = w.buffer.Size(0), now+changeInterval
	if d.neighbors.layer.Send(n.link, mesh.ClassControl, d.updateBuffer, nil) {
		n.isUpdateDue, n.isTableDue = false, false
		clear(n.isRouteDue)
		d.environment.Counters["route_updates"]++
	}
}

func (d *droneRole) handleUpdate(n *neighbor, data []byte) {
	reader, now := wire.NewReader(data), d.environment.Clock.Now()
	flags := reader.Byte()
	if reader.Err() != nil || !n.id.IsDrone() {
		d.environment.Counters["route_malformed"]++
		return
	}
	wasSelected := n.isSelected
	n.isRequested = flags&flagWanted != 0
	d.selectLink(n, now)
	switch {
	case !reader.More():
	case n.isSelected:
		n.hasTable = n.hasTable || flags&flagWholeTable != 0
		// A request that comes with the neighbor's own first table has probably crossed this drone's.
		if flags&flagTableRequest != 0 {
			n.isUpdateDue, n.isTableDue = n.isUpdateDue || flags&flagWholeTable == 0, true
		}
		d.readTables(reader, n, now)
	case !wasSelected: // the update that ended the selection was lost
		d.sendRelease(n)
	}
	if reader.Err() != nil {
		d.environment.Counters["route_malformed"]++
	}
}

// queueRoute makes the route to the drone id part of the next update to each neighbor.
func (t *routeTable) queueRoute(id mesh.NodeID) {
	t.routes[id].advertised = t.routes[id].distance
	for _, n := range t.neighbors.drones {
		n.isRouteDue = growSlice(n.isRouteDue, len(t.routes))
		n.isUpdateDue, n.isRouteDue[id] = true, true
	}
}

func (t *routeTable) queueChanges() {
	for _, id := range t.changes {
		r := &t.routes[id]
		if r.isQueued = false; t.hasChanged(r) {
			t.queueRoute(id)
		}
	}
	t.changes = t.changes[:0]
}

func (t *routeTable) queueRefresh() {
	if t.cursor == 0 {
		t.sequence++
	}
	start, end := int(t.cursor), int(t.cursor)+refreshRouteCount
	for id := range t.routes {
		if r := &t.routes[id]; r.isKnown && (id >= start && id < end || r.via != nil && r.distance <= nearDistance) {
			t.recomputeRoute(mesh.NodeID(id))
			t.queueRoute(mesh.NodeID(id))
		}
	}
	if t.cursor = mesh.NodeID(end); end >= len(t.routes) {
		t.cursor = 0
	}
}
