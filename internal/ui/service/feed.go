package service

import (
	"cmp"
	"context"
	"iter"

	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/store"
)

// Record is the result of reading one key of the handheld's store.
type Record struct {
	Key   string
	Value []byte // must not be modified
	Err   error
}

// ObserveMessages calls onSent after each change of a sent message, and onReceived after each delivery. Both
// run on the loop and must not block.
func (h *Handheld) ObserveMessages(ctx context.Context, onSent, onReceived func()) error {
	return h.service.config.Loop.Call(ctx, func() {
		h.member.Messages.Observe(func(message.Status) { onSent() })
		h.member.Messages.ObserveInbox(func(message.Delivery) { onReceived() })
	})
}

// ReadRecords returns one Record for each of keys. It reads the disk outside the loop.
func (h *Handheld) ReadRecords(ctx context.Context, keys []string) ([]Record, error) {
	return readOnLoop(ctx, h, func() ([]Record, error) {
		records := make([]Record, len(keys))
		for index, key := range keys {
			value, err := h.member.Store.Get(key)
			records[index] = Record{key, value, err}
		}
		return records, nil
	})
}

// VisitRecords calls visit with each record under prefix, in key order, until it returns an error.
func (h *Handheld) VisitRecords(ctx context.Context, prefix string, visit func(Record) error) error {
	records, err := callOnLoop(ctx, h.service, func() (iter.Seq2[store.Record, error], error) {
		return h.member.Store.Read(store.KeyRange{Prefix: prefix}), nil
	})
	if err != nil {
		return err
	}
	for record, readErr := range records {
		err = cmp.Or(ctx.Err(), visit(Record{record.Key, record.Value, readErr}))
		if err != nil {
			break
		}
	}
	return err
}

// GetUnusedBytes returns the space that is left in the handheld's store, also while its disk fails or stalls.
func (h *Handheld) GetUnusedBytes(ctx context.Context) (int64, error) {
	return readOnLoop(ctx, h, func() (int64, error) { return h.member.Store.GetUnusedBytes(), nil })
}

// WriteRecords applies operations atomically, and returns once they are on disk.
func (h *Handheld) WriteRecords(ctx context.Context, operations []store.Operation) error {
	return h.runUntilDone(ctx, func(done func(error)) { h.member.Store.Write(done, operations...) })
}

// PostRecords is WriteRecords for records whose loss is tolerable. It does not wait, and only logs a failure.
func (h *Handheld) PostRecords(operations []store.Operation) {
	h.service.config.Loop.Post(func() {
		h.member.Store.Write(func(err error) {
			if err != nil {
				h.service.config.Logger.Warn("records were not stored", "first_key", operations[0].Key, "error", err)
			}
		}, operations...)
	})
}
