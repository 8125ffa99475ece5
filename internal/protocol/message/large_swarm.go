package message

import (
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

// In a large swarm on a shared mesh, the windows and timeouts of a small one collapse the mesh before the first far receipts return,
// and the jobs with it. See journal/large-wifi-swarm.md.

// minLargeSwarmWindow bounds the idle window, which shrinks by the swarm factor.
const minLargeSwarmWindow = 2

// getSwarmFactor returns mesh.GetSwarmFactor on a shared channel, and otherwise 1.
func (p *port) getSwarmFactor() float64 {
	factor := mesh.GetSwarmFactor(p.getPath().ReachableDroneCount)
	if factor > 1 && !p.isOnSharedChannel() {
		return 1
	}
	return factor
}

// setSwarmFactor takes a result of getSwarmFactor. The window shrinks at once as that grows, as it does after a start.
func (w *flowWindow) setSwarmFactor(factor float64) {
	if factor > w.swarmFactor {
		w.limit *= w.swarmFactor / factor
	}
	w.swarmFactor = factor
}

// stretchTimeout returns timeout, or more in a congested large swarm, where a repetition would follow the original into the same queues.
// It adds at most burstUrgentTimeout.
func (p *port) stretchTimeout(timeout time.Duration) time.Duration {
	if p.Deferral == 0 {
		return timeout
	}
	return min(time.Duration(float64(timeout)*p.getSwarmFactor()), timeout+burstUrgentTimeout)
}

// allowsUrgentClass reports whether a priority message to recipient may take mesh.ClassUrgent, in which each hop costs two frames.
// The team of a large swarm can be spread over paths of 20 hops.
func (p *port) allowsUrgentClass(recipient mesh.NodeID) bool {
	return p.getSwarmFactor() == 1 || p.isCommandPost(recipient)
}
