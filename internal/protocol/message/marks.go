package message

import (
	"iter"
	"math"
	"slices"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/protocol/allhands"
	"github.com/vuhara/swarmnet/internal/store"
)

const (
	// markPagePrefix precedes the page number. The value holds its marks, newest first.
	markPagePrefix = "m/U/"
	// A stream's hash selects one of markPageCount pages. Beyond maxMarkCount, the least recently raised mark of all is dropped.
	markPageCount, maxMarkCount = 1 << 13, 1 << 17
	// maxMarksPerPage is four times the mean of a full table, which only streams that are chosen to collide reach.
	maxMarksPerPage = 64
	// maxMarksPerStream bounds the spans of a stream of which this drone has seen only some receipts.
	maxMarksPerStream = 4
)

// addressedID is one message to one recipient.
type addressedID struct {
	ID
	recipient mesh.NodeID
}

// numberedMark is an entry of a page: a receipt, and a number that ascends with the time at which it was raised.
type numberedMark struct {
	stream    streamID
	delivered span
	number    uint64
}

// getPageNumber must not change between releases.
func (s streamID) getPageNumber() uint64 {
	const goldenRatio = 0x9e3779b97f4a7c15
	return (uint64(s.sender.Incarnation) + uint64(s.recipient)) * goldenRatio >> 32 % markPageCount
}

// markTable holds a drone's marks, which are the receipts that it has seen. They outlive the released copies, so that a holder
// that missed a receipt still gets it, and a recipient that lost its disk learns which predecessors not to wait for.
//
// Marks are most of a drone's long-lived state. They are kept in encoded pages, because a map entry and a store record
// per mark take over ten times the memory. See journal/state-growth.md.
type markTable struct {
	store       store.Store
	log         *allhands.Log // which has the receipts of all-hands messages
	pages       [markPageCount][]byte
	pageLengths [markPageCount]uint8 // in marks
	// oldestNumbers is a tournament tree with its root at index 1. Leaf markPageCount+i is the number of
	// the last mark of page i, or math.MaxUint64 if that is empty.
	oldestNumbers [2 * markPageCount]uint64
	markCount     int
	nextNumber    uint64
	dirtyPages    []uint64
	isDirty       [markPageCount]bool
}

func loadMarks(disk store.Store) *markTable {
	t := &markTable{store: disk}
	for number := range t.oldestNumbers {
		t.oldestNumbers[number] = math.MaxUint64
	}
	for record := range readResident(disk, markPagePrefix) {
		t.setPage(parseKeyNumber(record.Key)%markPageCount, slices.Collect(decodeMarks(openRecord(record.Value).Rest())))
	}
	t.migrateMarks()
	return t
}

func decodeMarks(page []byte) iter.Seq[numberedMark] {
	return func(yield func(numberedMark) bool) {
		for reader := wire.NewReader(page); reader.More(); {
			if m := (numberedMark{streamID{reader.Peer(), reader.Node()}, span{reader.Uint(), reader.Uint()}, reader.Uint()}); reader.Err() != nil || !yield(m) {
				return
			}
		}
	}
}

// setPage replaces the content of a page in memory with marks, which are newest first.
func (t *markTable) setPage(number uint64, marks []numberedMark) {
	encoded := make(wire.Buffer, 0, 512)
	oldest := uint64(math.MaxUint64)
	for _, m := range marks {
		encoded = encoded.Peer(m.stream.sender).Node(m.stream.recipient).Uint(m.delivered.after).Uint(m.delivered.last).Uint(m.number)
		oldest, t.nextNumber = m.number, max(t.nextNumber, m.number+1)
	}
	for index := markPageCount + number; index > 0; index /= 2 {
		t.oldestNumbers[index] = oldest
		oldest = min(oldest, t.oldestNumbers[index^1])
	}
	t.markCount += len(marks) - int(t.pageLengths[number])
	t.pages[number], t.pageLengths[number] = slices.Clone(encoded), uint8(len(marks))
}

// findOldestPage returns the number of the page with the least recently raised mark.
func (t *markTable) findOldestPage() uint64 {
	index := uint64(1)
	for index < markPageCount {
		if index *= 2; t.oldestNumbers[index+1] < t.oldestNumbers[index] {
			index++
		}
	}
	return index - markPageCount
}

func (t *markTable) setPageDirty(number uint64) {
	if !t.isDirty[number] {
		t.isDirty[number], t.dirtyPages = true, append(t.dirtyPages, number)
	}
}

// selectSpans yields the marks of stream.
func (t *markTable) selectSpans(stream streamID) iter.Seq[span] {
	return func(yield func(span) bool) {
		for m := range decodeMarks(t.pages[stream.getPageNumber()]) {
			if m.stream == stream && !yield(m.delivered) {
				return
			}
		}
	}
}

// isDelivered reports whether a mark names id. It is true for the zero ID.
func (t *markTable) isDelivered(id ID, recipient mesh.NodeID) bool {
	if id.Sequence == 0 {
		return true
	}
	for delivered := range t.selectSpans(streamID{id.Sender, recipient}) {
		if delivered.contains(id.Sequence) {
			return true
		}
	}
	return false
}

// raiseMark records a receipt in memory, as the newest mark. The caller calls writeDirtyPages before it deletes the copy.
func (t *markTable) raiseMark(stream streamID, delivered span) {
	number, streamCount := stream.getPageNumber(), 1
	marks := append(make([]numberedMark, 0, maxMarksPerPage), numberedMark{stream, delivered, t.nextNumber})
	for m := range decodeMarks(t.pages[number]) {
		switch {
		case m.stream == stream && m.delivered.unite(delivered) == m.delivered:
			return
		case m.stream == stream && m.delivered.touches(delivered):
			marks[0].delivered = marks[0].delivered.unite(m.delivered)
		case len(marks) == maxMarksPerPage:
		case m.stream != stream:
			marks = append(marks, m)
		case streamCount < maxMarksPerStream:
			marks, streamCount = append(marks, m), streamCount+1
		}
	}
	t.setPage(number, marks)
	t.setPageDirty(number)
	for t.markCount > maxMarkCount {
		number = t.findOldestPage()
		marks = slices.AppendSeq(marks[:0], decodeMarks(t.pages[number]))
		t.setPage(number, marks[:len(marks)-1])
		t.setPageDirty(number)
	}
}

// writeDirtyPages writes the changed pages atomically with operations. The store repeats a refused write and repairs a
// damaged one, so no fault requires a rewrite of the table.
func (t *markTable) writeDirtyPages(operations ...store.Operation) {
	for _, number := range t.dirtyPages {
		operations = append(operations, store.Operation{Key: formatKey(markPagePrefix, number), Value: t.encodePage(number), UseReserve: true})
		t.isDirty[number] = false
	}
	t.dirtyPages = t.dirtyPages[:0]
	if len(operations) > 0 {
		t.store.Write(nil, operations...)
	}
}

func (t *markTable) encodePage(number uint64) []byte {
	return append(beginRecord(), t.pages[number]...)
}
