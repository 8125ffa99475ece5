// Package ordered provides a map with a deterministic iteration order.
package ordered

import "iter"

// Map iterates in insertion order. Unlike the common ordered-map libraries, it allows any entry to be
// set or deleted during iteration, which protocol callbacks do. The zero value is an empty map.
type Map[K comparable, V any] struct {
	index      map[K]*entry[K, V]
	head, tail *entry[K, V]
	// length is len(index), which would read another cache line. Many maps are polled in every tick.
	length int
}

type entry[K comparable, V any] struct {
	key            K
	value          V
	previous, next *entry[K, V]
	deleted        bool
}

// Len returns the number of entries.
func (m *Map[K, V]) Len() int { return m.length }

// Get returns the value of key, or the zero value.
func (m *Map[K, V]) Get(key K) (value V) {
	if found := m.index[key]; found != nil {
		return found.value
	}
	return value
}

// Has reports whether key is present.
func (m *Map[K, V]) Has(key K) bool { return m.index[key] != nil }

// Set stores value. An existing key keeps its position.
func (m *Map[K, V]) Set(key K, value V) {
	if found := m.index[key]; found != nil {
		found.value = value
		return
	}
	if m.index == nil {
		m.index = map[K]*entry[K, V]{}
	}
	added := &entry[K, V]{key: key, value: value, previous: m.tail}
	if m.tail == nil {
		m.head = added
	} else {
		m.tail.next = added
	}
	m.tail, m.index[key], m.length = added, added, m.length+1
}

// Delete removes key if it is present.
func (m *Map[K, V]) Delete(key K) {
	found := m.index[key]
	if found == nil {
		return
	}
	delete(m.index, key)
	found.deleted, m.length = true, m.length-1
	if found.previous == nil {
		m.head = found.next
	} else {
		found.previous.next = found.next
	}
	if found.next == nil {
		m.tail = found.previous
	} else {
		found.next.previous = found.previous
	}
}

// All iterates over the entries. An entry added during iteration may or may not be visited.
func (m *Map[K, V]) All() iter.Seq2[K, V] {
	return func(yield func(K, V) bool) {
		for current := m.head; current != nil; current = current.next {
			if !current.deleted && !yield(current.key, current.value) {
				return
			}
		}
	}
}

// Trim deletes the oldest entries beyond limit, and passes each to onDelete unless that is nil.
func (m *Map[K, V]) Trim(limit int, onDelete func(K, V)) {
	for m.Len() > limit {
		oldest := m.head
		m.Delete(oldest.key)
		if onDelete != nil {
			onDelete(oldest.key, oldest.value)
		}
	}
}
