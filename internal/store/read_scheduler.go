package store

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/vuhara/swarmnet/internal/store/entry"
	"github.com/vuhara/swarmnet/internal/store/wal"
)

const (
	// A worker that has not finished its reads after readTickInterval leaves the rest of them to a further worker.
	readTickInterval = 50 * time.Millisecond
	// A prefetch stops waiting for a read after readTimeoutTickCount ticks. A pause of the process counts as one.
	readTimeoutTickCount = 40
	// The event loop waits loopReadTimeout for a read of its own, or stalledLoopReadTimeout for stallLifetime after one has timed out.
	loopReadTimeout, stalledLoopReadTimeout = 250 * time.Millisecond, 2 * time.Millisecond
	// maxReadWorkerCount bounds the threads that a stalled disk blocks.
	maxReadWorkerCount = 64
	// maxLateCount results that came after their timeout are kept for lateLifetime.
	maxLateCount, lateLifetime = 256, time.Minute
)

var errReadTimeout = fmt.Errorf("%w: the disk has not answered in time", ErrUnreadable)

// readID names the value of key or, with a positive batchLimit, the next records of keys from key on.
type readID struct {
	key        string
	keys       KeyRange
	batchLimit int
}

// readResult has value for a single key, and the other fields for a range.
type readResult struct {
	value   []byte
	batch   []entry.Entry
	nextKey string
	hasMore bool
	err     error
}

// archiveRead is one read for the event loop. Its worker sets result and then isDone; the other fields belong to the loop.
type archiveRead struct {
	id                readID
	result            readResult
	isClaimed, isDone atomic.Bool
	tickCount         int
	isLate            bool // it has timed out
	isOutdated        bool // its key has moved to the archive since
	lateAt            time.Duration
}

func (r *archiveRead) isAwaited() bool { return !r.isLate && !r.isDone.Load() }

func (r *archiveRead) getResult() readResult {
	if r.isDone.Load() {
		return r.result
	}
	return readResult{err: errReadTimeout}
}

// readScheduler runs every read of the archive that the event loop needs.
//
// Invariant: a stalled read delays only the callers that need its record, and for a bounded time, after which they get ErrUnreadable.
// Their retries share that read, and get its result once it has ended, so a disk that is merely slow still makes progress.
type readScheduler struct {
	engine *Engine
	byID   map[readID]*archiveRead
	// pending and late hold the reads of byID, oldest first.
	pending, late []*archiveRead
	// queued wait for a worker. current are those of the latest worker, until it ends or is too slow.
	queued, current []*archiveRead
	workerCount     int
	currentNumber   uint64 // counts the workers
	tickedNumber    uint64 // currentNumber at the previous tick
	isTickScheduled bool
	shortTimeoutEnd time.Duration
}

// tryClaim reports whether the caller is the one that must end r.
func (r *archiveRead) tryClaim() bool { return r.isClaimed.CompareAndSwap(false, true) }

// runRead runs on any goroutine.
func (s *readScheduler) runRead(read *archiveRead) {
	read.result = readArchive(s.engine.archive, read.id)
	read.isDone.Store(true)
}

// requestRead returns the read of id, and queues it if there is none. The caller then calls startWorker.
func (s *readScheduler) requestRead(id readID) *archiveRead {
	read := s.byID[id]
	if read == nil {
		read = &archiveRead{id: id}
		s.byID[id], s.pending, s.queued = read, append(s.pending, read), append(s.queued, read)
	}
	return read
}

func (s *readScheduler) startWorker() {
	e := s.engine
	if len(s.pending) > 0 && !s.isTickScheduled {
		s.isTickScheduled, s.tickedNumber = true, s.currentNumber+1
		e.config.Scheduler.After(readTickInterval, s.runTick)
	}
	if s.current != nil || s.workerCount == maxReadWorkerCount {
		return
	}
	for len(s.queued) > 0 && !s.queued[0].tryClaim() { // a worker that is slow to start thus causes no further one for the same read
		s.queued = s.queued[1:]
	}
	if len(s.queued) == 0 {
		return
	}
	reads, number := s.queued, s.currentNumber+1
	s.current, s.queued, s.currentNumber, s.workerCount = reads, nil, number, s.workerCount+1
	e.config.Scheduler.OffloadRead(func() {
		for index, read := range reads {
			if index == 0 || read.tryClaim() {
				s.runRead(read)
			}
		}
	}, func() {
		if s.currentNumber == number {
			s.current = nil
		}
		s.finishWorker()
	}, 0)
}

func (s *readScheduler) finishWorker() {
	s.workerCount--
	s.advanceReads()
}

// advanceReads removes the reads that nobody needs any more, and resumes the prefetches.
func (s *readScheduler) advanceReads() {
	if s.engine.isClosed {
		return
	}
	s.removeReads(&s.pending, func(read *archiveRead) bool { return read.isDone.Load() })
	s.trimLate()
	s.engine.prefetcher.resumeWaiting()
	s.startWorker()
}

func (s *readScheduler) removeReads(reads *[]*archiveRead, isRemoved func(*archiveRead) bool) {
	*reads = slices.DeleteFunc(*reads, func(read *archiveRead) bool {
		if !isRemoved(read) {
			return false
		}
		if s.byID[read.id] == read {
			delete(s.byID, read.id)
		}
		return true
	})
}

// trimLate keeps no failure, so that a retry reads the disk again.
func (s *readScheduler) trimLate() {
	now, excessCount := s.engine.config.Scheduler.Now(), len(s.late)-maxLateCount
	s.removeReads(&s.late, func(read *archiveRead) bool {
		if !read.isDone.Load() {
			if read.lateAt = now; read.tickCount == readTimeoutTickCount {
				s.engine.monitor.recordReadStall()
			}
			return false
		}
		excessCount--
		return excessCount >= 0 || errors.Is(read.result.err, ErrUnreadable) || now-read.lateAt > lateLifetime
	})
}

func (s *readScheduler) runTick() {
	s.isTickScheduled = false
	if s.current != nil && s.currentNumber <= s.tickedNumber {
		s.queued, s.current = slices.Concat(s.current, s.queued), nil
	}
	s.pending = slices.DeleteFunc(s.pending, func(read *archiveRead) bool {
		if read.tickCount++; read.tickCount < readTimeoutTickCount || read.isDone.Load() {
			return false
		}
		if read.tryClaim() { // no worker has been free
			read.result.err = errReadTimeout
			read.isDone.Store(true)
		}
		s.markLate(read)
		return true
	})
	s.queued = slices.DeleteFunc(s.queued, func(read *archiveRead) bool { return read.isClaimed.Load() })
	s.advanceReads()
	s.tickedNumber = s.currentNumber
}

func (s *readScheduler) markLate(read *archiveRead) {
	read.isLate, read.lateAt, s.late = true, s.engine.config.Scheduler.Now(), append(s.late, read)
}

// readOnLoop blocks the event loop for a bounded time.
func (s *readScheduler) readOnLoop(id readID) readResult {
	scheduler := s.engine.config.Scheduler
	if earlier := s.byID[id]; earlier != nil && !earlier.isAwaited() {
		return earlier.getResult()
	}
	if s.workerCount == maxReadWorkerCount {
		return readResult{err: errReadTimeout}
	}
	read, timeout := &archiveRead{id: id}, loopReadTimeout
	if scheduler.Now() < s.shortTimeoutEnd {
		timeout = stalledLoopReadTimeout
	}
	startedAt := scheduler.Now()
	if scheduler.OffloadRead(func() { s.runRead(read) }, func() {
		if scheduler.Now()-startedAt >= loopReadTimeout { // the disk is still slow
			s.shortTimeoutEnd = scheduler.Now() + stallLifetime
		}
		s.finishWorker()
	}, timeout) {
		return read.result
	}
	s.workerCount++
	s.byID[id] = read
	s.markLate(read)
	if timeout == loopReadTimeout {
		s.shortTimeoutEnd = scheduler.Now() + stallLifetime
	}
	return readResult{err: errReadTimeout}
}

// discardOutdated follows each move to the archive. moved is in key order.
func (s *readScheduler) discardOutdated(moved []*wal.Item) {
	isMoved := func(key string) bool {
		_, isFound := slices.BinarySearchFunc(moved, key, func(item *wal.Item, key string) int { return strings.Compare(item.Key, key) })
		return isFound
	}
	for id := range s.byID {
		if id.batchLimit > 0 && len(moved) > 0 || isMoved(id.key) {
			delete(s.byID, id)
		}
	}
	s.engine.prefetcher.discardOutdated(isMoved)
}
