package allhands

import (
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/ordered"
	"github.com/vuhara/swarmnet/internal/base/wire"
)

// A datagram is a sequence of records, so that everything for one peer shares a frame.
type recordKind byte

const (
	kindEntry     recordKind = iota + 1 // sender or drone to a drone: an entry and its pending recipients
	kindState                           // drone to a drone or the sender: the pending recipients
	kindQuery                           // sender to a drone: asks for kindState
	kindRequest                         // to a drone: asks for kindEntry or kindDelivery
	kindOffer                           // drone to a recipient, or after a broadcast to a drone: asks for kindReceipt or kindRequest
	kindDelivery                        // drone to a recipient: the data of an entry
	kindReceipt                         // recipient to a drone: the entry is synced in its inbox
	kindCovered                         // drone to a drone: the drones that get the following records too
	kindSync                            // drone to a drone: a packet of setsync
	kindThirdCopy                       // to a distant drone: asks whether it has synced the entry; with flagConfirmation the answer, which the sender returns
)

type recordFlags byte

const (
	// flagDurable marks an entry that is part of the log, as opposed to a transient one. On kindSync it means that the origin is not draining.
	flagDurable recordFlags = 1 << iota
	// flagCollecting on kindEntry asks the receiver to report its receipts to the origin, and on kindState marks such a report.
	flagCollecting
	// flagFlooded on kindState ends the collection, and is forwarded to all drones. On kindSync it means that the origin has another
	// neighbor, which is not draining.
	flagFlooded
	// flagConfirmation on kindEntry and kindQuery asks for it on kindState, where it means that the entry is synced: on the
	// origin if the receiver is a drone, and also on partner if it is the sender.
	flagConfirmation
	// flagRequested marks the answer to kindRequest.
	flagRequested
	// flagUnknown on kindState means that the drone has no record of the entry.
	flagUnknown
	// flagPredecessorDelivered on kindDelivery means that the recipient has sent a receipt for Entry.Predecessor.
	flagPredecessorDelivered
	// flagUrgent on kindOffer and kindDelivery marks an urgent entry. On kindRequest it asks for a broadcast entry at once.
	// On kindEntry it means that the origin will broadcast the entry, which is therefore not forwarded.
	flagUrgent
)

func (f recordFlags) has(flag recordFlags) bool { return f&flag != 0 }

func selectFlag(isSet bool, flag recordFlags) recordFlags {
	if isSet {
		return flag
	}
	return 0
}

// record holds the fields of all kinds. Entry.Data aliases the datagram, and holds the payload of kindSync.
type record struct {
	kind  recordKind
	flags recordFlags
	Entry
	age     Age
	pending Recipients
	partner mesh.NodeID
	root    mesh.NodeID // of kindEntry: the drone that has broadcast it, until its collection ends; otherwise 0
	covered []mesh.NodeID
}

func appendRecord(buffer wire.Buffer, r *record) wire.Buffer {
	buffer = buffer.Byte(byte(r.kind))
	switch r.kind {
	case kindSync:
		return buffer.Byte(byte(r.flags)).Bytes(r.Data)
	case kindCovered:
		buffer = buffer.Size(len(r.covered))
		for _, drone := range r.covered {
			buffer = buffer.Node(drone)
		}
		return buffer
	case kindEntry:
		return appendRecipients(appendAge(appendEntry(appendID(buffer, r.ID).Byte(byte(r.flags)).Node(r.root), &r.Entry), r.age), r.pending)
	case kindState:
		return appendRecipients(appendID(buffer, r.ID).Byte(byte(r.flags)).Node(r.partner), r.pending)
	case kindDelivery:
		return appendAge(buffer.Byte(byte(r.flags)), r.age).Bytes(r.Data)
	default:
		return appendID(buffer, r.ID).Byte(byte(r.flags))
	}
}

func readRecord(reader *wire.Reader) (r record) {
	r.kind = recordKind(reader.Byte())
	if r.kind != kindSync && r.kind != kindCovered && r.kind != kindDelivery {
		r.ID, r.flags = readID(reader), recordFlags(reader.Byte())
	}
	switch r.kind {
	case kindSync:
		r.flags, r.Data = recordFlags(reader.Byte()), reader.Bytes()
	case kindDelivery:
		r.flags, r.age, r.Data = recordFlags(reader.Byte()), readAge(reader), reader.Bytes()
	case kindCovered:
		for range reader.Count(reader.GetRemainingBytes()) {
			r.covered = append(r.covered, reader.Node())
		}
	case kindEntry:
		r.root = mesh.NodeID(reader.Count(int(mesh.MaxDroneID)))
		r.Entry, r.age, r.pending = readEntry(reader, r.ID), readAge(reader), readRecipients(reader)
	case kindState:
		r.partner, r.pending = reader.Node(), readRecipients(reader)
	case kindQuery, kindRequest, kindOffer, kindReceipt, kindThirdCopy:
	default:
		reader.Fail()
	}
	return r
}

// maxBatchBytes bounds a datagram of several records, and thus how long it delays other traffic of its class.
const maxBatchBytes = 8 << 10

type batchKey struct {
	peer  mesh.NodeID
	class mesh.Class
}

// batcher collects records, and sends one datagram for each peer and class.
type batcher struct {
	environment *mesh.Environment
	network     mesh.Network
	batches     ordered.Map[batchKey, wire.Buffer]
	encoded     wire.Buffer
}

// addRecord returns the encoded size of r. The caller arranges for flushBatches.
func (b *batcher) addRecord(peer mesh.NodeID, class mesh.Class, r *record) (sizeBytes int) {
	b.encoded = appendRecord(b.encoded[:0], r)
	key := batchKey{peer, class}
	batch := b.batches.Get(key)
	if len(batch) > 0 && len(batch)+len(b.encoded) > maxBatchBytes {
		b.sendBatch(key, batch)
		batch = batch[:0]
	}
	b.batches.Set(key, append(batch, b.encoded...))
	return len(b.encoded)
}

func (b *batcher) flushBatches() {
	for key, batch := range b.batches.All() {
		b.batches.Delete(key)
		b.sendBatch(key, batch)
	}
}

func (b *batcher) sendBatch(key batchKey, batch []byte) {
	b.environment.Counters["all_hands_datagrams"]++
	b.environment.Counters["all_hands_bytes"] += uint64(len(batch))
	b.network.Send(key.peer, mesh.ProtocolAllHands, key.class, batch)
}

// readRecords calls handle for each record of payload, up to the first that is malformed or for which handle reports false.
func (b *batcher) readRecords(payload []byte, handle func(*record) (isValid bool)) {
	var current record
	for reader := wire.NewReader(payload); reader.More(); {
		if current = readRecord(reader); reader.Err() != nil || !handle(&current) {
			b.environment.CountUnreadable("all_hands_malformed")
			return
		}
	}
}

// selectClass keeps large entries out of the link queue that maydays use.
func selectClass(e *Entry) mesh.Class {
	if e.isUrgent() && len(e.Data) <= maxBatchBytes {
		return mesh.ClassUrgent
	}
	return mesh.ClassMessage
}
