package allhands

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/audit"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/ordered"
	"github.com/vuhara/swarmnet/internal/base/timer"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/protocol/setsync"
	"github.com/vuhara/swarmnet/internal/store"
)

const (
	// entryPrefix and pendingPrefix precede ID.appendKey. A record under pendingPrefix without an entry is a tombstone.
	entryPrefix   = "ah/e/"
	pendingPrefix = "ah/p/"
	formatVersion = 1

	// DefaultCapacityBytes is the default of Config.CapacityBytes.
	DefaultCapacityBytes = 64 << 20
	// entryOverheadBytes approximates the memory of an entry besides its data and its bitmap.
	entryOverheadBytes = 512
	// maxTransientBytes bounds the transient entries of each priority.
	maxTransientBytes = 2 << 20
	// maxTombstones bounds the deleted entries that a drone remembers. Without a tombstone, an outdated replica
	// can bring an entry back, and it ends again once its recipients have repeated their receipts.
	maxTombstones = 1 << 15
	// A refused write is repeated after storeRetryDelay, plus retrySpacing for each entry, which bounds the rate of retries.
	storeRetryDelay, retrySpacing = time.Second, time.Millisecond
)

// admissionEighths is the share of the capacity up to which a drone takes an entry from its sender. The rest is for the
// entries that other drones have taken.
var admissionEighths = [priorityCount]int{PriorityMayday: 6, PriorityUrgent: 5, PriorityOrdinary: 4}

// entry is an Entry with this drone's knowledge of it.
type entry struct {
	Entry
	pending     Recipients
	chargeBytes int
	// isDurable is false for a transient entry. That is one for which there was no capacity: it is replicated and delivered, but
	// neither stored nor confirmed, and may be evicted.
	isDurable  bool
	isSynced   bool
	isDeleted  bool
	item       setsync.Item // under which table.items has it
	arrivedAt  time.Duration
	arrivalAge Age
	collection
	// confirmTo holds the nodes that await flagConfirmation.
	confirmTo []mesh.NodeID
	partner   mesh.NodeID // that has confirmed since the sender asked
}

// getRank returns the key that orders entries by priority and then by age.
func (e *entry) getRank() uint64 {
	const timeBits = 56
	return uint64(e.Priority)<<timeBits | uint64(min(max(e.SentAt.UnixMilli(), 0), 1<<timeBits-1))
}

// table stores a drone's entries and tombstones.
type table struct {
	environment   *mesh.Environment
	timers        mesh.Timers
	store         store.Store
	keyring       *identity.Keyring
	capacityBytes int
	onSynced      func(*entry)

	entries    ordered.Map[ID, *entry]
	tombstones ordered.Map[ID, Recipients] // the revoked recipients that sent no receipt
	// evicted holds the latest maxTombstones evicted entries. Repair skips them, or neighbors would evict and request them in turn.
	evicted ordered.Map[ID, struct{}]
	// items has an element for each entry. It shows whether that is synced, and covers its pending recipients once their collection has ended.
	items        *setsync.MemorySet
	itemsVersion uint64                  // counts the changes of items
	outdated     ordered.Map[ID, *entry] // the entries whose item and record lag behind pending

	usedBytes      int
	senderBytes    map[mesh.NodeID]int
	transients     [priorityCount]ordered.Map[ID, *entry]
	transientBytes [priorityCount]int
	storeFault     string
}

func formatKey(prefix string, id ID) string { return string(id.appendKey([]byte(prefix))) }

// GetStoreKey returns the key under which a drone stores the entry id.
func GetStoreKey(id ID) string { return formatKey(entryPrefix, id) }

// loadEntries recovers the table. Other drones supply a damaged entry again.
func (t *table) loadEntries() {
	readAll := func(prefix string, parse func(ID, *wire.Reader)) {
		for record, err := range t.store.Read(store.KeyRange{Prefix: prefix, IsResidentOnly: true}) {
			reader := wire.NewReader(record.Value)
			if id, isValid := parseKey(record.Key[min(len(prefix), len(record.Key)):]); err == nil && isValid && reader.Byte() == formatVersion {
				parse(id, reader)
			} else if errors.Is(err, store.ErrCorrupt) {
				t.deleteKey(record.Key)
			}
		}
	}
	readAll(entryPrefix, func(id ID, reader *wire.Reader) {
		if e := t.newEntry(readEntry(reader, id), Age{Duration: maxAge}, readRecipients(reader)); reader.Err() == nil {
			e.isDurable, e.isSynced = true, true
			t.entries.Set(id, e)
			t.chargeEntry(e, 1)
			t.outdated.Set(id, e)
		}
	})
	readAll(pendingPrefix, func(id ID, reader *wire.Reader) {
		switch pending, e := readRecipients(reader), t.entries.Get(id); {
		case reader.Err() != nil:
		case e != nil:
			e.pending.intersect(pending)
		case t.isComplete(pending):
			t.tombstones.Set(id, pending)
		default:
			t.deleteKey(formatKey(pendingPrefix, id))
		}
	})
	for id, e := range t.outdated.All() {
		t.outdated.Delete(id)
		t.updateItem(e)
		t.environment.Record(audit.Event{Kind: audit.Synced, Item: id.String()})
	}
}

func (t *table) deleteKey(key string) { t.store.Write(nil, store.Operation{Key: key, Delete: true}) }

func (t *table) newEntry(content Entry, age Age, pending Recipients) *entry {
	return &entry{Entry: content, arrivalAge: age, pending: pending, chargeBytes: getChargeBytes(&content, pending), arrivedAt: t.environment.Clock.Now()}
}

func (t *table) getAge(e *entry) Age {
	return Age{e.arrivalAge.Duration + t.environment.Clock.Now() - e.arrivedAt, e.arrivalAge.IsExact}
}

func getChargeBytes(content *Entry, pending Recipients) int {
	return len(content.Data) + len(pending) + entryOverheadBytes
}

// canAdmit reports whether there is capacity for a new entry from its sender. A sender may use as much as is left, so
// none can fill the log.
func (t *table) canAdmit(e *Entry, chargeBytes int) bool {
	freeBytes := t.capacityBytes/8*admissionEighths[e.Priority] - t.usedBytes - chargeBytes
	return freeBytes >= 0 && t.senderBytes[e.ID.Sender.ID] <= freeBytes
}

// canReplicate reports whether there is capacity for an entry that another drone has admitted.
func (t *table) canReplicate() bool { return t.usedBytes < t.capacityBytes }

// chargeEntry adds e to the usage with sign 1, and removes it with sign -1.
func (t *table) chargeEntry(e *entry, sign int) {
	if e.isDurable {
		t.usedBytes += sign * e.chargeBytes
		t.senderBytes[e.ID.Sender.ID] += sign * e.chargeBytes
		return
	}
	t.transientBytes[e.Priority] += sign * e.chargeBytes
	if sign > 0 {
		t.transients[e.Priority].Set(e.ID, e)
	} else {
		t.transients[e.Priority].Delete(e.ID)
	}
}

// insertEntry adds a transient entry.
func (t *table) insertEntry(e *entry) {
	t.entries.Set(e.ID, e)
	t.chargeEntry(e, 1)
	t.updateItem(e)
}

// evictTransients deletes the oldest transient entries of priority that exceed maxTransientBytes.
func (t *table) evictTransients(priority Priority) {
	for _, oldest := range t.transients[priority].All() {
		if t.transientBytes[priority] <= maxTransientBytes {
			break
		}
		t.environment.Counters["all_hands_transients_evicted"]++
		t.removeEntry(oldest)
		t.evicted.Set(oldest.ID, struct{}{})
		t.evicted.Trim(maxTombstones, nil)
	}
}

// admitTransients stores the transient entries for which there is capacity now.
func (t *table) admitTransients() {
	for priority := range t.transients {
		for _, e := range t.transients[priority].All() {
			if t.canAdmit(&e.Entry, e.chargeBytes) {
				t.makeDurable(e)
			}
		}
	}
}

// makeDurable starts to store a transient entry.
func (t *table) makeDurable(e *entry) {
	t.chargeEntry(e, -1)
	e.isDurable = true
	t.chargeEntry(e, 1)
	t.writeEntry(e)
}

func (t *table) writeEntry(e *entry) {
	if e.isDeleted {
		return
	}
	value := appendRecipients(appendEntry(wire.Buffer{formatVersion}, &e.Entry), e.pending)
	t.store.Write(func(err error) {
		switch {
		case err != nil:
			t.environment.Counters["all_hands_write_failures"]++
			t.timers.ScheduleAfter(&timer.Timer{Fire: func() { t.writeEntry(e) }}, storeRetryDelay+time.Duration(t.entries.Len())*retrySpacing)
		case !e.isDeleted && !e.isSynced:
			e.isSynced = true
			t.environment.Record(audit.Event{Kind: audit.Synced, Item: e.ID.String()})
			t.updateItem(e)
			t.onSynced(e)
		}
	}, store.Operation{Key: GetStoreKey(e.ID), Value: value, IsUrgent: e.isUrgent(), LeavesMaydayReserve: e.Priority != PriorityMayday})
}

func (t *table) removeEntry(e *entry) {
	e.isDeleted = true
	t.entries.Delete(e.ID)
	t.outdated.Delete(e.ID)
	t.chargeEntry(e, -1)
	t.items.Remove(e.item)
	t.itemsVersion++
	if e.isSynced {
		t.environment.Record(audit.Event{Kind: audit.Released, Item: e.ID.String(), HasReceipt: true})
	}
	if e.isDurable {
		t.deleteKey(GetStoreKey(e.ID))
	}
}

// isComplete reports whether no recipient is left that can get the entry.
func (t *table) isComplete(pending Recipients) bool {
	for index := range pending.iterateIndexes() {
		if !t.keyring.IsRevoked(mesh.HandheldID(index)) {
			return false
		}
	}
	return true
}

// deleteIfComplete reports whether it has replaced e by a tombstone.
func (t *table) deleteIfComplete(e *entry) bool {
	if t.isComplete(e.pending) {
		t.removeEntry(e)
		t.addTombstone(e.ID, e.pending)
	}
	return e.isDeleted
}

func (t *table) addTombstone(id ID, pending Recipients) {
	t.tombstones.Set(id, slices.Clone(pending))
	t.tombstones.Trim(maxTombstones, func(oldest ID, _ Recipients) { t.deleteKey(formatKey(pendingPrefix, oldest)) })
	t.writePending(id, pending)
}

// writePending needs no sync: a recipient repeats a receipt that every drone has lost.
func (t *table) writePending(id ID, pending Recipients) {
	t.store.Write(nil, store.Operation{Key: formatKey(pendingPrefix, id), Value: appendRecipients(wire.Buffer{formatVersion}, pending)})
}

// findPending returns the pending recipients of an entry or a tombstone.
func (t *table) findPending(id ID) (pending Recipients, isKnown bool) {
	if e := t.entries.Get(id); e != nil {
		return e.pending, true
	}
	return t.tombstones.Get(id), t.tombstones.Has(id)
}

// saveOutdated brings the items and the records of pending recipients up to date.
func (t *table) saveOutdated() {
	for id, e := range t.outdated.All() {
		t.outdated.Delete(id)
		if e.isDurable {
			t.writePending(id, e.pending)
		}
		t.updateItem(e)
	}
}

// isItemSynced reports whether the drone that built item has synced its entry.
func isItemSynced(item setsync.Item) bool { return item.Time&1 != 0 }

// updateItem omits the pending recipients during the collection, in which they differ on every drone.
func (t *table) updateItem(e *entry) {
	const digestBytes = 8
	key := e.ID.appendKey(nil)
	if !e.isCollecting() {
		digest := sha256.Sum256(e.pending)
		key = append(key, digest[:digestBytes]...)
	}
	item := setsync.Item{Time: e.getRank() << 1, ID: string(key)}
	if e.isSynced {
		item.Time |= 1
	}
	if item != e.item {
		t.items.Remove(e.item)
		t.items.Add(item)
		e.item = item
		t.itemsVersion++
	}
}

// checkFaults reports a full log, and writes all entries again after the store has found damage.
func (t *table) checkFaults() {
	detail := ""
	if t.usedBytes >= t.capacityBytes/8*admissionEighths[PriorityOrdinary]/10*9 {
		detail = fmt.Sprintf("%d messages to all hands fill the log, because some handhelds have not received them: revoke the handhelds that are not in use", t.entries.Len())
	}
	t.environment.SetFault("all_hands_log", detail)
	fault := t.store.GetFault()
	if fault == t.storeFault {
		return
	}
	t.storeFault = fault
	for id, e := range t.entries.All() {
		if _, err := t.store.Get(GetStoreKey(id)); err != nil && e.isSynced {
			t.writeEntry(e)
		}
	}
}
