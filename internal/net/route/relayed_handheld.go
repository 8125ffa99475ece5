package route

import (
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/net/direct"
	"github.com/vuhara/swarmnet/internal/net/link"
)

// A handheld without a link to a drone reaches one through other handhelds (package direct). It joins that drone, which becomes its
// anchor. Both then report a *relayed link* as they do any other, so the protocols need no second way to reach a drone.
// Every datagram is a sealed envelope, so a relay can neither read nor forge it.

// The first byte of a datagram of mesh.ProtocolRelay.
const (
	kindJoin         = iota + 1 // to the drone: the gateway, the hop count, the epoch, the sender's time and its motion
	kindJoinAnswer              // that time, the drone's partition, its status and its motion
	kindFloodRequest            // to the drone: a flood, which it passes on
	kindWrapped                 // an envelope that has no seal of its own
)

const (
	// A handheld joins every joinInterval, and every joinRetryInterval without an answer. The relayed link ends after relayedLinkLifetime.
	joinInterval, joinRetryInterval, relayedLinkLifetime = time.Second, 200 * time.Millisecond, 3 * time.Second
	// joinClass waits behind no backlog, and unlike ClassControl has room for the joins of a crowd on one gateway's link.
	joinClass = mesh.ClassRepair
	// maxDroneSilence is the silence after which a handheld probes its drones when another has lost them.
	maxDroneSilence = 300 * time.Millisecond
	// relayedSurvival is the assumed probability that the further links of a relayed link outlast a prediction.
	relayedSurvival = 0.9
	// typicalRoundTrip is the assumed round trip of each further link.
	typicalRoundTrip = 10 * time.Millisecond
)

// relayClient joins a handheld's router to its links to other handhelds.
type relayClient struct {
	router  *Router
	role    *handheldRole
	network *direct.Network

	joined   direct.Uplink // of the latest join
	joinTime time.Duration // of the next
	// drone is the other end of the relayed link, or has the zero Peer. It holds what the answers have said.
	drone      mesh.Link
	partition  mesh.NodeID
	heardTime  time.Duration
	droneLinks [1]mesh.Link
}

func newRelayClient(router *Router, role *handheldRole, network *direct.Network) *relayClient {
	if network == nil {
		return nil
	}
	c := &relayClient{router: router, role: role, network: network}
	network.SetHost(c)
	router.Handle(mesh.ProtocolRelay, c.handleDatagram)
	return c
}

// GetDrone implements direct.Host.
func (c *relayClient) GetDrone() mesh.NodeID {
	drones := c.router.droneIDs
	if len(drones) == 0 {
		return 0
	}
	for _, ranked := range c.role.ranking {
		if slices.Contains(drones, ranked.id) {
			return ranked.id
		}
	}
	return drones[0]
}

// ProbeDrones implements direct.Host.
func (c *relayClient) ProbeDrones() (isAnyHeard bool) {
	for _, n := range c.router.drones {
		n.link.Monitor(maxDroneSilence)
		isAnyHeard = isAnyHeard || c.router.environment.Clock.Now()-n.link.GetHeardTime() < maxDroneSilence
	}
	return isAnyHeard
}

// GetContact implements direct.Host.
func (c *relayClient) GetContact() (mayCall, isStaying bool) {
	if roamer := c.router.access.roamer; roamer != nil {
		return roamer.GetContact()
	}
	return true, true
}

// FollowMove implements direct.Host.
func (c *relayClient) FollowMove(channel uint8, delay time.Duration) bool {
	roamer := c.router.access.roamer
	return roamer != nil && roamer.FollowMove(channel, delay)
}

// HandleDatagram implements direct.Host.
func (c *relayClient) HandleDatagram(class mesh.Class, data []byte) {
	r, now := c.router, c.router.environment.Clock.Now()
	if len(data) == 0 || data[0] != kindRelayed {
		r.environment.CountUnreadable("route_malformed")
		return
	}
	switch e, err := readEnvelope(data[1:], r.trace[:0], now); {
	case err != nil || e.destination == 0 || !e.isSealed():
		r.environment.CountUnreadable("route_malformed")
	case e.destination == r.environment.Self.ID:
		r.handleEnvelope(0, class, data[1:])
	default:
		r.countEvent("route_relayed_up")
		e.progress = progress{trace: e.trace[:0], remaining: maxDistance + 1}
		r.forwardEnvelope(&e, class, now)
	}
}

// relayDown passes on an envelope that a drone has sent for another handheld, and reports whether it is one.
func (c *relayClient) relayDown(class mesh.Class, data []byte) bool {
	if c == nil {
		return false
	}
	r := c.router
	e, err := readEnvelope(data[1:], r.trace[:0], r.environment.Clock.Now())
	if err != nil || !e.destination.IsHandheld() || e.destination == r.environment.Self.ID {
		return false
	}
	r.countEvent("route_relayed_down")
	c.network.Send(e.destination, class, nil, data)
	return true
}

// findNextLink returns the link to another handheld that a datagram for destination takes, and its destination there. It returns nil
// if that datagram goes to a linked drone, or nowhere.
func (c *relayClient) findNextLink(destination mesh.NodeID) (*link.Neighbor, mesh.NodeID) {
	if c == nil || len(c.network.GetNeighbors()) == 0 || destination == 0 || destination == c.router.environment.Self.ID {
		return nil, 0
	}
	if next := c.network.FindNextLink(destination); next != nil {
		return next, destination
	}
	if len(c.router.drones) > 0 {
		return nil, 0
	}
	return c.network.FindNextLink(direct.AnyDrone), direct.AnyDrone
}

func (c *relayClient) runTimers(now time.Duration) {
	c.network.Receive()
	uplink := c.network.GetUplink()
	if uplink.HopCount <= 1 {
		c.joined, c.drone.Peer = direct.Uplink{}, mesh.Peer{}
		return
	}
	if now-c.heardTime > relayedLinkLifetime {
		c.drone.Peer = mesh.Peer{}
	}
	if uplink.Drone != c.joined.Drone {
		c.role.epochs.advance(&neighbor{})
	}
	if uplink.Drone != c.joined.Drone || uplink.Gateway != c.joined.Gateway || now >= c.joinTime {
		c.joined, c.joinTime = uplink, now+max(joinRetryInterval, 2*c.drone.RoundTrip)
		join := appendEpoch(wire.Buffer{kindJoin}.Node(uplink.Gateway).Size(uplink.HopCount), c.role.epochs.value).Duration(now)
		c.router.Send(uplink.Drone, mesh.ProtocolRelay, joinClass, appendMotion(join, c.router.locator.getMotion(now)))
	}
	c.router.environment.WakeBy(c.joinTime)
}

func (c *relayClient) handleDatagram(origin mesh.Peer, payload []byte) {
	reader := wire.NewReader(payload)
	switch reader.Byte() {
	case kindJoinAnswer:
		c.handleAnswer(origin, reader)
	case kindWrapped:
		c.router.handleWrapped(origin, reader)
	default:
		reader.Fail()
	}
	if reader.Err() != nil {
		c.router.environment.CountUnreadable("route_malformed")
	}
}

func (c *relayClient) handleAnswer(origin mesh.Peer, reader *wire.Reader) {
	now := c.router.environment.Clock.Now()
	sentTime, partition, status, motion := reader.Duration(), reader.Node(), reader.Raw(reader.Count(mesh.MaxStatusBytes)), readMotion(reader, now)
	if reader.Err() != nil || origin.ID != c.joined.Drone || sentTime > now || now-sentTime > relayedLinkLifetime {
		return
	}
	if origin != c.drone.Peer {
		c.router.countEvent("route_relayed_links")
		c.drone = mesh.Link{Peer: origin, UpTime: now}
	}
	c.drone.Position, c.drone.Status, c.drone.AnsweredTime, c.drone.RoundTrip = motion.Position, append([]byte(nil), status...), sentTime, min(now-sentTime, joinInterval/2)
	c.partition, c.heardTime, c.joinTime = partition, now, sentTime+joinInterval
}

// describeLink returns the relayed link, if there is one.
func (c *relayClient) describeLink() (mesh.Link, bool) {
	if c == nil || c.drone.Peer.ID == 0 || len(c.router.drones) > 0 {
		return mesh.Link{}, false
	}
	first, now := c.network.FindNextLink(direct.AnyDrone), c.router.environment.Clock.Now()
	if first == nil {
		return mesh.Link{}, false
	}
	description := describePath(first.Describe(now), c.network.GetUplink().HopCount, &c.drone)
	description.Silence = now - c.heardTime
	return description, true
}

// isLinkedTo reports whether there is a relayed link to id.
func (c *relayClient) isLinkedTo(id mesh.NodeID) bool {
	return c != nil && id != 0 && c.drone.Peer.ID == id && len(c.router.drones) == 0 && c.network.FindNextLink(direct.AnyDrone) != nil
}

// describePath estimates a relayed link of hopCount links from the first. Each relay sends and receives on one radio, so their airtimes add up.
func describePath(first mesh.Link, hopCount int, end *mesh.Link) mesh.Link {
	path := first
	path.Peer, path.Position, path.Status, path.UpTime, path.AnsweredTime = end.Peer, end.Position, end.Status, end.UpTime, end.AnsweredTime
	path.BytesPerSecond, path.GrantedBytesPerSecond = first.BytesPerSecond/float64(hopCount), first.GrantedBytesPerSecond/float64(hopCount)
	// A delay of the first link says nothing about the others.
	further := time.Duration(hopCount-1) * typicalRoundTrip
	path.RoundTrip, path.Timeout = max(first.RoundTrip+further, end.RoundTrip), max(first.Timeout+4*further, 2*end.RoundTrip)
	return path
}

// ListDirectPeers returns the handhelds that a handheld reaches without a drone, in ascending order. The slice must not be modified.
func (r *Router) ListDirectPeers() []mesh.NodeID {
	if r.relayClient == nil {
		return nil
	}
	return r.relayClient.network.ListReachable()
}

// HasUplink reports whether a handheld has a path to a drone.
func (r *Router) HasUplink() bool { return r.GetUplink().HopCount > 0 }

// GetUplink returns a handheld's path to a drone.
func (r *Router) GetUplink() direct.Uplink {
	if r.relayClient == nil {
		return direct.Uplink{}
	}
	return r.relayClient.network.GetUplink()
}
