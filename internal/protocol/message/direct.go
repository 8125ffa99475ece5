package message

import (
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

// directInterval is how often a handheld without a drone looks for messages to the handhelds that it reaches.
const directInterval = 20 * time.Millisecond

// canReach reports whether a handheld has a drone, or reaches id without one.
func (p *port) canReach(id mesh.NodeID) bool {
	return p.hasCoverage() || containsID(p.network.ListDirectPeers(), id)
}

// isDirectOnly reports whether a handheld reaches other handhelds, but no drone.
func (p *port) isDirectOnly() bool { return len(p.network.ListDirectPeers()) > 0 && !p.hasCoverage() }

// deliverDirectly makes the sender responsible for the recipients that it reaches while no drone can deliver to them. It is called in every tick.
func (s *sender) deliverDirectly() {
	if s.dispatcher.destinations.Len() == 0 || !s.isDirectOnly() {
		return
	}
	if now := s.Clock.Now(); now >= s.directAt {
		s.directAt = now + directInterval
		for _, id := range s.network.ListDirectPeers() {
			if target := s.dispatcher.destinations.Get(id); target != nil {
				for _, current := range target.tasks {
					current.takeResponsibility(0)
				}
			}
		}
	}
	s.WakeBy(s.directAt)
}
