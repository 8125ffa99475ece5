package incident

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/mission/event"
	"github.com/vuhara/swarmnet/internal/mission/fold"
	"github.com/vuhara/swarmnet/internal/mission/replica"
)

// evictor selects the ended incidents that a rescuer's log evicts while it exceeds its share of the store.
type evictor struct {
	candidateIDs []string // the least recently changed first
	excessBytes  int64    // that the candidates should still free
	nextSearchAt time.Time
	// stalePages holds the outlines as of the last eviction, until compactPages has used them.
	stalePages []*pageOutline
}

// isEvictable keeps a withdrawn finding while it is assigned, so that its assignee sees the end.
func (e *entry) isEvictable() bool {
	return (e.kind == fold.KindSurvivor || e.kind == fold.KindMessage) && (e.status == client.ResponseClosed || !e.isOpen() && e.assigneeAddress == "")
}

func (l *Log) isEvicting() bool { return l.status.ExcessBytes > 0 || l.evictor.stalePages != nil }

// evictIncidents handles a bounded number of incidents in each call, so that no mayday waits for it.
func (l *Log) evictIncidents(ctx context.Context) error {
	e := &l.evictor
	if len(e.candidateIDs) == 0 && l.isEvicting() && !time.Now().Before(e.nextSearchAt) {
		e.nextSearchAt, e.excessBytes = time.Now().Add(replica.EvictionInterval), l.status.ExcessBytes
		if err := l.compactPages(ctx); err != nil {
			return err
		}
		if err := l.findCandidates(ctx); err != nil {
			return err
		}
	}
	if len(e.candidateIDs) == 0 {
		return nil
	}
	for count := 0; count < maxFoldedCount && len(e.candidateIDs) > 0 && e.excessBytes > 0; count++ {
		freedBytes, err := l.evictIncident(ctx, e.candidateIDs[0])
		if err != nil {
			return err
		}
		e.candidateIDs, e.excessBytes = e.candidateIDs[1:], e.excessBytes-freedBytes
	}
	if e.excessBytes <= 0 {
		e.candidateIDs = nil
	}
	err := l.foldChanges(ctx)
	e.stalePages, e.nextSearchAt = append([]*pageOutline{}, l.index.outlines...), time.Now().Add(replica.EvictionInterval)
	return err
}

func (l *Log) findCandidates(ctx context.Context) error {
	if l.evictor.excessBytes == 0 {
		return nil
	}
	var candidates []match
	addCandidate := func(e *entry) {
		if e.isEvictable() {
			candidates = append(candidates, match{id: strings.Clone(e.id), revision: e.revision})
		}
	}
	for _, resident := range l.index.byID {
		addCandidate(resident)
	}
	err := l.visitPages(ctx, slices.DeleteFunc(l.index.listPages(), func(page *pageOutline) bool {
		return !slices.ContainsFunc(page.groups, func(group entryGroup) bool { return !group.isOpen() })
	}), addCandidate)
	slices.SortFunc(candidates, func(a, b match) int { return cmp.Compare(a.revision, b.revision) })
	for _, candidate := range candidates {
		l.evictor.candidateIDs = append(l.evictor.candidateIDs, candidate.id)
	}
	return err
}

func (l *Log) evictIncident(ctx context.Context, id string) (freedBytes int64, _ error) {
	records, err := l.readIncidents(ctx, []string{id})
	if err != nil || records[0] == nil || !newEntry(records[0], l.viewpoint).isEvictable() {
		return 0, err
	}
	ended := replica.EndedIncident{RootIDs: event.ParseIDs(listRootIDs(records[0])...)}
	for _, taken := range records[0].Actions {
		ended.ActionIDs = append(ended.ActionIDs, event.ParseIDs(taken.MessageID)...)
	}
	return l.handheld.EvictEvents(ctx, ended)
}

// compactPages removes the entries that are not current from the pages that have not changed since the last eviction. That was
// replica.EvictionInterval ago, so no running query holds an outline that still has one of those entries.
func (l *Log) compactPages(ctx context.Context) error {
	for _, page := range l.evictor.stalePages {
		position, isFound := l.index.findPage(page.number)
		if !isFound || l.index.outlines[position] != page || position == len(l.index.outlines)-1 {
			continue
		}
		contents, err := l.readPages(ctx, []*pageOutline{page})
		if err != nil {
			return err
		}
		compacted := page.compact(contents[0])
		l.mutex.Lock()
		if compacted == nil {
			l.index.outlines = slices.Delete(l.index.outlines, position, position+1)
			l.delete(getPageKey(pagePrefix, page.number))
			l.delete(getPageKey(outlinePrefix, page.number))
		} else if len(compacted) < len(contents[0]) {
			l.put(getPageKey(pagePrefix, page.number), compacted)
		}
		l.mutex.Unlock()
	}
	l.evictor.stalePages = nil
	return nil
}
