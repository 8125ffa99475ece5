package store

import (
	"iter"
	"slices"
)

// Scan implements Store.
func (e *Engine) Scan(prefix string, visit func(key string, value []byte)) {
	for key, value := range e.Select(KeyRange{Prefix: prefix, IsResidentOnly: true}) {
		visit(key, value)
	}
}

// Range implements Store.
func (e *Engine) Range(keys KeyRange, visit func(key string, value []byte) bool) {
	e.Select(keys)(visit)
}

// Select implements Store.
func (e *Engine) Select(keys KeyRange) iter.Seq2[string, []byte] {
	records := e.Read(keys)
	return func(yield func(string, []byte) bool) {
		records(func(record Record, err error) bool {
			return err != nil || yield(record.Key, slices.Clone(record.Value))
		})
	}
}

// ObserveCorruption implements Store. The store repairs resident records itself, so observer is never called.
func (e *Engine) ObserveCorruption(func(key string)) {}
