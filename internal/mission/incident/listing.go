package incident

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/mission/event"
	"github.com/vuhara/swarmnet/internal/mission/fold"
	"github.com/vuhara/swarmnet/internal/service"
)

// readChunkLength is the number of incidents that one read of the disk returns.
const readChunkLength = 200

// List is one page of a listing.
type List struct {
	Incidents  []*fold.Incident `json:"incidents"`
	MatchCount int              `json:"match_count"`           // on all pages; a batch counts once in a grouped listing
	NextBefore uint64           `json:"next_before,omitempty"` // continues a listing in the order of change
}

func compareByChange(a, b *entry) int { return cmp.Compare(b.revision, a.revision) }

// match is what a query keeps of a matching entry.
type match struct {
	id       string
	order    float64
	tieBreak tieBreak
	revision uint64
}

func (e *entry) getMatch() match { return match{e.id, e.order, e.tieBreak, e.revision} }

// cloneID returns a match that keeps no page in memory.
func (m match) cloneID() match {
	m.id = strings.Clone(m.id)
	return m
}

func compareByRevision(a, b match) int { return cmp.Compare(b.revision, a.revision) }

// compareByRank breaks a tie between open findings by the detector's confidence, then by their people, and then puts the oldest first.
func compareByRank(a, b match) int {
	if a.order != b.order {
		return cmp.Compare(b.order, a.order)
	}
	if a.order >= 0 && a.tieBreak != b.tieBreak {
		return cmp.Or(cmp.Compare(b.tieBreak.confidence, a.tieBreak.confidence), cmp.Compare(b.tieBreak.personCount, a.tieBreak.personCount), cmp.Compare(a.tieBreak.sentMS, b.tieBreak.sentMS))
	}
	return compareByRevision(a, b)
}

// visitResidentEntries calls visit with each entry in memory, in no order, and returns the pages of the others at that moment.
func (l *Log) visitResidentEntries(visit func(*entry)) []*pageOutline {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	for _, e := range l.index.byID {
		visit(e)
	}
	return l.index.listPages()
}

// visitMatches calls visit with each entry that matches query. The entry is valid only during that call. It returns
// instead the pages that the query's filters take or leave by whole groups, if canSkip is set.
func (l *Log) visitMatches(ctx context.Context, query Query, canSkip bool, visit func(*entry)) (skipped []*pageOutline, _ error) {
	visitIfMatching := func(e *entry) {
		if query.matchesEntry(e) && e.isVisibleTo(query.Reader) {
			visit(e)
		}
	}
	if query.MessageIDs != nil {
		ids, err := l.resolveIDs(ctx, query.MessageIDs)
		if err != nil {
			return nil, err
		}
		records, err := l.readIncidents(ctx, slices.Compact(slices.Sorted(slices.Values(ids))))
		for _, record := range slices.DeleteFunc(records, isNil) {
			named := newEntry(record, fold.Viewpoint{})
			named.changeNumber = math.MaxUint64
			visitIfMatching(named)
		}
		return nil, err
	}
	var scanned []*pageOutline
	for _, page := range l.visitResidentEntries(visitIfMatching) {
		firstRevision := page.number * pageEntryCount
		switch {
		case firstRevision+pageEntryCount <= query.ChangedAfter, query.Before != 0 && firstRevision >= query.Before,
			!slices.ContainsFunc(page.groups, query.matchesGroup):
		case canSkip && !query.hasEntryFilter() && firstRevision > query.ChangedAfter && (query.Before == 0 || firstRevision+pageEntryCount <= query.Before):
			skipped = append(skipped, page)
		default:
			scanned = append(scanned, page)
		}
	}
	return skipped, l.visitPages(ctx, scanned, visitIfMatching)
}

// selectFirst returns the first count of items in the order of compare. It overwrites items.
func selectFirst[T any](items []T, count int, compare func(a, b T) int) []T {
	selected, hasThreshold := items[:0], false
	for _, item := range items {
		if hasThreshold && compare(item, selected[count-1]) >= 0 {
			continue
		}
		selected = append(selected, item)
		if len(selected) == 2*count {
			slices.SortFunc(selected, compare)
			selected, hasThreshold = selected[:count], true
		}
	}
	slices.SortFunc(selected, compare)
	return selected[:min(len(selected), count)]
}

// selection collects the first matches of a listing. In a grouped one, the first incident of each batch stands for it.
type selection struct {
	query        Query
	compare      func(a, b match) int
	end          int // of the requested page
	selected     []match
	hasThreshold bool // selected[end-1] is the last of the first end matches so far
	count        int
	batches      map[string]*fold.Batch
	firstMatches map[*fold.Batch]match
}

func (s *selection) addMatch(added match) {
	if !s.hasThreshold || s.compare(added, s.selected[s.end-1]) < 0 {
		if s.selected = append(s.selected, added.cloneID()); len(s.selected) == 2*s.end {
			s.trim()
		}
	}
}

func (s *selection) trim() {
	s.selected = selectFirst(s.selected, s.end, s.compare)
	s.hasThreshold = len(s.selected) == s.end
}

func (s *selection) isBatched(batchID string) bool {
	return s.query.Group == GroupBatch && batchID != ""
}

// addGroup counts the entries of group, and reports whether a batch stands for them.
func (s *selection) addGroup(group *entryGroup) (isBatched bool) {
	if !s.isBatched(group.batchID) {
		s.count += group.count
		return false
	}
	batch, first := s.batches[group.batchID], s.getFirst(group)
	if batch == nil {
		batch = &fold.Batch{ID: strings.Clone(group.batchID)}
		s.batches[batch.ID], s.count = batch, s.count+1
	}
	if batch.IncidentCount == 0 || s.compare(first, s.firstMatches[batch]) < 0 {
		s.firstMatches[batch] = first.cloneID()
	}
	batch.IncidentCount, batch.LikelyCount = batch.IncidentCount+group.count, batch.LikelyCount+group.likelyCount
	batch.Probability, batch.Revision = max(batch.Probability, group.probability), max(batch.Revision, group.latest.revision)
	if group.isOpen() {
		batch.OpenCount += group.count
	}
	return true
}

func (s *selection) getFirst(group *entryGroup) match {
	if s.query.Order == OrderProbability {
		return group.highest
	}
	return group.latest
}

// selectMatches returns the matches up to the end of the page of query, in order. It counts a page by its outline if it
// can, and then reads it only if it may have one of those matches.
func (l *Log) selectMatches(ctx context.Context, query Query) (*selection, error) {
	s := &selection{query: query, compare: compareByRevision, end: math.MaxInt32 / 2, batches: map[string]*fold.Batch{}, firstMatches: map[*fold.Batch]match{}}
	if query.Order == OrderProbability {
		s.compare = compareByRank
	}
	if query.Limit != 0 {
		s.end = int(min(uint64(s.end), query.Offset+query.Limit))
	}
	skipped, err := l.visitMatches(ctx, query, true, func(e *entry) {
		if !s.isBatched(e.batchID) {
			s.count++
			s.addMatch(e.getMatch())
		} else {
			single := entryGroup{groupKey: groupKey{state: e.state, status: e.status, batchID: e.batchID}}
			single.addEntry(e)
			s.addGroup(&single)
		}
	})
	type candidate struct {
		page  *pageOutline
		first match
	}
	var candidates []candidate
	for _, page := range skipped {
		for index := range page.groups {
			if group := &page.groups[index]; query.matchesGroup(*group) && !s.addGroup(group) {
				if last := len(candidates) - 1; last < 0 || candidates[last].page != page {
					candidates = append(candidates, candidate{page, s.getFirst(group)})
				} else if s.compare(s.getFirst(group), candidates[last].first) < 0 {
					candidates[last].first = s.getFirst(group)
				}
			}
		}
	}
	for _, first := range s.firstMatches {
		s.addMatch(first)
	}
	slices.SortFunc(candidates, func(a, b candidate) int { return s.compare(a.first, b.first) })
	for count := 1; err == nil && len(candidates) > 0; count = min(2*count, pageReadCount) {
		if len(s.selected) >= s.end {
			if s.trim(); s.compare(candidates[0].first, s.selected[s.end-1]) >= 0 {
				break
			}
		}
		var pages []*pageOutline
		for ; len(pages) < count && len(candidates) > 0; candidates = candidates[1:] {
			pages = append(pages, candidates[0].page)
		}
		err = l.visitPages(ctx, pages, func(e *entry) {
			if query.matchesEntry(e) && !s.isBatched(e.batchID) {
				s.addMatch(e.getMatch())
			}
		})
	}
	s.trim()
	return s, err
}

// visitPage calls visit with consecutive parts of the page, and returns the page without its incidents.
func (l *Log) visitPage(ctx context.Context, query Query, visit func([]*fold.Incident) error) (List, error) {
	var s *selection
	err := l.retryAfterRebuild(ctx, func() (err error) {
		s, err = l.selectMatches(ctx, query)
		return err
	})
	if err != nil {
		return List{}, err
	}
	list := List{MatchCount: s.count}
	if len(s.selected) < s.count && query.Order != OrderProbability && query.Group != GroupBatch {
		list.NextBefore = getLast(s.selected).revision
	}
	for chunk := range slices.Chunk(s.selected[min(query.Offset, uint64(len(s.selected))):], readChunkLength) {
		records, err := l.readMatches(ctx, chunk)
		for index, record := range records {
			records[index] = restrictToReader(record, query.Reader)
			if batch := s.batches[record.GetBatchID()]; batch != nil && batch.IncidentCount > 1 {
				records[index] = new(*records[index])
				records[index].Batch = batch
			}
		}
		if err == nil {
			err = visit(records)
		}
		if err != nil {
			return list, err
		}
	}
	return list, nil
}

func restrictToReader(record *fold.Incident, phone string) *fold.Incident {
	return record.RestrictToReader(func(readers []string) bool { return fold.HasReader(readers, phone) })
}

func (l *Log) readEntries(ctx context.Context, entries []*entry) ([]*fold.Incident, error) {
	matches := make([]match, len(entries))
	for index, selected := range entries {
		matches[index] = selected.getMatch()
	}
	return l.readMatches(ctx, matches)
}

// readMatches omits the incidents that are damaged, or were deleted since they were selected.
func (l *Log) readMatches(ctx context.Context, matches []match) ([]*fold.Incident, error) {
	ids := make([]string, len(matches))
	for index, selected := range matches {
		ids[index] = selected.id
	}
	records, err := l.readIncidents(ctx, ids)
	var damagedIDs []string
	for index, record := range records {
		if record == nil && err == nil {
			damagedIDs = append(damagedIDs, ids[index])
		}
	}
	if damagedIDs != nil {
		select {
		case l.unreadableIDs <- damagedIDs:
		default: // the next query reports it
		}
	}
	return slices.DeleteFunc(records, isNil), err
}

// VisitIncidents is ListIncidents for a result that need not fit in memory.
func (l *Log) VisitIncidents(ctx context.Context, query Query, visit func([]*fold.Incident) error) error {
	_, err := l.visitPage(ctx, query, visit)
	return err
}

// ListIncidents returns one page of the incidents that match query.
func (l *Log) ListIncidents(ctx context.Context, query Query) (List, error) {
	incidents := []*fold.Incident{}
	list, err := l.visitPage(ctx, query, func(records []*fold.Incident) error {
		incidents = append(incidents, records...)
		return nil
	})
	list.Incidents = incidents
	return list, err
}

// GetIncident returns an error that wraps service.ErrNotFound unless reader may see an incident with id. A late event can
// change the ID of an incident, so id may be that of any of its roots.
func (l *Log) GetIncident(ctx context.Context, reader, id string) (*fold.Incident, error) {
	if err := l.CheckCurrent(id); err != nil {
		return nil, err
	}
	ids, err := l.resolveIDs(ctx, []string{id})
	if err != nil {
		return nil, err
	}
	records, err := l.readIncidents(ctx, ids)
	if err != nil {
		return nil, err
	}
	if record := records[0]; record != nil && record.Kind != fold.KindReference && fold.HasReader(record.Readers, reader) {
		return restrictToReader(record, reader), nil
	}
	return nil, fmt.Errorf("incident %q %w", id, service.ErrNotFound)
}

// ListOwnMaydays returns the open maydays of the handheld's owner, once the log has folded every event
// that the handheld has. It fails if that takes longer than maxRefreshWait.
func (l *Log) ListOwnMaydays(ctx context.Context) ([]*fold.Incident, error) {
	ctx, cancel := context.WithTimeout(ctx, maxRefreshWait)
	defer cancel()
	self := l.handheld.GetContact().Address()
	isOwn := func(record *event.Record) bool { return record.GetTopic() == event.GetMaydayTopic(self) }
	if err := cmp.Or(l.applyPending(ctx), l.checkFolded(isOwn)); err != nil {
		return nil, fmt.Errorf("the incident log is not current: %w", err)
	}
	inherited, err := l.listInheritedMaydays(ctx, "")
	if err != nil {
		return nil, err
	}
	return l.readEntries(ctx, append(inherited, l.listOpenMaydays(self)...))
}

func (l *Log) listOpenMaydays(address string) []*entry {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return slices.DeleteFunc(slices.Clone(l.index.openByAddress[address]), func(e *entry) bool { return e.kind != fold.KindMayday })
}

// Cluster stands for the matching incidents of one kind in one square of a grid.
type Cluster struct {
	ID          string     `json:"id"` // of the highest in rank, which also gives At
	Kind        string     `json:"kind"`
	At          fold.Point `json:"at"`
	Count       int        `json:"count"`
	Probability float64    `json:"probability"` // 1 if it is confirmed
	best        match
}

// ListClusters returns the first query.Limit clusters in the order of rank, and the number of incidents in the others.
// With GroupBatch, the incidents of a batch that are below fold.AlarmProbability form one cluster, wherever they are.
func (l *Log) ListClusters(ctx context.Context, query Query, cellSideM float64) (clusters []Cluster, omittedCount int, err error) {
	err = l.retryAfterRebuild(ctx, func() (err error) {
		clusters, omittedCount, err = l.selectClusters(ctx, query, cellSideM)
		return err
	})
	return clusters, omittedCount, err
}

func (l *Log) selectClusters(ctx context.Context, query Query, cellSideM float64) (clusters []Cluster, omittedCount int, err error) {
	type clusterKey struct {
		cell          gridCell
		kind, batchID string
	}
	slots := map[clusterKey]int{}
	_, err = l.visitMatches(ctx, query, false, func(member *entry) {
		if member.at == nil || member.kind != fold.KindSurvivor && member.kind != fold.KindMarker {
			return
		}
		key := clusterKey{getGridCell(geo.Point(*member.at), cellSideM), member.kind, ""}
		if query.Group == GroupBatch && member.batchID != "" && member.getRank() < fold.AlarmProbability {
			key = clusterKey{batchID: member.batchID}
		}
		slot, isFound := slots[key]
		if !isFound {
			key.batchID = strings.Clone(key.batchID)
			slot, slots[key], clusters = len(clusters), len(clusters), append(clusters, Cluster{})
		}
		cluster := &clusters[slot]
		// Among equals it has the lowest ID, which is a sender's oldest, so that a marker stays.
		if !isFound || cmp.Or(cmp.Compare(member.order, cluster.best.order), len(cluster.best.id)-len(member.id), cmp.Compare(cluster.best.id, member.id)) > 0 {
			best := member.getMatch().cloneID()
			*cluster = Cluster{best.id, member.kind, *member.at, cluster.Count, member.probability, best}
			if member.verdict == client.VerdictPerson {
				cluster.Probability = 1
			}
		}
		cluster.Count++
		omittedCount++
	})
	clusters = selectFirst(clusters, int(query.Limit), func(a, b Cluster) int { return compareByRank(a.best, b.best) })
	for _, cluster := range clusters {
		omittedCount -= cluster.Count
	}
	return clusters, omittedCount, err
}

// ReadClusters returns the incident of each Cluster.ID as the owner reads it, or nil in place of one that no longer exists.
func (l *Log) ReadClusters(ctx context.Context, clusters []Cluster) ([]*fold.Incident, error) {
	ids := make([]string, len(clusters))
	for index, cluster := range clusters {
		ids[index] = cluster.ID
	}
	records, err := l.readIncidents(ctx, ids)
	for index, record := range records {
		if record != nil {
			records[index] = restrictToReader(record, "")
		}
	}
	return records, err
}
