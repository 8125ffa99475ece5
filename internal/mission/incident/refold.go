package incident

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"reflect"
	"slices"
	"strings"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/mission/event"
	"github.com/vuhara/swarmnet/internal/mission/fold"
	"github.com/vuhara/swarmnet/internal/mission/replica"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/service"
)

// refold recomputes the incidents that some events may have changed. It gathers whole incidents until the fold of their
// events changes no finding whose neighbors it lacks. The stored incidents then equal the fold of all events.
// It changes nothing before commit, so a failed read only needs a retry.
type refold struct {
	*Log
	ctx context.Context

	pendingIDs  []message.ID
	isRequested map[message.ID]bool
	events      map[message.ID]*event.Record
	isResolved  map[string]bool
	previous    map[string]*fold.Incident // by ID
	// damaged holds the entries of the incidents whose records are lost.
	damaged       []*entry
	lost          []fold.MaydayOutline // of the maydays whose events are damaged
	cells         map[string][]cellEntry
	current       []*fold.Incident
	isProvisional bool                              // see showUnfolded
	reports       map[string]service.PositionReport // nil until it is needed
}

func (l *Log) refreshViewpoint() {
	if contacts := l.handheld.GetRoster(); l.viewpoint.Roster != contacts {
		l.viewpoint = fold.NewViewpoint(contacts, l.handheld.GetContact().ID)
		l.viewpoint.ResolvePhone, l.readerScopes = l.resolvePhone, append([]event.Scope{}, l.viewpoint.Membership.Past...)
		for _, phone := range contacts.Phones {
			if phone.ID == l.viewpoint.Self {
				l.readerScopes = append(l.readerScopes, event.NewPersonScope(phone.ID, phone.Phone))
			}
		}
	}
}

// resolvePhone implements fold.Viewpoint.ResolvePhone.
func (l *Log) resolvePhone(root *event.Record, phone string) string {
	delivery := message.Delivery{Cursor: root.InboxCursor, Content: message.Content{RecipientPhones: []message.Phone{{Handheld: l.viewpoint.Self, Callsign: phone}}}}
	if root.Kind == event.KindMayday && root.IsAddressed { // the owner stands in for a phone that is not paired, except on a new disk
		delivery.ContentType = client.ContentTypeMayday
	}
	return getLast(l.handheld.ListAddressees(delivery))
}

func (l *Log) beginRefold(ctx context.Context) *refold {
	if l.refreshViewpoint(); !slices.Equal(l.foldedScopes, l.readerScopes) { // a later move may restore those scopes, but not the readers
		l.foldedScopes = nil
	}
	return &refold{
		Log: l, ctx: ctx, isRequested: map[message.ID]bool{}, events: map[message.ID]*event.Record{}, isResolved: map[string]bool{},
		previous: map[string]*fold.Incident{}, cells: map[string][]cellEntry{},
	}
}

func (l *Log) refoldChanges(ctx context.Context, changes []replica.Change) (folded map[message.ID]*event.Record, _ error) {
	r := l.beginRefold(ctx)
	for _, change := range changes {
		r.request(change.ID)
	}
	if err := r.run(); err != nil {
		return nil, err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, change := range changes {
		l.finishChange(change)
	}
	return r.events, nil
}

// finishChange needs the mutex.
func (l *Log) finishChange(change replica.Change) {
	if delete(l.failed.records, change.ID); change.Key != "" {
		l.delete(change.Key)
	}
}

// refoldTeamDependents runs after the start and after each move to another team and each change of the paired phones, which may change the readers of stored roots.
func (l *Log) refoldTeamDependents(ctx context.Context) error {
	r := l.beginRefold(ctx)
	if l.foldedScopes != nil {
		return nil
	}
	l.writeChanges(ctx)
	for _, key := range slices.Sorted(maps.Keys(l.unwritten)) { // after a failed write
		if id, isDependent := strings.CutPrefix(key, teamDependentPrefix); isDependent {
			r.request(event.ParseIDs(id)...)
		}
	}
	err := l.handheld.VisitRecords(ctx, teamDependentPrefix, func(stored service.Record) error {
		r.request(event.ParseIDs(strings.TrimPrefix(stored.Key, teamDependentPrefix))...)
		return checkReadable(stored)
	})
	if err == nil && r.pendingIDs != nil {
		err = r.run()
	}
	if err == nil && l.writeErr == nil {
		l.foldedScopes = l.readerScopes
	}
	return err
}

// refoldIncident derives an incident whose record may be damaged.
func (l *Log) refoldIncident(ctx context.Context, id string) error {
	r := l.beginRefold(ctx)
	if uid, isMarker := strings.CutPrefix(id, fold.MarkerPrefix); isMarker {
		ids, err := l.handheld.ListTopic(ctx, (&event.Event{Kind: event.KindMarker, Key: uid}).GetTopic())
		if err != nil {
			return err
		}
		r.request(ids...)
	}
	r.request(event.ParseIDs(strings.TrimPrefix(id, fold.ReferencePrefix))...)
	if err := r.addIncidents([]string{id}, true); err != nil {
		return err
	}
	return r.run()
}

func (r *refold) request(ids ...message.ID) {
	for _, id := range ids {
		if !r.isRequested[id] && r.events[id] == nil {
			r.pendingIDs, r.isRequested[id] = append(r.pendingIDs, id), true
		}
	}
}

func (r *refold) run() error {
	for isFirst := true; isFirst || len(r.pendingIDs) > 0; isFirst = false {
		for len(r.pendingIDs) > 0 {
			if err := r.readEvents(); err != nil {
				return err
			}
		}
		r.current = fold.Fold(r.viewpoint, slices.Collect(maps.Values(r.events)))
		if err := r.addNeighbors(isFirst); err != nil {
			return err
		}
	}
	return r.commit()
}

// readEvents reads the requested events, and the incidents that they were part of.
func (r *refold) readEvents() error {
	records, err := r.handheld.ReadEvents(r.ctx, r.pendingIDs)
	soughtIDs := r.pendingIDs
	r.pendingIDs = nil
	var keys, ids []string
	for _, record := range records {
		if r.events[record.ID] != nil {
			continue
		}
		r.events[record.ID] = record
		switch {
		case record.Kind == event.KindMarker:
			ids = append(ids, fold.MarkerPrefix+record.Key)
		case record.Kind == event.KindPosition:
			for _, open := range r.index.openByAddress[record.GetMaydayAddress()] {
				ids = append(ids, open.id)
			}
		case record.Kind == event.KindCancellation: // its topic leads to no mayday whose record is damaged
			for _, open := range r.listOpenMaydays(record.GetMaydayAddress()) {
				ids = append(ids, open.id)
			}
		case record.Kind == event.KindAction && !record.Has(event.Batch):
			keys, soughtIDs = append(keys, event.FormatIDs(record.Names)...), append(soughtIDs, record.Names...)
			// While a root is damaged, its key may resolve to its stored incident instead of the reference.
			if len(record.Names) > 0 && r.index.byID[fold.ReferencePrefix+record.Names[0].String()] != nil {
				ids = append(ids, fold.ReferencePrefix+record.Names[0].String())
			}
		case !record.Has(event.Status) && record.Kind != event.KindGround && record.Kind != event.KindTask:
			keys = append(keys, record.ID.String())
		}
	}
	keys = slices.DeleteFunc(keys, func(key string) bool { return r.isResolved[key] })
	resolved, resolveErr := r.resolveIDs(r.ctx, keys)
	if err = cmp.Or(err, resolveErr); err != nil {
		return err
	}
	var namedIDs []string // an index lists them
	for index, id := range resolved {
		if id != keys[index] || r.index.findEntry(id) != nil {
			namedIDs = append(namedIDs, id)
		} else {
			ids = append(ids, id)
		}
	}
	return cmp.Or(r.addIncidents(namedIDs, true), r.addIncidents(ids, false), r.addLostMaydays(soughtIDs))
}

// addIncidents makes the stored incidents of ids part of the refold. isListed is set if an index says that they exist.
func (r *refold) addIncidents(ids []string, isListed bool) error {
	ids = slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(ids))), func(id string) bool { return r.previous[id] != nil || r.isResolved[id] && !isListed })
	records, err := r.readIncidents(r.ctx, ids)
	for index := 0; err == nil && index < len(ids); index++ {
		id, record := ids[index], records[index]
		if r.isResolved[id] = true; record != nil {
			r.previous[id] = record
			r.request(event.ParseIDs(listRootIDs(record)...)...)
		} else if isListed && !slices.ContainsFunc(r.damaged, func(other *entry) bool { return other.id == id }) {
			r.addDamaged(id)
		}
	}
	return err
}

// addDamaged takes the roots of a lost record from its resident entry. A rebuild handles one that is on a page.
func (r *refold) addDamaged(id string) {
	found := cmp.Or(r.index.findEntry(id), &entry{id: id})
	r.damaged = append(r.damaged, found)
	r.request(event.ParseIDs(append([]string{id}, found.keys...)...)...)
}

func listRootIDs(record *fold.Incident) []string {
	return slices.Concat(record.MessageIDs, record.RootIDs)
}

// isSameIncident ignores the revision. A decoded incident can differ from an equal one in empty lists and time zones.
func isSameIncident(previous, current *fold.Incident) bool {
	compared := *current
	compared.Revision = previous.Revision
	return reflect.DeepEqual(previous, &compared) || bytes.Equal(encodeIncident(previous), encodeIncident(&compared))
}

// listChanges returns the current incidents that differ from the stored ones, and the stored ones that no longer exist.
func (r *refold) listChanges() (changed, removed []*fold.Incident) {
	isCurrent := map[string]bool{}
	current := r.current
	damaged := fold.FoldDamaged(r.viewpoint, r.events, slices.Collect(maps.Values(r.previous)))
	for _, record := range append(damaged, r.foldLostMaydays(damaged)...) {
		current = append(slices.DeleteFunc(slices.Clone(current), record.Supersedes), record)
	}
	for _, record := range current {
		previous := r.previous[record.ID]
		if r.keepReportedPosition(record, previous); previous != nil {
			record.Cursor = max(record.Cursor, previous.Cursor) // see assignCursors
		}
		if isCurrent[record.ID] = true; previous == nil || !isSameIncident(previous, record) {
			changed = append(changed, record)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(r.previous)) {
		// The incident of a damaged event stays until a peer has supplied that event again.
		record := r.previous[id]
		hasRoot := slices.ContainsFunc(event.ParseIDs(record.MessageIDs...), func(root message.ID) bool { return r.events[root] != nil })
		if !isCurrent[id] && (hasRoot || record.Kind == fold.KindReference) {
			removed = append(removed, record)
		}
	}
	return changed, removed
}

func (r *refold) commit() error {
	changed, removed := r.listChanges()
	slices.SortStableFunc(changed, func(a, b *fold.Incident) int { return cmp.Or(cmp.Compare(a.Cursor, b.Cursor), cmp.Compare(a.ID, b.ID)) })
	var stale []*entry
	for _, record := range slices.Concat(changed, removed) {
		if previous := r.previous[record.ID]; previous != nil {
			stale = append(stale, newEntry(previous, r.viewpoint))
		}
	}
	stale = append(stale, r.damaged...)
	pages, err := r.readAffectedPages(stale, slices.ContainsFunc(changed, func(record *fold.Incident) bool { return record.Kind == fold.KindSurvivor }))
	if err != nil {
		return err
	}
	ground, err := r.readGroundChanges()
	if err != nil {
		return err
	}
	dependentIDs := fold.ListTeamDependents(r.viewpoint, slices.Collect(maps.Values(r.events)))
	r.assignCursors(changed)
	r.mutex.Lock()
	for _, id := range dependentIDs {
		r.put(teamDependentPrefix+id.String(), []byte{})
	}
	for _, previous := range stale {
		r.removeIncident(previous, pages)
	}
	for _, record := range changed {
		r.storeIncident(record, pages)
	}
	for _, record := range r.current { // after a loss, a removed incident may have had the roots of an unchanged one
		if resident := r.index.byID[record.ID]; resident != nil && len(stale) > 0 {
			r.index.addKeys(resident)
		}
	}
	r.recordProvisional(changed, removed)
	r.storeCells(changed, removed)
	r.storePages(pages)
	r.storeGround(ground)
	r.storeTaskSteps(changed)
	r.storeMarkerEdits()
	r.mutex.Unlock()
	for _, record := range removed {
		r.unwatchIncident(record.ID)
	}
	for _, record := range changed {
		r.watchIncident(record, true)
	}
	return nil
}

// removeIncident needs the mutex.
func (r *refold) removeIncident(previous *entry, pages pageSet) {
	r.index.changeCount++
	r.delete(r.index.getRecordKey(previous.id))
	r.recent.Delete(previous.id)
	if r.index.byID[previous.id] != nil {
		r.index.removeEntry(previous.id)
		return
	}
	pages.removeEntry(previous.revision)
	for _, key := range previous.keys {
		r.delete(rootPrefix + key)
	}
}

// storeIncident needs the mutex. A change of position alone keeps the revision, so that a moving sender does not reorder a listing.
func (r *refold) storeIncident(record *fold.Incident, pages pageSet) {
	r.index.changeCount++
	record.Revision = r.index.changeCount
	added := newEntry(record, r.viewpoint)
	if previous := r.previous[record.ID]; added.isResident() && previous != nil && previous.Cursor == record.Cursor {
		record.Revision, added.revision = previous.Revision, previous.Revision
	}
	if added.isResident() {
		r.index.setEntry(added, r.index.changeCount)
	} else {
		pages.addEntry(added)
		for _, key := range added.keys {
			r.put(rootPrefix+key, []byte(record.ID))
		}
	}
	r.storeMaydayOutlines(record)
	r.cacheRecord(record)
}

// cacheRecord needs the mutex. record must not be modified afterwards.
func (l *Log) cacheRecord(record *fold.Incident) {
	l.put(l.index.getRecordKey(record.ID), encodeIncident(record))
	l.recent.Delete(record.ID)
	l.recent.Set(record.ID, record)
	l.recent.Trim(maxRecentCount, nil)
}
