package store

import (
	"fmt"
	"maps"
	"slices"
)

// errNotLoaded is what Get returns to a probe for a value that is only on disk.
var errNotLoaded = fmt.Errorf("%w in memory", ErrNotFound)

// prefetch is one call of Prefetch.
type prefetch struct {
	probe, done func()
	values      map[string]readResult
	missing     []*archiveRead // what the latest probe could not get
	isProbing   bool
	outer       *prefetch // whose done has called Prefetch, during that call
}

// prefetcher runs the probes of Prefetch, and resumes each when the readScheduler has the values that it misses.
type prefetcher struct {
	engine  *Engine
	running *prefetch // during its probe and done
	waiting []*prefetch
}

// Prefetch implements Store.
func (e *Engine) Prefetch(probe, done func()) {
	p := &prefetch{probe: probe, done: done}
	if outer := e.prefetcher.running; outer != nil && !outer.isProbing {
		p.outer = outer
	}
	e.prefetcher.runProbe(p)
	p.outer = nil
	e.reads.startWorker()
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

// resumeWaiting repeats the probes whose reads have all ended or timed out, in their order.
func (f *prefetcher) resumeWaiting() {
	var ready []*prefetch
	f.waiting = slices.DeleteFunc(f.waiting, func(p *prefetch) bool {
		isReady := !slices.ContainsFunc(p.missing, (*archiveRead).isAwaited)
		if isReady {
			ready = append(ready, p)
		}
		return isReady
	})
	for _, p := range ready {
		for _, read := range p.missing {
			if p.values[read.id.key] = read.getResult(); read.isOutdated {
				delete(p.values, read.id.key)
			}
		}
		f.runProbe(p)
	}
}

// getArchived returns the archive's value of key, from the running prefetch if possible.
func (f *prefetcher) getArchived(key string) ([]byte, error) {
	p := f.running
	for owner := p; owner != nil; owner = owner.outer {
		if result, isLoaded := owner.values[key]; isLoaded {
			return result.value, result.err
		}
	}
	if p == nil || !p.isProbing {
		f.engine.config.Counters["store_blocking_reads"]++
		result := f.engine.reads.readOnLoop(readID{key: key})
		return result.value, result.err
	}
	read := f.engine.reads.requestRead(readID{key: key})
	if read.isLate { // a retry does not wait again for a read that has timed out
		p.setValue(key, read.getResult())
	} else {
		p.setValue(key, readResult{err: errNotLoaded})
		p.missing = append(p.missing, read)
	}
	return p.values[key].value, p.values[key].err
}

func (p *prefetch) setValue(key string, result readResult) {
	if p.values == nil {
		p.values = map[string]readResult{}
	}
	p.values[key] = result
}

// discardOutdated forgets the loaded values of the keys that have moved to the archive.
func (f *prefetcher) discardOutdated(isMoved func(key string) bool) {
	for _, p := range f.waiting {
		maps.DeleteFunc(p.values, func(key string, _ readResult) bool { return isMoved(key) })
		for _, read := range p.missing {
			read.isOutdated = read.isOutdated || isMoved(read.id.key)
		}
	}
}
