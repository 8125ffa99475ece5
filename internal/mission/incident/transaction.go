package incident

import (
	"context"
	"slices"

	"github.com/vuhara/swarmnet/internal/mission/roster"
	"github.com/vuhara/swarmnet/internal/protocol/message"
)

// transaction changes the log on the goroutine of Run. After a failed read it changes nothing more, and the
// message is applied again, which every applier tolerates.
type transaction struct {
	log             *Log
	ctx             context.Context
	self            roster.Contact
	roster          *roster.Roster
	positions       map[string]knownPosition      // by address; nil until it is needed
	originals       map[string]message.Content    // the inbox's maydays and urgent texts by ID; only a migration reads them
	earlyEdits      map[string][]message.Delivery // the times of the edits that arrived before their SentAt, by marker ID; set with originals
	markerAudiences map[string]Audience           // of the outbox's markers by ID; only a migration reads them
	err             error
}

func (l *Log) beginTransaction(ctx context.Context) *transaction {
	return &transaction{log: l, ctx: ctx, self: l.handheld.GetContact(), roster: l.handheld.GetRoster()}
}

func (t *transaction) hasKey(key string) bool { return t.findEntry(key) != nil }

// getIncident returns a copy of the incident with key, or nil.
func (t *transaction) getIncident(key string) *Incident {
	found := t.findEntry(key)
	if found == nil || t.err != nil {
		return nil
	}
	records, err := t.log.readIncidents(t.ctx, []string{found.id})
	switch {
	case err != nil:
		t.err = err
		return nil
	case records[0] == nil:
		t.log.recordLoss(recordPrefix + found.id)
		t.log.deleteIncident(found.id)
		return nil
	}
	return records[0].clone()
}

// getIncidents returns copies of the incidents of entries.
func (t *transaction) getIncidents(entries []*entry) (records []*Incident) {
	for _, found := range slices.Clone(entries) { // the loss of a record changes the index
		if record := t.getIncident(found.id); record != nil {
			records = append(records, record)
		}
	}
	return records
}

// getPrefetchedIncidents is getIncidents for entries that are many, or are read again soon.
func (t *transaction) getPrefetchedIncidents(entries []*entry) []*Incident {
	ids := make([]string, len(entries))
	for index, found := range entries {
		ids[index] = found.id
	}
	t.prefetchIncidents(ids)
	return t.getIncidents(entries)
}

// prefetchIncidents caches the incidents of ids with one read, since each read waits for the event loop and the disk.
// It leaves a failed read or a damaged record for getIncident to report.
func (t *transaction) prefetchIncidents(ids []string) {
	records, _ := t.log.readIncidents(t.ctx, ids[:min(len(ids), maxRecentCount)])
	t.log.mutex.Lock()
	defer t.log.mutex.Unlock()
	for _, record := range slices.DeleteFunc(records, isNil) {
		t.log.cacheRecord(record)
	}
}

// saveIncident stores a change that the inbox entry at cursor has caused. record must not be modified afterwards.
func (t *transaction) saveIncident(record *Incident, cursor uint64) {
	record.Cursor, record.Revision = max(record.Cursor, cursor), t.log.summary.Revision+1
	t.adoptTrackedPositions(record)
	record.summarizeActions()
	if other := record.findSeparateAssignment(t.self.IsCommandPost); other != nil {
		for _, part := range record.splitFinding(other) {
			t.saveIncident(part, cursor)
		}
		return
	}
	if record.Kind == KindSurvivor && record.IsOpen() && record.Briefing != nil { // its position depends on the assignment
		record.summarizeSightings(record.ReceivedAt)
	}
	t.indexIncident(record, true)
}

// indexIncident makes record visible to queries. If isChanged is set, it is also part of the next write.
func (t *transaction) indexIncident(record *Incident, isChanged bool) {
	if t.err != nil {
		return
	}
	l := t.log
	record.At = ProjectPosition(t.roster.Origin, record.Position)
	added := newEntry(record, t.self.ID, t.roster.Origin)
	setMembership(l.trackedIDs, record.ID, record.isTracked(t.self))
	t.trackPhoneAssignment(added)
	if record.Kind == KindMayday {
		l.repeatRoster = nil
	}
	if record.AssigneeAddress != "" || l.revokedAssignees != nil {
		l.assigneeRoster = nil
	}
	setMembership(l.dueBriefingIDs, record.ID, t.needsBriefing(record))
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.index.setEntry(added)
	l.summary.Revision = max(l.summary.Revision, record.Revision)
	if isChanged {
		l.unwritten[record.ID] = record
		l.cacheRecord(record)
	}
}

// cacheRecord needs the mutex.
func (l *Log) cacheRecord(record *Incident) {
	l.recent.Delete(record.ID)
	l.recent.Set(record.ID, record)
	l.recent.Trim(maxRecentCount, func(string, *Incident) {})
}

func setMembership(set map[string]bool, id string, isMember bool) {
	if isMember {
		set[id] = true
	} else {
		delete(set, id)
	}
}
