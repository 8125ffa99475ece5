package direct

import (
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
)

// On Wi-Fi a handheld announces a change of channel over its links. Those follow that have their path to a drone through it, or have none.
// The methods of this file implement access.Companions.

// maxMoveDelay bounds the time until an announced change.
const maxMoveDelay = 3 * time.Second

// IsRelayed reports whether the handheld has a path to a drone through others.
func (n *Network) IsRelayed() bool { return n.uplink.HopCount > 1 }

// HasOffer reports whether a handheld has just offered a path to a drone that this one could take.
func (n *Network) HasOffer() bool { return n.now < n.offerEndTime }

// HasLinks reports whether the handheld has a link to another.
func (n *Network) HasLinks() bool { return len(n.peers) > 0 }

// IsInUse reports whether it has one, or has just offered one.
func (n *Network) IsInUse() bool { return n.HasLinks() || n.now < n.offeredUntil }

// AnnounceMove tells the linked handhelds that this one changes to channel after delay.
func (n *Network) AnnounceMove(channel uint8, delay time.Duration) { n.sendMove(nil, channel, delay) }

func (n *Network) sendMove(excluded *peer, channel uint8, delay time.Duration) {
	for _, p := range n.peers {
		if p != excluded {
			n.layer.Send(p.link, mesh.ClassUrgent, wire.Buffer{kindMove, channel}.Duration(delay), nil)
		}
	}
}

func (n *Network) handleMove(from *peer, data []byte) {
	reader := wire.NewReader(data)
	switch channel, delay := reader.Byte(), reader.Duration(); {
	case reader.Err() != nil || delay < 0 || delay > maxMoveDelay:
		n.environment.CountUnreadable("direct_malformed")
	case (from == n.uplinkPeer || n.uplink.HopCount == 0) && n.host.FollowMove(channel, delay):
		n.countEvent("direct_moves_followed")
		n.sendMove(from, channel, delay)
	}
}
