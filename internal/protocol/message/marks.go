package message

import (
	"cmp"
	"slices"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/store"
)

const (
	// markPagePrefix precedes the page number. The value holds the marks of marksPerPage consecutive slots.
	markPagePrefix = "m/g/"
	// marksPerPage trades the bytes that a receipt writes against the memory of the store's records.
	marksPerPage = 8
	// maxMarks limits a drone's high-water marks. Beyond it the least recently raised one is replaced.
	maxMarks = 1 << 16
)

// markSlot is an index into markTable.marks.
type markSlot uint16

// stream is the sequence of messages from one incarnation of a sender to one recipient.
type stream struct {
	incarnation       mesh.Incarnation
	sender, recipient mesh.NodeID
}

func newStream(sender mesh.Peer, recipient mesh.NodeID) stream {
	return stream{sender.Incarnation, sender.ID, recipient}
}

// mark is the highest sequence number of a stream with a receipt. The zero value is an empty slot.
type mark struct {
	stream
	sequence   uint64
	raiseCount uint64 // markTable.raiseCount when sequence was set
}

// markTable holds the highest sequence number of each stream that a drone has seen a receipt for.
// Marks outlive the released copies, so that a recipient that lost its disk learns which predecessors
// not to wait for.
//
// Marks are most of a drone's long-lived state. They are kept in one slice and stored in pages, because
// a map entry and a store record per mark take seven times the memory. See journal/state-growth.md.
type markTable struct {
	store      store.Store
	marks      []mark
	byStream   []markSlot // the occupied slots, ascending by stream
	byAge      []markSlot // all slots, ascending by compareAges
	raiseCount uint64
	dirtyPages []uint64
	lastFault  string
}

func loadMarks(disk store.Store) *markTable {
	t := &markTable{store: disk}
	for record := range readResident(disk, markPagePrefix) {
		page, decoded := parseKeyNumber(record.Key), decodeMarks(record.Value)
		if page < maxMarks/marksPerPage && len(decoded) <= marksPerPage {
			missing := make([]mark, int(page)*marksPerPage-len(t.marks))
			t.marks = append(append(t.marks, missing...), decoded...)
		}
	}
	for index, loaded := range t.marks {
		t.byAge, t.raiseCount = append(t.byAge, markSlot(index)), max(t.raiseCount, loaded.raiseCount)
		if loaded.sequence > 0 {
			t.indexLoadedMark(markSlot(index))
		}
	}
	slices.SortFunc(t.byAge, t.compareAges)
	t.migrateMarks()
	return t
}

// indexLoadedMark adds slot to byStream. If a lost page write left its stream in two slots, the slot
// with the lower sequence number is emptied.
func (t *markTable) indexLoadedMark(slot markSlot) {
	index, found := t.findStream(t.marks[slot].stream)
	if !found {
		t.byStream = slices.Insert(t.byStream, index, slot)
		return
	}
	if t.marks[slot].sequence > t.marks[t.byStream[index]].sequence {
		slot, t.byStream[index] = t.byStream[index], slot
	}
	t.marks[slot] = mark{}
}

func (t *markTable) findStream(target stream) (index int, found bool) {
	return slices.BinarySearchFunc(t.byStream, target, func(slot markSlot, b stream) int {
		a := &t.marks[slot].stream
		return cmp.Or(cmp.Compare(a.incarnation, b.incarnation), cmp.Compare(a.sender, b.sender), cmp.Compare(a.recipient, b.recipient))
	})
}

func (t *markTable) compareAges(a, b markSlot) int {
	return cmp.Or(cmp.Compare(t.marks[a].raiseCount, t.marks[b].raiseCount), cmp.Compare(a, b))
}

// getSequence returns the mark of the stream from sender to recipient, or 0 if there is none.
func (t *markTable) getSequence(sender mesh.Peer, recipient mesh.NodeID) uint64 {
	if index, found := t.findStream(newStream(sender, recipient)); found {
		return t.marks[t.byStream[index]].sequence
	}
	return 0
}

func (t *markTable) isDelivered(id ID, recipient mesh.NodeID) bool {
	return t.getSequence(id.Sender, recipient) >= id.Sequence
}

// raiseMark records a receipt in memory. The caller calls writeDirtyPages before it deletes the copy.
func (t *markTable) raiseMark(id ID, recipient mesh.NodeID) {
	if t.isDelivered(id, recipient) {
		return
	}
	raised := newStream(id.Sender, recipient)
	index, found := t.findStream(raised)
	if !found {
		slot := t.allocateSlot()
		index, _ = t.findStream(raised) // allocateSlot may have removed an element of byStream
		t.byStream = slices.Insert(t.byStream, index, slot)
	}
	slot := t.byStream[index]
	if ageIndex, isListed := slices.BinarySearchFunc(t.byAge, slot, t.compareAges); isListed && ageIndex == 0 {
		t.byAge = t.byAge[1:] // a full table's usual case, which must not shift every element
	} else if isListed {
		t.byAge = slices.Delete(t.byAge, ageIndex, ageIndex+1)
	}
	t.raiseCount++
	t.marks[slot], t.byAge = mark{raised, id.Sequence, t.raiseCount}, append(t.byAge, slot)
	t.setPageDirty(uint64(slot / marksPerPage))
}

// allocateSlot returns a slot that is not in byStream: an empty one, a new one, or that of the oldest mark.
func (t *markTable) allocateSlot() markSlot {
	switch {
	case len(t.byAge) > 0 && t.marks[t.byAge[0]].sequence == 0:
	case len(t.marks) < maxMarks:
		t.marks = append(t.marks, mark{})
		return markSlot(len(t.marks) - 1)
	default:
		index, _ := t.findStream(t.marks[t.byAge[0]].stream)
		t.byStream = slices.Delete(t.byStream, index, index+1)
	}
	return t.byAge[0]
}

func (t *markTable) setPageDirty(page uint64) {
	if !slices.Contains(t.dirtyPages, page) {
		t.dirtyPages = append(t.dirtyPages, page)
	}
}

// rewriteAfterFault is called in every tick. A store with a fault may have refused any page, and the
// deletion of the copies succeeds even then. Any change of fault counts, because a loss stays in it until a restart.
func (t *markTable) rewriteAfterFault(fault string) {
	if t.lastFault != "" && fault != t.lastFault {
		for page := 0; page*marksPerPage < len(t.marks); page++ {
			t.setPageDirty(uint64(page))
		}
	}
	t.lastFault = fault
}

// writeDirtyPages writes the changed pages atomically with operations.
func (t *markTable) writeDirtyPages(operations ...store.Operation) {
	for _, page := range t.dirtyPages {
		operations = append(operations, store.Operation{Key: formatKey(markPagePrefix, page), Value: t.encodePage(page), UseReserve: true})
	}
	t.dirtyPages = t.dirtyPages[:0]
	if len(operations) > 0 {
		t.store.Write(nil, operations...)
	}
}

func (t *markTable) encodePage(page uint64) []byte {
	const typicalMarkBytes = 20
	marks := t.marks[page*marksPerPage:]
	marks = marks[:min(len(marks), marksPerPage)]
	record := slices.Grow(beginRecord(), len(marks)*typicalMarkBytes)
	for _, m := range marks {
		record = record.Peer(mesh.Peer{ID: m.sender, Incarnation: m.incarnation}).Node(m.recipient).Uint(m.sequence).Uint(m.raiseCount)
	}
	return record
}

// decodeMarks returns the marks of a page, or nil if it is malformed.
func decodeMarks(page []byte) (decoded []mark) {
	reader := openRecord(page)
	for reader.More() {
		decoded = append(decoded, mark{newStream(reader.Peer(), reader.Node()), reader.Uint(), reader.Uint()})
	}
	if reader.Err() != nil {
		return nil
	}
	return decoded
}
