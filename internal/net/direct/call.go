package direct

import (
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/net/link"
	"github.com/vuhara/swarmnet/internal/net/radio"
)

// A call is an unauthenticated broadcast of its sender's ID and the cost of its path to a drone. It only suggests a handshake. A handheld
// without a link to a drone calls periodically, and any handheld answers with a call if it would improve the caller's path.

// packetCall is followed by the sender, the cost of its Uplink or 0, and whether it takes no further link.
const packetCall = link.PacketDirectCall

const (
	// startDelay lets a handheld that has just started hear the drones first, and lossDelay one that has lost its last.
	startDelay, lossDelay = time.Second, 50 * time.Millisecond
	// The interval of calls doubles from minCallInterval to callInterval, or to twice that for a handheld with a path to a drone.
	minCallInterval, callInterval = 125 * time.Millisecond, time.Second
	// Beyond callersPerInterval handhelds the intervals grow, so that all calls in one place take the same airtime.
	callersPerInterval = 25
	// An answer waits up to maxAnswerDelay, and is dropped once sufficientAnswerCount others have made as good an offer.
	maxAnswerDelay, sufficientAnswerCount = 100 * time.Millisecond, 2
)

// caller holds the times of this handheld's calls.
type caller struct {
	callTime, answerTime time.Duration // of the next periodic call, and of the next answer or mesh.Never
	sentTime             time.Duration
	// offerEndTime ends the latest offer to this handheld, and offeredUntil its own.
	offerEndTime, offeredUntil time.Duration
	callCount                  int // since the handheld's path to a drone last became longer
	answerCount                int // of other handhelds, since answerTime was set
}

func (n *Network) drawDelay(limit time.Duration) time.Duration {
	return time.Duration(n.random.Int64N(int64(limit) + 1))
}

// scaleToCrowd lengthens interval by the number of handhelds that this one hears.
func (n *Network) scaleToCrowd(interval time.Duration) time.Duration {
	return interval * time.Duration(max(n.candidates.Len(), callersPerInterval)) / callersPerInterval
}

// CallSoon restarts the calls, as after a change of channel.
func (n *Network) CallSoon() {
	n.callTime, n.callCount = n.environment.Clock.Now()+n.drawDelay(n.scaleToCrowd(lossDelay)), 0
}

func (n *Network) isScanning() bool {
	_, isStaying := n.host.GetContact()
	return n.uplink.HopCount == 0 && !isStaying
}

func (n *Network) sendDueCall() {
	isCalling := n.uplink.HopCount != 1
	if isCalling {
		isCalling, _ = n.host.GetContact()
	}
	if isCalling && n.now >= n.callTime {
		limit := callInterval
		if n.uplink.HopCount > 0 {
			limit *= 2
		}
		interval := n.scaleToCrowd(min(minCallInterval<<min(n.callCount, 8), limit))
		n.callTime, n.callCount = n.now+interval-n.drawDelay(interval/4), n.callCount+1
		n.sendCall()
	} else if n.now >= n.answerTime && n.uplink.HopCount == 1 && !n.host.ProbeDrones() {
		n.answerTime = mesh.Never // every caller would link to a handheld that is the last to notice
	} else if n.now >= n.answerTime {
		n.sendCall()
	}
	if isCalling {
		n.environment.WakeBy(n.callTime)
	}
	n.environment.WakeBy(n.answerTime)
}

func (n *Network) sendCall() {
	self := n.environment.Self.ID
	if n.keyring.GetEnrollment(self) != nil && n.startLayer() {
		n.layer.SolicitLink(0, 0) // broadcasts the certificate that the roster lacks
	}
	n.countEvent("direct_calls")
	n.answerTime, n.sentTime, n.offeredUntil = mesh.Never, n.now, n.now+retryInterval
	n.header = n.header[:0].Byte(packetCall).Node(self).Size(n.getOfferedCost()).Bool(n.isFull())
	n.radio.Radio.Send(radio.BroadcastAccess, n.header, radio.Marking{Kind: radio.KindBeacon, ControlBytes: len(n.header)})
}

func (n *Network) receiveCall(packet *radio.Packet) {
	n.now = n.environment.Clock.Now()
	reader := wire.NewReader(packet.Data[1:])
	id, cost, isFull := reader.Node(), reader.Count(maxCost), reader.Bool()
	switch {
	case reader.Err() != nil || !id.IsHandheld() || id.IsCamera():
		n.environment.CountUnreadable("direct_malformed")
	case id == n.environment.Self.ID: // a broadcast on an IP network returns to its sender
	case n.keyring.IsMember(id):
		c := n.recordCandidate(id, packet, cost, isFull)
		n.considerAnswer(c)
		if !isFull && isImprovement(c.cost, c.linkCost, n.uplink.cost) {
			n.offerEndTime = n.now + offerLifetime
		}
	case n.keyring.IsRevoked(id) && n.startLayer():
		n.layer.SolicitLink(id, packet.Source) // sends its revocation instead of a handshake
	}
}

// isFull reports whether no further handheld should open a link to this one.
func (n *Network) isFull() bool {
	return len(n.peers) >= maxLinkCount || n.isScanning()
}

// getOfferedCost returns the cost in this handheld's calls. Behind MaxRelayCount relays it gives no path to a drone, but still takes
// messages and parcels, so it offers maxCost, which attracts only the handhelds that have no path.
func (n *Network) getOfferedCost() int {
	if n.uplink.HopCount > MaxRelayCount {
		return maxCost
	}
	return n.uplink.cost
}

func (n *Network) considerAnswer(c *candidate) {
	if c.cost == 0 && n.uplink.HopCount == 1 {
		n.host.ProbeDrones() // they may have failed together, and an idle link shows that only after seconds
	}
	// A linked handheld that calls without a path has restarted, or has lost the link.
	switch isLinked := n.routes[c.id].hopCount == 1 && c.cost > 0; {
	case n.answerTime != mesh.Never && c.cost > 0 && c.cost <= n.getOfferedCost():
		if n.answerCount++; n.answerCount >= sufficientAnswerCount {
			n.answerTime = mesh.Never
		}
	case n.answerTime == mesh.Never && isImprovement(n.getOfferedCost(), c.linkCost, c.cost) && !n.isFull() && !isLinked:
		// The strong answer first, so that they are not the ones to be dropped.
		delay := n.drawDelay(maxAnswerDelay/2) + maxAnswerDelay/2*time.Duration(c.linkCost-minLinkCost)/(maxLinkCost-minLinkCost)
		n.answerTime, n.answerCount = max(n.now, n.sentTime+minCallInterval)+delay, 0
	}
}
