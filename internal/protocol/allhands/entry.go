// Package allhands keeps one log of the messages to all hands, of which every drone has a replica. Log is a drone's
// side, and Endpoint a handheld's. See docs/all-hands.md.
//
// An entry is immutable, and its only state is the set of recipients whose receipt is not known. That set only shrinks,
// and replicas merge by intersection, so lost, repeated and late packets cost only time. A drone deletes an entry
// when every recipient left in the set is revoked.
package allhands

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
)

// ID is the ID of a message.
type ID struct {
	Sender   mesh.Peer
	Sequence uint64
}

// String returns the text form of a message ID.
func (id ID) String() string { return mesh.FormatItemID("m", id.Sender, id.Sequence) }

// Priority orders the entries in transmissions, and selects how much of the log they may fill.
type Priority uint8

// The priorities, in descending order.
const (
	PriorityMayday Priority = iota
	PriorityUrgent
	PriorityOrdinary
	priorityCount
)

// Entry is a message as the drones see it.
type Entry struct {
	ID       ID
	Priority Priority
	// SentAt, by the sender's clock, only makes transmissions roughly ordered.
	SentAt time.Time
	// Predecessor is the sender's previous entry if Data names it, and otherwise zero.
	Predecessor ID
	// Data is the sealed message. It must not be modified.
	Data []byte
}

// Age is a lower bound of the time since an entry was sent, by the monotonic clocks of the nodes that it has passed. It lets
// a recipient tell old messages from new ones after a handheld has lost its disk.
type Age struct {
	Duration time.Duration
	// IsExact is false once a node on the way has read the entry from its disk. The Duration is then maxAge.
	IsExact bool
}

const maxAge = 365 * 24 * time.Hour

func appendAge(buffer wire.Buffer, age Age) wire.Buffer {
	return buffer.Uint(uint64(min(max(age.Duration, 0), maxAge).Milliseconds())).Bool(age.IsExact)
}

func readAge(reader *wire.Reader) Age {
	return Age{time.Duration(min(reader.Uint(), uint64(maxAge.Milliseconds()))) * time.Millisecond, reader.Bool()}
}

func (e *Entry) isUrgent() bool { return e.Priority != PriorityOrdinary }

func appendID(buffer wire.Buffer, id ID) wire.Buffer { return buffer.Peer(id.Sender).Uint(id.Sequence) }

func readID(reader *wire.Reader) ID {
	id := ID{reader.Peer(), reader.Uint()}
	if !id.Sender.ID.IsHandheld() || id.Sequence == 0 || id.Sequence > math.MaxInt64 {
		reader.Fail()
	}
	return id
}

// appendKey appends a form of id that sorts a sender's entries by sequence number.
func (id ID) appendKey(key []byte) []byte {
	return binary.BigEndian.AppendUint64(wire.Buffer(key).Peer(id.Sender), id.Sequence)
}

// parseKey reads the output of appendKey, and ignores what follows it.
func parseKey(key string) (id ID, isValid bool) {
	reader := wire.NewReader([]byte(key))
	sender, sequence := reader.Peer(), reader.Raw(8)
	if reader.Err() != nil {
		return ID{}, false
	}
	return ID{sender, binary.BigEndian.Uint64(sequence)}, true
}

// appendEntry appends all of e but its ID.
func appendEntry(buffer wire.Buffer, e *Entry) wire.Buffer {
	buffer = buffer.Byte(byte(e.Priority)).Int(e.SentAt.UnixMilli()).Uint(e.Predecessor.Sequence)
	if e.Predecessor.Sequence != 0 {
		buffer = buffer.Uint(uint64(e.Predecessor.Sender.Incarnation ^ e.ID.Sender.Incarnation))
	}
	return buffer.Bytes(e.Data)
}

// readEntry returns an entry whose Data aliases the input.
func readEntry(reader *wire.Reader, id ID) Entry {
	e := Entry{ID: id, Priority: Priority(reader.Count(int(PriorityOrdinary))), SentAt: time.UnixMilli(reader.Int())}
	if sequence := reader.Uint(); sequence != 0 {
		e.Predecessor = ID{id.Sender, sequence}
		e.Predecessor.Sender.Incarnation ^= mesh.Incarnation(reader.Uint())
	}
	e.Data = reader.Bytes()
	return e
}
