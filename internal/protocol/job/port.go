package job

import (
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/net/transfer"
)

const (
	// minTimeout covers the ticks and the scheduling of both ends on the fastest link.
	minTimeout = 50 * time.Millisecond
	// presenceFactor lengthens a timeout while the link layer still hears the other end.
	presenceFactor = 3
)

// port is the network, the clock and the timer of a Requester or a Worker.
type port struct {
	environment *mesh.Environment
	network     mesh.Network
	transfers   *transfer.Manager
	scratch     wire.Buffer
	// updateAt is the earliest timer. Until then a tick visits no job.
	updateAt time.Duration
}

func (p *port) getNow() time.Duration { return p.environment.Clock.Now() }

func (p *port) countEvent(name string) { p.environment.Counters[name]++ }

func (p *port) scheduleUpdate(deadline time.Duration) {
	p.updateAt = min(p.updateAt, deadline)
	p.environment.WakeBy(deadline)
}

// requestUpdate makes the next tick visit every job.
func (p *port) requestUpdate() { p.scheduleUpdate(p.getNow()) }

// isDue reports whether deadline has come, and otherwise schedules an update for it.
func (p *port) isDue(deadline, now time.Duration) bool {
	if now < deadline {
		p.scheduleUpdate(deadline)
	}
	return now >= deadline
}

func (p *port) beginMessage(messageType byte, id ID) wire.Buffer {
	return id.appendTo(p.scratch[:0].Byte(messageType))
}

func (p *port) sendMessage(destination mesh.NodeID, message wire.Buffer) bool {
	return p.sendInClass(destination, mesh.ClassUrgent, message)
}

func (p *port) sendInClass(destination mesh.NodeID, class mesh.Class, message wire.Buffer) bool {
	p.scratch = message
	return p.network.Send(destination, mesh.ProtocolJob, class, message)
}

// sendControlMessage sends a renewal, a lease or a grant, which count as control traffic. isAwaited means that a job
// cannot advance without it.
func (p *port) sendControlMessage(destination mesh.NodeID, message wire.Buffer, isAwaited bool) {
	class := mesh.ClassControl
	if isAwaited {
		class = p.getProfile(destination).awaitedClass
	}
	p.sendInClass(destination, class, message)
}

// getTimeout bounds the time from a request to the immediate answer of peer. A peer that is no neighbor
// is assumed to be two average links away.
func (p *port) getTimeout(peer mesh.NodeID) time.Duration {
	profile := p.getProfile(peer)
	if link, isLinked := p.network.GetLink(peer); isLinked {
		return max(profile.minTimeout, p.getLinkTimeout(&link))
	}
	links, total := p.network.GetDroneLinks(), time.Duration(0)
	for index := range links {
		total += p.getLinkTimeout(&links[index])
	}
	return max(profile.minRelayedTimeout, 2*total/time.Duration(max(1, len(links))))
}

// getLinkTimeout limits link.Timeout, which allows for a past pause of either end for many seconds. No
// deadline leaves the time to wait out another.
func (p *port) getLinkTimeout(link *mesh.Link) time.Duration {
	const maxStall = 200 * time.Millisecond
	return min(link.Timeout, 6*link.RoundTrip+maxStall+4*p.environment.GetLag())
}

// getUsualDelay is a shorter getTimeout, which allows for one retransmission. It suits a timer that
// isPresent extends.
func (p *port) getUsualDelay(peer mesh.NodeID) time.Duration {
	if link, isLinked := p.network.GetLink(peer); isLinked {
		return max(p.getProfile(peer).minTimeout/2, minTimeout, min(link.Timeout, 4*link.RoundTrip+2*p.environment.GetLag()))
	}
	return p.getTimeout(peer)
}

// isPresent reports whether the failure detector holds peer to be alive, on a link that has lasted since
// heardAt. Its silence in this protocol then shows congestion, not a crash. A longer silence of the link
// than maxSilence starts a probe.
func (p *port) isPresent(peer mesh.NodeID, heardAt, maxSilence time.Duration) bool {
	link, _ := p.network.GetLink(peer)
	return p.network.MonitorNeighbor(mesh.Peer{ID: peer}, maxSilence) == mesh.LivenessAlive && link.UpTime <= heardAt
}
