package incident

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"iter"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/vuhara/swarmnet/internal/mission/fold"
	"github.com/vuhara/swarmnet/internal/mission/replica"
	"github.com/vuhara/swarmnet/internal/service"
)

// After a loss no derived record is trusted: one may be damaged, absent, or older than the others. A rebuild first makes the
// pages, roots and cells agree with the findings' records, and then has every event folded again, which corrects those records.
// It runs in short steps between the log's other work, has bounded memory, and writes only what is wrong.

// revisionGap exceeds the revisions that a loss can have taken from the summary and the outlines.
const revisionGap = 1 << 24

// rebuilder belongs to the goroutine of Run, apart from isRequested.
type rebuilder struct {
	isRequested atomic.Bool
	// runStep is nil unless a rebuild is running.
	runStep   func() (_ error, hasMore bool)
	stop      func()
	startedAt time.Time
	retryAt   time.Time
	// isRelisted holds the revisions that have got their entries back. Another finding with such a revision gets a new one.
	isRelisted map[uint64]bool
	// changedScanCounts holds, while the ground is counted, the scans of each record that changes.
	changedScanCounts map[string]int
}

// requestRebuild is called for every damaged record. It is safe on any goroutine.
func (l *Log) requestRebuild() {
	l.rebuilder.isRequested.Store(true)
	l.wake()
}

// advanceRebuild runs one step. A failed rebuild begins again.
func (l *Log) advanceRebuild(ctx context.Context) error {
	b := &l.rebuilder
	if b.runStep == nil {
		if !b.isRequested.Load() || time.Now().Before(b.retryAt) {
			return nil
		}
		b.runStep, b.stop = iter.Pull(func(yield func(error) bool) {
			if err := l.rebuild(ctx, func() bool { return yield(nil) }); err != nil && !errors.Is(err, errStopped) {
				yield(err)
			}
		})
		b.startedAt, b.isRelisted = time.Now(), map[uint64]bool{}
	}
	err, hasMore := b.runStep()
	if err != nil || !hasMore {
		b.stopRebuild()
	}
	if err != nil {
		b.retryAt = time.Now().Add(10 * retryDelay)
		b.isRequested.Store(true)
	}
	l.wake()
	return err
}

func (b *rebuilder) stopRebuild() {
	if b.runStep != nil {
		b.stop()
		b.runStep, b.isRelisted, b.changedScanCounts = nil, nil, nil
	}
}

// isAwaited reports whether a query should wait for the rebuild. A long one would only delay the maydays.
func (b *rebuilder) isAwaited() bool {
	if b.runStep == nil {
		return b.isRequested.Load() && !time.Now().Before(b.retryAt)
	}
	return time.Since(b.startedAt) < maxRefreshWait
}

var errStopped = errors.New("the rebuild was stopped")

// rebuild calls pause between two steps, and ends if that reports false.
func (l *Log) rebuild(ctx context.Context, pause func() bool) error {
	l.logger.Warn("records of the incident log are lost, and are derived again")
	l.mutex.Lock()
	l.put(replica.LossKey, []byte{})
	l.isRebuilding = true
	l.mutex.Unlock()
	visit := func(prefix string, chunkLength int, handle func(context.Context, []service.Record) error) error {
		return l.visitChunks(ctx, prefix, chunkLength, func(chunk []service.Record) error {
			err := handle(ctx, chunk)
			if err == nil && !pause() {
				return errStopped
			}
			return err
		})
	}
	if err := visit(viewPrefix, 16*maxFoldedCount, l.deleteDamaged); err != nil {
		return err
	}
	l.rebuilder.isRequested.Store(false) // all damage so far is gone
	for _, page := range l.index.listPages() {
		if err := l.verifyPage(ctx, page.number); err != nil {
			return err
		}
		if !pause() {
			return errStopped
		}
	}
	err := visit(rootPrefix, maxFoldedCount, l.verifyRoots)
	if err == nil {
		err = visit(findingPrefix, maxFoldedCount, l.verifyFindings)
	}
	if err == nil {
		err = l.countFootprints(func(handle func(context.Context, []service.Record) error) error {
			return visit(groundPrefix, maxFoldedCount, handle)
		})
	}
	if err == nil {
		err = l.handheld.ReportAllEvents(ctx) // the replica stores that duty before the deletion below is written
	}
	if err == nil {
		l.mutex.Lock()
		l.delete(replica.LossKey)
		l.isRebuilding = false
		l.index.changeCount++
		l.mutex.Unlock()
	}
	return err
}

// visitChunks calls visit with the stored records of prefix. They may be outdated by then.
func (l *Log) visitChunks(ctx context.Context, prefix string, chunkLength int, visit func([]service.Record) error) error {
	var chunk []service.Record
	err := l.handheld.VisitRecords(ctx, prefix, func(stored service.Record) (err error) {
		if err = checkReadable(stored); err == nil {
			if chunk = append(chunk, stored); len(chunk) == chunkLength {
				err, chunk = visit(chunk), nil
			}
		}
		return err
	})
	if err == nil && chunk != nil {
		err = visit(chunk)
	}
	return err
}

func listKeys(records []service.Record) (keys []string) {
	for _, record := range records {
		keys = append(keys, record.Key)
	}
	return keys
}

// deleteDamaged keeps the records whose keys are their content, and those that their own refold replaces.
func (l *Log) deleteDamaged(ctx context.Context, chunk []service.Record) error {
	keys := listKeys(slices.DeleteFunc(chunk, func(stored service.Record) bool { return stored.Err == nil || !needsRebuild(stored.Key) }))
	values, err := l.readValues(ctx, keys) // a refold may have replaced one since
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for index := 0; err == nil && index < len(keys); index++ {
		if values[index] == nil {
			l.delete(keys[index])
		}
	}
	return err
}

// needsRebuild reports whether the damage of the record key can affect others.
func needsRebuild(key string) bool {
	return slices.ContainsFunc([]string{findingPrefix, rootPrefix, cellPrefix, pagePrefix, outlinePrefix, groundPrefix}, func(prefix string) bool {
		return strings.HasPrefix(key, prefix)
	})
}

// readFindings returns the records under findingPrefix, with nil for an absent one.
func (l *Log) readFindings(ctx context.Context, ids []string) ([]*fold.Incident, error) {
	keys, records := make([]string, len(ids)), make([]*fold.Incident, len(ids))
	for index, id := range ids {
		keys[index] = findingPrefix + id
	}
	values, err := l.readValues(ctx, keys)
	for index, value := range values {
		records[index] = decodeIncident(value)
	}
	return records, err
}

// verifyPage leaves only the entries that equal their findings, and one for each revision.
func (l *Log) verifyPage(ctx context.Context, number uint64) error {
	position, isFound := l.index.findPage(number)
	if !isFound {
		return nil
	}
	stored := l.index.outlines[position]
	contents, err := l.readValues(ctx, []string{getPageKey(pagePrefix, number)})
	if err != nil {
		return err
	}
	var ids []string
	var entries [][]byte
	revisionCounts := map[uint64]int{}
	stored.visitEntries(contents[0], func(e *entry) {
		ids, entries = append(ids, e.id), append(entries, appendEntry(nil, e))
		revisionCounts[e.revision]++
	})
	records, err := l.readFindings(ctx, ids)
	if err != nil {
		return err
	}
	pages := pageSet{number: {outline: &pageOutline{number: number}, content: []byte{}, isAppended: true}}
	keptCount := 0
	for index, record := range records {
		if record != nil && revisionCounts[record.Revision] == 1 && bytes.Equal(entries[index], appendEntry(nil, newEntry(record, l.viewpoint))) {
			pages.addEntry(newEntry(record, l.viewpoint))
			keptCount++
		}
	}
	verified := pages[number].outline
	if verified.summarize(pages[number].content, l.viewpoint.Self); contents[0] == nil || keptCount < len(ids) || !bytes.Equal(verified.encode(), stored.encode()) {
		l.mutex.Lock()
		l.storePages(pages)
		l.mutex.Unlock()
	}
	return nil
}

// verifyRoots deletes each record that names a finding which lacks that root.
func (l *Log) verifyRoots(ctx context.Context, chunk []service.Record) error {
	keys := listKeys(chunk)
	values, err := l.readValues(ctx, keys)
	if err != nil {
		return err
	}
	ids := make([]string, len(values))
	for index, value := range values {
		ids[index] = string(value)
	}
	records, err := l.readFindings(ctx, ids)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for index := 0; err == nil && index < len(keys); index++ {
		if record := records[index]; values[index] != nil && (record == nil || !slices.Contains(listRootIDs(record), strings.TrimPrefix(keys[index], rootPrefix))) {
			l.delete(keys[index])
		}
	}
	return err
}

// verifyFindings gives each finding its entry, its roots and its cells. Of two incidents that share a root, it removes one.
func (l *Log) verifyFindings(ctx context.Context, chunk []service.Record) error {
	ids := listKeys(chunk)
	for index, key := range ids {
		ids[index] = strings.TrimPrefix(key, findingPrefix)
	}
	records, err := l.readFindings(ctx, ids)
	if err != nil {
		return err
	}
	records = slices.DeleteFunc(records, isNil)
	r := l.beginRefold(ctx)
	var keys, cellKeys []string
	for _, record := range records {
		for _, id := range listRootIDs(record) {
			if keys = append(keys, rootPrefix+id); id != record.ID {
				keys = append(keys, findingPrefix+id)
			}
		}
		cellKeys = slices.AppendSeq(cellKeys, maps.Keys(listCellEntries(r.viewpoint.Roster.Origin, record)))
	}
	values, err := l.readValues(ctx, keys)
	if err = errors.Join(err, r.readCells(cellKeys)); err != nil {
		return err
	}
	stored := map[string]string{}
	for index, key := range keys {
		stored[key] = string(values[index])
	}
	var duplicates, relisted []*entry
	var unlisted, unlocated []*fold.Incident
	missingRoots := map[string]string{}
	for _, record := range records {
		if slices.ContainsFunc(listRootIDs(record), func(id string) bool {
			owner := stored[rootPrefix+id]
			return l.index.findEntry(id) != nil || owner != "" && owner != record.ID || id != record.ID && stored[findingPrefix+id] != ""
		}) {
			duplicates = append(duplicates, newEntry(record, l.viewpoint))
			continue
		}
		for _, id := range listRootIDs(record) {
			if id != record.ID && stored[rootPrefix+id] == "" {
				stored[rootPrefix+id], missingRoots[rootPrefix+id] = record.ID, record.ID
			}
		}
		switch position, isFound := l.index.findPage(record.Revision / pageEntryCount); {
		case l.rebuilder.isRelisted[record.Revision]:
			unlisted = append(unlisted, record)
		case !isFound || !l.index.outlines[position].hasEntry(record.Revision):
			relisted, l.rebuilder.isRelisted[record.Revision] = append(relisted, newEntry(record, l.viewpoint)), true
		}
		if !r.isInCells(record) {
			unlocated = append(unlocated, record)
		}
	}
	pages, err := r.readAffectedPages(slices.Concat(duplicates, relisted), unlisted != nil)
	if err != nil {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, duplicate := range duplicates {
		l.index.changeCount++
		l.delete(findingPrefix + duplicate.id)
		if pages.removeEntry(duplicate.revision); l.index.byID[duplicate.id] == nil {
			l.recent.Delete(duplicate.id)
		}
		for _, id := range duplicate.keys {
			if stored[rootPrefix+id] == duplicate.id {
				l.delete(rootPrefix + id)
			}
		}
	}
	isCompacted := map[uint64]bool{}
	for _, added := range relisted {
		if number := added.revision / pageEntryCount; pages[number] != nil && !isCompacted[number] { // it may have an outdated entry of that revision
			pages[number].content, isCompacted[number] = pages[number].outline.compact(pages[number].content), true
		}
		pages.addEntry(added)
	}
	for key, id := range missingRoots {
		l.put(key, []byte(id))
	}
	for _, record := range unlisted {
		l.delete(findingPrefix + record.ID) // its entry may now be resident
		r.storeIncident(record, pages)
	}
	r.storeCells(unlocated, nil)
	r.storePages(pages)
	return nil
}

// countFootprints corrects the total of the summary. visit calls its argument with the stored records of the ground.
func (l *Log) countFootprints(visit func(func(context.Context, []service.Record) error) error) error {
	countScans := func(value []byte) int {
		var ground storedGround
		_ = json.Unmarshal(value, &ground) // an absent record has no scans
		return len(ground.Scans)
	}
	count, pending := 0, map[string]int{}
	for key, operation := range l.unwritten {
		if strings.HasPrefix(key, groundPrefix) {
			pending[key] = countScans(operation.Value)
		}
	}
	l.rebuilder.changedScanCounts = pending
	err := visit(func(_ context.Context, chunk []service.Record) error {
		for _, stored := range chunk {
			if _, isChanged := pending[stored.Key]; !isChanged {
				count += countScans(stored.Value)
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	for _, scanCount := range pending {
		count += scanCount
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.ground.footprintCount, l.rebuilder.changedScanCounts = count, nil
	return nil
}
