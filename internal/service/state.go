package service

import (
	"context"

	"github.com/vuhara/swarmnet/internal/store"
)

// statePrefix is followed by the name of a gateway's state. Format 1 stored only inbox cursors there.
const statePrefix = "service/cursor/"

// LoadState returns the value that was saved under name, or nil.
func (s *RecordStore) LoadState(ctx context.Context, name string) ([]byte, error) {
	return readOnLoop(ctx, s.handheld, func() ([]byte, error) {
		value, _ := s.member.Store.Get(statePrefix + name) // a gateway can start without its state
		return value, nil
	})
}

// SaveState stores a small value under name. It is durable with the next message, or within about a second.
func (s *RecordStore) SaveState(name string, value []byte) {
	s.service.config.Loop.Post(func() {
		s.member.Store.Write(nil, store.Operation{Key: statePrefix + name, Value: value, UseReserve: true})
	})
}

// WriteState is SaveState that returns once value is on disk.
func (s *RecordStore) WriteState(ctx context.Context, name string, value []byte) error {
	return s.WriteRecords(ctx, []store.Operation{{Key: statePrefix + name, Value: value, UseReserve: true}})
}
