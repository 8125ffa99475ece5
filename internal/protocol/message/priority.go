package message

import (
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/timer"
	"github.com/vuhara/swarmnet/internal/identity"
)

// A priority message, such as a survivor report, ranks between the urgent and the ordinary ones, and so do its predecessors. It passes
// ordinary messages in each queue and window, but takes none of the reserves of urgent messages. Each advantage is bounded, so a
// flood of priority messages is limited like an ordinary one. See journal/priority-of-findings.md.
const (
	// A node sends priority messages in mesh.ClassUrgent at up to priorityBytesPerSecond, in bursts of priorityBurstTime.
	priorityBytesPerSecond, priorityBurstTime = 16 << 10, 4 * time.Second
	// priorityCredit is the number of submissions by which priority messages may exceed their sender's credit.
	priorityCredit = 32
	// priorityRecipientCredit is the same for the credit of a recipient.
	priorityRecipientCredit = 4
	// priorityBackupDelay is how long a sender waits for the receipt of a command post before it delivers the message itself.
	// It does so priorityBackupCount times, at intervals that double.
	priorityBackupDelay, priorityBackupCount = 1500 * time.Millisecond, 3
)

// hasPriorityBudget reports whether sizeBytes fit into the node's budget for priority messages in mesh.ClassUrgent.
func (p *port) hasPriorityBudget(sizeBytes int) bool {
	return p.priorityBudget.addWork(p.Clock.Now(), 0)+getPriorityCost(sizeBytes) <= priorityBurstTime
}

// takePriorityBudget reports whether a priority message of sizeBytes to destination may take mesh.ClassUrgent, and charges it if so.
// A link of its own transmits each urgent message twice, so there that class is used only to pass a queue.
func (p *port) takePriorityBudget(destination mesh.NodeID, sizeBytes int) bool {
	isUseful := p.getPath().heldDelay > 0 || p.isOnSharedChannel() || p.hasQueue(destination, false)
	isTaken := isUseful && fitsUrgentClass(sizeBytes) && p.hasPriorityBudget(sizeBytes)
	if isTaken {
		p.priorityBudget.addWork(p.Clock.Now(), getPriorityCost(sizeBytes))
	}
	return isTaken
}

func getPriorityCost(sizeBytes int) time.Duration {
	return time.Duration(sizeBytes+summaryBytes) * time.Second / priorityBytesPerSecond
}

// startPriority is called for each durable message, once it has its links.
func (s *sender) startPriority(m *outgoing) {
	if m.Urgent || m.isAllHands() || m.ContentType == "" || m.ContentType != s.priorityContentType {
		return
	}
	s.raisePriority(m)
	id, backupTimer, attemptCount := m.id, &timer.Timer{}, 0
	backupTimer.Fire = func() {
		switch open := s.findOpen(id); {
		case open == nil:
		case !s.hasCoverage():
			s.timers.ScheduleAfter(backupTimer, priorityBackupDelay)
		default:
			s.deliverToPosts(open)
			if attemptCount++; attemptCount < priorityBackupCount {
				s.timers.ScheduleAfter(backupTimer, priorityBackupDelay<<attemptCount)
			}
		}
	}
	s.timers.ScheduleAfter(backupTimer, s.stretchTimeout(priorityBackupDelay))
}

// raisePriority gives priority to m, and to every message that must be submitted before it.
func (s *sender) raisePriority(m *outgoing) {
	if m.hasPriority {
		return
	}
	m.hasPriority = true
	if m.submissionState == submissionWaiting && m.queue == &s.uplink.ordinary {
		s.restartSubmission(m)
	}
	for _, earlier := range m.listPredecessors() {
		s.raisePriority(earlier)
	}
}

// enqueueSubmission appends m to its queue. A priority message follows only the other priority messages.
func (s *sender) enqueueSubmission(m *outgoing) {
	waiting := &m.queue.waiting
	if m.hasPriority && !m.isUrgent {
		for element := waiting.Front(); element != nil; element = element.Next() {
			if !element.Value.(*outgoing).hasPriority {
				m.element = waiting.InsertBefore(m, element)
				return
			}
		}
	}
	m.element = waiting.PushBack(m)
}

// deliverToPosts makes the sender responsible for m and its predecessors toward each command post that lacks m, as far as
// they fit into the priority budget. That covers a lost drone, whose timeouts take many seconds on a shared channel.
func (s *sender) deliverToPosts(m *outgoing) {
	sizeBytes := 0
	for _, l := range m.links {
		if !s.isCommandPost(l.recipient) || l.recipient == s.Self.ID {
			continue
		}
		for earlier := l; earlier != nil; earlier = earlier.previous {
			if sizeBytes += earlier.sizeBytes + summaryBytes; !s.hasPriorityBudget(sizeBytes) {
				return
			}
		}
		for earlier := l; earlier != nil; earlier = earlier.previous {
			earlier.hasPriority, earlier.isBackup = true, true // isBackup makes takeResponsibility restart the attempts
			earlier.takeResponsibility(0)
		}
	}
}

func (p *port) isCommandPost(id mesh.NodeID) bool {
	certificate, _ := p.keyring.GetCertificate(id)
	return certificate.Role == identity.RoleCommandPost
}
