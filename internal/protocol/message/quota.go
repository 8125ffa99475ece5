package message

import (
	"fmt"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

// maxOpenDeliveries bounds the undelivered (message, recipient) pairs that ordinary messages keep in the
// outbox's memory. One drone can then hold them all when an urgent message escalates them.
const maxOpenDeliveries = maxCustodyDeliveries

// A recipient is far behind when it lacks more of a stream than maxLagBytes, or than the sender's link carries in maxLagAirtime.
const (
	maxLagBytes   = 256 << 10
	maxLagAirtime = 100 * time.Millisecond
)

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
	deliveryCount int // undelivered recipients of the open messages
}

func newQuota() quota { return quota{byLane: map[string]usage{}, byStream: map[account]usage{}} }

// applyQuota returns the recipients that must get m from a backlog, or an error that wraps ErrOutboxFull.
// A message that no recipient has capacity for is refused, unless one of them already has a backlog.
func (b *outbox) applyQuota(m *outgoing, recipients []mesh.NodeID) (deferred []mesh.NodeID, err error) {
	if !m.isNotice && !b.hasCapacity(m, len(recipients)) {
		return nil, fmt.Errorf("%w: %d messages of %d bytes await %d deliveries", ErrOutboxFull, b.total.messageCount, b.total.sizeBytes, b.deliveryCount)
	}
	hasOtherRecipient, hasBacklog := false, false
	for _, recipient := range recipients {
		switch key := (streamKey{m.lane, recipient}); {
		case b.backlogs.Get(key).isActive():
			deferred, hasBacklog = append(deferred, recipient), true
		case !m.Urgent && b.isOverShare(key, len(recipients)):
			deferred = append(deferred, recipient)
		case recipient != b.Self.ID || len(recipients) == 1:
			hasOtherRecipient = true
		}
	}
	if !m.Urgent && !m.isNotice && !hasOtherRecipient && (!hasBacklog || b.store.GetFreeBytes() < minFreeBytes) {
		return nil, fmt.Errorf("%w: too many messages await delivery to %s", ErrOutboxFull, deferred[0])
	}
	return deferred, nil
}

// listLagging returns the recipients that should get a repeat of the new message m.
func (b *outbox) listLagging(m *outgoing, recipients []mesh.NodeID) (lagging []mesh.NodeID) {
	for index := 0; m.BuildRepeatBody != nil && index < len(recipients); index++ {
		key := streamKey{m.lane, recipients[index]}
		used := b.getStreamUsage(key)
		lagBytes := used.sizeBytes + used.messageCount*summaryBytes
		if b.backlogs.Get(key).isActive() || lagBytes > maxLagBytes || b.getPath().GetAirtime(lagBytes) > maxLagAirtime {
			lagging = append(lagging, key.recipient)
		}
	}
	return lagging
}

func (b *outbox) getLimit() usage { return usage{b.tuning.MaxOutboxMessages, b.tuning.MaxOutboxBytes} }

// hasCapacity lets one person hold 15 times what is left, so that the others always find capacity. Urgent
// messages may exceed the limits by half, and small ones may double them.
func (b *outbox) hasCapacity(m *outgoing, recipientCount int) bool {
	limit := b.getLimit()
	switch {
	case b.total.messageCount == 0:
		return true
	case b.deliveryCount+recipientCount > 2*maxOpenDeliveries:
		return false
	case m.isSmallAndUrgent():
		limit = limit.scale(2, 1)
	case m.Urgent:
		limit = limit.scale(3, 2)
	}
	return !b.total.add(1, len(m.Body)).exceeds(limit) && !b.byLane[m.lane].exceeds(limit.subtract(b.total).scale(15, 1))
}

// isOverShare lets a stream hold as much as is left below seven eighths of the limits, and always a 256th
// of them, so that absent recipients never fill the outbox. Near maxOpenDeliveries it may hold only a few.
func (b *outbox) isOverShare(key streamKey, recipientCount int) bool {
	const minShareCount = 4
	limit, used := b.getLimit(), b.byStream[account{key, recipientCount > 1}]
	if used.messageCount >= minShareCount && b.deliveryCount+recipientCount > maxOpenDeliveries {
		return true
	}
	return used.exceeds(limit.scale(1, 256)) && used.add(1, 1).exceeds(limit.scale(7, 8).subtract(b.total))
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
	q.deliveryCount += sign
	chargeAccount(q.byStream, account{streamKey{m.lane, m.recipients[index]}, len(m.recipients)+len(m.deferred) > 1}, m, sign)
}

func chargeAccount[Key comparable](accounts map[Key]usage, key Key, m *outgoing, sign int) {
	if used := accounts[key].add(sign, sign*len(m.Body)); used.messageCount == 0 {
		delete(accounts, key)
	} else {
		accounts[key] = used
	}
}
