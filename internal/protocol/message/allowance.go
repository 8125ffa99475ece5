package message

import (
	"slices"

	"github.com/vuhara/swarmnet/internal/store"
)

const (
	// allowancePrefix precedes the name of a reader. The value is its allowance.
	allowancePrefix = "m/a/"
	// Each reader may exceed a full inbox by its size divided by allowanceDivisor.
	allowanceDivisor = 128
)

// allowance counts what a full inbox has taken for one of several readers since that reader last acknowledged
// all of it. The unread entries of one person thus cannot keep out the messages for the others.
type allowance struct {
	used       usage
	lastCursor uint64 // of the newest entry that is counted
}

func (b *inbox) loadAllowances() {
	b.allowances = map[string]allowance{}
	for record := range readResident(b.store, allowancePrefix) {
		value := openRecord(record.Value)
		b.allowances[record.Key[len(allowancePrefix):]] = allowance{usage{value.Size(), value.Size()}, value.Uint()}
	}
}

func (b *inbox) getUsedAllowance(reader string) usage {
	current := b.allowances[reader]
	if b.readCursors[reader] < current.lastCursor {
		return current.used
	}
	return usage{}
}

// hasAllowances reports whether a full inbox would take delivery. The readers of a message that is only
// announced are unknown, so it counts as fitting until it has been received once.
func (b *inbox) hasAllowances(delivery *Delivery, sizeBytes int) bool {
	if len(b.listReaders(Delivery{})) < 2 || !b.hasSpace(usage{1, sizeBytes}, int(b.store.GetFreeBytes()), maxAllowanceToFreeRatio) {
		return false
	}
	limit := usage{b.tuning.InboxRetentionMessages, min(b.tuning.InboxRetentionBytes, b.retained.sizeBytes)}.scale(1, allowanceDivisor)
	return delivery.ID == ID{} || !slices.ContainsFunc(b.listReaders(*delivery), func(reader string) bool { return b.getUsedAllowance(reader).add(1, 1).exceeds(limit) })
}

// chargeAllowances reports whether delivery fits the allowances of its readers. It must then be appended next.
func (b *inbox) chargeAllowances(delivery *Delivery, sizeBytes int) bool {
	if !b.hasAllowances(delivery, sizeBytes) {
		return false
	}
	batch := b.getQueuedBatch()
	for _, reader := range b.listReaders(*delivery) {
		previous, used := b.allowances[reader], b.getUsedAllowance(reader).add(1, sizeBytes)
		batch.rollbacks = append(batch.rollbacks, func() { b.allowances[reader] = previous })
		b.allowances[reader] = allowance{used, b.nextCursor}
		value := beginRecord().Size(used.messageCount).Size(used.sizeBytes).Uint(b.nextCursor)
		batch.operations = append(batch.operations, store.Operation{Key: allowancePrefix + reader, Value: value})
	}
	return true
}
