package message

import (
	"math"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/protocol/allhands"
	"github.com/vuhara/swarmnet/internal/protocol/courier"
)

const (
	// minPathTimeout covers a dozen fast hops and a sync.
	minPathTimeout = 150 * time.Millisecond
	// maxPathTimeout keeps a stalled processor from postponing work for long after the stall.
	maxPathTimeout = 2500 * time.Millisecond
	// pathLifetime is how long one pathEstimate is used.
	pathLifetime = 250 * time.Millisecond
)

// Network is the part of the routing layer that this package uses.
type Network interface {
	allhands.Network
	courier.Network
	// FloodDrones sends payload to every other drone, with best effort.
	FloodDrones(protocol mesh.Protocol, class mesh.Class, payload []byte) bool
	// ObserveReachable registers a callback for a node that is reachable again after an absence.
	ObserveReachable(observer func(mesh.NodeID))
}

// port gives the parts of one node their environment, timers and datagram buffer. Timers run from Tick,
// so that none fires within a handler or a store callback.
type port struct {
	*mesh.Environment
	timers          mesh.Timers
	network         Network
	keyring         *identity.Keyring
	buffer          wire.Buffer
	path            pathEstimate
	feedback        feedbackDelay
	priorityBudget  leakyBucket // see takePriorityBudget
	revocationCount int
	// pathsCongestedAt is by a drone's flowWindow, on a contended mesh.
	pathsCongestedAt, congestionReviewAt time.Duration
	log                                  *allhands.Endpoint // nil on a drone
	courier                              *courier.Endpoint  // nil on a drone
	mayLackGroupKey                      func() bool        // see EndpointConfig
	topology                             Topology           // nil on a handheld
}

// pathEstimate describes a path of several hops from this node, by its own links to drones.
type pathEstimate struct {
	mesh.Link               // the fastest link
	timeout   time.Duration // for a small datagram and its reply
	heldDelay time.Duration // see mesh.GetHeldDelay
	// longPathHopCount is the length of a round trip across the swarm. A handheld does not know it.
	longPathHopCount int
	expiresAt        time.Duration
}

func newPort(environment *mesh.Environment, network Network, keyring *identity.Keyring) *port {
	path := pathEstimate{Link: mesh.Link{BytesPerSecond: 1e6}, timeout: minPathTimeout, expiresAt: environment.Clock.Now()}
	return &port{
		Environment: environment, timers: mesh.NewTimers(environment), network: network, keyring: keyring, path: path,
		pathsCongestedAt: path.expiresAt - congestionMemory, congestionReviewAt: path.expiresAt,
	}
}

func (p *port) getPath() *pathEstimate {
	if now := p.Clock.Now(); now >= p.path.expiresAt {
		p.path.expiresAt = now + pathLifetime
		if p.path.longPathHopCount = mesh.LongPathDelayCount; p.topology != nil {
			droneCount, _ := p.topology.GetDirectorySize()
			p.path.longPathHopCount = max(int(2*math.Sqrt(float64(droneCount))), mesh.LongPathDelayCount)
		}
		links := p.network.GetDroneLinks()
		if len(links) > 0 {
			p.path.heldDelay = mesh.GetHeldDelay(links)
		}
		for index := range links {
			link := &links[index]
			timeout := min(max(minPathTimeout, 2*link.Timeout+link.QueueDelay), maxPathTimeout)
			if index == 0 || timeout < p.path.timeout {
				p.path.timeout = timeout
			}
			if index == 0 || link.BytesPerSecond > p.path.BytesPerSecond {
				p.path.Link = *link
			}
		}
	}
	return &p.path
}

// arePathsCongested reports that a drone's missing answer is probably in a queue, which a retry would only lengthen.
func (p *port) arePathsCongested() bool { return p.Clock.Now()-p.pathsCongestedAt < congestionMemory }

// isCongestionReviewDue returns true once in each reviewInterval.
func (p *port) isCongestionReviewDue() bool {
	now := p.Clock.Now()
	if now < p.congestionReviewAt {
		return false
	}
	p.congestionReviewAt = now + reviewInterval
	return true
}

// adoptCongestion sets a handheld's Environment.Deferral to that of its drone. On a shared channel it has only one.
func (p *port) adoptCongestion() {
	if p.isCongestionReviewDue() && !p.network.IsHandingOver() {
		p.Deferral = 0
		if drones := p.network.ListLinkedDrones(); len(drones) > 0 {
			if link, _ := p.network.GetLink(drones[0]); link.HasStatusFlag(mesh.StatusIsCongested) {
				p.Deferral = mesh.GetDeferral(link.ReachableDroneCount)
			}
		}
	}
}

func (p *port) hasCoverage() bool { return len(p.network.ListLinkedDrones()) > 0 }

// pollRevocations reports whether a device has been revoked since the last call.
func (p *port) pollRevocations() bool {
	previousCount := p.revocationCount
	p.revocationCount = p.keyring.GetRevocationCount()
	return p.revocationCount != previousCount
}

// drawDelay returns a uniformly random duration in [0, limit].
func (p *port) drawDelay(limit time.Duration) time.Duration {
	return time.Duration(p.Random.Int64N(int64(limit) + 1))
}

// beginDatagram starts a datagram in the shared buffer, which is valid until the next call.
func (p *port) beginDatagram(kind byte) wire.Buffer { return p.buffer[:0].Byte(kind) }

func (p *port) sendDatagram(destination mesh.NodeID, isUrgent bool, datagram wire.Buffer) bool {
	return p.sendInClass(destination, selectClass(isUrgent), datagram)
}

// sendConfirmation sends a datagram that delays no delivery. An ordinary one waits for another frame on a contended access link.
func (p *port) sendConfirmation(destination mesh.NodeID, isUrgent bool, datagram wire.Buffer) {
	isUrgent = isUrgent && !p.network.IsInBroadcastBurst()
	class := selectClass(isUrgent)
	if _, isLinked := p.network.GetLink(destination); !isUrgent && (p.Self.ID.IsHandheld() || destination.IsHandheld() && isLinked) {
		class = mesh.ClassDeferred
	}
	p.sendInClass(destination, class, datagram)
}

func (p *port) sendInClass(destination mesh.NodeID, class mesh.Class, datagram wire.Buffer) bool {
	p.buffer = datagram
	isSent := p.network.Send(destination, p.selectProtocol(destination, datagram[0]), class, datagram)
	if !isSent {
		p.Counters["message_sends_refused"]++
	}
	return isSent
}

// hasQueue tells a send that failed at a full queue, and should be repeated soon, from one without a route.
func (p *port) hasQueue(destination mesh.NodeID, isUrgent bool) bool {
	return p.network.GetBacklog(destination, selectClass(isUrgent)) > 0
}

// fitsUrgentClass keeps the large predecessors of one mayday out of the link queue that other maydays use.
func fitsUrgentClass(sizeBytes int) bool { return sizeBytes <= maxPushBytes }

func selectClass(isUrgent bool) mesh.Class {
	if isUrgent {
		return mesh.ClassUrgent
	}
	return mesh.ClassMessage
}
