package link

import (
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

func (n pacedTransport) transmitPackets() time.Duration {
	dueTime, s := mesh.Never, n.session
	n.updateRates(s != nil && s.sender.getInFlightCount() == 0)
	if s == nil {
		return dueTime
	}
	if n.isUp {
		dueTime = min(dueTime, n.retransmitSegments(), n.sendQueuedDatagrams())
	}
	dueTime = min(dueTime, n.runProbeTimer())
	if r := &s.receiver; r.isAckPending && n.local.now >= r.ackTime {
		n.sendPacket(0, nil, false)
	} else if r.isAckPending {
		dueTime = min(dueTime, r.ackTime)
	}
	return dueTime
}

// retransmitSegments sends the lost segments that the limits admit, and returns when the next one is due.
func (n *Neighbor) retransmitSegments() time.Duration {
	s, dueTime := &n.session.sender, mesh.Never
	for index, remainingCount := 0, s.lostCount; remainingCount > 0; index++ {
		lost := s.window[index]
		if !lost.isLost {
			continue
		}
		remainingCount--
		wait := n.getWait(lost.class)
		if lost.class == mesh.ClassBulk {
			wait -= mesh.TickInterval // a scan waits for the gap
		}
		if lost.controlBytes > 0 {
			wait = max(wait, n.getControlWait(controlRetransmitDelay))
		}
		if wait >= 0 {
			dueTime = min(dueTime, n.local.now+wait+1)
		} else if n.isWindowOpen(lost.class, s) {
			// With more bulk behind it, a second loss shows as a gap. Otherwise only the acknowledgement reveals it.
			var ackDelay time.Duration
			if lost.class == mesh.ClassBulk && n.queues[mesh.ClassBulk].head != nil {
				ackDelay = n.getAckDelay(lost)
			}
			n.local.countEvent("link_retransmissions")
			n.sendSegment(lost, ackDelay)
		}
	}
	return dueTime
}

// sendQueuedDatagrams packs and transmits new segments, and returns when the next one is due.
func (n *Neighbor) sendQueuedDatagrams() time.Duration {
	s, now := &n.session.sender, n.local.now
	for {
		var content *segment
		for class := range mesh.ClassBulk {
			if n.getQueueWait(class, s) >= 0 {
				continue
			}
			if content == nil {
				content = s.addSegment(class, now)
			}
			switch class {
			case mesh.ClassControl:
				content.controlBytes = s.fillSegment(content, &n.queues[class]) + segmentOverheadBytes
			case mesh.ClassMessage:
				n.messageShare.charge(now, n.fillMessageSegment(content, s), n.window.getCapacity(now)*messageWeight)
				n.messageShare.limitDelay(now, 2*messageBurst)
			default:
				n.updateUrgentLead(s.fillSegment(content, &n.queues[class]), 0)
			}
		}
		if content != nil {
			n.sendSegment(content, n.getAckDelay(content))
		}
		if !n.sendCreditedRepair() && content == nil {
			break
		}
	}
	for n.getQueueWait(mesh.ClassBackground, s) < 0 {
		content, rate := s.addSegment(mesh.ClassBackground, now), n.linkRate*backgroundWeight
		s.fillSegment(content, &n.queues[mesh.ClassBackground])
		if !n.hasForeground() {
			rate = max(rate, min(n.radio.getSpareRate(), n.getRemoteGrant()))
		}
		n.background.charge(now, content.getAirBytes(), rate)
		n.sendSegment(content, n.getAckDelay(content))
	}
	for n.getQueueWait(mesh.ClassBulk, s) < 0 {
		content := s.addSegment(mesh.ClassBulk, now)
		s.fillSegment(content, &n.queues[mesh.ClassBulk])
		n.sendSegment(content, n.getAckDelay(content))
	}
	if (n.hasBacklog() || s.lostCount > 0) && (n.pace.getDelay(now) >= bulkQueueDelay || !n.isWindowOpen(mesh.ClassBulk, s)) {
		n.window.isLimited = true
	}
	dueTime := mesh.Never
	if n.isAwaitingRepairCredit() {
		dueTime = now + mesh.TickInterval
	}
	for class := range mesh.ClassRepair { // ClassRepair has no segments of its own
		if wait := n.getQueueWait(class, s); wait != mesh.Never {
			dueTime = min(dueTime, now+wait+refillMargin-mesh.TickInterval/2)
		}
	}
	return dueTime
}
