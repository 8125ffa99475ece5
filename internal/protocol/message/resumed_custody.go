package message

import (
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

// resumeCustody is called when a drone has taken an ordinary submission, or lets it wait. It undoes deliverWithoutCustody for the
// messages that the sender has yet to submit. One refusal during an outage would otherwise take a whole backlog past the
// window of a shared channel, and through the mesh twice. See journal/recovery-search.md.
func (s *sender) resumeCustody() {
	if !s.uplink.hasBypassedCustody || !s.isOnSharedChannel() {
		return
	}
	s.uplink.hasBypassedCustody = false
	for _, m := range s.outbox.open.All() {
		if m.state != Queued || !m.isCustodyUnavailable || m.isUrgent || m.isAllHands() || m.countUndelivered() == 0 {
			continue
		}
		m.isCustodyUnavailable = false
		for _, l := range m.links {
			if l.recipient != s.Self.ID && !l.isUrgent && !l.hasPriority {
				l.endPush()
				l.isBackup, l.attemptCount, l.dueAt = true, 0, mesh.Never
			}
		}
		if m.submissionState == submissionInFlight || m.submissionState == submissionHeld {
			s.resumeBackups(m)
		}
	}
}

// getBypassDelay returns how long deliverWithoutCustody waits. After an outage, a drone has its handhelds' links before it has a
// partner, and refuses their backlogs meanwhile.
func (s *sender) getBypassDelay(m *outgoing) time.Duration {
	const reconnectionTime = 5 * time.Second
	link, isLinked := s.network.GetLink(m.custodian)
	if m.isUrgent || m.hasPriority || !isLinked || !s.isOnSharedChannel() {
		return 0
	}
	return max(link.UpTime+reconnectionTime, s.Clock.Now()) - s.Clock.Now()
}
