package checker

import (
	"slices"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/history"
)

// minBlockedTime is how long a message must wait for its predecessor before it is early: 30 s on a clock that may be 3% fast.
const minBlockedTime = 29 * history.Second

func (c *checker) checkMessage(sent *history.Message) {
	if sent.Sender == 0 {
		c.addViolation(P3, "%s was acknowledged or delivered but never submitted", sent.ID)
		return
	}
	recipients := slices.Sorted(slices.Values(sent.Recipients))
	for _, delivery := range sent.Deliveries {
		if _, isRecipient := slices.BinarySearch(recipients, delivery.Recipient); !isRecipient {
			c.addViolation(P3, "%s to %v was delivered to %s", sent.ID, sent.Recipients, delivery.Recipient)
		}
		if delivery.Sender != sent.Sender || delivery.Digest != sent.Digest {
			c.addViolation(P3, "%s from %s with digest %s was delivered with sender %s and digest %s",
				sent.ID, sent.Sender, sent.Digest, delivery.Sender, delivery.Digest)
		}
	}
	if sent.AcknowledgedAt == history.Never {
		return
	}
	c.checkCopies(P3, sent.ID, sent.Drones, sent.AcknowledgedAt, sent.Copies)
	if c.SafetyOnly || c.timeline.IsLostYoung(sent) {
		return
	}
	for _, recipient := range c.timeline.ListMissedRecipients(sent) {
		c.addViolation(P3, "%s was acknowledged at %v by %v and never delivered to %s",
			sent.ID, sent.AcknowledgedAt.Duration(), sent.Drones, recipient)
	}
}

// checkRepeats requires that each repeat names a mayday from its sender to its recipient. It does not replace the mayday's own delivery.
func (c *checker) checkRepeats() {
	for _, repeat := range c.index.Repeats {
		original := c.index.FindMessage(repeat.RepeatOf)
		if original == nil || !original.IsMayday || original.Sender != repeat.Sender || !slices.Contains(original.Recipients, repeat.Handheld) {
			c.addViolation(P3, "%s repeats %s, which is no mayday from %s to %s", repeat.Message, repeat.RepeatOf, repeat.Sender, repeat.Handheld)
		}
	}
}

// stream identifies a sequence of messages that must arrive in send order. A sender that loses its disk
// starts new streams, because it cannot remember its last send.
type stream struct {
	sender, recipient mesh.NodeID

	senderGeneration, recipientGeneration int32
}

// anyDisk is the stream.recipientGeneration of the order across all disks of a recipient.
const anyDisk = -1

// checkInboxes requires that each message arrives once per disk of its recipient, and that the entries without a flag follow the send order
// on each disk. First arrivals do so across the loss of a disk too, unless their label says that they may be older than the present one.
// An early message arrives a second time, to take its place in that order.
func (c *checker) checkInboxes() {
	c.checkRepeats()
	latestByStream := map[stream]*history.Message{}
	for index, delivery := range c.index.Deliveries {
		sent, recipient, previous := delivery.Message, delivery.Recipient, delivery.Previous
		if sent.Sender == 0 {
			continue
		}
		c.checkFlag(delivery, c.index.Deliveries[:index])
		generation := c.timeline.GetDiskGeneration(recipient, delivery.Time)
		joinsList := delivery.WasEarly && previous != nil && previous.Flag == string(message.FlagEarly)
		if previous != nil && !joinsList && c.timeline.GetDiskGeneration(recipient, previous.Time) == generation {
			c.addViolation(P3, "%s was delivered to %s again at %v", sent.ID, recipient, delivery.Time.Duration())
			continue
		}
		if delivery.Flag != "" {
			continue
		}
		key := stream{sent.Sender, recipient, int32(c.timeline.GetDiskGeneration(sent.Sender, sent.SubmittedAt)), int32(generation)}
		latest := advanceStream(latestByStream, key, sent)
		if isFirst := previous == nil || joinsList && previous.Previous == nil; isFirst && c.timeline.GetDiskGeneration(recipient, history.Never) > 0 {
			key.recipientGeneration = anyDisk
			if latestOfAll := advanceStream(latestByStream, key, sent); latest == sent && !delivery.MayBeRepeat {
				latest = latestOfAll
			}
		}
		if latest != sent {
			c.addViolation(P3, "%s was delivered to %s at %v, after the later message %s of the same sender",
				sent.ID, recipient, delivery.Time.Duration(), latest.ID)
		}
	}
}

// advanceStream returns the latest message of the stream key, including sent.
func advanceStream(latestByStream map[stream]*history.Message, key stream, sent *history.Message) *history.Message {
	if latest := latestByStream[key]; latest != nil && latest.SendOrder > sent.SendOrder {
		return latest
	}
	latestByStream[key] = sent
	return sent
}

// checkFlag requires a cause for each flag, so that none can excuse a wrong order or a duplicate, or keep a first delivery out of the list.
// A lost disk alone is no cause. earlier holds the deliveries that precede delivery.
func (c *checker) checkFlag(delivery *history.Delivery, earlier []*history.Delivery) {
	sent, recipient := delivery.Message, delivery.Recipient
	if delivery.WasEarly && !slices.ContainsFunc(sent.Deliveries, func(other *history.Delivery) bool {
		return other.Recipient == recipient && other.Flag == string(message.FlagEarly) && other.Time <= delivery.Time
	}) {
		c.addViolation(P3, "%s joined the list of %s at %v without an early entry", sent.ID, recipient, delivery.Time.Duration())
	}
	if delivery.Flag == "" {
		return
	}
	hasLostDisk := func(handheld mesh.NodeID) bool { return c.timeline.GetDiskGeneration(handheld, delivery.Time) > 0 }
	var hasCause bool
	switch message.Flag(delivery.Flag) {
	case message.FlagMaybeRepeat:
		hasCause = hasLostDisk(recipient) && (delivery.Previous != nil || c.mayBeOvertaken(delivery, earlier))
	case message.FlagLate:
		hasCause = (hasLostDisk(recipient) || hasLostDisk(sent.Sender)) && c.mayBeOvertaken(delivery, earlier)
	case message.FlagEarly:
		hasCause = c.lacksEarlierMessage(sent, recipient, delivery.Time) || hasLostDisk(recipient) && c.hasLostEarlierMessage(delivery, earlier)
		c.checkEarlyIsListed(sent, recipient)
	}
	if !hasCause {
		c.addViolation(P3, "%s was delivered to %s at %v with the flag %q, for which there is no cause", sent.ID, recipient, delivery.Time.Duration(), delivery.Flag)
	}
}

// mayBeOvertaken reports whether one of earlier brought the recipient of delivery a later message of its sender, or one from another disk
// of that sender. A recipient cannot always order two disks.
func (c *checker) mayBeOvertaken(delivery *history.Delivery, earlier []*history.Delivery) bool {
	sent := delivery.Message
	generation := c.timeline.GetDiskGeneration(sent.Sender, sent.SubmittedAt)
	return slices.ContainsFunc(earlier, func(other *history.Delivery) bool {
		return other.Recipient == delivery.Recipient && other.Message.Sender == sent.Sender &&
			(other.Message.SendOrder > sent.SendOrder || c.timeline.GetDiskGeneration(sent.Sender, other.Message.SubmittedAt) != generation)
	})
}

// hasLostEarlierMessage reports whether a lost disk had an earlier message of the sender of delivery, at least minBlockedTime old, that
// the list of the present disk has not passed.
func (c *checker) hasLostEarlierMessage(delivery *history.Delivery, earlier []*history.Delivery) bool {
	sent, generation := delivery.Message, c.timeline.GetDiskGeneration(delivery.Recipient, delivery.Time)
	var lost, listed *history.Message // the latest of each
	for _, other := range earlier {
		switch previous := other.Message; {
		case other.Recipient != delivery.Recipient || previous.Sender != sent.Sender || previous.SendOrder >= sent.SendOrder:
		case c.timeline.GetDiskGeneration(other.Recipient, other.Time) == generation:
			if other.Flag == "" && (listed == nil || previous.SendOrder > listed.SendOrder) {
				listed = previous
			}
		case previous.SubmittedAt <= delivery.Time-minBlockedTime && (lost == nil || previous.SendOrder > lost.SendOrder):
			lost = previous
		}
	}
	return lost != nil && (listed == nil || listed.SendOrder < lost.SendOrder)
}

// checkEarlyIsListed requires that the ordered list has sent in the end, unless it cannot have its predecessors.
func (c *checker) checkEarlyIsListed(sent *history.Message, recipient mesh.NodeID) {
	hasLostDisk := c.timeline.GetDiskGeneration(recipient, history.Never)+c.timeline.GetDiskGeneration(sent.Sender, history.Never) > 0
	if !c.SafetyOnly && !hasLostDisk && !c.timeline.IsDownAtEnd(recipient) && !isListed(sent, recipient, history.Never) && !c.lacksEarlierMessage(sent, recipient, history.Never) {
		c.addViolation(P3, "%s was delivered to %s early, and never joined the ordered list", sent.ID, recipient)
	}
}

// lacksEarlierMessage reports whether, before the time at, the ordered list of recipient lacked a message that the sender of sent had sent it earlier,
// and at least minBlockedTime ago.
func (c *checker) lacksEarlierMessage(sent *history.Message, recipient mesh.NodeID, at history.Micros) bool {
	return slices.ContainsFunc(c.index.Messages, func(other *history.Message) bool {
		return other.Sender == sent.Sender && other.SendOrder < sent.SendOrder && other.SubmittedAt <= at-minBlockedTime &&
			slices.Contains(other.Recipients, recipient) && !isListed(other, recipient, at)
	})
}

// isListed reports whether sent had an entry without a flag in the inbox of recipient before the time at.
func isListed(sent *history.Message, recipient mesh.NodeID, at history.Micros) bool {
	return slices.ContainsFunc(sent.Deliveries, func(delivery *history.Delivery) bool {
		return delivery.Recipient == recipient && delivery.Flag == "" && delivery.Time < at
	})
}
