package job

import (
	"bytes"
	"errors"
	"time"

	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/store"
)

// An excluded drone knows neither when its fault began nor which of its results its partners have repeated. It therefore
// doubts every result to which it has contributed, as far back as its tombstones reach, also across restarts. A job that
// has left it without a receipt has only the mark of a tombstone.
const (
	// sweepKey holds the order key of the newest tombstone that the sweep has yet to visit.
	sweepKey = "job-doubt-sweep"
	// The sweep visits sweepBatchLength tombstones in each sweepInterval, so that its corrections displace no jobs.
	sweepInterval, sweepBatchLength = 500 * time.Millisecond, 32
)

type doubtSweep struct {
	nextKey string // empty unless a sweep is in progress
	sweepAt time.Duration
}

// recoverSweep starts again at the newest tombstone if the record is damaged.
func (v *verifier) recoverSweep() {
	switch value, err := v.config.Store.Get(sweepKey); {
	case err == nil:
		v.nextKey = string(value)
	case !errors.Is(err, store.ErrNotFound):
		v.startSweep()
	}
}

func (v *verifier) startSweep() { v.setSweepKey(getOrderedKey(tombstoneOrderPrefix, ^uint64(0))) }

func (v *verifier) setSweepKey(key string) {
	v.nextKey = key
	v.config.Store.Write(nil, store.Operation{Key: sweepKey, Value: []byte(key), Delete: key == "", UseReserve: true})
}

// advanceSweep waits while many corrections are unconfirmed, and leaves the recent scans to doubtOwnResult.
func (v *verifier) advanceSweep(now time.Duration) {
	if v.nextKey == "" || now < v.sweepAt || v.corrections.unconfirmed.Len() >= maxRecentScans {
		return
	}
	v.sweepAt = now + sweepInterval
	var ids []ID
	nextKey, visitedCount := "", 0
	for stored, err := range v.config.Store.Read(store.KeyRange{Prefix: tombstoneOrderPrefix, Start: v.nextKey, IsDescending: true}) {
		if errors.Is(err, store.ErrUnreadable) {
			return
		}
		if visitedCount++; visitedCount > sweepBatchLength {
			nextKey = stored.Key
			break
		}
		if encodedID, hasContributed := bytes.CutPrefix(stored.Value, []byte(contributionMark+tombstonePrefix)); hasContributed && err == nil {
			ids = append(ids, readID(wire.NewReader(encodedID)))
		}
	}
	for _, id := range ids {
		if scan := v.recentScans.Get(id); scan == nil || !scan.hasContributed {
			v.corrections.addCorrection(Correction{Job: id, State: Doubted})
		}
	}
	v.setSweepKey(nextKey)
}
