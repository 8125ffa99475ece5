// Package setsync finds the difference between two nodes' sets by comparing fingerprints of ranges, as in
// range-based set reconciliation. It exchanges only IDs; its caller transfers the items. See docs/setsync.md.
package setsync

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"math/bits"
	"strings"
)

// MaxIDBytes is the length limit of Item.ID.
const MaxIDBytes = 32

const timeBytes = 8

// Item identifies an element of a set. Items are ordered by Time, and then by ID.
type Item struct {
	// Time is any number below math.MaxUint64 that is the same on all nodes. Reconciliation is cheapest if new items have high values.
	Time uint64
	// ID has at most MaxIDBytes arbitrary bytes.
	ID string
}

// infinity is the upper bound of all items.
var infinity = Item{Time: math.MaxUint64}

// Compare returns -1, 0 or 1 if i precedes, equals or follows other.
func (i Item) Compare(other Item) int {
	if i.Time != other.Time {
		return cmp.Compare(i.Time, other.Time)
	}
	return strings.Compare(i.ID, other.ID)
}

func (i Item) isBefore(other Item) bool { return i.Compare(other) < 0 }

// GetKey returns a string that sorts as the item does.
func (i Item) GetKey() string { return string(i.appendKey(make([]byte, 0, timeBytes+MaxIDBytes))) }

func (i Item) appendKey(key []byte) []byte {
	return append(binary.BigEndian.AppendUint64(key, i.Time), i.ID...)
}

// ParseKey is the inverse of GetKey.
func ParseKey(key string) (item Item, isValid bool) {
	if len(key) < timeBytes || len(key) > timeBytes+MaxIDBytes {
		return Item{}, false
	}
	item = Item{binary.BigEndian.Uint64([]byte(key[:timeBytes])), key[timeBytes:]}
	return item, item.Time != infinity.Time
}

// computeSeparator returns the shortest bound that follows previous and does not follow next.
func computeSeparator(previous, next Item) Item {
	if previous.Time != next.Time {
		return Item{Time: next.Time}
	}
	length := 0
	for length < len(previous.ID) && length < len(next.ID)-1 && previous.ID[length] == next.ID[length] {
		length++
	}
	return Item{next.Time, next.ID[:min(length+1, len(next.ID))]}
}

// interval is the half-open range [lower, upper) of items.
type interval struct{ lower, upper Item }

// Fingerprint identifies the content of a range of a set.
type Fingerprint [16]byte

// summary is the count of some items and the sum of their hashes modulo 2^256, so it does not depend on their order.
type summary struct {
	itemCount int
	sum       [4]uint64
}

func (s *summary) add(other summary) {
	s.itemCount += other.itemCount
	var carry uint64
	for index := range s.sum {
		s.sum[index], carry = bits.Add64(s.sum[index], other.sum[index], carry)
	}
}

func summarizeItems(items []Item) (total summary) {
	var key [timeBytes + MaxIDBytes]byte
	for _, item := range items {
		hash, single := sha256.Sum256(item.appendKey(key[:0])), summary{itemCount: 1}
		for index := range single.sum {
			single.sum[index] = binary.LittleEndian.Uint64(hash[8*index:])
		}
		total.add(single)
	}
	return total
}

func (s *summary) computeFingerprint() Fingerprint {
	encoded := binary.LittleEndian.AppendUint64(make([]byte, 0, 40), uint64(s.itemCount))
	for _, word := range s.sum {
		encoded = binary.LittleEndian.AppendUint64(encoded, word)
	}
	hash := sha256.Sum256(encoded)
	return Fingerprint(hash[:])
}
