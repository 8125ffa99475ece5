package route

import (
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

func (n *neighbor) describeLink(now time.Duration) mesh.Link {
	description := n.link.Describe(now)
	description.Position, description.Status, description.ReachableDroneCount = n.motion.Position, n.status, n.reachableCount
	return description
}

// getSwarmLoad returns mesh.Link.SwarmLoad. Only a drone has isShared.
func (t *neighborTable) getSwarmLoad(n *neighbor) float64 {
	if !t.isShared || !n.id.IsDrone() {
		return 0
	}
	return mesh.GetSwarmLoad(t.layer.GetBroadcastBusyShare(), n.reachableCount)
}

// GetDroneLinks implements mesh.Network.
func (t *neighborTable) GetDroneLinks() []mesh.Link {
	if now := t.environment.Clock.Now(); len(t.droneLinks) == 0 || t.droneLinksTime != now {
		t.droneLinks, t.droneLinksTime = t.droneLinks[:0], now
		for _, n := range t.drones {
			description := n.describeLink(now)
			description.SwarmLoad = t.getSwarmLoad(n)
			t.droneLinks = append(t.droneLinks, description)
		}
	}
	return t.droneLinks
}

// GetHandheldLinks returns a drone's working links to handhelds, in ascending ID order.
func (t *neighborTable) GetHandheldLinks() (links []mesh.Link) {
	for _, up := range t.getHandhelds() {
		links = append(links, up.Context.(*neighbor).describeLink(t.environment.Clock.Now()))
	}
	return links
}

// GetLink implements mesh.Network.
func (t *neighborTable) GetLink(id mesh.NodeID) (mesh.Link, bool) {
	if n := t.getNeighbor(id); n != nil {
		return n.describeLink(t.environment.Clock.Now()), true
	}
	return mesh.Link{}, false
}

// PredictSurvival implements mesh.Network.
func (t *neighborTable) PredictSurvival(id mesh.NodeID, horizon time.Duration) float64 {
	if n := t.getNeighbor(id); n != nil {
		return t.predictSurvival(n, horizon, t.environment.Clock.Now())
	}
	return 0
}

// MonitorNeighbor implements mesh.Network.
func (t *neighborTable) MonitorNeighbor(peer mesh.Peer, maxSilence time.Duration) mesh.Liveness {
	n := t.layer.GetNeighbor(peer.ID)
	if n == nil || peer.Incarnation != 0 && n.Peer != peer {
		return mesh.LivenessFailed
	}
	return n.Monitor(maxSilence)
}

// GetChannel implements mesh.Network.
func (t *neighborTable) GetChannel(id mesh.NodeID) mesh.Channel {
	if up := t.layer.GetNeighbors(); id.IsHandheld() && len(up) > 0 && up[len(up)-1].Peer.ID.IsHandheld() {
		return up[len(up)-1].GetChannel()
	}
	if n := t.layer.GetNeighbor(id); n != nil {
		return n.GetChannel()
	}
	return mesh.Channel{}
}

// IsAnchorOf reports whether handheld is a neighbor that names this drone as its anchor.
func (t *neighborTable) IsAnchorOf(handheld mesh.NodeID) bool {
	n := t.getNeighbor(handheld)
	return n != nil && n.isAnchor
}

// IsUnheardBy reports whether handheld is a neighbor whose beacon shows that it has no link to this drone.
// Beacons alone keep an idle link up at this end.
func (t *neighborTable) IsUnheardBy(handheld mesh.NodeID) bool {
	n := t.getNeighbor(handheld)
	return n != nil && n.isOneWay
}
