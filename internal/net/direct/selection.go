package direct

import (
	"cmp"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/radio"
)

const (
	// maxLinkCount leaves half of a Wi-Fi radio's 128 peers unused. A handheld with fewer than sparseLinkCount links also
	// opens one to a handheld that it reaches, but only over more than two links.
	maxLinkCount, sparseLinkCount = 64, 4
	maxCandidateCount             = 512
	// A handheld opens one link in each reviewInterval, in which the tables show whom that link reaches.
	reviewInterval = 60 * time.Millisecond
	// retryInterval is the time between two handshakes with one candidate, in which the others are tried.
	retryInterval = 500 * time.Millisecond
	// callerPrecedence is the least time that a new caller has to join the linked handhelds that hear it.
	callerPrecedence = 150 * time.Millisecond
	// candidateLifetime covers a lost call.
	candidateLifetime = 5 * callInterval
	// offerLifetime is how long a call's path to a drone counts. When the drones fail, all earlier offers are void.
	offerLifetime = 200 * time.Millisecond
	// unneededLinkLifetime keeps the links of a handheld at the edge of coverage.
	unneededLinkLifetime = 5 * time.Second
)

// candidate is a handheld whose call was heard.
type candidate struct {
	id                   mesh.NodeID
	address              radio.Address
	cost, linkCost       int // of its path to a drone or 0, and of a link to it
	isFull               bool
	heardTime, retryTime time.Duration
}

func (n *Network) recordCandidate(id mesh.NodeID, packet *radio.Packet, cost int, isFull bool) *candidate {
	c := n.candidates.Get(id)
	if c == nil {
		c = &candidate{id: id, retryTime: n.now}
		if cost == 0 && n.uplink.HopCount == 0 && len(n.peers) > 0 { // the caller chooses first, or all that hear it would open a link
			c.retryTime += n.scaleToCrowd(callerPrecedence + n.drawDelay(callerPrecedence))
		}
	}
	c.address, c.cost, c.linkCost, c.isFull, c.heardTime = packet.Source, cost, getLinkCost(packet.SignalDBm), isFull, n.now
	n.candidates.Delete(id)
	n.candidates.Set(id, c)
	n.candidates.Trim(maxCandidateCount, nil)
	return c
}

// isLinkAllowed reports whether either end may need a link to id. Stray packets of a closed link would otherwise open it again.
func (n *Network) isLinkAllowed(id mesh.NodeID) bool {
	if n.keyring.IsRevoked(id) {
		return true // the link layer answers with the revocation
	}
	c, own := n.candidates.Get(id), n.uplink.cost
	isNeeded := own == 0 || c != nil && (isImprovement(own, minLinkCost, c.cost) || isImprovement(c.cost, minLinkCost, own))
	return isNeeded && (len(n.peers) < maxLinkCount || n.routes[id].hopCount == 1)
}

// reviewLinks closes the links that are not needed, and opens at most one.
func (n *Network) reviewLinks() {
	if n.now >= n.reviewTime {
		interval := reviewInterval + n.scaleToCrowd(reviewInterval/4)
		n.reviewTime = n.now + interval - n.drawDelay(interval/2)
		n.closeUnneededLinks()
		for _, p := range n.peers {
			p.updateCost()
		}
		if best := n.selectCandidate(); best != nil && n.startLayer() {
			best.retryTime = n.now + retryInterval
			n.layer.SolicitLink(best.id, best.address)
		}
	}
	if n.uplink.HopCount == 0 {
		n.environment.WakeBy(n.reviewTime)
	}
}

// closeUnneededLinks tells no peer, because both ends apply the same rule.
func (n *Network) closeUnneededLinks() {
	for _, p := range slices.Clone(n.peers) {
		// A peer that has its path through this handheld advertises none.
		if n.uplink.HopCount == 0 || p.uplink.HopCount == 0 || p == n.uplinkPeer {
			p.neededTime = n.now
		} else if n.now-p.neededTime >= unneededLinkLifetime {
			n.layer.CloseLink(p.link.Peer.ID)
		}
	}
}

// The reasons to open a link, in descending priority.
const (
	needUplink = iota
	needRoute
	needShortcut
	needNone
)

func (n *Network) getNeed(c *candidate) int {
	mayCall, _ := n.host.GetContact()
	switch hopCount := n.routes[c.id].hopCount; {
	case hopCount == 1 || c.isFull || n.now < c.retryTime || len(n.peers) >= maxLinkCount:
	case !mayCall: // the handheld expects a drone of its own
	case isImprovement(c.cost, c.linkCost, n.uplink.cost) && n.now-c.heardTime < n.scaleToCrowd(offerLifetime):
		return needUplink
	case n.uplink.HopCount > 0 || c.cost > 0: // the drones connect them
	case n.isScanning():
	case hopCount == 0:
		return needRoute
	case hopCount > 2 && len(n.peers) < sparseLinkCount:
		return needShortcut
	}
	return needNone
}

// selectCandidate prefers the lowest ID among the strong candidates, so that a crowd forms stars, whose paths are short and whose leaves advertise nothing.
func (n *Network) selectCandidate() (best *candidate) {
	getRank := func(c *candidate) int { return c.cost + c.linkCost }
	bestNeed, lifetime := needNone, n.scaleToCrowd(candidateLifetime)
	for id, c := range n.candidates.All() {
		if n.now-c.heardTime > lifetime {
			n.candidates.Delete(id)
		} else if need := n.getNeed(c); need < bestNeed || need == bestNeed && best != nil && cmp.Or(getRank(c)-getRank(best), cmp.Compare(id, best.id)) < 0 {
			best, bestNeed = c, need
		}
	}
	return best
}
