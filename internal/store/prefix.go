package store

import (
	"iter"
	"strings"
	"time"
)

// WithPrefix returns a view of base that holds the keys starting with prefix. Several nodes can share
// one log, and its syncs, if no prefix is a prefix of another.
func WithPrefix(base Store, prefix string) Store { return &prefixStore{base, prefix} }

type prefixStore struct {
	base   Store
	prefix string
}

func (s *prefixStore) Write(done func(error), operations ...Operation) {
	s.base.Write(done, s.addPrefix(operations)...)
}

func (s *prefixStore) WriteBlocking(operations ...Operation) error {
	return s.base.WriteBlocking(s.addPrefix(operations)...)
}

func (s *prefixStore) addPrefix(operations []Operation) []Operation {
	prefixed := make([]Operation, len(operations))
	for index, operation := range operations {
		operation.Key = s.prefix + operation.Key
		prefixed[index] = operation
	}
	return prefixed
}

func (s *prefixStore) Get(key string) ([]byte, error) { return s.base.Get(s.prefix + key) }

func (s *prefixStore) GetSynced(key string) ([]byte, error) { return s.base.GetSynced(s.prefix + key) }

func (s *prefixStore) Prefetch(probe, done func()) { s.base.Prefetch(probe, done) }

func (s *prefixStore) Read(keys KeyRange) iter.Seq2[Record, error] {
	keys.Prefix = s.prefix + keys.Prefix
	if keys.Start != "" {
		keys.Start = s.prefix + keys.Start
	}
	records := s.base.Read(keys)
	return func(yield func(Record, error) bool) {
		records(func(record Record, err error) bool {
			record.Key = strings.TrimPrefix(record.Key, s.prefix)
			return yield(record, err)
		})
	}
}

func (s *prefixStore) GetSyncDelay() time.Duration { return s.base.GetSyncDelay() }

func (s *prefixStore) GetFault() string { return s.base.GetFault() }

func (s *prefixStore) HasLostWrites() bool { return s.base.HasLostWrites() }

func (s *prefixStore) GetRestoreID() []byte { return s.base.GetRestoreID() }

func (s *prefixStore) GetFreeBytes() int64 { return s.base.GetFreeBytes() }

func (s *prefixStore) GetUnusedBytes() int64 { return s.base.GetUnusedBytes() }
