package replica

import (
	"errors"
	"strings"

	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/mission/event"
	"github.com/vuhara/swarmnet/internal/store"
)

// scrubber restores the links and sets after disk damage. It indexes every intact event again, and removes each lost
// one from its sets, so that a peer supplies it.
type scrubber struct {
	isRunning bool
	nextKey   string
	// reportsAll is set if the subscriber may have lost records too, and must fold every event again.
	reportsAll bool
	lostCount  int
}

// reportDamage is called with each transaction that has ended.
func (r *Replica) reportDamage(t *transaction) {
	if t.hasDamage {
		r.startScrub()
	}
}

func (r *Replica) startScrub() {
	if !r.scrub.isRunning {
		r.scrub.isRunning, r.scrub.nextKey = true, eventPrefix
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
	for stored, err := range r.config.Store.Read(store.KeyRange{Prefix: prefix, Start: r.scrub.nextKey}) {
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
			t.scrubKey(key)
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

func (t *transaction) scrubKey(key string) {
	if _, item, isItem := parseItemKey(key); isItem {
		if t.getEventOrTombstone(event.ReadID(wire.NewReader([]byte(item.ID)))) == nil {
			t.delete(key)
		}
	} else if stored := t.getEvent(event.ReadID(wire.NewReader([]byte(key[len(eventPrefix):])))); stored != nil {
		for _, id := range stored.setIDs {
			itemKey := getItemKey(id, newItem(&stored.Event))
			if _, isListed := t.get(itemKey); !isListed {
				t.put(itemKey, []byte{})
			}
		}
		if t.indexEvent(stored) || t.replica.scrub.reportsAll {
			t.news = append(t.news, &input{record: stored.Record})
		}
	}
}

func (r *Replica) finishScrub() {
	r.scrub.isRunning, r.scrub.reportsAll = false, false
	if r.scrub.lostCount > 0 {
		for _, post := range r.config.GetRoster().ListCommandPosts() {
			r.schedule(post, 0)
		}
	}
}
