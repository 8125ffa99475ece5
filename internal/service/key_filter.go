package service

import (
	"hash/maphash"
	"sync/atomic"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

// keyFilterBitCount gives 3% of false positives with 100,000 keys.
const keyFilterBitCount = 1 << 20

var keyFilterSeed = maphash.MakeSeed()

// keyFilter is a Bloom filter of the idempotency keys of jobs. It lets a request with a new key be refused without
// the event loop, and is safe for concurrent use.
type keyFilter [keyFilterBitCount / 64]atomic.Uint64

func getKeyBits(handheld mesh.NodeID, key string) [2]uint64 {
	hash := maphash.String(keyFilterSeed, key) ^ maphash.Comparable(keyFilterSeed, handheld)
	return [2]uint64{hash % keyFilterBitCount, hash >> 32 % keyFilterBitCount}
}

func (f *keyFilter) addKey(handheld mesh.NodeID, key string) {
	for _, bit := range getKeyBits(handheld, key) {
		f[bit/64].Or(1 << (bit % 64))
	}
}

func (f *keyFilter) mayContainKey(handheld mesh.NodeID, key string) bool {
	for _, bit := range getKeyBits(handheld, key) {
		if f[bit/64].Load()&(1<<(bit%64)) == 0 {
			return false
		}
	}
	return true
}

// loadKeys adds the keys of earlier incarnations to the service's keyFilter, in the background.
func (s *Submitter) loadKeys() {
	s.service.config.Loop.Post(func() {
		keys := s.member.Jobs.ReadKeys()
		go func() {
			for key, err := range keys {
				if err != nil {
					return // every lookup then asks the ledger
				}
				s.service.jobKeys.addKey(s.member.ID, key)
			}
			s.areKeysLoaded.Store(true)
		}()
	})
}

// isKeyNew reports whether no job has key. It may return false for a new one.
func (s *Submitter) isKeyNew(key string) bool {
	return s.areKeysLoaded.Load() && !s.service.jobKeys.mayContainKey(s.member.ID, key)
}
