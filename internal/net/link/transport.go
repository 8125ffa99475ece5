package link

import (
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/radio"
)

// transport decides when the packets of one link are sent, and when the link has failed. pacedTransport serves
// links that do not interfere, and burstTransport those on a shared channel. Both use one packet format, so the
// two ends of a link need not agree.
type transport interface {
	// recordDatagram precedes the addition of a datagram of class to its queue.
	recordDatagram(class mesh.Class)
	// transmitPackets sends the segments, probes and acknowledgements that are due, and returns when the next are.
	transmitPackets() time.Duration
	// recordArrival takes an authenticated packet that was sent at timestamp, before heardTime is updated.
	recordArrival(packet *radio.Packet, timestamp uint16)
	// recordPacketNumber takes by how much the number of a data packet exceeds the highest so far.
	recordPacketNumber(advance int32, airBytes int)
	// processBody takes the acknowledgement and the reports of a data packet.
	processBody(content *body, airBytes int)
	// describeLink sets the rates and times of description.
	describeLink(now time.Duration, description *mesh.Link)
	getBytesPerSecond() float64
	isStalled() bool
	isBroken() bool
}

// selectTransport chooses the transport by the radio's channel survey. No segment may be in flight.
func (n *Neighbor) selectTransport() {
	isShared := n.GetChannel().ID != 0
	n.radio.hasCarrierSense = isShared
	if isShared == n.isShared {
		return
	}
	n.isShared, n.transport = isShared, pacedTransport{n}
	if isShared {
		n.local.hasHadSharedLink = true
		n.transport = newBurstTransport(n)
	}
}

// GetBytesPerSecond returns the payload rate that one bulk transfer would get on the otherwise idle link.
func (n *Neighbor) GetBytesPerSecond() float64 { return n.transport.getBytesPerSecond() }

// IsStalled reports that several consecutive probes are unanswered, so that a break is likely.
func (n *Neighbor) IsStalled() bool { return n.transport.isStalled() }

// transmitDuePackets serves one link and returns when it needs service again.
func (n *Neighbor) transmitDuePackets() time.Duration {
	dueTime := mesh.Never
	if n.initiation != nil {
		dueTime = n.local.handshaker.sendInitiation(n)
	}
	return min(dueTime, n.transport.transmitPackets())
}

// HasHadSharedLink reports whether any link has been on a shared channel. Until then, each mesh.Link.Hold is 0.
func (l *Layer) HasHadSharedLink() bool { return l.hasHadSharedLink }
