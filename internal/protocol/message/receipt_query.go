package message

import (
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

// A sender floods a receipt query at intervals of half its recipient's silence, within these limits.
const minReceiptFloodInterval, maxReceiptFloodInterval = 20 * time.Second, 5 * time.Minute

// receiptQuery tracks the drone that has a Stored message now. Repairs and hand-overs move it without telling the sender.
type receiptQuery struct {
	holder          mesh.NodeID // that last answered, or 0
	unansweredCount int         // of the queries since then
}

// queryCustodian accompanies the probe of a silent recipient. A custodian may have a receipt whose report was lost, and
// that a recipient which has left or is beyond a partition cannot repeat. The query goes to the holder, then to the two
// drones that acknowledged the message, and then to every drone.
func (s *sender) queryCustodian(first *task) {
	m := s.findOpen(first.id)
	if m == nil || m.state != Stored {
		return
	}
	now, queries := s.Clock.Now(), []summary{first.getSummary()}
	switch silence := now - first.destination.silentSince; {
	case m.holder != 0 && m.unansweredCount == 0:
		s.sendSummaries(m.holder, kindMarkQuery, queries)
	case m.unansweredCount > 1 && silence >= minReceiptFloodInterval && now >= s.receiptFloodAt:
		s.Counters["message_receipt_floods"]++
		s.receiptFloodAt = now + min(max(silence/2, minReceiptFloodInterval), maxReceiptFloodInterval)
		// Drones limit floods by class, so those of many senders cannot crowd out the floods that a delivery needs.
		s.network.FloodDrones(mesh.ProtocolMessage, mesh.ClassBackground, appendSummaries(s.beginDatagram(kindMarkQuery), queries))
	default:
		for _, drone := range m.drones {
			if drone != 0 {
				s.sendSummaries(drone, kindMarkQuery, queries)
			}
		}
	}
	m.unansweredCount++
}

// recordHolder takes the replies of origin to a mark query. A drone with one recipient's receipt is asked about the others too.
func (s *sender) recordHolder(origin mesh.NodeID, replies []summary) {
	for _, reply := range replies {
		if m := s.findOpen(reply.id); m != nil && origin.IsDrone() && (reply.verdict == verdictHeld || reply.verdict == verdictDelivered) {
			m.receiptQuery = receiptQuery{holder: origin}
		}
	}
}
