package archive

import (
	"sync"
	"time"
)

// A writer keeps new readers out for writerTurn, and then lets them pass for readerTurn.
const writerTurn, readerTurn, lockPollInterval = 50 * time.Millisecond, 200 * time.Millisecond, 100 * time.Microsecond

// readLock is a sync.RWMutex in which a reader that a stalled file blocks delays the writer, but not the other readers.
type readLock struct{ entrance, held sync.RWMutex }

func (l *readLock) RLock() {
	l.entrance.RLock()
	defer l.entrance.RUnlock()
	l.held.RLock()
}

func (l *readLock) RUnlock() { l.held.RUnlock() }

func (l *readLock) Lock() {
	for !l.tryLockForATurn() {
		time.Sleep(readerTurn)
	}
}

func (l *readLock) tryLockForATurn() bool {
	l.entrance.Lock()
	defer l.entrance.Unlock()
	for start := time.Now(); !l.held.TryLock(); time.Sleep(lockPollInterval) {
		if time.Since(start) > writerTurn {
			return false
		}
	}
	return true
}

func (l *readLock) Unlock() { l.held.Unlock() }
