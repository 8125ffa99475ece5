package service

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/mission/roster"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/store"
)

const (
	// contentTypePhoneReceipt has a phoneReceiptBatch. Invariant: a message reads as received by a phone only after
	// that phone has acknowledged it, which the receipt of its handheld cannot say.
	contentTypePhoneReceipt = client.ContentTypeInternalPrefix + "phone-receipt+json"
	// phoneReceiptPrefix is followed by the ID of a sent message. The value is a JSON array of PhoneReceipt.
	phoneReceiptPrefix = "service/phone-receipt/"
	// maxBatchIDCount keeps a phoneReceiptBatch below message.MaxBodyBytes.
	maxBatchIDCount = 512
)

// PhoneReceipt says how far a sent message has come between a recipient handheld and one of its phones.
type PhoneReceipt struct {
	message.Phone
	State client.PhoneState
}

// phoneReceiptBatch tells the sender of MessageIDs their state at one phone of the batch's sender.
type phoneReceiptBatch struct {
	Callsign   string            `json:"callsign"`
	State      client.PhoneState `json:"state"`
	MessageIDs []string          `json:"message_ids"`
}

func isSamePhone(a, b message.Phone) bool {
	return a.Handheld == b.Handheld && identity.FoldCallsign(a.Callsign) == identity.FoldCallsign(b.Callsign)
}

// listNamedPhones returns the phones that content addresses by name.
func listNamedPhones(content message.Content) []message.Phone {
	return slices.DeleteFunc(slices.Concat(content.RecipientPhones, content.NamedPhones), func(phone message.Phone) bool { return phone.Callsign == "" })
}

// expectsPhoneReceipt reports whether delivery names the user's phone, assigns it, or answers one of its messages.
func (u User) expectsPhoneReceipt(ctx context.Context, delivery message.Delivery) (bool, error) {
	own := message.Phone{Handheld: u.member.ID, Callsign: u.Phone}
	if isInternal(delivery.Content) {
		return false, nil
	}
	if slices.ContainsFunc(listNamedPhones(delivery.Content), func(named message.Phone) bool { return isSamePhone(named, own) }) {
		return true, nil
	}
	response, isResponse := (client.Content{ContentType: delivery.ContentType, Data: delivery.Body}).Decode().(*client.Response)
	if !isResponse || !u.canSeeDelivery(delivery) {
		return false, nil
	}
	if response.AssigneeAddress == u.GetContact().Address() {
		return true, nil
	}
	ownIDs := slices.DeleteFunc(response.MessageIDs, func(text string) bool {
		id, err := message.ParseID(text)
		return err != nil || id.Sender.ID != u.member.ID
	})
	if len(ownIDs) == 0 {
		return false, nil
	}
	return readOnLoop(ctx, u.Handheld, func() (bool, error) {
		var readErr error
		for _, id := range ownIDs {
			status, err := u.member.Messages.ReadStatus(id)
			if err == nil && status.SenderPhone == u.Phone {
				return true, nil
			}
			if errors.Is(err, store.ErrUnreadable) {
				readErr = err
			}
		}
		return false, readErr
	})
}

// sendPhoneReceipts reports state for the entries from the user's read cursor to lastCursor that expect a receipt.
// It returns once the disk has those receipts. After an error, it has sent none.
func (u User) sendPhoneReceipts(ctx context.Context, lastCursor uint64, state client.PhoneState) error {
	if u.Phone == "" {
		return nil
	}
	entries, err := readOnLoop(ctx, u.Handheld, func() (iter.Seq2[message.Delivery, error], error) {
		readCursor := u.member.Messages.GetReadCursor(u.Phone)
		if lastCursor <= readCursor || !u.member.Messages.IsCursorIssued(lastCursor) {
			return nil, nil
		}
		return u.member.Messages.SelectInbox(readCursor+1, false), nil
	})
	if entries == nil {
		return err
	}
	idsBySender := map[mesh.NodeID][]string{}
	for delivery, readErr := range entries {
		if errors.Is(readErr, store.ErrUnreadable) {
			return readErr
		}
		if delivery.Cursor > lastCursor {
			break
		}
		isExpected, err := u.expectsPhoneReceipt(ctx, delivery)
		if err != nil {
			return err
		}
		if sender := delivery.ID.Sender.ID; isExpected {
			idsBySender[sender] = append(idsBySender[sender], delivery.ID.String())
		}
		if delivery.Cursor == lastCursor { // a later entry may be unreadable
			break
		}
	}
	var receipts []duePhoneReceipt
	for sender, ids := range idsBySender {
		for batch := range slices.Chunk(ids, maxBatchIDCount) {
			receipts = append(receipts, duePhoneReceipt{sender, phoneReceiptBatch{u.Phone, state, batch}})
		}
	}
	return u.phoneReceipts.addReceipts(ctx, receipts)
}

func newPhoneReceipt(recipient mesh.NodeID, batch phoneReceiptBatch) message.Request {
	return message.Request{
		Content:        message.Content{ContentType: contentTypePhoneReceipt, Body: encodeRecord(batch)},
		Recipients:     []mesh.NodeID{recipient},
		IdempotencyKey: fmt.Sprintf("%sphone-receipt/%s/%s/%s/%d", AutomaticKeyPrefix, batch.Callsign, batch.State, batch.MessageIDs[0], len(batch.MessageIDs)),
	}
}

// recordPhoneReceipts is called on the loop with each delivery.
func (o *Outbox) recordPhoneReceipts(delivery message.Delivery) {
	var batch phoneReceiptBatch
	if delivery.ContentType != contentTypePhoneReceipt || json.Unmarshal(delivery.Body, &batch) != nil || len(batch.Callsign) > roster.MaxPhoneCallsignBytes {
		return
	}
	added := PhoneReceipt{message.Phone{Handheld: delivery.ID.Sender.ID, Callsign: batch.Callsign}, batch.State}
	for _, id := range batch.MessageIDs {
		o.handheld.derived.writeRecord(delivery.Cursor, func() ([]store.Operation, error) {
			_, sentErr := o.member.Messages.ReadStatus(id)
			receipts, err := readPhoneReceipts(id, o.member.Store.Get)
			if errors.Is(sentErr, store.ErrUnreadable) {
				err = sentErr
			}
			if sentErr != nil || err != nil {
				return nil, err
			}
			return []store.Operation{{Key: phoneReceiptPrefix + id, Value: encodeRecord(mergePhoneReceipt(receipts, added)), Archive: true, UseReserve: true}}, nil
		})
	}
}

// mergePhoneReceipt keeps one receipt for each phone. client.PhoneReceived is final.
func mergePhoneReceipt(receipts []PhoneReceipt, added PhoneReceipt) []PhoneReceipt {
	index := slices.IndexFunc(receipts, func(known PhoneReceipt) bool { return isSamePhone(known.Phone, added.Phone) })
	if index < 0 {
		return append(receipts, added)
	}
	if receipts[index].State != client.PhoneReceived {
		receipts[index] = added
	}
	return receipts
}

// readPhoneReceipts returns none for a record that is absent or lost. get is a method of store.Store.
func readPhoneReceipts(id string, get func(key string) ([]byte, error)) (receipts []PhoneReceipt, _ error) {
	record, err := get(phoneReceiptPrefix + id)
	if errors.Is(err, store.ErrUnreadable) {
		return nil, err
	}
	_ = json.Unmarshal(record, &receipts) // the store has verified its checksum
	return receipts, nil
}

// ListPhoneReceipts returns, for each of statuses, the state of every phone that it names or that has confirmed it.
func (o *Outbox) ListPhoneReceipts(ctx context.Context, statuses []message.Status) ([][]PhoneReceipt, error) {
	mayHaveReceipts := func(status message.Status) bool {
		return status.ContentType == client.ContentTypeResponse || len(listNamedPhones(status.Content)) > 0
	}
	receipts := make([][]PhoneReceipt, len(statuses))
	if !slices.ContainsFunc(statuses, mayHaveReceipts) {
		return receipts, nil
	}
	return readOnLoop(ctx, o.handheld, func() (_ [][]PhoneReceipt, readErr error) {
		for index, status := range statuses {
			if !mayHaveReceipts(status) {
				continue
			}
			receipts[index] = nil
			for _, phone := range listNamedPhones(status.Content) {
				receipts[index] = mergePhoneReceipt(receipts[index], PhoneReceipt{phone, client.PhoneUnconfirmed})
			}
			stored, err := readPhoneReceipts(status.ID.String(), o.member.Store.GetSynced)
			if err != nil {
				readErr = err // the loop continues, so that one prefetch loads every record
			}
			for _, receipt := range stored {
				receipts[index] = mergePhoneReceipt(receipts[index], receipt)
			}
		}
		return receipts, readErr
	})
}
