// Package replica stores a handheld's events of the mission log, and keeps them equal to those of the other handhelds
// that may read them. Messages are the fast path, and setsync is the one repair path. It does no I/O, and all its methods
// and callbacks run on the event loop. See docs/incidents.md.
package replica

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/ordered"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/mission/event"
	"github.com/vuhara/swarmnet/internal/mission/fold"
	"github.com/vuhara/swarmnet/internal/mission/roster"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/store"
)

const (
	// writeDelay is how long changes are collected for one write. Until then the inbox keeps their messages.
	writeDelay = 250 * time.Millisecond
	// retryDelay follows a failed read or write.
	retryDelay = time.Second
	// maxBatchCount bounds the inputs of one transaction, and thus how long it blocks the event loop.
	maxBatchCount = 64
)

// Network is the part of mesh.Network that a Replica uses.
type Network interface {
	Handle(protocol mesh.Protocol, handler mesh.Handler)
	Send(destination mesh.NodeID, protocol mesh.Protocol, class mesh.Class, payload []byte) bool
	GetDroneLinks() []mesh.Link
	ListLinkedDrones() []mesh.NodeID
	IsHandingOver() bool
	IsInBroadcastBurst() bool
	GetChannel(neighbor mesh.NodeID) mesh.Channel
	// ListDirectPeers returns the handhelds that are reached without a drone, in ascending order.
	ListDirectPeers() []mesh.NodeID
}

// Config holds the dependencies of a Replica.
type Config struct {
	Environment *mesh.Environment
	Network     Network
	Store       store.Store
	Signer      event.Signer
	GetRoster   func() *roster.Roster
	// After calls function on the event loop after delay.
	After func(delay time.Duration, function func())
	// Acknowledge is called once the events of the inbox's entries up to cursor are on disk. If it reports false, it is called again.
	Acknowledge func(cursor uint64) bool
	// ReadInbox calls done later with up to limit entries from startCursor on. A damaged one has only its cursor.
	ReadInbox func(startCursor uint64, limit int, done func([]message.Delivery, error))
	// Send passes request through Prepare, and sends it.
	Send func(request message.Request, options Options)
	// GetPersonID returns the event.Event.PersonID with which phone was last paired.
	GetPersonID func(phone string) uint64
	// GetPathDelay returns the measured round trip of a long path, by which the timeouts of the repair grow.
	GetPathDelay func() time.Duration
}

// Change says that an event or its body is new.
type Change struct {
	// Key is that of an empty record under ChangePrefix. The subscriber deletes it after Flush, in the write that stores
	// the change's effect. A restart thus skips no change. The keys of the bulk changes follow all others.
	// It is empty for a change that a restart need not repeat.
	Key    string
	ID     message.ID
	IsBulk bool
	// NameCount is the length of the event's Names, which the work of folding it grows with.
	NameCount int
	// Record is nil for a bulk event, and for a change of an earlier run. It must not be modified.
	Record *event.Record
	// IsUnapplied is set if the replica lacks Record because a read has failed. A further change follows once it has it.
	IsUnapplied bool
}

// ParseChange returns the change that has key.
func ParseChange(key string) Change {
	fields := strings.Split(key, "/")
	id, _ := message.ParseID(fields[len(fields)-1]) // an invalid ID names no event
	change := Change{Key: key, ID: id, IsBulk: strings.HasPrefix(key, ChangePrefix+"true")}
	_, _ = fmt.Sscanf(fields[max(0, len(fields)-2)], "n%d", &change.NameCount) // the keys of format 5 lack it
	return change
}

// Status is a snapshot of a replica.
type Status struct {
	InboxCursor      uint64 // of the last entry that it has been given
	HasPendingAction bool   // an own action waits for the disk
	HasPendingTask   bool   // an own step of a task does, or a sector that the console has changed
	LostCount        int    // of the events that this run has found damaged
	Err              error  // why it has some events only in memory
	ExcessBytes      int64  // that the subscriber should free with Evict
	IsFull           bool   // it defers new events
	IsReportingAll   bool   // see ReportAllEvents
	CatchUp          CatchUp
}

// AwaitStatus calls done once the subscriber has been told of every event that the replica has been given, apart from
// those that wait for a failed read or behind the backlog of their own history.
func (r *Replica) AwaitStatus(done func(Status, error)) {
	q := &r.queue
	finish := func() {
		status := Status{
			InboxCursor: q.costly.limitCursor(q.fresh.limitCursor(r.receivedCursor)), LostCount: r.scrub.lostCount, Err: cmp.Or(q.readErr, r.writeErr),
			ExcessBytes: r.getExcessBytes(), IsFull: r.isFull(), IsReportingAll: r.scrub.reportsAll, CatchUp: r.GetCatchUp(),
		}
		for _, pending := range r.author.pending.All() {
			isTask := pending.Kind == event.KindTask || pending.Kind == event.KindMarker && pending.Origin == ""
			status.HasPendingAction = status.HasPendingAction || pending.Kind == event.KindAction && !pending.IsExtension() && !q.failed.hasRecord(pending)
			status.HasPendingTask = status.HasPendingTask || isTask && !q.failed.hasRecord(pending)
		}
		done(status, nil)
	}
	if len(q.fresh.steps) == 0 {
		finish()
	} else {
		r.enqueue(input{done: finish, isIndependent: true})
	}
}

// Replica is the mission log of one handheld.
//
// An event is visible in memory before it is on disk, so that a full or failing disk hides no mayday. Its other copy
// lasts until the write: the inbox entry, the record under ownPrefix, or the peer's event.
type Replica struct {
	config Config
	self   mesh.NodeID

	queue   inputQueue
	headers map[message.ID]*event.Event // see listHeaders

	unwritten, writing ordered.Map[string, store.Operation]
	flushCallbacks     []func(error)
	isWriteScheduled   bool
	writeErr           error

	lastCursor                         uint64 // of event.Record.Cursor
	inboxCursor                        uint64 // of the inbox's last entry, which Receive may not have been given yet
	receivedCursor, acknowledgedCursor uint64 // of the inbox
	changeCount                        uint64
	unwrittenChanges                   []Change // kept only while there is no subscriber
	onChange                           func(Change)
	onPairing                          func(*event.Record)

	sets      setTable
	members   membershipCache
	author    author
	intents   intentTable
	catchUp   catchUpState
	repair    repairer
	scrub     scrubber
	retention retention
	// reportedLinks holds the results of getImportedActionLink that reportImportedActions has handled since their last change.
	reportedLinks map[string]bool
}

// New recovers the replica from config.Store, and registers it with config.Network.
func New(config Config) *Replica {
	r := &Replica{config: config, self: config.Environment.Self.ID, headers: map[message.ID]*event.Event{}, reportedLinks: map[string]bool{}}
	r.queue.costlyHistories = map[string]bool{}
	r.sets = newSetTable(config.Store)
	r.recoverCatchUp()
	r.recoverIntents()
	if value, err := config.Store.Get(cursorKey); err == nil {
		reader := wire.NewReader(value)
		r.lastCursor, r.retention.sizeBytes = reader.Uint(), reader.Int()
		r.retention.writtenCursor, r.retention.writtenBytes = r.lastCursor, r.retention.sizeBytes
	}
	r.startRepair()
	r.writeStartBacklog()
	for stored, err := range config.Store.Read(store.KeyRange{Prefix: ownPrefix, IsResidentOnly: true}) {
		if own, isValid := decodeStored(stored.Value); err == nil && isValid { // the recipients have a lost one
			r.author.pending.Set(own.ID, own.Record)
			r.enqueue(input{record: own.Record, isOwn: true})
		}
	}
	r.recoverScrub()
	return r
}

func (r *Replica) getNow() time.Duration { return r.config.Environment.Clock.Now() }

func (r *Replica) getWallTime() time.Time {
	return time.UnixMilli(r.config.Environment.Clock.WallTime().UnixMilli()).UTC()
}

// GetViewpoint returns the handheld as the fold needs it.
func (r *Replica) GetViewpoint() fold.Viewpoint {
	return fold.Viewpoint{Roster: r.config.GetRoster(), Self: r.self, Membership: r.getMembership(r.self)}
}

// RaiseCursor makes later events follow the entry cursor of the inbox.
func (r *Replica) RaiseCursor(cursor uint64) { r.inboxCursor = max(r.inboxCursor, cursor) }

// Receive takes each entry of the inbox, in order. It may be given an entry again.
func (r *Replica) Receive(delivery message.Delivery) {
	for _, record := range r.extractRecords(delivery) {
		record.ReceivedAt, record.InboxCursor = delivery.ReceivedAt.UTC(), delivery.Cursor
		r.enqueue(input{record: record})
	}
	r.receivedCursor = max(r.receivedCursor, delivery.Cursor)
	r.RaiseCursor(delivery.Cursor)
	r.scheduleWrite(writeDelay)
}

// extractRecords returns the event of delivery, and those that a command post has attached for an assignee on this handheld.
func (r *Replica) extractRecords(delivery message.Delivery) (records []*event.Record) {
	if reader := wire.NewReader(delivery.Event); reader.More() {
		// The message is authenticated, so the signature of its own sender needs no check.
		first := event.ReadRecord(reader)
		if reader.Err() == nil && r.isTrusted(&first.Event) && (first.GetSigner() == delivery.ID.Sender.ID || first.HasValidSignature(r.config.Signer)) {
			if first.Body, first.IsAddressed = first.RestoreBody(delivery.Body), true; first.Body != nil || first.Has(event.Status) {
				records = append(records, first)
			}
		}
		isAssignee := records != nil && first.IsDecision() && !r.getMembership(r.self).HasLeft(first.AssigneeAddress)
		for isAssignee && reader.More() {
			if attached := event.ReadRecord(reader); reader.Err() == nil && r.isAuthentic(attached) {
				records = append(records, attached)
			}
		}
	}
	if records == nil {
		contacts := r.config.GetRoster()
		if e, body, isEvent := event.DescribeLegacy(contacts, contacts.GetContact(r.self), delivery); isEvent {
			records = append(records, event.Sign(e, body, r.config.Signer))
			records[0].IsAddressed = true
		}
	}
	if records != nil && records[0].Kind == event.KindMayday && records[0].ID != delivery.ID {
		records[0].RepeatedAt = fold.GetValidTime(delivery.SentAt.UTC())
	}
	return records
}

// isAuthentic checks a record that another handheld has passed on.
func (r *Replica) isAuthentic(record *event.Record) bool {
	isValid := (record.Body == nil || record.MatchesBody(record.Body)) && r.isTrusted(&record.Event) && record.HasValidSignature(r.config.Signer)
	if !isValid {
		r.config.Environment.Counters["mission_invalid_events"]++
	}
	return isValid
}

// Import attests events that an earlier release has stored in another form, and calls done once they are in memory.
// The records have no signature yet.
func (r *Replica) Import(records []*event.Record, done func()) {
	remainingCount := len(records) + 1
	finish := func() {
		if remainingCount--; remainingCount == 0 && done != nil {
			done()
		}
	}
	for _, unsigned := range records {
		unsigned.Witness = r.self
		record := event.Sign(unsigned.Event, unsigned.Body, r.config.Signer)
		record.ReceivedAt, record.RepeatedAt, record.Cursor, record.Origin, record.IsAddressed = unsigned.ReceivedAt, unsigned.RepeatedAt, unsigned.Cursor, unsigned.Origin, true
		r.enqueue(input{record: record, isImported: true, done: finish})
	}
	r.enqueue(input{done: finish})
}

// Subscribe calls onChange with each change that is not yet in the store under ChangePrefix, and with every later one.
func (r *Replica) Subscribe(onChange func(Change)) {
	r.onChange = onChange
	for _, change := range r.unwrittenChanges {
		onChange(change)
	}
	r.unwrittenChanges, r.acknowledgedCursor = nil, 0
	r.scheduleWrite(writeDelay)
}

func (r *Replica) reportChange(change Change) {
	if r.onChange != nil {
		r.onChange(change)
	} else {
		r.unwrittenChanges = append(r.unwrittenChanges, change)
	}
}

func (r *Replica) commit(t *transaction) {
	r.lastCursor = t.lastCursor
	for name := range t.changedLinks.All() {
		delete(r.reportedLinks, name)
	}
	r.forgetHeaders(t)
	t.putLinks()
	r.commitRetention(t)
	for key, operation := range t.writes.All() { // changed may add an event again that this deletes
		r.unwritten.Set(key, operation)
	}
	for _, changed := range t.changed.All() {
		r.unwritten.Set(getEventKey(changed.ID), store.Operation{Key: getEventKey(changed.ID), Value: changed.encode(), Archive: true})
	}
	for _, added := range t.audiences {
		r.sets.addSet(added)
	}
	for _, step := range t.news {
		r.changeCount++
		change := Change{ID: step.record.ID, IsBulk: step.record.Has(event.Bulk) && !step.isOwn, NameCount: len(step.record.Names)}
		if stored := t.events[change.ID]; stored != nil && !stored.Has(event.Bulk) {
			change.Record = stored.Record
		}
		change.Key = fmt.Sprintf("%s%t/%x/%08x/n%d/%s", ChangePrefix, change.IsBulk, uint64(r.config.Environment.Self.Incarnation), r.changeCount, change.NameCount, change.ID)
		r.unwritten.Set(change.Key, store.Operation{Key: change.Key, Value: []byte{}, Archive: true})
		r.reportChange(change)
		r.config.Environment.Counters["mission_events"]++
		r.detectLostEvent(step)
		r.scheduleFollowUp(step, t)
		r.handlePairing(step)
		r.backUpImport(step, t)
		r.restoreImport(step)
		r.completeCancellation(step, t)
		r.cancelInheritedMaydays(step, t)
		r.repeatMaydayPosition(step, t)
		r.sendMove(step, t)
		r.fetchOversizedEdit(step)
	}
	for _, id := range t.ownIDs {
		r.author.pending.Delete(id)
	}
	r.reportDamage(t)
	if r.unwritten.Len() > 0 {
		r.scheduleWrite(writeDelay)
	}
}

// Flush calls done once every event that the subscriber has been told of is on disk, or with the error of that write.
func (r *Replica) Flush(done func(error)) {
	r.flushCallbacks = append(r.flushCallbacks, done)
	r.writeChanges()
}

func (r *Replica) scheduleWrite(delay time.Duration) {
	if !r.isWriteScheduled {
		r.isWriteScheduled = true
		r.config.After(delay, func() {
			r.isWriteScheduled = false
			r.writeChanges()
		})
	}
}

// writeChanges writes all changes atomically, and only then lets the inbox delete their messages.
func (r *Replica) writeChanges() {
	if r.writing.Len() > 0 {
		return
	}
	cursor, callbacks, changeCount := r.getAppliedCursor(), r.flushCallbacks, len(r.unwrittenChanges)
	r.writing, r.unwritten, r.flushCallbacks = r.unwritten, ordered.Map[string, store.Operation]{}, nil
	lastCursor, sizeBytes := r.lastCursor, r.retention.sizeBytes
	finish := func(err error) {
		r.finishWrite(err)
		if err == nil {
			r.recordWrite(lastCursor, sizeBytes)
			r.unwrittenChanges = r.unwrittenChanges[min(changeCount, len(r.unwrittenChanges)):]
		}
		if err == nil && cursor > r.acknowledgedCursor && r.config.Acknowledge(cursor) {
			r.acknowledgedCursor = cursor
		}
		for _, done := range callbacks {
			done(err)
		}
		switch {
		case r.flushCallbacks != nil:
			r.writeChanges()
		case err != nil:
			r.scheduleWrite(retryDelay)
		case r.unwritten.Len() > 0 || r.acknowledgedCursor != r.receivedCursor:
			r.scheduleWrite(writeDelay)
		}
	}
	if r.writing.Len() == 0 {
		finish(nil)
		return
	}
	operations := []store.Operation{{Key: cursorKey, Value: wire.Buffer(nil).Uint(lastCursor).Int(sizeBytes), IsLazy: callbacks == nil}}
	for _, operation := range r.writing.All() {
		operations = append(operations, operation)
	}
	r.config.Store.Write(finish, operations...)
}

func (r *Replica) finishWrite(err error) {
	written := r.writing
	r.writing, r.writeErr = ordered.Map[string, store.Operation]{}, err
	for key, operation := range written.All() {
		if err == nil {
			r.sets.invalidate(key)
		} else if !r.unwritten.Has(key) {
			r.unwritten.Set(key, operation)
		}
	}
}

// ReadRelated calls done with the events that the fold needs for the incidents of ids, apart from the sightings nearby.
// done may be called before ReadRelated returns. The records must not be modified.
func (r *Replica) ReadRelated(ids []message.ID, done func([]*event.Record, error)) {
	var t *transaction
	var records []*event.Record
	r.config.Store.Prefetch(func() {
		t = r.beginTransaction()
		records = t.listRelated(ids)
	}, func() {
		r.reportDamage(t)
		done(records, t.err)
	})
}

// ListTopic returns the events of topic that the fold needs. It reads the store; see store.Store.Prefetch.
func (r *Replica) ListTopic(topic string) ([]message.ID, error) {
	t := r.beginTransaction()
	ids := t.listLinkedIDs(topic)
	return ids, t.err
}

// ListOpenMaydayIDs returns the open maydays of a person of this handheld, including those that wait for its disk.
// It reads the store; see store.Store.Prefetch.
func (r *Replica) ListOpenMaydayIDs(phone string) ([]message.ID, error) {
	t, person := r.beginTransaction(), event.Event{Phone: phone}
	r.setPerson(t, &person, r.config.GetPersonID(phone))
	return r.listOpenMaydayIDs(r.listPersonsMaydayEvents(t, &person)), t.err
}

func (r *Replica) listOpenMaydayIDs(records []*event.Record) (ids []message.ID) {
	for _, record := range fold.Fold(r.GetViewpoint(), records) {
		if record.Kind == fold.KindMayday && record.IsOpen() {
			ids = append(ids, event.ParseIDs(slices.Concat(record.MessageIDs, record.RootIDs)...)...)
		}
	}
	slices.SortFunc(ids, func(a, b message.ID) int { return cmp.Or(cmp.Compare(a.Sequence, b.Sequence), event.CompareIDs(a, b)) })
	return ids
}
