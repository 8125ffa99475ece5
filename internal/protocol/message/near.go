package message

import (
	"container/list"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/ordered"
)

// Most messages go to a team mate or a neighbor, and take a tenth of the mesh's airtime that a far one takes. On a shared mesh they
// therefore have slots beside the window, and a credit beside the sender's. See journal/recovery-search.md.
const (
	// maxNearPathCost, in perfect hops, covers the drone's neighbors and some of theirs.
	maxNearPathCost = 4
	// The near slots close like the window, but by their own paths, at a load that is higher by nearLoadMargin.
	nearLoadMargin = 0.4

	// A sender does not know the paths. It takes a recipient as near while its messages are delivered within nearReceiptTime of their submission.
	nearReceiptTime = 2500 * time.Millisecond
	// nearCredit submissions to such recipients are not charged to the sender's credit.
	nearCredit = 4
	// maxNearRecipientCount bounds the recipients that a sender remembers.
	maxNearRecipientCount = 256
)

// classifyPath returns pathNear only on a shared mesh.
func (c *Custodian) classifyPath(recipient mesh.NodeID) pathKind {
	if _, isLinked := c.network.GetLink(recipient); isLinked {
		return pathLinked
	}
	if c.flow.isShared {
		if cost, isKnown := c.topology.GetAnchorPathCost(recipient); isKnown && cost <= maxNearPathCost {
			return pathNear
		}
	}
	return pathFar
}

// isNear reports whether the only recipient of s is within maxNearPathCost on a shared mesh.
func (c *Custodian) isNear(s *pendingSubmission) bool {
	return c.flow.isShared && s.item.Destination != 0 && c.classifyPath(s.item.Destination) != pathFar
}

// getNearLimit returns the number of near slots. A congested processor or radio takes as long for a near message as for a far one.
func (w *flowWindow) getNearLimit(now time.Duration) float64 {
	if w.getResourceCalmTime(now) < congestionMemory {
		return 0
	}
	return w.limit * w.swarmFactor * computeOpenShare(max(w.means[pathNear].load-nearLoadMargin, w.means[pathLinked].load))
}

// nearRecipients is a sender's knowledge of the recipients whose messages pass its drone's backlog.
type nearRecipients struct {
	recipients ordered.Map[mesh.NodeID, struct{}]
	flights    []*outgoing // that are charged to nearCredit
}

// recordReceiptTime is called when a drone reports the delivery of m.
func (s *sender) recordReceiptTime(m *outgoing) {
	if len(m.recipients) != 1 || !m.allowsPostponement || m.hasPriority {
		return
	}
	known := &s.uplink.near.recipients
	if known.Delete(m.recipients[0]); s.Clock.Now()-m.flight.startedAt <= nearReceiptTime {
		known.Set(m.recipients[0], struct{}{})
		known.Trim(maxNearRecipientCount, nil)
	}
}

// findNearSubmission returns the first of waiting that may take nearCredit, or nil.
func (s *sender) findNearSubmission(waiting *list.List) *outgoing {
	near := &s.uplink.near
	if s.expireNearFlights(); near.recipients.Len() == 0 {
		return nil
	}
	if len(near.flights) >= nearCredit {
		s.timers.ScheduleWithin(&s.uplink.timer, progressInterval)
		return nil
	}
	for element := waiting.Front(); element != nil; element = element.Next() {
		if m := element.Value.(*outgoing); !m.isUrgent && len(m.recipients) == 1 && near.recipients.Has(m.recipients[0]) {
			return m
		}
	}
	return nil
}

// expireNearFlights charges the overdue near submissions to the sender's credit, and forgets their recipients.
func (s *sender) expireNearFlights() {
	near := &s.uplink.near
	for len(near.flights) > 0 && s.Clock.Now()-near.flights[0].flight.startedAt > nearReceiptTime {
		near.recipients.Delete(near.flights[0].recipients[0])
		near.flights = near.flights[1:]
	}
}
