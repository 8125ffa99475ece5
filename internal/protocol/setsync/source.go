package setsync

import (
	"errors"
	"iter"

	"github.com/tidwall/btree"

	"github.com/vuhara/swarmnet/internal/store"
)

// Source yields the items that do not precede lower, in ascending order. An error ends the iteration.
type Source func(lower Item) iter.Seq2[Item, error]

// NewStoreSource returns the Source whose items are the synced records with the keys prefix + Item.GetKey().
// It omits a corrupt record, so that reconciliation reports its item as missing.
func NewStoreSource(records store.Store, prefix string) Source {
	return func(lower Item) iter.Seq2[Item, error] {
		return func(yield func(Item, error) bool) {
			for record, err := range records.Read(store.KeyRange{Prefix: prefix, Start: prefix + lower.GetKey(), IsSyncedOnly: true, IsOnLoop: true}) {
				if errors.Is(err, store.ErrCorrupt) {
					continue
				}
				if err != nil {
					yield(Item{}, err)
					return
				}
				if item, isValid := ParseKey(record.Key[len(prefix):]); isValid && !yield(item, nil) {
					return
				}
			}
		}
	}
}

// MemorySet is a Set that stores its items in memory.
type MemorySet struct {
	*Set
	items *btree.BTreeG[Item]
}

// NewMemorySet returns an empty set.
func NewMemorySet() *MemorySet {
	items := btree.NewBTreeGOptions(Item.isBefore, btree.Options{NoLocks: true})
	return &MemorySet{items: items, Set: NewSet(func(lower Item) iter.Seq2[Item, error] {
		return func(yield func(Item, error) bool) {
			items.Ascend(lower, func(item Item) bool { return yield(item, nil) })
		}
	})}
}

// Add inserts item if it is absent.
func (m *MemorySet) Add(item Item) {
	if _, wasPresent := m.items.Set(item); !wasPresent {
		m.Invalidate(item)
	}
}

// Remove deletes item if it is present.
func (m *MemorySet) Remove(item Item) {
	if _, wasPresent := m.items.Delete(item); wasPresent {
		m.Invalidate(item)
	}
}

// Has reports whether item is present.
func (m *MemorySet) Has(item Item) bool {
	_, isPresent := m.items.Get(item)
	return isPresent
}
