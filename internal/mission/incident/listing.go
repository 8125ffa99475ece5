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
	"github.com/vuhara/swarmnet/internal/service"
)

// readChunkLength is the number of incidents that one read of the disk returns.
const readChunkLength = 200

// List is one page of a listing.
type List struct {
	Incidents  []*Incident `json:"incidents"`
	MatchCount int         `json:"match_count"`           // on all pages; a batch counts once in a grouped listing
	NextBefore uint64      `json:"next_before,omitempty"` // continues a listing in the order of change
}

// Batch describes the matching incidents of one sender's batch of images.
type Batch struct {
	ID            string  `json:"id"`
	IncidentCount int     `json:"incident_count"`
	OpenCount     int     `json:"open_count"`
	LikelyCount   int     `json:"likely_count"` // the open ones of at least AlarmProbability
	Probability   float64 `json:"probability"`  // the highest
	Revision      uint64  `json:"revision"`     // the highest
}

func isNil(record *Incident) bool { return record == nil }

func compareByChange(a, b *entry) int { return cmp.Compare(b.revision, a.revision) }

// match is what a query keeps of a matching entry.
type match struct {
	id       string
	order    float64
	revision uint64
}

func (e *entry) getMatch() match { return match{e.id, e.order, e.revision} }

// cloneID returns a match that keeps no page in memory.
func (m match) cloneID() match { return match{strings.Clone(m.id), m.order, m.revision} }

func compareByRevision(a, b match) int { return cmp.Compare(b.revision, a.revision) }

func compareByRank(a, b match) int {
	if a.order != b.order {
		return cmp.Compare(b.order, a.order)
	}
	return compareByRevision(a, b)
}

// visitResidentEntries calls visit with each entry in memory, approximately newest first. It returns the pages of
// the others or, unless keys is nil, those that have one of keys.
func (l *Log) visitResidentEntries(keys []string, visit func(*entry)) (pages []*indexPage) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	for _, e := range slices.Backward(l.index.entries) {
		visit(e)
	}
	if keys == nil {
		pages = slices.Clone(l.index.evicted.pages)
		slices.Reverse(pages)
	}
	for _, key := range keys {
		for _, location := range l.index.evicted.findByKey(key) {
			if page := l.index.evicted.pages[location.getPageNumber()]; !slices.Contains(pages, page) {
				pages = append(pages, page)
			}
		}
	}
	return pages
}

// filterEntries returns the matching entries, approximately newest first. It omits the evicted ones.
func (l *Log) filterEntries(matches func(*entry) bool) (selected []*entry) {
	selected, _ = l.filterWithPages(matches)
	return selected
}

// filterWithPages is filterEntries that also returns the pages at that moment.
func (l *Log) filterWithPages(matches func(*entry) bool) (selected []*entry, pages []*indexPage) {
	pages = l.visitResidentEntries(nil, func(e *entry) {
		if matches(e) {
			selected = append(selected, e)
		}
	})
	return selected, pages
}

// visitMatches calls visit with each entry that matches query. The entry is valid only during that call.
func (l *Log) visitMatches(ctx context.Context, query Query, visit func(*entry)) error {
	isNamed := map[string]bool{}
	for _, id := range query.MessageIDs {
		isNamed[id] = true
	}
	visitIfMatching := func(e *entry) {
		if query.matchesEntry(e) && e.isVisibleTo(query.Reader) &&
			(query.MessageIDs == nil || isNamed[e.id] || slices.ContainsFunc(e.keys, func(key string) bool { return isNamed[key] })) {
			visit(e)
		}
	}
	pages := slices.DeleteFunc(l.visitResidentEntries(query.MessageIDs, visitIfMatching), func(page *indexPage) bool {
		return query.Kind != "" && query.Kind != KindSurvivor || page.changeNumber <= query.ChangedAfter || query.Status == StatusOpen && page.totals.OpenSurvivorCount == 0
	})
	return l.visitPages(ctx, pages, func(_ int, e *entry) { visitIfMatching(e) })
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

func (b *Batch) addEntry(member *entry) {
	b.IncidentCount++
	b.Probability, b.Revision = max(b.Probability, member.probability), max(b.Revision, member.revision)
	if member.isOpen() {
		b.OpenCount++
	}
	if member.order >= AlarmProbability {
		b.LikelyCount++
	}
}

// selectMatches returns the matches up to the end of the page of query, in order, and the number on all pages. In a
// grouped listing, the first incident of each batch stands for it.
func (l *Log) selectMatches(ctx context.Context, query Query) (selected []match, count int, batches map[string]*Batch, err error) {
	compare, end := compareByRevision, math.MaxInt32/2
	if query.Order == OrderProbability {
		compare = compareByRank
	}
	if query.Limit != 0 {
		end = int(min(uint64(end), query.Offset+query.Limit))
	}
	addMatch := func(added match) {
		if count++; count <= 2*end || compare(added, selected[end-1]) < 0 {
			if selected = append(selected, added.cloneID()); len(selected) == 2*end {
				selected = selectFirst(selected, end, compare)
			}
		}
	}
	batches, firstMatches := map[string]*Batch{}, map[*Batch]match{}
	err = l.visitMatches(ctx, query, func(e *entry) {
		if query.Group != GroupBatch || e.batchID == "" {
			addMatch(e.getMatch())
			return
		}
		batch := batches[e.batchID]
		if batch == nil {
			batch = &Batch{ID: strings.Clone(e.batchID)}
			batches[batch.ID] = batch
		}
		if batch.addEntry(e); batch.IncidentCount == 1 || compare(e.getMatch(), firstMatches[batch]) < 0 {
			firstMatches[batch] = e.getMatch().cloneID()
		}
	})
	for _, first := range firstMatches {
		addMatch(first)
	}
	return selectFirst(selected, end, compare), count, batches, err
}

// visitPage calls visit with consecutive parts of the page, and returns the page without its incidents.
func (l *Log) visitPage(ctx context.Context, query Query, visit func([]*Incident) error) (List, error) {
	matches, count, batches, err := l.selectMatches(ctx, query)
	if err != nil {
		return List{}, err
	}
	list := List{MatchCount: count}
	if len(matches) < count && query.Order != OrderProbability && query.Group != GroupBatch {
		list.NextBefore = getLast(matches).revision
	}
	for chunk := range slices.Chunk(matches[min(query.Offset, uint64(len(matches))):], readChunkLength) {
		records, err := l.readMatches(ctx, chunk)
		for index, record := range records {
			records[index] = l.redactSubjects(record, query.Reader)
			if batch := batches[record.getBatchID()]; batch != nil && batch.IncidentCount > 1 {
				records[index] = record.clone()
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

func (l *Log) readEntries(ctx context.Context, entries []*entry) ([]*Incident, error) {
	matches := make([]match, len(entries))
	for index, selected := range entries {
		matches[index] = selected.getMatch()
	}
	return l.readMatches(ctx, matches)
}

// readMatches omits the incidents that are damaged, or were deleted since they were selected.
func (l *Log) readMatches(ctx context.Context, matches []match) ([]*Incident, error) {
	ids := make([]string, len(matches))
	for index, selected := range matches {
		ids[index] = selected.id
	}
	records, err := l.readIncidents(ctx, ids)
	if index := slices.Index(records, nil); index >= 0 && err == nil {
		select {
		case l.unreadableIDs <- ids[index]:
		default: // the next query reports it
		}
	}
	return slices.DeleteFunc(records, isNil), err
}

// VisitIncidents is ListIncidents for a result that need not fit in memory.
func (l *Log) VisitIncidents(ctx context.Context, query Query, visit func([]*Incident) error) error {
	_, err := l.visitPage(ctx, query, visit)
	return err
}

// ListIncidents returns one page of the incidents that match query.
func (l *Log) ListIncidents(ctx context.Context, query Query) (List, error) {
	incidents := []*Incident{}
	list, err := l.visitPage(ctx, query, func(records []*Incident) error {
		incidents = append(incidents, records...)
		return nil
	})
	list.Incidents = incidents
	return list, err
}

// GetIncident returns an error that wraps service.ErrNotFound unless reader may see an incident with id.
func (l *Log) GetIncident(ctx context.Context, reader, id string) (*Incident, error) {
	records, err := l.readIncidents(ctx, []string{id})
	if err != nil {
		return nil, err
	}
	if record := records[0]; record != nil && record.Kind != KindReference && hasReader(record.Readers, reader) {
		return l.redactSubjects(record, reader), nil
	}
	return nil, fmt.Errorf("incident %q %w", id, service.ErrNotFound)
}

// Cluster stands for the matching incidents of one kind in one square of a grid.
type Cluster struct {
	ID          string  `json:"id"` // of the highest in rank, which also gives At
	Kind        string  `json:"kind"`
	At          Point   `json:"at"`
	Count       int     `json:"count"`
	Probability float64 `json:"probability"` // 1 if it is confirmed
	best        match
}

// ListClusters returns the first query.Limit clusters in the order of rank, and the number of incidents in the others.
// With GroupBatch, the incidents of a batch that are below AlarmProbability form one cluster, wherever they are.
func (l *Log) ListClusters(ctx context.Context, query Query, cellSideM float64) (clusters []Cluster, omittedCount int, err error) {
	type clusterKey struct {
		cell          gridCell
		kind, batchID string
	}
	slots := map[clusterKey]int{}
	err = l.visitMatches(ctx, query, func(member *entry) {
		if member.at == nil || member.kind != KindSurvivor && member.kind != KindMarker {
			return
		}
		key := clusterKey{getGridCell(geo.Point(*member.at), cellSideM), member.kind, ""}
		if query.Group == GroupBatch && member.batchID != "" && member.getRank() < AlarmProbability {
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

// ReadClusters returns the incident of each Cluster.ID, or nil in place of one that no longer exists.
func (l *Log) ReadClusters(ctx context.Context, clusters []Cluster) ([]*Incident, error) {
	ids := make([]string, len(clusters))
	for index, cluster := range clusters {
		ids[index] = cluster.ID
	}
	return l.readIncidents(ctx, ids)
}
