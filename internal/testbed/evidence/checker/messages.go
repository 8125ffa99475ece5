package checker

import (
	"slices"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/history"
)

func (c *checker) checkMessage(message *history.Message) {
	if message.Sender == 0 {
		c.addViolation(P3, "%s was acknowledged or delivered but never submitted", message.ID)
		return
	}
	recipients := slices.Sorted(slices.Values(message.Recipients))
	for _, delivery := range message.Deliveries {
		if _, isRecipient := slices.BinarySearch(recipients, delivery.Recipient); !isRecipient {
			c.addViolation(P3, "%s to %v was delivered to %s", message.ID, message.Recipients, delivery.Recipient)
		}
		if delivery.Sender != message.Sender || delivery.Digest != message.Digest {
			c.addViolation(P3, "%s from %s with digest %s was delivered with sender %s and digest %s",
				message.ID, message.Sender, message.Digest, delivery.Sender, delivery.Digest)
		}
	}
	if message.AcknowledgedAt == history.Never {
		return
	}
	c.checkCopies(P3, message.ID, message.Drones, message.AcknowledgedAt, message.Copies)
	if c.SafetyOnly || c.timeline.IsLostYoung(message) {
		return
	}
	for _, recipient := range c.timeline.ListMissedRecipients(message) {
		c.addViolation(P3, "%s was acknowledged at %v by %v and never delivered to %s",
			message.ID, message.AcknowledgedAt.Duration(), message.Drones, recipient)
	}
}

// stream identifies a sequence of messages that must arrive in send order. A sender that loses its disk
// starts new streams, because it cannot remember its last send.
type stream struct {
	sender, recipient mesh.NodeID
	senderGeneration  int32
}

// checkInboxes requires that each message arrives once per disk of its recipient, and that first
// arrivals follow the send order, also across the loss of that disk.
func (c *checker) checkInboxes() {
	latestByStream := map[stream]*history.Message{}
	for _, delivery := range c.index.Deliveries {
		message, recipient := delivery.Message, delivery.Recipient
		if message.Sender == 0 {
			continue
		}
		if previous := delivery.Previous; previous != nil {
			if c.timeline.GetDiskGeneration(recipient, previous.Time) == c.timeline.GetDiskGeneration(recipient, delivery.Time) {
				c.addViolation(P3, "%s was delivered to %s again at %v", message.ID, recipient, delivery.Time.Duration())
			}
			continue
		}
		key := stream{message.Sender, recipient, int32(c.timeline.GetDiskGeneration(message.Sender, message.SubmittedAt))}
		if latest := latestByStream[key]; latest == nil || latest.SendOrder < message.SendOrder {
			latestByStream[key] = message
		} else {
			c.addViolation(P3, "%s was delivered to %s at %v, after the later message %s of the same sender",
				message.ID, recipient, delivery.Time.Duration(), latest.ID)
		}
	}
}
