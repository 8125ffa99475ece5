package route

import (
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/link"
)

// linkCache holds the descriptions of a set of links as of one instant.
type linkCache struct {
	links   []mesh.Link
	time    time.Duration
	isValid bool
}

func (c *linkCache) getLinks(neighbors []*link.Neighbor, now time.Duration) []mesh.Link {
	if !c.isValid || c.time != now {
		c.links, c.time, c.isValid = c.links[:0], now, true
		for _, up := range neighbors {
			if n, ok := up.Context.(*neighbor); ok {
				c.links = append(c.links, n.describeLink(now))
			}
		}
	}
	return c.links
}

func (n *neighbor) describeLink(now time.Duration) mesh.Link {
	description := n.link.Describe(now)
	description.Position = n.motion.Position
	if n.drone != nil {
		description.Status = n.drone.status
	}
	return description
}

// GetDroneLinks implements mesh.Network.
func (t *neighborTable) GetDroneLinks() []mesh.Link {
	links := t.layer.GetNeighbors()
	return t.droneLinks.getLinks(links[:len(links)-len(t.getHandhelds(0))], t.clock.Now())
}

// GetHandheldLinks is GetDroneLinks for the handhelds that a drone hears.
func (t *neighborTable) GetHandheldLinks() []mesh.Link {
	return t.handheldLinks.getLinks(t.getHandhelds(0), t.clock.Now())
}

// GetLink implements mesh.Network.
func (t *neighborTable) GetLink(id mesh.NodeID) (mesh.Link, bool) {
	if n := t.getNeighbor(id); n != nil {
		return n.describeLink(t.clock.Now()), true
	}
	return mesh.Link{}, false
}

// PredictSurvival implements mesh.Network.
func (t *neighborTable) PredictSurvival(id mesh.NodeID, horizon time.Duration) float64 {
	if n := t.getNeighbor(id); n != nil {
		return t.predictSurvival(n, horizon, t.clock.Now())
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
