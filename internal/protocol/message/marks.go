package message

import (
	"iter"
	"math"
	"slices"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/store"
)

const (
	// markPagePrefix precedes the page number. The value holds its marks, newest first.
	markPagePrefix = "m/u/"
	// A stream's hash selects one of markPageCount pages. Beyond maxMarkCount, the least recently raised mark of all is dropped.
	markPageCount, maxMarkCount = 1 << 13, 1 << 17
	// maxMarksPerPage is four times the mean of a full table, which only streams that are chosen to collide reach.
	maxMarksPerPage = 64
)

// mark is the latest message of a stream for which its recipient has given a receipt.
type mark struct {
	ID
	recipient mesh.NodeID
}

// numberedMark is an entry of a page. Its number ascends with the time at which it was raised.
type numberedMark struct {
	mark
	number uint64
}

func (m mark) hasSameStream(other mark) bool {
	return m.Sender == other.Sender && m.recipient == other.recipient
}

// getPageNumber must not change between releases.
func (m mark) getPageNumber() uint64 {
	const goldenRatio = 0x9e3779b97f4a7c15
	return (uint64(m.Sender.Incarnation) + uint64(m.recipient)) * goldenRatio >> 32 % markPageCount
}

// markTable holds a drone's marks. They outlive the released copies, so that a recipient that lost its disk
// learns which predecessors not to wait for.
//
// Marks are most of a drone's long-lived state. They are kept in encoded pages, because a map entry and a store record
// per mark take over ten times the memory. See journal/state-growth.md.
type markTable struct {
	store       store.Store
	pages       [markPageCount][]byte
	pageLengths [markPageCount]uint8 // in marks
	// oldestNumbers is a tournament tree with its root at index 1. Leaf markPageCount+i is the number of
	// the last mark of page i, or math.MaxUint64 if that is empty.
	oldestNumbers [2 * markPageCount]uint64
	markCount     int
	nextNumber    uint64
	dirtyPages    []uint64
	isDirty       [markPageCount]bool
	lastFault     string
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
			if m := (numberedMark{mark{ID{reader.Peer(), reader.Uint()}, reader.Node()}, reader.Uint()}); reader.Err() != nil || !yield(m) {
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
		encoded = appendID(encoded, m.ID).Node(m.recipient).Uint(m.number)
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

// getMark returns the mark of the stream from sender to recipient. Its sequence number is 0 if there is none.
func (t *markTable) getMark(sender mesh.Peer, recipient mesh.NodeID) ID {
	target := mark{ID{Sender: sender}, recipient}
	for m := range decodeMarks(t.pages[target.getPageNumber()]) {
		if m.hasSameStream(target) {
			return m.ID
		}
	}
	return target.ID
}

// isDelivered is true for the zero ID.
func (t *markTable) isDelivered(id ID, recipient mesh.NodeID) bool {
	return t.getMark(id.Sender, recipient).Sequence >= id.Sequence
}

// raiseMark records a receipt in memory. The caller calls writeDirtyPages before it deletes the copy.
func (t *markTable) raiseMark(id ID, recipient mesh.NodeID) {
	if !t.isDelivered(id, recipient) {
		t.insertMark(mark{id, recipient})
	}
}

// renewMark keeps the mark of the stream of needed from being dropped by newer ones.
func (t *markTable) renewMark(needed mark) {
	for m := range decodeMarks(t.pages[needed.getPageNumber()]) {
		if m.hasSameStream(needed) && t.nextNumber-m.number > maxMarkCount/2 {
			t.insertMark(m.mark)
		}
	}
}

// insertMark makes newest the most recently raised mark.
func (t *markTable) insertMark(newest mark) {
	number := newest.getPageNumber()
	marks := append(make([]numberedMark, 0, maxMarksPerPage), numberedMark{newest, t.nextNumber})
	for m := range decodeMarks(t.pages[number]) {
		if !m.hasSameStream(newest) && len(marks) < maxMarksPerPage {
			marks = append(marks, m)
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

// rewriteAfterFault is called in every tick. A store with a fault may have refused any page, and the
// deletion of the copies succeeds even then. Any change of fault counts, because a loss stays in it until a restart.
func (t *markTable) rewriteAfterFault(fault string) {
	for number := uint64(0); t.lastFault != "" && fault != t.lastFault && number < markPageCount; number++ {
		if len(t.pages[number]) > 0 {
			t.setPageDirty(number)
		}
	}
	t.lastFault = fault
}

// writeDirtyPages writes the changed pages atomically with operations.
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
