package message

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/vuhara/swarmnet/internal/store"
)

// A cursor is one integer, whose fields are a counter, a random number and a sequence number. The first two identify the run that
// wrote the entry. The counter exceeds that of the previous entry, so cursors ascend on one disk, and the random number tells apart the
// runs that continue one backup. A sequence number that overflows carries into the random number.
const (
	cursorSequenceBits, cursorRandomBits = 16, 20
	cursorCounterShift                   = cursorSequenceBits + cursorRandomBits
	// cursorRunPrefix precedes the first cursor of a run. The value is the last cursor before it.
	cursorRunPrefix = "m/z/"
)

// cursorRun is a run that has written entries.
type cursorRun struct{ firstCursor, previousCursor uint64 }

// cursorRuns tells the cursors of this disk from others, also after their entries are deleted.
type cursorRuns struct {
	runs []cursorRun // ascending
	// startReadCursors holds the acknowledgements of earlier runs.
	startReadCursors map[string]uint64
}

// startRun chooses the first cursor of this run.
func (b *inbox) startRun() {
	for record := range readResident(b.store, cursorRunPrefix) {
		b.runs = append(b.runs, cursorRun{parseKeyNumber(record.Key), openRecord(record.Value).Uint()})
		b.lastCursor = max(b.lastCursor, b.runs[len(b.runs)-1].firstCursor)
	}
	b.startReadCursors, b.appendedCursor = maps.Clone(b.readCursors), b.lastCursor
	b.nextCursor = (b.lastCursor>>cursorCounterShift+1)<<cursorCounterShift | uint64(b.Self.Incarnation)%(1<<cursorRandomBits)<<cursorSequenceBits | 1
	b.runs = append(b.runs, cursorRun{b.nextCursor, b.lastCursor})
}

// encodeRun returns the record of this run if no synced write has it.
func (b *inbox) encodeRun() []store.Operation {
	if run := b.runs[len(b.runs)-1]; b.lastCursor < run.firstCursor {
		return []store.Operation{{Key: formatKey(cursorRunPrefix, run.firstCursor), Value: beginRecord().Uint(run.previousCursor)}}
	}
	return nil
}

// findRunEnd returns the last cursor of the latest run that starts at or before cursor + 1. The entries of formats 1 to 4 form one run.
func (b *inbox) findRunEnd(cursor uint64) uint64 {
	index, _ := slices.BinarySearchFunc(b.runs, cursor, func(run cursorRun, cursor uint64) int {
		return cmp.Or(cmp.Compare(run.firstCursor-1, cursor), -1)
	})
	if index == len(b.runs) {
		return b.lastCursor
	}
	return b.runs[index].previousCursor
}

func isSameRun(a, b uint64) bool { return a>>cursorSequenceBits == b>>cursorSequenceBits }

// isIssued reports whether cursor is that of an entry of this disk, or directly precedes one.
func (b *inbox) isIssued(cursor uint64) bool {
	end := b.findRunEnd(cursor)
	isAbsent := func(cursor uint64) bool {
		_, err := b.store.Get(formatKey(deliveryPrefix, cursor))
		return errors.Is(err, store.ErrNotFound)
	}
	// Only the entries tell where a run has no record, as in formats 1 to 4.
	return cursor == end || cursor < end && (isSameRun(cursor, end) || cursor <= b.evictedCursor || !isAbsent(cursor) || !isAbsent(cursor+1))
}

// resolveCursor implements Endpoint.ResolveCursor.
//
// A cursor from a lost disk skips only what its reader has certainly had. That is its own run as far as this disk has it, or else what the
// reader has acknowledged. The programs of one person may share that acknowledgement, so it counts only for the runs that can precede the cursor.
func (b *inbox) resolveCursor(reader string, after uint64) (cursor uint64, hasGap bool) {
	person, _, isNamed := strings.Cut(reader, readerNameSeparator)
	if after == 0 || b.isIssued(after) {
		return after, after < b.missedCursors[person] || after > 0 && after < min(b.evictedCursor, b.readCursors[person])
	}
	if end := b.findRunEnd(after); end > 0 && end < after && isSameRun(end, after) {
		return end, true
	}
	if isNamed {
		return b.readCursors[reader], true
	}
	earlierEnd := b.findRunEnd(max(after>>cursorCounterShift<<cursorCounterShift, 1) - 1)
	return min(earlierEnd, b.startReadCursors[person]), true
}
