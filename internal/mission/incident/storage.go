package incident

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/service"
	"github.com/vuhara/swarmnet/internal/store"
)

// The keys of the log. All are archived, and all values but pictures and pages are JSON.
const (
	summaryKey     = "incident/summary"
	recordPrefix   = "incident/record/"   // incident ID: the Incident
	coveragePrefix = "incident/coverage/" // message ID: a storedCoverage
	repeatPrefix   = "incident/repeat/"   // incident ID: a repeatState
	pagePrefix     = "incident/page/"     // indexPage.number: see newPageWrite
	picturePrefix  = "console/picture/"   // picture ID: a JPEG that came within its report
)

const (
	// recordFormat is the summary.Format of records that need no upgrade.
	recordFormat = 4
	// maxRecentCount is the number of changed or prefetched incidents that stay decoded in memory.
	maxRecentCount = 2048
	// A rescuer's log has at most maxIncidentCount incidents. Above minLogBytes it is also no larger than the free space.
	maxIncidentCount, minLogBytes = 10_000, 1 << 20
	// A command post's log stops growing at this many times the free space, so that the inbox can still take a mayday.
	maxPostLogToFreeRatio = 7
)

// summary is written with every change of the log, so a failed write or a crash repeats messages and skips none.
type summary struct {
	Cursor          uint64   `json:"cursor"`          // of the last inbox entry that was applied
	OutboxSequence  uint64   `json:"outbox_sequence"` // of the last sent message that was applied
	Revision        uint64   `json:"revision"`
	CatchUpIDs      []string `json:"catch_up_ids,omitempty"`      // the unanswered requests: a message ID, a space and the body
	CatchUpSequence uint64   `json:"catch_up_sequence,omitempty"` // of this command post's latest request to all hands
	IsEndedAsked    bool     `json:"ended_asked,omitempty"`       // that request has endedRequestWord
	// AskedIDs lists the handhelds outside that request's audience that have been asked since, and AskedRevokedIDs
	// the revoked ones for whose incidents all hands have been asked.
	AskedRevokedIDs []mesh.NodeID `json:"asked_revoked_ids,omitempty"`
	AskedIDs        []mesh.NodeID `json:"asked_ids,omitempty"`
	Format          int           `json:"format,omitempty"` // of the records; absent up to format 3
	// MigratedSequence is the last own message that the inbox brings, as it did up to format 2.
	MigratedSequence uint64 `json:"migrated_sequence,omitempty"`
	HasLostMessages  bool   `json:"has_lost_messages,omitempty"`
	// DueActionIDs holds the incident IDs for forwardActions, and DueRecords the work of forwardRecords.
	DueActionIDs     []string    `json:"due_action_ids,omitempty"`
	DueRecords       []dueRecord `json:"due_records,omitempty"`
	DueCorrectionIDs []string    `json:"due_correction_ids,omitempty"` // the incident IDs for sendCorrections

	DueTextIDs      []string      `json:"due_text_ids,omitempty"` // the incident IDs for sendWholeTexts
	DueRecoveries   []dueRecovery `json:"due_recoveries,omitempty"`
	lostRecordCount int
}

// decodeRecord returns nil for a record that is absent or damaged, and an error if a retry may succeed.
func decodeRecord[T any](record service.Record) (*T, error) {
	if record.Err != nil && !errors.Is(record.Err, store.ErrNotFound) && !errors.Is(record.Err, store.ErrCorrupt) {
		return nil, fmt.Errorf("read %s: %w", record.Key, record.Err)
	}
	value := new(T)
	if record.Err != nil || json.Unmarshal(record.Value, value) != nil {
		return nil, nil
	}
	return value, nil
}

// appendJSONWrite counts a value that cannot be encoded as lost, and leaves its earlier state on disk.
func (l *Log) appendJSONWrite(operations []store.Operation, key string, value any) []store.Operation {
	encoded, err := json.Marshal(value)
	if err != nil {
		l.recordLoss(key)
		return operations
	}
	return append(operations, store.Operation{Key: key, Value: encoded, Archive: true})
}

// appendChanges appends a write of each value of changes, whose keys lack prefix, or a deletion if the value is nil.
func appendChanges[T any](l *Log, operations []store.Operation, prefix string, changes map[string]*T) []store.Operation {
	for id, value := range changes {
		if value == nil {
			operations = append(operations, store.Operation{Key: prefix + id, Delete: true, Archive: true})
		} else {
			operations = l.appendJSONWrite(operations, prefix+id, value)
		}
	}
	return operations
}

// loadDecoded calls visit with each intact record under prefix, and counts the others as lost.
func loadDecoded[T any](ctx context.Context, l *Log, prefix string, visit func(keySuffix string, value *T)) error {
	return l.handheld.VisitRecords(ctx, prefix, func(record service.Record) error {
		value, err := decodeRecord[T](record)
		if value != nil {
			visit(strings.TrimPrefix(record.Key, prefix), value)
		} else if err == nil {
			l.recordLoss(record.Key)
		}
		return err
	})
}

func (l *Log) recordLoss(key string) {
	l.logger.Error("incident log record is damaged", "key", key)
	l.updateSummary(func(s *summary) { s.lostRecordCount++ })
}

func (l *Log) loadRecords(ctx context.Context) error {
	err := loadDecoded(ctx, l, summaryKey, func(_ string, loaded *summary) { l.updateSummary(func(s *summary) { *s = *loaded }) })
	if err != nil {
		return err
	}
	t := l.beginTransaction(ctx)
	err = errors.Join(
		loadDecoded(ctx, l, recordPrefix, func(_ string, record *Incident) {
			if l.index.evicted.findByKey(record.ID) != nil { // an earlier attempt has loaded it
				return
			}
			if isChanged := l.summary.Format < recordFormat && t.upgradeThirdFormat(record); t.err == nil { // otherwise the retry upgrades it
				t.indexIncident(record, isChanged)
				l.evictEntries(ctx)
			}
		}),
		loadDecoded(ctx, l, coveragePrefix, func(messageID string, coverage *storedCoverage) {
			id, _ := message.ParseID(messageID) // addCoverage formatted it
			t.addFootprints(id, coverage.Scans)
		}),
		loadDecoded(ctx, l, repeatPrefix, func(_ string, state *repeatState) { l.repeats[state.IncidentID] = state }))
	if err != nil || t.err != nil {
		return cmp.Or(err, t.err)
	}
	l.updateSummary(func(s *summary) { s.Format = recordFormat })
	return t.migrateRecords()
}

// readIncidents returns nil in place of an incident that is absent or damaged.
func (l *Log) readIncidents(ctx context.Context, ids []string) ([]*Incident, error) {
	records := make([]*Incident, len(ids))
	var keys []string
	var indexes []int
	l.mutex.RLock()
	for index, id := range ids {
		records[index] = cmp.Or(l.unwritten[id], l.recent.Get(id))
		if _, isIndexed := l.index.slots[id]; records[index] == nil && (isIndexed || l.index.evicted.findByKey(id) != nil) {
			keys, indexes = append(keys, recordPrefix+id), append(indexes, index)
		}
	}
	l.mutex.RUnlock()
	if len(keys) == 0 {
		return records, nil
	}
	stored, err := l.handheld.ReadRecords(ctx, keys)
	for index := 0; err == nil && index < len(stored); index++ {
		records[indexes[index]], err = decodeRecord[Incident](stored[index])
	}
	return records, err
}

// ReadPicture returns the JPEG that a Person.Picture names.
func (l *Log) ReadPicture(ctx context.Context, id string) ([]byte, error) {
	stored, err := l.handheld.ReadRecords(ctx, []string{picturePrefix + id})
	if err != nil {
		return nil, err
	}
	if errors.Is(stored[0].Err, store.ErrNotFound) {
		return nil, fmt.Errorf("picture %q %w", id, service.ErrNotFound)
	}
	return stored[0].Value, stored[0].Err
}

func (l *Log) hasChanges() bool {
	return len(l.unwritten)+len(l.unwrittenRepeats)+len(l.otherWrites) > 0 || l.unwrittenCount >= inboxPageLength
}

// writeChanges makes the changes durable, and only then lets the inbox delete their messages. After a failure
// they stay in memory, so a full disk hides no mayday.
func (l *Log) writeChanges(ctx context.Context) {
	l.writeErr = nil
	if l.hasChanges() {
		l.writeErr = l.enforceLimits(ctx)
	}
	if l.hasChanges() && l.writeErr == nil {
		operations := l.appendJSONWrite(slices.Clone(l.otherWrites), summaryKey, l.summary)
		operations = appendChanges(l, operations, repeatPrefix, l.unwrittenRepeats)
		operations = appendChanges(l, operations, recordPrefix, l.unwritten)
		l.writeErr = l.handheld.WriteRecords(ctx, operations)
	}
	if l.writeErr == nil {
		l.mutex.Lock()
		l.unwritten, l.otherWrites, l.unwrittenCount = map[string]*Incident{}, nil, 0
		l.mutex.Unlock()
		clear(l.unwrittenRepeats)
	}
	if l.writeErr == nil && l.acknowledged != l.summary.Cursor && l.handheld.AcknowledgeLog(ctx, l.summary.Cursor) == nil {
		l.acknowledged = l.summary.Cursor
	}
	if l.writeErr == nil {
		l.evictEntries(ctx)
	}
}

// enforceLimits makes a rescuer's log smaller. A command post deletes nothing, and gets store.ErrFull instead.
func (l *Log) enforceLimits(ctx context.Context) error {
	freeBytes, err := l.handheld.GetUnusedBytes(ctx)
	switch isPost, limitBytes := l.handheld.GetContact().IsCommandPost, max(minLogBytes, freeBytes); {
	case err != nil:
		return err
	case isPost && l.index.sizeBytes > maxPostLogToFreeRatio*freeBytes:
		return store.ErrFull
	case !isPost && (len(l.index.entries) > maxIncidentCount || l.index.sizeBytes > limitBytes):
		return l.pruneIncidents(ctx, maxIncidentCount*9/10, limitBytes*9/10)
	}
	return nil
}

// pruneIncidents deletes incidents until the log is within both targets: the oldest without an answer first, open
// likely findings last, and never an open mayday, marker, assignment or confirmed finding, or a person's cancellations.
func (l *Log) pruneIncidents(ctx context.Context, targetCount int, targetBytes int64) error {
	candidates := l.filterEntries(func(e *entry) bool {
		isNeeded := e.isOpen() && (e.kind == KindMayday || e.kind == KindMarker || len(e.assignees) > 0 || e.assigneeAddress != "" || e.verdict != "")
		return !isNeeded && !e.hasCancellations()
	})
	getPriority := func(e *entry) int {
		if e.kind == KindSurvivor && e.order >= AlarmProbability {
			return 2
		}
		return min(len(e.answered), 1)
	}
	slices.SortFunc(candidates, func(a, b *entry) int {
		return cmp.Or(getPriority(a)-getPriority(b), cmp.Compare(a.revision, b.revision))
	})
	var deletions []store.Operation
	for _, pruned := range candidates {
		if len(l.index.entries) > targetCount || l.index.sizeBytes > targetBytes {
			l.deleteIncident(pruned.id)
			deletions = append(deletions, store.Operation{Key: recordPrefix + pruned.id, Delete: true, Archive: true})
		}
	}
	if len(deletions) == 0 {
		return nil
	}
	return l.handheld.WriteRecords(ctx, deletions) // apart from the other changes, so that a full store accepts it
}

func (l *Log) deleteIncident(id string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.index.deleteEntry(id)
	l.recent.Delete(id)
	l.unwritten[id] = nil
	delete(l.trackedIDs, id)
	delete(l.isPhoneReported, id)
	delete(l.dueBriefingIDs, id)
}
