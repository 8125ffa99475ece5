package link

import (
	"slices"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

// CancelDatagrams withdraws the queued and the unacknowledged datagrams of class whose data matches, unless they are fragmented.
// A lost segment is still repeated without them, because the receiver awaits its sequence number.
func (n *Neighbor) CancelDatagrams(class mesh.Class, matches func(data []byte) bool) {
	cancelDatagram := func(d *datagram) {
		if d.class == class && !d.isWithdrawn && !d.isBeacon && !d.isFragmented() && matches(d.data) {
			d.isWithdrawn = true
			n.local.countEvent("link_cancelled_datagrams")
		}
	}
	if n.session != nil {
		for _, sent := range n.session.sender.window {
			for _, f := range sent.frames {
				cancelDatagram(f.datagram)
			}
		}
	}
	q := &n.queues[getQueueClass(class)]
	for d := q.head; d != nil; d = d.next {
		cancelDatagram(d)
	}
	q.removeWithdrawn()
}

// removeWithdrawnFrames shortens s, which must not be in flight. Its retransmission then takes no window from other
// datagrams, and does not count toward the link's measured rate.
func (s *segment) removeWithdrawnFrames() {
	s.frames = slices.DeleteFunc(s.frames, func(f frame) bool {
		isRemoved := f.datagram.isWithdrawn && !f.datagram.isFragmented()
		if isRemoved {
			s.length -= frameHeaderBytes + int(f.length)
			f.datagram.releaseReference()
		}
		return isRemoved
	})
}
