package store

import (
	"slices"

	"github.com/vuhara/swarmnet/internal/store/wal"
)

// postponedWrites holds the refused writes with UseReserve and no callback. Their owners cannot learn of a refusal,
// so the store repeats them. Each key is in at most one, which bounds them by the state of their owners.
type postponedWrites struct {
	writes []write
	latest map[string]*wal.Item
}

// dropReplaced follows each write that is admitted, because its items are newer.
func (p *postponedWrites) dropReplaced(items []*wal.Item) {
	for index := 0; index < len(items) && len(p.latest) > 0; index++ {
		delete(p.latest, items[index].Key)
	}
}

func (p *postponedWrites) addWrite(refused write) {
	if p.latest == nil {
		p.latest = map[string]*wal.Item{}
	}
	for _, item := range refused.items {
		p.latest[item.Key] = item
	}
	p.writes = append(p.writes, refused)
}

// takeWrites removes the writes and returns them, without their replaced items.
func (p *postponedWrites) takeWrites() (writes []write) {
	for _, postponed := range p.writes {
		postponed.items = slices.DeleteFunc(postponed.items, func(item *wal.Item) bool { return p.latest[item.Key] != item })
		if len(postponed.items) > 0 {
			writes = append(writes, postponed)
		}
	}
	*p = postponedWrites{}
	return writes
}

// repeatPostponed runs once per checkInterval, and in Close.
func (e *Engine) repeatPostponed() {
	for _, postponed := range e.postponed.takeWrites() {
		e.enqueueWrite(postponed)
		e.committer.scheduleCommit(false)
	}
}
