// Package incident derives what is open from a handheld's messages: maydays, survivor findings, markers, urgent
// messages and what the command posts did about them. The console, the rescuer page and the TAK gateway all
// read it, so none of them depends on how many messages the inbox still holds.
package incident

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/ordered"
	"github.com/vuhara/swarmnet/internal/base/realtime"
	"github.com/vuhara/swarmnet/internal/mission/roster"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/service"
	"github.com/vuhara/swarmnet/internal/store"
)

const (
	inboxPageLength  = 500
	outboxPageLength = 32
	// writeDelay is how long changes are collected for one write. Until then the inbox keeps their messages.
	writeDelay = 250 * time.Millisecond
	retryDelay = time.Second
	// maxRefreshWait bounds how long a query waits for a backlog of messages to be applied.
	maxRefreshWait = 2 * time.Second
)

// Handheld is what a Log uses of a service.Handheld and its components.
type Handheld interface {
	GetContact() roster.Contact
	GetRoster() *roster.Roster
	ObserveMessages(ctx context.Context, onSent, onReceived func()) error
	RegisterLog(ctx context.Context) error
	AcknowledgeLog(ctx context.Context, cursor uint64) error
	ReadAllDeliveries(ctx context.Context, after uint64, limit int, timeout time.Duration) (service.InboxPage, error)
	ListAllMessages(ctx context.Context, beforeID string, limit int) (statuses []message.Status, hasMore bool, err error)
	ListAddressees(delivery message.Delivery) []string
	GetRevokedPairingID(callsign string) string
	SendMessage(ctx context.Context, request message.Request) (message.Status, error)
	SetHistory(history service.History)
	ListPositions(ctx context.Context) ([]service.PositionReport, error)
	ReadRecords(ctx context.Context, keys []string) ([]service.Record, error)
	VisitRecords(ctx context.Context, prefix string, visit func(service.Record) error) error
	WriteRecords(ctx context.Context, operations []store.Operation) error
	GetUnusedBytes(ctx context.Context) (int64, error)
	PostRecords(operations []store.Operation)
}

// AdaptHandheld returns the Handheld that handheld and its components make up.
func AdaptHandheld(handheld *service.Handheld) Handheld {
	return struct {
		*service.Handheld
		*service.Inbox
		*service.Outbox
		*service.PositionTracker
		*service.RecordStore
	}{handheld, handheld.Inbox, handheld.Outbox, handheld.Positions, handheld.Records}
}

// Log is the incident log of one handheld. Its methods are safe on any goroutine but the event loop's.
type Log struct {
	handheld Handheld
	logger   *slog.Logger

	wakeups            chan struct{}
	refreshRequests    chan chan error
	catchUpWakeups     chan struct{}
	answeredCatchUps   chan string
	unreadableIDs      chan string   // incidents that a query could not decode
	loaded             chan struct{} // closed once the index is complete
	hasOutboxChanged   atomic.Bool
	hasAppliedOutbox   atomic.Bool // applySentMessages has succeeded in this run
	hasPendingResponse atomic.Bool // the outbox has a response that waits for the disk
	positionSource     atomic.Pointer[PositionSource]
	responseMutex      sync.Mutex // makes each response see the previous one

	// Only the goroutine of Run changes the next fields. It reads them without the mutex.
	mutex            sync.RWMutex
	index            index
	coverage         coverageMap
	summary          summary
	unwritten        map[string]*Incident           // by ID; nil for a deleted incident
	recent           ordered.Map[string, *Incident] // the latest changes, written or not, and the results of prefetchIncidents
	err              error                          // of the latest pass
	revokedAssignees []string                       // the names of those that have an open assignment and no replacement
	changed          chan struct{}                  // closed and replaced after each pass

	// The remaining fields belong to the goroutine of Run.
	otherWrites       []store.Operation // to be written with unwritten
	unwrittenCount    int               // of the messages that were applied since the last write
	acknowledged      uint64            // the inbox cursor
	isInboxReplayed   bool              // the outbox waits for it, so that summary.OutboxSequence skips no message of isDeletedFromOutbox
	writeErr          error
	evictionThreshold int // the number of entries in memory at which evictEntries acts again
	trackedAt         time.Time
	trackedIDs        map[string]bool            // see Incident.isTracked
	dueBriefingIDs    map[string]bool            // see transaction.needsBriefing
	briefingRoster    *roster.Roster             // with which dueBriefingIDs was last completed
	isPhoneReported   map[string]bool            // for each incident that is assigned to an own phone; see reportUnpairedAssignees
	phoneRoster       *roster.Roster             // to which isPhoneReported applies
	isCameraAsked     map[mesh.NodeID]bool       // for each camera that was heard from
	assigneeRoster    *roster.Roster             // with which the assignees as they are now were compared, or nil
	forcedBriefingIDs map[string]bool            // the incidents whose assigned team has a new member
	briefedMembers    map[string][]mesh.NodeID   // by getBriefedKey; see briefNewMembers
	askedRoster       *roster.Roster             // whose members have all been asked for a catch-up, or nil
	repeats           map[string]*repeatState    // by incident ID
	unwrittenRepeats  map[string]*repeatState    // by incident ID; nil for a deleted state
	relayedPositions  map[string]relayedPosition // by incident ID
	repeatRoster      *roster.Roster             // whose members have been sent the maydays as they are now, or nil
}

// New returns a log that is empty until Run has loaded it.
func New(handheld Handheld, logger *slog.Logger) *Log {
	return &Log{
		handheld: handheld, logger: logger, wakeups: make(chan struct{}, 1), refreshRequests: make(chan chan error), catchUpWakeups: make(chan struct{}, 1),
		loaded: make(chan struct{}), changed: make(chan struct{}), answeredCatchUps: make(chan string), unreadableIDs: make(chan string, 1),
		index:     index{slots: map[string]int{}, byKey: map[string]*entry{}, groups: map[string][]*entry{}, cells: map[gridCell][]*entry{}},
		coverage:  coverageMap{lastSequences: map[mesh.Peer]uint64{}},
		unwritten: map[string]*Incident{}, trackedIDs: map[string]bool{}, dueBriefingIDs: map[string]bool{}, isCameraAsked: map[mesh.NodeID]bool{},
		forcedBriefingIDs: map[string]bool{}, repeats: map[string]*repeatState{}, isPhoneReported: map[string]bool{}, relayedPositions: map[string]relayedPosition{},
		unwrittenRepeats: map[string]*repeatState{},
	}
}

func signalChannel(channel chan struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

// Run loads the log and follows the handheld's messages until ctx ends.
func (l *Log) Run(ctx context.Context) {
	onSent := func() {
		l.hasOutboxChanged.Store(true)
		signalChannel(l.wakeups)
	}
	if l.handheld.ObserveMessages(ctx, onSent, func() { signalChannel(l.wakeups) }) != nil || l.handheld.RegisterLog(ctx) != nil {
		return // the process is stopping
	}
	l.handheld.SetHistory(l)
	for err := l.loadRecords(ctx); err != nil; err = l.loadRecords(ctx) {
		l.setError(ctx, err)
		if !realtime.Sleep(ctx, retryDelay) {
			return
		}
	}
	onSent()
	close(l.loaded)
	var tasks sync.WaitGroup
	tasks.Go(func() { l.answerCatchUps(ctx) })
	if l.handheld.GetContact().ID.IsCamera() {
		tasks.Go(func() { l.announceCamera(ctx) })
	}
	l.followMessages(ctx)
	tasks.Wait()
}

func (l *Log) followMessages(ctx context.Context) {
	var maintenance <-chan time.Time // nil while the log is idle
	for ctx.Err() == nil {
		var result chan error
		var maintenanceErr error
		select {
		case <-l.wakeups:
		case result = <-l.refreshRequests:
		case requestID := <-l.answeredCatchUps:
			l.finishCatchUp(requestID)
		case id := <-l.unreadableIDs:
			l.beginTransaction(ctx).getIncident(id) // records the loss
		case <-maintenance:
			maintenance, maintenanceErr = nil, errors.Join(l.trackSenders(ctx), l.followAssignees(ctx), l.sendBriefings(ctx), l.repeatMaydays(ctx),
				l.sendCorrections(ctx), l.forwardActions(ctx), l.forwardRecords(ctx), l.askCameras(ctx), l.completeCatchUp(ctx), l.reportUnpairedAssignees(ctx),
				l.answerRecoveries(ctx), l.sendWholeTexts(ctx))
			l.writeChanges(ctx)
		case <-ctx.Done():
		}
		err := l.applyNewMessages(ctx)
		l.setError(ctx, errors.Join(err, maintenanceErr, l.writeErr))
		if result != nil {
			result <- err
		}
		switch {
		case maintenance != nil:
		case l.err != nil:
			maintenance = time.After(retryDelay)
		case l.hasChanges() || l.acknowledged != l.summary.Cursor || len(l.dueBriefingIDs) > 0 || len(l.summary.DueRecords)+len(l.summary.DueRecoveries) > 0 || l.repeatRoster == nil:
			maintenance = time.After(writeDelay)
		case len(l.trackedIDs) > 0 || len(l.isPhoneReported) > 0 || l.handheld.GetContact().IsCommandPost: // these also follow the roster
			maintenance = time.After(trackingInterval)
		}
	}
}

// setError publishes the result of a pass, and wakes the callers of GetProgress.
func (l *Log) setError(ctx context.Context, err error) {
	if err != nil && l.err == nil && ctx.Err() == nil {
		l.logger.Error("incident log is not current; retrying", "error", err)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	close(l.changed)
	l.err, l.changed = err, make(chan struct{})
}

// applyNewMessages takes this handheld's own messages from the outbox, and all others from the inbox.
func (l *Log) applyNewMessages(ctx context.Context) error {
	for hasMore := true; hasMore; {
		page, err := l.handheld.ReadAllDeliveries(ctx, l.summary.Cursor, inboxPageLength, 0)
		if err != nil {
			return fmt.Errorf("read the inbox: %w", err)
		}
		t := l.beginTransaction(ctx)
		for _, delivery := range page.Deliveries {
			if delivery.ID.Sender.ID != t.self.ID || delivery.ID.Sequence <= l.summary.MigratedSequence || t.isDeletedFromOutbox(delivery) {
				t.applyMessage(input{Delivery: delivery, audience: t.getReceivedAudience(delivery)})
			}
			if t.err != nil {
				return t.err
			}
			l.updateSummary(func(s *summary) { s.Cursor = delivery.Cursor })
		}
		l.updateSummary(func(s *summary) { s.Cursor, s.HasLostMessages = page.NextCursor, s.HasLostMessages || page.HasDamage })
		l.isInboxReplayed = l.isInboxReplayed || !page.HasMore
		if l.isInboxReplayed && l.hasOutboxChanged.Swap(false) {
			err = l.applySentMessages(t)
			l.hasAppliedOutbox.CompareAndSwap(false, err == nil)
		}
		if err != nil {
			l.hasOutboxChanged.Store(true)
			return err
		}
		if l.unwrittenCount >= inboxPageLength && l.writeErr == nil {
			l.writeChanges(ctx)
		}
		hasMore = page.HasMore
	}
	return nil
}

// isDeletedFromOutbox reports whether own, a delivery of this handheld's own message, is the only copy of one that the log
// lacks. A full disk refuses the log's writes and makes the outbox delete messages, whereas the inbox waits for the log.
// Texts are excluded, because the outbox also lists no automatic notice.
func (t *transaction) isDeletedFromOutbox(own message.Delivery) bool {
	contentTypes := []string{client.ContentTypeResponse, client.ContentTypeMayday, client.ContentTypeSurvivor, client.ContentTypeMarker}
	if own.ID.Sequence <= t.log.summary.OutboxSequence || !slices.Contains(contentTypes, own.ContentType) {
		return false
	}
	_, isFound := t.findSentMessage(own.ID.String())
	return !isFound && t.err == nil
}

func (l *Log) applySentMessages(t *transaction) error {
	var added []message.Status // newest first
	for beforeID, hasMore := "", true; hasMore; {
		page, hasEarlier, err := l.handheld.ListAllMessages(t.ctx, beforeID, outboxPageLength)
		if err != nil {
			return fmt.Errorf("read the outbox: %w", err)
		}
		beforeID, hasMore = getLast(page).ID.String(), hasEarlier && getLast(page).ID.Sequence > l.summary.OutboxSequence
		for _, sent := range page {
			if getApplier(sent.Content) == nil {
				sent.Request = message.Request{} // releases the body
			}
			if sent.ID.Sequence > l.summary.OutboxSequence {
				added = append(added, sent)
			}
		}
	}
	for index, sent := range slices.Backward(added) {
		if sent.State == message.Pending {
			l.hasPendingResponse.Store(slices.ContainsFunc(added[:index+1], func(later message.Status) bool { return later.ContentType == client.ContentTypeResponse }))
			return nil // its next state calls the observer
		}
		if sent.State != message.Rejected {
			t.applyMessage(t.convertSent(sent))
		}
		if t.err != nil {
			return t.err
		}
		l.updateSummary(func(s *summary) { s.OutboxSequence = sent.ID.Sequence })
	}
	l.hasPendingResponse.Store(false)
	return nil
}

// findSentMessage returns false if the outbox has deleted the message.
func (t *transaction) findSentMessage(messageID string) (message.Status, bool) {
	id, err := message.ParseID(messageID)
	if err != nil || t.err != nil {
		return message.Status{}, false
	}
	page, _, err := t.log.handheld.ListAllMessages(t.ctx, message.ID{Sender: id.Sender, Sequence: id.Sequence + 1}.String(), 1)
	if err != nil {
		t.err = fmt.Errorf("read the outbox: %w", err)
	}
	return getLast(page), getLast(page).ID == id
}

func (l *Log) updateSummary(update func(*summary)) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	update(&l.summary)
}

// applyPending returns once the log has applied every message that the handheld had at the call.
func (l *Log) applyPending(ctx context.Context) error {
	result := make(chan error, 1)
	select {
	case l.refreshRequests <- result:
	case <-ctx.Done():
	}
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Refresh waits up to maxRefreshWait for the messages that the handheld has. It fails if the log is not yet loaded.
func (l *Log) Refresh(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, maxRefreshWait)
	defer cancel()
	_ = l.applyPending(ctx) // Progress.Faults names a failure, and the last state is still worth showing
	select {
	case <-l.loaded:
		return nil
	default:
		l.mutex.RLock()
		defer l.mutex.RUnlock()
		return errors.Join(ErrNotLoaded, l.err)
	}
}

// ErrNotLoaded is wrapped by the error of a log that is still reading its records.
var ErrNotLoaded = errors.New("the incident log is loading")

// Progress says how current a log is.
type Progress struct {
	Cursor      uint64 // of the last inbox entry that was applied
	ChangeCount uint64 // since the start of the process
	Faults      []string
	Changed     <-chan struct{} // closed when the other fields may have changed
}

// GetProgress does not block.
func (l *Log) GetProgress() Progress {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	progress := Progress{Cursor: l.summary.Cursor, ChangeCount: l.index.changeCount, Changed: l.changed}
	if l.err != nil {
		progress.Faults = append(progress.Faults, "The incident log is not current: "+l.err.Error())
	}
	if l.summary.lostRecordCount > 0 {
		progress.Faults = append(progress.Faults, "The incident log lost "+FormatCount(l.summary.lostRecordCount, "record")+" to disk damage")
	}
	for _, name := range l.revokedAssignees {
		progress.Faults = append(progress.Faults, "The assignee "+name+" is revoked and has no replacement: assign its open incidents to somebody else")
	}
	if l.summary.HasLostMessages {
		progress.Faults = append(progress.Faults, "The incident log lacks messages that were lost to disk damage")
	}
	return progress
}
