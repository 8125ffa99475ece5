package link

import (
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

const (
	// A link sends urgentBurstBytes of ClassUrgent ahead of all repairs, which covers the copy and the delivery of the
	// largest message. Beyond that, the repairs on its radio get one byte for every urgentBytesPerRepairByte.
	urgentBurstBytes, urgentBytesPerRepairByte = 2 * MaxDatagramBytes, 7
	repairCreditLifetime                       = time.Second
)

// repairCredit is what the repairs on all links of a radio may send ahead of a standing queue of ClassUrgent.
type repairCredit struct {
	urgentBytes int // not yet offset by repairs; one full segment offsets the maximum
	expiryTime  time.Duration
}

// updateUrgentLead accounts for frames that were sent by priority. A lead beyond urgentBurstBytes becomes repairCredit.
func (s *scheduler) updateUrgentLead(urgentBytes, repairBytes int) {
	leadBytes := max(s.urgentLeadBytes+urgentBytes-urgentBytesPerRepairByte*repairBytes, 0)
	if credit := &s.radio.repairCredit; leadBytes > urgentBurstBytes {
		credit.urgentBytes = min(credit.urgentBytes+leadBytes-urgentBurstBytes, urgentBytesPerRepairByte*maxSegmentBytes)
		credit.expiryTime = s.local.now + repairCreditLifetime
	}
	s.urgentLeadBytes = min(leadBytes, urgentBurstBytes)
	if s.queues[mesh.ClassUrgent].head == nil && s.queues[mesh.ClassRepair].head == nil {
		s.urgentLeadBytes = 0
	}
}

// isAwaitingRepairCredit reports whether a repair waits while any link of the radio may add to the credit.
func (s *scheduler) isAwaitingRepairCredit() bool {
	return s.queues[mesh.ClassRepair].head != nil && s.local.now < s.radio.repairCredit.expiryTime
}

// sendCreditedRepair sends one segment of ClassRepair if the radio has credit, and reports whether it did. Urgent
// segments keep the radio's queue at its limit, so only the pace of the link applies, with a margin of one packet.
func (n *Neighbor) sendCreditedRepair() bool {
	s, credit, now := &n.session.sender, &n.radio.repairCredit, n.local.now
	if !n.isAwaitingRepairCredit() || credit.urgentBytes <= 0 || !s.canAddSegment(mesh.ClassRepair) ||
		n.pace.getDelay(now)-n.local.lateness.mean > urgentQueueDelay+getAirtime(2*fullPacketAirBytes, n.linkRate) {
		return false
	}
	content := s.addSegment(mesh.ClassUrgent, now) // the priority of its retransmissions
	s.fillSegment(content, &n.queues[mesh.ClassRepair])
	credit.urgentBytes -= urgentBytesPerRepairByte * content.getAirBytes()
	n.sendSegment(content, n.getAckDelay(content))
	return true
}
