package service

import (
	"cmp"
	"context"
	"iter"

	"github.com/vuhara/swarmnet/internal/store"
)

// Record is the result of reading one key of the handheld's store.
type Record struct {
	Key   string
	Value []byte // must not be modified
	Err   error
}

// RecordStore gives the incident log and the gateways access to the store of a handheld.
type RecordStore struct{ component }

// ReadRecords returns one Record for each of keys. It reads the disk outside the loop.
func (s *RecordStore) ReadRecords(ctx context.Context, keys []string) ([]Record, error) {
	return readOnLoop(ctx, s.handheld, func() ([]Record, error) {
		records := make([]Record, len(keys))
		for index, key := range keys {
			value, err := s.member.Store.Get(key)
			records[index] = Record{key, value, err}
		}
		return records, nil
	})
}

// VisitRecords calls visit with each record under prefix, in key order, until it returns an error.
func (s *RecordStore) VisitRecords(ctx context.Context, prefix string, visit func(Record) error) error {
	return s.visitRange(ctx, store.KeyRange{Prefix: prefix}, visit)
}

func (s *RecordStore) visitRange(ctx context.Context, keys store.KeyRange, visit func(Record) error) error {
	records, err := callOnLoop(ctx, s.service, func() (iter.Seq2[store.Record, error], error) {
		return s.member.Store.Read(keys), nil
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

// WriteRecords applies operations atomically, and returns once they are on disk.
func (s *RecordStore) WriteRecords(ctx context.Context, operations []store.Operation) error {
	return s.handheld.runUntilDone(ctx, func(done func(error)) { s.member.Store.Write(done, operations...) })
}

// GetRestoreID is store.Store.GetRestoreID.
func (s *RecordStore) GetRestoreID(ctx context.Context) ([]byte, error) {
	return callOnLoop(ctx, s.service, func() ([]byte, error) { return s.member.Store.GetRestoreID(), nil })
}
