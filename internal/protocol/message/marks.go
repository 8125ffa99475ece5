package message

import (
	"slices"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/ordered"
	"github.com/vuhara/swarmnet/internal/store"
)

const (
	// markPagePrefix precedes the page number. The value holds its marks, newest first.
	markPagePrefix = "m/t/"
	// A stream's hash selects one of markPageCount pages. A full page drops its least recently raised mark.
	markPageCount, marksPerPage = 1 << 13, 16
)

// mark is the latest message of a stream for which its recipient has given a receipt.
type mark struct {
	ID
	recipient mesh.NodeID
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
// Marks are most of a drone's long-lived state. They are kept in pages, because a map entry and a store record
// per mark take seven times the memory. See journal/state-growth.md.
type markTable struct {
	store      store.Store
	pages      [markPageCount][]mark
	dirtyPages ordered.Map[uint64, struct{}]
	lastFault  string
}

func loadMarks(disk store.Store) *markTable {
	t := &markTable{store: disk}
	for record := range readResident(disk, markPagePrefix) {
		page := &t.pages[parseKeyNumber(record.Key)%markPageCount]
		for reader := openRecord(record.Value); reader.More(); {
			*page = append(*page, mark{readID(reader), reader.Node()})
		}
	}
	t.migrateMarks()
	return t
}

// getMark returns the mark of the stream from sender to recipient. Its sequence number is 0 if there is none.
func (t *markTable) getMark(sender mesh.Peer, recipient mesh.NodeID) ID {
	target := mark{ID{Sender: sender}, recipient}
	page := t.pages[target.getPageNumber()]
	if index := slices.IndexFunc(page, target.hasSameStream); index >= 0 {
		return page[index].ID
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
	page := t.pages[needed.getPageNumber()]
	if index := slices.IndexFunc(page, needed.hasSameStream); index >= marksPerPage/2 {
		t.insertMark(page[index])
	}
}

// insertMark makes newest the first of its page.
func (t *markTable) insertMark(newest mark) {
	number := newest.getPageNumber()
	others := slices.DeleteFunc(t.pages[number], newest.hasSameStream)
	t.pages[number] = slices.Concat([]mark{newest}, others[:min(len(others), marksPerPage-1)])
	t.dirtyPages.Set(number, struct{}{})
}

// rewriteAfterFault is called in every tick. A store with a fault may have refused any page, and the
// deletion of the copies succeeds even then. Any change of fault counts, because a loss stays in it until a restart.
func (t *markTable) rewriteAfterFault(fault string) {
	for number := uint64(0); t.lastFault != "" && fault != t.lastFault && number < markPageCount; number++ {
		if len(t.pages[number]) > 0 {
			t.dirtyPages.Set(number, struct{}{})
		}
	}
	t.lastFault = fault
}

// writeDirtyPages writes the changed pages atomically with operations.
func (t *markTable) writeDirtyPages(operations ...store.Operation) {
	for number := range t.dirtyPages.All() {
		operations = append(operations, store.Operation{Key: formatKey(markPagePrefix, number), Value: t.encodePage(number), UseReserve: true})
		t.dirtyPages.Delete(number)
	}
	if len(operations) > 0 {
		t.store.Write(nil, operations...)
	}
}

func (t *markTable) encodePage(number uint64) []byte {
	record := beginRecord()
	for _, m := range t.pages[number] {
		record = appendID(record, m.ID).Node(m.recipient)
	}
	return record
}
