package route

import (
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/ordered"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/net/direct"
	"github.com/vuhara/swarmnet/internal/net/link"
)

// relayedHandheld is the drone's end of a relayed link.
type relayedHandheld struct {
	end      mesh.Link // AnsweredTime is that of the latest join
	gateway  mesh.NodeID
	hopCount int
	epoch    uint16
	sentTime time.Duration // of that join, by the handheld's clock
}

// relayServer holds the handhelds that have joined a drone through others.
type relayServer struct {
	router    *Router
	handhelds ordered.Map[mesh.NodeID, *relayedHandheld]
}

func newRelayServer(router *Router) *relayServer {
	s := &relayServer{router: router}
	router.Handle(mesh.ProtocolRelay, s.handleDatagram)
	return s
}

func (s *relayServer) handleDatagram(origin mesh.Peer, payload []byte) {
	reader := wire.NewReader(payload)
	switch kind := reader.Byte(); {
	case !origin.ID.IsHandheld():
		reader.Fail()
	case kind == kindJoin:
		s.handleJoin(origin, reader)
	case kind == kindWrapped:
		s.router.handleWrapped(origin, reader)
	case kind == kindFloodRequest:
		if class, flood := mesh.Class(reader.Count(int(mesh.ClassCount-1))), reader.Rest(); len(flood) > 0 && flood[0] == kindFlood {
			s.router.handleFlood(&link.Neighbor{Peer: origin}, class, flood)
		}
	default:
		reader.Fail()
	}
	if reader.Err() != nil {
		s.router.environment.CountUnreadable("route_malformed")
	}
}

func (s *relayServer) handleJoin(origin mesh.Peer, reader *wire.Reader) {
	r, now := s.router, s.router.environment.Clock.Now()
	gateway, hopCount, epoch, sentTime, motion := reader.Node(), reader.Count(direct.MaxRelayCount+1), readEpoch(reader), reader.Duration(), readMotion(reader, now)
	if reader.Err() != nil || hopCount < 2 || !gateway.IsHandheld() || gateway == origin.ID || r.getNeighbor(gateway) == nil {
		return
	}
	for id, h := range s.handhelds.All() { // they are in the order of their latest joins
		if now-h.end.AnsweredTime <= relayedLinkLifetime {
			break
		}
		s.handhelds.Delete(id)
	}
	end := mesh.Link{Peer: origin, Position: motion.Position, UpTime: now, AnsweredTime: now}
	if previous, _ := s.findHandheld(origin.ID); previous != nil && previous.end.Peer == origin {
		if sentTime <= previous.sentTime {
			return // a later join has overtaken it
		}
		end.UpTime = previous.end.UpTime
	}
	s.handhelds.Delete(origin.ID)
	s.handhelds.Set(origin.ID, &relayedHandheld{end, gateway, hopCount, epoch, sentTime})
	r.drone.locateHandheld(&neighbor{id: origin.ID, motion: motion, epoch: epoch}, preferences{uint16(r.environment.Self.ID)}, now)
	if known := r.directory.getRecord(origin.ID); known != nil {
		known.linkDownTime = min(known.linkDownTime, now-parkingTime) // no handover is awaited
	}
	answer := wire.Buffer{kindJoinAnswer}.Duration(sentTime).Node(r.drone.routes.getPartition()).Bytes(r.drone.status)
	r.Send(origin.ID, mesh.ProtocolRelay, joinClass, appendMotion(answer, r.locator.getMotion(now)))
}

// findHandheld returns the relayed link to id and the link to its gateway, or nil. A later epoch of id ends it. It takes
// precedence over an earlier link to id itself, which then works in at most one direction.
func (s *relayServer) findHandheld(id mesh.NodeID) (*relayedHandheld, *neighbor) {
	if s == nil || s.handhelds.Len() == 0 {
		return nil, nil
	}
	h, r := s.handhelds.Get(id), s.router
	if h == nil || r.environment.Clock.Now()-h.end.AnsweredTime > relayedLinkLifetime {
		return nil, nil
	}
	known, gateway := r.directory.getLocation(id), r.getNeighbor(h.gateway)
	if gateway == nil || known.getEpochLead(location{time: known.time, epoch: h.epoch}) > 0 || !r.sealer.keyring.IsMember(id) {
		return nil, nil
	}
	if own := r.getNeighbor(id); own != nil && own.link.Peer != h.end.Peer && own.link.GetHeardTime() > h.end.AnsweredTime && own.isAnchor {
		return nil, nil // it has restarted
	}
	return h, gateway
}

func (s *relayServer) describeLink(id mesh.NodeID, now time.Duration) (mesh.Link, bool) {
	h, gateway := s.findHandheld(id)
	if h == nil {
		return mesh.Link{}, false
	}
	description := describePath(gateway.link.Describe(now), h.hopCount, &h.end)
	description.Silence = now - h.end.AnsweredTime
	return description, true
}

func (s *relayServer) appendAnchored(handhelds []mesh.Peer) []mesh.Peer {
	if s == nil {
		return handhelds
	}
	for id := range s.handhelds.All() {
		if h, _ := s.findHandheld(id); h != nil {
			handhelds = append(slices.DeleteFunc(handhelds, func(other mesh.Peer) bool { return other.ID == id }), h.end.Peer)
		}
	}
	return handhelds
}
