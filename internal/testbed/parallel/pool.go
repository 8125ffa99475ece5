package parallel

import (
	"sync"
	"sync/atomic"
	"time"
)

// spinDuration is how long an idle worker polls before it sleeps. It is about the cost of waking a thread.
// Ten times as long added a third to the processor time of a Wi-Fi run (journal/simulator-speed.md).
const spinDuration = 20 * time.Microsecond

// Pool is Run for short loops that repeat. Its goroutines persist, and an index tends to stay with one of them, and
// so in one core's cache. One goroutine at a time may call its methods.
type Pool struct {
	workers []*worker // the first is the caller of Run
	current atomic.Pointer[loop]
}

type worker struct {
	isAsleep atomic.Bool
	wakeUp   chan struct{}
}

// loop is one call of Pool.Run. Index i belongs to worker i modulo the worker count, but an idle worker takes any.
type loop struct {
	count        int
	visit        func(index int)
	takenCounts  []paddedCounter // by worker
	pendingCount atomic.Int64
	finished     sync.WaitGroup
}

// paddedCounter fills a cache line.
type paddedCounter struct {
	atomic.Int64
	_ [56]byte
}

// NewPool returns a pool that runs a loop on workerCount goroutines, including the caller's. Close releases them.
func NewPool(workerCount int) *Pool {
	p := &Pool{}
	first := &loop{}
	p.current.Store(first)
	for index := range workerCount {
		added := &worker{wakeUp: make(chan struct{}, 1)}
		p.workers = append(p.workers, added)
		if index > 0 {
			go p.serveLoops(added, index, first)
		}
	}
	return p
}

// Run calls visit for each index below count, and waits for the calls. Low indexes start first.
func (p *Pool) Run(count int, visit func(index int)) {
	if count <= 1 || len(p.workers) == 1 {
		for index := range count {
			visit(index)
		}
		return
	}
	next := &loop{count: count, visit: visit, takenCounts: make([]paddedCounter, len(p.workers))}
	next.pendingCount.Store(int64(count))
	next.finished.Add(1)
	p.publishLoop(next)
	next.visitIndexes(0)
	spinUntil(func() bool { return next.pendingCount.Load() == 0 })
	next.finished.Wait()
	next.visit = nil // the workers keep next, and must not keep what visit refers to
}

// Close ends the pool's goroutines.
func (p *Pool) Close() { p.publishLoop(nil) }

func (p *Pool) publishLoop(next *loop) {
	p.current.Store(next)
	for _, current := range p.workers {
		if current.isAsleep.Load() {
			select {
			case current.wakeUp <- struct{}{}:
			default:
			}
		}
	}
}

func (p *Pool) serveLoops(self *worker, workerIndex int, previous *loop) {
	isNewLoop := func() bool { return p.current.Load() != previous }
	for {
		if !spinUntil(isNewLoop) {
			self.isAsleep.Store(true)
			for !isNewLoop() {
				<-self.wakeUp
			}
			self.isAsleep.Store(false)
		}
		previous = p.current.Load()
		if previous == nil {
			return
		}
		previous.visitIndexes(workerIndex)
	}
}

// spinUntil reports whether condition held within spinDuration.
func spinUntil(condition func() bool) bool {
	for start := time.Now(); !condition(); {
		if time.Since(start) > spinDuration {
			return false
		}
	}
	return true
}

// visitIndexes takes the worker's own indexes, and then those that other workers have not started.
func (l *loop) visitIndexes(workerIndex int) {
	workerCount, visitedCount := len(l.takenCounts), int64(0)
	for offset := range workerCount {
		owner := (workerIndex + offset) % workerCount
		for taken := &l.takenCounts[owner]; owner+int(taken.Load())*workerCount < l.count; {
			if index := owner + int(taken.Add(1)-1)*workerCount; index < l.count {
				l.visit(index)
				visitedCount++
			}
		}
	}
	if visitedCount > 0 && l.pendingCount.Add(-visitedCount) == 0 {
		l.finished.Done()
	}
}
