package service

import (
	"context"
	"encoding/json"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/ordered"
	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/store"
)

const (
	// dueReceiptPrefix is followed by the idempotency key of a duePhoneReceipt, which is the value.
	dueReceiptPrefix = "service/due-receipt/"
	// dueRevocationPrefix is followed by the normalized callsign of a revoked phone whose receipts are not stored yet. The value is empty.
	dueRevocationPrefix = "service/due-revocation/"
)

// duePhoneReceipt is a receipt that the outbox does not have yet.
type duePhoneReceipt struct {
	Recipient mesh.NodeID       `json:"recipient"`
	Batch     phoneReceiptBatch `json:"batch"`
}

// phoneReceiptQueue keeps the receipts of the handheld's phones on disk until the outbox takes them. A phone can thus acknowledge
// its inbox, and so free space, while the outbox refuses messages.
type phoneReceiptQueue struct {
	component
	refused ordered.Map[string, message.Request] // by the key of their records
}

// addReceipts returns once the disk has receipts.
func (q *phoneReceiptQueue) addReceipts(ctx context.Context, receipts []duePhoneReceipt) error {
	if len(receipts) == 0 {
		return nil
	}
	requests, operations := make([]message.Request, len(receipts)), make([]store.Operation, len(receipts))
	for index, receipt := range receipts {
		requests[index] = newPhoneReceipt(receipt.Recipient, receipt.Batch)
		operations[index] = store.Operation{Key: dueReceiptPrefix + requests[index].IdempotencyKey, Value: encodeRecord(receipt), UseReserve: true}
	}
	return q.handheld.runUntilSynced(ctx, func(done func(error)) {
		q.member.Store.Write(func(err error) {
			for index := 0; err == nil && index < len(requests); index++ {
				q.sendReceipt(operations[index].Key, requests[index])
			}
			done(err)
		}, operations...)
	})
}

// sendReceipt deletes the record key once the outbox has request, or has refused it for good.
func (q *phoneReceiptQueue) sendReceipt(key string, request message.Request) {
	q.handheld.Outbox.sendInOrder(request, func(result SendResult) {
		if !isTransientRefusal(result.Err) {
			q.member.Store.Write(nil, store.Operation{Key: key, Delete: true})
			return
		}
		if q.refused.Len() == 0 {
			q.service.config.Loop.After(rewriteInterval, q.resendRefused)
		}
		q.refused.Set(key, request)
	})
}

func (q *phoneReceiptQueue) resendRefused() {
	refused := q.refused
	q.refused = ordered.Map[string, message.Request]{}
	for key, request := range refused.All() {
		q.sendReceipt(key, request)
	}
}

// recoverReceipts resumes the receipts of earlier runs. The message of a damaged one stays at client.PhoneUnconfirmed.
func (q *phoneReceiptQueue) recoverReceipts() {
	for record, err := range q.member.Store.Read(store.KeyRange{Prefix: dueReceiptPrefix, IsResidentOnly: true}) {
		var receipt duePhoneReceipt
		if err == nil && json.Unmarshal(record.Value, &receipt) == nil {
			q.sendReceipt(record.Key, newPhoneReceipt(receipt.Recipient, receipt.Batch))
		} else {
			q.member.Store.Write(nil, store.Operation{Key: record.Key, Delete: true})
		}
	}
	for _, callsign := range store.ListFlags(q.member.Store, dueRevocationPrefix) {
		q.scheduleRevocationReport(callsign)
	}
}

// encodeRevocationFlag returns the operation that must accompany the revocation of callsign if isDue, or else ends its report.
func encodeRevocationFlag(callsign string, isDue bool) store.Operation {
	return store.Operation{Key: dueRevocationPrefix + identity.FoldCallsign(callsign), Delete: !isDue, UseReserve: true}
}

// reportRevocation tells the senders of the messages that the revoked phone callsign has not acknowledged. It is repeated
// in the background after an error, because a revocation must not depend on a read. It must not be called on the loop.
func (q *phoneReceiptQueue) reportRevocation(ctx context.Context, callsign string) {
	phones := q.handheld.Phones
	revoked := (*phones.revokedPhones.Load())[identity.FoldCallsign(callsign)]
	var err error
	if revoked != nil && !phones.isPaired(callsign) {
		err = User{q.handheld, revoked.Callsign}.sendPhoneReceipts(ctx, revoked.LastCursor, client.PhoneNotPaired)
	}
	q.service.config.Loop.Post(func() {
		if err != nil {
			q.scheduleRevocationReport(callsign)
		} else if (*phones.revokedPhones.Load())[identity.FoldCallsign(callsign)] == revoked {
			q.member.Store.Write(nil, encodeRevocationFlag(callsign, false))
		}
	})
}

func (q *phoneReceiptQueue) scheduleRevocationReport(callsign string) {
	q.service.config.Loop.After(rewriteInterval, func() {
		go func() {
			ctx, cancel := context.WithTimeout(context.Background(), syncTimeout)
			defer cancel()
			q.reportRevocation(ctx, callsign)
		}()
	})
}
