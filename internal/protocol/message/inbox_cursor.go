package message

import (
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/store"
)

// The cursors of each run of a handheld start at its wall clock in microseconds. A cursor from a lost disk therefore lies
// after the runs that both disks share, and before the later ones. A slow clock breaks that order, so the entries of such a
// run record when it started by the senders' clocks.
//
// No clock can prove that a reader has had an entry. A cursor that this disk never issued therefore skips only its own run, what precedes that,
// and what its reader has acknowledged on this disk. The clocks still protect one program from the acknowledgements of another.
const (
	// cursorGap is the least distance between the cursors of two runs.
	cursorGap = 1 << 20
	// randomCursorRange separates two runs from one backup whose clocks are both behind that backup.
	randomCursorRange = 1 << 28
	// A cursor within maxSameRunDistance after an entry is of the same run. Another run would have to start within 4 ms of it by the clock.
	maxSameRunDistance = 1 << 12
	// maxClockLag is how far a clock may be behind a sender's without counting as slow. Replacing a disk takes longer.
	maxClockLag = time.Minute
	// maxClockSampleCount is the number of senders whose clocks are compared with this run's.
	maxClockSampleCount = 15
)

// slowRun describes the run of an entry. It is zero unless the clock of that run was slow.
type slowRun struct {
	// startBound is the least first cursor that a right clock would have given.
	startBound uint64
	// recoveredCursor ends the run before it.
	recoveredCursor uint64
}

// cursorRun compares the clock of this run with those of other handhelds.
type cursorRun struct {
	recoveredCursor, clockCursor uint64
	startedAt                    time.Duration
	// startBounds holds, by sender, the latest start of this run that one of its messages proves.
	startBounds map[mesh.NodeID]uint64
}

func convertToCursor(wallTime time.Time) uint64 {
	return uint64(max(wallTime.UnixMicro(), 0)) % (1 << 52)
}

func (r *cursorRun) isBehindInbox() bool { return r.clockCursor < r.recoveredCursor+cursorGap }

// startRun chooses the first cursor of this run.
func (b *inbox) startRun() {
	b.nextCursor = convertToCursor(b.Clock.WallTime())
	b.run = cursorRun{b.lastCursor, b.nextCursor, b.Clock.Now(), map[mesh.NodeID]uint64{}}
	if b.run.isBehindInbox() {
		b.nextCursor = b.lastCursor + cursorGap + b.Random.Uint64N(randomCursorRange)
	}
}

// compareClocks adds the evidence of delivery, and returns the median sender's view of this run.
func (b *inbox) compareClocks(delivery Delivery) slowRun {
	r, sender := &b.run, delivery.ID.Sender.ID
	if r.isBehindInbox() {
		return slowRun{math.MaxUint64, r.recoveredCursor}
	}
	if bound, isKnown := r.startBounds[sender]; sender != b.Self.ID && (isKnown || len(r.startBounds) < maxClockSampleCount) {
		r.startBounds[sender] = max(bound, convertToCursor(delivery.SentAt.Add(r.startedAt-b.Clock.Now())))
	}
	bounds := slices.AppendSeq(make([]uint64, 0, maxClockSampleCount), maps.Values(r.startBounds))
	slices.Sort(bounds)
	if len(bounds) == 0 || bounds[len(bounds)/2] <= r.clockCursor+uint64(maxClockLag.Microseconds()) {
		return slowRun{}
	}
	return slowRun{bounds[len(bounds)/2], r.recoveredCursor}
}

// resolveCursor implements Endpoint.ResolveCursor.
func (b *inbox) resolveCursor(reader string, after uint64) (cursor uint64, hasGap bool) {
	switch {
	case after == b.lastCursor:
		return after, false
	case after > b.lastCursor:
		return b.limitSkippedEntries(reader, after, b.rewindCursor(after, b.run.recoveredCursor)), true
	case after > b.evictedCursor && b.isAbsent(after) && b.isAbsent(after+1):
		return b.limitSkippedEntries(reader, after, b.rewindCursor(after, after)), true
	}
	return after, after < b.missedCursors[reader] || after > 0 && after < min(b.evictedCursor, b.readCursors[reader])
}

func (b *inbox) isAbsent(cursor uint64) bool {
	_, err := b.store.Get(formatKey(deliveryPrefix, cursor))
	return errors.Is(err, store.ErrNotFound)
}

// limitSkippedEntries returns cursor if unknown continues the run that ends there, and otherwise at most what reader has acknowledged.
func (b *inbox) limitSkippedEntries(reader string, unknown, cursor uint64) uint64 {
	for entry, err := range b.selectEntries(cursor, true) {
		if !errors.Is(err, store.ErrUnreadable) && unknown-entry.Cursor <= maxSameRunDistance {
			return cursor
		}
		break
	}
	return min(cursor, b.readCursors[reader])
}

// rewindCursor moves cursor before the runs with a slow clock that really started after unknown, which this disk never issued.
// It reads the disk on the event loop, which a reader needs only once after a restore.
func (b *inbox) rewindCursor(unknown, cursor uint64) uint64 {
	for entry, err := range b.selectEntries(cursor, true) {
		switch {
		case errors.Is(err, store.ErrUnreadable):
			return 0
		case entry.run.startBound > unknown:
			return b.rewindCursor(unknown, min(entry.run.recoveredCursor, entry.Cursor-1))
		case err == nil:
			return cursor
		}
	}
	return cursor
}
