package service

import (
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/store"
)

// derivedRecords writes the records that follow from inbox entries: correspondents, guests and the receipts of phones.
//
// Invariant: the cursor of logReader stays before an entry until its records are synced or precede that cursor in the store.
// Each start applies the later entries again.
type derivedRecords struct {
	component
	pendingCounts map[uint64]int // of the unsynced records, by the cursor of their entry
}

// applyDelivery is called on the loop with each new or replayed entry, in order.
func (d *derivedRecords) applyDelivery(delivery message.Delivery) {
	d.handheld.Inbox.recordCorrespondent(delivery)
	d.handheld.Guests.recordDelivery(delivery)
	d.handheld.Outbox.recordPhoneReceipts(delivery)
}

// writeRecord writes the result of build for the entry with cursor, and repeats that after a failed read or a refused write.
// build must change nothing; see store.Store.Prefetch. It returns no operation if the entry needs none.
func (d *derivedRecords) writeRecord(cursor uint64, build func() ([]store.Operation, error)) {
	d.pendingCounts[cursor]++
	d.tryWrite(cursor, build)
}

func (d *derivedRecords) tryWrite(cursor uint64, build func() ([]store.Operation, error)) {
	finish := func(err error) {
		if err != nil {
			d.service.config.Loop.After(rewriteInterval, func() { d.tryWrite(cursor, build) })
		} else if d.pendingCounts[cursor]--; d.pendingCounts[cursor] == 0 {
			delete(d.pendingCounts, cursor)
		}
	}
	var operations []store.Operation
	var err error
	d.member.Store.Prefetch(func() { operations, err = build() }, func() {
		if err == nil && len(operations) > 0 {
			d.member.Store.Write(finish, operations...)
		} else {
			finish(err)
		}
	})
}

// limitCursor returns the highest cursor up to cursor that precedes every entry with an unsynced record.
func (d *derivedRecords) limitCursor(cursor uint64) uint64 {
	for pending := range d.pendingCounts {
		cursor = min(cursor, pending-1)
	}
	return cursor
}
