package direct

import "math"

// A path to a drone is chosen by cost, because the fewest hops would take the weakest links, which carry almost no upload.
const (
	// A link costs minLinkCost down to strongSignalDBm, which is about 6 dB above the level at which it fails, and then one more for each costStepDB.
	minLinkCost, maxLinkCost    = 2, 8
	strongSignalDBm, costStepDB = -81, 1.5
	// gatewayCost is that of a gateway's own path.
	gatewayCost = 1
	maxCost     = gatewayCost + MaxRelayCount*maxLinkCost
	// costMargin is the least change that opens a link or alters its cost, so that the noise of signal levels does neither.
	costMargin = 2
)

// getLinkCost takes a signal level of 0 for a radio that gives none.
func getLinkCost(signalDBm float64) int {
	return min(minLinkCost+int(math.Round(max(strongSignalDBm-signalDBm, 0)/costStepDB)), maxLinkCost)
}

// isImprovement reports whether a path of offeredCost behind a new link of linkCost is worth replacing one of presentCost. A cost of 0 is no path.
func isImprovement(offeredCost, linkCost, presentCost int) bool {
	return offeredCost > 0 && (presentCost == 0 || offeredCost+linkCost+costMargin <= presentCost)
}

func (p *peer) updateCost() {
	if cost := getLinkCost(p.link.GetMeanSignal()); max(cost-p.cost, p.cost-cost) >= costMargin {
		p.cost = cost
	}
}

// selectUplink keeps the present next hop among equal ones.
func (n *Network) selectUplink() {
	best, next := Uplink{}, (*peer)(nil)
	if drone := n.host.GetDrone(); drone != 0 {
		best = Uplink{drone, n.environment.Self.ID, 1, gatewayCost}
	}
	for _, p := range n.peers {
		offered := Uplink{p.uplink.Drone, p.uplink.Gateway, p.uplink.HopCount + 1, min(p.uplink.cost+p.cost, maxCost)}
		isUsable := p.uplink.HopCount > 0 && p.uplink.HopCount <= MaxRelayCount && offered.Gateway != n.environment.Self.ID
		if isUsable && (best.cost == 0 || offered.cost < best.cost || offered.cost == best.cost && p == n.uplinkPeer) {
			best, next = offered, p
		}
	}
	if n.uplink.cost > 0 && (best.cost == 0 || best.HopCount > n.uplink.HopCount) {
		n.CallSoon()
		n.callTime += lossDelay
	}
	n.uplink, n.uplinkPeer = best, next
}
