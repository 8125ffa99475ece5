package incident

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/ui/service"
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

func compareByRank(a, b *entry) int {
	if a.order != b.order {
		return cmp.Compare(b.order, a.order)
	}
	return compareByChange(a, b)
}

// filterEntries returns the matching entries, approximately newest first.
func (l *Log) filterEntries(matches func(*entry) bool) (selected []*entry) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	for _, candidate := range slices.Backward(l.index.entries) {
		if matches(candidate) {
			selected = append(selected, candidate)
		}
	}
	return selected
}

func (l *Log) findMatches(query Query) []*entry {
	namedIDs := map[string]bool{}
	l.mutex.RLock()
	for _, messageID := range query.MessageIDs {
		if found := l.index.findEntry(messageID); found != nil {
			namedIDs[found.id] = true
		}
	}
	l.mutex.RUnlock()
	return l.filterEntries(func(e *entry) bool {
		return query.matchesEntry(e) && (query.MessageIDs == nil || namedIDs[e.id]) && e.isVisibleTo(query.Reader)
	})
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

// groupBatches keeps the first entry of each batch in the order of compare.
func groupBatches(entries []*entry, compare func(a, b *entry) int) (kept []*entry, batches map[string]*Batch) {
	kept, batches = entries[:0], map[string]*Batch{}
	slots := map[*Batch]int{}
	for _, member := range entries {
		batch := batches[member.batchID]
		switch {
		case member.batchID == "":
			kept = append(kept, member)
			continue
		case batch == nil:
			batch = &Batch{ID: member.batchID}
			batches[member.batchID], slots[batch], kept = batch, len(kept), append(kept, member)
		case compare(member, kept[slots[batch]]) < 0:
			kept[slots[batch]] = member
		}
		batch.IncidentCount++
		batch.Probability, batch.Revision = max(batch.Probability, member.probability), max(batch.Revision, member.revision)
		if member.isOpen() {
			batch.OpenCount++
		}
		if member.order >= AlarmProbability {
			batch.LikelyCount++
		}
	}
	return kept, batches
}

// visitPage calls visit with consecutive parts of the page, and returns the page without its incidents.
func (l *Log) visitPage(ctx context.Context, query Query, visit func([]*Incident) error) (List, error) {
	entries, compare := l.findMatches(query), compareByChange
	if query.Order == OrderProbability {
		compare = compareByRank
	}
	var batches map[string]*Batch
	if query.Group == GroupBatch {
		entries, batches = groupBatches(entries, compare)
	}
	list := List{MatchCount: len(entries)}
	end := int(min(uint64(len(entries)), query.Offset+cmp.Or(query.Limit, uint64(len(entries)))))
	entries = selectFirst(entries, end, compare)[min(query.Offset, uint64(end)):]
	if end < list.MatchCount && query.Order != OrderProbability && batches == nil {
		list.NextBefore = getLast(entries).revision
	}
	for chunk := range slices.Chunk(entries, readChunkLength) {
		records, err := l.readEntries(ctx, chunk)
		for index, record := range records {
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

// readEntries omits the incidents that are damaged, or were deleted since the entries were selected.
func (l *Log) readEntries(ctx context.Context, entries []*entry) ([]*Incident, error) {
	ids := make([]string, len(entries))
	for index, selected := range entries {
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
		return record, nil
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
	best        *entry
}

// ListClusters returns the first query.Limit clusters in the order of rank, and the number of incidents in the others.
// With GroupBatch, the incidents of a batch that are below AlarmProbability form one cluster, wherever they are.
func (l *Log) ListClusters(query Query, cellSideM float64) (clusters []Cluster, omittedCount int) {
	type clusterKey struct {
		cell          gridCell
		kind, batchID string
	}
	slots := map[clusterKey]int{}
	for _, member := range l.findMatches(query) {
		if member.at == nil || member.kind != KindSurvivor && member.kind != KindMarker {
			continue
		}
		key := clusterKey{getGridCell(geo.Point(*member.at), cellSideM), member.kind, ""}
		if query.Group == GroupBatch && member.batchID != "" && member.getRank() < AlarmProbability {
			key = clusterKey{batchID: member.batchID}
		}
		slot, isFound := slots[key]
		if !isFound {
			slot, slots[key], clusters = len(clusters), len(clusters), append(clusters, Cluster{best: member})
		} else if member.order >= clusters[slot].best.order { // among equals the oldest, so that a marker stays
			clusters[slot].best = member
		}
		clusters[slot].Count++
		omittedCount++
	}
	clusters = selectFirst(clusters, int(query.Limit), func(a, b Cluster) int { return compareByRank(a.best, b.best) })
	for index, cluster := range clusters {
		clusters[index] = Cluster{cluster.best.id, cluster.best.kind, *cluster.best.at, cluster.Count, cluster.best.probability, nil}
		if cluster.best.verdict == client.VerdictPerson {
			clusters[index].Probability = 1
		}
		omittedCount -= cluster.Count
	}
	return clusters, omittedCount
}

// ReadClusters returns the incident of each Cluster.ID, or nil in place of one that no longer exists.
func (l *Log) ReadClusters(ctx context.Context, clusters []Cluster) ([]*Incident, error) {
	ids := make([]string, len(clusters))
	for index, cluster := range clusters {
		ids[index] = cluster.ID
	}
	return l.readIncidents(ctx, ids)
}
