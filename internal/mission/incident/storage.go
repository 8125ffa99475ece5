package incident

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/vuhara/swarmnet/internal/mission/event"
	"github.com/vuhara/swarmnet/internal/mission/fold"
	"github.com/vuhara/swarmnet/internal/mission/replica"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/service"
	"github.com/vuhara/swarmnet/internal/store"
)

// The keys of the log. All are archived, and all can be derived from the events.
const (
	viewPrefix          = "view/"
	summaryKey          = "view/summary"
	residentPrefix      = "view/incident/" // incident ID: a storedIncident whose entry is in memory
	findingPrefix       = "view/finding/"  // incident ID: a storedIncident whose entry is on a page
	rootPrefix          = "view/root/"     // the ID of a root that is not the first of its finding: the ID of that finding
	cellPrefix          = "view/cell/"     // a square of the ground, or the digest of an image: the findings there; see cell.go
	pagePrefix          = "view/page/"     // a page's number: its entries; see page.go
	outlinePrefix       = "view/outline/"  // a page's number: its pageOutline
	groundPrefix        = "view/ground/"   // event ID: a storedGround
	maydayPrefix        = "view/mayday/"   // a fold.MaydayOutline in JSON: empty; see lost_mayday.go
	taskPrefix          = "view/task/"     // event ID: a fold.TaskStep
	editPrefix          = "view/edit/"     // event ID: empty; see storeMarkerEdits
	teamDependentPrefix = "view/team/"     // event ID: empty; see fold.ListTeamDependents
)

const (
	summaryFormat = 1
	// maxRecentCount is the number of changed incidents that stay decoded in memory.
	maxRecentCount = 2048
	// maxUnwrittenCount is the number of changed records from which the log writes without waiting for writeDelay.
	maxUnwrittenCount = 4096
)

// summary is written with every change of the log.
type summary struct {
	ChangeCount    uint64 `json:"change_count"`
	FootprintCount int    `json:"footprint_count"`
	ShownCursor    uint64 `json:"shown_cursor"`
	Format         int    `json:"format"` // 0 for format 5
}

// storedIncident is the JSON form of an incident on disk.
type storedIncident struct {
	*fold.Incident
	Detail fold.Detail `json:"detail"`
}

func encodeIncident(record *fold.Incident) []byte {
	encoded, _ := json.Marshal(storedIncident{record, record.Detail}) // the fold admits only finite numbers and valid times
	return encoded
}

// decodeIncident returns nil for a record that is absent or damaged.
func decodeIncident(value []byte) *fold.Incident {
	var stored storedIncident
	if json.Unmarshal(value, &stored) != nil || stored.Incident == nil {
		return nil
	}
	stored.Incident.Detail = stored.Detail
	return stored.Incident
}

// checkReadable returns an error if a retry may succeed. An absent or a damaged record has none.
func checkReadable(record service.Record) error {
	if record.Err != nil && !errors.Is(record.Err, store.ErrNotFound) && !errors.Is(record.Err, store.ErrCorrupt) {
		return fmt.Errorf("read %s: %w", record.Key, record.Err)
	}
	return nil
}

// put needs the mutex.
func (l *Log) put(key string, value []byte) {
	l.unwritten[key] = store.Operation{Key: key, Value: value, Archive: true}
}

// delete needs the mutex.
func (l *Log) delete(key string) {
	l.unwritten[key] = store.Operation{Key: key, Delete: true, Archive: true}
}

// readValues returns nil in place of a record that is absent or damaged. It includes the unwritten changes.
func (l *Log) readValues(ctx context.Context, keys []string) ([][]byte, error) {
	values := make([][]byte, len(keys))
	var storedKeys []string
	var indexes []int
	l.mutex.RLock()
	for index, key := range keys {
		if operation, isUnwritten := l.unwritten[key]; isUnwritten {
			values[index] = operation.Value
		} else {
			storedKeys, indexes = append(storedKeys, key), append(indexes, index)
		}
	}
	l.mutex.RUnlock()
	if len(storedKeys) == 0 {
		return values, nil
	}
	stored, err := l.handheld.ReadRecords(ctx, storedKeys)
	for index := 0; err == nil && index < len(stored); index++ {
		if err = checkReadable(stored[index]); stored[index].Err == nil {
			if values[indexes[index]] = stored[index].Value; stored[index].Value == nil {
				values[indexes[index]] = []byte{}
			}
		} else if errors.Is(stored[index].Err, store.ErrCorrupt) && needsRebuild(stored[index].Key) {
			l.requestRebuild()
		}
	}
	return values, err
}

// readIncidents returns nil in place of an incident that is absent or damaged.
func (l *Log) readIncidents(ctx context.Context, ids []string) ([]*fold.Incident, error) {
	records := make([]*fold.Incident, len(ids))
	var keys []string
	var indexes []int
	l.mutex.RLock()
	for index, id := range ids {
		if records[index] = l.recent.Get(id); records[index] == nil && l.index.byID[id] != nil {
			records[index] = l.index.byID[id].record
		}
		if records[index] == nil {
			keys, indexes = append(keys, l.index.getRecordKey(id)), append(indexes, index)
		}
	}
	l.mutex.RUnlock()
	values, err := l.readValues(ctx, keys)
	for index, value := range values {
		records[indexes[index]] = decodeIncident(value)
	}
	return records, err
}

// resolveIDs returns, for each of keys, the ID of the incident that has it as a root, or else the key itself.
func (l *Log) resolveIDs(ctx context.Context, keys []string) ([]string, error) {
	ids := slices.Clone(keys)
	var rootKeys []string
	var indexes []int
	l.mutex.RLock()
	for index, key := range keys {
		if found := l.index.findEntry(key); found != nil {
			ids[index] = found.id
		} else if !l.recent.Has(key) {
			rootKeys, indexes = append(rootKeys, rootPrefix+key), append(indexes, index)
		}
	}
	l.mutex.RUnlock()
	values, err := l.readValues(ctx, rootKeys)
	for index, value := range values {
		if value != nil {
			ids[indexes[index]] = string(value)
		}
	}
	return ids, err
}

// loadRecords reads the entries that stay in memory, and the outlines of the pages. Its time does not grow with the findings on those.
func (l *Log) loadRecords(ctx context.Context) error {
	values, err := l.readValues(ctx, []string{summaryKey})
	if err != nil {
		return err
	}
	var loaded summary
	hasSummary := json.Unmarshal(values[0], &loaded) == nil
	l.refreshViewpoint()
	l.mutex.Lock()
	l.index.changeCount, l.ground.footprintCount = max(l.index.changeCount, loaded.ChangeCount), loaded.FootprintCount
	l.mutex.Unlock()
	if err = l.loadMaydayOutlines(ctx); err != nil {
		return err
	}
	var damagedIDs []string
	err = l.handheld.VisitRecords(ctx, residentPrefix, func(stored service.Record) error {
		if record := decodeIncident(stored.Value); record != nil {
			l.mutex.Lock()
			l.index.changeCount = max(l.index.changeCount, record.Revision)
			loaded.ShownCursor = max(loaded.ShownCursor, record.Cursor)
			l.index.setEntry(newEntry(record, l.viewpoint), record.Revision)
			l.storeMaydayOutlines(record) // an earlier release has stored none
			l.mutex.Unlock()
			l.watchIncident(record, false)
		} else {
			damagedIDs = append(damagedIDs, strings.TrimPrefix(stored.Key, residentPrefix))
		}
		return checkReadable(stored)
	})
	if err == nil {
		err = l.loadOutlines(ctx)
	}
	if err != nil {
		return err
	}
	for _, page := range l.index.outlines { // format 5 has no ShownCursor, and the summary may be damaged
		for _, group := range page.groups {
			loaded.ShownCursor = max(loaded.ShownCursor, group.likelyCursor)
		}
	}
	if loaded.ShownCursor > 0 {
		l.shownCursor = max(l.shownCursor, loaded.ShownCursor+restartCursorGap)
	}
	hasIncidents := len(l.index.byID)+len(l.index.outlines) > 0
	// Nothing else lists the further sightings of a damaged finding. Format 5 has not rebuilt its views after a loss.
	if damagedIDs != nil || hasIncidents && (!hasSummary || loaded.Format == 0) {
		l.requestRebuild()
	}
	err = l.readStoredChanges(ctx) // one may report a loss
	l.mutex.Lock()
	if l.rebuilder.isRequested.Load() {
		l.index.changeCount += revisionGap
		l.put(replica.LossKey, []byte{})
	}
	for _, id := range damagedIDs {
		l.delete(residentPrefix + id) // its incident may now have another ID, or be on a page
	}
	l.mutex.Unlock()
	for index := 0; err == nil && index < len(damagedIDs); index++ {
		err = l.refoldIncident(ctx, damagedIDs[index])
	}
	if err == nil {
		err = l.refoldUnlistedMaydays(ctx)
	}
	if err == nil {
		err = l.loadTaskSteps(ctx)
	}
	for _, id := range slices.Sorted(maps.Keys(l.failed.provisional)) {
		if err == nil { // a stored incident may have its roots
			_, err = l.foldOrPostpone(ctx, []replica.Change{{ID: event.ParseIDs(id)[0]}})
		}
	}
	if err == nil && !hasSummary {
		err = l.importRecords(ctx)
	}
	if err == nil { // a query must not see the state before the last run's last events
		err = l.foldChanges(ctx)
	}
	return err
}

// readStoredChanges queues the changes that a restart or an overflow has left only on disk, once the queue is empty.
func (l *Log) readStoredChanges(ctx context.Context) error {
	q := &l.changes
	q.mutex.Lock()
	isDue := q.hasStoredChanges && (len(q.bulk) == 0 && len(l.failed.changes) < maxUnfoldedCount/2 || !q.hasReadStore)
	q.hasStoredChanges = q.hasStoredChanges && !isDue
	q.mutex.Unlock()
	if !isDue {
		return nil
	}
	if q.hasReadStore {
		l.writeChanges(ctx) // the replica writes the changes that overflowed, and this log deletes those that it has folded
	}
	var urgent, bulk []replica.Change
	errLimit := errors.New("the queue is full")
	err := l.handheld.VisitRecords(ctx, replica.ChangePrefix, func(stored service.Record) error {
		if change := replica.ParseChange(stored.Key); l.unwritten[stored.Key].Delete || errors.Is(stored.Err, store.ErrUnreadable) {
			return checkReadable(stored)
		} else if change.Key == replica.LossKey {
			if !q.hasReadStore {
				l.requestRebuild()
			}
		} else if !change.IsBulk {
			urgent = append(urgent, change)
		} else if bulk = append(bulk, change); len(bulk) == maxQueuedCount {
			return errLimit
		}
		return nil
	})
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.hasStoredChanges = q.hasStoredChanges || err != nil || l.writeErr != nil
	if err != nil && !errors.Is(err, errLimit) {
		return err
	}
	q.urgent, q.bulk, q.hasReadStore = append(urgent, q.urgent...), append(bulk, q.bulk...), true
	return nil
}

// writeChanges makes the changes durable, after the events that have caused them. After a failure they stay in
// memory, so a full disk hides no mayday.
func (l *Log) writeChanges(ctx context.Context) {
	if l.writeErr = l.handheld.FlushEvents(ctx); l.writeErr != nil || len(l.unwritten) == 0 {
		return
	}
	encoded, _ := json.Marshal(summary{l.index.changeCount, l.ground.footprintCount, l.shownCursor, summaryFormat}) // integers always encode
	operations := append(slices.Collect(maps.Values(l.unwritten)), store.Operation{Key: summaryKey, Value: encoded, Archive: true})
	if l.writeErr = l.handheld.WriteRecords(ctx, operations); l.writeErr == nil {
		l.mutex.Lock()
		l.unwritten = map[string]store.Operation{}
		l.mutex.Unlock()
	}
}

// ReadPicture returns the JPEG that a fold.Person.Picture names, or the picture of an urgent photo, if reader may read its root.
func (l *Log) ReadPicture(ctx context.Context, reader, id string) ([]byte, error) {
	rootID, index := id, 0
	if _, err := message.ParseID(id); err != nil {
		separator := strings.LastIndex(id, "-")
		rootID = id[:max(0, separator)]
		index, _ = strconv.Atoi(id[separator+1:]) // an invalid ID names no incident
	}
	record, err := l.GetIncident(ctx, reader, rootID)
	if err != nil {
		return nil, err
	}
	if !fold.HasReader(record.MaydayReaders[rootID], reader) {
		return nil, fmt.Errorf("picture %q %w", id, service.ErrNotFound)
	}
	root, err := l.readRoot(ctx, rootID)
	if err != nil {
		return nil, err
	}
	if pictures := fold.ListPictures(root); index < len(pictures) && len(pictures[index]) > 0 {
		return pictures[index], nil
	}
	return nil, fmt.Errorf("picture %q %w", id, service.ErrNotFound)
}

func (l *Log) readRoot(ctx context.Context, id string) (*event.Record, error) {
	records, err := l.handheld.ReadEvents(ctx, event.ParseIDs(id))
	if err == nil && (len(records) == 0 || records[0].ID.String() != id) {
		err = fmt.Errorf("event %q %w", id, service.ErrNotFound)
	}
	if err != nil {
		return nil, err
	}
	return records[0], nil
}
