package store

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/vuhara/swarmnet/internal/store/wal"
)

// errNotLoaded is what Get returns to a probe for a value that is only on disk.
var errNotLoaded = fmt.Errorf("%w in memory", ErrNotFound)

// prefetch is one call of Prefetch.
type prefetch struct {
	probe, done func()
	values      map[string]*loadedValue
	missing     []*loadedValue // what the latest probe could not get
	isProbing   bool
	outer       *prefetch // whose done has called Prefetch, during that call
}

// loadedValue is the result of a read outside the event loop.
type loadedValue struct {
	key   string
	value []byte
	err   error
}

// prefetcher reads the archive for Prefetch. One batch of reads is in flight at a time.
type prefetcher struct {
	engine           *Engine
	running          *prefetch // during its probe and done
	loading, waiting []*prefetch
}

// Prefetch implements Store.
func (e *Engine) Prefetch(probe, done func()) {
	p := &prefetch{probe: probe, done: done}
	if outer := e.prefetcher.running; outer != nil && !outer.isProbing {
		p.outer = outer
	}
	e.prefetcher.runProbe(p)
	p.outer = nil
	e.prefetcher.startLoading()
}

// runProbe finishes p, or makes it wait for the values that its probe misses.
func (f *prefetcher) runProbe(p *prefetch) {
	outer := f.running
	defer func() { f.running = outer }()
	f.running, p.isProbing, p.missing = p, true, nil
	p.probe()
	p.isProbing = false
	if len(p.missing) > 0 {
		f.waiting = append(f.waiting, p)
	} else {
		p.done()
	}
}

func (f *prefetcher) startLoading() {
	if len(f.loading) > 0 || len(f.waiting) == 0 {
		return
	}
	batch := f.waiting
	f.loading, f.waiting = batch, nil
	f.engine.offloadWork(func() {
		for _, p := range batch {
			for _, loaded := range p.missing {
				loaded.value, loaded.err = f.engine.readArchived(loaded.key)
			}
		}
	}, func() {
		for _, p := range batch {
			f.runProbe(p)
		}
		f.loading = nil
		f.startLoading()
	})
}

// getArchived returns the archive's value of key, from the running prefetch if possible.
func (f *prefetcher) getArchived(key string) ([]byte, error) {
	if p := f.running; p != nil {
		for owner := p; owner != nil; owner = owner.outer {
			if loaded := owner.values[key]; loaded != nil {
				return loaded.value, loaded.err
			}
		}
		if p.isProbing {
			if p.values == nil {
				p.values = map[string]*loadedValue{}
			}
			p.values[key] = &loadedValue{key: key, err: errNotLoaded}
			p.missing = append(p.missing, p.values[key])
			return nil, errNotLoaded
		}
	}
	f.engine.config.Counters["store_blocking_reads"]++
	return f.engine.readArchived(key)
}

// discardOutdated forgets the loaded values of the keys of moved, which is in key order.
func (f *prefetcher) discardOutdated(moved []*wal.Item) {
	for _, p := range slices.Concat(f.loading, f.waiting) {
		maps.DeleteFunc(p.values, func(key string, _ *loadedValue) bool {
			_, isMoved := slices.BinarySearchFunc(moved, key, func(item *wal.Item, key string) int { return strings.Compare(item.Key, key) })
			return isMoved
		})
	}
}
