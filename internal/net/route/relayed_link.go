package route

import (
	"cmp"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/net/direct"
)

// These methods of mesh.Network add the relayed links, and the links between handhelds, to those of the embedded types.

// Send implements mesh.Network.
func (r *Router) Send(destination mesh.NodeID, protocol mesh.Protocol, class mesh.Class, payload []byte) bool {
	protocol, payload = r.encodePayload(protocol, payload)
	next, target := r.relayClient.findNextLink(destination)
	if next == nil || len(payload) > mesh.MaxPayloadBytes {
		return r.forwarder.Send(destination, protocol, class, payload)
	}
	e, err := r.sealer.sealEnvelope(destination, protocol, payload)
	if err == nil && !e.isSealed() {
		err = r.wrapEnvelope(&e)
	}
	if err != nil {
		r.countEvent("route_dropped_unknown_device")
		return false
	}
	r.header = e.appendHeader(r.header[:0], r.environment.Clock.Now())
	return r.relayClient.network.Send(target, class, r.header, e.body)
}

// wrapEnvelope replaces e, which has no seal, by a sealed envelope from this node that contains it. Only drones may relay the former.
func (f *forwarder) wrapEnvelope(e *envelope) (err error) {
	header := e.appendHeader(nil, f.environment.Clock.Now())
	header[0] = kindWrapped
	*e, err = f.sealer.sealEnvelope(e.destination, mesh.ProtocolRelay, append(header, e.body...))
	return err
}

func (f *forwarder) handleWrapped(origin mesh.Peer, reader *wire.Reader) {
	data := reader.Rest()
	if e, err := readEnvelope(data, nil, f.environment.Clock.Now()); err != nil || e.isSealed() || e.destination != f.environment.Self.ID {
		reader.Fail()
		return
	}
	f.handleEnvelope(origin.ID, mesh.ClassMessage, data) // the class only matters to a relay
}

// GetBacklog implements mesh.Network.
func (r *Router) GetBacklog(destination mesh.NodeID, class mesh.Class) int {
	if next, _ := r.relayClient.findNextLink(destination); next != nil {
		return next.GetBacklog(class)
	}
	return r.forwarder.GetBacklog(destination, class)
}

// HasUnacknowledged implements mesh.Network.
func (r *Router) HasUnacknowledged(destination mesh.NodeID, class mesh.Class, sentBy time.Duration) bool {
	if next, _ := r.relayClient.findNextLink(destination); next != nil {
		return next.HasUnacknowledged(class, sentBy)
	}
	return r.forwarder.HasUnacknowledged(destination, class, sentBy)
}

// GetDroneLinks implements mesh.Network.
func (r *Router) GetDroneLinks() []mesh.Link {
	if relayed, isUp := r.relayClient.describeLink(); isUp {
		r.relayClient.droneLinks[0] = relayed
		return r.relayClient.droneLinks[:]
	}
	return r.neighborTable.GetDroneLinks()
}

// ListLinkedDrones implements mesh.Network.
func (r *Router) ListLinkedDrones() []mesh.NodeID {
	if c := r.relayClient; len(r.droneIDs) == 0 && c != nil && c.isLinkedTo(c.drone.Peer.ID) {
		return []mesh.NodeID{c.drone.Peer.ID}
	}
	return r.droneIDs
}

// GetHeldDelay implements mesh.Network.
func (r *Router) GetHeldDelay() time.Duration {
	if r.drone != nil && !r.layer.HasHadSharedLink() {
		return 0
	}
	return mesh.GetHeldDelay(r.GetDroneLinks())
}

// GetLink implements mesh.Network.
func (r *Router) GetLink(id mesh.NodeID) (mesh.Link, bool) {
	if relayed, isUp := r.relayServer.describeLink(id, r.environment.Clock.Now()); isUp {
		return relayed, true
	}
	if r.relayClient.isLinkedTo(id) {
		return r.relayClient.describeLink()
	}
	if next, target := r.relayClient.findNextLink(id); next != nil && target == id && next.Peer.ID == id {
		return next.Describe(r.environment.Clock.Now()), true
	}
	return r.neighborTable.GetLink(id)
}

// GetHandheldLinks returns a drone's working and relayed links to handhelds, in ascending ID order.
func (r *Router) GetHandheldLinks() []mesh.Link {
	links := r.neighborTable.GetHandheldLinks()
	for _, peer := range r.ListRelayed() {
		relayed, _ := r.GetLink(peer.ID)
		index, isFound := slices.BinarySearchFunc(links, peer.ID, func(link mesh.Link, id mesh.NodeID) int { return cmp.Compare(link.Peer.ID, id) })
		if !isFound {
			links = slices.Insert(links, index, relayed)
		}
		links[index] = relayed
	}
	return links
}

// ListRelayed returns the handhelds that have a relayed link to this drone.
func (r *Router) ListRelayed() []mesh.Peer { return r.relayServer.appendAnchored(nil) }

// IsAnchorOf is neighborTable.IsAnchorOf, and holds for a handheld with a relayed link too.
func (r *Router) IsAnchorOf(handheld mesh.NodeID) bool {
	relayed, _ := r.relayServer.findHandheld(handheld)
	return relayed != nil || r.neighborTable.IsAnchorOf(handheld)
}

// IsUnheardBy is neighborTable.IsUnheardBy, except for a handheld with a relayed link.
func (r *Router) IsUnheardBy(handheld mesh.NodeID) bool {
	return r.findRelayedPeer(handheld).ID == 0 && r.neighborTable.IsUnheardBy(handheld)
}

// findRelayedPeer returns the other end of the relayed link to id, or the zero Peer.
func (r *Router) findRelayedPeer(id mesh.NodeID) mesh.Peer {
	if h, _ := r.relayServer.findHandheld(id); h != nil {
		return h.end.Peer
	}
	if r.relayClient.isLinkedTo(id) {
		return r.relayClient.drone.Peer
	}
	return mesh.Peer{}
}

// MonitorNeighbor implements mesh.Network. The joins alone test a relayed link.
func (r *Router) MonitorNeighbor(peer mesh.Peer, maxSilence time.Duration) mesh.Liveness {
	if relayed := r.findRelayedPeer(peer.ID); relayed.ID != 0 && (peer.Incarnation == 0 || relayed == peer) {
		return mesh.LivenessAlive
	}
	return r.neighborTable.MonitorNeighbor(peer, maxSilence)
}

// PredictSurvival implements mesh.Network.
func (r *Router) PredictSurvival(id mesh.NodeID, horizon time.Duration) float64 {
	if r.findRelayedPeer(id).ID != 0 {
		return relayedSurvival
	}
	return r.neighborTable.PredictSurvival(id, horizon)
}

// GetChannel implements mesh.Network.
func (r *Router) GetChannel(id mesh.NodeID) mesh.Channel {
	if r.relayClient.isLinkedTo(id) {
		return r.relayClient.network.FindNextLink(direct.AnyDrone).GetChannel()
	}
	return r.neighborTable.GetChannel(id)
}

// requestFlood sends a flood over a handheld's relayed link, and reports whether there is one that took it.
func (c *relayClient) requestFlood(class mesh.Class, flood []byte) bool {
	relayed, isUp := c.describeLink()
	return isUp && c.router.Send(relayed.Peer.ID, mesh.ProtocolRelay, class, append(wire.Buffer{kindFloodRequest}.Size(int(class)), flood...))
}
