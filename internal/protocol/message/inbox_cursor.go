package message

import (
	"errors"
	"time"

	"github.com/vuhara/swarmnet/internal/store"
)

// The cursors of each run of a handheld start at its wall clock in microseconds. A cursor from a lost disk therefore lies
// after the runs that both disks share, and before the later ones. A slow clock breaks that order, so the entries of such a
// run say how far back the reader of an unknown cursor must go.
const (
	// cursorGap is the least distance between the cursors of two runs.
	cursorGap = 1 << 20
	// randomCursorRange separates two runs from one backup whose clocks are both behind that backup.
	randomCursorRange = 1 << 28
	// maxClockLag is how far a clock may be behind a sender's without counting as slow. Replacing a disk takes longer.
	maxClockLag = time.Minute
)

// cursorRun tracks whether the cursors of this run are in the order of real time.
type cursorRun struct {
	// orderedCursor ends the latest earlier run whose clock was not slow.
	orderedCursor uint64
	// wallOrigin is the wall time of the monotonic time 0 at the start, which no later correction changes.
	wallOrigin    time.Time
	isBehindInbox bool
	// slowVoteCount is the number of deliveries that were sent after this run's time, minus that of the others.
	slowVoteCount int
}

// startRun chooses the first cursor of this run. newest is the newest intact entry, if any.
func (b *inbox) startRun(newest Delivery) {
	wallTime := b.Clock.WallTime()
	b.nextCursor = uint64(max(wallTime.UnixMicro(), 0)) % (1 << 52)
	b.run = cursorRun{orderedCursor: b.lastCursor, wallOrigin: wallTime.Add(-b.Clock.Now()), isBehindInbox: b.nextCursor < b.lastCursor+cursorGap}
	if newest.rewindDistance > 0 {
		b.run.orderedCursor = newest.Cursor - newest.rewindDistance
	}
	if b.run.isBehindInbox {
		b.nextCursor = b.lastCursor + cursorGap + b.Random.Uint64N(randomCursorRange)
	}
}

// addDelivery returns the rewindDistance of delivery.
func (r *cursorRun) addDelivery(delivery Delivery, now time.Duration) uint64 {
	if delivery.SentAt.After(r.wallOrigin.Add(now + maxClockLag)) {
		r.slowVoteCount++
	} else {
		r.slowVoteCount--
	}
	if r.isBehindInbox || r.slowVoteCount > 0 {
		return delivery.Cursor - r.orderedCursor
	}
	return 0
}

// resolveCursor implements Endpoint.ResolveCursor.
func (b *inbox) resolveCursor(reader string, after uint64) (cursor uint64, hasGap bool) {
	switch {
	case after == b.lastCursor:
		return after, false
	case after > b.lastCursor:
		return b.run.orderedCursor, true
	case after > b.evictedCursor && b.isAbsent(after) && b.isAbsent(after+1):
		return b.rewindCursor(after), true
	}
	return after, after < b.missedCursors[reader] || after > 0 && after < min(b.evictedCursor, b.readCursors[reader])
}

func (b *inbox) isAbsent(cursor uint64) bool {
	_, err := b.store.Get(formatKey(deliveryPrefix, cursor))
	return errors.Is(err, store.ErrNotFound)
}

// rewindCursor moves unknown, which this disk never issued, before the runs with a slow clock that directly precede it.
// It reads the disk on the event loop, which a reader needs only once after a restore.
func (b *inbox) rewindCursor(unknown uint64) uint64 {
	for entry, err := range b.selectEntries(unknown, true) {
		if err == nil {
			return entry.Cursor - entry.rewindDistance
		}
	}
	return 0
}
