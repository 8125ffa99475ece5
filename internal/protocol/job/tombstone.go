package job

import (
	"bytes"
	"errors"
	"strings"

	"github.com/vuhara/swarmnet/internal/store"
)

const (
	tombstonePrefix = "job-tombstone/" // the receipt, by job ID
	// tombstoneOrderPrefix precedes the bytes charged for all tombstones up to this one. The value is its key.
	tombstoneOrderPrefix = "job-tombstone-order/"
	// contributionMark precedes that value if this drone has computed a part of the job's result; see doubtSweep.
	contributionMark = "+"
	// maxTombstoneBytes holds about a day of a drone's jobs at the peak load.
	maxTombstoneBytes      = 256 << 20
	tombstoneOverheadBytes = 128
	// minFreeBytes is the free space below which tombstones yield to other data.
	minFreeBytes = 4 * MaxInputBytes
)

// tombstones keeps the outcomes that receipts named, so that a handheld with a rolled-back disk can adopt
// them. They are in the store's archive, and the oldest yield when space runs out.
type tombstones struct {
	store         store.Store
	capacityBytes uint64
	// start and end are the charged bytes before the oldest tombstone and after the newest.
	start, end uint64
	isLoaded   bool // start and end are known
}

// loadBounds reads start and end unless they are known, and reports whether they are.
func (s *tombstones) loadBounds() bool {
	if s.isLoaded {
		return true
	}
	start, startErr := readFirstNumber(s.store, store.KeyRange{Prefix: tombstoneOrderPrefix})
	end, endErr := readFirstNumber(s.store, store.KeyRange{Prefix: tombstoneOrderPrefix, IsDescending: true})
	if startErr == nil && endErr == nil {
		s.start, s.end, s.isLoaded = start, end, true
	}
	return s.isLoaded
}

// allocateTombstone returns the writes that add the newest tombstone.
func (s *tombstones) allocateTombstone(key string, receipt []byte) []store.Operation {
	s.end += uint64(tombstoneOverheadBytes + len(receipt))
	return []store.Operation{
		{Key: key, Value: receipt, Archive: true, UseReserve: true, IsLazy: true},
		{Key: getOrderedKey(tombstoneOrderPrefix, s.end), Value: []byte(key), Archive: true},
	}
}

// addContribution records that other drones may deliver this drone's work on the job id. The next tombstone evicts for it.
func (s *tombstones) addContribution(id ID) {
	if s.loadBounds() {
		s.end += tombstoneOverheadBytes
		s.store.Write(nil, store.Operation{Key: getOrderedKey(tombstoneOrderPrefix, s.end), Value: []byte(contributionMark + id.getKey(tombstonePrefix)), Archive: true})
	}
}

// addTombstone stores receipt, and passes done to the store. It starts no sync of its own.
func (s *tombstones) addTombstone(id ID, receipt []byte, hasContributed bool, done func(error)) {
	if !s.loadBounds() {
		return // the partner has one too
	}
	key := id.getKey(tombstonePrefix)
	operations := s.allocateTombstone(key, bytes.Clone(receipt))
	if hasContributed {
		operations[1].Value = []byte(contributionMark + key)
	}
	s.store.Write(done, operations...)
	const evictionCount = 64 // a batch keeps most additions from reading the disk
	usedBytes := s.end - s.start
	if usedBytes <= s.capacityBytes && (usedBytes <= s.capacityBytes/256 || s.store.GetUnusedBytes() >= minFreeBytes) {
		return
	}
	var deletions []store.Operation
	for stored, err := range s.store.Read(store.KeyRange{Prefix: tombstoneOrderPrefix, Start: getOrderedKey(tombstoneOrderPrefix, s.start), IsOnLoop: true}) {
		if errors.Is(err, store.ErrUnreadable) || len(deletions) >= 2*evictionCount {
			break
		}
		s.start = parseOrderedKey(stored.Key)
		deletions = append(deletions, store.Operation{Key: stored.Key, Delete: true, Archive: true})
		if err == nil {
			deletions = append(deletions, store.Operation{Key: strings.TrimPrefix(string(stored.Value), contributionMark), Delete: true, Archive: true})
		}
	}
	if len(deletions) > 0 {
		s.store.Write(nil, deletions...)
	}
}

// findReceipt returns the receipt of the job id, or nil if there is none or it is lost for good.
func (s *tombstones) findReceipt(id ID) ([]byte, error) {
	receipt, err := s.store.Get(id.getKey(tombstonePrefix))
	if errors.Is(err, store.ErrNotFound) || errors.Is(err, store.ErrCorrupt) {
		return nil, nil
	}
	return receipt, err
}
