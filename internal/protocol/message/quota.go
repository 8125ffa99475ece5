package message

import (
	"fmt"
	"slices"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

// maxOpenDeliveries is the number of undelivered (message, recipient) pairs in the outbox's memory beyond which long
// streams get ordinary messages from a backlog. One drone can then hold them all when an urgent message escalates them.
const maxOpenDeliveries = maxCustodyDeliveries

// usage counts messages and the bytes of their bodies.
type usage struct{ messageCount, sizeBytes int }

func (u usage) add(messageCount, sizeBytes int) usage {
	return usage{u.messageCount + messageCount, u.sizeBytes + sizeBytes}
}

func (u usage) scale(numerator, denominator int) usage {
	return usage{u.messageCount * numerator / denominator, u.sizeBytes * numerator / denominator}
}

func (u usage) subtract(other usage) usage { return u.add(-other.messageCount, -other.sizeBytes) }

func (u usage) exceeds(limit usage) bool {
	return u.messageCount > limit.messageCount || u.sizeBytes > limit.sizeBytes
}

// streamKey names the messages of one lane to one recipient, which are delivered in order.
type streamKey struct {
	lane      string
	recipient mesh.NodeID
}

// account holds the direct or the shared messages of a stream. They count separately, so that direct messages
// to an absent handheld start no backlog of its team's, behind which a mayday could not be stored.
type account struct {
	streamKey
	isShared bool
}

// quota accounts for the undelivered messages in the memory of an outbox.
type quota struct {
	total         usage
	byLane        map[string]usage
	byStream      map[account]usage
	byLostStream  map[streamKey]usage // of the messages whose content is lost
	deliveryCount int                 // undelivered recipients of the open messages
}

func newQuota() quota {
	return quota{byLane: map[string]usage{}, byStream: map[account]usage{}, byLostStream: map[streamKey]usage{}}
}

// applyQuota returns the recipients that must get m from a backlog, or an error that wraps ErrOutboxFull.
// An ordinary message that no recipient has capacity for is refused, unless one of them already has a backlog.
func (b *outbox) applyQuota(m *outgoing, recipients []mesh.NodeID) (deferred []mesh.NodeID, err error) {
	if !m.isNotice && !b.hasCapacity(m) {
		return nil, fmt.Errorf("%w: %d messages of %d bytes await %d deliveries", ErrOutboxFull, b.total.messageCount, b.total.sizeBytes, b.deliveryCount)
	}
	deferred = b.listDeferred(m, recipients)
	hasOtherRecipient := slices.ContainsFunc(recipients, func(id mesh.NodeID) bool { return id != b.Self.ID && !containsID(deferred, id) })
	if len(deferred) == 0 || hasOtherRecipient || m.isSmallAndUrgent() || m.isNotice {
		return deferred, nil
	}
	hasBacklog := slices.ContainsFunc(deferred, func(id mesh.NodeID) bool { return b.backlogs.Get(streamKey{m.lane, id}).isActive() })
	if !m.Urgent && !hasBacklog || b.store.GetFreeBytes() < minFreeBytes {
		return nil, fmt.Errorf("%w: too many messages await delivery to %s", ErrOutboxFull, deferred[0])
	}
	return deferred, nil
}

// listDeferred returns the recipients that must get the new message m from a backlog.
func (b *outbox) listDeferred(m *outgoing, recipients []mesh.NodeID) (deferred []mesh.NodeID) {
	for _, recipient := range recipients {
		key := streamKey{m.lane, recipient}
		used := b.byStream[account{key, len(recipients) > 1}]
		if b.backlogs.Get(key).isActive() || b.isOverShare(m, used) || b.isOverDeliveryShare(m, used, len(recipients)) {
			deferred = append(deferred, recipient)
		}
	}
	return deferred
}

func (b *outbox) getLimit() usage { return usage{b.tuning.MaxOutboxMessages, b.tuning.MaxOutboxBytes} }

// hasCapacity lets one person hold 15 times what is left, so that the others always find capacity. Urgent
// messages may exceed the limits by half, and small ones may double them.
func (b *outbox) hasCapacity(m *outgoing) bool {
	limit := b.getLimit()
	switch {
	case b.total.messageCount == 0:
		return true
	case m.isSmallAndUrgent():
		limit = limit.scale(2, 1)
	case m.Urgent:
		limit = limit.scale(3, 2)
	}
	return !b.total.add(1, len(m.Body)).exceeds(limit) && !b.byLane[m.lane].exceeds(limit.subtract(b.total).scale(15, 1))
}

// isOverShare lets a stream hold as much as is left below seven eighths of the limits, and always a 256th
// of them, so that absent recipients never fill the outbox. An urgent message fits while anything is left.
func (b *outbox) isOverShare(m *outgoing, used usage) bool {
	limit, charged := b.getLimit(), used.add(1, 1)
	if m.Urgent {
		charged = usage{1, 1}
	}
	return used.exceeds(limit.scale(1, 256)) && charged.exceeds(limit.scale(7, 8).subtract(b.total))
}

// isOverDeliveryShare applies once the outbox has maxOpenDeliveries, half as many again for an urgent message, and twice
// as many for a repeat. The recipients of m may then still have a 64th of maxOpenDeliveries together, and a few each.
func (b *outbox) isOverDeliveryShare(m *outgoing, used usage, recipientCount int) bool {
	const minShareCount = 4
	limit := maxOpenDeliveries
	if m.isRepeat() {
		limit *= 2
	} else if m.Urgent {
		limit += limit / 2
	}
	return !m.isAllHands() && recipientCount > 1 && b.deliveryCount+recipientCount > limit && used.messageCount >= max(minShareCount, maxOpenDeliveries/64/recipientCount)
}

// getStreamUsage includes the messages that are still Pending.
func (q *quota) getStreamUsage(key streamKey) usage {
	shared := q.byStream[account{key, true}]
	return q.byStream[account{key, false}].add(shared.messageCount, shared.sizeBytes)
}

// chargeQuota adds m to the usage with sign 1, and removes it with sign -1.
func (q *quota) chargeQuota(m *outgoing, sign int) {
	q.total = q.total.add(sign, sign*len(m.Body))
	chargeAccount(q.byLane, m.lane, m, sign)
	for index := range m.recipients {
		if !m.delivered.Has(index) {
			q.chargeRecipient(m, index, sign)
		}
	}
}

func (q *quota) chargeRecipient(m *outgoing, index, sign int) {
	if !m.isAllHands() { // which has no task for each recipient
		q.deliveryCount += sign
	}
	if m.isContentLost {
		chargeAccount(q.byLostStream, streamKey{m.lane, m.recipients[index]}, m, sign)
	}
	chargeAccount(q.byStream, account{streamKey{m.lane, m.recipients[index]}, len(m.recipients)+len(m.deferred) > 1}, m, sign)
}

func chargeAccount[Key comparable](accounts map[Key]usage, key Key, m *outgoing, sign int) {
	if used := accounts[key].add(sign, sign*len(m.Body)); used.messageCount == 0 {
		delete(accounts, key)
	} else {
		accounts[key] = used
	}
}
