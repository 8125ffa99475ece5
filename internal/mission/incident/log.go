// Package incident keeps the fold of a handheld's mission log up to date, answers queries on it, and sends the events that
// a command post's operator or the passing of time causes. The console, the rescuer page and the TAK gateway all read it.
// Everything that it stores is derived from the events of package replica.
package incident

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/ordered"
	"github.com/vuhara/swarmnet/internal/mission/coverage"
	"github.com/vuhara/swarmnet/internal/mission/event"
	"github.com/vuhara/swarmnet/internal/mission/fold"
	"github.com/vuhara/swarmnet/internal/mission/replica"
	"github.com/vuhara/swarmnet/internal/mission/roster"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/service"
	"github.com/vuhara/swarmnet/internal/store"
)

const (
	// writeDelay is how long changes are collected for one write.
	writeDelay = 250 * time.Millisecond
	retryDelay = time.Second
	// maxRefreshWait bounds how long a query waits for a backlog of events to be folded.
	maxRefreshWait = 2 * time.Second
	// farBehindRefreshWait replaces it for the rest of a backlog that has outlasted it, because each wait delays a new mayday.
	farBehindRefreshWait = 200 * time.Millisecond
	// maxFoldedCount bounds the changes of one fold, and thus how long a mayday waits behind a backlog.
	maxFoldedCount = 256
	// maxQueuedCount bounds the bulk changes in memory. The others wait on disk.
	maxQueuedCount = 64 * maxFoldedCount
)

// Handheld is what a Log uses of a service.Handheld and its components.
type Handheld interface {
	GetContact() roster.Contact
	GetRoster() *roster.Roster

	FollowEvents(ctx context.Context, onChange func(replica.Change), onReceived func()) error
	AwaitEvents(ctx context.Context) (replica.Status, error)
	FlushEvents(ctx context.Context) error
	ReadEvents(ctx context.Context, ids []message.ID) ([]*event.Record, error)
	ListTopic(ctx context.Context, topic string) ([]message.ID, error)
	ImportEvents(ctx context.Context, records []*event.Record) error
	EvictEvents(ctx context.Context, ended replica.EndedIncident) (freedBytes int64, err error)
	AskEverybody(ctx context.Context) error
	ReportAllEvents(ctx context.Context) error
	SendEvent(ctx context.Context, request message.Request, options replica.Options) (message.Status, error)

	ReadAllDeliveries(ctx context.Context, after uint64, limit int, timeout time.Duration) (service.InboxPage, error)
	ListAllMessages(ctx context.Context, beforeID string, limit int) (statuses []message.Status, hasMore bool, err error)
	CopyToLaterMembers(ctx context.Context, id message.ID) error
	ListAddressees(delivery message.Delivery) []string
	GetRevokedPairingID(callsign string) string
	IdentifyAuthor(ctx context.Context, phone string) (event.Event, error)
	ListInheritedMaydayIDs(ctx context.Context, phone string) ([]message.ID, error)
	HasOtherHolder(ctx context.Context, handheld mesh.NodeID, callsign string, personID uint64) (bool, error)
	ListPositions(ctx context.Context) ([]service.PositionReport, error)
	ListOwnPositions(ctx context.Context) ([]service.PositionReport, error)

	ReadRecords(ctx context.Context, keys []string) ([]service.Record, error)
	VisitRecords(ctx context.Context, prefix string, visit func(service.Record) error) error
	WriteRecords(ctx context.Context, operations []store.Operation) error
}

// AdaptHandheld returns the Handheld that handheld and its components make up.
func AdaptHandheld(handheld *service.Handheld) Handheld {
	return struct {
		*service.Handheld
		*service.MissionLog
		*service.Inbox
		*service.Outbox
		*service.PositionTracker
		*service.RecordStore
	}{handheld, handheld.Log, handheld.Inbox, handheld.Outbox, handheld.Positions, handheld.Records}
}

// changeQueue holds the changes of the replica that the log has not folded.
type changeQueue struct {
	mutex        sync.Mutex
	urgent, bulk []replica.Change
	unapplied    []*event.Record // see replica.Change.IsUnapplied
	// hasStoredChanges is set while the store may have changes that neither list has.
	hasStoredChanges bool
	hasReadStore     bool
}

// Log is the incident log of one handheld. Its methods are safe on any goroutine but the event loop's.
type Log struct {
	handheld Handheld
	logger   *slog.Logger

	changes         changeQueue
	wakeups         chan struct{}
	refreshRequests chan chan error
	unreadableIDs   chan []string // incidents that a query could not decode
	loaded          chan struct{} // closed once the index is complete
	isFarBehind     atomic.Bool   // see farBehindRefreshWait
	positionSource  atomic.Pointer[PositionSource]
	responseMutex   sync.Mutex // makes each response see the previous one

	// Only the goroutine of Run changes the next fields. It reads them without the mutex.
	mutex            sync.RWMutex
	index            index
	ground           groundMap
	tasks            taskTable
	unwritten        map[string]store.Operation
	recent           ordered.Map[string, *fold.Incident] // the latest changes, written or not
	status           replica.Status                      // at the start of the latest complete pass
	hasBacklog       bool                                // of bulk changes
	failed           failedChanges
	isRebuilding     bool
	err              error         // of the latest pass
	revokedAssignees []string      // the names of those that have an open assignment and no replacement
	changed          chan struct{} // closed and replaced after each pass

	// The remaining fields belong to the goroutine of Run.
	viewpoint    fold.Viewpoint
	readerScopes []event.Scope  // the Membership.Past of viewpoint, and the paired phones
	foldedScopes []event.Scope  // the readerScopes of the last refoldTeamDependents, or nil after a refold with another
	copiedRoster *roster.Roster // with which copyOwnMaydays last succeeded
	shownCursor  uint64         // at least the highest fold.Incident.Cursor that a query can have returned
	writeErr     error
	tracker      positionTracker
	assignments  assignmentTable
	extensions   extensionTable
	evictor      evictor
	rebuilder    rebuilder
	// maydayOutlines has every mayday that an incident has had.
	maydayOutlines map[message.ID]fold.MaydayOutline
}

// New returns a log that is empty until Run has loaded it.
func New(handheld Handheld, logger *slog.Logger) *Log {
	return &Log{
		handheld: handheld, logger: logger, changes: changeQueue{hasStoredChanges: true},
		wakeups: make(chan struct{}, 1), refreshRequests: make(chan chan error), unreadableIDs: make(chan []string, 1), loaded: make(chan struct{}), changed: make(chan struct{}),
		ground: groundMap{shown: &coverage.Map{}, withdrawnJobs: jobSet{}, redrawRequests: make(chan struct{}, 1), redrawn: make(chan struct{}, 1)},
		index:  newIndex(), unwritten: map[string]store.Operation{}, tracker: newPositionTracker(), assignments: assignmentTable{}, extensions: newExtensionTable(),
		tasks:          taskTable{steps: map[string][]fold.TaskStep{}},
		failed:         failedChanges{records: map[message.ID]*event.Record{}, provisional: map[string]*fold.Incident{}},
		maydayOutlines: map[message.ID]fold.MaydayOutline{},
	}
}

func signalChannel(channel chan struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

func (l *Log) wake() { signalChannel(l.wakeups) }

// addChange runs on the event loop.
func (l *Log) addChange(change replica.Change) {
	q := &l.changes
	q.mutex.Lock()
	switch {
	case change.Key == replica.LossKey:
		l.rebuilder.isRequested.Store(true)
	case change.IsUnapplied:
		q.unapplied = append(q.unapplied, change.Record)
	case !change.IsBulk:
		q.urgent = append(q.urgent, change)
	case len(q.bulk) < maxQueuedCount:
		q.bulk = append(q.bulk, change)
	default:
		q.hasStoredChanges = true
	}
	q.mutex.Unlock()
	l.wake()
}

// Run loads the log and follows the replica until ctx ends.
func (l *Log) Run(ctx context.Context) {
	if l.handheld.FollowEvents(ctx, l.addChange, l.wake) != nil {
		return // the process is stopping
	}
	for err := l.loadRecords(ctx); err != nil; err = l.loadRecords(ctx) {
		if !l.serveUntilRetry(ctx, err) {
			return
		}
	}
	close(l.loaded)
	l.wake()
	var tasks sync.WaitGroup
	tasks.Go(func() { l.drawGround(ctx) })
	l.followChanges(ctx)
	l.rebuilder.stopRebuild()
	tasks.Wait()
}

func (l *Log) followChanges(ctx context.Context) {
	var maintenance <-chan time.Time // nil while the log is idle
	var maintenanceErr error
	for ctx.Err() == nil {
		var result chan error
		var repairErr error
		select {
		case <-l.wakeups:
		case result = <-l.refreshRequests:
		case ids := <-l.unreadableIDs:
			for _, id := range ids {
				repairErr = cmp.Or(l.refoldIncident(ctx, id), repairErr)
			}
		case <-l.ground.redrawn:
			l.mutex.Lock()
			l.index.changeCount++ // the console requests the image again
			l.mutex.Unlock()
		case <-maintenance:
			maintenance, maintenanceErr = nil, errors.Join(l.trackPositions(ctx), l.followAssignments(ctx), l.extendActions(ctx), l.followTasks(ctx), l.repeatOverruledAnswers(ctx), l.copyOwnMaydays(ctx), l.evictIncidents(ctx))
			l.writeChanges(ctx)
		case <-ctx.Done():
		}
		repairErr = cmp.Or(repairErr, l.advanceRebuild(ctx))
		teamErr, err := l.refoldTeamDependents(ctx), l.foldChanges(ctx)
		l.setError(ctx, errors.Join(err, teamErr, l.failed.err, repairErr, maintenanceErr, l.writeErr))
		if result != nil {
			result <- err
		}
		switch {
		case maintenance != nil:
		case l.err != nil || l.status.Err != nil || l.rebuilder.isRequested.Load():
			maintenance = time.After(retryDelay)
		case len(l.unwritten) > 0 || l.tasks.isFollowUpDue || l.tasks.isRepeatDue:
			maintenance = time.After(writeDelay)
		case len(l.tracker.records)+len(l.assignments)+len(l.extensions.byID) > 0 || l.tasks.hasUnfinishedTasks || l.revokedAssignees != nil || l.isEvicting():
			maintenance = time.After(trackingInterval)
		}
	}
}

// shouldYield reports whether maintenance that began at startedAt should leave its remainder to the next round, because a mayday or an urgent message waits.
func (l *Log) shouldYield(startedAt time.Time) bool {
	l.changes.mutex.Lock()
	defer l.changes.mutex.Unlock()
	return time.Since(startedAt) > writeDelay && slices.ContainsFunc(l.changes.urgent, isEmergency)
}

// copyOwnMaydays acts once for each roster, on the latest mayday of each open incident of this handheld.
func (l *Log) copyOwnMaydays(ctx context.Context) (err error) {
	contacts := l.handheld.GetRoster()
	if l.copiedRoster == contacts || l.status.CatchUp.IsActive || l.handheld.GetContact().IsRevoked {
		return nil
	}
	for _, record := range l.tracker.records {
		if record.Kind == fold.KindMayday && record.SenderID == l.viewpoint.Self {
			err = errors.Join(err, l.handheld.CopyToLaterMembers(ctx, event.ParseIDs(record.GetLatestMessageID())[0]))
		}
	}
	if err == nil {
		l.copiedRoster = contacts
	}
	return err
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

// foldChanges folds every event that the replica has been given before the call, the urgent ones first, unless a read fails
// for it. It folds a bounded number of bulk changes, and wakes the log for the rest.
func (l *Log) foldChanges(ctx context.Context) error {
	status, err := l.handheld.AwaitEvents(ctx)
	if err != nil {
		return err
	}
	storeErr := l.readStoredChanges(ctx)
	err = l.showUnfolded(ctx)
	q := &l.changes
	q.mutex.Lock()
	// Later changes are no backlog, or a steady stream would delay every query.
	dueUrgentCount, dueCount := len(q.urgent), len(q.bulk)
	q.mutex.Unlock()
	for foldedCount := 0; err == nil; {
		if dueUrgentCount, err = l.foldQueuedEmergencies(ctx, dueUrgentCount); err != nil {
			break
		}
		q.mutex.Lock()
		known := q.urgent
		urgentCount, urgentCost := measureBatch(q.urgent, maxFoldedCount)
		bulkCount, bulkCost := measureBatch(q.bulk, maxFoldedCount-urgentCost)
		batch, hasMore := slices.Concat(q.urgent[:urgentCount], q.bulk[:bulkCount]), q.hasStoredChanges
		q.mutex.Unlock()
		if len(batch) == 0 || dueUrgentCount <= 0 && (dueCount <= 0 || foldedCount >= 4*maxFoldedCount) {
			l.mutex.Lock()
			l.status, l.hasBacklog = status, hasMore && l.writeErr == nil && storeErr == nil && l.failed.err == nil || dueCount > 0 || l.rebuilder.isAwaited()
			l.mutex.Unlock()
			if l.hasBacklog || len(batch) > 0 {
				l.wake()
			} else {
				l.isFarBehind.Store(false)
			}
			break
		}
		var folded map[message.ID]*event.Record
		if folded, err = l.foldOrPostpone(ctx, batch); err == nil {
			remaining := l.removeFolded(known[urgentCount:], folded)
			q.mutex.Lock()
			q.urgent, q.bulk, foldedCount = append(remaining, q.urgent[len(known):]...), q.bulk[bulkCount:], foldedCount+urgentCost+bulkCost
			dueUrgentCount, dueCount = min(dueUrgentCount-urgentCount, len(remaining)), dueCount-bulkCount
			q.mutex.Unlock()
		}
		if len(l.unwritten) >= maxUnwrittenCount && l.writeErr == nil {
			l.writeChanges(ctx)
		}
	}
	return cmp.Or(err, l.showUnfolded(ctx), l.retryFailedChanges(ctx), storeErr)
}

// removeFolded returns changes without the maydays and cancellations that a later refold has read, so that the backlog of
// one person costs one refold.
func (l *Log) removeFolded(changes []replica.Change, folded map[message.ID]*event.Record) (remaining []replica.Change) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, change := range changes {
		if record := folded[change.ID]; record != nil && (record.Kind == event.KindMayday || record.Kind == event.KindCancellation) {
			l.finishChange(change)
		} else {
			remaining = append(remaining, change)
		}
	}
	return remaining
}

// applyPending returns once the log has folded every urgent event that the handheld had at the call, and the others
// unless they are a backlog.
func (l *Log) applyPending(ctx context.Context) error { return l.awaitPasses(ctx, false) }

func (l *Log) awaitPasses(ctx context.Context, includesBacklog bool) error {
	for {
		result := make(chan error, 1)
		select {
		case l.refreshRequests <- result:
		case <-ctx.Done():
		}
		select {
		case err := <-result:
			l.mutex.RLock()
			hasBacklog := l.hasBacklog
			l.mutex.RUnlock()
			if err != nil || !hasBacklog || !includesBacklog {
				return err
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

var errRefreshTimeout = errors.New("the incident log has a backlog")

// Refresh waits up to maxRefreshWait for the events that the handheld has. It fails if the log is not yet loaded.
func (l *Log) Refresh(ctx context.Context) error {
	timeout := maxRefreshWait
	if l.isFarBehind.Load() {
		timeout = farBehindRefreshWait
	}
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, errRefreshTimeout)
	defer cancel()
	for {
		// Progress.Faults names a failure, and the last state is still worth showing.
		if l.awaitPasses(ctx, true) != nil && errors.Is(context.Cause(ctx), errRefreshTimeout) && l.isLoaded() {
			l.isFarBehind.Store(true)
		}
		l.mutex.RLock()
		hasNewIncidents, err := len(l.failed.provisional) > 0, l.err
		l.mutex.RUnlock()
		if l.isLoaded() {
			return nil
		} else if hasNewIncidents {
			return errors.Join(ErrNotLoaded, ErrHasOnlyNewIncidents, err)
		}
		select {
		case <-l.loaded:
		case <-time.After(writeDelay):
		case <-ctx.Done():
			return errors.Join(ErrNotLoaded, err)
		}
	}
}

// RequestCatchUp compares the events with every handheld now, instead of in their rounds.
func (l *Log) RequestCatchUp(ctx context.Context) error { return l.handheld.AskEverybody(ctx) }

// ErrNotLoaded is wrapped by the error of a log that is still reading its records.
var ErrNotLoaded = errors.New("the incident log is loading")

// ErrHasOnlyNewIncidents accompanies ErrNotLoaded if the log can show maydays that have arrived since its start.
var ErrHasOnlyNewIncidents = errors.New("it has only the latest maydays and urgent messages")

// Progress says how current a log is.
type Progress struct {
	Cursor      uint64 // of an inbox entry up to which the maydays and markers are folded
	ChangeCount uint64 // rises with each change
	Faults      []string
	Changed     <-chan struct{} // closed when the other fields may have changed
}

// GetProgress does not block.
func (l *Log) GetProgress() Progress {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	progress := Progress{Cursor: l.status.InboxCursor, ChangeCount: l.index.changeCount, Changed: l.changed}
	if err := cmp.Or(l.err, l.status.Err); err != nil {
		progress.Faults = append(progress.Faults, "The incident log is not current: "+err.Error())
	}
	if l.isRebuilding || l.status.IsReportingAll {
		progress.Faults = append(progress.Faults, "The incident log is checking its lists after disk damage or an upgrade, and may omit or repeat findings until that ends")
	}
	if l.status.IsFull {
		progress.Faults = append(progress.Faults, "The incident log is full: new unlikely findings and long urgent messages are not listed here until the command post closes others or the disk has more space")
	}
	if l.status.LostCount > 0 {
		progress.Faults = append(progress.Faults, "The incident log lost "+fold.FormatCount(l.status.LostCount, "record")+" to disk damage; other handhelds supply what they have")
	}
	for _, name := range l.revokedAssignees {
		progress.Faults = append(progress.Faults, "The assignee "+name+" is revoked and has no replacement: assign its open incidents and tasks to somebody else")
	}
	return progress
}
