package replica

import (
	"errors"
	"strings"

	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/mission/event"
	"github.com/vuhara/swarmnet/internal/store"
)

// scrubKey exists while a scrub is unfinished, and holds its reportsAll. A scrub deletes a lost event before the items of
// that event, so no read would find the damage again after a restart between the two.
const scrubKey = "mission/scrub"

// scrubber restores the links and sets after disk damage. It indexes every intact event again, and removes each lost
// one from its sets, so that a peer supplies it.
type scrubber struct {
	isRunning bool
	nextKey   string
	// reportsAll is set if the subscriber may have lost records too, and must fold every event again.
	reportsAll bool
	isRepeated bool // reportsAll was set after its beginning, so another one follows
	lostCount  int
}

// recoverScrub starts a scrub if the last run has left one unfinished, or has lost records together with their keys.
func (r *Replica) recoverScrub() {
	value, err := r.config.Store.Get(scrubKey)
	isUnfinished := !errors.Is(err, store.ErrNotFound)
	r.scrub.reportsAll = isUnfinished && (err != nil || wire.NewReader(value).Bool())
	if isUnfinished || r.config.Store.HasLostWrites() {
		r.startScrub()
	}
	if r.config.Store.HasLostWrites() { // the store reports it again only until the writes of this start are synced
		r.unwritten.Set(LossKey, store.Operation{Key: LossKey, Value: []byte{}, Archive: true})
		r.unwrittenChanges = append(r.unwrittenChanges, Change{Key: LossKey})
		r.Flush(func(error) {}) // writeChanges repeats a refused write
	}
}

// reportDamage is called with each transaction that has ended.
func (r *Replica) reportDamage(t *transaction) {
	if t.hasDamage {
		r.startScrub()
	}
}

// ReportAllEvents gives the subscriber a change for every event, also across a restart that follows the next Flush.
func (r *Replica) ReportAllEvents() {
	r.scrub.reportsAll, r.scrub.isRepeated = true, r.scrub.isRunning
	r.startScrub()
	r.markScrub()
}

func (r *Replica) markScrub() {
	r.unwritten.Set(scrubKey, store.Operation{Key: scrubKey, Value: wire.Buffer(nil).Bool(r.scrub.reportsAll)})
}

func (r *Replica) startScrub() {
	if !r.scrub.isRunning {
		r.scrub.isRunning, r.scrub.nextKey = true, eventPrefix
		r.markScrub()
		r.config.After(0, r.continueScrub)
	}
}

// continueScrub handles the next events, and after the last of those the next items.
func (r *Replica) continueScrub() {
	prefix := eventPrefix
	if strings.HasPrefix(r.scrub.nextKey, itemPrefix) {
		prefix = itemPrefix
	}
	var keys, lostKeys []string
	for stored, err := range r.config.Store.Read(store.KeyRange{Prefix: prefix, Start: r.scrub.nextKey, IsOnLoop: true}) {
		if errors.Is(err, store.ErrUnreadable) {
			r.config.After(retryDelay, r.continueScrub)
			return
		}
		if keys = append(keys, stored.Key); err != nil {
			lostKeys = append(lostKeys, stored.Key)
		}
		if len(keys) == maxBatchCount {
			break
		}
	}
	r.enqueue(input{apply: func(t *transaction) {
		for _, key := range lostKeys {
			if _, isRestored := t.get(key); !isRestored {
				t.delete(key)
			}
		}
		for _, key := range keys {
			t.scrubRecord(key)
		}
	}, done: func() {
		switch {
		case len(keys) == maxBatchCount:
			r.scrub.nextKey = keys[len(keys)-1] + "\x00"
		case prefix == eventPrefix:
			r.scrub.nextKey = itemPrefix
		default:
			r.Flush(func(error) { r.finishScrub() })
			return
		}
		if prefix == eventPrefix {
			r.scrub.lostCount += len(lostKeys)
		}
		r.config.After(busyInterval/10, r.continueScrub)
	}})
}

func (t *transaction) scrubRecord(key string) {
	if _, item, isItem := parseItemKey(key); isItem {
		if t.getEventOrTombstone(event.ReadID(wire.NewReader([]byte(item.ID)))) == nil {
			t.delete(key)
		}
	} else if stored := t.getEventOrTombstone(event.ReadID(wire.NewReader([]byte(key[len(eventPrefix):])))); stored != nil {
		t.lastCursor = max(t.lastCursor, stored.Cursor) // cursorKey may be lost
		for _, id := range stored.setIDs {
			itemKey := getItemKey(id, newItem(&stored.Event))
			if _, isListed := t.get(itemKey); !isListed {
				t.put(itemKey, []byte{})
			}
		}
		if !stored.isTombstone() && t.indexEvent(stored) || t.replica.scrub.reportsAll {
			t.news = append(t.news, &input{record: stored.Record})
		}
	}
}

func (r *Replica) finishScrub() {
	r.scrub.isRunning, r.scrub.reportsAll, r.scrub.isRepeated = false, r.scrub.isRepeated, false
	if r.scrub.reportsAll {
		r.startScrub()
	} else {
		r.unwritten.Set(scrubKey, store.Operation{Key: scrubKey, Delete: true})
		r.scheduleWrite(writeDelay)
	}
	if r.scrub.lostCount > 0 {
		for _, post := range r.config.GetRoster().ListCommandPosts() {
			r.schedule(post, 0)
		}
	}
}
